//! Lets a replica that no entries reach fetch snapshots, over a link that it dials itself.
//!
//! Its disk would otherwise keep text that the others have erased. So it asks whether or not it has rejoined, and any
//! replica that serves answers with the requests that a leader would send for a snapshot. They pass the same
//! [`Gate`]. So the disk never has less than it had, and the replica follows again as soon as it can.

use std::convert::Infallible;
use std::pin::pin;

use bytes::Bytes;
use futures::StreamExt;
use link::{Purpose, Sender};
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use protocol::{Address, AnchorId};
use tokio::time::sleep;

use super::channel::credentials_for;
use super::client::in_chunks;
use super::credentials::Claim;
use super::gate::Gate;
use super::messages::{Answer, Call, Pull, Reply, Request};
use super::transfer::Transfer;
use crate::node::Node;
use crate::raft::{NO_ONE, Snapshot, SnapshotData, Vote};
use crate::{Member, Unavailable};

/// Fetches a snapshot whenever the ledger has served for half an interval of compaction without this replica.
pub(crate) async fn run(node: &Node) -> Infallible {
    let progress = || (node.applier.count(), node.transfers.pieces());
    loop {
        let before = progress();
        sleep(node.settings.compact_every / 2).await;
        let status = node.cluster.status();
        let may_have_text = node.log.last().is_some() || node.foundings.former().is_some();
        if progress() != before || status.serving || !may_have_text {
            continue;
        }
        // A firewall may let the leader's old link through, and refuse the one for its snapshot.
        let members = match status.leader {
            Some(_) => Some(node.log.summary().members),
            None => node.standing.served_elsewhere().borrow().clone(),
        };
        let Some(members) = members.filter(|_| node.standing.hold().is_none()) else { continue };
        let stored = node.log.snapshot_end();
        for (&id, member) in members.nodes().filter(|(id, _)| **id != node.settings.id) {
            // If this replica cannot dial out, the leader uses the invitation.
            node.transfers.invite();
            fetch(node, id, member).await;
            if node.log.snapshot_end() != stored {
                tracing::warn!("this anchor cannot follow the leader, so it has copied the ledger");
                break;
            }
        }
    }
}

/// Asks one member for its snapshot. `None` unless Raft has been given that.
pub(crate) async fn fetch(node: &Node, from: AnchorId, member: &Member) -> Option<()> {
    let mut transfer = Transfer::new(&node.transfers, &node.raft);
    let address = node.cluster.connections.address(from, member);
    let pulled = pull(node, from, address, &mut transfer).await;
    transfer.abandon().await;
    pulled
}

async fn pull(node: &Node, to: AnchorId, at: &Address, transfer: &mut Transfer<'_>) -> Option<()> {
    let link = node.cluster.connections.links.dial(at, Purpose::Replication).await.ok()?;
    let (mut calls, mut answers) = link.split::<Call, Answer>();
    let applied = node.applier.count().max(node.log.snapshot_end().next_index());
    let request = Request::Pull(Pull { by: node.settings.id, ballot: node.log.ballot(), applied });
    let (model, ledger) = (node.settings.model, node.log.ledger());
    calls.send(&Call { number: 0, to, model, ledger, from: None, request }).await.ok()?;
    let mut gate = Gate::new(&node.gates, &node.raft);
    loop {
        let Reply::Pulled(request) = answers.recv().await.ok()?.reply? else { return None };
        match *request {
            // Until Raft runs, the log may be exchanged for that of another ledger.
            _ if node.log.ledger() != ledger => return None,
            Request::Chunk(piece) => drop(transfer.add(piece).await?),
            Request::Credentials(credentials) => gate.examine(*credentials),
            Request::Install(vote, meta, digest) => {
                return transfer.finish(&gate, vote, meta, digest).await.map(drop);
            }
            _ => return None,
        }
    }
}

/// Sends this replica's snapshot if that is of use, and this replica serves or the asker is copying its log.
pub(super) async fn supply(node: &Node, pull: Pull, answers: &mut Sender<Answer>) -> Option<()> {
    let is_member = node.cluster.members().get_node(&pull.by).is_some_and(|it| !it.leaving);
    let is_copying =
        pull.ballot.is_some_and(|it| it.node_id == NO_ONE && Some(it) > node.log.ballot());
    let raft = node.raft.get().filter(|_| is_copying || (is_member && node.report().serving))?;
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
