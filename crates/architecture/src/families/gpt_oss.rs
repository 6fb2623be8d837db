//! OpenAI's gpt-oss. Every other layer sees only a sliding window, each head has a sink, and nearly every
//! product has a bias. Its experts are published in MXFP4.

use gguf::Error;
use serde_json::{Value, json};

use super::Family;
use crate::config::Config;
use crate::keys::Keys;
use crate::tensors::{Source, transpose, unzip, unzip_columns};
use crate::{Activation, Architecture, Attention, Experts, Layer, Pairing, Rope, refuse};

const TENSORS: &[Source] = &[
    Source::new("attn_norm.weight", "input_layernorm.weight"),
    Source::new("attn_q.weight", "self_attn.q_proj.weight"),
    Source::new("attn_q.bias", "self_attn.q_proj.bias"),
    Source::new("attn_k.weight", "self_attn.k_proj.weight"),
    Source::new("attn_k.bias", "self_attn.k_proj.bias"),
    Source::new("attn_v.weight", "self_attn.v_proj.weight"),
    Source::new("attn_v.bias", "self_attn.v_proj.bias"),
    Source::new("attn_sinks.weight", "self_attn.sinks"),
    Source::new("attn_output.weight", "self_attn.o_proj.weight"),
    Source::new("attn_output.bias", "self_attn.o_proj.bias"),
    Source::new("post_attention_norm.weight", "post_attention_layernorm.weight"),
    Source::new("ffn_gate_inp.weight", "mlp.router.weight"),
    Source::new("ffn_gate_inp.bias", "mlp.router.bias"),
    // The outputs of each expert's gate alternate with those of its `up`.
    Source::transposed("ffn_gate_up_exps.weight", "mlp.experts.gate_up_proj").with(unzip_columns),
    Source::new("ffn_gate_up_exps.bias", "mlp.experts.gate_up_proj_bias").with(unzip),
    Source::transposed("ffn_down_exps.weight", "mlp.experts.down_proj").with(transpose),
    Source::new("ffn_down_exps.bias", "mlp.experts.down_proj_bias"),
];

pub(super) struct GptOss;

impl Family for GptOss {
    fn name(&self) -> &'static str {
        "gpt-oss"
    }

    fn describe(&self, keys: &mut Keys) -> Result<Architecture, Error> {
        Rope::assume_untruncated(keys);
        let mut model = Architecture::usual(keys, Pairing::Halves, Activation::ClampedSwiglu)?;
        model.feed_forward_norm = "post_attention_norm.weight";
        let base = keys.float("rope.freq_base");
        let has_second_base = keys.float("rope.freq_base_swa").is_some_and(|it| Some(it) != base);
        refuse([(has_second_base, "this rope.freq_base_swa")])?;
        let window = Some(keys.size("attention.sliding_window")?);
        let local = Attention { window, ..Attention::read(keys)? };
        model.layers.iter_mut().step_by(2).for_each(|layer| layer.mixer = local.into());
        Ok(model)
    }

    fn model_types(&self) -> &'static [&'static str] {
        &["gpt_oss"]
    }

    fn defaults(&self, _: &str) -> Value {
        json!({
            "vocab_size": 201_088, "num_attention_heads": 64, "num_key_value_heads": 8, "head_dim": 64,
            "num_local_experts": 128, "num_experts_per_tok": 4, "sliding_window": 128,
            "max_position_embeddings": 131_072, "rms_norm_eps": 1e-5, "rope_theta": 1.5e5,
            "rope_parameters": {
                "rope_type": "yarn", "factor": 32.0, "truncate": false,
                "original_max_position_embeddings": 4096,
            },
        })
    }

    fn convert(&self, config: &mut Config, keys: &mut Keys) -> Result<(), Error> {
        let differs = |key, usual| !config[key].is_null() && config[key].as_f64() != Some(usual);
        refuse([
            (config.differs("attention_bias", true), "gpt-oss without attention_bias"),
            (differs("swiglu_limit", 7.0), "this swiglu_limit"),
            (differs("swiglu_alpha", 1.702), "this swiglu_alpha"),
        ])?;
        config.take("attention_bias");
        if config.is_mxfp4() {
            config.take("quantization_config");
        }
        keys.set_size("attention.sliding_window", config.size("sliding_window")?);
        Attention::convert(config, keys)?;
        Experts::convert(config, keys, "intermediate_size")
    }

    fn tensors(&self, _: &Layer) -> Vec<Source> {
        TENSORS.into()
    }
}
