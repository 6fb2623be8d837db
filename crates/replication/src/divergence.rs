//! Checking that the replicas' machines are in the same state.
//!
//! Equal logs give equal states only if `apply` is deterministic, means the same in every release,
//! and runs on memory that is not faulty. So the leader logs a blank entry now and then, as a
//! *checkpoint*. Each replica computes a digest of its state at that entry, in the background, and
//! compares it with the others'. A replica that differs from the majority stops with
//! [`Error::Diverged`], and comes back on an empty disk to copy their state.
//!
//! Two voters that differ have no majority, and either may hold the only good copy. So neither
//! discards anything. Each stops with [`Error::Disputed`] and replays its own disk, which cures a
//! fault in memory. If they still differ after that, no replica serves until they agree, since
//! either state may give wrong answers. A learner whose state is no copy can end that, by agreeing
//! with one of them.
//!
//! A follower that needs a snapshot computes its own state from the leader's `history`. Only if the
//! leader has none does it copy the leader's state.
//!
//! A replica that has just copied the leader's state has copied any fault in it too. So it does not
//! count towards a majority against another until its state has been found to be sound. Its disk
//! records that it is a copy. For the same reason, a dispute does not end because the voter that
//! differs has gone away, and that voter keeps its vote. And a leader compares its state just
//! before another replica installs a copy of it, so that any dispute is known by then. The copy
//! is told of that dispute, and each disk records it, so neither an election nor a restart ends it.
//!
//! A leader that has no voter to compare with replays its own disk instead, and so does every
//! replica before a snapshot replaces its log. One that differs from its disk stops with
//! [`Error::Damaged`], so a fault in its memory reaches neither that disk nor the copy. If no
//! replay is possible either, the copy waits until a voter has compared its state with the leader's.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use protocol::AnchorId;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::applier::Raft;
use crate::machine::digest_of;
use crate::node::{Checkpoint, Node};
use crate::raft::is_following;
use crate::rpc::dispatch::ask_member;
use crate::rpc::messages::{Digest, Reply, Request};
use crate::storage::Provenance;
use crate::{Error, Status};

const MIN_INTERVAL: Duration = Duration::from_secs(2);
/// The time between checkpoints, as a multiple of the time that a digest takes. Digests then cost
/// 2% of a core.
const INTERVAL_PER_DIGEST: u32 = 50;
/// How long to wait for a replica that has yet to reach a checkpoint.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a copy waits for a replay of the leader's disk, which may hang, before the voters are asked
/// again. A large state gets more time, as a multiple of the time that a digest takes.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(10);
const REPLAY_PER_DIGEST: u32 = 20;

/// Logs a checkpoint now and then, while this replica leads and commands are being applied. A dispute
/// stops the commands, and only a checkpoint can end it.
pub(crate) async fn log_checkpoints(node: &Node, raft: &Raft) -> Infallible {
    loop {
        let took = node.checkpoint.borrow().map_or(Duration::ZERO, |latest| latest.took);
        // A new witness is asked at once. If it differs, the log must not be compacted past an absent
        // voter, which can settle the dispute.
        let interval = MIN_INTERVAL.max(took * INTERVAL_PER_DIGEST);
        let is_urgent =
            timeout(interval, node.connections.needs_checkpoint.notified()).await.is_ok();
        let leads = |status: &Status| status.leader == Some(node.settings.id);
        if is_urgent {
            // A leader whose quorum depends on that witness has yet to hear from it.
            _ = timeout(MIN_INTERVAL, node.status.subscribe().wait_for(leads)).await;
        }
        let leads = leads(&node.status.borrow());
        if leads
            && (is_urgent || node.applier.has_changed_since_checkpoint() || !node.is_in_agreement())
        {
            _ = raft.write_blank().await;
        }
    }
}

/// A replica that has been sent the leader's state, and is told to install it once `go_on` is sent.
pub(crate) struct PendingCopy {
    pub(crate) to: AnchorId,
    pub(crate) go_on: oneshot::Sender<()>,
}

