//! Decides when a follower starts an election to replace the leader.
//!
//! A silent leader may only be stalled, so it is given a whole lease. A leader whose port refuses
//! connections is dead, and is replaced at once. Either way a pre-vote comes first, so a follower
//! that is mistaken does not disturb the cluster.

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

/// A refused connection counts as a crash only once a heartbeat has been missed too, since a
/// firewall can refuse connections while the leader's heartbeats still arrive.
const MISSED_HEARTBEAT: Duration = HEARTBEAT.saturating_add(TICK);

/// Starts an election as soon as the leader is known to be dead. Raft's own timer would wait up to
/// one more lease, so it is relied on only to retry a failed election.
pub(crate) async fn replace_dead_leaders(
    node: &Node,
    raft: &Raft,
    mut random: SmallRng,
) -> Infallible {
    let metrics = raft.server_metrics();
    // On the first attempt there is no leader to wait for. If the others have one, they refuse the
    // pre-vote.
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
            // Pretend that the leader has handed over to someone else, which is openraft's only way
            // to end a lease early. That is safe, because no read relies on the lease.
            _ = raft.handle_transfer_leader(TransferLeaderRequest::new(vote, leader, None)).await;
            // Wait a random moment. The others learn of the crash at the same time, and should not
            // all campaign at once.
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
