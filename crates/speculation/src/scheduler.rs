//! Decides what goes into each pass.
//!
//! Everything is priced in seconds, by a [cost model](cost) that is fitted to the passes that have
//! run. Each stream has a [weight](fairness), which grows as it falls behind. A pass takes every
//! decoding stream, a [chunk of prefill](prefill), and then each [draft token](draft_budget) whose
//! weighted gain exceeds its price. The same weights decide which streams get which peers. Two limits
//! hold whatever the estimates say: no stream may run out of [slack], and the time that the anchor
//! loses to wrong drafts is [capped](waste_cap).

mod averages;
mod cost;
mod draft_budget;
mod draft_passes;
mod fairness;
mod offers;
mod pass_time;
mod prefill;
mod slack;
mod waste_cap;

use std::time::{Duration, Instant};

use model::DraftWork;
use protocol::LoadReport;

use self::averages::Averages;
use self::cost::{CostModel, PassShape};
use self::draft_budget::DraftBudget;
use self::draft_passes::{Need, Prices};
use self::pass_time::PassTime;
use self::prefill::PrefillQueue;
use self::waste_cap::WasteCap;
use crate::constants::passes::{MAX_COST_ERROR, SMOOTHING};
use crate::kv_cache::KvCache;
use crate::own_drafts::{DraftPlan, OwnDrafts};
use crate::peers::{Conditions, Demand, Peers};
use crate::policy::Policy;
use crate::seconds::Seconds;
use crate::stream::{Phase, Stream, Streams};
use crate::verify::{PassPlan, TokenCounts};

#[derive(Debug)]
pub(crate) struct Scheduler {
    policy: Policy,
    cost: CostModel,
    prefill: PrefillQueue,
    waste_cap: WasteCap,
    usual: Averages,
    /// What passes of the anchor's draft model cost.
    draft_cost: CostModel,
    /// What they have taken since the last pass of the target model.
    drafting: Seconds,
    /// Of the streams that have a peer, the share that have lately been in those passes as well.
    own_share: f32,
}

impl Scheduler {
    pub(crate) fn new(policy: Policy) -> Self {
        let (cost, prefill, waste_cap, usual, draft_cost, drafting, own_share) = Default::default();
        Self { policy, cost, prefill, waste_cap, usual, draft_cost, drafting, own_share }
    }

    /// Lets streams begin their prefill, as their accounts' shares allow.
    pub(crate) fn begin_prefills(
        &mut self,
        streams: &mut Streams,
        cache: &mut KvCache,
        now: Instant,
    ) {
        self.prefill.begin(streams, cache, self.cost.prefill_token(), now);
    }

    /// The next pass of the anchor's draft model, if one pays before the next pass of the target model.
    pub(crate) fn plan_drafts(
        &mut self,
        streams: &Streams,
        peers: &Peers,
        own: &mut OwnDrafts,
        now: Instant,
    ) -> Option<DraftPlan> {
        if !self.cost.is_settled() || self.usual.tokens_each == 0.0 {
            return None;
        }
        let decoding = || streams.values().filter(|stream| stream.is_ready());
        let needs = decoding().map(|stream| {
            let life = fairness::horizon_tokens(&stream.timing) / self.usual.tokens_each;
            let alone = peers
                .of(stream)
                .ready_in(now)
                .map_or(life, |wait| life.min(wait / self.usual.pass));
            let passes = 1.0 + alone + self.own_share * (life - alone);
            Need {
                stream,
                offers: offers::gather(stream, peers, Some(own)),
                weight: self.weight(stream, now),
                passes,
            }
        });
        let needs = needs.collect();
        let prices = Prices {
            cost: &self.draft_cost,
            rate: self.weight_of_all(streams, peers, Some(own), now) * self.usual.tokens_each
                / self.usual.decoding.0,
            verifying: self.cost.further_token(self.usual.tokens_in_all as usize),
            tokens_a_pass: self.usual.tokens_each,
            limit: self.limit_on_drafts(streams, peers, Some(own)),
            allowance: self.waste_cap.allowance() - self.drafting,
            may_read: self.drafting == Seconds::ZERO,
        };
        let plan = prices.plan(needs, own);
        if plan.is_none() {
            let with_peers: Vec<_> =
                decoding().filter(|it| peers.of(it).ready_in(now) == Some(Seconds::ZERO)).collect();
            let both = with_peers.iter().filter(|it| !own.steps(it).is_empty()).count();
            let read = with_peers.iter().filter(|it| own.sequence(it).is_some()).count();
            self.own_share += SMOOTHING * (both as f32 / read.max(1) as f32 - self.own_share);
            own.reputation.fade();
        }
        plan
    }

