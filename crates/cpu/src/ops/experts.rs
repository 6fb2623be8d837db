//! The feed-forward step of a mixture of experts.
//!
//! A token's experts and their weights depend on that token alone. Each expert then runs once, on all
//! the tokens that chose it, and a token adds up its experts' outputs in the order of their numbers.
//! So the other tokens of a pass cannot change a bit of its result.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::Norm;
use super::inputs::Inputs;
use super::router::Routing;
use crate::kernels::{Floats, elementwise, even_ranges};
use crate::{Activation, Backend, Matrix};

/// A step has about this many jobs for each thread, so that the threads end together.
const JOBS_PER_THREAD: usize = 32;
/// Reading a strip takes about as long as multiplying this many tokens by it.
const STRIP_TOKENS: usize = 6;

/// Gives each step of any model a number of its own.
static STEPS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// The inputs that this thread made last, with the numbers of their step and their expert. A thread's
    /// next job is usually of the same expert. Making them where they are used needs no step of its own.
    static INPUTS: RefCell<(Option<(u64, usize)>, Inputs)> = RefCell::default();
}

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

/// What a layer's experts have computed. Its memory serves every layer in turn.
///
/// A *row* is one token's turn with one expert. Each expert's rows are together, in the order of the tokens.
#[derive(Default)]
pub struct ExpertOutputs {
    routing: Routing,
    rows: Rows,
    /// For each expert, a [grid](crate::Grid) with a token for each of its rows.
    hidden: Vec<Floats>,
    products: Vec<Floats>,
}

#[derive(Default)]
struct Rows {
    /// Those of each expert.
    of_experts: Vec<Range<usize>>,
    /// The token of each.
    tokens: Vec<usize>,
    /// That of each of the router's choices.
    of_choices: Vec<usize>,
}

impl Mixture {
    /// Runs each token's experts on its `inputs`. The router reads its row of `residual`, normalized by `norm`.
    pub fn run(
        &self,
        backend: &Backend,
        norm: &Norm,
        residual: &[Floats],
        inputs: &Inputs,
        outputs: &mut ExpertOutputs,
    ) {
        let ExpertOutputs { routing, rows, hidden, products } = outputs;
        routing.route(backend, self, norm, residual);
        rows.assign(self, routing);

        let Expert { gate, down, .. } = &self.experts[0];
        let select = |own: Range<usize>, made: &mut Inputs| made.select(inputs, &rows.tokens[own]);
        rows.for_each_strip(
            backend,
            gate.strips,
            hidden,
            select,
            |expert, strip, inputs, cells| {
                let Expert { gate, up, biases, .. } = &self.experts[expert];
                let biases = biases.as_ref().map(|[gate, up, _]| [&gate[strip], &up[strip]]);
                backend.gate_strip([gate, up], biases, self.activation, strip, inputs, cells);
            },
        );
        let round = |own: Range<usize>, made: &mut Inputs| {
            made.round_alone(backend, grid(hidden, gate.strips, &own), own.len());
        };
        rows.for_each_strip(
            backend,
            down.strips,
            products,
            round,
            |expert, strip, inputs, cells| {
                let Expert { down, biases, .. } = &self.experts[expert];
                backend.multiply_strip(down, strip, inputs, cells);
                if let Some([.., down]) = biases {
                    elementwise::add(backend.instructions, std::iter::repeat(&down[strip]), cells);
                }
            },
        );
    }

    /// Adds the `outputs` of a token's experts to its `row` of the residual stream.
    pub fn add(
        &self,
        backend: &Backend,
        outputs: &ExpertOutputs,
        token: usize,
        row: &mut [Floats],
    ) {
        let ExpertOutputs { routing, rows, products, .. } = outputs;
        for index in token * self.active..(token + 1) * self.active {
            let choice = routing.choices[index];
            let own = &rows.of_experts[choice.expert];
            let cells = &grid(products, row.len(), own)[rows.of_choices[index] - own.start..];
            let terms = cells.iter().step_by(own.len());
            elementwise::add_weighted(backend.instructions, terms, choice.weight, row);
        }
    }
}

/// The cells of the expert that has these `rows`.
fn grid<'a>(cells: &'a [Floats], groups: usize, rows: &Range<usize>) -> &'a [Floats] {
    &cells[groups * rows.start..groups * rows.end]
}

impl Rows {
    /// A counting sort of the choices by their experts.
    fn assign(&mut self, mixture: &Mixture, Routing { choices, .. }: &Routing) {
        let Self { of_experts, tokens, of_choices } = self;
        of_experts.clear();
        of_experts.resize(mixture.experts.len(), 0..0);
        choices.iter().for_each(|choice| of_experts[choice.expert].end += 1);
        let mut first = 0;
        for rows in &mut *of_experts {
            (first, *rows) = (first + rows.len(), first..first);
        }
        tokens.resize(choices.len(), 0);
        of_choices.clear();
        for (index, choice) in choices.iter().enumerate() {
            let rows = &mut of_experts[choice.expert];
            tokens[rows.end] = index / mixture.active;
            of_choices.push(rows.end);
            rows.end += 1;
        }
    }

    /// Fills every expert's grid of `cells` in one step. `work` gets an expert's number, a strip's, and the
    /// inputs that `make` has made for that expert's rows.
    fn for_each_strip(
        &self,
        backend: &Backend,
        strips: usize,
        cells: &mut Vec<Floats>,
        make: impl Fn(Range<usize>, &mut Inputs) + Sync,
        work: impl Fn(usize, usize, &Inputs, &mut [Floats]) + Sync,
    ) {
        cells.resize(cells.len().max(strips * self.tokens.len()), Floats::default());
        let chosen = self.of_experts.iter().enumerate().filter(|(_, rows)| !rows.is_empty());
        let cost = |rows: &Range<usize>| STRIP_TOKENS + rows.len();
        let total: usize = chosen.clone().map(|(_, rows)| strips * cost(rows)).sum();
        let each = total / (JOBS_PER_THREAD * backend.threads.count());
        let (mut jobs, mut cells) = (Vec::new(), &mut cells[..]);
        for (expert, rows) in chosen {
            jobs.extend(even_ranges(strips, (each / cost(rows)).max(1)).map(|strips| {
                let cells = cells.split_off_mut(..strips.len() * rows.len());
                (expert, strips.start, cells.expect("each row has cells"))
            }));
        }
        let step = STEPS.fetch_add(1, Relaxed);
        backend.threads.for_each_chunk(&mut jobs, 1, |_, job| {
            let (expert, first, ref mut cells) = job[0];
            let rows = &self.of_experts[expert];
            INPUTS.with_borrow_mut(|(made_for, inputs)| {
                if made_for.replace((step, expert)) != Some((step, expert)) {
                    make(rows.clone(), inputs);
                }
                for (strip, cells) in (first..).zip(cells.chunks_mut(rows.len())) {
                    work(expert, strip, inputs, cells);
                }
            });
        });
    }
}
