//! A pass is a budget: which guesses, of all streams, are worth the time that they add to it.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

use model::{Branch, Segment};

use super::cost::PassCost;
use super::even::{Chains, Shapes};
use super::waste::WasteCap;
use super::{Part, Plan, Tally, prompts};
use crate::Policy;
use crate::pace::Par;
use crate::stream::Stream;
use crate::tree::NodeId;

/// A guess is taken to be worth only this share of its chance, since one that is left out of this
/// pass may still be used in the next.
const THRIFT: f64 = 0.85;
/// Even chains must promise this many times the rate of a plain pass. Real timings are noisy, and the
/// best of several shapes that all break even is merely the luckiest.
const HURDLE: f64 = 1.1;
/// A pass that takes more than this many times what was expected was stopped, not slowed by drafts.
const PAUSE: f64 = 3.0;
/// About as often as a draft model can be hoped to be right.
const GOOD_AGREEMENT: f64 = 0.85;
/// How far a stream may fall behind while its peer proves itself, and reads the text.
const LOAN_PASSES: f64 = 6.0;
const LOAN_SECONDS_A_TOKEN: f64 = 0.0004;
/// Bounds a pass, even if tokens have so far seemed to cost nothing.
const MAX_RECOVERY_TOKENS: f64 = 16_384.0;
/// The policy's times were chosen for a model whose tokens cost microseconds. However dear they are,
/// a pass may take this many drafts, and this many tokens of prompts.
const LEAST_DRAFTS: f64 = 16.0;
const LEAST_PROMPT_TOKENS: f64 = 32.0;

#[derive(Debug, Default)]
pub(crate) struct Planner {
    cost: PassCost,
    /// Only for a model that wants even chains.
    shapes: Option<Shapes>,
    waste: WasteCap,
    /// A running mean of the passes' length, in seconds.
    usual_pass: f64,
    /// The same, had there been no peers.
    plain_pass: f64,
}

/// A guess whose parent is in the pass.
struct Candidate {
    /// The chance that it and all its ancestors are right: the tokens that it is expected to add.
    chance: f32,
    /// What a token is worth to its stream.
    weight: f32,
    segment: usize,
    node: NodeId,
    depth: usize,
    branch: Branch,
}

impl Planner {
    pub(crate) fn new(even_chains: bool) -> Self {
        Self { shapes: even_chains.then(Shapes::default), ..Self::default() }
    }

    /// Whether passes end near enough to when they are expected for drafts to be timed by that.
    pub(crate) fn is_punctual(&self) -> bool {
        self.shapes.is_none()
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
        let admitted = streams.filter(|stream| stream.slot.is_some());
        let (decoders, readers): (Vec<_>, Vec<_>) =
            admitted.partition(|stream| stream.is_decoding());
        let mut plan = Plan::default();
        decoders.iter().for_each(|stream| add_trunk(&mut plan, stream, 1));
        if !readers.iter().any(|stream| stream.is_recovering()) {
            match self.shapes {
                Some(_) => self.add_even_chains(&mut plan, &decoders, policy),
                None => self.add_drafts(&mut plan, &decoders, policy),
            }
        }
        for (stream, tokens) in self.share_reading(readers, policy, now) {
            add_trunk(&mut plan, stream, tokens);
        }
        plan.expected =
            Duration::from_secs_f64(self.cost.seconds(plan.tokens(), plan.context_tokens()));
        plan
    }

