//! A pass is a budget: how much time it may spend on guesses, and what they turned out to cost.
//! Which guesses that time buys is for the model's [`Layout`] to say.

use std::time::{Duration, Instant};

use model::{Limits, Segment};

use super::cost::PassCost;
use super::even::EvenChains;
use super::layout::{Budget, Layout};
use super::trees::Trees;
use super::waste::WasteCap;
use super::{Part, Plan, TokenCounts, prefill};
use crate::Policy;
use crate::scheduler::slack::Baseline;
use crate::stream::Stream;

/// How far a stream may fall behind while its peer proves itself, and reads the text.
const LOAN_PASSES: f64 = 6.0;
const LOAN_SECONDS_A_TOKEN: f64 = 0.0004;
/// The policy's times were chosen for a model whose tokens cost microseconds. However dear they are,
/// a pass may take this many drafts.
const LEAST_DRAFTS: f64 = 16.0;
/// A pass counts as at most this many usual ones. Where passes are too short for any peer, one long
/// prompt would else have peers seated, and shown its text, for nothing.
const OUTLIER: f64 = 3.0;

#[derive(Debug)]
pub(crate) struct Scheduler {
    cost: PassCost,
    layout: Box<dyn Layout>,
    waste: WasteCap,
    /// A running mean of the passes' length, in seconds.
    usual_pass: f64,
    /// The same, had there been no peers.
    plain_pass: f64,
}

impl Scheduler {
    pub(crate) fn new(limits: Limits) -> Self {
        let layout: Box<dyn Layout> =
            if limits.even_chains { Box::new(EvenChains::default()) } else { Box::new(Trees) };
        let (cost, waste) = Default::default();
        Self { cost, layout, waste, usual_pass: 0.0, plain_pass: 0.0 }
    }

    /// Whether passes end near enough to when they are expected for drafts to be timed by that.
    pub(crate) fn is_punctual(&self) -> bool {
        self.layout.is_punctual()
    }

