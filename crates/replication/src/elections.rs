//! When a follower campaigns.
//!
//! Silence may be a stall, so it is given a whole lease. A refused connection is a dead process,
//! which there is no need to wait for. Either way a pre-vote comes first, so a follower that is
//! mistaken disturbs no one.

use std::convert::Infallible;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use openraft::{Instant as _, TokioInstant as Instant};
use rand::RngExt;
use rand::rngs::SmallRng;
use tokio::time::sleep;

use crate::applier::Raft;
use crate::node::Node;
use crate::raft::{HEARTBEAT, LEASE, TICK};

/// A firewall too can refuse a connection, and the leader's heartbeats then still arrive.
const MISSED_HEARTBEAT: Duration = HEARTBEAT.saturating_add(TICK);

/// Raft's own timer would wait up to a second lease, which only slows a failover. It does retries.
pub(crate) async fn replace_dead_leaders(
    node: &Node,
    raft: &Raft,
    mut random: SmallRng,
) -> Infallible {
    let metrics = raft.server_metrics();
    // On its first attempt there is no leader to wait for; the others will refuse if they have one.
    let mut tried = None;
    _ = raft.trigger().elect(true).await;
    let mut timeout = LEASE + random.random_range(TICK..6 * TICK);
    loop {
        sleep(TICK).await;
        let (vote, contact) = {
            let metrics = metrics.borrow_watched();
            (metrics.vote, metrics.last_leader_contact.map(|at| at.into_inner()))
        };
        let silence = contact.map_or(Duration::ZERO, |at: Instant| at.elapsed());
        let leader = vote.leader_id.node_id;
        if silence > MISSED_HEARTBEAT && node.connections.has_crashed(leader) {
            // A transfer to someone else is Raft's way to end a lease early. No read relies on it.
            _ = raft.handle_transfer_leader(TransferLeaderRequest::new(vote, leader, None)).await;
            // The others learn of the crash at the same moment, and should not all campaign at once.
            sleep(random.random_range(Duration::ZERO..2 * TICK)).await;
            if metrics.borrow_watched().vote == vote {
                _ = raft.trigger().elect(true).await;
            }
        } else if silence > timeout && contact != tried {
            (tried, timeout) = (contact, LEASE + random.random_range(TICK..6 * TICK));
            _ = raft.trigger().elect(true).await;
        }
    }
}
