//! When a leader falls silent, so that the others can elect another.

use std::mem::take;
use std::time::Duration;

use openraft::{LogIdOptionExt, RaftMetrics};
use protocol::AnchorId;
use tokio::sync::watch;
use tokio::time::Instant;

use super::reach::Reach;
use super::slow_quorum::SlowQuorum;
use crate::cluster::Cluster;
use crate::condition::Role;
use crate::raft::{LEASE, Types, last_held};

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

/// Silences a leader that only a minority answers, so that those replicas are free to elect another.
/// A leader that no one answers keeps no one from voting, and carries on when its followers wake.
pub(super) struct Minority {
    /// Some replica has answered this leader ever since.
    since: Instant,
}

impl Minority {
    pub(super) fn new() -> Self {
        Self { since: Instant::now() }
    }

    pub(super) fn review(&mut self, cluster: &Cluster, metrics: &RaftMetrics<Types>) {
        let is_recent = |at| cluster.delays().is_within(LEASE, at);
        let others = metrics.membership_config.nodes().filter(|(id, _)| **id != metrics.id);
        let answered = others.filter_map(|(id, _)| cluster.last_answer(metrics, *id)).max();
        let quorum = cluster.contact(metrics);
        if !answered.is_some_and(is_recent) || cluster.connections.is_muted() {
            self.since = Instant::now();
        } else if let since = quorum.map_or(self.since, |at| at.max(self.since))
            && !is_recent(since)
            && answered > Some(since + LEASE / 2)
        {
            cluster.connections.mute_for(QUIET_FOR + cluster.delays().allowance());
        }
    }
}

/// What a leader tracks in order to tell whether it should step down.
pub(super) struct Leadership {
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
    pub(super) fn new() -> Self {
        Self {
            since: Instant::now(),
            committed: 0,
            progressed: Instant::now(),
            campaign_began: Instant::now(),
            reach: Reach::default(),
            quorum: SlowQuorum::default(),
        }
    }

    /// Keeps the `role` up to date, and steps down if the others would do better without this leader.
    pub(super) fn review(
        &mut self,
        cluster: &Cluster,
        metrics: &RaftMetrics<Types>,
        leads: bool,
        is_dispensable: bool,
        role: &watch::Sender<Role>,
    ) {
        if !leads {
            role.send_replace(Role::NotLeading);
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
            return;
        }
        self.campaign_began = Instant::now();
        let committed = metrics.cluster_committed.next_index();
        if committed > self.committed || committed >= metrics.last_log_index.map_or(0, |it| it + 1)
        {
            (self.committed, self.progressed) = (committed, Instant::now());
        }
        // It vouches for no one once it has stalled by the clock, but steps down only if its own
        // machine's stalls do not explain that. A successor on the same host would do no better.
        let is_stalled = self.progressed.elapsed() > MAX_STALL;
        let stuck = !cluster.delays().is_within(MAX_STALL, self.progressed);

        let voters = || metrics.membership_config.voter_ids();
        let stored = Vec::from_iter(voters().map(|id| last_held(metrics, id).next_index()));
        let has_slow_quorum = self.quorum.observe(committed, &stored, Instant::now());

        let most =
            |are: &dyn Fn(&AnchorId) -> bool| 2 * voters().filter(are).count() > voters().count();
        let is_recent = |at| cluster.delays().is_within(UNREACHED_AFTER, at);
        let calls = |id: &AnchorId| {
            *id == metrics.id || cluster.callers.last_ping(*id).is_some_and(is_recent)
        };
        self.reach.observe(!is_recent(self.since) && !most(&calls), Instant::now());
        let is_unreached = self.reach.is_unreached();
        role.send_replace(Role::Leading { is_stalled, is_unreached, has_slow_quorum });
        let others_follow = most(&|id| *id != metrics.id && cluster.is_following(metrics, *id));
        // If commits wait only for another voter, as for one that is copying the ledger, a successor's would too.
        let awaits_own_disk = last_held(metrics, metrics.id).next_index() <= committed;
        if (others_follow && (stuck || self.reach.take_silence(Instant::now())))
            || (stuck && awaits_own_disk && is_dispensable)
        {
            let reason = if stuck { "nothing commits" } else { "they cannot reach its port" };
            tracing::warn!("this anchor leaves the leadership to the other voters: {reason}");
            cluster.connections.mute_for(STEP_ASIDE_FOR);
            *self = Self { reach: take(&mut self.reach), ..Self::new() };
        }
    }
}
