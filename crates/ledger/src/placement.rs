//! The leader's policies: who is admitted, where each stream runs, who is evicted, what expires.
//!
//! A [`Planner`] reads the state and returns decisions for the log. Nothing here is replicated, so
//! any of it can change between releases without a new [`VERSION`](crate::VERSION).

mod admission;
mod arrivals;
mod crashing_streams;
mod directory_room;
pub(crate) mod expiry;
mod failover;
pub(crate) mod failure_detector;
mod least_speed;
mod loads;
mod migration;
mod missed_rounds;
mod model_change;
pub(crate) mod policy;
mod policy_panics;
mod preemption;
mod prefix_index;
mod private_chats;
mod private_streams;
mod round_timer;
mod sharers;
mod sites;
mod slowness;
mod standbys;
pub(crate) mod storage_quota;
mod tombstones;
mod tpot_estimate;
mod waiting_for_room;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::serving::Refusal;
use protocol::{AnchorId, PeerShare};

pub(crate) use self::directory_room::{check_room_in_directory, record_within_room};
use self::failure_detector::FailureDetector;
use self::loads::Loads;
pub(crate) use self::migration::is_handing_over;
use self::migration::{Departures, Drains};
use self::model_change::ModelChangeTimer;
use self::policy::Policy;
use self::preemption::Turns;
use self::prefix_index::PrefixIndex;
use self::private_chats::PrivateChats;
use self::round_timer::{LONGEST_TICK, RoundTimer};
use self::sites::FAR_SHARE_OF_PEERS;
pub(crate) use self::sites::are_apart;
use self::storage_quota::Storage;
pub(crate) use self::tombstones::Tombstones;
use self::tpot_estimate::Gains;
use self::waiting_for_room::Waits;
use crate::decision::{Decision, Decisions};
use crate::state::State;
use crate::{Role, Settings, StreamRequest};

/// How often the policies that look at every stream are run. Rounds are more frequent than this,
/// since each new stream triggers one.
const UPKEEP_INTERVAL: Duration = Duration::from_millis(25);

/// The inputs to a round of planning that are not in the replicated state.
#[derive(Clone, Copy)]
pub(crate) struct Round<'a> {
    pub term: u64,
    /// The time since the last round.
    pub elapsed: Duration,
    /// The leader's [`link::Delays::allowance`], which is added to every lease.
    pub allowance: Duration,
    /// Anchors whose address refuses connections, which means that their process is gone.
    pub crashed: &'a BTreeSet<AnchorId>,
    /// See [`replication::Replica::stored_entries`].
    pub stored_entries: &'a BTreeMap<AnchorId, u64>,
    /// See [`replication::Replica::can_all_restart`].
    pub can_all_restart: bool,
    /// The requests that have been logged since the last round, whether or not the state has them yet.
    pub logged: &'a [StreamRequest],
}

/// How full the cluster is.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    pub reserved_tokens: u64,
    pub capacity_tokens: u64,
    /// A short request from an account that has nothing running would be admitted.
    pub has_room: bool,
}

/// Makes the leader's decisions. Everything that it remembers between rounds is derived from the
/// state and is only a hint, so any anchor's planner can take over.
pub(crate) struct Planner {
    settings: Settings,
    prefixes: PrefixIndex,
    detector: FailureDetector,
    drains: Drains,
    model_change: ModelChangeTimer,
    round_timer: RoundTimer,
    last_upkeep: Duration,
    departures: Departures,
    waits: Waits,
    turns: Turns,
    /// The ledger has heard of every chat's turns up to this time by the expiry clock. Only a directory misses any.
    pub(crate) turns_heard_until: Duration,
}

/// One round while it is being planned. Each decision also updates `loads`, so that later decisions
/// in the round take it into account.
struct Plan<'a> {
    policy: Policy,
    state: &'a State,
    prefixes: &'a mut PrefixIndex,
    departures: &'a mut Departures,
    waits: &'a mut Waits,
    turns: &'a mut Turns,
    loads: Loads,
    gains: Gains,
    storage: Storage<'a>,
    private_chats: PrivateChats<'a>,
    tombstones: Tombstones<'a>,
    decisions: Vec<Decision>,
}

