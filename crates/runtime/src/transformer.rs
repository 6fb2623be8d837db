//! The forward pass, which the target model and the draft model share.

mod pipeline;
mod self_check;

#[cfg(test)]
mod tests;

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;

use cpu::{Backend, Floats, Grid, Input, KvCache, TEAMS};

use self::pipeline::{Pipeline, Stage};
use crate::activations::Activations;
use crate::layers::{AttentionPlans, Layer, Mixer};
use crate::weights::Weights;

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
/// A recurrent model keeps a large row for each token until it is folded into a state. So a pass with more
/// tokens than this is run in several rounds, with the states brought up to date after each.
const ROUND_TOKENS: usize = 1024;
/// A state is brought up to date when it lacks this many tokens. Until then each pass replays them, which
/// costs less than writing the state.
const UNFOLDED_TOKENS: usize = 6;

pub(crate) struct Transformer {
    pub(crate) weights: Weights,
    pub(crate) backend: Backend,
    pub(crate) cache: KvCache,
    activations: [Activations; TEAMS],
    /// The logits of each micro-batch of the last pass. Later entries are only spare memory.
    logits: Vec<Grid<Floats>>,
}

impl Transformer {
    pub(crate) fn new(weights: Weights, backend: Backend) -> Self {
        let cache = empty_cache(&weights, &backend);
        Self { weights, backend, cache, activations: Default::default(), logits: Vec::new() }
    }

    /// Stores each input's keys and values, and computes the logits of those that want them.
    /// It stops after any layer of its first round and returns false if `cancelled` has been set.
    pub(crate) fn forward_unless(&mut self, inputs: &[Input], cancelled: &AtomicBool) -> bool {
        let size = if self.cache.is_recurrent() { ROUND_TOKENS } else { usize::MAX };
        let (mut first_part, never) = (0, AtomicBool::new(false));
        for round in inputs.chunks(size) {
            let parts = micro_batches(round, &self.weights, &self.backend);
            // Once a round has changed the states, the pass can no longer be undone.
            if !self.run_round(&parts, first_part, if first_part == 0 { cancelled } else { &never })
            {
                return false;
            }
            first_part += parts.len();
            let lasts = round.chunk_by(Input::shares_table).flat_map(<[_]>::last);
            self.cache.settle(lasts.map(|last| (last.table, last.prefix)), UNFOLDED_TOKENS);
        }
        true
    }

    /// Runs some micro-batches, which follow `first` others in their pass.
    fn run_round(&mut self, parts: &[&[Input]], first: usize, cancelled: &AtomicBool) -> bool {
        let Self { weights, backend, cache, activations, logits } = self;
        logits.resize_with(logits.len().max(first + parts.len()), Grid::default);
        let pipeline = Pipeline::new(cache, parts.len(), cancelled);
        let waiting = Mutex::new(logits[first..][..parts.len()].iter_mut().enumerate());
        let next = || waiting.lock().expect("no holder panics").next();
        let run_parts = |activations: &mut Activations| {
            while !pipeline.has_stopped()
                && let Some((index, logits)) = next()
            {
                activations.run(backend, weights, &pipeline.stage(index), parts[index], logits);
            }
        };
        backend.threads.run(|| {
            match parts.len() {
                ..TEAMS => run_parts(&mut activations[0]),
                _ => backend.threads.in_teams(activations, run_parts),
            }
            backend.verify(|_| weights.are_floats_intact(backend));
        });
        !pipeline.has_stopped()
    }

    /// The [row](Grid::row) of scores of the `index`th input of the last pass that wanted logits. It may
    /// go on beyond the vocabulary.
    pub(crate) fn logits(&self, mut index: usize) -> (&[[f32; 32]], usize) {
        let mut parts = self.logits.iter();
        loop {
            let part = parts.next().expect("that input wanted logits");
            match index.checked_sub(part.tokens()) {
                Some(later) => index = later,
                None => return part.row(index),
            }
        }
    }

