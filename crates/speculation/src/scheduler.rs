//! Decides what goes into each pass.
//!
//! One rule decides: take each action whose weighted gain exceeds its price. Prices are in seconds, from
//! a [cost model](cost) that is fitted to the passes that have run. Gains are in tokens, multiplied by
//! the stream's [weight](fairness), which grows as it falls behind. A pass takes every decoding stream, a
//! [chunk of prefill](prefill), and then each [draft token](draft_budget) that pays. Before it, the anchor
//! runs [its own draft model](draft_passes) for as long as that pays too. The weights also decide which
//! streams get which peers.
//!
//! Whatever the estimates say, drafts must fit in the streams' [slack], and the time that the anchor loses to
//! peers is [capped](waste_cap). Streams whose [sampling] is costly share a fixed part of each pass. Streams
//! that are ahead may [rest](rests), to make room for other streams' drafts.

mod averages;
mod cost;
mod doubt;
mod draft_budget;
mod draft_passes;
mod fairness;
mod interference;
mod offers;
mod outlook;
mod pass_time;
mod peers_gain;
mod prefill;
mod relief;
mod rests;
mod sampling;
mod slack;
mod timed_batches;
mod waste_cap;

use std::ops::Add;
use std::time::{Duration, Instant};

use protocol::LoadReport;
use protocol::report::TimeUse;

use self::averages::Averages;
use self::cost::{CostModel, PassShape};
use self::draft_budget::{DraftBudget, Entrant};
use self::draft_passes::{DraftPasses, Need, Prices};
use self::offers::OfferCache;
use self::outlook::Outlook;
use self::pass_time::PassTime;
use self::peers_gain::{GainMeter, MeteredPass};
use self::prefill::PrefillQueue;
use self::relief::Relief;
use self::sampling::SamplingQueue;
use self::slack::{Limits, Terms};
use self::timed_batches::TimedBatches;
use self::waste_cap::{Balance, WasteCap};
use crate::constants::passes::{
    FURTHEST_TAIL, LEAST_NET_SHARE, LONGEST_PASS, LONGEST_PREFILL, MAX_COST_ERROR, SMOOTHING,
    STREAMS_TO_A_DRAFT, WARY_PASSES,
};
use crate::kv_cache::KvCache;
use crate::lookup::{Lookup, PromptLookup};
use crate::own_drafts::{DraftPlan, OwnDrafts};
use crate::peers::constants::assignment::TENURE;
use crate::peers::{Conditions, Demand, Effect, Peers};
use crate::policy::Policy;
use crate::seconds::Seconds;
use crate::stream::{Phase, Stream, Streams};
use crate::tree::Tree;
use crate::verify::{PassPlan, TokenCounts};

#[derive(Debug)]
pub(crate) struct Scheduler {
    policy: Policy,
    cost: CostModel,
    timed_batches: TimedBatches,
    /// For how many more passes the last overrun keeps drafts under suspicion.
    wary_passes: u32,
    prefill: PrefillQueue,
    pub(crate) sampling: SamplingQueue,
    waste_cap: WasteCap,
    relief: Relief,
    offers: OfferCache,
    usual: Averages,
    pub(crate) draft_passes: DraftPasses,
    /// What the streams' TPOTs are compared with, to give them their weights.
    typical_tpot: Seconds,
    /// A stream is behind if its TPOT is more than this many times that.
    tail: f32,
    /// What all streams together lose to the prefill that one more token brings sooner.
    prefill_weight: f32,
    pub(crate) gain_meter: GainMeter,
    /// The time of the pass that is running will say nothing about the model.
    pub(crate) is_pass_disturbed: bool,
}

impl Scheduler {
    pub(crate) fn new(policy: Policy) -> Self {
        let (cost, prefill, sampling, waste_cap, usual, draft_passes, typical_tpot) =
            Default::default();
        Self {
            policy,
            cost,
            prefill,
            sampling,
            waste_cap,
            timed_batches: TimedBatches::default(),
            wary_passes: 0,
            relief: Relief::default(),
            offers: OfferCache::default(),
            usual,
            draft_passes,
            typical_tpot,
            tail: FURTHEST_TAIL,
            prefill_weight: 0.0,
            gain_meter: GainMeter::default(),
            is_pass_disturbed: false,
        }
    }

