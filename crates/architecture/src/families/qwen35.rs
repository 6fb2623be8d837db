//! Qwen 3.5, 3.6 and 3.8, dense or with experts. Three layers in four have a Gated DeltaNet, and the fourth
//! has gated attention. Their RoPE has three axes for images, which for a text are all its position.

use gguf::Error;
use gguf_rs_lib::format::MetadataValue;
use serde_json::{Value, json};

use super::Family;
use super::qwen3_moe::EXPERTS;
use crate::config::Config;
use crate::keys::Keys;
use crate::tensors::{OUTPUT_NORM, Source, add_one};
use crate::{
    Activation, Architecture, Attention, DeltaShape, Dense, Experts, FeedForward, Layer, Mixer,
    Pairing, SharedExpert, refuse,
};

/// Every layer whose number, counted from one, is a multiple of this has attention.
const INTERVAL: &str = "full_attention_interval";
const SHARED_WIDTH: &str = "expert_shared_feed_forward_length";

const NORMS: &[Source] = &[
    Source::new("attn_norm.weight", "input_layernorm.weight").with(add_one),
    Source::new("post_attention_norm.weight", "post_attention_layernorm.weight").with(add_one),
];

const ATTENTION: &[Source] = &[
    Source::new("attn_q.weight", "self_attn.q_proj.weight"),
    Source::new("attn_q_norm.weight", "self_attn.q_norm.weight").with(add_one),
    Source::new("attn_k.weight", "self_attn.k_proj.weight"),
    Source::new("attn_k_norm.weight", "self_attn.k_norm.weight").with(add_one),
    Source::new("attn_v.weight", "self_attn.v_proj.weight"),
    Source::new("attn_output.weight", "self_attn.o_proj.weight"),
];

const DELTA_NET: &[Source] = &[
    Source::new("attn_qkv.weight", "linear_attn.in_proj_qkv.weight"),
    Source::new("attn_gate.weight", "linear_attn.in_proj_z.weight"),
    Source::new("ssm_alpha.weight", "linear_attn.in_proj_a.weight"),
    Source::new("ssm_beta.weight", "linear_attn.in_proj_b.weight"),
    Source::new("ssm_conv1d.weight", "linear_attn.conv1d.weight"),
    Source::new("ssm_a", "linear_attn.A_log").with(negated_exp),
    Source::new("ssm_dt.bias", "linear_attn.dt_bias"),
    Source::new("ssm_norm.weight", "linear_attn.norm.weight"),
    Source::new("ssm_out.weight", "linear_attn.out_proj.weight"),
];

/// The published checkpoints have all the experts in two tensors.
const FUSED_EXPERTS: &[Source] = &[
    Source::new("ffn_gate_up_exps.weight", "mlp.experts.gate_up_proj"),
    Source::new("ffn_down_exps.weight", "mlp.experts.down_proj"),
    Source::new("ffn_gate_inp.weight", "mlp.gate.weight"),
];

const SHARED_EXPERT: &[Source] = &[
    Source::new("ffn_gate_shexp.weight", "mlp.shared_expert.gate_proj.weight"),
    Source::new("ffn_up_shexp.weight", "mlp.shared_expert.up_proj.weight"),
    Source::new("ffn_down_shexp.weight", "mlp.shared_expert.down_proj.weight"),
    Source::new("ffn_gate_inp_shexp.weight", "mlp.shared_expert_gate.weight"),
];

pub(super) struct Qwen35 {
    pub(super) has_experts: bool,
}

