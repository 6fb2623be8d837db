//! How a replica that cannot trust its disk takes part again.
//!
//! An old disk looks like any other, so every start is treated alike. Raft needs a replica to
//! remember its votes and the entries that it acknowledged. Each of those promises was made to
//! another voter, which either still holds that ballot or entry, or no longer needs the promise. So
//! before it says anything to Raft, a voter:
//!
//! 1. hears from *all* the other voters, in two rounds in a row during which none of them restarts;
//! 2. raises its ballot to the highest of theirs;
//! 3. takes the highest of their last entries as its *floor*. Until its own log reaches the floor
//!    it does not campaign, and votes only for candidates whose logs do.
//!
//! "Voter" here includes replicas that are about to become voters or have just stopped being
//! voters: see `policy`. Any other replica may still have voted long ago. It takes its ballot and
//! its floor from a leader that has a quorum and confirms that the replica is a learner. A new
//! replica is registered by asking the leader the same question.
//!
//! Where the voters are locked, any two quorums share two of them, and one of those still has its
//! promises. So after a short wait for all, a voter makes do with hearing a quorum. It may then have
//! forgotten a vote for a candidate that it did not hear. That candidate cannot win once a later entry
//! is committed, so the voter does not serve, and its disk counts as old, until it has seen such a commit.
//! A witness's cluster assumes that only one disk at a time is old. Any other checks it: a voter leaves out only
//! those that the lock names, and only if the rest are *sound*, which means that no disk of theirs counts as old.
//!
//! With [`Settings::trust_disk`], the operator promises that no disk is an old copy. A disk that
//! has ever reached its floor then holds all its promises, so its voter does not wait for the
//! others, as in plain Raft.
//!
//! The models in `tests/models` check the rule, and show that it fails with any part left out.

use std::time::Duration;

use futures::future::join_all;
use openraft::LogIdOptionExt;
use protocol::cluster::{Awaited, LedgerId};
use protocol::{Address, AnchorId};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};

use crate::ancestry::Ancestry;
use crate::applier::EarlyReplay;
use crate::founding::foundings::Orders;
use crate::founding::orders;
use crate::founding::plan;
use crate::membership::rollbacks::Writes;
use crate::membership::standing::HoldGuard;
use crate::membership::survey::{Admission, Survey};
use crate::membership::{departure, description, last_copies, offers};
use crate::node::Node;
use crate::rpc::dispatch::through_leader;
use crate::rpc::messages::{Founding, Order, Registered, Registration, Reply, Request};
use crate::rpc::transfer::Offer;
use crate::{Error, Settings, Unavailable};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(20);
const BETWEEN_SURVEYS: Duration = Duration::from_millis(200);
/// A replica with no leader for this long asks whether it still belongs.
const LEADERLESS_FOR: Duration = Duration::from_millis(500);
const REGISTRATION_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a replica with a trusted disk still asks the others before it goes on, in case it has
/// been removed or a recovery has been forced meanwhile.
const TRUST_DISK_AFTER: Duration = Duration::from_secs(1);
/// How long a voter that is below its floor waits for the longest log to win an election.
const AWAIT_LONGEST_LOG_FOR: Duration = Duration::from_secs(2);
/// How long a replica that has been refused keeps answering surveys before it stops, since other
/// voters may be waiting to hear from it.
const LINGER: Duration = Duration::from_secs(2);
/// How long a lone replica listens before it serves, since a cluster may have grown out of it. A leader
/// calls its members far more often.
const LISTEN_FOR: Duration = Duration::from_millis(900);
/// How long a replica that has pledged itself to a founding stays out of its old ledger once it could
/// rejoin, so that an operator's command has time to repeat the order.
const AWAIT_ORDER_FOR: Duration = Duration::from_secs(2);

/// What a replica may do as the result of a survey.
enum Step {
    TakePart(Admission),
    MoveTo(Ancestry),
    /// Give up its own ledger for the one that is served at this address, as on an operator's order.
    Choose(LedgerId, Address),
    /// Found a ledger from the log that it has inherited.
    Found(Box<Founding>),
    FoundAlone,
    /// Go on waiting, with a later snapshot.
    Store(Box<Offer>),
}

