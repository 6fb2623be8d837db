//! The operator's choice between ledgers of one cluster, of which none gives way to another.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use link::Links;
use openraft::LogIdOptionExt;
use protocol::cluster::LedgerId;
use protocol::{Address, AnchorId};
use tokio::time::{Instant, sleep};

use super::inquiry::{Answer, BETWEEN_ATTEMPTS, Refusal, ask_everyone, has_answered};
use crate::ancestry::LogSummary;
use crate::commits::Commits;
use crate::founding::precedence::Rivalry;
use crate::membership::rollbacks::has_lost;
use crate::rpc::messages::Order;

/// An anchor restarts when it meets another ledger, and answers again within this time.
const LONGEST_RESTART: Duration = Duration::from_secs(10);

/// What keeping one anchor's ledger would do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Choice {
    /// The anchor whose ledger is kept.
    pub keeper: AnchorId,
    /// Where it has answered.
    pub address: Address,
    /// That ledger.
    pub kept: LedgerId,
    /// The other ledgers that anchors which answer hold, and their copies of this one from before a rollback.
    pub given_up: Vec<Side>,
    /// Where the anchors that hold the ledger which is kept have answered.
    pub holders: Vec<Address>,
    /// The anchors that do not answer, although the ledger which is kept has stopped for theirs.
    pub unheard: Vec<AnchorId>,
    /// Where the members of any ledger are listed that have not answered.
    pub silent: BTreeSet<Address>,
    /// Where anchors of the other ledgers have answered whose numbers are taken in the one that is kept.
    /// They cannot join it, so they exit.
    pub displaced: Vec<Address>,
}

impl Choice {
    /// The anchors that hold what is given up, and where each has answered.
    fn losers(&self) -> impl Iterator<Item = (AnchorId, &Address)> {
        self.given_up.iter().flat_map(|side| side.anchors.iter().copied().zip(&side.addresses))
    }
}

/// A ledger that would be given up.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Side {
    /// Which it is.
    pub ledger: LedgerId,
    /// The anchors that hold it.
    pub anchors: Vec<AnchorId>,
    /// Where each of them has answered.
    pub addresses: Vec<Address>,
    /// Whether it serves.
    pub is_serving: bool,
    /// Whether one of its voters has not answered, and so may have later entries.
    pub has_silent_voter: bool,
    /// How many entries it has in common with the ledger that is kept.
    pub shared: u64,
    /// How many later entries only it holds.
    pub lost: u64,
}

/// Works out what keeping the ledger of `keeper` would do, from the anchors that answer. Changes nothing.
pub async fn plan_choice(
    links: &Links,
    addresses: &[Address],
    keeper: AnchorId,
) -> Result<Choice, Refusal> {
    let mut answers = ask_everyone(links, addresses).await?;
    // Two ledgers may each have given this number to an anchor of their own.
    let namesakes = || answers.iter().filter(|answer| answer.report.id == keeper);
    let named = namesakes().filter(|answer| addresses.contains(&answer.address)).count();
    let listed = answers.iter().filter_map(|it| it.report.held().members.get_node(&keeper));
    let listed = BTreeSet::from_iter(listed.map(|member| &member.address)).len();
    // The addresses that the operator has named were asked first.
    let (kept, answer) = whole_log_of(keeper, &answers)?;
    if listed.max(namesakes().count()) > 1 && named != 1 {
        return Err(Refusal::Ambiguous(keeper));
    }
    let (address, log) = (answer.address.clone(), answer.report.summary.clone());
    let keepers = answer.report.clone();
    let rolled_back = answers.iter().map(|it| &it.report).filter(|it| has_lost(it, &keepers));
    let rolled_back = Vec::from_iter(rolled_back.map(|it| it.id));
    if !keepers.serving && !rolled_back.is_empty() {
        return Err(Refusal::RolledBack(rolled_back));
    }
    answers.sort_by_key(|answer| std::cmp::Reverse(answer.report.held().last));
    let (mut given_up, mut displaced) = (Vec::<Side>::new(), Vec::new());
    for Answer { report, address } in &answers {
        let held = report.held();
        let is_other = |its: &LedgerId| {
            its.cluster == kept.cluster && (*its != kept || has_lost(&keepers, report))
        };
        let Some(ledger) = held.ledger().filter(is_other) else { continue };
        let listings = log.members.get_node(&report.id).zip(held.members.get_node(&report.id));
        if listings.is_some_and(|(kept, own)| kept.address != own.address) {
            displaced.push(address.clone());
        }
        if given_up.iter().all(|side| side.ledger != ledger) {
            // After a rollback, nothing says at which entry two logs of one ledger parted.
            let shared = if ledger == kept { 0 } else { shared_entries(held, &log) };
            let lost = held.last.next_index() - shared;
            let is_voter = |id| held.members.voter_ids().any(|voter| voter == id);
            let has_silent_voter = silent_members(held, &answers).any(|(id, _)| is_voter(id));
            given_up.push(Side { ledger, has_silent_voter, shared, lost, ..Side::default() });
        }
        for side in given_up.iter_mut().filter(|side| side.ledger == ledger) {
            let place = side.anchors.partition_point(|id| *id < report.id);
            side.anchors.insert(place, report.id);
            side.addresses.insert(place, address.clone());
            side.is_serving |= report.serving;
        }
    }
    let holders = || answers.iter().filter(|it| it.report.held().ledger() == Some(kept));
    let rivalries = Vec::from_iter(holders().map(|it| Rivalry::read(&it.report.extensions)));
    let obstacles = rivalries.iter().flat_map(|rivalry| rivalry.obstacles(Some(kept)));
    let unheard =
        obstacles.filter(|it| given_up.iter().all(|side| side.ledger.generation != it.rival));
    let unheard = Vec::from_iter(BTreeSet::from_iter(unheard.map(|it| it.holder)));
    let holders = holders().map(|answer| answer.address.clone()).collect();
    let silent = answers.iter().flat_map(|it| silent_members(it.report.held(), &answers));
    let silent = silent.map(|(_, address)| address.clone()).collect();
    Ok(Choice { keeper, address, kept, given_up, holders, unheard, silent, displaced })
}

