//! Llama 2 and 3, SmolLM2, Mistral and Mixtral, all of which GGUF calls `llama`.

use gguf::Error;
use serde_json::{Value, json};

use super::Family;
use crate::config::Config;
use crate::keys::Keys;
use crate::tensors::{Source, interleave_halves};
use crate::{Activation, Architecture, Attention, Dense, Experts, FeedForward, Layer, Pairing};

pub(super) const ATTENTION: &[Source] = &[
    Source::new("attn_norm.weight", "input_layernorm.weight"),
    Source::new("attn_q.weight", "self_attn.q_proj.weight").with(interleave_halves),
    Source::new("attn_k.weight", "self_attn.k_proj.weight").with(interleave_halves),
    Source::new("attn_v.weight", "self_attn.v_proj.weight"),
    Source::new("attn_output.weight", "self_attn.o_proj.weight"),
    Source::new("ffn_norm.weight", "post_attention_layernorm.weight"),
];

const MIXTRAL_EXPERTS: &[Source] = &[
    Source::new("ffn_gate_exps.weight", "block_sparse_moe.experts.*.w1.weight"),
    Source::new("ffn_up_exps.weight", "block_sparse_moe.experts.*.w3.weight"),
    Source::new("ffn_down_exps.weight", "block_sparse_moe.experts.*.w2.weight"),
    Source::new("ffn_gate_inp.weight", "block_sparse_moe.gate.weight"),
];

pub(super) struct Llama;

impl Family for Llama {
    fn name(&self) -> &'static str {
        "llama"
    }

    fn describe(&self, keys: &mut Keys) -> Result<Architecture, Error> {
        Architecture::usual(keys, Pairing::Neighbours, Activation::Silu)
    }

    fn model_types(&self) -> &'static [&'static str] {
        &["llama", "mistral", "mixtral"]
    }

    fn defaults(&self, model_type: &str) -> Value {
        match model_type {
            "llama" => json!({"max_position_embeddings": 2048}),
            "mistral" => json!({"sliding_window": 4096}),
            _ => json!({"rope_theta": 1e6, "rms_norm_eps": 1e-5}),
        }
    }

    fn convert(&self, config: &mut Config, keys: &mut Keys) -> Result<(), Error> {
        Attention::convert(config, keys)?;
        if config.model_type != "llama" {
            fit_context_in_window(config, keys)?;
        }
        match &*config.model_type {
            "mixtral" => Experts::convert(config, keys, "intermediate_size"),
            _ => Dense::convert(config, keys),
        }
    }

    fn tensors(&self, layer: &Layer) -> Vec<Source> {
        match layer.feed_forward {
            FeedForward::Dense(_) => [ATTENTION, Dense::TENSORS].concat(),
            FeedForward::Experts(_) => [ATTENTION, MIXTRAL_EXPERTS].concat(),
        }
    }
}

/// Mistral's window hides nothing from a text that fits in it.
pub(super) fn fit_context_in_window(config: &Config, keys: &mut Keys) -> Result<(), Error> {
    let window = config.size_or("sliding_window", usize::MAX)?;
    keys.set_size("context_length", keys.size("context_length")?.min(window));
    Ok(())
}