/// Returns once Raft may be started on this replica's log.
pub(crate) async fn prepare(
    node: &Node,
    ordered: &mut Orders,
    mut offers: mpsc::Receiver<Offer>,
    replay: &EarlyReplay,
) -> Result<(), Error> {
    let (mut survey, hold) = (Survey::new(node), node.standing.hold_guard());
    let Admission { ballot, floor, has_lost_log, .. } = loop {
        let step = tokio::select! {
            biased;
            Some((order, obeyed)) = ordered.recv() => Err((order, obeyed)),
            Some(offer) = offers::next(node, &mut offers, replay) => Ok(Step::Store(Box::new(offer))),
            step = next_step(node, &mut survey, Some(&hold)) => Ok(step?),
        };
        let has_founded = match step {
            Ok(Step::TakePart(admission)) => break admission,
            Ok(Step::MoveTo(next)) => orders::move_to(node, next).await.map(|()| false)?,
            Ok(Step::Choose(ledger, address)) => {
                survey = Survey::new(node);
                orders::choose(node, ledger, address).await.map(|_| false)?
            }
            Ok(Step::Found(founding)) => orders::found(node, *founding).await?,
            Ok(Step::FoundAlone) => orders::found_alone(node).await.map(|()| true)?,
            Ok(Step::Store(offer)) => {
                offers::store(node, &survey, *offer, replay).await.map(|()| false)?
            }
            // A snapshot may have been stored since the operator saw the log, and the order is then repeated.
            Err((Order::Found(founding), _)) if !founding.continues(node.report().held()) => false,
            Err((order, obeyed)) => {
                if matches!(order, Order::Choose(..)) {
                    survey = Survey::new(node);
                }
                orders::obey(node, order, obeyed).await?
            }
        };
        if has_founded {
            return Ok(());
        }
    };
    let own = node.log.summary();
    if let Some((ancestry, last)) = own.ancestry.zip(own.last).filter(|_| survey.is_alone()) {
        node.log.set_ancestry(ancestry.restarted(node.settings.seed, last));
    }
    if has_lost_log {
        node.log.set_cut_back();
    }
    node.standing.is_cut_back.send_replace(node.log.summary().is_cut_back);
    node.log.raise_ballot(ballot);
    node.standing.floor.set(floor);
    Ok(())
}

/// Returns once this replica may campaign.
pub(crate) async fn reach_floor(node: &Node) -> Result<(), Error> {
    let reached = async {
        while !node.standing.floor.admits(node.log.last()) {
            sleep(BETWEEN_ROUNDS).await;
        }
    };
    tokio::select! {
        biased;
        () = reached => node.standing.floor.set(None),
        refusal = lower_floor(node) => return Err(refusal),
    }
    node.log.set_caught_up();
    if *node.standing.is_cut_back.borrow() {
        node.log.flush().await;
        node.standing.is_cut_back.send_replace(false);
    }
    Ok(())
}

/// Returns once this replica has applied all that was committed before the call, and any later commit
/// that it needs before it may serve.
pub(crate) async fn catch_up(node: &Node) -> Result<(), Unavailable> {
    if !node.standing.needs_commit() {
        return through_leader(node, Request::ReadIndex).await.map(drop);
    }
    through_leader(node, Request::ProposeBlank).await?;
    node.standing.set_needs_commit(false);
    Ok(())
}

/// Repeats the survey, and lowers the floor if a later one gives a lower result. Otherwise the
/// floor could be an entry that was never synced and is now lost everywhere, and no one could ever
/// be elected. This is safe because every survey's result is valid on its own.
///
/// The entry may also be held only by a voter that answers but cannot lead, as when it cannot dial out.
/// So if no one leads for a while, this takes the floor that it would have had without that answer.
async fn lower_floor(node: &Node) -> Error {
    let mut leaderless_since = Instant::now();
    loop {
        sleep(BETWEEN_SURVEYS).await;
        let mut survey = Survey::new(node);
        match next_step(node, &mut survey, None).await {
            Ok(Step::TakePart(Admission { floor, .. })) => node.standing.floor.lower(floor),
            Ok(_) => return Error::Recovering,
            Err(refusal) => return refusal,
        }
        if node.cluster.status().leader.is_some() {
            leaderless_since = Instant::now();
        } else if leaderless_since.elapsed() >= AWAIT_LONGEST_LOG_FOR {
            if node.settings.trust_disk && survey.may_trust_disk() {
                node.standing.floor.lower(None);
            } else if let Some(floor) = survey.floor_of_a_quorum() {
                node.standing.set_needs_commit(true);
                node.standing.floor.lower(Some(floor));
            }
        }
    }
}

