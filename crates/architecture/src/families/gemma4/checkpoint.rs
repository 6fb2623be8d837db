//! The keys and the tensors of a checkpoint of Gemma 4.

use gguf::Error;
use gguf_rs_lib::format::MetadataValue::{Bool, U32};
use serde_json::{Value, json};

use super::{DENSE_WIDTH, HAS_ONE_PROJECTION, IS_LOCAL, KV_HEADS};
use crate::config::{Config, LARGEST_SIZE};
use crate::keys::Keys;
use crate::rope::Parameters;
use crate::tensors::Source;
use crate::{Attention, Dense, FeedForward, KvSource, Layer, MOST_REPEATS, Mixer, refuse};

const ALWAYS: &[Source] = &[
    Source::new("attn_norm.weight", "input_layernorm.weight"),
    Source::new("attn_q.weight", "self_attn.q_proj.weight"),
    Source::new("attn_q_norm.weight", "self_attn.q_norm.weight"),
    Source::new("attn_output.weight", "self_attn.o_proj.weight"),
    Source::new("post_attention_norm.weight", "post_attention_layernorm.weight"),
    Source::new("ffn_norm.weight", "pre_feedforward_layernorm.weight"),
    Source::new("post_ffw_norm.weight", "post_feedforward_layernorm.weight"),
    Source::new("layer_output_scale.weight", "layer_scalar"),
];
const KEYS_AND_VALUES: [Source; 3] = [
    Source::new("attn_k.weight", "self_attn.k_proj.weight"),
    Source::new("attn_k_norm.weight", "self_attn.k_norm.weight"),
    Source::new("attn_v.weight", "self_attn.v_proj.weight"),
];
const EXPERTS: &[Source] = &[
    Source::new("ffn_gate_inp.weight", "router.proj.weight"),
    Source::new("ffn_gate_inp.scale", "router.scale"),
    Source::new("ffn_down_exps.scale", "router.per_expert_scale"),
    Source::new("ffn_gate_up_exps.weight", "experts.gate_up_proj"),
    Source::new("ffn_down_exps.weight", "experts.down_proj"),
    Source::new("pre_ffw_norm_2.weight", "pre_feedforward_layernorm_2.weight"),
    Source::new("post_ffw_norm_1.weight", "post_feedforward_layernorm_1.weight"),
    Source::new("post_ffw_norm_2.weight", "post_feedforward_layernorm_2.weight"),
];
const OWN_EMBEDDING: &[Source] = &[
    Source::new("inp_gate.weight", "per_layer_input_gate.weight"),
    Source::new("proj.weight", "per_layer_projection.weight"),
    Source::new("post_norm.weight", "post_per_layer_input_norm.weight"),
];
/// In the order of [`Architecture::layer_embeddings`](crate::Architecture::layer_embeddings).
pub(super) const LAYER_EMBEDDINGS: [&str; 3] = [
    "embed_tokens_per_layer.weight",
    "per_layer_model_projection.weight",
    "per_layer_projection_norm.weight",
];

pub(super) fn defaults(model_type: &str) -> Value {
    let (context, window, embedding_width) =
        if model_type.contains("unified") { (262_144, 1024, 0) } else { (131_072, 512, 256) };
    json!({
        "vocab_size": 262_144, "num_attention_heads": 8, "num_key_value_heads": 4, "head_dim": 256,
        "global_head_dim": 512, "max_position_embeddings": context, "sliding_window": window,
        "hidden_size_per_layer_input": embedding_width, "tie_word_embeddings": true,
        "rope_parameters": {
            "sliding_attention": {"rope_type": "default", "rope_theta": 1e4},
            "full_attention":
                {"rope_type": "proportional", "partial_rotary_factor": 0.25, "rope_theta": 1e6},
        },
    })
}

pub(super) fn convert(config: &mut Config, keys: &mut Keys) -> Result<(), Error> {
    let layers = keys.size("block_count")?;
    let local_rope = Parameters::read(&config["rope_parameters"]["sliding_attention"], 1e4)?;
    refuse([
        (layers > MOST_REPEATS, "so large a number of layers"),
        (local_rope.is_scaled(), "scaled RoPE in local layers"),
        (config.differs("hidden_activation", "gelu_pytorch_tanh"), "this activation function"),
    ])?;
    // `transformers` has the last layer see the whole text, whatever `layer_types` says.
    let is_local = Vec::from_iter((0..layers).map(|index| match &config["layer_types"] {
        _ if index + 1 == layers => false,
        Value::Null => (index + 1) % 6 != 0,
        types => types[index] == "sliding_attention",
    }));
    convert_attention(config, keys, &is_local)?;
    keys.set_float("rope.freq_base_swa", local_rope.base);

    let shared = size_or_zero(config, "num_kv_shared_layers")?;
    let width = config.size("intermediate_size")? as u32;
    let is_doubled = |index| config["use_double_wide_mlp"] == true && index + shared >= layers;
    keys.set_list(DENSE_WIDTH, (0..layers).map(|index| U32(width << u32::from(is_doubled(index)))));
    keys.set_size("attention.shared_kv_layers", shared);
    let embedding_width = size_or_zero(config, "hidden_size_per_layer_input")?;
    keys.set_size("embedding_length_per_layer_input", embedding_width);
    if config["enable_moe_block"] == true {
        keys.set_size("expert_count", config.size("num_experts")?);
        keys.set_size("expert_used_count", config.size("top_k_experts")?);
        keys.set_size("expert_feed_forward_length", config.size("moe_intermediate_size")?);
    }
    if !config["final_logit_softcapping"].is_null() {
        keys.set_float("final_logit_softcapping", config.number("final_logit_softcapping")?);
    }
    // Only the tokens of an image see those that follow them.
    if config["use_bidirectional_attention"] == "vision" {
        config.take("use_bidirectional_attention");
    }
    for key in
        ["final_logit_softcapping", "per_layer_config", "sliding_window_pattern", "hidden_act"]
    {
        config.take(key);
    }
    Ok(())
}

