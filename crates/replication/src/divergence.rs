//! Checking that the replicas' machines are in the same state.
//!
//! Equal logs give equal states only if `apply` is deterministic, means the same in every release,
//! and runs on memory that is not faulty. So the leader logs a checkpoint now and then. Each replica
//! computes a digest of its state there, in the background, and compares it with the others'. The leader
//! sends the outcome to any replica that does not call it, since one that is sent text must be able to erase it.
//!
//! A state is stored or sent only once two replicas have computed its digest, and the log after it is
//! kept. So one replica's mistake reaches no disk and no other replica, and every replica that has
//! applied that log is a witness in its own right. Every commit has a second replica that can confirm
//! it, except a sole voter's, which confirms its state by a replay.
//!
//! A replica that is outvoted stops with [`Error::Diverged`], and comes back to copy the others' state.
//! Two voters that differ have no majority, so neither gives anything up. Each stops once with
//! [`Error::Disputed`] and replays its own disk, which cures a fault in memory. If they still differ,
//! neither serves until a third replica agrees with one of them.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, pending};
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use protocol::AnchorId;
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::applier::Raft;
use crate::checkpoints::{Checkpoint, Confirmation};
use crate::machine::Digest;
use crate::membership::rejoin;
use crate::node::Node;
use crate::raft::LEASE;
use crate::rpc::dispatch::ask_member;
use crate::rpc::messages::{Reply, Request};
use crate::verdict::{Tally, Verdict};

const USUAL_INTERVAL: Duration = Duration::from_secs(2);
/// For a large state, the time between checkpoints as a multiple of the time that a digest takes.
/// Digests then cost 2% of a core.
const INTERVAL_PER_DIGEST: u32 = 50;
/// The fewest checkpoints between two compactions, by time or by size. A snapshot is as old as its
/// checkpoint, so erased text stays on the disk for that much longer.
const CHECKPOINTS_PER_COMPACTION: u32 = 8;
/// A replica stops serving if commits go on for half an interval of compaction with none of its
/// checkpoints confirmed, since erased text would not leave its disk in time. It never does so sooner
/// than this, so that a short retention does not turn a slow replica into an outage.
const MIN_PATIENCE: Duration = Duration::from_secs(15);
/// A follower that can dial the leader pings it far more often than this.
const UNCALLED_AFTER: Duration = Duration::from_secs(1);

/// Digests each checkpoint. This does not wait for a comparison, which an absent voter holds up.
pub(crate) async fn digest(node: &Node) -> Error {
    let checkpoints = &node.applier.checkpoints;
    let mut reached = checkpoints.reached.subscribe();
    loop {
        let latest = reached.borrow_and_update().clone();
        if let Some(checkpoint) = latest {
            let (state, started) = (checkpoint.state.clone(), Instant::now());
            let digest = match node.cluster.connections.io_mode.run(move || state.digest()).await {
                Ok(digest) => digest,
                Err(error) => return Error::Unreadable(error.to_string()),
            };
            let took = started.elapsed();
            // This digest may make another replica give up its log.
            node.standing.until_whole().await;
            checkpoints.set_digest(checkpoint, digest, took);
        }
        _ = reached.changed().await;
    }
}

/// Compares each digest with the others', until this replica is found to differ. A leader logs the
/// next checkpoint only after that, so that a slower voter does not skip the one that it is asked for.
pub(crate) async fn compare(node: &Node, raft: &Raft) -> Error {
    let checkpoints = &node.applier.checkpoints;
    let mut digested = checkpoints.digested.subscribe();
    let (mut has_agreed, mut unconfirmed_for) = (false, Duration::ZERO);
    loop {
        let is_new = tokio::select! {
            biased;
            _ = digested.changed() => true,
            () = log_checkpoint_when_due(node, raft) => false,
        };
        let Some((checkpoint, digest)) = digested.borrow_and_update().clone() else { continue };
        let (index, started) = (checkpoint.index(), Instant::now());
        if checkpoints.has_confirmed(index) {
            continue;
        }
        let mut by = BTreeSet::from([node.settings.id]);
        let judged = tokio::select! {
            biased;
            verdict = take_leaders_word(node, index, digest) => Ok((verdict, false)),
            judged = judge(node, raft, &checkpoint, digest, &mut by) => judged,
        };
        match judged {
            Err(error) => return error,
            Ok((Verdict::Outvoted, _)) if rejoin::has_lost_writes(node).await => {}
            Ok((Verdict::Outvoted, _)) => return Error::Diverged { index },
            Ok((Verdict::Confirmed, _)) => {
                checkpoints.confirm((checkpoint, digest));
                (has_agreed, unconfirmed_for) = (true, Duration::ZERO);
                tell_those_that_cannot_ask(node, raft, Confirmation { index, digest, by }).await;
                compact_if_contradicted(node, raft, index, digest).await;
            }
            Ok((Verdict::Disputed, have_all_answered)) => {
                tracing::error!(index, "the anchors' copies of the ledger differ at this entry");
                node.log.set_disputed_at(Some(index));
                // A restart waits for every voter, and is worth trying only once.
                if have_all_answered && has_agreed {
                    node.log.flush().await;
                    return Error::Disputed { index };
                }
            }
            // Only a new checkpoint shows that commits go on. In an outage none comes.
            Ok((Verdict::Unknown, _)) if is_new => {
                unconfirmed_for += interval(node) + started.elapsed();
                let patience = MIN_PATIENCE.max(node.settings.compact_every / 2);
                checkpoints.is_overdue.store(unconfirmed_for > patience, Relaxed);
            }
            Ok((Verdict::Unknown, _)) => {}
        }
    }
}

