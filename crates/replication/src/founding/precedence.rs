//! Which of two ledgers goes on when they meet, and neither gives way to the other. No I/O.
//!
//! Two replicas decide from the same two reports, so they never both go on. The other one stops and keeps its
//! disk. It remembers whom it stopped for, and stays stopped until that replica holds a rival no more, or an
//! operator chooses.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use protocol::cluster::LedgerId;
use protocol::{Address, AnchorId};
use serde::{Deserialize, Serialize};

use crate::Extensions;
use crate::ancestry::LogSummary;
use crate::rpc::messages::Report;

/// The number of a [`Rivalry`] among the extensions of a report, and of the log's header.
const EXTENSION: u32 = 20;
/// The same for its pauses, which release 0.4 lacks.
const PAUSES_EXTENSION: u32 = 21;

/// What a replica knows of the other ledgers of its cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Rivalry {
    /// The generations that an operator has given up for this replica's ledger.
    pub(crate) given_up: BTreeSet<u64>,
    /// This ledger has served under a release later than 0.2.
    pub(crate) has_served: bool,
    /// The generations that this ledger has replaced by orders given under such a release. Release 0.2 did
    /// not tell a ledger that it had been chosen, so any earlier order may have been undone without a trace.
    pub(crate) lately_replaced: BTreeSet<u64>,
    obstacles: Vec<Obstacle>,
    /// The voters of each rival that a recovery founded to replace this ledger, as they were met.
    replacements: BTreeMap<u64, BTreeSet<AnchorId>>,
    /// The timelines in which an operator has [paused](super::pause) this ledger.
    #[serde(skip)]
    pub(crate) paused_in: BTreeSet<u64>,
}

/// A replica whose last report showed that a ledger must not go on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Obstacle {
    id: AnchorId,
    pub(crate) address: Address,
    stopped: LedgerId,
    /// The generation of the rival ledger.
    pub(crate) rival: u64,
    /// A replica that holds the rival.
    pub(crate) holder: AnchorId,
    /// The replica `id` has only met the holder. This is not passed on a second time, or two
    /// replicas could keep each other stopped after the rival had gone.
    is_relayed: bool,
}

impl Rivalry {
    /// It is empty if an earlier release wrote the `extensions`.
    pub(crate) fn read(extensions: &Extensions) -> Self {
        let known = extensions.0.get(&EXTENSION).and_then(|it| protocol::decode(it).ok());
        let paused_in = Self::pauses_in(extensions).unwrap_or_default();
        Self { paused_in, ..known.unwrap_or_default() }
    }

    /// `None` if the release that wrote the `extensions` cannot pause.
    pub(crate) fn pauses_in(extensions: &Extensions) -> Option<BTreeSet<u64>> {
        protocol::decode(extensions.0.get(&PAUSES_EXTENSION)?).ok()
    }

    pub(crate) fn added_to(&self, mut extensions: Extensions) -> Extensions {
        extensions.0.insert(EXTENSION, protocol::encode(self));
        extensions.0.insert(PAUSES_EXTENSION, protocol::encode(&self.paused_in));
        extensions
    }

    /// What keeps this replica from taking part in `ledger`.
    pub(crate) fn obstacles(&self, ledger: Option<LedgerId>) -> impl Iterator<Item = &Obstacle> {
        self.obstacles.iter().filter(move |it| Some(it.stopped) == ledger)
    }

    pub(crate) fn stops(&self, ledger: Option<LedgerId>) -> bool {
        self.obstacles(ledger).next().is_some()
    }

    /// Takes in another replica's report. `log` is the newest that is known of this replica's ledger.
    pub(crate) fn hear(&mut self, log: &LogSummary, is_served: bool, other: &Report) {
        let Some(own) = log.ledger().filter(|_| log.is_whole()) else { return };
        let (its, known) = (&other.summary, Self::read(&other.extensions));
        let (id, address) = (other.id, other.address().clone());
        self.obstacles.retain(|it| it.stopped == own && (it.id, &it.address) != (id, &address));
        let Some(ledger) = its.ledger() else { return };
        // A log that would give way cannot do so while its ledger serves, so that must stop too.
        let is_rival = log.is_rival_of(its) || (is_served && log.follows(its));
        let rival = if ledger == own {
            // This replica may have missed the operator's choice.
            let rivals = BTreeSet::from_iter(self.obstacles.iter().map(|it| it.rival));
            (&(&rivals & &known.given_up) - &self.given_up)
                .into_iter()
                .for_each(|it| self.give_up(it));
            let met = known.obstacles(Some(own)).filter(|it| !it.is_relayed);
            met.map(|it| (it.rival, it.holder)).find(|(rival, _)| !self.given_up.contains(rival))
        } else if is_rival && other.has_chosen(log) {
            self.give_up(ledger.generation);
            None
        } else {
            let goes_on = prevails((log, self), (its, &known));
            (is_rival && !goes_on).then_some((ledger.generation, id))
        };
        let is_relayed = ledger == own;
        let Some((rival, holder)) = rival else { return };
        self.obstacles.push(Obstacle { id, address, stopped: own, rival, holder, is_relayed });
        self.obstacles
            .sort_by(|one, other| (one.id, &one.address).cmp(&(other.id, &other.address)));
    }

