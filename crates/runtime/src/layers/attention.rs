//! A layer's attention.

use architecture::{Arithmetic, KvSource};
use cpu::{
    AttentionPlan, AttentionShape, AttentionStep, Backend, Floats, Grid, Heads, Input, KvCache,
    Loader, Matrix, Precision, Projected, Rope, Rotations,
};
use gguf::Error;
use protocol::integrity;

use super::{Layer, LayerLoader};

/// The largest root mean square of a head's key biases with which keys are rounded to 8 bits.
const LARGEST_BIAS: f32 = 3.0;
/// The same limit for the weights of the keys' norm, as a multiple of their median.
const LARGEST_SPREAD: f32 = 3.0;

pub(crate) struct Attention {
    /// The query, key and value projections, as far as it has them.
    pub(crate) qkv: Vec<Matrix>,
    pub(crate) shape: AttentionShape,
    heads: Heads,
    /// Which of the model's RoPEs it uses.
    rope: usize,
    /// Its number in the KV cache.
    cache_layer: usize,
}

impl Attention {
    pub(super) fn load(
        loader: &mut LayerLoader,
        described: architecture::Attention,
    ) -> Result<Self, Error> {
        let architecture::Attention { kv_heads, head_width, rope, kv_source, .. } = described;
        let parts = ["attn_q.weight", "attn_k.weight", "attn_v.weight"];
        let (projected, parts) = match kv_source {
            KvSource::TwoProjections => (Projected::KeysAndValues, &parts[..]),
            KvSource::OneProjection => (Projected::Keys, &parts[..2]),
            KvSource::Layer(_) => {
                // Some files have these even in the layers that do not use them.
                for part in [parts[1], parts[2], "attn_k_norm.weight"] {
                    loader.ignore(part);
                }
                (Projected::Nothing, &parts[..1])
            }
        };
        let qkv =
            parts.iter().map(|it| loader.read(it, Loader::matrix)).collect::<Result<_, _>>()?;
        let heads = load_heads(loader, described, projected)?;
        if let KvSource::Layer(index) = kv_source {
            let source = loader.earlier[index].attention().expect("only attention shares keys");
            return Ok(Self { qkv, heads, rope, ..*source });
        }
        let is_int8 =
            loader.arithmetic == Arithmetic::Int8 && !has_outlier_keys(&heads, head_width);
        let precision = if is_int8 { Precision::Int8 } else { Precision::Half };
        let window = described.window.unwrap_or(usize::MAX);
        let shape =
            AttentionShape { heads: described.heads, kv_heads, head_width, window, precision };
        Ok(Self { qkv, shape, heads, rope, cache_layer: loader.earlier_mixers_of_its_kind() })
    }

    /// Whether it has a place of its own in the KV cache.
    pub(crate) fn stores_keys(&self) -> bool {
        self.heads.projected != Projected::Nothing
    }

    pub(super) fn checksum(&self) -> u64 {
        integrity::checksum(&(self.shape, &self.heads, self.rope, self.cache_layer))
    }
}

/// A tensor that such a layer cannot use is left in the file, and so is refused.
fn load_heads(
    loader: &mut LayerLoader,
    described: architecture::Attention,
    projected: Projected,
) -> Result<Heads, Error> {
    let architecture::Attention { head_width, query_scale, is_gated, .. } = described;
    let norm_epsilon = loader.architecture.norm_epsilon;
    let has_biases = !is_gated && projected == Projected::KeysAndValues;
    let mut bias = |part| if has_biases { loader.optional(part) } else { Ok(None) };
    let biases = [bias("attn_q.bias")?, bias("attn_k.bias")?, bias("attn_v.bias")?];
    let norms = [
        loader.optional("attn_q_norm.weight")?,
        loader.optional("attn_k_norm.weight")?,
        described.normalizes_values.then(|| vec![1.0; head_width]),
    ];
    let sinks = loader.optional("attn_sinks.weight")?;
    Ok(Heads { biases, norms, norm_epsilon, query_scale, is_gated, sinks, projected })
}

/// What the attention of all layers has in common, for one micro-batch.
pub(crate) struct AttentionPlans<'a> {
    /// One for each of the model's RoPEs.
    rotations: Vec<Rotations>,
    /// One for each distinct shape.
    plans: Vec<(AttentionShape, AttentionPlan<'a>)>,
}

impl<'a> AttentionPlans<'a> {
    pub(crate) fn new(
        backend: &'a Backend,
        layers: &[Layer],
        ropes: &[Rope],
        batch: &'a [Input<'a>],
    ) -> Self {
        let mut plans = Vec::new();
        for &Attention { shape, .. } in layers.iter().filter_map(Layer::attention) {
            if plans.iter().all(|(planned, _)| *planned != shape) {
                plans.push((shape, AttentionPlan::new(backend, shape, batch)));
            }
        }
        Self { rotations: ropes.iter().map(|rope| rope.at(backend, batch)).collect(), plans }
    }

    /// Puts the keys and values of `qkv` in the cache, and computes attention for its queries. `output` gets one
    /// token's row after another.
    pub(crate) fn attend(
        &self,
        attention: &Attention,
        qkv: &Grid<Floats>,
        cache: &mut KvCache,
        output: &mut Vec<Floats>,
    ) {
        let Attention { shape, ref heads, rope, cache_layer: layer, .. } = *attention;
        let (_, plan) = self.plans.iter().find(|it| it.0 == shape).expect("every shape has a plan");
        plan.attend(
            AttentionStep { layer, qkv, heads, rotations: &self.rotations[rope] },
            cache,
            output,
        );
    }
}

/// Whether the biases (in Qwen 2) or norm (in Qwen 3 and Gemma 3) make part of every key much
/// larger than the rest. That part would set the key's scale, and leave too few bits for the rest.
///
/// A change to this rule changes the logits of converted models.
fn has_outlier_keys(heads: &Heads, head_width: usize) -> bool {
    let rms =
        |head: &[f32]| (head.iter().map(|it| it * it).sum::<f32>() / head_width as f32).sqrt();
    let is_uneven = |norm: &Vec<f32>| {
        let mut magnitudes = Vec::from_iter(norm.iter().map(|weight| weight.abs()));
        magnitudes.sort_by(f32::total_cmp);
        rms(norm) > LARGEST_SPREAD * magnitudes[head_width / 2]
    };
    let ([_, biases, _], [_, norm, _]) = (&heads.biases, &heads.norms);
    let mut heads = biases.iter().flat_map(|biases| biases.chunks(head_width));
    heads.any(|head| rms(head) > LARGEST_BIAS) || norm.as_ref().is_some_and(is_uneven)
}
