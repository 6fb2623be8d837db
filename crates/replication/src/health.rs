//! Decides when a replica may serve, and when a leader that cannot commit steps down.
//!
//! Raft's heartbeats are not enough to show that the cluster works: they are small, they use only
//! the links that the leader dialled, and they wait for no disk. So every replica also pings the
//! leader, on the link that its proposals use. A leader answers only while its entries are being
//! committed, and says how many it has applied. A replica serves only while it gets such answers,
//! and soon applies as many itself.

mod reach;
mod slow_quorum;

use std::convert::Infallible;
use std::future::ready;
use std::mem::{replace, take};
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use openraft::{LogIdOptionExt, RaftMetrics};
use protocol::AnchorId;
use protocol::cluster::Awaited;
use tokio::time::{Instant, sleep};

use self::reach::Reach;
use self::slow_quorum::SlowQuorum;
use crate::applier::Raft;
use crate::membership::{description, policy, rejoin};
use crate::node::Node;
use crate::raft::{LEASE, MAX_LAG, TICK, Types, last_held};
use crate::rpc::dispatch::ask_member;
use crate::rpc::messages::{Reply, Request};
use crate::{Error, Status, lock};

const PING_EVERY: Duration = Duration::from_millis(100);
/// A replica stops serving this long after it was last known to be as up to date as the leader.
const MAX_STALENESS: Duration = Duration::from_secs(1);
/// However slow its machine is, a replica stops serving this long after it last saw a commit, unless
/// the leader has just confirmed that it is up to date. That keeps `/health` true within 3 s.
const MAX_STANDSTILL: Duration = Duration::from_millis(2_500);
/// A leader that commits none of its entries for this long has stalled.
const MAX_STALL: Duration = Duration::from_millis(1_500);
/// If a voter's next ping has not come for this long, the leader concludes that the voter cannot dial it,
/// or that its proposals, behind which a ping waits, only trickle in.
const UNREACHED_AFTER: Duration = LEASE.saturating_mul(2);
/// How long a leader that steps down stays silent. It is long enough for several elections among
/// the others.
const STEP_ASIDE_FOR: Duration = Duration::from_secs(2);
/// How long a leader that has lost its quorum stays silent: long enough for the lease of those who
/// still hear it to run out, and for an election.
const QUIET_FOR: Duration = LEASE.saturating_mul(2);

/// Keeps the status up to date, until Raft stops. This task only ever stops the replica serving;
/// [`resume`] starts it again.
pub(crate) async fn watch(node: &Node, raft: &Raft) -> Error {
    let within = |limit, at: Option<Instant>| {
        at.is_some_and(|at| node.cluster.delays().is_within(limit, at))
    };
    let (metrics, mut heard, mut leadership) = (raft.metrics(), None, Leadership::new());
    let mut minority = Minority { since: Instant::now() };
    let (mut committed, mut last_commit) = (0, Instant::now());
    loop {
        let last_look = Instant::now();
        sleep(TICK).await;
        let metrics = metrics.borrow_watched();
        if let Err(fatal) = &metrics.running_state {
            return Error::Stopped(fatal.to_string());
        }
        heard = heard.max(node.cluster.contact(&metrics));
        if replace(&mut committed, metrics.cluster_committed.next_index()) < committed {
            last_commit = last_look;
        }
        let lagging =
            metrics.cluster_committed.next_index() > metrics.last_applied.next_index() + MAX_LAG;
        let confirmed = *lock(&node.confirmed);
        let advances = last_commit.elapsed() < MAX_STANDSTILL
            || confirmed.is_some_and(|at| at.elapsed() < MAX_STALENESS);
        let current =
            !lagging && advances && within(LEASE, heard) && within(MAX_STALENESS, confirmed);
        let leader =
            metrics.current_leader.filter(|_| within(LEASE, node.cluster.contact(&metrics)));
        minority.review(node, &metrics);
        let stalled = leadership.review(node, &metrics, leader == Some(metrics.id));
        node.stalled.store(stalled, Ordering::Relaxed);
        let term = metrics.current_term;
        let awaited = match leader {
            _ if node.applier.checkpoints.is_in_doubt() => Awaited::Agreement,
            None if !node.rivals.borrow().is_empty() => {
                Awaited::Choice(node.rivals.borrow().clone())
            }
            None => match lock(&node.other_models).clone() {
                others if !others.is_empty() => Awaited::Model(others),
                _ => Awaited::leader_among(metrics.membership_config.voter_ids()),
            },
            Some(_) if stalled => Awaited::Commit,
            Some(_) if node.versions.is_too_old(metrics.membership_config.membership()) => {
                Awaited::Upgrade(Vec::new())
            }
            Some(_) => Awaited::CatchUp,
        };
        drop(metrics);
        node.cluster.change_status(|old| Status {
            leader,
            term,
            serving: old.serving && current && !node.applier.checkpoints.is_in_doubt(),
            ..old
        });
        let serving = node.cluster.status().serving;
        let veto = node.is_vetoed.load(Ordering::Relaxed).then_some(Awaited::Keys);
        node.cluster.set_awaited(veto.or((!serving).then_some(awaited)));
        node.cluster.publish_crashed();
        node.metrics.allowance_seconds.set(node.cluster.delays().allowance().as_secs_f64());
    }
}