fn convert_attention(config: &Config, keys: &mut Keys, is_local: &[bool]) -> Result<(), Error> {
    Attention::convert(config, keys)?;
    let local = [keys.size("attention.key_length")?, keys.size(KV_HEADS)?];
    let global = global_heads(config, is_local, local)?;
    for key in ["attention.key_length", "attention.value_length"] {
        keys.set_size(key, global[0]);
        keys.set_size(&format!("{key}_swa"), local[0]);
    }
    let kv_heads = |&is_local: &bool| U32(if is_local { local[1] } else { global[1] } as u32);
    keys.set_list(KV_HEADS, is_local.iter().map(kv_heads));
    keys.set_list(IS_LOCAL, is_local.iter().copied().map(Bool));
    keys.set_size("attention.sliding_window", config.size("sliding_window")?);
    keys.set_flag(HAS_ONE_PROJECTION, config["attention_k_eq_v"] == true);
    Ok(())
}

/// The width of a head and the number of KV heads in the layers that see the whole text, given those in
/// the `local` ones. Newer releases of `transformers` save them again for each such layer.
fn global_heads(
    config: &Config,
    is_local: &[bool],
    local: [usize; 2],
) -> Result<[usize; 2], Error> {
    let Some(listed) = config["per_layer_config"].as_object() else {
        let kv_heads = config.size_or("num_global_key_value_heads", local[1])?;
        let kv_heads = if config["attention_k_eq_v"] == true { kv_heads } else { local[1] };
        return Ok([config.size("global_head_dim")?, kv_heads]);
    };
    let mut heads = vec![local; is_local.len()];
    let mut read = |index: &str, key: &str, value: &Value| {
        let field = ["head_dim", "num_key_value_heads"].iter().position(|&it| it == key)?;
        let size = value.as_u64().filter(|size| (1..=LARGEST_SIZE).contains(size))?;
        heads.get_mut(index.parse::<usize>().ok()?)?[field] = size as usize;
        Some(())
    };
    let is_known = listed.iter().all(|(index, changes)| {
        changes
            .as_object()
            .is_some_and(|it| it.iter().all(|(key, it)| read(index, key, it).is_some()))
    });
    let global = heads[heads.len() - 1];
    let is_usual = |(&heads, &is_local)| heads == if is_local { local } else { global };
    refuse([(!is_known || !heads.iter().zip(is_local).all(is_usual), "this per_layer_config")])?;
    Ok(global)
}

fn size_or_zero(config: &Config, key: &str) -> Result<usize, Error> {
    if config[key] == 0 { Ok(0) } else { config.size_or(key, 0) }
}

pub(super) fn tensors(layer: &Layer) -> Vec<Source> {
    let own = match layer.mixer {
        Mixer::Attention(Attention { kv_source: KvSource::Layer(_), .. }) => 0,
        Mixer::Attention(Attention { kv_source: KvSource::OneProjection, .. }) => 2,
        _ => 3,
    };
    let has_experts = matches!(layer.feed_forward, FeedForward::Experts(_));
    let has_embedding = layer.epilogue.is_some_and(|it| it.embedding_width.is_some());
    let [experts, embedding] = [(has_experts, EXPERTS), (has_embedding, OWN_EMBEDDING)]
        .map(|(is_there, tensors)| if is_there { tensors } else { &[] });
    [ALWAYS, &KEYS_AND_VALUES[..own], Dense::TENSORS, experts, embedding].concat()
}

/// The first checkpoints had these even in the layers that share another's keys and values.
pub(super) fn unused_tensors(layer: &Layer) -> &'static [&'static str] {
    const NAMES: [&str; 3] =
        [KEYS_AND_VALUES[0].from, KEYS_AND_VALUES[1].from, KEYS_AND_VALUES[2].from];
    match layer.mixer {
        Mixer::Attention(Attention { kv_source: KvSource::Layer(_), .. }) => &NAMES,
        _ => &[],
    }
}
