//! The forward pass, which the target model and the draft model share.

mod attention;
mod experts;
mod grid;
mod inputs;
mod ops;
mod pipeline;
mod self_check;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};

use model::{BlockId, Token};

use self::grid::Grid;
use self::inputs::Inputs;
use self::ops::Ops;
use self::pipeline::{Pipeline, Stage};
use crate::kernels::{Floats, InstructionSet};
use crate::kv_cache::{KvCache, Slot};
use crate::threads::{TEAMS, Threads};
use crate::weights::{FeedForward, Layer, Weights};

/// A larger pass is run in parts of at most this many tokens, whose activations fit in the caches.
const MICRO_BATCH_TOKENS: usize = 192;
/// The most tokens in one part of a pass, for a mixture of experts. It is larger than for a dense
/// model because each part reads the weights again, and a mixture does little arithmetic with each
/// weight.
const MIXTURE_MICRO_BATCH_TOKENS: usize = 512;
/// A dense model's pass with this many tokens is cut in two even if one part could hold it, so that one
/// part can attend while the other multiplies. With fewer, reading the weights twice costs more than that
/// gains.
const PIPELINED_TOKENS: usize = 96;

/// One token of a pass, and what it attends to.
pub(crate) struct Input<'a> {
    pub(crate) token: Token,
    /// The block table of its sequence. Inputs of one sequence must be adjacent, in the order of
    /// the text, and borrow the same table.
    pub(crate) table: &'a [BlockId],
    /// How many tokens of the table it attends to. A token of known text is itself the last of
    /// them.
    pub(crate) prefix: usize,
    /// For a draft token, the scratch slots of its ancestors and then its own, in ascending order.
    pub(crate) path: Vec<usize>,
    pub(crate) wants_logits: bool,
}

impl<'a> Input<'a> {
    /// Known text that follows `cached` tokens. Only its last token can have logits.
    pub(crate) fn text(
        table: &'a [BlockId],
        cached: usize,
        tokens: &'a [Token],
        wants_logits: bool,
    ) -> impl Iterator<Item = Self> {
        (1..).zip(tokens).map(move |(count, &token)| Self {
            token,
            table,
            prefix: cached + count,
            path: Vec::new(),
            wants_logits: wants_logits && count == tokens.len(),
        })
    }

    fn shares_table(&self, other: &Self) -> bool {
        std::ptr::eq(self.table, other.table)
    }

    fn position(&self) -> usize {
        self.prefix + self.path.len() - 1
    }

    fn slot(&self) -> Slot {
        match self.path.last() {
            Some(&index) => Slot::in_scratch(index),
            None => Slot::in_table(self.table, self.position()),
        }
    }
}

/// Weights, and how to run them. Clones share both the memory and the threads.
#[derive(Clone)]
pub(crate) struct Runtime {
    pub(crate) weights: Arc<Weights>,
    pub(crate) threads: Threads,
    pub(crate) instructions: InstructionSet,
    /// Whether a pass verifies the weights and the KV pages that it has read. A draft model does not,
    /// since no draft can change a token.
    pub(crate) verifies: bool,
}

impl Runtime {
    /// Stops this node if something that a pass has read has gone bad in memory.
    #[track_caller]
    fn verify(&self, is_intact: impl FnOnce(InstructionSet) -> bool) {
        protocol::integrity::verify(!self.verifies || is_intact(self.instructions));
    }
}

pub(crate) struct Transformer {
    pub(crate) runtime: Runtime,
    pub(crate) cache: KvCache,
    activations: [Activations; TEAMS],
    /// The logits of each micro-batch of the last pass. Later entries are only spare memory.
    logits: Vec<Grid<Floats>>,
}

/// A pass's buffers, which are kept between passes to avoid allocating them again.
#[derive(Default)]
struct Activations {
    /// The residual stream, one token's row after another.
    residual: Vec<Floats>,
    inputs: Inputs,
    products: Grid<Floats>,
    hidden: Grid<Floats>,
}

impl Transformer {
    pub(crate) fn new(runtime: Runtime) -> Self {
        let cache = KvCache::new(
            &runtime.weights,
            runtime.threads,
            runtime.verifies.then_some(runtime.instructions),
        );
        Self { runtime, cache, activations: Default::default(), logits: Vec::new() }
    }

    /// Stores each input's keys and values, and computes the logits of those that want them.
    /// It stops after any layer and returns false if `cancelled` has been set.
    pub(crate) fn forward_unless(&mut self, inputs: &[Input], cancelled: &AtomicBool) -> bool {
        let Self { runtime, cache, activations, logits } = self;
        let parts = micro_batches(inputs, runtime);
        logits.resize_with(logits.len().max(parts.len()), Grid::default);
        let pipeline = Pipeline::new(cache, parts.len(), cancelled);
        let waiting = Mutex::new(logits[..parts.len()].iter_mut().enumerate());
        let next = || waiting.lock().expect("no holder panics").next();
        let run_parts = |activations: &mut Activations| {
            while !pipeline.has_stopped()
                && let Some((index, logits)) = next()
            {
                activations.run(Ops(runtime), &pipeline.stage(index), parts[index], logits);
            }
        };
        runtime.threads.run(|| {
            match parts.len() {
                ..TEAMS => run_parts(&mut activations[0]),
                _ => runtime.threads.in_teams(activations, run_parts),
            }
            runtime.verify(|set| runtime.weights.are_floats_intact(set, runtime.threads));
        });
        !pipeline.has_stopped()
    }

