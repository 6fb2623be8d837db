//! The feed-forward step of a mixture of experts.
//!
//! A token's experts and their weights depend on that token alone. Each expert then runs once, on all
//! the tokens that chose it, and a token adds up its experts' outputs in the order of their numbers.
//! So the other tokens of a pass cannot change a bit of its result.

use super::grid::Grid;
use super::ops::{MANY_CELLS, Ops};
use crate::kernels::{Floats, GROUP, Quants, elementwise};
use crate::weights::Mixture;

/// For each expert, the tokens that chose it, and the weight that each gives to its output.
pub(super) type Shares = Vec<Vec<(usize, f32)>>;

/// Chooses each token's experts, from the residual stream normalized by `norm`.
pub(super) fn route(
    ops: Ops,
    mixture: &Mixture,
    norm: &[Floats],
    residual: &Grid<Floats>,
) -> Shares {
    let factors = ops.inverse_rms(residual, norm.len());
    let mut choices = vec![Vec::new(); residual.tokens()];
    ops.0.threads.for_each_chunk(&mut choices, 1, |token, choice| {
        let normalize = |(values, weights): (&Floats, &Floats)| {
            std::array::from_fn(|lane| values.0[lane] * factors[token] * weights.0[lane])
        };
        let input: Vec<[f32; GROUP]> = residual.token(token).zip(norm).map(normalize).collect();
        let mut scores = vec![Floats::default(); mixture.router.len()];
        ops.0.threads.for_each_chunk(&mut scores, 1, |strip, scores| {
            let (set, columns) = (ops.0.instructions, &mixture.router[strip]);
            scores[0] = elementwise::multiply_floats(set, columns, input.as_flattened());
        });
        let scores = scores.iter().flat_map(|scores| scores.0).take(mixture.experts.len());
        choice[0] = choose(scores, mixture.active);
    });

    let mut shares = vec![Vec::new(); mixture.experts.len()];
    for (token, choice) in choices.into_iter().enumerate() {
        choice.into_iter().for_each(|(expert, weight)| shares[expert].push((token, weight)));
    }
    shares
}

/// The `active` experts with the best scores, and the softmax of those scores. A tie goes to the
/// expert with the lower number.
fn choose(scores: impl Iterator<Item = f32>, active: usize) -> Vec<(usize, f32)> {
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

/// Runs the experts on their shares of `inputs`, and adds their outputs to the residual stream.
pub(super) fn run(
    ops: Ops,
    mixture: &Mixture,
    shares: &Shares,
    inputs: &Grid<Quants>,
    residual: &mut Grid<Floats>,
) {
    let used = mixture.experts.iter().zip(shares).filter(|(_, share)| !share.is_empty());
    let mut jobs: Vec<_> = used.map(|(expert, share)| (expert, share, Grid::default())).collect();
    // A thread usually runs a whole expert. When few are left, idle threads take parts of them.
    ops.0.threads.for_each_chunk(&mut jobs, 1, |_, job| {
        let (expert, share, output) = &mut job[0];
        let mut hidden = Grid::default();
        let inputs = inputs.select(share.iter().map(|&(token, _)| token));
        ops.gate([&expert.gate, &expert.up], &inputs, &mut hidden);
        ops.multiply(std::slice::from_ref(&expert.down), &hidden, output);
    });

    let tokens = residual.tokens();
    let cells = residual.cells_mut();
    let is_large = cells.len() * mixture.active >= MANY_CELLS;
    ops.0.threads.for_each_chunk_if(is_large, cells, tokens, |group, sums| {
        for (_, share, output) in &jobs {
            elementwise::add_weighted(ops.0.instructions, output.group(group), share, sums);
        }
    });
}
