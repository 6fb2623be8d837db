//! Decides when a replica may serve, and when a leader that cannot commit steps down.
//!
//! Raft's heartbeats are not enough to show that the cluster works: they are small, they use only
//! the links that the leader dialled, and they wait for no disk. So every replica also pings the
//! leader, on the link that its proposals use. A leader answers only while its entries are being
//! committed, and says how many it has applied. A replica serves only while it gets such answers,
//! and soon applies as many itself.

mod leadership;
mod reach;
mod slow_quorum;

use std::convert::Infallible;
use std::future::ready;
use std::mem::replace;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use protocol::AnchorId;
use protocol::cluster::Awaited;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use self::leadership::{Leadership, Minority};
use crate::applier::Raft;
use crate::condition::Role;
use crate::membership::{description, policy, rejoin};
use crate::node::Node;
use crate::raft::{LEASE, MAX_LAG, TICK};
use crate::rpc::dispatch::ask_member;
use crate::rpc::messages::{Reply, Request};
use crate::{Error, Status, lock};

const PING_EVERY: Duration = Duration::from_millis(100);
/// A replica stops serving this long after it was last known to be as up to date as the leader.
const MAX_STALENESS: Duration = Duration::from_secs(1);
/// However slow its machine is, a replica stops serving this long after it last saw a commit, unless
/// the leader has just confirmed that it is up to date. That keeps `/health` true within 3 s.
const MAX_STANDSTILL: Duration = Duration::from_millis(2_500);

/// The tasks that watch over a running replica's health, and what only they share.
pub(crate) struct Monitor<'a> {
    node: &'a Node,
    rivals: watch::Receiver<Vec<AnchorId>>,
    other_models: watch::Receiver<Vec<AnchorId>>,
    /// The latest time as of which this replica is known to have all that the leader had applied.
    confirmed: Mutex<Option<Instant>>,
    /// Whether it has stalled, and a voter has just said that it reaches a quorum without it.
    is_dispensable: AtomicBool,
}

impl<'a> Monitor<'a> {
    /// The `rivals`, and the voters that have `other_models`, may explain why there is no leader.
    pub(crate) fn new(
        node: &'a Node,
        rivals: watch::Receiver<Vec<AnchorId>>,
        other_models: watch::Receiver<Vec<AnchorId>>,
    ) -> Self {
        Self {
            node,
            rivals,
            other_models,
            confirmed: Mutex::default(),
            is_dispensable: false.into(),
        }
    }

    /// Keeps the status and the `role` up to date, until Raft stops. This task only ever stops the
    /// replica serving; [`Self::resume`] starts it again.
    pub(crate) async fn watch(&self, raft: &Raft, role: watch::Sender<Role>) -> Error {
        let (node, cluster) = (self.node, &self.node.cluster);
        let within =
            |limit, at: Option<Instant>| at.is_some_and(|at| cluster.delays().is_within(limit, at));
        let (metrics, mut heard, mut leadership) = (raft.metrics(), None, Leadership::new());
        let mut minority = Minority::new();
        let (mut committed, mut last_commit) = (0, Instant::now());
        loop {
            let last_look = Instant::now();
            sleep(TICK).await;
            let metrics = metrics.borrow_watched();
            if let Err(fatal) = &metrics.running_state {
                return Error::Stopped(fatal.to_string());
            }
            heard = heard.max(cluster.contact(&metrics));
            if replace(&mut committed, metrics.cluster_committed.next_index()) < committed {
                last_commit = last_look;
            }
            let lagging = metrics.cluster_committed.next_index()
                > metrics.last_applied.next_index() + MAX_LAG;
            let confirmed = *lock(&self.confirmed);
            let advances = last_commit.elapsed() < MAX_STANDSTILL
                || confirmed.is_some_and(|at| at.elapsed() < MAX_STALENESS);
            let current =
                !lagging && advances && within(LEASE, heard) && within(MAX_STALENESS, confirmed);
            let leader =
                metrics.current_leader.filter(|_| within(LEASE, cluster.contact(&metrics)));
            minority.review(cluster, &metrics);
            let (leads, is_dispensable) =
                (leader == Some(metrics.id), self.is_dispensable.load(Ordering::Relaxed));
            leadership.review(cluster, &metrics, leads, is_dispensable, &role);
            let term = metrics.current_term;
            let awaited = match leader {
                _ if node.applier.checkpoints.is_in_doubt() => Awaited::Agreement,
                None if !self.rivals.borrow().is_empty() => {
                    Awaited::Choice(self.rivals.borrow().clone())
                }
                None => match self.other_models.borrow().clone() {
                    others if !others.is_empty() => Awaited::Model(others),
                    _ => Awaited::leader_among(metrics.membership_config.voter_ids()),
                },
                Some(_) if role.borrow().is_stalled() => Awaited::Commit,
                Some(_) if node.versions.is_too_old(metrics.membership_config.membership()) => {
                    Awaited::Upgrade(Vec::new())
                }
                Some(_) => Awaited::CatchUp,
            };
            drop(metrics);
            cluster.change_status(|old| Status {
                leader,
                term,
                serving: old.serving && current && !node.applier.checkpoints.is_in_doubt(),
                ..old
            });
            let serving = cluster.status().serving;
            let veto = node.condition.is_vetoed().then_some(Awaited::Keys);
            let pause = node.foundings.is_paused.borrow().then(|| Awaited::Choice(Vec::new()));
            cluster.set_awaited(veto.or((!serving).then_some(awaited)).or(pause));
            cluster.publish_crashed();
            node.metrics.allowance_seconds.set(cluster.delays().allowance().as_secs_f64());
        }
    }

