//! The steps of a layer other than attention, each shared among the threads.

use super::grid::Grid;
use super::{Input, Runtime};
use crate::kernels::{Floats, GROUP, Quants, elementwise, matmul};
use crate::matrix::Matrix;
use crate::weights::Projection;

/// A step with fewer cells than this runs on one thread, since sharing it would take longer.
pub(super) const MANY_CELLS: usize = 512;

#[derive(Clone, Copy)]
pub(super) struct Ops<'a>(pub(super) &'a Runtime);

impl Ops<'_> {
    pub(super) fn embed(self, batch: &[Input], residual: &mut Grid<Floats>) {
        let weights = &*self.0.weights;
        let cells = residual.reshape(weights.embedding.groups.len(), batch.len());
        self.0.threads.for_each_chunk(cells, batch.len(), |group, cells| {
            for (cell, input) in cells.iter_mut().zip(batch) {
                let row = input.token.0 as usize;
                let strip = weights.arena.strip(&weights.embedding, row / GROUP);
                let values = matmul::dequantize(strip, row % GROUP, group);
                *cell = Floats(values.0.map(|value| value * weights.architecture.embedding_scale));
            }
        });
        self.0.threads.for_each_chunk(&mut vec![(); batch.len()], 1, |index, _| {
            self.verify_strip(&weights.embedding, batch[index].token.0 as usize / GROUP);
        });
    }

    /// RMSNorm, quantized for a product.
    pub(super) fn normalize(
        self,
        values: &Grid<Floats>,
        weights: &[Floats],
        output: &mut Grid<Quants>,
    ) {
        let factors = self.inverse_rms(values, weights.len());
        let cells = output.reshape(weights.len(), values.tokens());
        let is_large = cells.len() >= MANY_CELLS;
        self.0.threads.for_each_chunk_if(is_large, cells, values.tokens(), |group, cells| {
            let (set, values) = (self.0.instructions, values.group(group));
            elementwise::scale_and_quantize(set, values, &factors, &weights[group], cells);
        });
    }

    /// Quantizes `values` for a product.
    pub(super) fn round(self, values: &Grid<Floats>, output: &mut Grid<Quants>) {
        let cells = output.reshape(values.groups(), values.tokens());
        let is_large = cells.len() >= MANY_CELLS;
        self.0.threads.for_each_chunk_if(is_large, cells, values.tokens(), |group, cells| {
            elementwise::quantize(self.0.instructions, values.group(group), cells);
        });
    }

    /// The products of `matrices` with `inputs`, one after another.
    pub(super) fn multiply(
        self,
        matrices: &[Matrix],
        inputs: &Grid<Quants>,
        output: &mut Grid<Floats>,
    ) {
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
    pub(super) fn gate(
        self,
        [gate, up]: [&Matrix; 2],
        inputs: &Grid<Quants>,
        hidden: &mut Grid<Quants>,
    ) {
        let (tokens, activation) = (inputs.tokens(), self.0.weights.architecture.activation);
        let cells = hidden.reshape(gate.strips, tokens);
        self.0.threads.for_each_chunk(cells, tokens, |strip, cells| {
            let mut products = vec![Floats::default(); 2 * tokens];
            let (gates, ups) = products.split_at_mut(tokens);
            self.multiply_strip(gate, strip, inputs, gates);
            self.multiply_strip(up, strip, inputs, ups);
            elementwise::gate_and_quantize(self.0.instructions, activation, gates, ups, cells);
        });
    }

    /// Adds a projection of `inputs` to the residual stream. `products` is scratch space.
    pub(super) fn project(
        self,
        projection: &Projection,
        inputs: &Grid<Quants>,
        products: &mut Grid<Floats>,
        residual: &mut Grid<Floats>,
    ) {
        self.multiply(&projection.slices, inputs, products);
        let (groups, tokens) = (residual.groups(), residual.tokens());
        let Some(weights) = &projection.norm else {
            return self.add_slices(
                products.cells(0..products.groups()),
                residual.cells_mut(),
                tokens,
            );
        };
        let (sums, others) = products.cells_mut().split_at_mut(groups * tokens);
        self.add_slices(others, sums, tokens);
        let (factors, sums) = (self.inverse_rms(products, groups), &*products);
        let is_large = groups * tokens >= MANY_CELLS;
        self.0.threads.for_each_chunk_if(is_large, residual.cells_mut(), tokens, |group, cells| {
            for ((cell, sum), factor) in cells.iter_mut().zip(sums.group(group)).zip(&factors) {
                for ((value, term), weight) in cell.0.iter_mut().zip(sum.0).zip(weights[group].0) {
                    *value += term * factor * weight;
                }
            }
        });
    }

    fn add_slices(self, slices: &[Floats], sums: &mut [Floats], tokens: usize) {
        let size = sums.len();
        self.0.threads.for_each_chunk_if(
            slices.len() >= MANY_CELLS,
            sums,
            tokens,
            |group, sums| {
                for slice in slices.chunks(size) {
                    elementwise::add(self.0.instructions, &slice[group * tokens..], sums);
                }
            },
        );
    }

    /// For each token, one over the root mean square of its first `groups`.
    pub(super) fn inverse_rms(self, values: &Grid<Floats>, groups: usize) -> Vec<f32> {
        let (cells, tokens) = (values.cells(0..groups), values.tokens());
        let mut factors = vec![0.0; tokens];
        self.0.threads.for_each_chunk_if(
            cells.len() >= MANY_CELLS,
            &mut factors,
            1,
            |token, factor| {
                let squares =
                    elementwise::sum_of_squares(self.0.instructions, &cells[token..], tokens);
                factor[0] = self.rms_factor(squares, groups * GROUP);
            },
        );
        factors
    }

    pub(super) fn rms_factor(self, sum_of_squares: f32, count: usize) -> f32 {
        1.0 / (sum_of_squares / count as f32 + self.0.weights.architecture.norm_epsilon).sqrt()
    }

    fn multiply_strip(
        self,
        matrix: &Matrix,
        index: usize,
        inputs: &Grid<Quants>,
        cells: &mut [Floats],
    ) {
        let strip = self.0.weights.arena.strip(matrix, index);
        matmul::multiply(self.0.instructions, strip, inputs.cells(matrix.groups.clone()), cells);
        self.verify_strip(matrix, index);
    }

    /// Call this just after the strip was used. It is then in the processor's cache, and damage that
    /// came at any time before its use is found.
    fn verify_strip(self, matrix: &Matrix, index: usize) {
        self.0.verify(|set| self.0.weights.arena.is_intact(set, matrix, index));
    }
}
