//! Qwen 2 and 2.5, whose queries, keys and values have biases.

use gguf::Error;

use super::Family;
use crate::config::Config;
use crate::keys::Keys;
use crate::tensors::Source;
use crate::{Activation, Architecture, Attention, Dense, Layer, Pairing};

const ATTENTION: &[Source] = &[
    Source::new("attn_norm.weight", "input_layernorm.weight"),
    Source::new("attn_q.weight", "self_attn.q_proj.weight"),
    Source::new("attn_q.bias", "self_attn.q_proj.bias"),
    Source::new("attn_k.weight", "self_attn.k_proj.weight"),
    Source::new("attn_k.bias", "self_attn.k_proj.bias"),
    Source::new("attn_v.weight", "self_attn.v_proj.weight"),
    Source::new("attn_v.bias", "self_attn.v_proj.bias"),
    Source::new("attn_output.weight", "self_attn.o_proj.weight"),
    Source::new("ffn_norm.weight", "post_attention_layernorm.weight"),
];

pub(super) struct Qwen2;

impl Family for Qwen2 {
    fn name(&self) -> &'static str {
        "qwen2"
    }

    fn describe(&self, keys: &mut Keys) -> Result<Architecture, Error> {
        Architecture::usual(keys, Pairing::Halves, Activation::Silu)
    }

    fn model_types(&self) -> &'static [&'static str] {
        &["qwen2"]
    }

    fn convert(&self, config: &mut Config, keys: &mut Keys) -> Result<(), Error> {
        // It has its biases whatever this says.
        config.take("attention_bias");
        Attention::convert(config, keys)?;
        Dense::convert(config, keys)
    }

    fn tensors(&self, _: &Layer) -> Vec<Source> {
        [ATTENTION, Dense::TENSORS].concat()
    }
}
