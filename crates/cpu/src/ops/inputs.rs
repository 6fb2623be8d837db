//! Activations that have been rounded to 8 bits, in the form that a model's matrices multiply.

use super::grid::{Grid, MANY_CELLS};
use crate::Backend;
use crate::kernels::rotation::{self, BLOCK_GROUPS, Rounded, Spacing};
use crate::kernels::{Floats, InstructionSet, Quants, elementwise};

/// The tokens of one block that a thread rounds at a time.
const JOB_TOKENS: usize = 16;

/// The inputs of a product. A model uses only one of the two grids.
#[derive(Default)]
pub struct Inputs {
    /// For GGUF's formats.
    pub(super) groups: Grid<Quants>,
    /// For rotated weights. It has a cell for each block, instead of each group.
    pub(super) blocks: Grid<Rounded>,
}

/// The cells of a few neighbouring tokens: a run of them for each group or block.
pub(super) enum TokenRun<'a> {
    Groups(Vec<&'a mut [Quants]>),
    Blocks(Vec<&'a mut [Rounded]>),
}

/// A part of the work of rounding a grid.
pub(super) enum Rounding<'a> {
    Groups(&'a [Floats], &'a mut [Quants]),
    /// Some tokens of one block.
    Blocks(&'a [Floats], &'a mut [Rounded], Spacing),
}

impl Inputs {
    /// How many tokens it has.
    pub fn tokens(&self) -> usize {
        self.groups.tokens().max(self.blocks.tokens())
    }

    /// Becomes a copy of some `tokens` of `all`.
    pub(super) fn select(&mut self, all: &Self, tokens: &[usize]) {
        self.groups.select(&all.groups, tokens);
        self.blocks.select(&all.blocks, tokens);
    }

    /// Drops all but some `tokens`, which ascend.
    pub fn keep(&mut self, tokens: &[usize]) {
        self.groups.keep(tokens);
        self.blocks.keep(tokens);
    }

    /// Takes a new shape, and lends out its cells in runs of `each` tokens.
    pub(super) fn token_runs(
        &mut self,
        backend: &Backend,
        groups: usize,
        tokens: usize,
        each: usize,
    ) -> Vec<TokenRun<'_>> {
        if backend.is_rotated {
            self.blocks.reshape(groups.div_ceil(BLOCK_GROUPS), tokens);
            self.blocks.token_runs(each).into_iter().map(TokenRun::Blocks).collect()
        } else {
            self.groups.reshape(groups, tokens);
            self.groups.token_runs(each).into_iter().map(TokenRun::Groups).collect()
        }
    }

    /// Becomes `values`, rounded.
    pub fn round(&mut self, backend: &Backend, values: &Grid<Floats>) {
        let (cells, mut jobs) = (values.cells(0..values.groups()), Vec::new());
        self.plan_rounding(backend, cells, values.tokens(), &mut jobs);
        Rounding::run(backend, cells.len() >= MANY_CELLS, &mut jobs);
    }

    /// Becomes `rows`, rotated and rounded. Each token has a row of this many `groups`.
    pub(super) fn rotate_rows(&mut self, backend: &Backend, rows: &[Floats], groups: usize) {
        self.blocks.reshape(groups.div_ceil(BLOCK_GROUPS), rows.len() / groups);
        let (runs, mut jobs) = (self.blocks.token_runs(JOB_TOKENS), Vec::new());
        for (rows, run) in rows.chunks(JOB_TOKENS * groups).zip(runs) {
            jobs.extend((0..).step_by(BLOCK_GROUPS).zip(run).map(|(first, cells)| {
                let own = BLOCK_GROUPS.min(groups - first);
                let spacing = Spacing { groups: own, next_group: 1, next_token: groups };
                Rounding::Blocks(&rows[first..], cells, spacing)
            }));
        }
        Rounding::run(backend, rows.len() >= MANY_CELLS, &mut jobs);
    }

    /// Adds the `jobs` that make it `values`, which are the cells of a grid of so many `tokens`.
    pub(super) fn plan_rounding<'a>(
        &'a mut self,
        backend: &Backend,
        values: &'a [Floats],
        tokens: usize,
        jobs: &mut Vec<Rounding<'a>>,
    ) {
        let (groups, size) = (values.len() / tokens, BLOCK_GROUPS * JOB_TOKENS);
        if !backend.is_rotated {
            let parts =
                values.chunks(size).zip(self.groups.reshape(groups, tokens).chunks_mut(size));
            return jobs.extend(parts.map(|(values, cells)| Rounding::Groups(values, cells)));
        }
        let blocks = self.blocks.reshape(groups.div_ceil(BLOCK_GROUPS), tokens).chunks_mut(tokens);
        for (cells, values) in blocks.zip(values.chunks(BLOCK_GROUPS * tokens)) {
            let spacing = Spacing::of_grid(values, tokens);
            let runs = (0..).step_by(JOB_TOKENS).zip(cells.chunks_mut(JOB_TOKENS));
            jobs.extend(
                runs.map(|(first, cells)| Rounding::Blocks(&values[first..], cells, spacing)),
            );
        }
    }
}

impl Rounding<'_> {
    /// Runs `jobs` as one step, which is shared if it `is_large`.
    pub(super) fn run(backend: &Backend, is_large: bool, jobs: &mut [Self]) {
        let set = backend.instructions;
        backend.threads.for_each_chunk_if(is_large, jobs, 1, |_, job| match &mut job[0] {
            Self::Groups(values, cells) => elementwise::quantize(set, values, &mut **cells),
            Self::Blocks(values, cells, spacing) => {
                rotation::round_spaced(set, values, cells, *spacing)
            }
        });
    }
}

impl TokenRun<'_> {
    /// Rounds all the `values` of the run's `index`th token.
    pub(super) fn round(&mut self, set: InstructionSet, index: usize, values: &[Floats]) {
        match self {
            Self::Groups(runs) => {
                elementwise::quantize(set, values, runs.iter_mut().map(|run| &mut run[index]));
            }
            Self::Blocks(runs) => {
                for (run, values) in runs.iter_mut().zip(values.chunks(BLOCK_GROUPS)) {
                    rotation::round(set, values, &mut run[index..=index], 1);
                }
            }
        }
    }
}
