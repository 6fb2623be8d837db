//! The steps of a layer other than attention, each shared among the threads.

use bumpalo::collections::Vec as BumpVec;

use super::Runtime;
use super::grid::{Grid, MANY_CELLS};
use super::inputs::Inputs;
use crate::job_memory;
use crate::kernels::rotated_product::{multiply_five_bits, multiply_rotated};
use crate::kernels::rotation::BLOCK_GROUPS;
use crate::kernels::{Floats, GROUP, elementwise, matmul};
use crate::matrix::format::Strip;
use crate::matrix::{Encoding, Matrix};
use crate::weights::Projection;

#[derive(Clone, Copy)]
pub(super) struct Ops<'a>(pub(super) &'a Runtime);

impl Ops<'_> {
    /// Calls `update` with each token's index and its row of the residual stream. Then `output` gets
    /// that row's RMSNorm, rounded for a product. All this is one step, so a row stays on one core.
    pub(super) fn update_and_normalize(
        self,
        residual: &mut [Floats],
        weights: &[Floats],
        output: &mut Inputs,
        update: impl Fn(usize, &mut [Floats]) + Sync,
    ) {
        let (groups, is_large) = (weights.len(), residual.len() >= MANY_CELLS);
        let tokens = residual.len() / groups;
        let each = tokens.div_ceil(self.0.threads.count());
        let runs = output.token_runs(self.0, groups, tokens, each);
        let mut jobs = Vec::from_iter(residual.chunks_mut(each * groups).zip(runs));
        self.0.threads.for_each_chunk_if(is_large, &mut jobs, 1, |job, jobs| {
            let (rows, run) = &mut jobs[0];
            job_memory::lend(|memory| {
                let normalized = memory.alloc_slice_fill_default(groups);
                for (index, row) in rows.chunks_mut(groups).enumerate() {
                    update(job * each + index, row);
                    normalized.copy_from_slice(row);
                    self.normalize(normalized, weights);
                    run.round(self.0.instructions, index, normalized);
                }
            });
        });
    }

    /// Replaces one token's values by their RMSNorm.
    pub(super) fn normalize(self, row: &mut [Floats], weights: &[Floats]) {
        let squares = elementwise::sum_of_squares(self.0.instructions, row);
        let factor = self.rms_factor(squares, row.len() * GROUP);
        elementwise::scale(self.0.instructions, row, factor, weights);
    }

    pub(super) fn rms_factor(self, sum_of_squares: f32, count: usize) -> f32 {
        1.0 / (sum_of_squares / count as f32 + self.0.weights.architecture.norm_epsilon).sqrt()
    }

    pub(super) fn embed(self, token: model::Token, row: &mut [Floats]) {
        let (weights, index) = (&*self.0.weights, token.0 as usize);
        let strip = weights.arena.strip(&weights.embedding, index / GROUP);
        weights.embedding.encoding.unpack_row(self.0.instructions, strip, index % GROUP, row);
        let values = bytemuck::cast_slice_mut::<_, f32>(row);
        values.iter_mut().for_each(|value| *value *= weights.architecture.embedding_scale);
        self.verify_strip(&weights.embedding, index / GROUP);
    }

    /// The products of `matrices` with `inputs`, one after another.
    pub(super) fn multiply(self, matrices: &[Matrix], inputs: &Inputs, output: &mut Grid<Floats>) {
        let cells = output.reshape(matrices.iter().map(|it| it.strips).sum(), inputs.tokens());
        self.0.threads.for_each_chunk(cells, inputs.tokens(), |mut strip, cells| {
            for matrix in matrices {
                match strip.checked_sub(matrix.strips) {
                    Some(later) => strip = later,
                    None => return self.multiply_strip(matrix, strip, inputs, cells),
                }
            }
        });
    }

    /// The first half of a gated feed-forward layer.
    pub(super) fn gate(self, matrices: [&Matrix; 2], inputs: &Inputs, hidden: &mut Grid<Floats>) {
        let cells = hidden.reshape(matrices[0].strips, inputs.tokens());
        self.0.threads.for_each_chunk(cells, inputs.tokens(), |strip, cells| {
            self.gate_strip(matrices, strip, inputs, cells);
        });
    }

    pub(super) fn gate_strip(
        self,
        [gate, up]: [&Matrix; 2],
        index: usize,
        inputs: &Inputs,
        cells: &mut [Floats],
    ) {
        job_memory::lend(|memory| {
            let [gates, ups] = [(); 2].map(|()| memory.alloc_slice_fill_default(cells.len()));
            self.multiply_strip(gate, index, inputs, gates);
            self.multiply_strip(up, index, inputs, ups);
            let activation = self.0.weights.architecture.activation;
            elementwise::gate(self.0.instructions, activation, gates, ups, cells);
        });
    }

    /// Adds one token's part of a projection's `products` to its `row` of the residual stream.
    pub(super) fn add_projection(
        self,
        projection: &Projection,
        products: &Grid<Floats>,
        token: usize,
        row: &mut [Floats],
    ) {
        let (set, groups) = (self.0.instructions, row.len());
        let slice = |index: usize| products.token(token).skip(index * groups).take(groups);
        let slices = (0..projection.slices.len()).map(slice);
        let Some(weights) = &projection.norm else {
            return slices.for_each(|terms| elementwise::add(set, terms, row));
        };
        job_memory::lend(|memory| {
            let mut sums = BumpVec::with_capacity_in(groups, memory);
            sums.extend(slice(0));
            slices.skip(1).for_each(|terms| elementwise::add(set, terms, &mut sums));
            self.normalize(&mut sums, weights);
            elementwise::add(set, &sums, row);
        });
    }

    pub(super) fn multiply_strip(
        self,
        matrix: &Matrix,
        index: usize,
        inputs: &Inputs,
        cells: &mut [Floats],
    ) {
        let (set, lines) = (self.0.instructions, self.0.weights.arena.strip(matrix, index));
        let blocks = matrix.groups.start / BLOCK_GROUPS..matrix.groups.end.div_ceil(BLOCK_GROUPS);
        match matrix.encoding {
            Encoding::Gguf(format) => {
                let inputs = inputs.groups.cells(matrix.groups.clone());
                matmul::multiply(set, Strip { format, lines }, inputs, cells);
                self.verify_strip(matrix, index);
            }
            Encoding::Rotated => {
                let inputs = inputs.blocks.cells(blocks);
                let found = multiply_rotated(set, lines, inputs, cells, self.0.verifies);
                self.0.verify(|_| found == Some(matrix.checksums[index]));
            }
            Encoding::FiveBits => {
                multiply_five_bits(set, lines, inputs.blocks.cells(blocks), cells);
                self.verify_strip(matrix, index);
            }
        }
    }

    /// Call this just after the strip was used. It is then in the processor's cache, and damage that
    /// came at any time before its use is found.
    fn verify_strip(self, matrix: &Matrix, index: usize) {
        self.0.verify(|set| self.0.weights.arena.is_intact(set, matrix, index));
    }
}