impl Planner {
    pub(crate) fn new(settings: &Settings) -> Self {
        Self {
            settings: settings.clone(),
            prefixes: PrefixIndex::new(settings.block_tokens),
            detector: FailureDetector::default(),
            drains: Drains::default(),
            model_change: ModelChangeTimer::default(),
            round_timer: RoundTimer::default(),
            last_upkeep: Duration::ZERO,
            departures: Departures::default(),
            waits: Waits::default(),
            turns: Turns::default(),
            turns_heard_until: match settings.role {
                Role::Directory => Duration::ZERO,
                _ => Duration::MAX,
            },
        }
    }

    /// Keeps time. An anchor that does not lead calls this in place of [`Self::plan`].
    pub(crate) fn observe(&mut self, state: &State, elapsed: Duration) {
        self.round_timer.observe(state, elapsed);
    }

    /// The decisions that this anchor, as the leader, should log now.
    pub(crate) fn plan(&mut self, state: &State, round: Round<'_>) -> Decisions {
        self.observe(state, round.elapsed);
        let (leader, elapsed) = (self.settings.id, round.elapsed.min(LONGEST_TICK));
        let now = state.now() + elapsed;
        let overrun = self.round_timer.take_overrun(round.term);
        let mut decisions = self.detector.evictions(state, leader, now, round);
        let upkeep =
            now.abs_diff(self.last_upkeep) >= UPKEEP_INTERVAL || self.has_departures(state);
        if upkeep {
            self.departures.begin_round();
        }
        // A round that evicts an anchor decides nothing else. A late heartbeat can still cancel the
        // eviction, so the anchor's streams are moved only once it has been applied.
        if decisions.is_empty() {
            let planned =
                self.run_policy(state, |planner| planner.place(state, round.logged, upkeep));
            decisions = planned.unwrap_or_else(|| policy_panics::decisions(state));
        }
        if upkeep {
            self.last_upkeep = now;
            let mut clocks = state.clocks().clone();
            clocks.advance(elapsed, overrun);
            let expiry_now = clocks.expiry_at_least(self.settings.retention);
            decisions.extend(expiry::time_outs(state, expiry_now, &self.settings));
            decisions.extend(expiry::expiries(
                state,
                expiry_now,
                self.turns_heard_until,
                &self.settings,
            ));
            decisions.extend(self.model_change.due(state, round.can_all_restart));
        }
        state.verify_grounds(&decisions);
        Decisions { leader, term: round.term, elapsed, overrun, decisions }
    }

    /// Lets a test change the time that this anchor has counted, as faulty memory would.
    #[cfg(test)]
    pub(crate) fn damage_watched_time(&mut self) -> &mut Duration {
        self.round_timer.damage()
    }

    /// Whether a stream that is waiting to move has had tokens since the last round.
    pub(crate) fn has_departures(&self, state: &State) -> bool {
        self.departures.any_due(state)
    }

    /// Whether a request for a new stream would be admitted now, or could wait for room.
    pub(crate) fn check(&mut self, state: &State, request: &StreamRequest) -> Result<(), Refusal> {
        let check = |planner: &mut Self| {
            let mut plan = planner.begin(state);
            state.streams().pending().for_each(|request| plan.keep_room_for(request));
            match plan.consider(request, 0) {
                Err(refusal) if !plan.is_worth_queueing(request) => Err(refusal),
                _ => plan.storage.check(request).map(drop),
            }
        };
        self.run_policy(state, check).unwrap_or(Err(policy_panics::REFUSAL))
    }

    pub(crate) fn usage(&mut self, state: &State) -> Usage {
        let usage = |planner: &mut Self| {
            let plan = planner.begin(state);
            let (reserved_tokens, capacity_tokens) = (plan.loads.reserved(), plan.loads.capacity);
            Usage { reserved_tokens, capacity_tokens, has_room: plan.has_room_for_a_newcomer() }
        };
        self.run_policy(state, usage).unwrap_or_default()
    }

