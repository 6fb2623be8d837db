//! What goes into each pass.
//!
//! Everything is priced in seconds, by a [cost model](cost) that is fitted to the passes that have
//! run. Each stream has a weight, which grows as it falls behind. A pass takes every decoding stream,
//! a [chunk of prefill](prefill), and then each [draft token](budget) whose weighted gain exceeds its
//! price. The same weights decide which streams get which peers. Two limits hold whatever the
//! estimates say: no stream may run out of [slack], and the anchor's net [waste] is capped.

mod budget;
mod cost;
mod prefill;
mod self_draft;
mod slack;
mod waste;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use protocol::report::TimeUse;
use protocol::{LoadReport, StreamId};

use self::budget::Budget;
use self::cost::{CostModel, PassShape};
use self::prefill::PrefillQueue;
pub(crate) use self::prefill::Turn;
pub use self::self_draft::SelfDrafter;
pub(crate) use self::slack::Slack;
use self::waste::WasteCap;
use crate::Policy;
use crate::kv_cache::KvCache;
use crate::peers::{Conditions, Demand};
use crate::stream::Stream;
use crate::verify::{Plan, TokenCounts};

/// How far one pass moves the running means.
const SMOOTHING: f32 = 0.03;
/// Drafts may prove this many times dearer than expected, and still take no stream past its slack.
/// Any further delay is put down to the machine, which would have been as slow without them.
const SURPRISE: f32 = 10.0;

#[derive(Debug)]
pub(crate) struct Scheduler {
    policy: Policy,
    cost: CostModel,
    prefill: PrefillQueue,
    waste: WasteCap,
    usual: Usual,
}

/// Running means over the latest passes that decoded.
#[derive(Clone, Copy, Debug, Default)]
struct Usual {
    passes: u32,
    /// A pass, in seconds; and the same without its prefill.
    pass: f32,
    decoding: f32,
    /// The tokens that one stream gains in a pass, and that all gain together.
    each_gains: f32,
    all_gain: f32,
    /// Seconds a token with no peers.
    baseline: f32,
}

/// What a pass meant for each stream in it, in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PassTime {
    /// The pass, less any time for which the machine is to blame.
    charged: f32,
    /// What a token would have taken with no peers.
    baseline: f32,
}

impl Scheduler {
    pub(crate) fn new(policy: Policy) -> Self {
        let (cost, prefill, waste, usual) = Default::default();
        Self { policy, cost, prefill, waste, usual }
    }

    /// Lets streams begin their prefill, as their callers' shares allow.
    pub(crate) fn begin_prefills(
        &mut self,
        streams: &mut BTreeMap<StreamId, Stream>,
        cache: &mut KvCache,
        now: Instant,
    ) {
        self.prefill.begin(streams, cache, self.cost.prefill_token(), now);
    }

    pub(crate) fn plan(&self, streams: &BTreeMap<StreamId, Stream>, now: Instant) -> Plan {
        let ready = || streams.values().filter(|stream| stream.table.is_some() && !stream.blocked);
        let mut chosen: Vec<_> = ready().filter(|it| it.is_decoding()).map(|it| (it, 1)).collect();
        let waiting: Vec<_> = ready().filter(|stream| stream.is_prefilling()).collect();
        let chunk = self.prefill_chunk(&waiting);
        chosen.extend(prefill::share(waiting, chunk));

        let mut plan = Plan::default();
        for &(stream, tokens) in &chosen {
            plan.add(stream, tokens, self.weight(stream, now));
        }
        if self.cost.is_settled() {
            // Drafts delay every stream here, whether or not it is in the pass.
            let weight = |stream: &Stream| self.weight_of_delay(stream, now);
            let budget = Budget {
                cost: &self.cost,
                weight: streams.values().filter(|stream| !stream.deferred).map(weight).sum(),
                seconds: self.seconds_for_drafts(streams.values()),
            };
            let streams: Vec<&Stream> = chosen.iter().map(|&(stream, _)| stream).collect();
            budget.spend(&mut plan, &streams);
        }
        plan.expected = Duration::from_secs_f32(self.cost.seconds(PassShape::of(&plan)));
        plan
    }

    fn prefill_chunk(&self, waiting: &[&Stream]) -> usize {
        let rest = self.usual.decoding.max(self.cost.seconds(PassShape::ONE_TOKEN));
        let tokens = prefill::chunk(waiting, rest / self.cost.prefill_token());
        tokens.min(self.cost.largest_safe_pass()).min(self.policy.prefill_tokens)
    }

    /// What a token is worth to a stream.
    fn weight(&self, stream: &Stream, now: Instant) -> f32 {
        stream.slack.weight(self.usual.token(), self.policy.fairness, now)
    }

    /// What a delay costs it. One that no peer helps falls behind whatever the scheduler does. Its
    /// slack protects it, and its weight must not hold back the others.
    fn weight_of_delay(&self, stream: &Stream, now: Instant) -> f32 {
        let weight = self.weight(stream, now);
        if stream.drafters.has_prospects() { weight } else { weight.min(1.0) }
    }

