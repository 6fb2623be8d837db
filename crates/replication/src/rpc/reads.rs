//! Linearizable reads, by Raft's ReadIndex.
//!
//! A leader may answer a read once it knows that a quorum still had its ballot after the read began. It
//! usually learns that from a round of heartbeats. But among three voters, the leader and the follower that
//! asks are a quorum already. So a follower *seconds* its read with its own ballot, which saves that round
//! trip. No clock is trusted.

use bytes::Bytes;
use openraft::ReadPolicy;
use protocol::AnchorId;

use crate::applier::Raft;
use crate::cluster::Cluster;
use crate::raft::Ballot;
use crate::rpc::messages::{Reply, Request};
use crate::storage::Log;

/// What to ask the leader, for a read that has just begun.
pub(crate) fn request(cluster: &Cluster, log: &Log) -> Request {
    // Until a replica serves, it may have forgotten a vote that it cast before it restarted.
    let is_serving = cluster.status().serving;
    match log.summary().ballot {
        Some(ballot) if is_serving => Request::SecondedRead(cluster.settings.id, ballot),
        _ => Request::ReadIndex,
    }
}

/// The leader's answer, after a round of heartbeats.
pub(super) async fn confirm(raft: &Raft) -> Option<Reply> {
    let read = raft.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
    Some(committed(read.read_log_id().index()))
}

/// The same, but at once if the leader and the asker are a quorum, and have the same ballot.
pub(super) async fn confirm_seconded(
    cluster: &Cluster,
    log: &Log,
    raft: &Raft,
    asker: AnchorId,
    ballot: Ballot,
) -> Option<Reply> {
    let members = log.summary().members;
    let is_quorum = members.membership().get_joint_config().iter().all(|voters| {
        2 * voters.iter().filter(|id| [cluster.settings.id, asker].contains(id)).count()
            > voters.len()
    });
    // The lease is not relied on. This policy only makes Raft say, without asking anyone, that it still
    // leads, and under which ballot.
    if is_quorum
        && let Ok(read) = raft.get_read_linearizer(ReadPolicy::LeaseRead).await
        && *read.read_log_id().committed_leader_id() == ballot
    {
        return Some(committed(read.read_log_id().index()));
    }
    confirm(raft).await
}

fn committed(index: u64) -> Reply {
    Reply::Committed { index, outcome: Bytes::new() }
}