/// Silences a leader that only a minority answers, so that those replicas are free to elect another.
/// A leader that no one answers keeps no one from voting, and carries on when its followers wake.
struct Minority {
    /// Some replica has answered this leader ever since.
    since: Instant,
}

impl Minority {
    fn review(&mut self, node: &Node, metrics: &RaftMetrics<Types>) {
        let is_recent = |at| node.cluster.delays().is_within(LEASE, at);
        let others = metrics.membership_config.nodes().filter(|(id, _)| **id != metrics.id);
        let answered = others.filter_map(|(id, _)| node.cluster.last_answer(metrics, *id)).max();
        let quorum = node.cluster.contact(metrics);
        if !answered.is_some_and(is_recent) || node.cluster.connections.is_muted() {
            self.since = Instant::now();
        } else if let since = quorum.map_or(self.since, |at| at.max(self.since))
            && !is_recent(since)
            && answered > Some(since + LEASE / 2)
        {
            node.cluster.connections.mute_for(QUIET_FOR + node.cluster.delays().allowance());
        }
    }
}

/// What a leader tracks in order to tell whether it should step down.
struct Leadership {
    since: Instant,
    committed: u64,
    /// When it last committed something, or had nothing to commit.
    progressed: Instant,
    /// When it last followed or led.
    campaign_began: Instant,
    reach: Reach,
    quorum: SlowQuorum,
}

impl Leadership {
    fn new() -> Self {
        Self {
            since: Instant::now(),
            committed: 0,
            progressed: Instant::now(),
            campaign_began: Instant::now(),
            reach: Reach::default(),
            quorum: SlowQuorum::default(),
        }
    }

    /// Steps down if the others would do better without this leader. Returns whether it has
    /// stalled.
    fn review(&mut self, node: &Node, metrics: &RaftMetrics<Types>, leads: bool) -> bool {
        if !leads {
            node.has_slow_quorum.store(false, Ordering::Relaxed);
            node.is_unreached.store(false, Ordering::Relaxed);
            // Behind a congested link, a leader often loses touch with its quorum for a moment.
            let reach =
                if metrics.state.is_leader() { take(&mut self.reach) } else { Reach::default() };
            let campaign_began =
                if metrics.state.is_follower() { Instant::now() } else { self.campaign_began };
            let quorum = match metrics.state.is_candidate() {
                true => SlowQuorum::after_campaign(campaign_began, Instant::now()),
                false if metrics.state.is_leader() => take(&mut self.quorum),
                false => SlowQuorum::default(),
            };
            *self = Self { reach, campaign_began, quorum, ..Self::new() };
            return false;
        }
        self.campaign_began = Instant::now();
        let committed = metrics.cluster_committed.next_index();
        if committed > self.committed || committed >= metrics.last_log_index.map_or(0, |it| it + 1)
        {
            (self.committed, self.progressed) = (committed, Instant::now());
        }
        // It vouches for no one once it has stalled by the clock, but steps down only if its own
        // machine's stalls do not explain that. A successor on the same host would do no better.
        let stalled = self.progressed.elapsed() > MAX_STALL;
        let stuck = !node.cluster.delays().is_within(MAX_STALL, self.progressed);

        let voters = || metrics.membership_config.voter_ids();
        let stored = Vec::from_iter(voters().map(|id| last_held(metrics, id).next_index()));
        let is_slow = self.quorum.observe(committed, &stored, Instant::now());
        node.has_slow_quorum.store(is_slow, Ordering::Relaxed);

        let most =
            |are: &dyn Fn(&AnchorId) -> bool| 2 * voters().filter(are).count() > voters().count();
        let is_recent = |at| node.cluster.delays().is_within(UNREACHED_AFTER, at);
        let calls = |id: &AnchorId| {
            *id == metrics.id || node.cluster.callers.last_ping(*id).is_some_and(is_recent)
        };
        self.reach.observe(!is_recent(self.since) && !most(&calls), Instant::now());
        node.is_unreached.store(self.reach.is_unreached(), Ordering::Relaxed);
        let others_follow =
            most(&|id| *id != metrics.id && node.cluster.is_following(metrics, *id));
        // If commits wait only for another voter, as for one that is copying the ledger, a successor's would too.
        let awaits_own_disk = last_held(metrics, metrics.id).next_index() <= committed;
        if (others_follow && (stuck || self.reach.take_silence(Instant::now())))
            || (stuck && awaits_own_disk && node.is_dispensable.load(Ordering::Relaxed))
        {
            let reason = if stuck { "nothing commits" } else { "they cannot reach its port" };
            tracing::warn!("this anchor leaves the leadership to the other voters: {reason}");
            node.cluster.connections.mute_for(STEP_ASIDE_FOR);
            *self = Self { reach: take(&mut self.reach), ..Self::new() };
        }
        stalled
    }
}