    /// Whether drafts would lose time, however good the streams' peers. Drafting would then only
    /// warm their desks.
    pub(crate) fn is_saturated<'a>(&self, streams: impl Iterator<Item = &'a Stream>) -> bool {
        let mut running = streams.filter(|stream| stream.table.is_some());
        self.cost.token_seconds().is_some() && self.layout.is_saturated(&mut running, &self.cost)
    }

    /// How long the model takes over a single token.
    pub(crate) fn shortest_pass(&self) -> Duration {
        Duration::from_secs_f64(self.cost.token_seconds().map_or(0.0, |_| self.cost.seconds(1, 0)))
    }

    pub(crate) fn usual_pass(&self) -> Duration {
        Duration::from_secs_f64(self.usual_pass)
    }

    /// What one more token adds to a pass, or zero while that is unknown.
    pub(crate) fn token_seconds(&self) -> f64 {
        self.cost.token_seconds().unwrap_or(0.0)
    }

    /// Every decoding stream, with the drafts that pay, and then prompts.
    pub(crate) fn plan<'a>(
        &self,
        streams: impl Iterator<Item = &'a Stream>,
        policy: &Policy,
        now: Instant,
    ) -> Plan {
        let admitted = streams.filter(|stream| stream.table.is_some() && !stream.blocked);
        let (decoders, readers): (Vec<_>, Vec<_>) =
            admitted.partition(|stream| stream.is_decoding());
        let mut plan = Plan::default();
        decoders.iter().for_each(|stream| add_segment(&mut plan, stream, 1));
        if !readers.iter().any(|stream| stream.is_recovering())
            && let Some(budget) = self.budget(&decoders, policy)
        {
            self.layout.add_drafts(&mut plan, &decoders, &budget);
        }
        for (stream, tokens) in prefill::share(readers, self.cost.token_seconds(), policy, now) {
            add_segment(&mut plan, stream, tokens);
        }
        plan.expected =
            Duration::from_secs_f64(self.cost.seconds(plan.tokens(), plan.context_tokens()));
        plan
    }

    /// There is none until the cost of a token is known.
    fn budget(&self, streams: &[&Stream], policy: &Policy) -> Option<Budget<'_>> {
        Some(Budget {
            cost: &self.cost,
            token_seconds: self.cost.token_seconds()?,
            seconds: self.seconds_for_drafts(streams, policy),
            weights: streams.iter().map(|stream| weight(stream, policy)).collect(),
        })
    }

    /// However good the guesses look, a pass spends no more on them than the waste cap allows, the
    /// policy allows, and its least patient stream can bear.
    fn seconds_for_drafts(&self, streams: &[&Stream], policy: &Policy) -> f64 {
        let least = LEAST_DRAFTS * self.token_seconds();
        let allowed = f64::from(policy.draft_ms) / 1e3;
        let limit =
            self.waste.allowance().min(if allowed > 0.0 { allowed.max(least) } else { 0.0 });
        streams.iter().map(|stream| self.patience(stream, policy)).fold(limit, f64::min)
    }

    /// What a stream tolerates in every pass, and a share of the time that it has in hand. One that
    /// has a peer may borrow against it; one that is in debt still leaves the others a little.
    fn patience(&self, stream: &Stream, policy: &Policy) -> f64 {
        let loan = LOAN_PASSES * self.plain_pass + LOAN_SECONDS_A_TOKEN * stream.text.len() as f64;
        let loan = if stream.crew.is_empty() { 0.0 } else { loan };
        let in_hand = f64::from(stream.pace.seconds_in_hand()) + loan;
        let tolerated = f64::from(policy.tolerance(stream.privacy)) * self.plain_pass;
        (tolerated + in_hand / 4.0).max(tolerated / 2.0)
    }

    /// Learns from a pass that took `elapsed`.
    pub(crate) fn settle(&mut self, tally: &TokenCounts, elapsed: Duration) -> Baseline {
        let tokens = tally.prompt + tally.decode + tally.drafts();
        self.cost.observe(tokens, tally.context, elapsed.as_secs_f64());
        let longest = OUTLIER * self.usual_pass.max(self.cost.seconds(tally.decode, tally.context));
        let seconds = self.cost.seconds(tokens, tally.context).min(longest);
        self.usual_pass += 0.05 * (seconds - self.usual_pass);
        let (plain, spent) = self.layout.apportion(tally, elapsed, &self.cost);
        let saved = tally.draft_accepted as f64 * plain / tally.decode.max(1) as f64;
        self.waste.settle(plain, spent, saved, self.token_seconds());

        // Slower replies would have brought fewer prompts to each pass.
        let tokens = 1.0 + tally.draft_accepted as f64 / tally.decode.max(1) as f64;
        let reading = tally.prompt as f64 * self.token_seconds();
        self.plain_pass += 0.05 * (plain + reading / tokens - self.plain_pass);
        let seconds = (plain + spent + reading) as f32;
        Baseline {
            tokens: tokens as f32,
            seconds,
            plain_seconds: (plain + reading / tokens) as f32,
        }
    }
}

/// What a token is worth to a stream: more, the further it has fallen behind the others.
fn weight(stream: &Stream, policy: &Policy) -> f32 {
    if stream.is_private() { 1.0 } else { stream.pace.lag().powf(policy.fairness).clamp(0.25, 4.0) }
}

fn add_segment(plan: &mut Plan, stream: &Stream, tokens: usize) {
    plan.parts.push(Part {
        stream: stream.id,
        table: stream.table.expect("only admitted streams are planned"),
        prefix: if stream.is_decoding() {
            Vec::new()
        } else {
            stream.text[..stream.cached].to_vec()
        },
        sampling: stream.request.sampling,
        sampler: stream.sampler.clone(),
        room: stream.room_for_drafts(),
    });
    plan.batch.push(Segment {
        blocks: Vec::new(), // The engine fills these in.
        cached: stream.cached,
        tokens: stream.unread()[..tokens].to_vec(),
        drafts: Vec::new(),
        samples: tokens == stream.unread().len(),
    });
}
