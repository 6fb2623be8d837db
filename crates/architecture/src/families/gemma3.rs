//! Gemma 3. Most of its layers see only a sliding window, and each step has a norm after it as well as
//! before.

use gguf::{Error, count};
use serde_json::{Value, json};

use super::Family;
use crate::config::Config;
use crate::keys::Keys;
use crate::rope::Parameters;
use crate::tensors::{OUTPUT_NORM, Source, add_one};
use crate::{Activation, Architecture, Attention, Dense, Layer, Pairing, Rope, refuse};

/// Every sixth layer sees the whole text.
const PERIOD: usize = 6;
/// The 27B model scales queries differently, and no key in a GGUF file says so. It is recognised by
/// its number of layers.
const LAYERS_OF_27B: usize = 62;

const ATTENTION: &[Source] = &[
    Source::new("attn_norm.weight", "input_layernorm.weight").with(add_one),
    Source::new("attn_q.weight", "self_attn.q_proj.weight"),
    Source::new("attn_q_norm.weight", "self_attn.q_norm.weight").with(add_one),
    Source::new("attn_k.weight", "self_attn.k_proj.weight"),
    Source::new("attn_k_norm.weight", "self_attn.k_norm.weight").with(add_one),
    Source::new("attn_v.weight", "self_attn.v_proj.weight"),
    Source::new("attn_output.weight", "self_attn.o_proj.weight"),
    Source::new("post_attention_norm.weight", "post_attention_layernorm.weight").with(add_one),
    Source::new("ffn_norm.weight", "pre_feedforward_layernorm.weight").with(add_one),
    Source::new("post_ffw_norm.weight", "post_feedforward_layernorm.weight").with(add_one),
];

pub(super) struct Gemma3;

impl Family for Gemma3 {
    fn name(&self) -> &'static str {
        "gemma3"
    }

    fn describe(&self, keys: &mut Keys) -> Result<Architecture, Error> {
        let period = keys.take("attention.sliding_window_pattern");
        let is_other = period.is_some_and(|it| count(&it) != Some(PERIOD));
        refuse([(is_other, "this sliding-window pattern")])?;
        let mut model = Architecture::usual(keys, Pairing::Halves, Activation::Gelu)?;
        model.embedding_scale = (model.width as f32).sqrt();

        let query_scale = 1.0 / (query_scalar(keys)? as f32).sqrt();
        let global = Attention { query_scale, ..Attention::read(keys)? };
        let mut local = global;
        if let Some(window) = keys.count("attention.sliding_window") {
            local = Attention { window: Some(window), rope: model.ropes.len(), ..global };
            let base = keys.float("rope.freq_base_swa").unwrap_or(10_000.0);
            model.ropes.push(Rope::new(Pairing::Halves, local.head_width, base));
        }
        for (number, layer) in (1..).zip(&mut model.layers) {
            layer.mixer = if number % PERIOD == 0 { global } else { local }.into();
        }
        Ok(model)
    }

    fn model_types(&self) -> &'static [&'static str] {
        &["gemma3", "gemma3_text"]
    }

    fn defaults(&self, _: &str) -> Value {
        json!({
            "vocab_size": 262_208, "num_attention_heads": 8, "num_key_value_heads": 4,
            "head_dim": 256, "query_pre_attn_scalar": 256, "max_position_embeddings": 131_072,
            "rope_theta": 1e6, "rope_local_base_freq": 1e4, "sliding_window": 4096,
            "tie_word_embeddings": true,
        })
    }

    fn convert(&self, config: &mut Config, keys: &mut Keys) -> Result<(), Error> {
        Attention::convert(config, keys)?;
        Dense::convert(config, keys)?;
        let usual_base = config.number("rope_local_base_freq")?;
        let local = Parameters::read(&config["rope_parameters"]["sliding_attention"], usual_base)?;
        keys.set_size("attention.sliding_window", config.size("sliding_window")?);
        keys.set_float("rope.freq_base_swa", local.base);

        let scalar = config["query_pre_attn_scalar"].as_f64();
        refuse([
            (local.is_scaled(), "scaled RoPE in local layers"),
            (config.differs("hidden_activation", "gelu_pytorch_tanh"), "this activation function"),
            (config.differs("sliding_window_pattern", PERIOD), "this sliding_window_pattern"),
            (scalar != Some(query_scalar(keys)? as f64), "this query_pre_attn_scalar"),
        ])?;
        config.take("sliding_window_pattern");
        // `transformers` obeys only `hidden_activation`.
        config.take("hidden_act");
        Ok(())
    }

    fn tensors(&self, _: &Layer) -> Vec<Source> {
        [ATTENTION, Dense::TENSORS].concat()
    }

    fn output_norm(&self) -> Source {
        Source::new(OUTPUT_NORM, "norm.weight").with(add_one)
    }
}

/// Queries are divided by the square root of this.
fn query_scalar(keys: &Keys) -> Result<usize, Error> {
    let Attention { heads, head_width, .. } = Attention::read(keys)?;
    let is_27b = keys.size("block_count")? == LAYERS_OF_27B;
    Ok(if is_27b { keys.size("embedding_length")? / heads } else { head_width })
}