    /// Keeps [`Self::is_dispensable`] up to date. A voter that this leader cannot reach may still reach the others.
    pub(crate) async fn consult_when_stalled(&self) -> Infallible {
        let (node, cluster) = (self.node, &self.node.cluster);
        loop {
            sleep(PING_EVERY).await;
            let asked = node.condition.role().is_stalled().then(|| cluster.other_voters());
            let ask = |(id, _)| ask_member(node, id, Request::QuorumWithout(node.settings.id));
            let answers = FuturesUnordered::from_iter(asked.into_iter().flatten().map(ask));
            let agreeing = answers.any(|answer| ready(answer.is_some()));
            let is_dispensable =
                cluster.delays().timeout(MAX_STALENESS, agreeing).await == Some(true);
            self.is_dispensable.store(is_dispensable, Ordering::Relaxed);
        }
    }

    /// Pings the leader regularly. It never waits for the local machine to apply entries, or a slow
    /// follower would look to the leader as if it were cut off.
    pub(crate) async fn ping(&self) -> Infallible {
        let (node, cluster) = (self.node, &self.node.cluster);
        let mut unreached: Option<(Instant, u64)> = None;
        loop {
            sleep(PING_EVERY).await;
            let (leader, asked) = (cluster.status().leader, Instant::now());
            let Some(leader) = leader else { continue };
            let reply = cluster
                .delays()
                .timeout(MAX_STALENESS, ask_member(node, leader, Request::Ping))
                .await;
            let has_applied = |(_, count): &mut (Instant, u64)| node.applier.count() >= *count;
            let mut reached = unreached.take_if(has_applied);
            if let Some(Some(Reply::Applied(count))) = reply {
                unreached.get_or_insert((asked, count));
                reached = unreached.take_if(has_applied).or(reached);
            }
            reached.inspect(|(asked, _)| self.confirm(*asked));
        }
    }

    fn confirm(&self, at: Instant) {
        let mut confirmed = lock(&self.confirmed);
        *confirmed = confirmed.max(Some(at));
    }

    /// Begins service whenever this replica has a leader and has caught up with it.
    pub(crate) async fn resume(&self) -> Infallible {
        let (node, cluster) = (self.node, &self.node.cluster);
        let (mut status, mut has_flushed) = (cluster.watch_status(), false);
        loop {
            _ = status.wait_for(|status| status.leader.is_some() && !status.serving).await;
            let may_vote = node.log.is_caught_up();
            // After a power cut a disk is trusted only if it says that it had caught up.
            if may_vote && !replace(&mut has_flushed, true) {
                node.log.flush().await;
            }
            let asked = Instant::now();
            if rejoin::catch_up(node).await.is_err() {
                continue;
            }
            if !cluster.delays().is_within(MAX_STALENESS, asked)
                || asked.elapsed() > MAX_STANDSTILL
                || !may_vote
                || node.applier.checkpoints.is_in_doubt()
                || is_needed_as_voter(node)
                || node.versions.is_too_old(node.applier.members().membership())
            {
                sleep(TICK).await;
                continue;
            }
            self.confirm(asked);
            node.log.change_rivalry(|rivalry| rivalry.has_served = true);
            cluster.change_status(|old| Status { serving: old.leader.is_some(), ..old });
        }
    }
}

/// A replica does not start serving until it has any vote that the cluster needs it to have, since an
/// operator who sees it serve may stop the next anchor.
fn is_needed_as_voter(node: &Node) -> bool {
    let members = node.applier.members();
    description::is_mislisted(&node.settings, members.membership())
        || policy::awaits_vote(members.membership(), node.settings.id)
}
