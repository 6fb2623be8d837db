//! Decides what goes into each pass.
//!
//! Everything is priced in seconds, by a [cost model](cost) that is fitted to the passes that have
//! run. Each stream has a [weight](fairness), which grows as it falls behind. A pass takes every
//! decoding stream, a [chunk of prefill](prefill), and then each [draft token](draft_budget) whose
//! weighted gain exceeds its price. Before it, the anchor runs [its own draft model](draft_passes) for as
//! long as that pays at the same prices. The weights also decide which streams get which peers. Two
//! limits hold whatever the estimates say: no stream may run out of [slack], and the time that the anchor
//! loses to wrong drafts is [capped](waste_cap). Streams whose [sampling] is costly share a fixed part of each pass.

mod averages;
mod backlog;
mod cost;
mod draft_budget;
mod draft_passes;
mod fairness;
mod offers;
mod pass_time;
mod prefill;
mod sampling;
mod slack;
mod waste_cap;

use std::ops::Add;
use std::time::{Duration, Instant};

use protocol::{LoadReport, Privacy};

use self::averages::Averages;
use self::cost::{CostModel, PassShape};
use self::draft_budget::{CatchUp, DraftBudget};
use self::draft_passes::{DraftPasses, Need, Prices, Spent};
use self::pass_time::PassTime;
use self::prefill::PrefillQueue;
use self::sampling::SamplingQueue;
use self::slack::Debts;
use self::waste_cap::{ByOrigin, WasteCap};
use crate::constants::passes::{
    CATCH_UP_PASSES, LONGEST_PASS, LONGEST_PREFILL, MAX_COST_ERROR, MAX_WEIGHT, PROMISED_TOLERANCE,
};
use crate::kv_cache::KvCache;
use crate::own_drafts::{DraftPlan, OwnDrafts};
use crate::peers::constants::assignment::TENURE;
use crate::peers::{Conditions, Demand, Peers};
use crate::policy::Policy;
use crate::seconds::Seconds;
use crate::stream::{Phase, Stream, Streams, Timing};
use crate::verify::{PassPlan, TokenCounts};

#[derive(Debug)]
pub(crate) struct Scheduler {
    policy: Policy,
    cost: CostModel,
    prefill: PrefillQueue,
    sampling: SamplingQueue,
    waste_caps: ByOrigin<WasteCap>,
    usual: Averages,
    pub(crate) draft_passes: DraftPasses,
    /// What the streams' TPOTs are compared with, to give them their weights.
    typical_tpot: Seconds,
    /// The time of the pass that is running will say nothing about the model.
    pub(crate) is_pass_disturbed: bool,
}