    /// How much of each unread text a pass takes.
    ///
    /// The clients of streams that have been moved here are waiting in mid-sentence, and every
    /// further pass adds its fixed cost to that. So those get long passes, of which new prompts keep
    /// their usual part: neither kind ever queues behind the other.
    fn share_reading<'a>(
        &self,
        readers: Vec<&'a Stream>,
        policy: &Policy,
        now: Instant,
    ) -> Vec<(&'a Stream, usize)> {
        let longest = self.cost.token_seconds().map_or(2 * policy.prompt_tokens, |token_seconds| {
            let tokens = f64::from(policy.recovery_ms) / 1e3 / token_seconds;
            tokens.clamp(LEAST_PROMPT_TOKENS, MAX_RECOVERY_TOKENS) as usize
        });
        let (moved, new): (Vec<_>, Vec<_>) =
            readers.into_iter().partition(|stream| stream.is_recovering());
        let spare = if moved.is_empty() { longest } else { longest / 2 };
        let mut shares = prompts::share(new, policy.prompt_tokens.min(spare), now);
        let taken: usize = shares.iter().map(|&(_, tokens)| tokens).sum();
        shares.extend(prompts::share(moved, longest - taken, now));
        shares
    }

    /// Admits guesses, best first, while each raises the pass's expected value per second.
    ///
    /// Prompts are left out of that rate. They cost the same for each reply however fast it goes.
    fn add_drafts(&self, plan: &mut Plan, streams: &[&Stream], policy: &Policy) {
        let Some(token_seconds) = self.cost.token_seconds() else { return };
        let mut seconds = self.cost.seconds(plan.tokens(), plan.context_tokens());
        let limit = seconds + self.seconds_for_drafts(streams, policy);
        let mut value = 0.0;
        let mut candidates = BinaryHeap::new();
        for (segment, stream) in streams.iter().enumerate() {
            let weight = weight(stream, policy);
            value += f64::from(weight);
            candidates.extend(offspring(stream, segment, weight, None));
        }
        while let Some(best) = candidates.pop() {
            let pays = THRIFT * f64::from(best.value()) / token_seconds > value / seconds;
            if !pays || seconds + token_seconds > limit {
                break;
            }
            seconds += token_seconds;
            value += f64::from(best.value());
            let branches = &mut plan.batch[best.segment].branches;
            let after = Some((&best, branches.len()));
            candidates.extend(offspring(streams[best.segment], best.segment, best.weight, after));
            branches.push(best.branch);
        }
    }

    /// Gives all streams the depth at which the pass's expected value per second is highest.
    fn add_even_chains(&self, plan: &mut Plan, streams: &[&Stream], policy: &Policy) {
        if self.cost.token_seconds().is_none() {
            return;
        }
        let context = plan.context_tokens();
        let seconds = |depth| self.even_seconds(streams.len(), depth, context);
        let limit = seconds(0) + self.seconds_for_drafts(streams, policy);
        let weights: Vec<f32> = streams.iter().map(|stream| weight(stream, policy)).collect();
        let chains = Chains::of(streams);
        let mut value = f64::from(weights.iter().sum::<f32>());
        let (mut best_depth, mut best_rate) = (0, HURDLE * value / seconds(0));
        for (depth, gain) in (1..).zip(chains.gains(&weights)) {
            value += THRIFT * gain;
            if seconds(depth) <= limit && value / seconds(depth) > best_rate {
                (best_depth, best_rate) = (depth, value / seconds(depth));
            }
        }
        chains.add_to(plan, best_depth);
    }

    /// Whether even chains would lose time, however good the streams' peers. Drafting would then only
    /// warm their desks.
    pub(crate) fn is_saturated<'a>(&self, streams: impl Iterator<Item = &'a Stream>) -> bool {
        if self.shapes.is_none() || self.cost.token_seconds().is_none() {
            return false;
        }
        let running: Vec<_> = streams.filter(|stream| stream.slot.is_some()).collect();
        let helped = running.iter().filter(|stream| !stream.crew.is_empty()).count();
        let context = running.iter().map(|stream| stream.cached).sum();
        let rate = |depth: usize| {
            let gain: f64 = (1..=depth).map(|level| GOOD_AGREEMENT.powi(level as i32)).sum();
            let tokens = running.len() as f64 + THRIFT * gain * helped as f64;
            tokens / self.even_seconds(running.len(), depth, context)
        };
        (1..8).all(|depth| rate(depth) < HURDLE * rate(0))
    }

    fn even_seconds(&self, streams: usize, depth: usize, context: usize) -> f64 {
        let ratio = self.shapes.as_ref().map_or(1.0, |shapes| shapes.ratio(streams, depth));
        ratio * self.cost.seconds(streams * (1 + depth), context)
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
    pub(crate) fn settle(&mut self, tally: &Tally, elapsed: Duration) -> Par {
        let drafts = tally.draft_accepted + tally.draft_rejected;
        let tokens = tally.prompt + tally.decode + drafts;
        self.cost.observe(tokens, tally.context, elapsed.as_secs_f64());
        self.usual_pass += 0.05 * (self.cost.seconds(tokens, tally.context) - self.usual_pass);
        let (plain, spent) = self.apportion(tally, elapsed);
        let saved = tally.draft_accepted as f64 * plain / tally.decode.max(1) as f64;
        self.waste.settle(plain, spent, saved, self.token_seconds());

        // Slower replies would have brought fewer prompts to each pass.
        let tokens = 1.0 + tally.draft_accepted as f64 / tally.decode.max(1) as f64;
        let reading = tally.prompt as f64 * self.token_seconds();
        self.plain_pass += 0.05 * (plain + reading / tokens - self.plain_pass);
        let seconds = (plain + spent + reading) as f32;
        Par { tokens: tokens as f32, seconds, plain_seconds: (plain + reading / tokens) as f32 }
    }

    /// What a pass's replies would have taken without drafts, and what the drafts added.
    fn apportion(&mut self, tally: &Tally, elapsed: Duration) -> (f64, f64) {
        let Tally { decode: streams, context, .. } = *tally;
        let drafts = tally.draft_accepted + tally.draft_rejected;
        let token_seconds = self.cost.token_seconds();
        let Some(shapes) = self.shapes.as_mut().filter(|_| streams > 0 && token_seconds.is_some())
        else {
            return (
                self.cost.seconds(streams, context),
                drafts as f64 * token_seconds.unwrap_or(0.0),
            );
        };
        let depth = drafts.div_ceil(streams);
        if tally.prompt == 0 {
            let line = self.cost.seconds(streams + drafts, context).max(1e-6);
            shapes.observe(streams, depth, elapsed.as_secs_f64() / line);
        }
        let plain = self.even_seconds(streams, 0, context);
        let expected = self.even_seconds(streams, depth, context);
        // The waste cap must hold when the estimates are wrong, so drafts pay what the clock says.
        let is_timed = drafts > 0 && tally.prompt == 0;
        let seconds = if is_timed { elapsed.as_secs_f64().min(PAUSE * expected) } else { expected };
        (plain, (seconds - plain).max(0.0))
    }
}

