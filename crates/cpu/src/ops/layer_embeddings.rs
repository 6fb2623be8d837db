//! An embedding of each token for each layer, which that layer gates and adds to the residual stream.

use std::f32::consts::FRAC_1_SQRT_2;

use super::Norm;
use super::grid::Grid;
use super::inputs::Inputs;
use crate::kernels::{Floats, GROUP, elementwise};
use crate::{Activation, Backend, Input, Matrix, job_memory};

/// What makes the embeddings of all the layers. Each is the sum of two parts, over the square root of two.
pub struct LayerEmbeddings {
    /// A token's row has the first part for each layer in turn.
    pub table: Matrix,
    /// Makes the second parts, from the token's usual embedding.
    pub projection: Matrix,
    /// That of each second part.
    pub norm: Norm,
}

impl LayerEmbeddings {
    /// Fills `output` with each layer's embeddings in turn. `residual` has the usual ones of the `batch`.
    pub fn run(
        &self,
        backend: &Backend,
        batch: &[Input],
        residual: &mut [Floats],
        output: &mut Grid<Floats>,
    ) {
        let (groups, mut inputs) = (self.projection.groups.len(), Inputs::default());
        backend.round_rows(residual, groups, &mut inputs);
        backend.multiply(std::slice::from_ref(&self.projection), &inputs, output);
        let (set, each) = (backend.instructions, self.norm.weights.len());
        let [residual_root, own_root] = [groups, each].map(|it| ((it * GROUP) as f32).sqrt());
        backend.threads.for_each_chunk(&mut output.token_runs(1), 1, |token, run| {
            job_memory::lend(|memory| {
                let sums = memory.alloc_slice_fill_default(run[0].len());
                backend.embed(&self.table, own_root, batch[token].token, sums);
                let projected = memory.alloc_slice_fill_iter(run[0].iter().map(|cell| cell[0]));
                elementwise::multiply(projected, residual_root.recip());
                projected.chunks_mut(each).for_each(|part| backend.normalize(part, &self.norm));
                elementwise::add(set, &*projected, sums);
                elementwise::multiply(sums, FRAC_1_SQRT_2);
                run[0].iter_mut().zip(sums).for_each(|(cell, sum)| cell[0] = *sum);
            });
        });
    }
}

impl Backend {
    /// Multiplies one `layer`'s `embeddings` by the activation of the product of `gate` and `inputs`.
    pub fn gate_embeddings(
        &self,
        (gate, activation): (&Matrix, Activation),
        inputs: &Inputs,
        (embeddings, layer): (&Grid<Floats>, usize),
        hidden: &mut Grid<Floats>,
    ) {
        let cells = hidden.reshape(gate.strips, inputs.tokens());
        self.threads.for_each_chunk(cells, inputs.tokens(), |strip, cells| {
            job_memory::lend(|memory| {
                let gates = memory.alloc_slice_fill_default(cells.len());
                self.multiply_strip(gate, strip, inputs, gates);
                let embeddings = embeddings.group(layer * gate.strips + strip);
                elementwise::gate(self.instructions, activation, gates, embeddings, cells);
            });
        });
    }
}
