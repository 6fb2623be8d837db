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
use super::inputs::{Inputs, Rounding};
use super::mixture::{Expert, Mixture};
use super::router::Routing;
use crate::Backend;
use crate::kernels::{Floats, elementwise, even_ranges, prefetch};

/// A step has about this many jobs for each thread, so that the threads end together.
const JOBS_PER_THREAD: usize = 32;
/// Reading a strip takes about as long as multiplying this many tokens by it.
const STRIP_TOKENS: usize = 6;

/// Gives each layer that any model runs a number of its own.
static RUNS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// The inputs that this thread gathered last, with the numbers of their run and their expert. A thread's
    /// next job is usually of the same expert. Gathering them where they are used needs no step of its own.
    static GATHERED: RefCell<(Option<(u64, usize)>, Inputs)> = RefCell::default();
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
    /// Each expert's `hidden`, rounded.
    rounded: Vec<Inputs>,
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
        let ExpertOutputs { routing, rows, hidden, products, rounded } = outputs;
        routing.route(backend, self, norm, residual);
        rows.assign(self, routing);

        let Expert { gate, down, .. } = &self.experts[0];
        let run = RUNS.fetch_add(1, Relaxed);
        rows.for_each_strip(backend, gate.strips, hidden, |expert, strip, cells| {
            GATHERED.with_borrow_mut(|(owner, gathered)| {
                if owner.replace((run, expert)) != Some((run, expert)) {
                    gathered.select(inputs, &rows.tokens[rows.of_experts[expert].clone()]);
                }
                let Expert { gate, up, biases, .. } = &self.experts[expert];
                let biases = biases.as_ref().map(|[gate, up, _]| [&gate[strip], &up[strip]]);
                backend.gate_strip([gate, up], biases, self.activation, strip, gathered, cells);
            });
        });

        rounded.resize_with(self.experts.len(), Inputs::default);
        let mut jobs = Vec::new();
        for (rounded, own) in rounded.iter_mut().zip(&rows.of_experts).filter(|it| !it.1.is_empty())
        {
            rounded.plan_rounding(backend, grid(hidden, gate.strips, own), own.len(), &mut jobs);
        }
        Rounding::run(backend, true, &mut jobs);

        rows.for_each_strip(backend, down.strips, products, |expert, strip, cells| {
            let Expert { down, biases, .. } = &self.experts[expert];
            backend.multiply_strip(down, strip, &rounded[expert], cells);
            if let Some([.., down]) = biases {
                elementwise::add(backend.instructions, std::iter::repeat(&down[strip]), cells);
            }
        });
    }

    /// Adds the `outputs` of a token's experts to its `row` of the residual stream.
    pub fn add(
        &self,
        backend: &Backend,
        outputs: &ExpertOutputs,
        token: usize,
        row: &mut [Floats],
    ) {
        let ExpertOutputs { routing: Routing { choices, .. }, rows, products, .. } = outputs;
        let groups = row.len();
        let cells = |index: usize| {
            let own = &rows.of_experts[choices[index].expert];
            let first = rows.of_choices[index] - own.start;
            grid(products, groups, own)[first..].iter().step_by(own.len())
        };
        for (index, choice) in
            choices.iter().enumerate().skip(token * self.active).take(self.active)
        {
            // Other cores wrote the cells, which lie far apart. This thread usually has the next token too.
            let mut upcoming = cells((index + 1).min(choices.len() - 1));
            let terms = cells(index).inspect(|_| upcoming.next().into_iter().for_each(prefetch));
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

    /// Fills every expert's grid of `cells` in one step. `work` gets an expert's number and a strip's.
    fn for_each_strip(
        &self,
        backend: &Backend,
        strips: usize,
        cells: &mut Vec<Floats>,
        work: impl Fn(usize, usize, &mut [Floats]) + Sync,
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
        backend.threads.for_each_chunk(&mut jobs, 1, |_, job| {
            let (expert, first, ref mut cells) = job[0];
            let strips = (first..).zip(cells.chunks_mut(self.of_experts[expert].len()));
            strips.for_each(|(strip, cells)| work(expert, strip, cells));
        });
    }
}