    /// The scores, by token, of the `index`th input of the last pass that wanted logits. They may
    /// go on beyond the vocabulary.
    pub(crate) fn logits(&self, mut index: usize) -> impl Iterator<Item = &Floats> {
        let mut parts = self.logits.iter();
        loop {
            let part = parts.next().expect("that input wanted logits");
            match index.checked_sub(part.tokens()) {
                Some(later) => index = later,
                None => return part.token(index),
            }
        }
    }

    /// Erases what past texts have left in the scratch space and the buffers.
    pub(crate) fn forget(&mut self) {
        self.cache.clear_scratch();
        (self.activations, self.logits) = Default::default();
    }
}

/// Cuts a pass into nearly equal parts. A cut moves back a little if it then falls between two
/// sequences, since each part reads the KV cache of all its sequences.
fn micro_batches<'a>(mut inputs: &'a [Input<'a>], runtime: &Runtime) -> Vec<&'a [Input<'a>]> {
    let is_dense = runtime.weights.architecture.experts.is_none();
    let most = if is_dense { MICRO_BATCH_TOKENS } else { MIXTURE_MICRO_BATCH_TOKENS };
    let (mut parts, mut count) = (Vec::new(), inputs.len().div_ceil(most));
    if is_dense && inputs.len() >= PIPELINED_TOKENS && runtime.threads.count() >= TEAMS {
        count = count.next_multiple_of(TEAMS);
    }
    for remaining in (1..=count).rev() {
        let even = inputs.len().div_ceil(remaining);
        let least = inputs.len().saturating_sub((remaining - 1) * most).max(even - even / 8);
        let is_boundary = |&cut: &usize| !inputs[cut - 1].shares_table(&inputs[cut]);
        let cut = (least..=even).rev().filter(|&cut| cut < inputs.len()).find(is_boundary);
        parts.extend(inputs.split_off(..cut.unwrap_or(even)));
    }
    parts
}

impl Activations {
    /// Runs one micro-batch, unless its pipeline stops.
    fn run(&mut self, ops: Ops, stage: &Stage, batch: &[Input], logits: &mut Grid<Floats>) {
        let weights = &*ops.0.weights;
        let attention = attention::Plan::new(ops, batch);
        let groups = weights.output_norm.len();
        // The norm that a layer applies to its input. The output's comes after the last layer.
        let norm = |index| {
            weights.layers.get(index).map_or(&weights.output_norm, |it: &Layer| &it.attention_norm)
        };
        self.residual.resize(batch.len() * groups, Floats::default());
        ops.update_and_normalize(&mut self.residual, norm(0), &mut self.inputs, |token, row| {
            ops.embed(batch[token].token, row);
        });
        for (index, layer) in weights.layers.iter().enumerate() {
            ops.multiply(&layer.qkv, &self.inputs, &mut self.products);
            let attend =
                |cache: &mut _| attention.attend(index, &self.products, cache, &mut self.hidden);
            if !stage.with_cache(ops.0.threads, index, attend) {
                return;
            }

            // After the last layer's keys and values are stored, only the tokens whose logits are
            // wanted need any more work.
            if index + 1 == weights.layers.len() && !batch.iter().all(|it| it.wants_logits) {
                let kept = Vec::from_iter((0..batch.len()).filter(|&it| batch[it].wants_logits));
                if kept.is_empty() {
                    logits.reshape(0, 0);
                    return;
                }
                for (index, token) in kept.iter().enumerate() {
                    self.residual.copy_within(token * groups..(token + 1) * groups, index * groups);
                }
                self.residual.truncate(kept.len() * groups);
                self.inputs.round(ops.0, &self.hidden.select(kept.into_iter()));
            } else {
                self.inputs.round(ops.0, &self.hidden);
            }
            self.finish_layer(ops, layer, norm(index + 1));
        }
        ops.multiply(std::slice::from_ref(&weights.output), &self.inputs, logits);
    }

    /// Runs what follows a layer's attention, up to the norm that the next product needs.
    fn finish_layer(&mut self, ops: Ops, layer: &Layer, next_norm: &[Floats]) {
        let Self { residual, inputs, products, hidden } = self;
        ops.multiply(&layer.attention_output.slices, inputs, products);
        ops.update_and_normalize(residual, &layer.feed_forward_norm, inputs, |token, row| {
            ops.add_projection(&layer.attention_output, products, token, row);
        });
        match &layer.feed_forward {
            FeedForward::Dense { gate, up, down } => {
                ops.gate([gate, up], inputs, hidden);
                inputs.round(ops.0, hidden);
                ops.multiply(&down.slices, inputs, products);
                ops.update_and_normalize(residual, next_norm, inputs, |token, row| {
                    ops.add_projection(down, products, token, row);
                });
            }
            FeedForward::Mixture(mixture) => {
                let choices = experts::route(ops, mixture, &layer.feed_forward_norm, residual);
                let outputs = experts::run(ops, mixture, choices, inputs);
                ops.update_and_normalize(residual, next_norm, inputs, |token, row| {
                    outputs.add(ops, token, row);
                });
            }
        }
    }
}