impl Scheduler {
    pub(crate) fn new(policy: Policy) -> Self {
        let (cost, prefill, sampling, waste_caps, usual, draft_passes, typical_tpot) =
            Default::default();
        Self {
            policy,
            cost,
            prefill,
            sampling,
            waste_caps,
            usual,
            draft_passes,
            typical_tpot,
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
        let Averages { pass, decoding, tokens_in_all, .. } = self.usual;
        // Wait until the waste cap has enough credit for a full draft pass. A pass that the cap had cut
        // short would not repay its fixed cost, so the credit would never build up.
        let allowances = self.allowances();
        if allowances.own < self.waste_caps.own.one_pass() || decoding == Seconds::ZERO {
            return None;
        }
        // Peers whose drafts have used up their credit must not keep the anchor from drafting.
        // Nor must those whose drafts are paced because prompts are queueing.
        let counts_on_peers =
            allowances.peers >= self.waste_caps.peers.one_pass() && !self.has_long_backlog(streams);
        let usual_reply = offers::usual_reply(streams);
        let needs = streams.values().filter(|stream| stream.is_ready()).map(|stream| {
            // A stream with no slack may bar even its own peers' drafts, so it needs the anchor's.
            let (offers, wait) = match counts_on_peers && !self.is_short_of_slack(stream) {
                true => (
                    offers::gather(stream, peers, Some(own), usual_reply),
                    peers.of(stream).ready_in(now),
                ),
                false => (offers::gather_without_peers(stream, Some(own)), None),
            };
            let passes_until_peer = wait.map(|wait| wait / pass);
            Need { stream, offers, weight: self.weight(stream, now), passes_until_peer }
        });
        let needs: Vec<_> = needs.collect();
        let weighted_tokens =
            self.usual.weighted_tokens_given(draft_passes::offered_by_peers(&needs));
        let prices = Prices {
            rate: self.weight_of_all(streams, now) * weighted_tokens / decoding.0,
            verifying: self.cost.further_token(tokens_in_all as usize),
            tokens_a_pass: weighted_tokens,
            limit: self
                .time_to_spare(streams, &|stream| own.expected_tokens(stream, 1), Debts::All)
                .min(decoding)
                .min(self.time_before_moved_streams_are_late(streams)),
        };
        self.draft_passes.plan(&needs, &prices, own)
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
        chosen.extend(self.prefill_chunks(streams, now));

        let mut plan = PassPlan::default();
        for &(stream, tokens) in &chosen {
            plan.add(stream, tokens, self.weight(stream, now));
        }
        if self.cost.is_settled() {
            let (budget, usual_reply) =
                (self.budget(streams, own, now), offers::usual_reply(streams));
            // No slack covers the pass that ends a stream's prefill, so its peers must wait for the next.
            let trees = chosen.iter().map(|(stream, _)| match stream.is_decoding() {
                true => offers::gather(stream, peers, own, usual_reply),
                false => offers::gather_without_peers(stream, own),
            });
            budget.spend(&mut plan, &trees.collect::<Vec<_>>());
        }
        plan.expected = self.cost.time(PassShape::of(&plan)).duration();
        plan
    }

    /// What the next pass may spend on verifying drafts.
    fn budget(&self, streams: &Streams, own: Option<&OwnDrafts>, now: Instant) -> DraftBudget<'_> {
        let drafted = |stream: &Stream| own.map_or(0.0, |own| own.expected_tokens(stream, 0));
        // The anchor has drafted on the assumption that every stream can count on one level of its drafts.
        // If a stream that got none could then bar them, all would wait for drafts that were never verified.
        let one_level = own.map_or(0.0, |own| own.reputation.accuracy());
        let mut allowances = self.allowances();
        let for_peers =
            self.limit_on_drafts(streams, &drafted, Debts::All).min(self.least_earned(streams));
        allowances.peers = allowances.peers.min(for_peers).min(self.pace_for_peers(streams, own));
        // The reserve for errors would leave a stream with no slack only a tenth of what its own drafts
        // save. Few of them could be verified, so it would pay for drafting and fall further behind.
        // For the same reason, the time that drafting has already taken is not deducted.
        // While every stream has slack, the whole reserve is kept.
        let mut decoding = streams.values().filter(|stream| stream.is_decoding());
        let for_own = match decoding.any(|stream| self.slack(stream) <= Seconds::ZERO) {
            true => (self.usual.baseline * one_level / 2.0)
                .min(self.time_before_moved_streams_are_late(streams)),
            false => Seconds::ZERO,
        };
        DraftBudget {
            cost: &self.cost,
            weight: self.weight_of_all(streams, now),
            spent: self.draft_passes.spent.total(),
            limit: self
                .limit_on_drafts(streams, &|it| drafted(it).max(one_level), Debts::All)
                .max(for_own),
            allowances,
            catch_up: self.catch_up(streams, own),
        }
    }

    /// What peers' drafts may add to the next pass for the streams that are low on slack.
    ///
    /// Very good drafts bring prompts sooner, and a burst of those can use up a stream's slack. Barring the
    /// drafts of streams that are ahead stems the prompts. Barring those of streams that are behind would
    /// only leave each with one token from every long pass, so that more and more ran out of slack.
    fn catch_up(&self, streams: &Streams, own: Option<&OwnDrafts>) -> CatchUp {
        let drafted = |stream: &Stream| own.map_or(0.0, |own| own.expected_tokens(stream, 0));
        let low = streams.values().filter(|it| self.slack(it) < self.usual.pass * CATCH_UP_PASSES);
        let limit = self
            .limit_on_drafts(streams, &drafted, Debts::ApartFromPrefill)
            .min(self.pace_for_peers(streams, own));
        CatchUp {
            streams: low.map(|stream| stream.id).collect(),
            allowance: limit.min(self.least_earned(streams)).min(self.allowances().peers),
        }
    }

