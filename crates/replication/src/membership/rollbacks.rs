//! Whether the others have gone on without writes that a starting replica knows to be committed. No I/O.
//!
//! Voters that are restored together from images keep their ledger's id, and use its terms and indexes again.
//! Raft would then overwrite a later disk, which may be the only copy of those writes. Their histories do
//! differ, so a replica compares those first, and keeps its disk until the other later disks are back or an
//! operator has accepted the loss.

use std::collections::BTreeSet;

use protocol::AnchorId;
use protocol::history::{Comparison, History};

use crate::Extensions;
use crate::rpc::messages::Report;

/// The number of a history among the extensions of a report, and of the log's header.
const EXTENSION: u32 = 21;

/// It is empty if release 0.2 wrote the `extensions`.
pub(crate) fn history(extensions: &Extensions) -> History {
    extensions.0.get(&EXTENSION).and_then(|it| protocol::decode(it).ok()).unwrap_or_default()
}

pub(crate) fn set_history(extensions: &mut Extensions, history: &History) {
    extensions.0.insert(EXTENSION, protocol::encode(history));
}

/// Whether `other` has the writes of `own`, which holds the same ledger.
pub(crate) fn compare(other: &Report, own: &Report) -> Comparison {
    let (its, own) = (history(&other.extensions), history(&own.extensions));
    match its.compare_with(&own) {
        // A history that has forgotten those timelines cannot tell, and a very old disk must still rejoin.
        _ if !its.lacks(own.last_write()) => Comparison::Complete,
        _ if own.has_forgotten(&its) => Comparison::Behind,
        // Writes are counted only once every member has been upgraded, so this is a copy from before that.
        Comparison::Behind if other.serving && its == History::default() => Comparison::Lost,
        comparison => comparison,
    }
}

/// Whether `one` has gone on without writes that `other` has of the same ledger.
pub(crate) fn has_lost(one: &Report, other: &Report) -> bool {
    one.summary.ledger() == other.summary.ledger() && compare(one, other) == Comparison::Lost
}

/// What the answers to one round of a survey say of a replica's writes.
#[derive(Default)]
pub(super) enum Writes {
    /// It has none, or another replica has them too.
    #[default]
    Shared,
    /// No other has them yet. A voter's log holds up every election until then, but a learner's does not.
    Unshared,
    /// These replicas have gone on without them.
    LostBy(BTreeSet<AnchorId>),
    /// The cluster serves without them, on an operator's order.
    GivenUp,
}

impl Writes {
    pub(super) fn of(own: &Report, answers: &[&Report]) -> Self {
        if history(&own.extensions).writes == 0 {
            return Self::Shared;
        }
        let is_fellow =
            |it: &&&Report| it.id != own.id && it.summary.ledger() == own.summary.ledger();
        let fellows =
            Vec::from_iter(answers.iter().filter(is_fellow).map(|it| (*it, compare(it, own))));
        let those = |wanted| fellows.iter().filter(move |it| it.1 == wanted).map(|it| it.0);
        let losers = BTreeSet::from_iter(those(Comparison::Lost).map(|it| it.id));
        let chosen = BTreeSet::from_iter(those(Comparison::Accepted).map(|it| it.id));
        // A minority that waits with writes of its own can overwrite nothing, and must not stop the rest.
        let could_overwrite = those(Comparison::Lost).any(|it| !it.awaits_choice)
            || losers.len() > fellows.len() - losers.len();
        match () {
            () if those(Comparison::Complete).any(|it| it.serving) => Self::Shared,
            () if those(Comparison::Accepted).any(|it| it.serving) => Self::GivenUp,
            () if could_overwrite => Self::LostBy(losers),
            // Its log could win an election against those that the operator has chosen.
            () if !chosen.is_empty() => Self::LostBy(chosen),
            () if those(Comparison::Complete).next().is_some() => Self::Shared,
            () => Self::Unshared,
        }
    }
}
