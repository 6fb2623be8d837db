//! Decides when a follower starts an election to replace the leader, and when a voter allows one.
//!
//! A silent leader may only be stalled, so it is given a whole lease. A leader whose port refuses
//! connections is dead, and is replaced at once. Either way a pre-vote comes first, so a follower
//! that is mistaken does not disturb the cluster.
//!
//! A leader that wakes just after a pre-vote logs more entries, so the candidate may lose, and yet its
//! term deposes the leader. So no replica waits for a candidate whose log is behind its own.
//!
//! The lease follows the node's recent [delays](link::Delays), but openraft's own is fixed. So that one
//! is set very long, and is ended early by pretending that the leader has handed over to someone
//! else. That is safe, because no read relies on a lease.

pub(crate) mod longer_logs;

use std::convert::Infallible;
use std::mem::replace;
use std::sync::Mutex;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::raft::{TransferLeaderRequest, VoteRequest, VoteResponse};
use rand::RngExt;
use rand::rngs::SmallRng;
use tokio::time::{Instant, sleep};

use crate::applier::Raft;
use crate::cluster::Cluster;
use crate::lock;
use crate::raft::{HEARTBEAT, LEASE, TICK, Types, Vote, instant};
use crate::storage::Log;

/// A refused connection counts as a crash only once a heartbeat has been missed too, since a
/// firewall can refuse connections while the leader's heartbeats still arrive.
const MISSED_HEARTBEAT: Duration = HEARTBEAT.saturating_add(TICK);
/// An election that has given no leader is repeated after once to twice this time.
const RETRY_AFTER: Duration = Duration::from_millis(150);

/// A voter whose disk is this slow lets the others campaign first. Its own election would wait for that disk,
/// and so would the one that follows if it is a witness.
const SLOW_WRITE: Duration = Duration::from_millis(950);

/// A replica's part in elections, as a candidate and as a voter.
pub(crate) struct Elections {
    log: Log,
    /// The vote last asked of this replica by a candidate whose log was behind its own.
    stale_candidate: Mutex<Option<Vote>>,
}

impl Elections {
    pub(crate) fn new(log: Log) -> Self {
        Self { log, stale_candidate: Mutex::default() }
    }

    /// Starts an election as soon as the leader is known to be dead, and again until there is a new one.
    pub(crate) async fn replace_dead_leaders(
        &self,
        cluster: &Cluster,
        raft: &Raft,
        mut random: SmallRng,
    ) -> Infallible {
        let metrics = raft.server_metrics();
        let (mut last_vote, mut voted) = (metrics.borrow_watched().vote, None);
        let (mut lease, mut retry, mut next_try) = (LEASE, RETRY_AFTER, Instant::now());
        let mut last_heard = None;
        loop {
            let (vote, leads, heard) = {
                let now = metrics.borrow_watched();
                (now.vote, now.state.is_leader(), now.last_leader_contact.as_deref().map(instant))
            };
            // Raft's own timer is needed only by a leader whose handover has failed.
            raft.runtime_config().elect(leads);
            if replace(&mut last_vote, vote) != vote {
                (voted, next_try) = (Some(Instant::now()), Instant::now());
                lease = LEASE + random.random_range(TICK..6 * TICK);
                retry = random.random_range(RETRY_AFTER..2 * RETRY_AFTER);
            }
            let is_overdue = match (heard, voted) {
                (Some(heard), _) => !cluster.delays().is_within(lease, heard),
                // No pre-vote can be sent until the ballot is saved.
                _ if *lock(&self.stale_candidate) == Some(vote) => !self.log.is_saving_ballot(),
                (None, Some(voted)) => !cluster.delays().is_within(retry, voted),
                // At the start there is no leader to wait for. If the others have one, they refuse.
                (None, None) => true,
            };
            let has_crashed = heard.is_some_and(|at| at.elapsed() > MISSED_HEARTBEAT)
                && cluster.connections.has_crashed(vote.leader_id.node_id);
            last_heard = heard.or(last_heard);
            let is_early =
                last_heard.is_some_and(|at| cluster.delays().is_within(lease + LEASE, at));
            if is_early && self.log.write_time() > SLOW_WRITE {
                if has_crashed {
                    end_lease(cluster, raft, vote).await;
                }
            } else if has_crashed {
                end_lease(cluster, raft, vote).await;
                // Wait a random moment. The others learn of the crash at the same time, and should not
                // all campaign at once.
                sleep(random.random_range(Duration::ZERO..2 * TICK)).await;
                if metrics.borrow_watched().vote == vote {
                    _ = raft.trigger().elect(true).await;
                }
            } else if is_overdue && !leads && next_try <= Instant::now() {
                end_lease(cluster, raft, vote).await;
                _ = raft.trigger().elect(true).await;
                next_try = Instant::now() + random.random_range(RETRY_AFTER..2 * RETRY_AFTER);
            }
            sleep(TICK).await;
        }
    }

    /// Says whether this replica would vote for a candidate. The answer binds it to nothing.
    pub(crate) async fn pre_vote(
        &self,
        cluster: &Cluster,
        raft: &Raft,
        request: VoteRequest<Types>,
    ) -> Option<VoteResponse<Types>> {
        let last = self.log.last();
        match lapsed_vote(cluster, raft) {
            Some(vote) if request.vote >= vote && request.last_log_id >= last => {
                Some(VoteResponse::new(vote, last, true))
            }
            _ => raft.pre_vote(request).await.ok(),
        }
    }

    /// Has Raft vote for a candidate, or refuse it.
    pub(crate) async fn vote(
        &self,
        cluster: &Cluster,
        raft: &Raft,
        request: VoteRequest<Types>,
    ) -> Option<VoteResponse<Types>> {
        if request.last_log_id < self.log.last() {
            *lock(&self.stale_candidate) = Some(request.vote);
        }
        let leadership_transfer_from =
            lapsed_vote(cluster, raft).or(request.leadership_transfer_from);
        raft.vote(VoteRequest { leadership_transfer_from, ..request }).await.ok()
    }
}

async fn end_lease(cluster: &Cluster, raft: &Raft, vote: Vote) {
    let leader = vote.leader_id.node_id;
    // A replica that is handed the leadership would campaign with no pre-vote.
    if leader != cluster.settings.id {
        _ = raft.handle_transfer_leader(TransferLeaderRequest::new(vote, leader, None)).await;
    }
}

/// This replica's vote, unless it has lately heard from a leader or, as the leader, from a quorum. No
/// allowance is added, since the candidate has waited out its own.
fn lapsed_vote(cluster: &Cluster, raft: &Raft) -> Option<Vote> {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let is_leased =
        cluster.contact(&metrics).is_some_and(|at| cluster.delays().uptime_since(at) < LEASE);
    (!is_leased).then_some(metrics.vote)
}