    /// Erases what past texts have left in the scratch space and the buffers.
    pub(crate) fn forget(&mut self) {
        self.cache.clear_scratch();
        (self.activations, self.logits) = Default::default();
    }
}

fn empty_cache(weights: &Weights, backend: &Backend) -> KvCache {
    let nets = weights.layers.iter().filter_map(Layer::delta_net).map(|it| it.weights.clone());
    let layers = weights.layers.iter().filter_map(Layer::attention);
    KvCache::new(backend, layers.filter(|it| it.stores_keys()).map(|it| it.shape))
        .with_states(backend, nets.collect())
}

/// Cuts a pass into nearly equal parts. A cut moves back a little if it then falls between two
/// sequences, since each part reads the KV cache of all its sequences.
fn micro_batches<'a>(
    mut inputs: &'a [Input<'a>],
    weights: &Weights,
    backend: &Backend,
) -> Vec<&'a [Input<'a>]> {
    let is_dense = weights.layers.iter().all(Layer::is_dense);
    let most = if is_dense { MICRO_BATCH_TOKENS } else { MIXTURE_MICRO_BATCH_TOKENS };
    let (mut parts, mut count) = (Vec::new(), inputs.len().div_ceil(most));
    if is_dense && inputs.len() >= PIPELINED_TOKENS && backend.threads.count() >= TEAMS {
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
    fn run(
        &mut self,
        backend: &Backend,
        weights: &Weights,
        stage: &Stage,
        batch: &[Input],
        logits: &mut Grid<Floats>,
    ) {
        let plans = AttentionPlans::new(backend, &weights.layers, &weights.ropes, batch);
        // The norm that a layer applies to its input. The output's comes after the last layer.
        let norm = |index| {
            weights.layers.get(index).map_or(&weights.output_norm, |it: &Layer| &it.mixer_norm)
        };
        self.residual.resize(batch.len() * weights.output_norm.weights.len(), Floats::default());
        backend.update_and_normalize(
            &mut self.residual,
            norm(0),
            &mut self.inputs,
            &|token, row| {
                backend.embed(&weights.embedding, weights.embedding_scale, batch[token].token, row);
            },
        );
        if let Some(embeddings) = &weights.layer_embeddings {
            embeddings.run(backend, batch, &mut self.residual, &mut self.layer_embeddings);
        }
        for (index, layer) in weights.layers.iter().enumerate() {
            let Self { inputs, products, hidden, attended, .. } = self;
            let has_mixed = match &layer.mixer {
                Mixer::Attention(attention) => {
                    backend.multiply(&attention.qkv, inputs, products);
                    let attend = |cache: &mut _| plans.attend(attention, products, cache, attended);
                    stage.with_cache(backend.threads, index, attend)
                }
                Mixer::DeltaNet(net) => {
                    backend.multiply(&net.projections, inputs, products);
                    stage.with_cache(backend.threads, index, |cache| {
                        backend.delta_net(net.cache_layer, batch, products, cache, hidden);
                    })
                }
            };
            if !has_mixed {
                return;
            }
            match &layer.mixer {
                Mixer::Attention(_) => {
                    let groups = attended.len() / batch.len();
                    backend.round_rows(attended, groups, inputs);
                }
                Mixer::DeltaNet(_) => inputs.round(backend, hidden),
            }
            // After the last layer's keys and values are stored, only the tokens whose logits are
            // wanted need any more work.
            if index + 1 == weights.layers.len() && !batch.iter().all(|it| it.wants_logits) {
                let kept = Vec::from_iter((0..batch.len()).filter(|&it| batch[it].wants_logits));
                if kept.is_empty() {
                    logits.reshape(0, 0);
                    return;
                }
                self.keep_only(&kept);
            }
            layer.finish(backend, self, norm(index + 1));
        }
        backend.multiply(std::slice::from_ref(&weights.output), &self.inputs, logits);
        weights.logit_cap.inspect(|&cap| backend.soft_cap(logits, cap));
    }
}
