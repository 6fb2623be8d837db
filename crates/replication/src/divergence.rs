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
//! either state may give wrong answers.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use protocol::AnchorId;
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::applier::Raft;
use crate::node::{Checkpoint, Node};
use crate::rpc::dispatch::ask_member;
use crate::rpc::messages::{Digest, Reply, Request};

const MIN_INTERVAL: Duration = Duration::from_secs(2);
/// The time between checkpoints, as a multiple of the time that a digest takes. Digests then cost
/// 2% of a core.
const INTERVAL_PER_DIGEST: u32 = 50;
/// How long to wait for a replica that has yet to reach a checkpoint.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// Logs a checkpoint now and then, while this replica leads and commands are being applied. A dispute
/// stops the commands, and only a checkpoint can end it.
pub(crate) async fn log_checkpoints(node: &Node, raft: &Raft) -> Infallible {
    loop {
        let took = node.checkpoint.borrow().map_or(Duration::ZERO, |latest| latest.took);
        sleep(MIN_INTERVAL.max(took * INTERVAL_PER_DIGEST)).await;
        let leads = node.status.borrow().leader == Some(node.settings.id);
        if leads && (node.applier.has_changed_since_checkpoint() || node.is_disputed()) {
            _ = raft.write_blank().await;
        }
    }
}

/// Digests and compares each checkpoint, until this replica is found to differ.
pub(crate) async fn compare(node: &Node, raft: &Raft, began_empty: bool) -> Error {
    // Replaying the disk is worth trying only if this replica has agreed with the others since it
    // last did so. Otherwise it would interrupt service and change nothing.
    let mut may_replay = began_empty;
    loop {
        let (index, encode) = node.applier.next_checkpoint().await;
        let (started, mut hasher) = (Instant::now(), blake3::Hasher::new());
        let digesting = move || encode(&mut hasher).map(|()| hasher.finalize().into());
        let digest = match node.connections.io_mode.run(digesting).await {
            Ok(digest) => digest,
            Err(error) => return Error::Unreadable(error.to_string()),
        };
        node.checkpoint.send_replace(Some(Checkpoint { index, digest, took: started.elapsed() }));

        let Some(leader) = node.status.borrow().leader else { continue };
        let voters = raft.server_metrics().borrow_watched().membership_config.clone();
        let voters = Vec::from_iter(voters.voter_ids());
        let count =
            |digests: &BTreeMap<_, _>, one| digests.values().filter(|it| **it == one).count();
        // Ask the leader first. Agreeing with it is enough, and needs no new links.
        if leader != node.settings.id && count(&ask(node, &[leader], index).await, digest) == 1 {
            may_replay = true;
            node.is_disputed.store(false, Ordering::Relaxed);
            continue;
        }
        let digests = ask(node, &voters, index).await;
        let is_contradicted = count(&digests, digest) < digests.len();
        match digests.values().find(|&&one| 2 * count(&digests, one) > voters.len()) {
            Some(&majority) if majority != digest => return Error::Diverged { index },
            Some(_) => {
                may_replay = true;
                node.is_disputed.store(false, Ordering::Relaxed);
            }
            None if may_replay && digests.len() == voters.len() => {
                return Error::Disputed { index };
            }
            None => _ = node.is_disputed.fetch_or(is_contradicted, Ordering::Relaxed),
        }
        if is_contradicted {
            tracing::error!(index, "the anchors' copies of the ledger differ at this entry");
        }
    }
}

async fn ask(node: &Node, replicas: &[AnchorId], index: u64) -> BTreeMap<AnchorId, Digest> {
    let calls = replicas.iter().map(async |&id| {
        let call = ask_member(node, id, Request::Digest(index));
        match timeout(ANSWER_TIMEOUT, call).await {
            Ok(Some(Reply::Digest(digest))) => Some((id, digest)),
            _ => None,
        }
    });
    join_all(calls).await.into_iter().flatten().collect()
}
