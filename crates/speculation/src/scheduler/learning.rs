//! What the scheduler learns from the passes that have run, and what it predicts from them.

use std::time::{Duration, Instant};

use protocol::LoadReport;
use protocol::report::TimeUse;

use super::Scheduler;
use super::cost::PassShape;
use super::outlook::Outlook;
use super::pass_time::PassTime;
use super::peers_gain::MeteredPass;
use super::waste_cap::Balance;
use crate::constants::passes::STREAMS_TO_A_DRAFT;
use crate::kv_cache::KvCache;
use crate::own_drafts::OwnDrafts;
use crate::peers::{Effect, Peers};
use crate::seconds::Seconds;
use crate::stream::{Stream, Streams};
use crate::verify::TokenCounts;

impl Scheduler {
    /// Takes in the passes that were run before any stream's.
    pub(crate) fn calibrate(&mut self, passes: &[(usize, Duration)]) {
        self.cost.calibrate(passes);
        self.gain_meter.interference.calibrate(passes);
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
            self.first_tokens.add(&time);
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
            shape: PassShape::plain(count as usize, context),
            prefill: self.usual.prefill_a_token() * count,
        };
        let prospect = peers.prospect(count, open as f32 / streams.len() as f32, self.conditions());
        let decoding = streams.values().filter(|stream| stream.is_decoding()).count();
        let served = peers.served_streams(streams, now) as f32 / decoding.max(1) as f32;
        Some(self.gain_meter.review(outlook, served, prospect))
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

    /// Prices the next tokens of each prompt by the context that they will see.
    pub(super) fn price_prompts(&self, streams: &mut Streams, cache: &KvCache) {
        for stream in streams.values_mut().filter(|stream| !stream.is_decoding()) {
            let cached = (stream.text.len() - stream.tokens_to_prefill(cache)).max(*stream.cached);
            stream.attention_weight = self.cost.in_tokens(self.cost.attention(cached));
        }
    }

    /// How many tokens of an ordinary prompt take as long as the rest of a stream's prefill.
    pub(crate) fn prefill_left(&self, stream: &Stream, cache: &KvCache) -> usize {
        let tokens = stream.tokens_to_prefill(cache);
        let attention = self.cost.attention(stream.text.len() - tokens / 2);
        tokens
            .saturating_mul(stream.scoring_weight().saturating_add(self.cost.in_tokens(attention)))
    }

    /// The share of a pass's time that does not go on attention to far context.
    pub(crate) fn ordinary_share(&self, counts: &TokenCounts) -> f32 {
        let shape = PassShape::counted(counts);
        let near = self.cost.time(PassShape { far: [0.0; 2], ..shape });
        (near.nonzero() / self.cost.time(shape).nonzero()).min(1.0)
    }

    /// How long the model takes over a single token, as far as is known.
    pub(crate) fn shortest_pass(&self) -> Duration {
        self.cost.time(PassShape::ONE_TOKEN).duration()
    }
}
