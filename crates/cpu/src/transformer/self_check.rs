//! Checks that a model's kernels give the bits of the portable ones, before the model serves.
//!
//! The tests check that too, but only on the processors that they have been run on. The portable kernels
//! are too slow for a whole pass, so each kind of step is run once, in the model's own shapes.

use std::collections::HashSet;

use model::{BlockId, Token, noise};

use super::grid::Grid;
use super::inputs::Inputs;
use super::ops::Ops;
use super::{Input, Runtime, Transformer, attention};
use crate::kernels::{Floats, InstructionSet};
use crate::kv_cache::BLOCK_TOKENS;

/// Between them, these batches have full and partial tiles for every kernel, and several KV blocks.
const BATCH_TOKENS: [usize; 3] = [1, 6, 51];

impl Runtime {
    pub(crate) fn agrees_with_portable_kernels(&self) -> bool {
        let portable = Self { instructions: InstructionSet::portable(), ..self.clone() };
        self.instructions.is_portable() || digest(self) == digest(&portable)
    }
}

fn digest(runtime: &Runtime) -> blake3::Hash {
    let mut digest = blake3::Hasher::new();
    let mut record = |cells: &[Floats]| {
        // A file may hold NaN, and processors differ in which NaN an operation returns.
        let bits = |value: f32| if value.is_nan() { u32::MAX } else { value.to_bits() };
        for cell in cells {
            digest.update(bytemuck::bytes_of(&cell.0.map(bits)));
        }
    };
    runtime.threads.run(|| {
        for tokens in BATCH_TOKENS {
            run_products(Ops(runtime), tokens, &mut record);
            run_attention(Ops(runtime), tokens, &mut record);
        }
    });
    digest.finalize()
}

/// Multiplies by one strip of each encoding and shape, with the steps that come before and after.
fn run_products(ops: Ops, tokens: usize, record: &mut impl FnMut(&[Floats])) {
    let mut kinds = HashSet::new();
    for matrix in ops.0.weights.matrices().filter(|it| kinds.insert((it.encoding, it.groups.len())))
    {
        let (groups, mut inputs) = (matrix.groups.end, Inputs::default());
        let mut rows = random_grid(groups, tokens + 1);
        let (norm, rows) = rows.cells_mut().split_at_mut(groups);
        ops.update_and_normalize(rows, norm, &mut inputs, |_, _| {});
        let mut cells = vec![Floats::default(); tokens];
        ops.gate_strip([matrix; 2], 0, &inputs, &mut cells);
        record(&cells);
    }
}

/// Runs the first layer of each precision that the KV cache has.
fn run_attention(ops: Ops, tokens: usize, record: &mut impl FnMut(&[Floats])) {
    let Transformer { mut cache, .. } = Transformer::new(ops.0.clone());
    let table = Vec::from_iter((0..).map(BlockId).take(tokens.div_ceil(BLOCK_TOKENS)));
    let text = vec![Token(0); tokens];
    let batch = Vec::from_iter(Input::text(&table, 0, &text, false));
    let (plan, mut precisions) = (attention::Plan::new(ops, &batch), Vec::new());
    for (index, layer) in ops.0.weights.layers.iter().enumerate() {
        if precisions.contains(&layer.precision) {
            continue;
        }
        precisions.push(layer.precision);
        let qkv = random_grid(layer.qkv.iter().map(|it| it.strips).sum(), tokens);
        let mut output = Grid::default();
        plan.attend(index, &qkv, &mut cache, &mut output);
        record(output.cells_mut());
    }
}

fn random_grid(groups: usize, tokens: usize) -> Grid<Floats> {
    let mut grid = Grid::<Floats>::default();
    for (index, value) in (0..).zip(bytemuck::cast_slice_mut(grid.reshape(groups, tokens))) {
        *value = noise::bell(noise::hash(0, index));
    }
    grid
}