impl Family for Qwen35 {
    fn name(&self) -> &'static str {
        if self.has_experts { "qwen35moe" } else { "qwen35" }
    }

    fn describe(&self, keys: &mut Keys) -> Result<Architecture, Error> {
        let mut model = Architecture::usual(keys, Pairing::Halves, Activation::Silu)?;
        model.feed_forward_norm = "post_attention_norm.weight";
        // The head that predicts several tokens is counted among a file's layers.
        model.unused_layers = keys.count("nextn_predict_layers").unwrap_or(0);
        model.layers.truncate(model.layers.len().saturating_sub(model.unused_layers));
        let attention = Mixer::Attention(Attention { is_gated: true, ..Attention::read(keys)? });
        let net = Mixer::DeltaNet(DeltaShape::read(keys)?);
        let are_recurrent = recurrent_layers(keys, model.layers.len())?;
        refuse([(!are_recurrent.contains(&false), "a model with no layer of attention")])?;
        for (layer, is_recurrent) in model.layers.iter_mut().zip(are_recurrent) {
            layer.mixer = if is_recurrent { net } else { attention };
            if let FeedForward::Experts(experts) = &mut layer.feed_forward {
                let width = keys.size(SHARED_WIDTH)?;
                experts.shared = Some(SharedExpert::Gated(Dense { width, ..experts.network }));
            }
        }
        Ok(model)
    }

    fn model_types(&self) -> &'static [&'static str] {
        match self.has_experts {
            true => &["qwen3_5_moe", "qwen3_5_moe_text"],
            false => &["qwen3_5", "qwen3_5_text"],
        }
    }

    fn defaults(&self, _: &str) -> Value {
        json!({
            "vocab_size": 248_320, "max_position_embeddings": 32_768, "partial_rotary_factor": 0.25,
            "num_attention_heads": 16, "num_key_value_heads": if self.has_experts { 2 } else { 4 },
            "head_dim": 256, "linear_conv_kernel_dim": 4, "linear_key_head_dim": 128,
            "linear_value_head_dim": 128, "linear_num_key_heads": 16, "linear_num_value_heads": 32,
            "num_experts": 256, "num_experts_per_tok": 8, "moe_intermediate_size": 512,
            "shared_expert_intermediate_size": 512,
        })
    }

    fn convert(&self, config: &mut Config, keys: &mut Keys) -> Result<(), Error> {
        // `transformers` ignores these, but other servers obey them, so the model is ambiguous.
        let is_silu = ["silu", "swish"].iter().any(|&it| !config.differs("output_gate_type", it));
        refuse([
            (!is_silu, "this output_gate_type"),
            (config.differs("attn_output_gate", true), "Qwen 3.5 without attn_output_gate"),
            (config.differs("norm_topk_prob", true), "a router without norm_topk_prob"),
        ])?;
        let listed = config["layer_types"].as_array().into_iter().flatten();
        let first = (1..).zip(listed).find(|it| it.1 == "full_attention").map(|it| it.0);
        keys.set_size(INTERVAL, first.map_or_else(|| config.size_or(INTERVAL, 4), Ok)?);
        Attention::convert(config, keys)?;
        DeltaShape::convert(config, keys)?;
        if !self.has_experts {
            return Dense::convert(config, keys);
        }
        keys.set_size(SHARED_WIDTH, config.size("shared_expert_intermediate_size")?);
        Experts::convert(config, keys, "moe_intermediate_size")
    }

    fn tensors(&self, layer: &Layer) -> Vec<Source> {
        match self.has_experts {
            true => [NORMS, mixer(layer), FUSED_EXPERTS, SHARED_EXPERT].concat(),
            false => [NORMS, mixer(layer), Dense::TENSORS].concat(),
        }
    }

    fn resaved_tensors(&self, layer: &Layer) -> Option<Vec<Source>> {
        self.has_experts.then(|| [NORMS, mixer(layer), EXPERTS, SHARED_EXPERT].concat())
    }

    fn output_norm(&self) -> Source {
        Source::new(OUTPUT_NORM, "norm.weight").with(add_one)
    }

    fn unused_prefixes(&self) -> &'static [&'static str] {
        &["visual.", "mtp."]
    }
}

/// Whether each of the first `layers` has a Gated DeltaNet. Some files list that, and the others have a rule.
fn recurrent_layers(keys: &mut Keys, layers: usize) -> Result<Vec<bool>, Error> {
    const LIST: &str = "attention.recurrent_layers";
    let interval = keys.count(INTERVAL).unwrap_or(4);
    let flag = |value: &MetadataValue| value.as_bool().or_else(|| Some(gguf::count(value)? > 0));
    let flags = match keys.take(LIST) {
        None => Some((1..=layers).map(|number| !number.is_multiple_of(interval)).collect()),
        Some(MetadataValue::Array(list)) => list.iter().take(layers).map(flag).collect(),
        Some(_) => None,
    };
    flags.filter(|flags: &Vec<_>| flags.len() == layers).ok_or_else(|| Error::malformed(LIST))
}

fn mixer(layer: &Layer) -> &'static [Source] {
    match layer.mixer {
        Mixer::Attention(_) => ATTENTION,
        Mixer::DeltaNet(_) => DELTA_NET,
    }
}

/// A checkpoint has the logarithm of each head's rate of decay.
fn negated_exp(values: Vec<f32>, _: usize) -> Vec<f32> {
    values.into_iter().map(|value| -libm::expf(value)).collect()
}
