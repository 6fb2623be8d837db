//! The feed-forward step of a mixture of experts.
//!
//! A token's experts and their weights depend on that token alone. Each expert then runs once, on all
//! the tokens that chose it, and a token adds up its experts' outputs in the order of their numbers.
//! So the other tokens of a pass cannot change a bit of its result.

use super::Norm;
use super::grid::Grid;
use super::inputs::Inputs;
use crate::kernels::{Floats, elementwise};
use crate::{Activation, Backend, Matrix, job_memory};

/// Many small feed-forward networks, of which a router chooses a few for each token.
pub struct Mixture {
    /// For each 32 experts, their weights for each column.
    pub router: Vec<Vec<Floats>>,
    /// Added to the router's score of each expert.
    pub router_biases: Option<Vec<f32>>,
    /// Multiplies the weight of each expert's output, after the softmax.
    pub scales: Option<Vec<f32>>,
    /// The networks, in the order of their numbers.
    pub experts: Vec<Expert>,
    /// How many of them serve each token.
    pub active: usize,
    /// What each applies to its gate.
    pub activation: Activation,
}

/// A gated feed-forward network.
pub struct Expert {
    /// Makes what the activation is applied to.
    pub gate: Matrix,
    /// Makes what that is multiplied by.
    pub up: Matrix,
    /// Makes the output.
    pub down: Matrix,
    /// Added to the products of those three.
    pub biases: Option<[Vec<Floats>; 3]>,
}

impl Mixture {
    /// Runs each token's experts on its `inputs`. The router reads its row of `residual`, normalized by `norm`.
    pub fn run(
        &self,
        backend: &Backend,
        norm: &Norm,
        residual: &[Floats],
        inputs: &Inputs,
    ) -> ExpertOutputs {
        run(backend, self, route(backend, self, norm, residual), inputs)
    }
}

/// A token's experts, with the weight that it gives to the output of each.
type Choice = Vec<(usize, f32)>;

/// What a layer's experts have computed.
pub struct ExpertOutputs {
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
fn route(backend: &Backend, mixture: &Mixture, norm: &Norm, residual: &[Floats]) -> Vec<Choice> {
    let (tokens, strips) = (residual.len() / norm.weights.len(), mixture.router.len());
    let mut scores = vec![Floats::default(); tokens * strips];
    backend.threads.for_each_chunk(&mut scores, 1, |index, scores| {
        job_memory::lend(|memory| {
            let input = memory.alloc_slice_copy(
                &residual[index / strips * norm.weights.len()..][..norm.weights.len()],
            );
            backend.normalize(input, norm);
            let (set, columns) = (backend.instructions, &mixture.router[index % strips]);
            scores[0] = elementwise::multiply_floats(set, columns, bytemuck::cast_slice(input));
        });
    });
    let mut choices = vec![Vec::new(); tokens];
    backend.threads.for_each_chunk(&mut choices, 1, |token, choice| {
        let scores: &[f32] = bytemuck::cast_slice(&scores[token * strips..]);
        let score = |expert: usize| match &mixture.router_biases {
            Some(biases) => scores[expert] + biases[expert],
            None => scores[expert],
        };
        choice[0] = choose((0..mixture.experts.len()).map(score), mixture.active);
        if let Some(scales) = &mixture.scales {
            choice[0].iter_mut().for_each(|(expert, weight)| *weight *= scales[*expert]);
        }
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
fn run(
    backend: &Backend,
    mixture: &Mixture,
    choices: Vec<Choice>,
    inputs: &Inputs,
) -> ExpertOutputs {
    let share = |expert| Share { expert, ..Share::default() };
    let mut shares = Vec::from_iter((0..mixture.experts.len()).map(share));
    for (token, choice) in choices.iter().enumerate() {
        choice.iter().for_each(|&(expert, _)| shares[expert].tokens.push(token));
    }
    shares.retain(|share| !share.tokens.is_empty());

    let Expert { gate, down, .. } = &mixture.experts[0];
    backend.threads.for_each_chunk(&mut shares, 1, |_, job| {
        job[0].inputs = inputs.select(job[0].tokens.iter().copied());
        job[0].products.reshape(gate.strips, job[0].tokens.len());
    });
    for_each_strip(backend, mixture, &mut shares, |expert, strip, inputs, cells| {
        let matrices = [&expert.gate, &expert.up];
        let biases = expert.biases.as_ref().map(|[gate, up, _]| [&gate[strip], &up[strip]]);
        backend.gate_strip(matrices, biases, mixture.activation, strip, inputs, cells);
    });
    backend.threads.for_each_chunk(&mut shares, 1, |_, job| {
        job[0].inputs.round(backend, &job[0].products);
        job[0].products.reshape(down.strips, job[0].tokens.len());
    });
    for_each_strip(backend, mixture, &mut shares, |expert, strip, inputs, cells| {
        backend.multiply_strip(&expert.down, strip, inputs, cells);
        if let Some([.., down]) = &expert.biases {
            elementwise::add(backend.instructions, std::iter::repeat(&down[strip]), cells);
        }
    });
    ExpertOutputs { choices, shares }
}

/// Fills the products of all the `shares` in one step, with a job for each strip.
fn for_each_strip(
    backend: &Backend,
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
    backend.threads.for_each_chunk(&mut jobs, 1, |_, job| {
        let (expert, strip, inputs, cells) = &mut job[0];
        work(expert, *strip, inputs, cells);
    });
}

impl ExpertOutputs {
    /// Adds the outputs of a token's experts to its `row` of the residual stream.
    pub fn add(&self, backend: &Backend, token: usize, row: &mut [Floats]) {
        for &(expert, weight) in &self.choices[token] {
            let share = &self.shares[self.shares.partition_point(|it| it.expert < expert)];
            let terms = share.products.token(share.tokens.partition_point(|&it| it < token));
            elementwise::add_weighted(backend.instructions, terms, weight, row);
        }
    }
}
