//! Checkpoints of gpt-oss and of Gemma 4, with the names that their publishers' files have.

use std::collections::BTreeMap;

use safetensors::tensor::{Dtype, TensorView};
use serde_json::{Value, json};

use crate::checkpoints::{
    Files, HIDDEN, VOCABULARY, WIDTH, checkpoint, encode, random, save, with,
};
use crate::families::compare_files;
use crate::folders::{assert_refused, convert};
use crate::tokenizers::{FIRST_ADDED, Style};
use crate::{load, logits_after, offline};

const EXPERTS: usize = 8;

/// Each tensor's type, shape and bytes.
#[derive(Default)]
struct Tensors(BTreeMap<String, (Dtype, Vec<usize>, Vec<u8>)>);

impl Tensors {
    fn add(&mut self, name: &str, shape: &[usize]) {
        self.add_scaled(name, shape, 1.0);
    }

    fn add_scaled(&mut self, name: &str, shape: &[usize], factor: f32) {
        let values = random(name, shape, 0.0).into_iter().map(|value| value * factor).collect();
        self.0.insert(name.into(), (Dtype::BF16, shape.into(), encode(values, Dtype::BF16)));
    }

    fn add_bytes(&mut self, name: &str, shape: &[usize], change: fn(u8) -> u8) {
        let mut bytes = vec![0; shape.iter().product()];
        blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut bytes);
        self.0.insert(
            name.into(),
            (Dtype::U8, shape.into(), bytes.into_iter().map(change).collect()),
        );
    }

    /// A checkpoint of these, whose `config.json` has these `keys` besides the usual ones.
    fn checkpoint(&self, keys: Value, style: Style) -> Files {
        let mut files = checkpoint(keys, style, Dtype::BF16);
        files.retain(|name, _| !name.contains("safetensors"));
        let views = self.0.iter().map(|(name, (kind, shape, bytes))| {
            (name, TensorView::new(*kind, shape.clone(), bytes).unwrap())
        });
        files.insert("model.safetensors".into(), safetensors::serialize(views, None).unwrap());
        files
    }
}

/// Its experts are in MXFP4 if it has `exponents`, which makes one from a random byte.
fn gpt_oss(exponents: Option<fn(u8) -> u8>) -> Files {
    let mut tensors = Tensors::default();
    tensors.add("model.embed_tokens.weight", &[VOCABULARY, WIDTH]);
    tensors.add("lm_head.weight", &[VOCABULARY, WIDTH]);
    tensors.add("model.norm.weight", &[WIDTH]);
    for layer in 0..2 {
        let name = |part: &str| format!("model.layers.{layer}.{part}");
        tensors.add(&name("input_layernorm.weight"), &[WIDTH]);
        tensors.add(&name("post_attention_layernorm.weight"), &[WIDTH]);
        tensors.add_scaled(&name("self_attn.sinks"), &[4], 4.0);
        for (part, rows) in [("q", WIDTH), ("k", WIDTH / 2), ("v", WIDTH / 2), ("o", WIDTH)] {
            tensors.add(&name(&format!("self_attn.{part}_proj.weight")), &[rows, WIDTH]);
            tensors.add(&name(&format!("self_attn.{part}_proj.bias")), &[rows]);
        }
        tensors.add(&name("mlp.router.weight"), &[EXPERTS, WIDTH]);
        tensors.add(&name("mlp.router.bias"), &[EXPERTS]);
        // Large biases take some gates, and some of what they multiply, beyond their limit.
        for (part, rows, columns) in [("gate_up", 2 * HIDDEN, WIDTH), ("down", WIDTH, HIDDEN)] {
            let name = name(&format!("mlp.experts.{part}_proj"));
            tensors.add_scaled(&format!("{name}_bias"), &[EXPERTS, rows], 64.0);
            let Some(exponent) = exponents else {
                tensors.add(&name, &[EXPERTS, columns, rows]);
                continue;
            };
            tensors.add_bytes(
                &format!("{name}_blocks"),
                &[EXPERTS, rows, columns / 32, 16],
                |it| it,
            );
            tensors.add_bytes(&format!("{name}_scales"), &[EXPERTS, rows, columns / 32], exponent);
        }
    }
    let mut keys = json!({
        "model_type": "gpt_oss", "head_dim": 64, "sliding_window": 24, "num_local_experts": EXPERTS,
        "num_experts_per_tok": 6, "attention_bias": true, "swiglu_limit": 7.0, "rope_theta": 150_000,
        "layer_types": ["sliding_attention", "full_attention"], "max_position_embeddings": 2048,
        "rope_scaling": {
            "rope_type": "yarn", "factor": 32.0, "beta_fast": 32.0, "beta_slow": 1.0, "truncate": false,
            "original_max_position_embeddings": 64,
        },
    });
    if exponents.is_some() {
        keys["quantization_config"] =
            json!({"quant_method": "mxfp4", "modules_to_not_convert": ["lm_head"]});
    }
    tensors.checkpoint(keys, Style::GptOss)
}

