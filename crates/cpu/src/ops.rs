//! The fused operations of which a pass is made, each shared among the threads. Attention, the
//! Gated DeltaNet and the mixture of experts have files of their own.

pub(crate) mod attention;
pub(crate) mod delta_net;
pub(crate) mod experts;
pub(crate) mod grid;
pub(crate) mod inputs;
pub(crate) mod layer_embeddings;
pub(crate) mod mixture;
mod router;
mod sample;

use self::grid::{Grid, MANY_CELLS};
use self::inputs::Inputs;
use crate::kernels::rotated_product::{multiply_five_bits, multiply_four_bits, multiply_rotated};
use crate::kernels::rotation::BLOCK_GROUPS;
use crate::kernels::{Floats, GROUP, checksum, elementwise, matmul};
use crate::matrix::format::Strip;
use crate::matrix::{Encoding, Matrix};
use crate::{Activation, Backend, job_memory};

/// An RMSNorm of a whole row.
pub struct Norm {
    /// Each multiplies one value of the normalized row.
    pub weights: Vec<Floats>,
    /// What is added to the mean square.
    pub epsilon: f32,
}

/// A product that is added to the residual stream.
pub struct Projection {
    /// Each takes some of the columns, and their outputs are added up.
    pub slices: Vec<Matrix>,
    /// Added to the product.
    pub bias: Option<Vec<Floats>>,
    /// Some families normalize the product first.
    pub norm: Option<Norm>,
}

impl Projection {
    /// Changes if its bias or its norm goes bad in memory.
    pub fn checksum(&self, backend: &Backend) -> u64 {
        let bias = self.bias.as_ref().map(|bias| backend.checksum(bias));
        protocol::integrity::checksum(&(bias, self.norm.as_ref().map(|it| it.checksum(backend))))
    }
}

impl Norm {
    /// Changes if it goes bad in memory.
    pub fn checksum(&self, backend: &Backend) -> u64 {
        backend.checksum(&self.weights) ^ u64::from(self.epsilon.to_bits())
    }
}

fn rms_factor(sum_of_squares: f32, count: usize, epsilon: f32) -> f32 {
    1.0 / (sum_of_squares / count as f32 + epsilon).sqrt()
}

impl Backend {
    /// Calls `update` with each token's index and its row of the residual stream. Then `output` gets
    /// that row's RMSNorm, rounded for a product. All this is one step, so a row stays on one core.
    pub fn update_and_normalize(
        &self,
        residual: &mut [Floats],
        norm: &Norm,
        output: &mut Inputs,
        update: &(dyn Fn(usize, &mut [Floats]) + Sync),
    ) {
        self.update_and_round(residual, norm.weights.len(), Some(norm), output, update);
    }

    /// Rounds `rows`, which have this many `groups` each, for a product.
    pub fn round_rows(&self, rows: &mut [Floats], groups: usize, output: &mut Inputs) {
        match self.is_rotated {
            true => output.rotate_rows(self, rows, groups),
            false => self.update_and_round(rows, groups, None, output, &|_, _| {}),
        }
    }

    fn update_and_round(
        &self,
        residual: &mut [Floats],
        groups: usize,
        norm: Option<&Norm>,
        output: &mut Inputs,
        update: &(dyn Fn(usize, &mut [Floats]) + Sync),
    ) {
        let (tokens, is_large) = (residual.len() / groups, residual.len() >= MANY_CELLS);
        let each = tokens.div_ceil(self.threads.count());
        let runs = output.token_runs(self, groups, tokens, each);
        let mut jobs = Vec::from_iter(residual.chunks_mut(each * groups).zip(runs));
        self.threads.for_each_chunk_if(is_large, &mut jobs, 1, |job, jobs| {
            let (rows, run) = &mut jobs[0];
            job_memory::lend(|memory| {
                let normalized = memory.alloc_slice_fill_default(groups);
                for (index, row) in rows.chunks_mut(groups).enumerate() {
                    update(job * each + index, row);
                    if let Some(norm) = norm {
                        normalized.copy_from_slice(row);
                        self.normalize(normalized, norm);
                    }
                    let values = if norm.is_some() { &*normalized } else { row };
                    run.round(self.instructions, index, values);
                }
            });
        });
    }

    /// Replaces one token's values by their RMSNorm.
    fn normalize(&self, row: &mut [Floats], norm: &Norm) {
        let squares = elementwise::dot_product(self.instructions, row, row);
        let factor = rms_factor(squares, row.len() * GROUP, norm.epsilon);
        elementwise::scale(self.instructions, row, factor, &norm.weights);
    }

    /// Fills `row` with a token's row of an embedding `table`, times `scale`.
    pub fn embed(&self, table: &Matrix, scale: f32, token: model::Token, row: &mut [Floats]) {
        let index = token.0 as usize;
        let strip = self.arena.strip(table, index / GROUP);
        table.encoding.unpack_row(self.instructions, strip, index % GROUP, row);
        self.scale(row, scale);
        self.verify_strip(table, index / GROUP);
    }

    /// Multiplies a `row` by `factor`.
    pub fn scale(&self, row: &mut [Floats], factor: f32) {
        elementwise::multiply(row, factor);
    }

    /// Replaces each of the `logits` by `cap * tanh(logit / cap)`.
    pub fn soft_cap(&self, logits: &mut Grid<Floats>, cap: f32) {
        self.threads.for_each_chunk(logits.cells_mut(), MANY_CELLS, |_, cells| {
            elementwise::soft_cap(self.instructions, cells, cap);
        });
    }

