//! Activations that have been rounded to 8 bits, in the form that a model's matrices multiply.

use super::grid::{Grid, MANY_CELLS};
use crate::Backend;
use crate::kernels::rotation::{self, BLOCK_GROUPS, Rounded};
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

impl Inputs {
    pub(super) fn tokens(&self) -> usize {
        self.groups.tokens().max(self.blocks.tokens())
    }

    /// Becomes a copy of some `tokens` of `all`.
    pub(super) fn select(&mut self, all: &Self, tokens: &[usize]) {
        self.groups.select(&all.groups, tokens);
        self.blocks.select(&all.blocks, tokens);
    }

    /// Becomes `values`, rounded by this thread alone. They are the cells of a grid of so many `tokens`.
    pub(super) fn round_alone(&mut self, backend: &Backend, values: &[Floats], tokens: usize) {
        let (set, groups) = (backend.instructions, values.len() / tokens);
        if !backend.is_rotated {
            return elementwise::quantize(set, values, self.groups.reshape(groups, tokens));
        }
        let blocks = self.blocks.reshape(groups.div_ceil(BLOCK_GROUPS), tokens).chunks_mut(tokens);
        for (cells, values) in blocks.zip(values.chunks(BLOCK_GROUPS * tokens)) {
            rotation::round(set, values, cells, tokens);
        }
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
        let (set, groups, tokens) = (backend.instructions, values.groups(), values.tokens());
        let is_large = groups * tokens >= MANY_CELLS;
        if !backend.is_rotated {
            let cells = self.groups.reshape(groups, tokens);
            return backend.threads.for_each_chunk_if(is_large, cells, tokens, |group, cells| {
                elementwise::quantize(set, values.group(group), cells);
            });
        }
        let blocks = self.blocks.reshape(groups.div_ceil(BLOCK_GROUPS), tokens).chunks_mut(tokens);
        let mut jobs = Vec::new();
        for (cells, values) in blocks.zip(values.cells(0..groups).chunks(BLOCK_GROUPS * tokens)) {
            let runs = (0..).step_by(JOB_TOKENS).zip(cells.chunks_mut(JOB_TOKENS));
            jobs.extend(runs.map(|(first, cells)| (&values[first..], cells)));
        }
        backend.threads.for_each_chunk_if(is_large, &mut jobs, 1, |_, job| {
            let (values, cells) = &mut job[0];
            rotation::round(set, values, cells, tokens);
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