async fn tell_those_that_cannot_ask(node: &Node, raft: &Raft, confirmation: Confirmation) {
    let (cluster, metrics) = (&node.cluster, raft.metrics().borrow_watched().clone());
    let has_pinged =
        |id| cluster.callers.last_ping(id).is_some_and(|at| at.elapsed() < UNCALLED_AFTER);
    let others =
        metrics.membership_config.nodes().map(|(id, _)| *id).filter(|id| *id != metrics.id);
    let told = others.filter(|id| cluster.is_following(&metrics, *id) && !has_pinged(*id));
    let tell = |id| timeout(LEASE, ask_member(node, id, Request::Confirmed(confirmation.clone())));
    join_all(told.map(tell)).await;
}

/// Resolves if the leader sends a confirmation that settles this replica's `digest` of the checkpoint at `index`.
async fn take_leaders_word(node: &Node, index: u64, digest: Digest) -> Verdict {
    let theirs = node.applier.checkpoints.confirmation_at(index).await;
    let mut tally = Tally::new(digest, node.cluster.members().voter_ids().count());
    let others = theirs.by.iter().filter(|id| **id != node.settings.id);
    others.for_each(|_| tally.add(theirs.digest, false));
    match tally.verdict() {
        verdict @ (Verdict::Confirmed | Verdict::Outvoted) => verdict,
        Verdict::Disputed | Verdict::Unknown => pending().await,
    }
}

/// Has a leader take its first snapshot at once if some replica differs from a confirmed `digest`.
///
/// That replica is about to come back empty. Raft sends a snapshot only once the log has lost its start,
/// so it would be sent the same commands again, and a faulty release would repeat its mistake.
async fn compact_if_contradicted(node: &Node, raft: &Raft, index: u64, digest: Digest) {
    if node.log.snapshot_end().is_some() || node.cluster.status().leader != Some(node.settings.id) {
        return;
    }
    let members = Vec::from_iter(node.cluster.members().nodes().map(|(id, _)| *id));
    let ask = |id| timeout(LEASE, ask_member(node, id, Request::Digest(index)));
    let mut calls = FuturesUnordered::from_iter(members.into_iter().map(ask));
    while let Some(reply) = calls.next().await {
        if matches!(reply, Ok(Some(Reply::Digest(its))) if its != digest) {
            _ = raft.trigger().snapshot().await;
            return;
        }
    }
}

/// The time between checkpoints.
fn interval(node: &Node) -> Duration {
    let took = node.applier.checkpoints.time_to_digest();
    let longest = node.settings.compact_every / CHECKPOINTS_PER_COMPACTION;
    USUAL_INTERVAL.max(took * INTERVAL_PER_DIGEST).min(longest).max(2 * took)
}

/// Waits for one interval. If this replica leads, it then logs a checkpoint, unless the last one has
/// been confirmed and nothing has changed since.
async fn log_checkpoint_when_due(node: &Node, raft: &Raft) {
    let (settings, checkpoints) = (&node.settings, &node.applier.checkpoints);
    let interval = interval(node);
    let leads = || node.cluster.status().leader == Some(settings.id);
    let mut unchecked = node.applier.unchecked_bytes();
    let most_bytes = settings.compact_after_bytes / CHECKPOINTS_PER_COMPACTION as usize;
    _ = timeout(interval, unchecked.wait_for(|bytes| *bytes > most_bytes && leads())).await;
    let last = checkpoints.reached.borrow().as_ref().map(Checkpoint::index);
    let is_settled =
        *unchecked.borrow() == 0 && last.is_some_and(|it| checkpoints.has_confirmed(it));
    if leads() && !is_settled {
        _ = timeout(USUAL_INTERVAL, raft.write_blank()).await;
        // The digest ends this wait. Without it, a large state would get a checkpoint after another.
        sleep(interval).await;
    }
}

/// Returns the verdict on this replica's digest, and whether every voter has answered. Those that have the same
/// digest are added to `agreeing`.
async fn judge(
    node: &Node,
    raft: &Raft,
    checkpoint: &Checkpoint,
    digest: Digest,
    agreeing: &mut BTreeSet<AnchorId>,
) -> Result<(Verdict, bool), Error> {
    let (own_id, metrics) = (node.settings.id, raft.server_metrics().borrow_watched().clone());
    let members = metrics.membership_config;
    let voters = Vec::from_iter(members.voter_ids());
    if voters == [own_id] {
        return node.applier.replay(checkpoint, digest).await.map(|()| (Verdict::Confirmed, true));
    }
    // The leader is asked first, since that needs no new link. Then come the voters, and then the rest.
    let round_of = |id: &AnchorId| match voters.contains(id) {
        true => u8::from(metrics.current_leader != Some(*id)),
        false => 2,
    };
    let mut tally = Tally::new(digest, voters.len());
    let mut silent = voters.iter().filter(|id| **id != own_id).count();
    for round in 0..3 {
        let asked = members.nodes().map(|(id, _)| *id);
        let asked = asked.filter(|id| *id != own_id && round_of(id) == round);
        let ask = async |id| (id, ask_member(node, id, Request::Digest(checkpoint.index())).await);
        let mut calls = FuturesUnordered::from_iter(asked.map(ask));
        while !tally.is_settled()
            && let Some((id, reply)) = calls.next().await
        {
            if let Some(Reply::Digest(its)) = reply {
                tally.add(its, round < 2);
                agreeing.extend((its == digest).then_some(id));
                silent -= usize::from(round < 2);
            }
        }
        if matches!(tally.verdict(), Verdict::Confirmed | Verdict::Outvoted) {
            break;
        }
    }
    Ok((tally.verdict(), silent == 0))
}
