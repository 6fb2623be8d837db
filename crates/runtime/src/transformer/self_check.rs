//! Checks that a model's kernels give the bits of the portable ones, before the model serves.
//!
//! The tests check that too, but only on the processors that they have been run on. The portable kernels
//! are too slow for a whole pass, so each kind of step is run once, in the model's own shapes.

use cpu::{BLOCK_TOKENS, Backend, Floats, Grid, Input, InstructionSet, Matrix};
use model::{BlockId, Token};

use super::{Transformer, empty_cache};
use crate::layers::{AttentionPlans, Layer};
use crate::weights::Weights;

/// Between them, these batches have full and partial tiles for every kernel, and several KV blocks.
const BATCH_TOKENS: [usize; 3] = [1, 6, 51];

impl Transformer {
    pub(crate) fn agrees_with_portable_kernels(&self) -> bool {
        let Self { weights, backend, .. } = self;
        let mut portable = backend.clone();
        portable.instructions = InstructionSet::portable();
        backend.instructions.is_portable() || digest(weights, backend) == digest(weights, &portable)
    }
}

fn digest(weights: &Weights, backend: &Backend) -> blake3::Hash {
    let mut digest = blake3::Hasher::new();
    let mut record = |cells: &[Floats]| {
        // A file may hold NaN, and processors differ in which NaN an operation returns.
        let bits = |value: f32| if value.is_nan() { u32::MAX } else { value.to_bits() };
        for cell in cells {
            digest.update(bytemuck::bytes_of(&cell.0.map(bits)));
        }
    };
    let (matrices, activation) = (weights.matrices(), weights.layers[0].activation());
    backend.threads.run(|| {
        for tokens in BATCH_TOKENS {
            record(&backend.sample_products(&matrices, activation, tokens));
            run_mixers(weights, backend, tokens, &mut record);
        }
    });
    digest.finalize()
}

/// Runs the first layer of each shape.
fn run_mixers(
    weights: &Weights,
    backend: &Backend,
    tokens: usize,
    record: &mut impl FnMut(&[Floats]),
) {
    let mut cache = empty_cache(weights, backend);
    let table = Vec::from_iter((0..).map(BlockId).take(tokens.div_ceil(BLOCK_TOKENS)));
    let text = vec![Token(0); tokens];
    let batch = Vec::from_iter(Input::text(&table, 0, &text, false));
    let (plans, mut shapes) =
        (AttentionPlans::new(backend, &weights.layers, &weights.ropes, &batch), Vec::new());
    for attention in weights.layers.iter().filter_map(Layer::attention) {
        if shapes.contains(&attention.shape) {
            continue;
        }
        shapes.push(attention.shape);
        let qkv = Grid::random(attention.qkv.iter().map(Matrix::output_groups).sum(), tokens);
        let mut output = Vec::new();
        plans.attend(attention, &qkv, &mut cache, &mut output);
        record(&output);
    }
    // Its kernel takes one token at a time, so a longer batch would check nothing more.
    if let Some(net) = weights.layers.iter().find_map(Layer::delta_net) {
        let batch = &batch[..tokens.min(BATCH_TOKENS[1])];
        let groups = net.projections.iter().map(Matrix::output_groups).sum();
        let (products, mut output) = (Grid::random(groups, batch.len()), Grid::default());
        backend.delta_net(net.cache_layer, batch, &products, &mut cache, &mut output);
        record(output.cells_mut());
    }
}