    /// Learns from a pass of the anchor's draft model, which has delayed the next pass of the target.
    pub(crate) fn learn_from_drafts(&mut self, work: DraftWork, elapsed: Duration) {
        self.draft_cost.observe(PassShape::drafted(work), elapsed.into());
        self.drafting += Seconds::from(elapsed).nonzero();
    }

    /// Starts afresh with the costs of a new draft model, from passes that were timed for the purpose.
    pub(crate) fn calibrate_drafts(&mut self, passes: &[(DraftWork, Duration)]) {
        self.draft_cost = CostModel::default();
        for &(work, elapsed) in passes {
            self.draft_cost.observe(PassShape::drafted(work), elapsed.into());
        }
    }

    pub(crate) fn plan(
        &self,
        streams: &Streams,
        peers: &Peers,
        own: Option<&OwnDrafts>,
        now: Instant,
    ) -> PassPlan {
        let decoding = streams.values().filter(|stream| stream.is_ready());
        let mut chosen: Vec<_> = decoding.map(|stream| (stream, 1)).collect();
        chosen.extend(self.prefill_chunks(streams));

        let mut plan = PassPlan::default();
        for &(stream, tokens) in &chosen {
            plan.add(stream, tokens, self.weight(stream, now));
        }
        if self.cost.is_settled() {
            let budget = DraftBudget {
                cost: &self.cost,
                weight: self.weight_of_all(streams, peers, own, now),
                spent: self.drafting,
                limit: self.limit_on_drafts(streams, peers, own),
            };
            let trees = chosen.iter().map(|(stream, _)| offers::gather(stream, peers, own));
            budget.spend(&mut plan, &trees.collect::<Vec<_>>());
        }
        plan.expected = self.cost.time(PassShape::of(&plan)).duration();
        plan
    }

