//! A pass is a budget: which guesses, of all streams, are worth the time that they add to it.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

use model::{Branch, Segment, Token};

use super::cost::PassCost;
use super::waste::WasteCap;
use super::{Part, Plan, Tally, prompts};
use crate::Policy;
use crate::stream::Stream;
use crate::tree::NodeId;

#[derive(Debug, Default)]
pub(crate) struct Planner {
    cost: PassCost,
    waste: WasteCap,
    /// A running mean of the passes' length, in seconds.
    usual_pass: f64,
}

/// A guess whose parent is in the pass.
struct Candidate {
    /// The chance that it and all its ancestors are right: the tokens that it is expected to add.
    chance: f32,
    segment: usize,
    node: NodeId,
    depth: usize,
    branch: Branch,
}

impl Planner {
    pub(crate) fn usual_pass(&self) -> Duration {
        Duration::from_secs_f64(self.usual_pass)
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
        self.add_drafts(&mut plan, &decoders);
        for (stream, tokens) in prompts::share(readers, policy.prompt_tokens, now) {
            add_trunk(&mut plan, stream, tokens);
        }
        plan.expected =
            Duration::from_secs_f64(self.cost.seconds(plan.tokens(), plan.context_tokens()));
        plan
    }

    /// Admits guesses, likeliest first, while each raises the expected tokens per second.
    ///
    /// Prompts are left out of that rate. They cost the same for each reply however fast it goes.
    fn add_drafts(&self, plan: &mut Plan, streams: &[&Stream]) {
        let Some(token_seconds) = self.cost.token_seconds() else { return };
        let mut seconds = self.cost.seconds(plan.tokens(), plan.context_tokens());
        let mut expected_tokens = streams.len() as f64;
        let limit = seconds + self.waste.allowance();
        let mut candidates = BinaryHeap::new();
        for (segment, stream) in streams.iter().enumerate() {
            candidates.extend(offspring(stream, segment, None));
        }
        while let Some(best) = candidates.pop() {
            let pays = f64::from(best.chance) * seconds > expected_tokens * token_seconds;
            if !pays || seconds + token_seconds > limit {
                break;
            }
            seconds += token_seconds;
            expected_tokens += f64::from(best.chance);
            let branches = &mut plan.batch[best.segment].branches;
            candidates.extend(offspring(
                streams[best.segment],
                best.segment,
                Some((&best, branches.len())),
            ));
            branches.push(best.branch);
        }
    }

    /// Learns from a pass that took `elapsed`.
    pub(crate) fn settle(&mut self, tally: &Tally, elapsed: Duration) {
        let drafts = tally.draft_accepted + tally.draft_rejected;
        let tokens = tally.prompt + tally.decode + drafts;
        self.cost.observe(tokens, tally.context, elapsed.as_secs_f64());
        self.usual_pass += 0.05 * (self.cost.seconds(tokens, tally.context) - self.usual_pass);
        let plain = self.cost.seconds(tally.decode, tally.context);
        let spent = drafts as f64 * self.cost.token_seconds().unwrap_or(0.0);
        let saved = tally.draft_accepted as f64 * plain / tally.decode.max(1) as f64;
        self.waste.settle(plain, spent, saved);
    }
}

fn add_trunk(plan: &mut Plan, stream: &Stream, tokens: usize) {
    plan.parts.push(Part { stream: stream.id, sampling: stream.request.sampling });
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
    after: Option<(&Candidate, usize)>,
) -> impl Iterator<Item = Candidate> {
    let tree = stream.drafts.tree();
    let (node, chance, depth) =
        after.map_or((NodeId::ROOT, 1.0, 1), |(it, _)| (it.node, it.chance, it.depth + 1));
    let parent = after.map(|(_, index)| index);
    let fits_reservation = stream.text.len() + depth < stream.reservation();
    let usable = move |&(child, _): &(NodeId, Token)| fits_reservation && !tree[child].in_shadow;
    tree.children(node).filter(usable).map(move |(node, token)| {
        let branch = Branch { token, parent };
        Candidate { chance: chance * tree[node].chance, segment, node, depth, branch }
    })
}

impl Ord for Candidate {
    fn cmp(&self, other: &Self) -> Ordering {
        self.chance.total_cmp(&other.chance)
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