/// Resolves if this replica is removed, or is left behind by a forced recovery or a rollback. It has to
/// ask, because the leader does not tell it but only stops calling. It also resolves if most voters serve
/// another model, which a replica with a trusted disk cannot know if it has started before them.
///
/// While there is no leader, it reports the voters that have `other_models`.
pub(crate) async fn await_removal(
    node: &Node,
    other_models: watch::Sender<Vec<AnchorId>>,
) -> Error {
    let mut status = node.cluster.watch_status();
    loop {
        if status.borrow().leader.is_some() {
            other_models.send_replace(Vec::new());
        }
        _ = status.wait_for(|status| status.leader.is_none()).await;
        sleep(LEADERLESS_FOR).await;
        if status.borrow().leader.is_none() {
            let mut survey = Survey::new(node);
            let asking = async {
                if survey.round().await?.is_some() {
                    return Err(Error::Recovering);
                }
                if survey.is_led_apart() {
                    node.log.store_commits().await;
                    return Err(Error::Recovering);
                }
                if survey.refusal() == Some(Error::OtherModel) {
                    return Err(Error::OtherModel);
                }
                other_models.send_replace(survey.other_models());
                register(node, &survey, false).await
            };
            if let Err(refusal) = asking.await {
                return refusal;
            }
        }
    }
}

/// Whether this running replica has no leader, and has writes that others have gone on without. Its state
/// then differs from theirs for a good reason, and must be kept.
pub(crate) async fn has_lost_writes(node: &Node) -> bool {
    if node.cluster.status().leader.is_some() {
        return false;
    }
    let mut survey = Survey::new(node);
    _ = survey.round().await;
    matches!(survey.writes, Writes::LostBy(_))
}

/// Asks until this replica may take a step, or is refused. There is no `hold` once Raft runs.
async fn next_step(
    node: &Node,
    survey: &mut Survey<'_>,
    hold: Option<&HoldGuard<'_>>,
) -> Result<Step, Error> {
    let (settings, started, mut ready_since) = (&*node.settings, Instant::now(), None);
    loop {
        let next = survey.round().await?;
        if let Some(refusal) = survey.refusal() {
            sleep(LINGER).await;
            return Err(refusal);
        }
        if survey.is_outnumbered() {
            if node.raft.get().is_none() {
                node.cluster.set_awaited(Some(Awaited::Model(survey.other_models())));
            }
            sleep(BETWEEN_SURVEYS).await;
            continue;
        }
        check_id_is_free(settings, survey)?;
        match next {
            Some(next) if node.log.last().is_some() || node.raft.get().is_some() => {
                return Ok(Step::MoveTo(next));
            }
            Some(next) => node.log.set_ancestry(next),
            None => {}
        }
        if let Some((ledger, address)) = last_copies::superseding_ledger(node, survey).await? {
            return Ok(Step::Choose(ledger, address));
        }
        let is_superseded = matches!(survey.writes, Writes::Superseded);
        if is_superseded && last_copies::presume_all_committed(node).await? {
            continue;
        }
        let is_new = !settings.join.is_empty() && node.log.summary().last.is_none();
        let members = &survey.best().members;
        if is_new && members.get_node(&settings.id).is_some() && !survey.is_outdated() {
            record_joining(node, members.log_id().index()).await;
        }
        let trusted = settings.trust_disk && started.elapsed() > TRUST_DISK_AFTER;
        if let Some(hold) = hold {
            hold.set(survey.hold());
        }
        let step = match () {
            () if matches!(survey.writes, Writes::GivenUp) => return Err(Error::GivenUp),
            () if is_superseded => return Err(Error::Superseded),
            () if !survey.may_go_on() => None,
            () if survey.is_alone() && survey.best().last.is_none() => Some(Step::FoundAlone),
            () if survey.best().is_inherited => {
                survey.admission().and_then(|_| inherit(node, survey))
            }
            () if survey.is_voter() => {
                let own_word = (trusted && survey.may_trust_disk()).then(Admission::default);
                survey.admission().or(own_word).map(Step::TakePart)
            }
            () => {
                let admission = register(node, survey, is_new).await?;
                admission.filter(|_| matches!(survey.writes, Writes::Shared)).map(Step::TakePart)
            }
        };
        ready_since = step.as_ref().and(ready_since.or(Some(Instant::now())));
        if let Some((step, since)) = step.zip(ready_since)
            && since.elapsed() >= delay(node, survey)
        {
            if let Step::TakePart(Admission { is_partial: true, .. }) = step {
                node.standing.set_needs_commit(true);
            }
            return Ok(step);
        }
        let awaited = survey.awaited();
        let pause = match awaited {
            None => BETWEEN_ROUNDS,
            Some(Awaited::Founding | Awaited::Voters(_)) => BETWEEN_SURVEYS / 4,
            Some(_) => BETWEEN_SURVEYS,
        };
        if awaited.is_some() && node.raft.get().is_none() {
            node.cluster.set_awaited(awaited);
            node.cluster.set_members(&survey.best().members);
        }
        sleep(pause).await;
    }
}

