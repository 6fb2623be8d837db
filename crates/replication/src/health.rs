//! When a replica stops serving, and when it begins again.

use std::convert::Infallible;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, LogIdOptionExt, RaftMetrics, TokioInstant as Instant};
use tokio::time::sleep;

use crate::applier::Raft;
use crate::node::Node;
use crate::raft::{LEASE, MAX_LAG, TICK, Types};
use crate::rpc::dispatch::through_leader;
use crate::rpc::messages::Request;
use crate::{Error, Standing};

/// When the present leader was last known to lead: from its quorum, or from its own messages.
fn contact(metrics: &RaftMetrics<Types>) -> Option<Instant> {
    if !metrics.state.is_leader() {
        return metrics.last_leader_contact.map(|at| at.into_inner());
    }
    if metrics.membership_config.voter_ids().eq([metrics.id]) {
        return Some(Instant::now());
    }
    metrics.last_quorum_acked.map(|at| at.into_inner())
}

/// Keeps the standing up to date, until Raft stops. It ends service, and never begins it.
pub(crate) async fn watch(node: &Node, raft: &Raft) -> Error {
    let recent = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < LEASE);
    let (metrics, mut heard) = (raft.metrics(), None);
    loop {
        sleep(TICK).await;
        let metrics = metrics.borrow_watched();
        if let Err(fatal) = &metrics.running_state {
            return Error::Stopped(fatal.to_string());
        }
        // Judged before the latest contact is counted, so that a pause of this process shows.
        let unbroken = recent(heard);
        heard = heard.max(contact(&metrics));
        let applied = metrics.last_applied.next_index();
        let lagging = metrics.cluster_committed.next_index() > applied + MAX_LAG;
        let leader = metrics.current_leader.filter(|_| recent(contact(&metrics)));
        let term = metrics.current_term;
        drop(metrics);
        node.change_standing(|old| Standing {
            leader,
            term,
            serving: old.serving && unbroken && !lagging,
        });
    }
}

/// Begins service whenever this replica has a leader and has caught up with it.
pub(crate) async fn resume(node: &Node) -> Infallible {
    let mut standing = node.standing.subscribe();
    loop {
        _ = standing.wait_for(|standing| standing.leader.is_some() && !standing.serving).await;
        if through_leader(node, Request::ReadIndex).await.is_ok() {
            node.change_standing(|old| Standing { serving: old.leader.is_some(), ..old });
        }
    }
}
