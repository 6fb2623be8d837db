//! Whether there is a leader, and whether this replica may serve.

use std::convert::Infallible;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, LogIdOptionExt, RaftMetrics, TokioInstant as Instant};
use protocol::AnchorId;
use rand::RngExt;
use rand::rngs::SmallRng;
use tokio::time::sleep;

use crate::Error;
use crate::applier::Raft;
use crate::network::messages::Request;
use crate::node::Node;
use crate::raft::{LEASE, Types};

const TICK: Duration = Duration::from_millis(10);
/// A replica further behind than this many entries is catching up, not following.
pub(crate) const LONGEST_LAG: u64 = 2_000;

/// A replica's place in its cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// Who leads. None unless that leader was heard from within the last 300 ms.
    pub leader: Option<AnchorId>,
    /// Grows with every election.
    pub term: u64,
    /// Whether this replica has caught up, and has lately heard from a leader with a quorum.
    pub serving: bool,
}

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
        let lagging = metrics.cluster_committed.next_index() > applied + LONGEST_LAG;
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
pub(crate) async fn resume_service(node: &Node) -> Infallible {
    let mut standing = node.standing.subscribe();
    loop {
        _ = standing.wait_for(|standing| standing.leader.is_some() && !standing.serving).await;
        if node.through_leader(Request::ReadIndex).await.is_ok() {
            node.change_standing(|old| Standing { serving: old.leader.is_some(), ..old });
        }
    }
}

/// Campaigns soon after the leader's lease runs out. Raft's own timer would first wait up to a
/// second lease, which only slows a failover: pre-votes already stop needless elections.
pub(crate) async fn replace_silent_leaders(raft: &Raft, mut random: SmallRng) -> Infallible {
    let metrics = raft.server_metrics();
    let contact = || metrics.borrow_watched().last_leader_contact.map(|at| at.into_inner());
    // On its first attempt there is no leader to wait for; the others will refuse if they have one.
    let mut tried = None;
    _ = raft.trigger().elect(true).await;
    loop {
        let patience = LEASE + random.random_range(TICK..6 * TICK);
        while !contact().is_some_and(|at: Instant| Some(at) != tried && at.elapsed() > patience) {
            sleep(TICK).await;
        }
        tried = contact();
        _ = raft.trigger().elect(true).await;
    }
}