/// Its four layers are local and global in turn.
fn gemma4(more_keys: Value) -> Files {
    let mut keys = json!({
        "model_type": "gemma4_text", "num_hidden_layers": 4, "head_dim": 32, "global_head_dim": 64,
        "sliding_window": 24, "final_logit_softcapping": 2.0, "hidden_size_per_layer_input": 0,
        "layer_types": (["sliding_attention", "full_attention"].repeat(2)),
        "vocab_size_per_layer_input": VOCABULARY, "num_kv_shared_layers": 0,
    });
    keys.as_object_mut().unwrap().extend(more_keys.as_object().unwrap().clone());
    let size = |key: &str| keys[key].as_u64().unwrap() as usize;
    let (own_width, mut tensors) = (size("hidden_size_per_layer_input"), Tensors::default());
    tensors.add("model.embed_tokens.weight", &[VOCABULARY, WIDTH]);
    tensors.add("model.norm.weight", &[WIDTH]);
    if own_width > 0 {
        tensors.add("model.embed_tokens_per_layer.weight", &[VOCABULARY, 4 * own_width]);
        tensors.add("model.per_layer_model_projection.weight", &[4 * own_width, WIDTH]);
        tensors.add("model.per_layer_projection_norm.weight", &[own_width]);
    }
    for layer in 0..4 {
        let name = |part: &str| format!("model.layers.{layer}.{part}");
        let has_one_projection = layer % 2 == 1 && keys["attention_k_eq_v"] == true;
        let (head, kv_heads) = ([32, 64][layer % 2], if has_one_projection { 1 } else { 2 });
        tensors.add(&name("layer_scalar"), &[1]);
        tensors.add(&name("self_attn.q_proj.weight"), &[4 * head, WIDTH]);
        tensors.add(&name("self_attn.o_proj.weight"), &[WIDTH, 4 * head]);
        tensors.add(&name("self_attn.q_norm.weight"), &[head]);
        // Queries are not scaled, so this norm keeps the scores small, as it does in the real models.
        tensors.add_scaled(&name("self_attn.k_norm.weight"), &[head], 0.125);
        for part in &["k", "v"][..if has_one_projection { 1 } else { 2 }] {
            tensors.add(&name(&format!("self_attn.{part}_proj.weight")), &[kv_heads * head, WIDTH]);
        }
        let is_wide =
            keys["use_double_wide_mlp"] == true && layer + size("num_kv_shared_layers") >= 4;
        let hidden = if is_wide { 2 * HIDDEN } else { HIDDEN };
        tensors.add(&name("mlp.gate_proj.weight"), &[hidden, WIDTH]);
        tensors.add(&name("mlp.up_proj.weight"), &[hidden, WIDTH]);
        tensors.add(&name("mlp.down_proj.weight"), &[WIDTH, hidden]);
        let norms = ["input", "post_attention", "pre_feedforward", "post_feedforward"];
        let mut norms = Vec::from(norms.map(|it| format!("{it}_layernorm")));
        if keys["enable_moe_block"] == true {
            norms.extend(
                [
                    "pre_feedforward_layernorm_2",
                    "post_feedforward_layernorm_1",
                    "post_feedforward_layernorm_2",
                ]
                .map(String::from),
            );
            tensors.add(&name("router.proj.weight"), &[EXPERTS, WIDTH]);
            tensors.add_scaled(&name("router.scale"), &[WIDTH], 32.0);
            tensors.add(&name("router.per_expert_scale"), &[EXPERTS]);
            tensors.add(&name("experts.gate_up_proj"), &[EXPERTS, 2 * 96, WIDTH]);
            tensors.add(&name("experts.down_proj"), &[EXPERTS, WIDTH, 96]);
        }
        if own_width > 0 {
            norms.push("post_per_layer_input_norm".into());
            tensors.add(&name("per_layer_input_gate.weight"), &[own_width, WIDTH]);
            tensors.add(&name("per_layer_projection.weight"), &[WIDTH, own_width]);
        }
        norms.iter().for_each(|norm| tensors.add(&name(&format!("{norm}.weight")), &[WIDTH]));
    }
    if keys["use_bidirectional_attention"] != "vision" {
        return tensors.checkpoint(keys, Style::Gemma);
    }
    let nested =
        |(name, it): (String, _)| (name.replacen("model.", "model.language_model.", 1), it);
    let mut tensors = Tensors(tensors.0.into_iter().map(nested).collect());
    for tower in ["vision_tower", "audio_tower", "embed_vision", "embed_audio"] {
        tensors.add(&format!("model.{tower}.weight"), &[32]);
    }
    let mut files = tensors.checkpoint(keys, Style::Gemma);
    let text: Value = serde_json::from_slice(&files["config.json"]).unwrap();
    files.insert(
        "config.json".into(),
        json!({"model_type": "gemma4", "text_config": text}).to_string().into(),
    );
    files
}