    /// The streams whose prompts the next pass works on, and how many tokens of each.
    fn prefill_chunks<'a>(&self, streams: &'a Streams) -> Vec<(&'a Stream, usize)> {
        let waiting = prefill::in_turn(streams);
        let fixed = self.cost.time(PassShape::ONE_TOKEN).max(self.cost.overhead());
        let rest_of_pass = self.usual.decoding.max(fixed);
        let tokens = prefill::chunk(&waiting, rest_of_pass / self.cost.prefill_token());
        // A short chunk limits pauses, but must not starve prompts or be mostly overhead.
        let longest = prefill::longest(&waiting).max(rest_of_pass).max(self.cost.overhead() * 2.0);
        let tokens = tokens.min((longest / self.cost.prefill_token()).ceil() as usize);
        let tokens = tokens.min(self.cost.largest_safe_pass()).min(self.policy.prefill_tokens);
        prefill::share(waiting, tokens)
    }

    /// What a token is worth to a stream.
    fn weight(&self, stream: &Stream, now: Instant) -> f32 {
        fairness::weight(&stream.timing, self.usual.tpot(), self.policy.fairness, now)
    }

    /// What a delay costs all the streams together, whether or not they are in the pass. A stream that
    /// gets no drafts falls behind whatever the scheduler does, and its growing weight would stop
    /// everyone's drafts for nothing. So it counts as a new stream does, and its slack protects it.
    fn weight_of_all(
        &self,
        streams: &Streams,
        peers: &Peers,
        own: Option<&OwnDrafts>,
        now: Instant,
    ) -> f32 {
        let delayed = streams.values().filter(|it| !matches!(it.phase, Phase::Deferred(_)));
        let weight = |stream| {
            let weight = self.weight(stream, now);
            if own.is_some() || peers.of(stream).has_prospects() { weight } else { weight.min(1.0) }
        };
        delayed.map(weight).sum()
    }

    /// The most that the next pass may spend on drafts, however good they look.
    fn limit_on_drafts(
        &self,
        streams: &Streams,
        peers: &Peers,
        own: Option<&OwnDrafts>,
    ) -> Seconds {
        let spare = streams.values().filter(|stream| stream.is_decoding()).map(|stream| {
            let expects_drafts = own.is_some() || peers.of(stream).has_prospects();
            slack::to_spare(
                &stream.timing,
                self.usual.baseline,
                self.policy.tolerance,
                expects_drafts,
            )
        });
        let least_spare =
            spare.fold(Seconds::FOREVER, Seconds::min) - self.drafting / MAX_COST_ERROR;
        least_spare
            .max(waste_cap::tolerated(&self.cost))
            .min(self.waste_cap.allowance() - self.drafting)
    }

    /// Learns from a pass that took `elapsed`.
    pub(crate) fn learn(&mut self, counts: &TokenCounts, elapsed: Duration) -> PassTime {
        let times = (elapsed.into(), std::mem::take(&mut self.drafting));
        let time = PassTime::new(counts, times, &self.cost, self.usual.tokens_each);
        self.cost.observe(PassShape::counted(counts), elapsed.into());
        let saved = time.plain * (counts.tokens_each() - 1.0);
        self.waste_cap.settle(time.drafts + time.own_drafts, saved, time.plain, &self.cost);
        if counts.decode > 0 && self.cost.is_settled() {
            self.usual.add(counts, &time);
        }
        time
    }

    /// Takes in the passes that were run before any stream's.
    pub(crate) fn calibrate(&mut self, passes: &[(usize, Duration)]) {
        self.cost.calibrate(passes);
    }

    /// What the ledger needs to know, to admit and place streams.
    pub(crate) fn load(&self, streams: &Streams) -> LoadReport {
        let waiting = streams.values().filter(|stream| !stream.is_decoding());
        let backlog: usize = waiting.map(|stream| stream.unread().len()).sum();
        let (token, known) = (self.cost.prefill_token(), f32::from(self.cost.is_settled()));
        // The share of the anchor's time that goes to prefill, once a second's worth is waiting.
        let share = 1.0 / (1.0 + self.usual.decoding.0.sqrt());
        LoadReport {
            prefill_backlog_tokens: backlog as u32,
            prefill_tokens_per_s: known * share / token.0,
            context_token_cost: known * (self.cost.context_token() / token),
            pass_cost: known * (self.cost.time(PassShape::ONE_TOKEN) / token),
            ..LoadReport::default()
        }
    }

    /// How long the model takes over a single token, as far as is known.
    pub(crate) fn shortest_pass(&self) -> Duration {
        self.cost.time(PassShape::ONE_TOKEN).duration()
    }

    pub(crate) fn conditions(&self) -> Conditions {
        let Averages { pass, decoding, tokens_in_all, .. } = self.usual;
        let token = self.cost.further_token(tokens_in_all as usize);
        let break_even = token * tokens_in_all / decoding.nonzero();
        Conditions { pass, break_even: break_even.clamp(0.001, 1.0) }
    }

    /// What each stream needs of peers, or `None` if it wants none.
    pub(crate) fn demands(
        &self,
        streams: &Streams,
        peers: &Peers,
        pass_left: Duration,
        now: Instant,
    ) -> Vec<Option<Demand>> {
        let total = self.weight_of_all(streams, peers, None, now);
        let demand = |stream: &Stream| {
            let prefill = self.cost.prefill_token() * stream.unread().len() as f32;
            let first_token = Seconds::from(pass_left) + self.usual.decoding + prefill;
            Demand {
                weight: self.weight(stream, now) / total,
                starts_in: if stream.is_decoding() { Seconds::ZERO } else { first_token },
                horizon: self.usual.tpot() * fairness::horizon_tokens(&stream.timing),
            }
        };
        streams.values().map(|stream| stream.wants_peers().then(|| demand(stream))).collect()
    }
}