/// Holds each copy back for a comparison with another voter, or failing that with the disk, until
/// this replica is found to be damaged. A comparison may not take long, since a quorum may depend on the
/// copy. But a state that neither has checked is never installed.
pub(crate) async fn check_copies(
    node: &Node,
    raft: &Raft,
    mut copies: mpsc::UnboundedReceiver<PendingCopy>,
) -> Error {
    let mut resume_at = Instant::now();
    while let Some(PendingCopy { to, go_on }) = copies.recv().await {
        if go_on.is_closed() {
            continue;
        }
        let took = node.checkpoint.borrow().map_or(Duration::ZERO, |it| it.took);
        let (started, limit) = (Instant::now(), ANSWER_TIMEOUT + took);
        let is_compared = started >= resume_at
            && matches!(timeout(limit, compare_without(node, raft, to)).await, Ok(Some(())));
        // The log may be compacted past a copy that waits this long, so the next ones ask no voter.
        if started.elapsed() >= ANSWER_TIMEOUT {
            resume_at = Instant::now() + 2 * limit;
        }
        if !is_compared {
            let later = async {
                loop {
                    sleep(REPLAY_TIMEOUT + took * REPLAY_PER_DIGEST).await;
                    let comparison = timeout(limit, compare_without(node, raft, to));
                    if go_on.is_closed() || matches!(comparison.await, Ok(Some(()))) {
                        break;
                    }
                }
            };
            tokio::select! {
                biased;
                replayed = until_replayed(node) => if let Err(damaged) = replayed {
                    return damaged;
                },
                () = later => {}
            }
        }
        _ = go_on.send(());
    }
    std::future::pending().await
}

/// Returns once a replay has confirmed this replica's state.
async fn until_replayed(node: &Node) -> Result<(), Error> {
    while node.applier.check_against_disk().await? != Provenance::Replayed {
        tracing::warn!(
            "no anchor may copy this one's ledger until a voter or the disk confirms it"
        );
        sleep(MIN_INTERVAL).await;
    }
    Ok(())
}

/// Logs a checkpoint, if that can commit without `absent`, and begins a dispute if the voters that
/// answer all differ from this leader. `None` if no voter answers.
async fn compare_without(node: &Node, raft: &Raft, absent: AnchorId) -> Option<()> {
    let metrics = raft.metrics().borrow_watched().clone();
    let (voters, held) = (|| metrics.membership_config.voter_ids(), metrics.replication.as_ref()?);
    let needs_no_copy = |id| held.get(&id).is_some_and(|held| *held >= metrics.purged);
    let others = voters().filter(|&id| id != metrics.id && id != absent && needs_no_copy(id));
    let others = Vec::from_iter(others.filter(|&id| is_following(&metrics, id)));
    if others.is_empty() || 2 * (others.len() + 1) <= voters().count() {
        return None;
    }
    let index = raft.write_blank().await.ok()?.log_id.index;
    let digest = node.digest_at(index).await?;
    let mut calls = FuturesUnordered::from_iter(others.chunks(1).map(|one| ask(node, one, index)));
    let mut dissenters = Vec::new();
    while let Some(answers) = calls.next().await {
        if answers.iter().any(|answer| answer.digest == digest) {
            return Some(());
        }
        dissenters.extend(answers.iter().map(|answer| answer.from));
    }
    if dissenters.is_empty() {
        return None;
    }
    node.log.add_dissenters(dissenters);
    node.log.flush().await;
    Some(())
}

/// Digests each checkpoint. This does not wait for a comparison, which an absent voter holds up.
pub(crate) async fn digest(node: &Node) -> Error {
    loop {
        let (index, encode) = node.applier.next_checkpoint().await;
        let started = Instant::now();
        let digest = match node.connections.io_mode.run(|| digest_of(encode)).await {
            Ok(digest) => digest,
            Err(error) => return Error::Unreadable(error.to_string()),
        };
        let took = started.elapsed();
        // This digest may make another replica empty its disk.
        node.until_whole().await;
        node.checkpoint.send_replace(Some(Checkpoint { index, digest, took }));
    }
}