    /// Lets streams begin their prefill, as their accounts' shares allow.
    pub(crate) fn begin_prefills(
        &mut self,
        streams: &mut Streams,
        cache: &mut KvCache,
        now: Instant,
    ) {
        self.prefill.begin(streams, cache, &self.cost, now);
    }

    /// Counts the prompt tokens of a pass against their accounts. That is done before the pass runs,
    /// since they take its time even if their streams are cancelled meanwhile.
    pub(crate) fn count_prefill(&mut self, plan: &PassPlan) {
        for (segment, part) in plan.batch.iter().zip(&plan.parts) {
            self.prefill.count(part.stream, segment.tokens.len());
        }
    }

    /// Decides which of the streams with costly sampling settings may be in the next pass.
    pub(crate) fn allot_sampling(&mut self, streams: &mut Streams) {
        if self.usual.decoding > Seconds::ZERO {
            self.sampling.allot(streams, self.usual.decoding);
        }
    }

    /// The next pass of the anchor's draft model, if one pays before the next pass of the target model.
    pub(crate) fn plan_drafts(
        &mut self,
        streams: &Streams,
        peers: &Peers,
        own: &mut OwnDrafts,
        now: Instant,
    ) -> Option<DraftPlan> {
        self.draft_passes.time_wait(now);
        let Averages { pass, decoding, weighted_tokens, .. } = self.usual;
        if decoding == Seconds::ZERO || !self.waste_cap.allows_own_drafts() {
            return None;
        }
        // A draft pass is worth only what it adds to the drafts that the pass would verify without it.
        let ready = streams.values().filter(|stream| stream.is_ready());
        let mut entrants =
            Vec::from_iter(ready.map(|it| self.entrant(it, 1, peers, Some(own), now)));
        let shape = PassShape::decoding(entrants.iter().map(|it| it.stream));
        let budget = self.budget(streams, shape, self.limits(streams, None, now), now);
        let purchase = budget.spend(&mut entrants);
        let verifying = budget.price_after(&purchase);
        let prices = Prices {
            rate: purchase.rate(),
            verifying,
            tokens_a_pass: weighted_tokens,
            most_streams: (purchase.left.verifying / self.cost.at_risk(1, verifying)) as usize,
            // Half of the slack that is left must remain for verifying what the pass drafts.
            limit: (purchase.left.drafting.min(purchase.left.verifying * MAX_COST_ERROR) / 2.0)
                .min(decoding)
                .min(self.time_before_moved_streams_are_late(streams)),
        };
        let terms = self.terms(streams, now);
        let needs = entrants.into_iter().map(|Entrant { stream, offers, weight }| {
            let passes_until_peer = peers.of(stream).ready_in(now).map(|wait| wait / pass);
            let beside_team = peers.of(stream).share_beyond_team();
            let weight = weight * draft_passes::share_beyond_peers(stream) * beside_team;
            let slack = terms.limits(&stream.timing, false).drafting;
            Need { stream, offers, weight, slack, passes_until_peer }
        });
        let needs = Vec::from_iter(needs);
        let plan = self.draft_passes.plan(&needs, &prices, own);
        needs.into_iter().for_each(|need| self.offers.put_back(need.stream, need.offers));
        plan
    }