    /// The products of `matrices` with `inputs`, one after another.
    pub fn multiply(&self, matrices: &[Matrix], inputs: &Inputs, output: &mut Grid<Floats>) {
        let cells = output.reshape(matrices.iter().map(|it| it.strips).sum(), inputs.tokens());
        self.threads.for_each_chunk(cells, inputs.tokens(), |mut strip, cells| {
            for matrix in matrices {
                match strip.checked_sub(matrix.strips) {
                    Some(later) => strip = later,
                    None => return self.multiply_strip(matrix, strip, inputs, cells),
                }
            }
        });
    }

    /// The first half of a gated feed-forward layer.
    pub fn gate(
        &self,
        matrices: [&Matrix; 2],
        activation: Activation,
        inputs: &Inputs,
        hidden: &mut Grid<Floats>,
    ) {
        let cells = hidden.reshape(matrices[0].strips, inputs.tokens());
        self.threads.for_each_chunk(cells, inputs.tokens(), |strip, cells| {
            self.gate_strip(matrices, None, activation, strip, inputs, cells);
        });
    }

    fn gate_strip(
        &self,
        [gate, up]: [&Matrix; 2],
        biases: Option<[&Floats; 2]>,
        activation: Activation,
        index: usize,
        inputs: &Inputs,
        cells: &mut [Floats],
    ) {
        job_memory::lend(|memory| {
            let [gates, ups] = [(); 2].map(|()| memory.alloc_slice_fill_default(cells.len()));
            self.multiply_strip(gate, index, inputs, gates);
            self.multiply_strip(up, index, inputs, ups);
            if let Some([gate, up]) = biases {
                elementwise::add(self.instructions, std::iter::repeat(gate), gates);
                elementwise::add(self.instructions, std::iter::repeat(up), ups);
            }
            elementwise::gate(self.instructions, activation, gates, ups, cells);
        });
    }

    /// Adds one token's part of a projection's `products` to its `row` of the residual stream.
    pub fn add_projection(
        &self,
        projection: &Projection,
        products: &Grid<Floats>,
        token: usize,
        row: &mut [Floats],
    ) {
        let (set, groups) = (self.instructions, row.len());
        let slice = |index: usize| products.token(token).skip(index * groups).take(groups);
        self.add_normalized(projection.norm.as_ref(), row, |sums| {
            (0..projection.slices.len()).for_each(|it| elementwise::add(set, slice(it), sums));
            elementwise::add(set, projection.bias.iter().flatten(), sums);
        });
    }

    /// Adds to `row` all that `add` adds to the slice that it is given, but first normalizes that sum
    /// if there is a `norm`.
    pub fn add_normalized(
        &self,
        norm: Option<&Norm>,
        row: &mut [Floats],
        add: impl FnOnce(&mut [Floats]),
    ) {
        let Some(norm) = norm else { return add(row) };
        job_memory::lend(|memory| {
            let sums = memory.alloc_slice_fill_default(row.len());
            add(sums);
            self.normalize(sums, norm);
            elementwise::add(self.instructions, &*sums, row);
        });
    }

    /// The same, but the sum is multiplied by `weight`.
    pub fn add_weighted(&self, weight: f32, row: &mut [Floats], add: impl FnOnce(&mut [Floats])) {
        job_memory::lend(|memory| {
            let sums = memory.alloc_slice_fill_default(row.len());
            add(sums);
            elementwise::add_weighted(self.instructions, sums.iter(), weight, row);
        });
    }

    /// The logistic function of the dot product of `weights` and the `norm` of `row`.
    pub fn sigmoid_gate(&self, weights: &[Floats], norm: &Norm, row: &[Floats]) -> f32 {
        job_memory::lend(|memory| {
            let input = memory.alloc_slice_copy(row);
            self.normalize(input, norm);
            1.0 / (1.0 + libm::expf(-elementwise::dot_product(self.instructions, input, weights)))
        })
    }

    fn multiply_strip(&self, matrix: &Matrix, index: usize, inputs: &Inputs, cells: &mut [Floats]) {
        let (set, lines) = (self.instructions, self.arena.strip(matrix, index));
        let blocks = matrix.groups.start / BLOCK_GROUPS..matrix.groups.end.div_ceil(BLOCK_GROUPS);
        match matrix.encoding {
            Encoding::Gguf(format) => {
                let inputs = inputs.groups.cells(matrix.groups.clone());
                matmul::multiply(set, Strip { format, lines }, inputs, cells);
                self.verify_strip(matrix, index);
            }
            Encoding::Rotated => {
                let inputs = inputs.blocks.cells(blocks);
                let found = multiply_rotated(set, lines, inputs, cells, self.verifies);
                self.verify(|_| found == Some(matrix.checksums[index]));
            }
            Encoding::FourBits => {
                let inputs = inputs.blocks.cells(blocks);
                let found = multiply_four_bits(set, lines, inputs, cells, self.verifies);
                self.verify(|_| found == Some(matrix.checksums[index]));
            }
            Encoding::FiveBits => {
                multiply_five_bits(set, lines, inputs.blocks.cells(blocks), cells);
                self.verify_strip(matrix, index);
            }
        }
    }

    /// A checksum of values that are kept as floats.
    pub fn checksum(&self, values: &[Floats]) -> u64 {
        checksum(self.instructions, bytemuck::cast_slice(values))
    }

    /// Call this just after the strip was used. It is then in the processor's cache, and damage that
    /// came at any time before its use is found.
    fn verify_strip(&self, matrix: &Matrix, index: usize) {
        self.verify(|set| self.arena.is_intact(set, matrix, index));
    }
}