fn with_experts() -> Value {
    json!({
        "attention_k_eq_v": true, "num_global_key_value_heads": 1, "enable_moe_block": true,
        "num_experts": EXPERTS, "top_k_experts": 6, "moe_intermediate_size": 96,
    })
}

#[test]
fn gpt_oss_in_mxfp4() {
    compare_files("gpt_oss_mxfp4", gpt_oss(Some(|byte| 120 + byte % 3)));
}

#[test]
fn gpt_oss_in_floats() {
    compare_files("gpt_oss", gpt_oss(None));
}

#[test]
fn gemma_4_with_shared_keys_and_embeddings_for_each_layer() {
    let keys = json!({"num_kv_shared_layers": 2, "use_double_wide_mlp": true, "hidden_size_per_layer_input": 64});
    compare_files("gemma4", gemma4(keys));
}

#[test]
fn gemma_4_with_experts() {
    compare_files("gemma4_experts", gemma4(with_experts()));
}

#[test]
fn a_gemma_4_that_sees_images_or_lists_each_layers_heads_gives_the_same_file() {
    let (mut seeing, mut listing) = (with_experts(), with_experts());
    seeing["use_bidirectional_attention"] = "vision".into();
    let heads = json!({"head_dim": 64, "num_key_value_heads": 1});
    listing["per_layer_config"] = json!({"1": heads, "03": heads});
    (listing["global_head_dim"], listing["num_global_key_value_heads"]) =
        (Value::Null, Value::Null);
    let files = [with_experts(), seeing, listing].map(|keys| convert(&gemma4(keys)).unwrap());
    assert!(files[0] == files[1] && files[0] == files[2]);
}

#[test]
fn a_control_token_that_the_publisher_suppresses_has_no_logit() {
    let (scratch, token) = (tempfile::tempdir().unwrap(), model::Token(FIRST_ADDED + 2));
    let found = [json!([]), json!([token.0])].map(|suppressed| {
        let folder = scratch.path().join(suppressed.to_string().len().to_string());
        save(
            &with(gemma4(json!({})), "generation_config.json", "suppress_tokens", suppressed),
            &folder,
        );
        let model = load(&draftmesh_hub::resolve(&folder, &offline(scratch.path())).unwrap());
        logits_after(model, &[token]).iter().any(|it| it.0 == token)
    });
    assert_eq!(found, [true, false]);
}

#[test]
fn whatever_is_not_computed_is_named() {
    let (oss, gemma) = (gpt_oss(None), gemma4(json!({})));
    let scaled = json!({"sliding_attention": {"rope_type": "linear", "factor": 2.0}});
    for (files, key, value, named) in [
        (&oss, "swiglu_limit", json!(10.0), "swiglu_limit"),
        (&oss, "swiglu_alpha", json!(1.0), "swiglu_alpha"),
        (&oss, "attention_bias", json!(false), "attention_bias"),
        (&oss, "layer_types", json!(["full_attention", "sliding_attention"]), "layer_types"),
        (&oss, "quantization_config", json!({"quant_method": "fp8"}), "checkpoint in FP8"),
        (&oss, "quantization_config", json!({"quant_method": "mxfp4"}), "gate_up_proj_blocks"),
        (&gemma, "quantization_config", json!({"quant_method": "mxfp4"}), "a quantized checkpoint"),
        (&gemma, "use_bidirectional_attention", json!("all"), "use_bidirectional_attention"),
        (&gemma, "attention_bias", json!(true), "attention_bias"),
        (&gemma, "hidden_activation", json!("relu"), "this activation function"),
        (&gemma, "layer_types", json!(["sliding_attention"].repeat(4)), "layer_types"),
        (&gemma, "rope_parameters", scaled, "scaled RoPE in local layers"),
        (&gemma, "per_layer_config", json!({"3": {"head_dim": 64}}), "per_layer_config"),
        (&gemma, "per_layer_config", json!({"0": {"sliding_window": 4}}), "per_layer_config"),
        (&gemma, "num_kv_shared_layers", json!(4), "no earlier one of its kind"),
    ] {
        assert_refused(&with(files.clone(), "config.json", key, value), named);
    }
    assert_refused(&gpt_oss(Some(|byte| byte | 0xf0)), "a weight is NaN");
}