    pub(crate) fn plan(
        &self,
        streams: &Streams,
        peers: &Peers,
        own: Option<&OwnDrafts>,
        now: Instant,
    ) -> PassPlan {
        let ready = streams.values().filter(|stream| stream.is_ready());
        let mut entrants = Vec::from_iter(ready.map(|it| self.entrant(it, 1, peers, own, now)));
        let chunks = self.prefill_chunks(streams, now);
        let prefill =
            self.cost.prefill_token() * chunks.iter().map(|it| it.1).sum::<usize>() as f32;
        let may_rest =
            rests::line_up(&mut entrants, self.usual.pass, self.usual.decoding + prefill, now);
        let mut plan = PassPlan::default();
        entrants.iter().for_each(|entrant| plan.add(entrant.stream, 1, entrant.weight));
        for (stream, tokens) in chunks {
            let entrant = self.entrant(stream, tokens, peers, own, now);
            plan.add(stream, tokens, entrant.weight);
            entrants.push(entrant);
        }
        if self.cost.is_settled() {
            let limits = self.limits(streams, own, now);
            let budget = self.budget(streams, PassShape::of(&plan), limits, now);
            let (resting, purchase) = rests::spend(&budget, &mut entrants, may_rest);
            plan.rest_first(resting);
            purchase.add_to(&mut plan, &entrants[resting..]);
        }
        plan.expected = self.cost.time(PassShape::of(&plan)).duration();
        plan
    }