/// Compares each digest with the others', until this replica is found to differ.
pub(crate) async fn compare(node: &Node, raft: &Raft) -> Error {
    let (mut latest, mut copy_since) = (node.checkpoint.subscribe(), None);
    loop {
        _ = latest.changed().await;
        let Some(Checkpoint { index, digest, .. }) = *latest.borrow_and_update() else { continue };
        // A new leader's first entry is a checkpoint, and can be applied before the status names it.
        let Some(leader) = raft.server_metrics().borrow_watched().current_leader else { continue };
        let members = raft.server_metrics().borrow_watched().membership_config.clone();
        let voters = Vec::from_iter(members.voter_ids());
        let is_copy = node.log.is_copy();
        copy_since = is_copy.then(|| copy_since.unwrap_or_else(Instant::now));
        // With two voters, a copy agrees only with its source. A third that has lost its vote can
        // still test both, by returning before the log that it needs has been compacted.
        let awaits_a_third = voters.len() < members.nodes().count().min(3)
            && copy_since.is_some_and(|since| since.elapsed() < node.settings.compact_every);
        // Ask the leader first. Agreeing with it is enough, and needs no new links.
        let is_witness = |answer: &Answer| answer.digest == digest && !answer.is_copy;
        if leader != node.settings.id
            && !is_copy
            && ask(node, &[leader], index).await.iter().any(is_witness)
        {
            node.applier.agree(index, digest);
            node.log.confirm(index);
            note_agreement(node);
            continue;
        }
        let answers = ask(node, &voters, index).await;
        // Two of five voters are no majority, and the others may yet contradict them.
        if answers.iter().filter(|it| is_witness(it)).count() > (voters.len() / 2).max(1) {
            node.applier.agree(index, digest);
        }
        let is_contradicted = answers.iter().any(|answer| answer.digest != digest);
        let mut witnessed = majority(answers.iter().filter(|it| !it.is_copy), voters.len());
        // No learner gets a vote during a dispute, but one that has computed its own state can end it.
        if is_contradicted && voters.len() == 2 {
            let learners = Vec::from_iter(members.membership().non_write_voter_ids());
            let of_learners = ask(node, &learners, index).await;
            let originals = answers.iter().chain(&of_learners).filter(|it| !it.is_copy);
            witnessed = witnessed.or(majority(originals, members.nodes().count()));
        }
        // The dispute may have begun at a later checkpoint, and then this one cannot end it.
        if node.is_disputed() && latest.has_changed().unwrap_or(false) {
            continue;
        }
        let dissenters = BTreeSet::from_iter(voters.iter().copied().filter(|voter| {
            let answer = answers.iter().find(|answer| answer.from == *voter);
            answer.map_or(node.log.dissenters().contains(voter), |it| it.digest != digest)
        }));
        let have_all_answered = answers.len() == voters.len();
        // A copy has nothing of its own to lose, so it gives way to any majority.
        match witnessed.or(majority(answers.iter(), voters.len()).filter(|_| is_copy)) {
            Some(majority) if majority != digest => return Error::Diverged { index },
            _ if witnessed.is_some()
                || (have_all_answered && !is_contradicted && !awaits_a_third) =>
            {
                node.log.confirm(index);
                note_agreement(node);
            }
            _ if dissenters.is_empty() && 2 * answers.len() > voters.len() => note_agreement(node),
            // Replaying the disk is worth trying only if this replica has agreed with the others since
            // it last did so.
            _ if have_all_answered && node.has_agreed.load(Ordering::Relaxed) => {
                node.log.set_dissenters(dissenters);
                node.log.flush().await;
                return Error::Disputed { index };
            }
            _ if dissenters.is_empty() => {}
            _ => node.log.set_dissenters(dissenters),
        }
        if is_contradicted {
            tracing::error!(index, "the anchors' copies of the ledger differ at this entry");
        }
        // A copy that led would pass its state on to each voter that the operator empties.
        if is_copy && leader == node.settings.id && node.is_disputed() {
            let originals = answers.iter().filter(|answer| !answer.is_copy);
            if let Some(successor) = originals.max_by_key(|answer| answer.digest == digest) {
                _ = raft.trigger().transfer_leader(successor.from).await;
            }
        }
    }
}

fn note_agreement(node: &Node) {
    node.has_agreed.store(true, Ordering::Relaxed);
    node.log.set_dissenters(BTreeSet::new());
}

/// What one replica says of a checkpoint.
struct Answer {
    from: AnchorId,
    digest: Digest,
    is_copy: bool,
}

/// The digest that most of the voters have.
fn majority<'a>(answers: impl Iterator<Item = &'a Answer>, voters: usize) -> Option<Digest> {
    let digests = Vec::from_iter(answers.map(|answer| answer.digest));
    let count = |one: &Digest| digests.iter().filter(|&other| other == one).count();
    digests.iter().find(|one| 2 * count(one) > voters).copied()
}

async fn ask(node: &Node, replicas: &[AnchorId], index: u64) -> Vec<Answer> {
    let calls = replicas.iter().map(async |&id| {
        let call = ask_member(node, id, Request::Digest(index));
        match timeout(ANSWER_TIMEOUT, call).await {
            Ok(Some(Reply::Digest { digest, is_copy })) => {
                Some(Answer { from: id, digest, is_copy })
            }
            _ => None,
        }
    });
    join_all(calls).await.into_iter().flatten().collect()
}