/// What a token is worth to a stream: more, the further it has fallen behind the others.
fn weight(stream: &Stream, policy: &Policy) -> f32 {
    if stream.is_private() { 1.0 } else { stream.pace.lag().powf(policy.fairness).clamp(0.25, 4.0) }
}

fn add_trunk(plan: &mut Plan, stream: &Stream, tokens: usize) {
    plan.parts.push(Part {
        stream: stream.id,
        sampling: stream.request.sampling,
        room: stream.room_for_drafts(),
    });
    plan.batch.push(Segment {
        slot: stream.slot.expect("only admitted streams are planned"),
        cached: stream.cached,
        trunk: stream.unread()[..tokens].to_vec(),
        branches: Vec::new(),
        samples: tokens == stream.unread().len(),
    });
}

/// The guesses that follow the trunk, or that follow an admitted candidate at its index.
fn offspring(
    stream: &Stream,
    segment: usize,
    weight: f32,
    after: Option<(&Candidate, usize)>,
) -> impl Iterator<Item = Candidate> {
    let tree = stream.drafts.tree();
    let (node, chance, depth) =
        after.map_or((NodeId::ROOT, 1.0, 1), |(it, _)| (it.node, it.chance, it.depth + 1));
    let parent = after.map(|(_, index)| index);
    tree.children(node).filter(move |_| depth <= stream.room_for_drafts()).map(
        move |(node, token)| {
            let branch = Branch { token, parent };
            Candidate { chance: chance * tree[node].chance, weight, segment, node, depth, branch }
        },
    )
}

impl Candidate {
    fn value(&self) -> f32 {
        self.chance * self.weight
    }
}

impl Ord for Candidate {
    fn cmp(&self, other: &Self) -> Ordering {
        self.value().total_cmp(&other.value())
    }
}

impl PartialOrd for Candidate {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Candidate {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Candidate {}