/// The members in `log` that have given none of the `answers`.
fn silent_members<'a>(
    log: &'a LogSummary,
    answers: &[Answer],
) -> impl Iterator<Item = (AnchorId, &'a Address)> {
    let members = log.members.nodes().map(|(id, it)| (*id, &it.address));
    members.filter(move |(id, address)| !has_answered(answers, log, *id, address))
}

/// The length of the shorter log where the two leave their latest common ledger.
fn shared_entries(one: &LogSummary, other: &LogSummary) -> u64 {
    let Some(ancestry) = &one.ancestry else { return 0 };
    let ledgers = ancestry.generations().map(|generation| LedgerId { generation, ..ancestry.id });
    let ends = ledgers.map(|it| one.end_in(it).next_index().min(other.end_in(it).next_index()));
    ends.max().unwrap_or(0).min(one.last.next_index())
}

fn whole_log_of(keeper: AnchorId, answers: &[Answer]) -> Result<(LedgerId, &Answer), Refusal> {
    let answer = answers.iter().find(|answer| answer.report.id == keeper);
    let answer = answer.ok_or(Refusal::Missing(vec![keeper]))?;
    let ledger = answer.report.summary.ledger().filter(|_| answer.report.summary.is_whole());
    Ok((ledger.ok_or(Refusal::NothingToKeep(keeper))?, answer))
}

/// Has the ledgers that are given up serve no client from now on, and the one that is kept none until it has recorded
/// the operator's acceptance. After `wait`, fails with the last reason why that is not so.
///
/// If the ledger that is kept is the only one that serves, it is left to do so, since its clients have had it all along.
pub async fn pause(
    links: &Links,
    addresses: &[Address],
    agreed: &Choice,
    wait: Duration,
) -> Result<(), Refusal> {
    let started = Instant::now();
    loop {
        match try_to_pause(links, addresses, agreed).await {
            Err(Refusal::Missing(_) | Refusal::NoAnswer(..)) if started.elapsed() < wait => {}
            outcome => return outcome,
        }
        sleep(BETWEEN_ATTEMPTS).await;
    }
}