/// How long a replica waits before it takes the step that a survey allows.
fn delay(node: &Node, survey: &Survey) -> Duration {
    let ledger = survey.best().ancestry.as_ref();
    let is_kept = |generation| ledger.is_some_and(|it| it.includes(generation));
    match () {
        () if !node.foundings.pledges().iter().all(|it| is_kept(it.generation)) => AWAIT_ORDER_FOR,
        // Only a replica that has been told its cluster can have grown.
        () if survey.is_alone() && node.settings.cluster.is_some() => LISTEN_FOR,
        () => Duration::ZERO,
    }
}

/// The founding that converts an inherited ledger, if this voter has its most advanced log.
fn inherit(node: &Node, survey: &Survey) -> Option<Step> {
    let own = node.report();
    let has_voted = |id| survey.best().members.get_node(id).is_some_and(|it| it.ever_consulted);
    let voters = survey.reports().filter(|report| has_voted(&report.id)).chain([&own]);
    let survivors = plan::survivors(&Vec::from_iter(voters)).ok()?;
    (survivors[0].id == own.id).then(|| Step::Found(Box::new(plan::recovery(&survivors, None))))
}

/// Asks the leader to confirm that this replica is a learner. Every voter is asked, since any may
/// lead. `None` if no leader answers.
async fn register(node: &Node, survey: &Survey<'_>, new: bool) -> Result<Option<Admission>, Error> {
    if node.log.ledger().is_none() {
        return Ok(None);
    }
    let id = node.settings.id;
    let address = new.then(|| node.settings.address().clone());
    let asker = Registration {
        id,
        address,
        since: node.log.joining_since(),
        description: description::of(&node.settings),
    };
    let calls = survey.voters().into_iter().map(|(voter, member)| {
        let connection = node.cluster.connections.get(voter, &member);
        let call = connection.control.call(Request::Register(asker.clone()));
        node.cluster.delays().timeout(REGISTRATION_TIMEOUT, call)
    });
    for reply in join_all(calls).await {
        let Some(Ok(Reply::Registered(registered))) = reply else { continue };
        return match registered {
            Registered::Learner { ballot, floor } => {
                let (ballot, floor) = (Some(ballot), Some(floor));
                Ok(Some(Admission { ballot, floor, ..Admission::default() }))
            }
            Registered::Unlisted { as_of } => {
                record_joining(node, Some(as_of)).await;
                Ok(None)
            }
            Registered::Removed => {
                departure::prepare(node).await.map_or(Ok(None), |()| Err(Error::Removed))
            }
            Registered::Closed => Err(Error::Closed),
        };
    }
    Ok(None)
}

/// Makes it durable that this disk has taken part since the membership at `index`, unless it did
/// already. Any later removal then holds for it: see `requests`.
async fn record_joining(node: &Node, index: Option<u64>) {
    if node.log.joining_since().is_none() {
        node.log.set_joining_since(index).await;
    }
}

/// Fails if a replica at another address has this one's id. Raft would take the two for one replica
/// that contradicts itself.
fn check_id_is_free(settings: &Settings, survey: &Survey) -> Result<(), Error> {
    let Some(member) = survey.best().members.get_node(&settings.id) else { return Ok(()) };
    let is_that_founder = member.founder && settings.join.is_empty();
    if is_that_founder || member.address == *settings.address() {
        return Ok(());
    }
    Err(Error::Taken(member.address.clone()))
}