    /// What is on offer for a stream, in a pass that takes its next `tokens`.
    fn entrant<'a>(
        &self,
        stream: &'a Stream,
        tokens: usize,
        peers: &Peers,
        own: Option<&OwnDrafts>,
        now: Instant,
    ) -> Entrant<'a> {
        let offers = if stream.is_decoding() {
            let gather = || offers::gather(stream, peers, None);
            own.map_or_else(gather, |own| self.offers.take(stream, peers, own))
        } else if tokens == stream.unread().len() {
            // No slack covers the pass that ends a stream's prefill, so its peers must wait for the next.
            offers::gather_without_peers(stream, own)
        } else {
            Tree::default()
        };
        Entrant { stream, offers, weight: self.net_weight(stream, now) }
    }

    /// The prices and the limits for the drafts of a pass that has this `shape` without them.
    fn budget(
        &self,
        streams: &Streams,
        shape: PassShape,
        limits: Limits,
        now: Instant,
    ) -> DraftBudget<'_> {
        DraftBudget {
            cost: &self.cost,
            shape,
            weight: delayed(streams).map(|it| self.net_weight(it, now)).sum(),
            spent: self.draft_passes.spent.total,
            prefill_a_token: self.usual.prefill_a_token(),
            limits,
        }
    }

    fn terms(&self, streams: &Streams, now: Instant) -> Terms {
        let shape = PassShape::decoding(streams.values().filter(|stream| stream.is_decoding()));
        Terms {
            baseline: self.usual.baseline,
            relief: self.relief.time(shape.streams, &self.cost, now),
            plain: self.cost.time(shape).min(self.usual.baseline),
            tolerance: self.policy.tolerance,
            noise: self.cost.noise(),
        }
    }

    /// What the streams' slack and the waste cap allow, after the draft passes since the last pass.
    /// `drafted` has what those passes made, once no more of them will run.
    fn limits(&self, streams: &Streams, drafted: Option<&OwnDrafts>, now: Instant) -> Limits {
        let decoding = streams.values().filter(|stream| stream.is_decoding());
        let (terms, spent) = (self.terms(streams, now), self.draft_passes.spent);
        let has_own_draft = |it| drafted.is_some_and(|own| own.steps(it).next().is_some());
        let each = decoding.map(|it| terms.limits(&it.timing, has_own_draft(it)));
        let slack = each.fold(Limits::NONE, Limits::min);
        let verifying = slack.verifying - spent.total / MAX_COST_ERROR;
        Limits {
            verifying: verifying.min(self.time_before_moved_streams_are_late(streams)),
            verifying_peers: slack
                .verifying_peers
                .min(self.waste_cap.allowance() - spent.after_peers),
            peers_in_all: slack.peers_in_all - spent.after_peers,
            drafting: slack.drafting - spent.total,
        }
    }

    /// The streams whose prompts the next pass works on, and how many tokens of each.
    fn prefill_chunks<'a>(&self, streams: &'a Streams, now: Instant) -> Vec<(&'a Stream, usize)> {
        let mut waiting = prefill::in_turn(streams, now);
        let fixed = self.cost.time(PassShape::ONE_TOKEN).max(self.cost.overhead());
        let rest_of_pass = self.usual.decoding.max(fixed);
        // A pass that gives each stream several tokens must also do the prefill of several passes.
        let chunk = |tokens_each: f32| {
            prefill::chunk(
                &waiting,
                rest_of_pass / self.cost.prefill_token() * tokens_each.max(1.0),
            )
        };
        // A stream that its peers fail gains one token all the same. So what peers add to the chunk must fit
        // in every stream's slack.
        let decoding = streams.values().filter(|stream| stream.is_decoding());
        let spare =
            decoding.map(|it| (slack::saved(&it.timing) / self.cost.prefill_token()) as usize);
        let most = spare.min().map(|spare| chunk(self.usual.unaided_tokens_each()) + spare);
        let tokens = chunk(self.usual.tokens_each).min(most.unwrap_or(usize::MAX));
        // A short chunk limits pauses, but must not starve prompts. Nor should it be mostly overhead,
        // unless a longer one would pause replies for too long.
        let is_decoding = streams.values().any(Stream::is_decoding);
        let room = if is_decoding { LONGEST_PASS - rest_of_pass } else { Seconds::FOREVER };
        let longest = LONGEST_PREFILL.max(rest_of_pass).max(room.min(self.cost.overhead() * 2.0));
        let usual = (longest / self.cost.prefill_token()).ceil() as usize;
        let tokens = tokens.min(prefill::most_tokens(&waiting, usual));
        let tokens = tokens.min(self.cost.largest_safe_pass()).min(self.policy.prefill_tokens);
        self.sampling.limit_first_tokens(&mut waiting, streams, rest_of_pass);
        prefill::share(waiting, tokens)
    }

    /// What one more token is worth to a stream.
    fn weight(&self, stream: &Stream, now: Instant) -> f32 {
        // A stream that its own sampling settings or grammar hold back cannot catch up by drafts.
        if stream.sampling.bars_drafts() || stream.sampler.has_missed() {
            return 1.0;
        }
        fairness::weight(&stream.timing, self.typical_tpot, self.tail, self.policy.fairness, now)
    }

    /// What a draft token for a stream is worth, once the prefill that it brings has been paid for. Where
    /// prefill fills the passes, this keeps drafts from rushing the streams that are already ahead.
    fn net_weight(&self, stream: &Stream, now: Instant) -> f32 {
        let weight = self.weight(stream, now);
        (weight - self.prefill_weight).max(weight * LEAST_NET_SHARE)
    }

    /// What a delay costs all the streams together.
    fn weight_of_all(&self, streams: &Streams, now: Instant) -> f32 {
        delayed(streams).map(|stream| self.weight(stream, now)).sum()
    }

    /// Streams that have moved here are paused until the next pass ends. This is how much drafts may
    /// add to that pass, which is nothing if it is long already.
    fn time_before_moved_streams_are_late(&self, streams: &Streams) -> Seconds {
        let moved =
            streams.values().filter(|stream| stream.is_recovering() && stream.table().is_some());
        let Some(tokens) = moved.map(|stream| stream.unread().len()).reduce(usize::add) else {
            return Seconds::FOREVER;
        };
        let pass = self.usual.decoding + self.cost.prefill_token() * tokens as f32;
        (LONGEST_PREFILL * 2.0 - pass).max(Seconds::ZERO)
    }

    /// Learns from a pass that took `elapsed`. In it the streams gained `weighted_tokens` each, if every
    /// stream is counted by its weight.
    pub(crate) fn learn(
        &mut self,
        counts: &TokenCounts,
        weighted_tokens: f32,
        elapsed: Duration,
    ) -> PassTime {
        let spent = std::mem::take(&mut self.draft_passes.spent);
        let mut time =
            PassTime::new(counts, elapsed.into(), spent, &self.cost, self.usual.per_token());
        let is_wary = self.wary_passes > 0;
        self.wary_passes =
            if time.has_overrun() { WARY_PASSES } else { self.wary_passes.saturating_sub(1) };
        if is_wary {
            time.blame_drafts_for_noise(counts, &self.cost);
        }
        if !self.timed_batches.cover(counts) {
            time.assume_costly_drafts(counts, &self.cost);
        }
        if self.cost.is_settled() {
            self.settle_waste_cap(counts, &time, spent.reading);
        }
        if counts.drafts() < counts.decode / STREAMS_TO_A_DRAFT {
            self.cost.doubt_dear_drafts(PassShape::counted(counts));
        }
        if !self.is_pass_disturbed {
            self.cost.observe(PassShape::counted(counts), elapsed.into());
            self.timed_batches.add(counts);
        }
        if counts.decode > 0 && self.cost.is_settled() {
            self.usual.add(counts, weighted_tokens, &time);
        }
        time
    }

    /// Charges the waste cap for the drafts in a pass, and credits what they saved.
    fn settle_waste_cap(&mut self, counts: &TokenCounts, time: &PassTime, reading: Seconds) {
        let token = time.plain / counts.decode.max(1) as f32;
        // A lie costs little to verify, but the anchor did not draft where it believed one.
        let forgone =
            token * if self.draft_passes.has_model() { counts.let_down as f32 } else { 0.0 };
        // The prefill that a right token brings sooner is part of its price, but is not wasted.
        let saved = |accepted: usize| (token + self.usual.prefill_a_token()) * accepted as f32;
        let from_peers = counts.draft_accepted - counts.unaided_accepted;
        // The draft model reads each text only once, for many passes to come, so only slack limits that.
        let for_own = time.for_own - reading;
        let gained = Balance {
            peers: saved(from_peers) - saved(counts.resting) - time.for_peers - forgone,
            own: saved(counts.unaided_accepted) - for_own,
        };
        self.waste_cap.settle(gained, time.plain, &self.cost);
    }

    /// Notes that a stream has had the last token of its reply.
    pub(crate) fn reply_ended(&mut self, stream: &Stream, now: Instant) {
        self.relief.reply_ended(stream, now);
    }

    /// Notes that a stream has left this anchor, for whatever reason.
    pub(crate) fn stream_left(&mut self, stream: &Stream) {
        self.offers.forget(stream);
    }

    /// Takes in the passes that were run before any stream's.
    pub(crate) fn calibrate(&mut self, passes: &[(usize, Duration)]) {
        self.cost.calibrate(passes);
        self.gain_meter.interference.calibrate(passes);
    }

    /// Notes how fast the streams are going, for their weights.
    pub(crate) fn compare_streams(&mut self, streams: &Streams, now: Instant) {
        self.typical_tpot = fairness::typical_tpot(streams, now).unwrap_or(self.usual.tpot());
        // More weight gets a stream more of the anchor's own drafts, but cannot make its peer any quicker.
        let tail = match self.usual.are_drafts_mostly_own() {
            true => fairness::tail(streams, self.typical_tpot, now),
            false => FURTHEST_TAIL,
        };
        self.tail += SMOOTHING * (tail - self.tail);
        let mean_weight = self.weight_of_all(streams, now) / delayed(streams).count().max(1) as f32;
        self.prefill_weight = mean_weight * self.usual.prefill_share();
    }

    /// Notes a pass that took `elapsed`, for the comparison of replies with peers and without. The streams had
    /// waited for `interval` since the last pass, which includes the handling of peers' messages.
    pub(crate) fn meter_pass(
        &mut self,
        (counts, time_use): (&TokenCounts, TimeUse),
        [elapsed, interval]: [Duration; 2],
        peers: &Peers,
    ) {
        if self.is_pass_disturbed || peers.are_paused() || !self.cost.is_settled() {
            return;
        }
        let (worked, waited) = (time_use.waited, interval.as_secs_f64() * counts.streams() as f64);
        self.gain_meter.add_pass(MeteredPass {
            shape: PassShape::counted(counts),
            elapsed: elapsed.into(),
            // After a longer interval than this, the anchor was idle or had been stopped.
            waited: if (worked..worked * 2.0).contains(&waited) { waited } else { worked } as f32,
            waited_without_drafts: time_use.waited_without_drafts as f32,
            has_jobs: peers.counts().drafting > 0,
        });
    }

    /// What the best peers would do to the replies' speed at the usual load. `None` until that has been timed.
    pub(crate) fn predict_effect(
        &mut self,
        streams: &Streams,
        peers: &Peers,
        own: Option<&OwnDrafts>,
        now: Instant,
    ) -> Option<Effect> {
        let open = streams.values().filter(|stream| stream.is_open_to_peers()).count();
        if self.usual.decoding == Seconds::ZERO || streams.is_empty() {
            return None;
        }
        let (count, context) = (self.usual.streams().round().max(1.0), self.usual.context as usize);
        // An idle draft model's accuracy is slowly forgotten, but the last measurement is still the best guess.
        let accuracy = |own: &OwnDrafts| own.reputation.measured_accuracy().unwrap_or_default();
        let outlook = Outlook {
            cost: &self.cost,
            draft_model: own.map(|own| (&self.draft_passes.cost, accuracy(own))),
            shape: PassShape {
                tokens: count as usize,
                prefill: 0,
                streams: count as usize,
                context,
            },
            prefill: self.usual.prefill_a_token() * count,
        };
        let prospect = peers.prospect(count, open as f32 / streams.len() as f32, self.conditions());
        let decoding = streams.values().filter(|stream| stream.is_decoding()).count();
        let served = peers.served_streams(streams, now) as f32 / decoding.max(1) as f32;
        Some(self.gain_meter.review(outlook, served, prospect))
    }

    /// Looks up drafts for the next pass, within the limits on the anchor's own drafts. A stream that is past
    /// its limit has all of those verified, so it must have no more than the draft model was allowed to make.
    pub(crate) fn look_up(&self, streams: &mut Streams, lookup: &PromptLookup, now: Instant) {
        let terms = self.terms(streams, now);
        for stream in streams.values_mut().filter(|stream| stream.is_decoding()) {
            let may = self.waste_cap.allows_own_drafts()
                && terms.limits(&stream.timing, false).verifying > Seconds::ZERO;
            stream.lookup = if may { lookup.draft(&stream.text) } else { Lookup::default() };
        }
    }

    /// The speeds that the ledger needs to know, to admit and place streams.
    pub(crate) fn speeds(&self) -> LoadReport {
        let (token, known) = (self.cost.prefill_token(), f32::from(self.cost.is_settled()));
        // Prefill shares each pass with decoding. This is the share of the time that `prefill::chunk`
        // gives it when the waiting prompts would take one second by themselves.
        let share = 1.0 / (1.0 + self.usual.decoding.0.sqrt());
        LoadReport {
            prefill_tokens_per_s: known * share / token.0,
            prefill_burst_tokens: known * self.prefill.least_burst_tokens,
            token_s: known * token.0,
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
        let Averages { pass, decoding, tokens_in_all, weighted_tokens, tokens_each, .. } =
            self.usual;
        let token = self.cost.further_token(tokens_in_all as usize);
        let break_even =
            token * (tokens_in_all / tokens_each.max(1.0) * weighted_tokens) / decoding.nonzero();
        Conditions { pass, break_even: break_even.clamp(0.001, 1.0) }
    }

    /// What each stream needs of peers, or `None` if it wants none.
    pub(crate) fn demands(
        &self,
        streams: &Streams,
        pass_left: Duration,
        now: Instant,
    ) -> Vec<Option<Demand>> {
        let total = self.weight_of_all(streams, now);
        let demand = |stream: &Stream| {
            let weight = self.weight(stream, now);
            let prefill = self.cost.prefill_token() * stream.unread().len() as f32;
            let first_token = Seconds::from(pass_left) + self.usual.decoding + prefill;
            Demand {
                weight: weight / total * self.usual.weighted_tokens.max(1.0),
                starts_in: if stream.is_decoding() { Seconds::ZERO } else { first_token },
                horizon: self.typical_tpot * TENURE * fairness::horizon_tokens(&stream.timing),
            }
        };
        streams.values().map(|stream| stream.wants_peers().then(|| demand(stream))).collect()
    }
}

/// The streams that a longer pass delays, whether or not they are in it.
fn delayed(streams: &Streams) -> impl Iterator<Item = &Stream> {
    streams.values().filter(|stream| !matches!(stream.phase, Phase::Deferred(_)))
}

#[cfg(test)]
mod tests;