    /// Takes over the choices and orders that another holder of the ledger `own` knows of. They belong to the
    /// ledger, and must outlast the disks of those that the operator told.
    pub(crate) fn copy_choices(&mut self, own: Option<LedgerId>, other: &Report) {
        if own.is_some() && other.summary.ledger() == own {
            let known = Self::read(&other.extensions);
            known.given_up.into_iter().for_each(|it| self.give_up(it));
            self.has_served |= known.has_served;
            self.lately_replaced.extend(known.lately_replaced);
            self.paused_in.extend(known.paused_in);
        }
    }

    /// The same for its pauses alone.
    pub(crate) fn copy_pauses(&mut self, own: Option<LedgerId>, other: &Report) {
        if own.is_some() && other.summary.ledger() == own {
            self.paused_in.extend(Self::pauses_in(&other.extensions).into_iter().flatten());
        }
    }

    /// Undoes [`Self::copy_choices`], for an empty replica that will follow another ledger after all.
    pub(crate) fn forget_choices(&mut self) {
        (self.given_up, self.has_served, self.lately_replaced, self.paused_in) = Default::default();
    }

    /// Notes who votes in `other`, if that is a rival which was founded to replace `log`.
    pub(crate) fn note_replacement(&mut self, log: &LogSummary, other: &LogSummary) {
        let is_replacement = log.is_rival_of(other) && log.is_replaced_by(other);
        if let Some(rival) = other.ledger().filter(|_| is_replacement) {
            self.replacements
                .entry(rival.generation)
                .or_default()
                .extend(other.members.voter_ids());
        }
    }

    /// Whether this replica has met the replacement `rival`, and each of its voters has since reported a
    /// log that is empty or of the ledger `own`.
    pub(crate) fn is_emptied(&self, rival: LedgerId, own: LedgerId, reports: &[Report]) -> bool {
        let has_left = |it: &&Report| it.held().ledger().is_none_or(|its| its == own);
        let left = BTreeSet::from_iter(reports.iter().filter(has_left).map(|it| it.id));
        self.replacements.get(&rival.generation).is_some_and(|voters| voters.is_subset(&left))
    }

    /// Notes that an operator has chosen this replica's ledger over all that it had stopped for.
    pub(crate) fn overrule(&mut self) {
        self.given_up.extend(self.obstacles.drain(..).map(|it| it.rival));
    }

    fn give_up(&mut self, rival: u64) {
        self.given_up.insert(rival);
        self.obstacles.retain(|it| it.rival != rival);
    }
}

/// A replica's log, and what it knows of other ledgers.
type Side<'a> = (&'a LogSummary, &'a Rivalry);

/// Whether `own` goes on beside `other`. The first claim that only one of them has decides, and if there is
/// none then neither goes on.
fn prevails(own: Side, other: Side) -> bool {
    let claims = |(log, _): Side, (rival, _): Side| {
        (rival.is_replaced_by(log), log.has_grown(), has_most_voters(log, rival))
    };
    match () {
        // If each was chosen over the other, nothing says which choice came last.
        () if was_chosen(other, own) => false,
        () if was_chosen(own, other) => true,
        () if may_have_been_chosen(other, own) => false,
        () if may_have_been_chosen(own, other) => !other.1.has_served,
        () => claims(own, other) > claims(other, own),
    }
}

fn was_chosen((_, known): Side, (rival, _): Side) -> bool {
    rival.ledger().is_some_and(|it| known.given_up.contains(&it.generation))
}

/// Whether a ledger was replaced under release 0.2, and yet the operator has upgraded it and had it serve.
fn may_have_been_chosen((log, known): Side, (rival, its): Side) -> bool {
    let is_order_old = log.ledger().is_some_and(|it| !its.lately_replaced.contains(&it.generation));
    known.has_served && log.is_replaced_by(rival) && is_order_old
}

/// Whether the voters of `log` are most of those that either log lists as ever having voted. Counting only
/// those of their common past would favour a restored pilot that has grown again, since it was the only one.
fn has_most_voters(log: &LogSummary, rival: &LogSummary) -> bool {
    let members = log.members.nodes().chain(rival.members.nodes());
    let all = members.filter(|(_, it)| it.ever_consulted).map(|(id, it)| (id, &it.address));
    2 * log.members.voter_ids().count() > BTreeSet::from_iter(all).len()
}