async fn try_to_pause(
    links: &Links,
    addresses: &[Address],
    agreed: &Choice,
) -> Result<(), Refusal> {
    let answers = ask_all_sides(links, addresses, agreed).await?;
    let (_, keeper) = whole_log_of(agreed.keeper, &answers)?;
    let is_missing =
        |(_, address): &(_, &Address)| answers.iter().all(|it| it.address != **address);
    let missing = Vec::from_iter(agreed.losers().filter(is_missing).map(|(id, _)| id));
    if !missing.is_empty() {
        return Err(Refusal::Missing(missing));
    }
    let has_lost = |it: &Answer| agreed.losers().any(|(_, address)| *address == it.address);
    let goes_on =
        keeper.report.serving && !answers.iter().any(|it| it.report.serving && has_lost(it));
    // Without a rival, only gateways keep clients away, and they do so until the acceptance.
    if agreed.given_up.is_empty() && (goes_on || agreed.unheard.is_empty()) {
        return Ok(());
    }
    let is_of_cluster = |it: &&Answer| {
        it.report.held().ledger().is_none_or(|its| its.cluster == agreed.kept.cluster)
    };
    let (able, old): (Vec<_>, Vec<_>) = (answers.iter().filter(is_of_cluster))
        .filter(|it| !goes_on || has_lost(it))
        .partition(|it| Rivalry::pauses_in(&it.report.extensions).is_some());
    if !goes_on && !old.is_empty() {
        return Err(Refusal::CannotPause(old.iter().map(|it| it.report.id).collect()));
    }
    // One that lags may be in a timeline that an earlier acceptance has followed, so each is told of them all.
    let commits = able.iter().filter_map(|it| Commits::read(&it.report.extensions));
    let timelines = BTreeSet::from_iter(commits.map(|it| it.history.timeline()));
    let tell = async |it: &&Answer| {
        (!it.order(links, Order::Pause(timelines.clone())).await).then_some(it.report.id)
    };
    let missing = Vec::from_iter(join_all(able.iter().map(tell)).await.into_iter().flatten());
    if missing.is_empty() { Ok(()) } else { Err(Refusal::Missing(missing)) }
}

async fn ask_all_sides(
    links: &Links,
    addresses: &[Address],
    agreed: &Choice,
) -> Result<Vec<Answer>, Refusal> {
    // Once some have left a ledger, no anchor may list the rest any more.
    let losers = agreed.losers().map(|(_, address)| address);
    let all = [&agreed.address].into_iter().chain(losers).chain(addresses);
    ask_everyone(links, &Vec::from_iter(all.cloned())).await
}

/// Carries out a choice, and returns once the ledger that is kept serves, and the anchors of the others
/// have copied it. After `wait`, fails with the last reason why that is not so.
pub async fn choose(
    links: &Links,
    addresses: &[Address],
    agreed: &Choice,
    wait: Duration,
) -> Result<(), Refusal> {
    let started = Instant::now();
    let mut awaited = agreed.displaced.clone();
    loop {
        if started.elapsed() >= LONGEST_RESTART.min(wait / 2) {
            awaited.clear();
        }
        match try_to_choose(links, addresses, agreed, &mut awaited).await {
            Err(_) if started.elapsed() < wait => sleep(BETWEEN_ATTEMPTS).await,
            outcome => return outcome,
        }
    }
}

/// `awaited` are the displaced anchors that have yet to confirm the order. Their silence is not taken for an exit.
async fn try_to_choose(
    links: &Links,
    addresses: &[Address],
    agreed: &Choice,
    awaited: &mut Vec<Address>,
) -> Result<(), Refusal> {
    let answers = ask_all_sides(links, addresses, agreed).await?;
    let (kept, keeper) = whole_log_of(agreed.keeper, &answers)?;
    let is_agreed = keeper.report.summary.ancestry.iter().any(|it| it.continues(agreed.kept));
    if keeper.address != agreed.address || !is_agreed {
        return Err(Refusal::Changed(agreed.keeper));
    }
    let order = || Order::Choose(kept, keeper.report.address().clone());
    let has_lost = |it: &&Answer| agreed.losers().any(|(_, address)| *address == it.address);
    let is_kept = |it: &&Answer| it.report.held().ledger() == Some(kept);
    let uninformed = answers.iter().filter(has_lost).filter(|it| {
        !is_kept(it) && it.report.summary.ledger() != Some(kept) && it.report.chosen != Some(kept)
    });
    // A replica that has met a rival may have stopped for good, and must be told that it may go on.
    let stopped = answers.iter().filter(is_kept).filter(|it| it.report.awaits_choice);
    let inform = async |it: &Answer| it.order(links, order()).await.then(|| it.address.clone());
    let informed = join_all(uninformed.chain(stopped).map(inform)).await;
    awaited.retain(|address| informed.iter().flatten().all(|it| it != address));
    let answer_at = |address: &Address| answers.iter().find(|it| it.address == *address);
    let is_displaced = |address: &Address| agreed.displaced.contains(address);
    let may_exit = |address: &Address| is_displaced(address) && !awaited.contains(address);
    let missing =
        agreed.losers().filter(|(_, address)| answer_at(address).is_none() && !may_exit(address));
    let missing = Vec::from_iter(missing.map(|(id, _)| id));
    if !missing.is_empty() {
        return Err(Refusal::Missing(missing));
    }
    let have_copied = (answers.iter().filter(has_lost))
        .all(|it| is_kept(&it) || (is_displaced(&it.address) && it.report.chosen == Some(kept)));
    (have_copied && keeper.report.serving).then_some(()).ok_or(Refusal::NotServing)
}