    /// However good they look, a pass spends no more on drafts than this.
    fn seconds_for_drafts<'a>(&self, streams: impl Iterator<Item = &'a Stream>) -> f32 {
        let affordable = streams.filter(|stream| stream.is_decoding()).map(|stream| {
            let has_prospects = stream.drafters.has_prospects();
            stream.slack.to_spare(self.usual.baseline, self.policy.tolerance, has_prospects)
        });
        let stake = waste::stake(&self.cost);
        affordable.fold(f32::INFINITY, f32::min).max(stake).min(self.waste.allowance())
    }

    /// Learns from a pass that took `elapsed`, after `own_drafts` of the anchor's own draft model.
    pub(crate) fn settle(
        &mut self,
        counts: &TokenCounts,
        elapsed: Duration,
        own_drafts: Duration,
    ) -> (PassTime, TimeUse) {
        let (elapsed, own_drafts) = (elapsed.as_secs_f32(), own_drafts.as_secs_f32());
        let shape = PassShape::counted(counts);
        let undrafted = PassShape { tokens: shape.tokens - counts.drafts(), ..shape };
        let plain = self.cost.seconds(PassShape { tokens: counts.decode, prefill: 0, ..shape });
        let prefill = (self.cost.seconds(undrafted) - plain).max(0.0);
        let expected = (self.cost.seconds(shape) - plain - prefill).max(0.0);
        let drafts = (elapsed - plain - prefill).clamp(0.0, SURPRISE * expected);
        self.cost.observe(shape, elapsed);

        let each_gains = 1.0 + counts.draft_accepted as f32 / counts.decode.max(1) as f32;
        self.waste.settle(drafts, (each_gains - 1.0) * plain, plain, &self.cost);
        // Slower replies would have brought fewer prompts to each pass.
        let baseline = plain + prefill / self.usual.each_gains.max(1.0);
        let time = PassTime { charged: plain + prefill + drafts + own_drafts, baseline };
        if counts.decode > 0 && self.cost.is_settled() {
            let decoding = plain + expected + own_drafts;
            // One long prompt must not make peers look useful where passes are too short for them.
            let pass = decoding + prefill.min(2.0 * self.usual.pass.max(decoding));
            let all_gain = each_gains * counts.decode as f32;
            self.usual.add(Usual { passes: 1, pass, decoding, each_gains, all_gain, baseline });
        }

        let scale = f64::from(elapsed / (plain + prefill + expected).max(f32::MIN_POSITIVE));
        let draft_token = scale * f64::from(expected) / counts.drafts().max(1) as f64;
        let tokens = (counts.decode + counts.draft_accepted) as f64;
        let time_use = TimeUse {
            prompts: scale * f64::from(prefill),
            decoding: scale * f64::from(plain),
            accepted_drafts: draft_token * counts.draft_accepted as f64,
            rejected_drafts: draft_token * counts.draft_rejected as f64,
            own_drafts: own_drafts.into(),
            tokens,
            waited: f64::from(elapsed + own_drafts) * counts.decode as f64,
            waited_without_peers: scale * f64::from(baseline) * tokens,
        };
        (time, time_use)
    }

    /// Takes in the time of a pass that was run before any stream's.
    pub(crate) fn calibrate(&mut self, tokens: usize, elapsed: Duration) {
        self.cost.observe(PassShape { tokens, prefill: 0, context: 0 }, elapsed.as_secs_f32());
    }

    /// What the ledger needs to know, to admit and place streams.
    pub(crate) fn load(&self, streams: &BTreeMap<StreamId, Stream>) -> LoadReport {
        let waiting = streams.values().filter(|stream| !stream.is_decoding());
        let backlog: usize = waiting.map(|stream| stream.unread().len()).sum();
        let (token, known) = (self.cost.prefill_token(), f32::from(self.cost.is_settled()));
        // The share of its time that goes to prefill, once a second's worth is waiting.
        let share = 1.0 / (1.0 + self.usual.decoding.sqrt());
        LoadReport {
            prefill_backlog_tokens: backlog as u32,
            prefill_tokens_per_s: known * share / token,
            context_token_cost: known * self.cost.context_token() / token,
            import_tokens_per_s: 0.0,
        }
    }

    /// How long the model takes over a single token, as far as is known.
    pub(crate) fn shortest_pass(&self) -> Duration {
        Duration::from_secs_f32(self.cost.seconds(PassShape::ONE_TOKEN))
    }

    pub(crate) fn conditions(&self) -> Conditions {
        let Usual { pass, decoding, all_gain, .. } = self.usual;
        let token = self.cost.further_token(all_gain as usize);
        let break_even = all_gain * token / decoding.max(f32::MIN_POSITIVE);
        Conditions { pass, break_even: break_even.clamp(0.001, 1.0) }
    }

    /// What each stream that peers may draft for needs of them.
    pub(crate) fn demands<'a>(
        &self,
        streams: &'a mut BTreeMap<StreamId, Stream>,
        pass_left: Duration,
        now: Instant,
    ) -> impl Iterator<Item = (&'a mut Stream, Demand)> {
        let total: f32 = streams.values().map(|stream| self.weight_of_delay(stream, now)).sum();
        streams.values_mut().filter(|stream| stream.wants_peers()).map(move |stream| {
            let prefill = self.cost.prefill_token() * stream.unread().len() as f32;
            let first_token = pass_left.as_secs_f32() + self.usual.decoding + prefill;
            let demand = Demand {
                weight: self.weight(stream, now) / total,
                starts_in: if stream.is_decoding() { 0.0 } else { first_token },
                horizon: stream.slack.horizon_tokens() * self.usual.token(),
            };
            (stream, demand)
        })
    }
}

impl Usual {
    /// Seconds a token, for the average stream.
    fn token(&self) -> f32 {
        (self.pass / self.each_gains.max(1.0)).max(f32::EPSILON)
    }

    fn add(&mut self, pass: Self) {
        self.passes = self.passes.saturating_add(1);
        let rate = SMOOTHING.max(1.0 / self.passes as f32);
        let mix = |mean: &mut f32, latest: f32| *mean += rate * (latest - *mean);
        mix(&mut self.pass, pass.pass);
        mix(&mut self.decoding, pass.decoding);
        mix(&mut self.each_gains, pass.each_gains);
        mix(&mut self.all_gain, pass.all_gain);
        mix(&mut self.baseline, pass.baseline);
    }
}