/// Keeps [`Node::is_dispensable`] up to date. A voter that this leader cannot reach may still reach the others.
pub(crate) async fn consult_when_stalled(node: &Node) -> Infallible {
    loop {
        sleep(PING_EVERY).await;
        let asked = node.stalled.load(Ordering::Relaxed).then(|| node.cluster.other_voters());
        let ask = |(id, _)| ask_member(node, id, Request::QuorumWithout(node.settings.id));
        let answers = FuturesUnordered::from_iter(asked.into_iter().flatten().map(ask));
        let agreeing = answers.any(|answer| ready(answer.is_some()));
        let is_dispensable =
            node.cluster.delays().timeout(MAX_STALENESS, agreeing).await == Some(true);
        node.is_dispensable.store(is_dispensable, Ordering::Relaxed);
    }
}

/// Pings the leader regularly. It never waits for the local machine to apply entries, or a slow
/// follower would look to the leader as if it were cut off.
pub(crate) async fn ping(node: &Node) -> Infallible {
    let mut unreached: Option<(Instant, u64)> = None;
    loop {
        sleep(PING_EVERY).await;
        let (leader, asked) = (node.cluster.status().leader, Instant::now());
        let Some(leader) = leader else { continue };
        let reply = node
            .cluster
            .delays()
            .timeout(MAX_STALENESS, ask_member(node, leader, Request::Ping))
            .await;
        let has_applied = |(_, count): &mut (Instant, u64)| node.applier.count() >= *count;
        let mut reached = unreached.take_if(has_applied);
        if let Some(Some(Reply::Applied(count))) = reply {
            unreached.get_or_insert((asked, count));
            reached = unreached.take_if(has_applied).or(reached);
        }
        reached.inspect(|(asked, _)| confirm(node, *asked));
    }
}

fn confirm(node: &Node, at: Instant) {
    let mut confirmed = lock(&node.confirmed);
    *confirmed = confirmed.max(Some(at));
}

/// Begins service whenever this replica has a leader and has caught up with it.
pub(crate) async fn resume(node: &Node) -> Infallible {
    let (mut status, mut has_flushed) = (node.cluster.watch_status(), false);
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
        if !node.cluster.delays().is_within(MAX_STALENESS, asked)
            || asked.elapsed() > MAX_STANDSTILL
            || !may_vote
            || node.applier.checkpoints.is_in_doubt()
            || is_needed_as_voter(node)
            || node.versions.is_too_old(node.applier.members().membership())
        {
            sleep(TICK).await;
            continue;
        }
        confirm(node, asked);
        node.log.change_rivalry(|rivalry| rivalry.has_served = true);
        node.cluster.change_status(|old| Status { serving: old.leader.is_some(), ..old });
    }
}

/// A replica does not start serving until it has any vote that the cluster needs it to have, since an
/// operator who sees it serve may stop the next anchor.
fn is_needed_as_voter(node: &Node) -> bool {
    let members = node.applier.members();
    description::is_mislisted(&node.settings, members.membership())
        || policy::awaits_vote(members.membership(), node.settings.id)
}