    /// Runs a policy and catches any panic. Returns `None` after a panic, and rebuilds the
    /// planner's hints from the state.
    fn run_policy<T>(&mut self, state: &State, policy: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.detector.observe(state);
        let result = policy_panics::catch_panic(|| policy(self));
        if result.is_none() {
            let detector = std::mem::take(&mut self.detector);
            *self = Self { detector, ..Self::new(&self.settings) };
        }
        result
    }

    fn place(&mut self, state: &State, logged: &[StreamRequest], upkeep: bool) -> Vec<Decision> {
        let (overdue, foreseen) = (self.drains.overdue(state), state.foresee(logged));
        self.prefixes.foreseen =
            foreseen.iter().map(|request| request.stream.completion()).collect();
        let mut plan = self.begin(state);
        plan.place_orphans();
        let after_failure = !plan.decisions.is_empty();
        plan.admit_pending(&foreseen);
        // These policies would take a stream that has just been preempted for one that still runs.
        if (upkeep || after_failure) && !plan.turns.any_ended() {
            plan.drain(&overdue);
            plan.balance();
            plan.assign_standbys();
        }
        plan.decisions
    }

    /// The shares by which this anchor gives its peers away.
    pub(crate) fn peer_shares(&mut self, state: &State) -> Vec<PeerShare> {
        let shares = self.run_policy(state, |planner| planner.begin(state).peer_shares());
        let mut shares = shares.unwrap_or_default();
        let is_far = |share: &&mut PeerShare| are_apart(state, self.settings.id, share.anchor);
        shares.iter_mut().filter(is_far).for_each(|share| share.weight *= FAR_SHARE_OF_PEERS);
        shares
    }

    /// For each available anchor, how many times as long as the fastest anchor's its passes take.
    pub(crate) fn slowness(&mut self, state: &State) -> BTreeMap<AnchorId, f64> {
        let compare = |planner: &mut Self| {
            planner.begin(state).loads.available().map(|(id, it)| (id, it.slowness)).collect()
        };
        self.run_policy(state, compare).unwrap_or_default()
    }

    fn begin<'a>(&'a mut self, state: &'a State) -> Plan<'a> {
        self.prefixes.sync(state);
        let policy = self.settings.placement;
        let loads = Loads::of(state, &self.prefixes, self.settings.block_tokens);
        Plan {
            policy,
            state,
            prefixes: &mut self.prefixes,
            departures: &mut self.departures,
            waits: &mut self.waits,
            turns: &mut self.turns,
            gains: Gains::fit(loads.available().map(|(_, anchor)| anchor)),
            loads,
            storage: Storage::of(state, &self.settings),
            private_chats: PrivateChats::of(state, &self.settings),
            tombstones: Tombstones::of(state, &self.settings),
            decisions: Vec::new(),
        }
    }
}

impl Plan<'_> {
    fn admit_pending(&mut self, foreseen: &[StreamRequest]) {
        self.waits.forget_decided(self.state);
        let state = self.state;
        for request in state.streams().pending().chain(foreseen) {
            let (stream, offer) = (request.stream, self.consider(request, 0));
            if offer.is_err()
                && self.is_worth_queueing(request)
                && self.waits.extend(stream, self.state.now())
            {
                self.keep_room_for(request);
                continue;
            }
            let submission = request.submission;
            let decision = match offer.and_then(|it| Ok((it, self.storage.check(request)?))) {
                Ok((to, shortfall)) => {
                    self.decisions.extend(self.storage.admit(request, shortfall));
                    self.private_chats.admit(request);
                    for (choice, to) in request.each_choice().zip(&to) {
                        let owner = to.placement.owner;
                        self.prefixes.admit(&choice, owner, to.prefill_tokens, state.now());
                        let holding = self.loads.new_holding(request, state);
                        self.loads.admit(request, holding, to, self.prefixes.shared_tokens(owner));
                    }
                    self.loads.always_shared = self.prefixes.always_shared(self.loads.survivors());
                    Decision::Admit { submission, to }
                }
                Err(refusal) => Decision::Refuse { submission, refusal },
            };
            self.decisions.push(decision);
        }
    }
}
