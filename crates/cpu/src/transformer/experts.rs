//! The feed-forward step of a mixture of experts.
//!
//! A token's experts and their weights depend on that token alone. Each expert then runs once, on all
//! the tokens that chose it, and a token adds up its experts' outputs in the order of their numbers.
//! So the other tokens of a pass cannot change a bit of its result.

use super::grid::Grid;
use super::inputs::Inputs;
use super::ops::Ops;
use crate::job_memory;
use crate::kernels::{Floats, elementwise};
use crate::weights::{Expert, Mixture};

/// A token's experts, with the weight that it gives to the output of each.
type Choice = Vec<(usize, f32)>;

/// What a layer's experts have computed.
pub(super) struct Outputs {
    /// One for each token, with its experts in the order of their numbers.
    choices: Vec<Choice>,
    /// One for each expert that some token chose, in the order of their numbers.
    shares: Vec<Share>,
}

/// One expert's share of a micro-batch.
#[derive(Default)]
struct Share {
    expert: usize,
    /// The tokens that chose it, in ascending order.
    tokens: Vec<usize>,
    inputs: Inputs,
    products: Grid<Floats>,
}

/// Chooses each token's experts, from the residual stream normalized by `norm`.
pub(super) fn route(
    ops: Ops,
    mixture: &Mixture,
    norm: &[Floats],
    residual: &[Floats],
) -> Vec<Choice> {
    let (tokens, strips) = (residual.len() / norm.len(), mixture.router.len());
    let mut scores = vec![Floats::default(); tokens * strips];
    ops.0.threads.for_each_chunk(&mut scores, 1, |index, scores| {
        job_memory::lend(|memory| {
            let input =
                memory.alloc_slice_copy(&residual[index / strips * norm.len()..][..norm.len()]);
            ops.normalize(input, norm);
            let (set, columns) = (ops.0.instructions, &mixture.router[index % strips]);
            scores[0] = elementwise::multiply_floats(set, columns, bytemuck::cast_slice(input));
        });
    });
    let mut choices = vec![Vec::new(); tokens];
    ops.0.threads.for_each_chunk(&mut choices, 1, |token, choice| {
        let scores =
            scores[token * strips..].iter().flat_map(|it| it.0).take(mixture.experts.len());
        choice[0] = choose(scores, mixture.active);
        choice[0].sort_unstable_by_key(|&(expert, _)| expert);
    });
    choices
}

/// The `active` experts with the best scores, and the softmax of those scores. A tie goes to the
/// expert with the lower number.
fn choose(scores: impl Iterator<Item = f32>, active: usize) -> Choice {
    // A positive NaN sorts above every number, so it is chosen, and reaches the logits.
    let scores = scores.map(|score| if score.is_nan() { score.abs() } else { score });
    let best_first = |left: &(usize, f32), right: &(usize, f32)| {
        right.1.total_cmp(&left.1).then(left.0.cmp(&right.0))
    };
    let mut chosen: Vec<_> = scores.enumerate().collect();
    chosen.select_nth_unstable_by(active - 1, best_first);
    chosen.truncate(active);
    chosen.sort_unstable_by(best_first);

    let best = chosen[0].1;
    chosen.iter_mut().for_each(|(_, score)| *score = libm::expf(*score - best));
    let total: f32 = chosen.iter().map(|&(_, weight)| weight).sum();
    chosen.iter_mut().for_each(|(_, weight)| *weight /= total);
    chosen
}

/// Runs each expert on the `inputs` of the tokens that chose it.
pub(super) fn run(ops: Ops, mixture: &Mixture, choices: Vec<Choice>, inputs: &Inputs) -> Outputs {
    let share = |expert| Share { expert, ..Share::default() };
    let mut shares = Vec::from_iter((0..mixture.experts.len()).map(share));
    for (token, choice) in choices.iter().enumerate() {
        choice.iter().for_each(|&(expert, _)| shares[expert].tokens.push(token));
    }
    shares.retain(|share| !share.tokens.is_empty());

    let Expert { gate, down, .. } = &mixture.experts[0];
    ops.0.threads.for_each_chunk(&mut shares, 1, |_, job| {
        job[0].inputs = inputs.select(job[0].tokens.iter().copied());
        job[0].products.reshape(gate.strips, job[0].tokens.len());
    });
    for_each_strip(ops, mixture, &mut shares, |expert, strip, inputs, cells| {
        ops.gate_strip([&expert.gate, &expert.up], strip, inputs, cells);
    });
    ops.0.threads.for_each_chunk(&mut shares, 1, |_, job| {
        job[0].inputs.round(ops.0, &job[0].products);
        job[0].products.reshape(down.strips, job[0].tokens.len());
    });
    for_each_strip(ops, mixture, &mut shares, |expert, strip, inputs, cells| {
        ops.multiply_strip(&expert.down, strip, inputs, cells);
    });
    Outputs { choices, shares }
}

/// Fills the products of all the `shares` in one step, with a job for each strip.
fn for_each_strip(
    ops: Ops,
    mixture: &Mixture,
    shares: &mut [Share],
    work: impl Fn(&Expert, usize, &Inputs, &mut [Floats]) + Sync,
) {
    let mut jobs = Vec::new();
    for Share { expert, tokens, inputs, products } in shares {
        let strips = products.cells_mut().chunks_mut(tokens.len()).enumerate();
        let (expert, inputs) = (&mixture.experts[*expert], &*inputs);
        jobs.extend(strips.map(|(strip, cells)| (expert, strip, inputs, cells)));
    }
    ops.0.threads.for_each_chunk(&mut jobs, 1, |_, job| {
        let (expert, strip, inputs, cells) = &mut job[0];
        work(expert, *strip, inputs, cells);
    });
}

impl Outputs {
    /// Adds the outputs of a token's experts to its `row` of the residual stream.
    pub(super) fn add(&self, ops: Ops, token: usize, row: &mut [Floats]) {
        for &(expert, weight) in &self.choices[token] {
            let share = &self.shares[self.shares.partition_point(|it| it.expert < expert)];
            let terms = share.products.token(share.tokens.partition_point(|&it| it < token));
            elementwise::add_weighted(ops.0.instructions, terms, weight, row);
        }
    }
}
