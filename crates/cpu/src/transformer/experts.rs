//! The feed-forward step of a mixture of experts.
//!
//! A token's experts and their weights depend on that token alone. Each expert then runs once, on all
//! the tokens that chose it, and a token adds up its experts' outputs in the order of their numbers.
//! So the other tokens of a pass cannot change a bit of its result.

use super::grid::Grid;
use super::inputs::Inputs;
use super::ops::Ops;
use crate::kernels::{Floats, elementwise};
use crate::weights::Mixture;

/// A token's experts, with the weight that it gives to the output of each.
type Choice = Vec<(usize, f32)>;

/// What a layer's experts have computed.
pub(super) struct Outputs {
    /// One for each token, with its experts in the order of their numbers.
    choices: Vec<Choice>,
    /// For each expert, the tokens that chose it, in ascending order, and its products for them.
    experts: Vec<(Vec<usize>, Grid<Floats>)>,
}

/// Chooses each token's experts, from the residual stream normalized by `norm`.
pub(super) fn route(
    ops: Ops,
    mixture: &Mixture,
    norm: &[Floats],
    residual: &[Floats],
) -> Vec<Choice> {
    let mut choices = vec![Vec::new(); residual.len() / norm.len()];
    ops.0.threads.for_each_chunk(&mut choices, 1, |token, choice| {
        let input = ops.normalize(&residual[token * norm.len()..][..norm.len()], norm);
        let mut scores = vec![Floats::default(); mixture.router.len()];
        ops.0.threads.for_each_chunk(&mut scores, 1, |strip, scores| {
            let (set, columns) = (ops.0.instructions, &mixture.router[strip]);
            scores[0] = elementwise::multiply_floats(set, columns, bytemuck::cast_slice(&input));
        });
        let scores = scores.iter().flat_map(|scores| scores.0).take(mixture.experts.len());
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
    let mut experts = Vec::from_iter(mixture.experts.iter().map(|_| (Vec::new(), Grid::default())));
    for (token, choice) in choices.iter().enumerate() {
        choice.iter().for_each(|&(expert, _)| experts[expert].0.push(token));
    }
    let used = mixture.experts.iter().zip(&mut experts).filter(|(_, it)| !it.0.is_empty());
    // A thread usually runs a whole expert. When few are left, idle threads take parts of them.
    ops.0.threads.for_each_chunk(&mut Vec::from_iter(used), 1, |_, job| {
        let (expert, (tokens, products)) = &mut job[0];
        let mut inputs = inputs.select(tokens.iter().copied());
        ops.gate([&expert.gate, &expert.up], &mut inputs, &mut Grid::default());
        ops.multiply(std::slice::from_ref(&expert.down), &inputs, products);
    });
    Outputs { choices, experts }
}

impl Outputs {
    /// Adds the outputs of a token's experts to its `row` of the residual stream.
    pub(super) fn add(&self, ops: Ops, token: usize, row: &mut [Floats]) {
        for &(expert, weight) in &self.choices[token] {
            let (tokens, products) = &self.experts[expert];
            let terms = products.token(tokens.partition_point(|&other| other < token));
            elementwise::add_weighted(ops.0.instructions, terms, weight, row);
        }
    }
}
