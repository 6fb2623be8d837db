//! The dense models of Qwen 3, which normalize each query and key.

use gguf::Error;
use serde_json::{Value, json};

use super::Family;
use crate::config::Config;
use crate::keys::Keys;
use crate::tensors::Source;
use crate::{Activation, Architecture, Attention, Dense, Layer, Pairing};

pub(super) const ATTENTION: &[Source] = &[
    Source::new("attn_norm.weight", "input_layernorm.weight"),
    Source::new("attn_q.weight", "self_attn.q_proj.weight"),
    Source::new("attn_q_norm.weight", "self_attn.q_norm.weight"),
    Source::new("attn_k.weight", "self_attn.k_proj.weight"),
    Source::new("attn_k_norm.weight", "self_attn.k_norm.weight"),
    Source::new("attn_v.weight", "self_attn.v_proj.weight"),
    Source::new("attn_output.weight", "self_attn.o_proj.weight"),
    Source::new("ffn_norm.weight", "post_attention_layernorm.weight"),
];

pub(super) struct Qwen3;

impl Family for Qwen3 {
    fn name(&self) -> &'static str {
        "qwen3"
    }

    fn describe(&self, keys: &mut Keys) -> Result<Architecture, Error> {
        Architecture::usual(keys, Pairing::Halves, Activation::Silu)
    }

    fn model_types(&self) -> &'static [&'static str] {
        &["qwen3"]
    }

    fn defaults(&self, _: &str) -> Value {
        json!({"head_dim": 128})
    }

    fn convert(&self, config: &mut Config, keys: &mut Keys) -> Result<(), Error> {
        Attention::convert(config, keys)?;
        Dense::convert(config, keys)
    }

    fn tensors(&self, _: &Layer) -> Vec<Source> {
        [ATTENTION, Dense::TENSORS].concat()
    }
}
