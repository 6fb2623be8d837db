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
mod fairness;
mod pass_time;
mod prefill;
mod self_draft;
mod slack;
mod waste_cap;

use std::time::{Duration, Instant};

use protocol::LoadReport;

use self::averages::Averages;
use self::cost::{CostModel, PassShape};
use self::draft_budget::DraftBudget;
use self::pass_time::PassTime;
use self::prefill::PrefillQueue;
pub use self::self_draft::SelfDrafter;
use self::waste_cap::WasteCap;
use crate::kv_cache::KvCache;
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
}

impl Scheduler {
    pub(crate) fn new(policy: Policy) -> Self {
        let (cost, prefill, waste_cap, usual) = Default::default();
        Self { policy, cost, prefill, waste_cap, usual }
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

    pub(crate) fn plan(&self, streams: &Streams, peers: &Peers, now: Instant) -> PassPlan {
        let decoding = streams.values().filter(|it| it.is_decoding() && !it.sampler.awaits_mask());
        let mut chosen: Vec<_> = decoding.map(|stream| (stream, 1)).collect();
        chosen.extend(self.prefill_chunks(streams));

        let mut plan = PassPlan::default();
        for &(stream, tokens) in &chosen {
            plan.add(stream, tokens, self.weight(stream, now));
        }
        if self.cost.is_settled() {
            // Drafts delay every stream here, whether or not it is in the pass.
            let delayed = streams.values().filter(|it| !matches!(it.phase, Phase::Deferred(_)));
            let budget = DraftBudget {
                cost: &self.cost,
                weight: delayed.map(|stream| self.weight_of_delay(stream, peers, now)).sum(),
                limit: self.limit_on_drafts(streams, peers),
            };
            let trees = chosen.iter().map(|(stream, _)| peers.of(stream).best_tree().tree());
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
        let tokens = tokens.min(self.cost.largest_safe_pass()).min(self.policy.prefill_tokens);
        prefill::share(waiting, tokens)
    }

    /// What a token is worth to a stream.
    fn weight(&self, stream: &Stream, now: Instant) -> f32 {
        fairness::weight(&stream.timing, self.usual.tpot(), self.policy.fairness, now)
    }

    /// What a delay costs a stream. One that no peer helps falls behind whatever the scheduler does, so
    /// its growing weight would stop everyone's drafts for nothing. Its slack protects it instead.
    fn weight_of_delay(&self, stream: &Stream, peers: &Peers, now: Instant) -> f32 {
        let weight = self.weight(stream, now);
        if peers.of(stream).has_prospects() { weight } else { weight.min(1.0) }
    }

    /// The most that the next pass may spend on drafts, however good they look.
    fn limit_on_drafts(&self, streams: &Streams, peers: &Peers) -> Seconds {
        let spare = streams.values().filter(|stream| stream.is_decoding()).map(|stream| {
            let expects_drafts = peers.of(stream).has_prospects();
            slack::to_spare(
                &stream.timing,
                self.usual.baseline,
                self.policy.tolerance,
                expects_drafts,
            )
        });
        let least_spare = spare.fold(Seconds::FOREVER, Seconds::min);
        least_spare.max(waste_cap::tolerated(&self.cost)).min(self.waste_cap.allowance())
    }

    /// Learns from a pass that took `elapsed`, after `own_drafts` of the anchor's own draft model.
    pub(crate) fn learn(
        &mut self,
        counts: &TokenCounts,
        elapsed: Duration,
        own_drafts: Duration,
    ) -> PassTime {
        let times = (elapsed.into(), own_drafts.into());
        let time = PassTime::new(counts, times, &self.cost, self.usual.tokens_each);
        self.cost.observe(PassShape::counted(counts), elapsed.into());
        let saved = time.plain * (counts.tokens_each() - 1.0);
        self.waste_cap.settle(time.drafts, saved, time.plain, &self.cost);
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
            import_tokens_per_s: 0.0,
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
        let total: f32 = streams.values().map(|it| self.weight_of_delay(it, peers, now)).sum();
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