    /// What peers' drafts may add to the next pass, where slack cannot protect a stream from the prompts that they bring.
    ///
    /// A private stream on an anchor with no draft model can never catch up. Its slack pays for those prompts
    /// only when they come, which is too late to bar the drafts. And a request in a long [backlog] has no slack
    /// yet. Beside either, a pass may not spend more than the slack that it earns, on verifying and on that
    /// prefill together.
    fn pace_for_peers(&self, streams: &Streams, own: Option<&OwnDrafts>) -> Seconds {
        let is_private = |it: &Stream| it.is_decoding() && it.privacy == Privacy::Private;
        let cannot_catch_up = own.is_none() && streams.values().any(is_private);
        if !cannot_catch_up && !self.has_long_backlog(streams) {
            return Seconds::FOREVER;
        }
        let verifying = self.cost.further_token(self.usual.tokens_in_all as usize);
        let share = verifying / (verifying + self.usual.prefill_brought_by_peers_token());
        self.usual.baseline * self.policy.tolerance * share
    }

    fn has_long_backlog(&self, streams: &Streams) -> bool {
        backlog::is_long(streams, self.cost.prefill_token(), self.usual.baseline)
    }

    /// The streams whose prompts the next pass works on, and how many tokens of each.
    fn prefill_chunks<'a>(&self, streams: &'a Streams, now: Instant) -> Vec<(&'a Stream, usize)> {
        let mut waiting = prefill::in_turn(streams, now);
        let fixed = self.cost.time(PassShape::ONE_TOKEN).max(self.cost.overhead());
        let rest_of_pass = self.usual.decoding.max(fixed);
        let tokens = prefill::chunk(&waiting, rest_of_pass / self.cost.prefill_token());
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

    /// What one more token is worth to a stream. A stream that is nearly out of slack limits the drafts of
    /// every other stream, so it gets the greatest weight until it has earned some back.
    fn weight(&self, stream: &Stream, now: Instant) -> f32 {
        // A stream that its own sampling settings or grammar hold back cannot catch up by drafts.
        if stream.sampling.bars_drafts() || stream.sampler.has_missed() {
            return 1.0;
        }
        if self.is_short_of_slack(stream) {
            return MAX_WEIGHT;
        }
        fairness::weight(&stream.timing, self.typical_tpot, self.policy.fairness, now)
    }

    /// Whether a stream's slack is less than the length of a pass.
    fn is_short_of_slack(&self, stream: &Stream) -> bool {
        self.slack(stream) < self.usual.pass
    }

    fn slack(&self, stream: &Stream) -> Seconds {
        slack::left(&stream.timing, self.usual.baseline, self.policy.tolerance)
    }

    /// What a delay costs all the streams together, whether or not they are in the pass.
    fn weight_of_all(&self, streams: &Streams, now: Instant) -> f32 {
        let delayed = streams.values().filter(|it| !matches!(it.phase, Phase::Deferred(_)));
        delayed.map(|stream| self.weight(stream, now)).sum()
    }

    /// The least slack that any stream has left, after the draft passes since the last pass.
    ///
    /// No peer can withhold the anchor's own drafts, so a stream may count on the tokens that `own_tokens`
    /// expects of them. Otherwise one that had run out of slack would bar the very drafts that it needs.
    fn least_slack(
        &self,
        streams: &Streams,
        left: impl Fn(&Timing) -> Seconds,
        own_tokens: &impl Fn(&Stream) -> f32,
    ) -> Seconds {
        let slack = |stream: &Stream| {
            let left = left(&stream.timing);
            let coming = self.usual.baseline * own_tokens(stream);
            if coming > Seconds::ZERO { left.max(coming) } else { left }
        };
        let decoding = streams.values().filter(|stream| stream.is_decoding());
        decoding.map(slack).fold(Seconds::FOREVER, Seconds::min) - self.draft_passes.spent.total()
    }

    /// What one pass, of either model, may plan to spend on drafts: half of the least slack.
    fn time_to_spare(
        &self,
        streams: &Streams,
        own_tokens: &impl Fn(&Stream) -> f32,
        debts: Debts,
    ) -> Seconds {
        let (baseline, tolerance) = (self.usual.baseline, self.policy.tolerance);
        let left =
            |timing: &Timing| slack::left(timing, baseline, tolerance) + debts.excused(timing);
        self.least_slack(streams, left, own_tokens) / 2.0
    }

    /// What peers' drafts may add to the next pass, given that any reply may end with it.
    fn least_earned(&self, streams: &Streams) -> Seconds {
        let decoding = streams.values().filter(|stream| stream.is_decoding());
        let earned = decoding
            .map(|it| slack::earned(&it.timing, self.usual.baseline, self.promised_tolerance()));
        earned.fold(Seconds::FOREVER, Seconds::min) - self.draft_passes.spent.after_peers
    }

    fn promised_tolerance(&self) -> f32 {
        self.policy.tolerance.max(PROMISED_TOLERANCE)
    }

    /// What the waste caps allow, after the draft passes since the last pass.
    fn allowances(&self) -> ByOrigin<Seconds> {
        let (ByOrigin { own, peers }, spent) = (&self.waste_caps, self.draft_passes.spent);
        ByOrigin {
            own: own.allowance() - (spent.drafting - spent.after_peers),
            peers: peers.allowance() - spent.drafting,
        }
    }

    /// The most that the next pass may spend on verifying drafts, however good they look.
    fn limit_on_drafts(
        &self,
        streams: &Streams,
        own_tokens: &impl Fn(&Stream) -> f32,
        debts: Debts,
    ) -> Seconds {
        let (baseline, tolerance) = (self.usual.baseline, self.promised_tolerance());
        let left = |timing: &Timing| {
            slack::left_for_errors(timing, baseline, tolerance) + debts.excused(timing)
        };
        let promised = self.least_slack(streams, left, own_tokens);
        let safe = self.time_to_spare(streams, own_tokens, debts).min(promised / MAX_COST_ERROR);
        let limit = safe.max(waste_cap::tolerated(&self.cost));
        limit.min(self.time_before_moved_streams_are_late(streams))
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
        let own = std::mem::take(&mut self.draft_passes.spent);
        let times = (elapsed.into(), own.total());
        let time = PassTime::new(counts, times, &self.cost, self.usual.tokens_each);
        if self.cost.is_settled() {
            self.settle_waste_caps(counts, &time, own);
        }
        if !self.is_pass_disturbed {
            self.cost.observe(PassShape::counted(counts), elapsed.into());
        }
        if counts.decode > 0 && self.cost.is_settled() {
            self.usual.add(counts, weighted_tokens, &time);
        }
        time
    }

    /// Charges a pass's drafts, and credits what they saved, each to the cap of its origin.
    fn settle_waste_caps(&mut self, counts: &TokenCounts, time: &PassTime, spent: Spent) {
        let saving = |tokens: usize| time.plain * (tokens as f32 / counts.decode.max(1) as f32);
        let unaided = counts.unaided_drafts as f32 / counts.drafts().max(1) as f32;
        let own_spent = time.drafts * unaided + spent.drafting - spent.after_peers;
        // A lie costs little to verify, but the anchor did not draft where it believed one.
        let has_draft_model = self.draft_passes.has_model();
        let forgone = saving(if has_draft_model { counts.let_down } else { 0 });
        let peers_spent = time.drafts + spent.drafting - own_spent + forgone;
        let peers_saved = saving(counts.draft_accepted - counts.unaided_accepted);
        let ByOrigin { own, peers } = &mut self.waste_caps;
        own.settle(own_spent, saving(counts.unaided_accepted), time.plain, &self.cost);
        peers.settle(peers_spent, peers_saved, time.plain, &self.cost);
    }

    /// Takes in the passes that were run before any stream's.
    pub(crate) fn calibrate(&mut self, passes: &[(usize, Duration)]) {
        self.cost.calibrate(passes);
    }

    /// Notes how fast the streams are going, for their weights.
    pub(crate) fn compare_streams(&mut self, streams: &Streams, now: Instant) {
        self.typical_tpot = fairness::typical_tpot(streams, now).unwrap_or(self.usual.tpot());
    }

    /// The speeds that the ledger needs to know, to admit and place streams.
    pub(crate) fn speeds(&self) -> LoadReport {
        let (token, known) = (self.cost.prefill_token(), f32::from(self.cost.is_settled()));
        // Prefill shares each pass with decoding. This is the share of the time that `prefill::chunk`
        // gives it when the waiting prompts would take one second by themselves.
        let share = 1.0 / (1.0 + self.usual.decoding.0.sqrt());
        LoadReport {
            prefill_tokens_per_s: known * share / token.0,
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
            let prefill = self.cost.prefill_token() * stream.unread().len() as f32;
            let first_token = Seconds::from(pass_left) + self.usual.decoding + prefill;
            Demand {
                weight: self.weight(stream, now) / total * self.usual.weighted_tokens.max(1.0),
                starts_in: if stream.is_decoding() { Seconds::ZERO } else { first_token },
                horizon: self.typical_tpot * TENURE * fairness::horizon_tokens(&stream.timing),
            }
        };
        streams.values().map(|stream| stream.wants_peers().then(|| demand(stream))).collect()
    }
}

#[cfg(test)]
mod tests;
