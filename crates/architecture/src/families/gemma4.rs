//! Gemma 4, dense and with experts. As in Gemma 3, most layers see only a sliding window. The others have
//! wider heads. In its small models, the last layers attend to the keys and values of earlier ones, and
//! each layer has an embedding of its own.

mod checkpoint;

use gguf::{Error, Gguf, count};
use gguf_rs_lib::format::MetadataValue;
use serde_json::Value;

use super::Family;
use crate::config::Config;
use crate::keys::Keys;
use crate::tensors::Source;
use crate::{
    Activation, Architecture, Attention, Dense, Epilogue, Experts, FeedForward, KvSource, Layer,
    MOST_REPEATS, Pairing, Rope, SharedExpert, refuse,
};

/// These three may have a value for each layer.
const IS_LOCAL: &str = "attention.sliding_window_pattern";
const KV_HEADS: &str = "attention.head_count_kv";
const DENSE_WIDTH: &str = "feed_forward_length";
/// Whether the layers that see the whole text use their keys' projection for their values too. Only a
/// converted file has this key.
const HAS_ONE_PROJECTION: &str = "attention.k_eq_v";

pub(super) struct Gemma4;

impl Family for Gemma4 {
    fn name(&self) -> &'static str {
        "gemma4"
    }

    fn describe(&self, keys: &mut Keys) -> Result<Architecture, Error> {
        let (layers, size) = (keys.size("block_count")?, |it: &_| count(it).filter(|&it| it > 0));
        refuse([(layers > MOST_REPEATS, "so large a number of layers")])?;
        let is_local = keys.take_for_layers(IS_LOCAL, layers, MetadataValue::as_bool)?;
        let kv_heads = keys.take_for_layers(KV_HEADS, layers, size)?;
        let dense_widths = keys.take_for_layers(DENSE_WIDTH, layers, size)?;
        keys.set_size(DENSE_WIDTH, dense_widths[0]);

        let mut model = Architecture::usual(keys, Pairing::Halves, Activation::Gelu)?;
        model.embedding_scale = (model.width as f32).sqrt();
        model.logit_cap = keys.float("final_logit_softcapping").map(|cap| cap as f32);
        keys.take("final_logit_softcapping");
        let [global, local] = read_attention(keys)?;
        let base = keys.float("rope.freq_base_swa").unwrap_or(10_000.0);
        model.ropes.push(Rope::new(Pairing::Halves, local.head_width, base));

        let shared = keys.count("attention.shared_kv_layers").unwrap_or(0);
        let first_shared = layers.saturating_sub(shared);
        let epilogue = Epilogue { embedding_width: keys.count("embedding_length_per_layer_input") };
        for (index, layer) in model.layers.iter_mut().enumerate() {
            let kind = if is_local[index] { local } else { global };
            let mut attention = Attention { kv_heads: kv_heads[index], ..kind };
            if index >= first_shared {
                let source = is_local[..first_shared].iter().rposition(|&it| it == is_local[index]);
                let source = source.filter(|&it| kv_heads[it] == kv_heads[index]);
                let what = "a layer that shares keys with no earlier one of its kind";
                attention.kv_source =
                    KvSource::Layer(source.ok_or_else(|| Error::Unsupported(what.into()))?);
            }
            let dense = Dense { width: dense_widths[index], activation: Activation::Gelu };
            let shared = Some(SharedExpert::Normalized(dense));
            let feed_forward = match layer.feed_forward {
                FeedForward::Dense(_) => FeedForward::Dense(dense),
                FeedForward::Experts(experts) => {
                    FeedForward::Experts(Experts { shared, ..experts })
                }
            };
            *layer = Layer { mixer: attention.into(), feed_forward, epilogue: Some(epilogue) };
        }
        Ok(model)
    }

    fn infer_keys(&self, file: &Gguf, keys: &mut Keys) {
        let lacks_values = |name: &String| {
            name.ends_with("attn_k.weight") && !file.has_tensor(&name.replace("attn_k", "attn_v"))
        };
        let given = keys.flag(HAS_ONE_PROJECTION);
        keys.set_flag(HAS_ONE_PROJECTION, given.unwrap_or(file.tensors.keys().any(lacks_values)));
    }

    fn model_types(&self) -> &'static [&'static str] {
        &["gemma4", "gemma4_text", "gemma4_unified", "gemma4_unified_text"]
    }

    fn defaults(&self, model_type: &str) -> Value {
        checkpoint::defaults(model_type)
    }

    fn convert(&self, config: &mut Config, keys: &mut Keys) -> Result<(), Error> {
        checkpoint::convert(config, keys)
    }

    fn tensors(&self, layer: &Layer) -> Vec<Source> {
        checkpoint::tensors(layer)
    }

    fn other_tensors(
        &self,
        model: &Architecture,
        vocabulary_size: usize,
    ) -> Vec<(Source, Vec<usize>)> {
        let parts = model.layer_embeddings(vocabulary_size).into_iter().flatten();
        let parts = parts.zip(checkpoint::LAYER_EMBEDDINGS);
        parts.map(|((part, shape), from)| (Source::new(part, from), shape)).collect()
    }

    fn unused_tensors(&self, layer: &Layer) -> &'static [&'static str] {
        checkpoint::unused_tensors(layer)
    }

    fn unused_prefixes(&self) -> &'static [&'static str] {
        &["vision_tower.", "audio_tower.", "embed_vision.", "embed_audio.", "vision_embedder."]
    }
}

/// That of the layers which see the whole text, and that of the others.
fn read_attention(keys: &Keys) -> Result<[Attention; 2], Error> {
    let usual = Attention { query_scale: 1.0, normalizes_values: true, ..Attention::read(keys)? };
    let head_width = keys.size("attention.key_length_swa")?;
    let differs = |key| keys.count(key).is_some_and(|it| it != head_width);
    refuse([
        (differs("attention.value_length_swa"), "a value_length other than the key_length"),
        (differs("rope.dimension_count_swa"), "this rope.dimension_count_swa"),
    ])?;
    let kv_source = match keys.flag(HAS_ONE_PROJECTION) {
        Some(true) => KvSource::OneProjection,
        _ => KvSource::TwoProjections,
    };
    let window = Some(keys.size("attention.sliding_window")?);
    Ok([Attention { kv_source, ..usual }, Attention { head_width, window, rope: 1, ..usual }])
}
