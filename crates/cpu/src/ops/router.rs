//! Chooses each token's experts, and the weight that it gives to the output of each. These depend on that
//! token alone.

use super::Norm;
use super::mixture::Mixture;
use crate::kernels::{Floats, elementwise};
use crate::{Backend, job_memory};

/// A job scores this many tokens with one strip of the router, which it so reads less often.
const JOB_TOKENS: usize = 6;
/// One thread chooses for this many tokens sooner than it could share that work.
const FEW_TOKENS: usize = 8;

/// One of a token's experts.
#[derive(Clone, Copy, Default)]
pub(super) struct Choice {
    pub(super) expert: usize,
    pub(super) weight: f32,
}

/// What a router has made of a micro-batch.
#[derive(Default)]
pub(super) struct Routing {
    /// For each strip of the router, the scores of each job's tokens.
    scores: Vec<[Floats; JOB_TOKENS]>,
    /// Each token's in turn, in the order of the experts' numbers.
    pub(super) choices: Vec<Choice>,
}

impl Routing {
    /// Chooses each token's experts, from the residual stream normalized by `norm`.
    pub(super) fn route(
        &mut self,
        backend: &Backend,
        mixture: &Mixture,
        norm: &Norm,
        residual: &[Floats],
    ) {
        let (Self { scores, choices }, groups) = (self, norm.weights.len());
        let tokens = residual.len() / groups;
        let runs = tokens.div_ceil(JOB_TOKENS);
        scores.resize(mixture.router.len() * runs, Default::default());
        backend.threads.for_each_chunk(scores, 1, |job, scores| {
            let rows = residual.chunks(JOB_TOKENS * groups).nth(job % runs);
            job_memory::lend(|memory| {
                let rows = memory.alloc_slice_copy(rows.expect("each run has tokens"));
                rows.chunks_mut(groups).for_each(|row| backend.normalize(row, norm));
                let (set, columns) = (backend.instructions, &mixture.router[job / runs]);
                elementwise::multiply_floats(set, columns, rows, &mut scores[0]);
            });
        });
        choices.resize(tokens * mixture.active, Choice::default());
        let is_large = tokens > FEW_TOKENS;
        backend.threads.for_each_chunk_if(is_large, choices, mixture.active, |token, chosen| {
            let strips = scores[token / JOB_TOKENS..].iter().step_by(runs);
            let scores = strips.flat_map(|run| run[token % JOB_TOKENS].0);
            let biased = |(expert, score): (usize, f32)| {
                mixture.router_biases.as_ref().map_or(score, |biases| score + biases[expert])
            };
            choose(scores.take(mixture.experts.len()).enumerate().map(biased), chosen);
            if let Some(scales) = &mixture.scales {
                chosen.iter_mut().for_each(|it| it.weight *= scales[it.expert]);
            }
            chosen.sort_unstable_by_key(|it| it.expert);
        });
    }
}

/// Fills `chosen` with the experts that have the best scores, and the softmax of those scores. A tie goes
/// to the expert with the lower number.
fn choose(scores: impl Iterator<Item = f32>, chosen: &mut [Choice]) {
    for (expert, score) in scores.enumerate() {
        // A positive NaN sorts above every number, so it is chosen, and reaches the logits.
        let weight = if score.is_nan() { score.abs() } else { score };
        let (earlier, mut place) = (expert.min(chosen.len()), expert.min(chosen.len()));
        while place > 0 && chosen[place - 1].weight.total_cmp(&weight).is_lt() {
            place -= 1;
        }
        if place < chosen.len() {
            chosen.copy_within(place..earlier.min(chosen.len() - 1), place + 1);
            chosen[place] = Choice { expert, weight };
        }
    }
    let best = chosen[0].weight;
    chosen.iter_mut().for_each(|it| it.weight = libm::expf(it.weight - best));
    let total: f32 = chosen.iter().map(|it| it.weight).sum();
    chosen.iter_mut().for_each(|it| it.weight /= total);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_best_scores_are_chosen_and_a_tie_goes_to_the_lower_number() {
        let experts = |scores: &[f32]| {
            let mut chosen = [Choice::default(); 3];
            choose(scores.iter().copied(), &mut chosen);
            chosen.map(|it| it.expert)
        };
        assert_eq!(experts(&[1.0, 3.0, 1.0, 1.0, 2.0, 0.0]), [1, 4, 0]);
        assert_eq!(experts(&[-3.0, -2.0, -1.0]), [2, 1, 0]);
        assert_eq!(experts(&[5.0, 5.0, 5.0, 5.0, -f32::NAN]), [4, 0, 1]);
    }
}
