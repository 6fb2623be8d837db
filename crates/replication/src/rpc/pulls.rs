//! Lets a replica that the leader cannot call fetch snapshots, over a link that it dials itself.
//!
//! No entry reaches such a replica, so its disk would keep text that the others have erased. Any replica that serves
//! answers with the requests that a leader would send for a snapshot, and they pass the same [`Gate`]. So the disk
//! never has less than it had, and the replica follows again as soon as it can be called.

use std::convert::Infallible;
use std::pin::pin;

use bytes::Bytes;
use futures::StreamExt;
use link::{Purpose, Sender};
use openraft::async_runtime::WatchReceiver;
use protocol::{Address, AnchorId};
use tokio::time::sleep;

use super::channel::credentials_for;
use super::client::in_chunks;
use super::credentials::Claim;
use super::gate::Gate;
use super::messages::{Answer, Call, Pull, Reply, Request};
use super::transfer::Transfer;
use crate::Unavailable;
use crate::node::Node;
use crate::raft::{NO_ONE, Snapshot, SnapshotData, Vote};

/// Fetches a snapshot whenever the ledger has served for half an interval of compaction without this replica.
pub(crate) async fn run(node: &Node) -> Infallible {
    loop {
        let applied = node.applier.count();
        sleep(node.settings.compact_every / 2).await;
        let is_left_behind = node.applier.count() == applied
            && node.cluster.status().leader.is_none()
            && *node.standing.served_elsewhere().borrow();
        // An empty log has no text to lose.
        if !is_left_behind || node.log.last().is_none() {
            continue;
        }
        let members = node.cluster.members().clone();
        for (&id, member) in members.nodes().filter(|(id, _)| **id != node.settings.id) {
            let mut transfer = Transfer::new(&node.transfers, &node.raft);
            let pulled =
                pull(node, id, node.cluster.connections.address(id, member), &mut transfer).await;
            transfer.abandon().await;
            if pulled.is_some() {
                tracing::warn!("no leader reaches this anchor, so it copied the ledger from {id}");
                break;
            }
        }
    }
}

async fn pull(node: &Node, to: AnchorId, at: &Address, transfer: &mut Transfer<'_>) -> Option<()> {
    let link = node.cluster.connections.links.dial(at, Purpose::Replication).await.ok()?;
    let (mut calls, mut answers) = link.split::<Call, Answer>();
    let (by, ballot, applied) = (node.settings.id, node.log.ballot(), node.applier.count());
    let (model, ledger) = (node.settings.model, node.log.ledger());
    let request = Request::Pull(Pull { by, ballot, applied });
    calls.send(&Call { number: 0, to, model, ledger, from: None, request }).await.ok()?;
    let mut gate = Gate::new(&node.gates, &node.raft);
    loop {
        let Reply::Pulled(request) = answers.recv().await.ok()?.reply? else { return None };
        match *request {
            _ if !gate.admits(&request) => return None,
            Request::Chunk(piece) => drop(transfer.add(piece).await?),
            Request::Credentials(credentials) => gate.examine(&credentials),
            Request::Install(vote, meta, digest) => {
                return transfer.install(vote, meta, digest).await.map(drop);
            }
            _ => return None,
        }
    }
}

/// Sends this replica's snapshot, if it serves and the snapshot is of use.
pub(super) async fn supply(node: &Node, pull: Pull, answers: &mut Sender<Answer>) -> Option<()> {
    let is_member = node.cluster.members().get_node(&pull.by).is_some_and(|it| !it.leaving);
    let raft = node.raft.get().filter(|_| is_member && node.report().serving)?;
    let Snapshot { meta, snapshot: SnapshotData::Own(state, digest) } =
        raft.get_snapshot().await.ok()??
    else {
        unreachable!("Raft has only what the applier offers");
    };
    let last = meta.last_log_id.filter(|last| last.index >= pull.applied)?;
    let leaders = raft.server_metrics().borrow_watched().vote;
    let vote = match pull.ballot.filter(|its| *its > leaders.leader_id) {
        // It has stood in an election of which the leader cannot hear, so it would refuse the leader's vote.
        Some(its) => Vote::new_committed(its.term, NO_ONE),
        // A leader that has restarted must not be handed its old vote, under which it would lead again.
        None => Some(leaders).filter(|it| it.committed && it.leader_id.node_id != pull.by)?,
    };
    let mut send = async |request| {
        let answer = Answer { number: 0, reply: Some(Reply::Pulled(Box::new(request))) };
        answers.send(&answer).await.map_err(|_| Unavailable)
    };
    send(Request::Chunk(Bytes::new())).await.ok()?;
    let (encoding, chunks) = in_chunks(&node.cluster.connections, state, digest, last.index);
    let sending = async {
        let mut chunks = pin!(chunks);
        while let Some(chunk) = chunks.next().await {
            send(Request::Chunk(chunk)).await?;
        }
        Ok(())
    };
    futures::try_join!(encoding, sending).ok()?;
    let claim = Claim::Lead(vote.leader_id);
    send(credentials_for(claim, &node.log, &node.settings)).await.ok()?;
    send(Request::Install(vote, meta, digest)).await.ok()
}
