//! Qwen 3.5, whose checkpoints have recurrent layers, a tower for images and a head that drafts.

use std::collections::BTreeMap;

use safetensors::tensor::Dtype;
use serde_json::{Value, json};

use crate::checkpoints::{Files, checkpoint};
use crate::families::compare;
use crate::folders::convert;
use crate::tokenizers::Style;

/// Each key serves three values, as in the 27B.
fn keys(model_type: &str) -> Value {
    json!({
        "model_type": model_type, "num_hidden_layers": 2, "head_dim": 64, "full_attention_interval": 2,
        "linear_num_key_heads": 2, "linear_num_value_heads": 6, "linear_key_head_dim": 64,
        "linear_value_head_dim": 32, "num_experts": 8, "num_experts_per_tok": 6,
        "moe_intermediate_size": 64, "shared_expert_intermediate_size": 96,
        "attn_output_gate": true, "output_gate_type": "swish", "mlp_only_layers": [],
        "rope_parameters": {
            "rope_type": "default", "rope_theta": 1e3, "partial_rotary_factor": 0.25,
            "mrope_interleaved": true, "mrope_section": [3, 3, 2],
        },
    })
}

pub(crate) fn shapes(config: &Value) -> BTreeMap<String, Vec<usize>> {
    let mut shapes = BTreeMap::new();
    let mut add = |name: &str, shape: &[usize]| _ = shapes.insert(name.into(), shape.into());
    add("lm_head.weight", &[352, 256]);
    add("model.language_model.embed_tokens.weight", &[352, 256]);
    for name in ["model.language_model.norm", "model.visual.merger.norm", "mtp.norm"] {
        add(&format!("{name}.weight"), &[256]);
    }
    for layer in 0..2 {
        let mut add = |name: &str, shape: &[usize]| {
            add(&format!("model.language_model.layers.{layer}.{name}"), shape);
        };
        let mixer: &[(_, &[_])] = match layer {
            1 => &[
                ("self_attn.q_proj.weight", &[512, 256]),
                ("self_attn.k_proj.weight", &[128, 256]),
                ("self_attn.v_proj.weight", &[128, 256]),
                ("self_attn.o_proj.weight", &[256, 256]),
                ("self_attn.q_norm.weight", &[64]),
                ("self_attn.k_norm.weight", &[64]),
            ],
            _ => &[
                ("linear_attn.in_proj_qkv.weight", &[448, 256]),
                ("linear_attn.in_proj_z.weight", &[192, 256]),
                ("linear_attn.in_proj_a.weight", &[6, 256]),
                ("linear_attn.in_proj_b.weight", &[6, 256]),
                ("linear_attn.conv1d.weight", &[448, 1, 4]),
                ("linear_attn.A_log", &[6]),
                ("linear_attn.dt_bias", &[6]),
                ("linear_attn.norm.weight", &[32]),
                ("linear_attn.out_proj.weight", &[256, 192]),
            ],
        };
        mixer.iter().for_each(|(name, shape)| add(name, shape));
        add("input_layernorm.weight", &[256]);
        add("post_attention_layernorm.weight", &[256]);
        let mut networks = vec![("mlp".to_owned(), 320)];
        if config["model_type"].as_str().unwrap().contains("moe") {
            networks = vec![("mlp.shared_expert".into(), 96)];
            add("mlp.shared_expert_gate.weight", &[1, 256]);
            add("mlp.gate.weight", &[8, 256]);
            if config["is_resaved"] == true {
                networks.extend((0..8).map(|expert| (format!("mlp.experts.{expert}"), 64)));
            } else {
                add("mlp.experts.gate_up_proj", &[8, 128, 256]);
                add("mlp.experts.down_proj", &[8, 256, 64]);
            }
        }
        for (network, hidden) in networks {
            add(&format!("{network}.gate_proj.weight"), &[hidden, 256]);
            add(&format!("{network}.up_proj.weight"), &[hidden, 256]);
            add(&format!("{network}.down_proj.weight"), &[256, hidden]);
        }
    }
    shapes
}

#[test]
fn qwen_3_5() {
    compare("qwen3_5", keys("qwen3_5_text"), Style::Qwen35, Dtype::BF16);
}

#[test]
fn qwen_3_5_with_experts() {
    compare("qwen3_5_moe", keys("qwen3_5_moe_text"), Style::Qwen35, Dtype::BF16);
}

#[test]
fn qwen_3_5_with_a_tensor_for_each_expert() {
    let mut keys = keys("qwen3_5_moe_text");
    keys["is_resaved"] = true.into();
    compare("qwen3_5_resaved", keys, Style::Qwen35, Dtype::BF16);
}

fn with_config(change: impl FnOnce(Value) -> Value) -> Files {
    let mut files = checkpoint(keys("qwen3_5_text"), Style::Qwen35, Dtype::BF16);
    let config = change(serde_json::from_slice(&files["config.json"]).unwrap());
    files.insert("config.json".into(), config.to_string().into());
    files
}

#[test]
fn the_published_form_of_its_config_gives_the_same_file() {
    let published = with_config(|mut text| {
        let [linear, full] = ["linear_attention", "full_attention"];
        text["layer_types"] = json!([linear, full]);
        text["full_attention_interval"].take();
        let class = "Qwen3_5ForConditionalGeneration";
        json!({"architectures": [class], "model_type": "qwen3_5", "text_config": text})
    });
    assert!(convert(&published).unwrap() == convert(&with_config(|it| it)).unwrap());
}

#[test]
fn settings_that_are_not_computed_are_refused_with_their_cause() {
    let [linear, full] = ["linear_attention", "full_attention"];
    for (key, value, cause) in [
        ("model_type", json!("qwen4_exp_text"), "qwen4_exp_text"),
        ("output_gate_type", json!("sigmoid"), "output_gate_type"),
        ("attn_output_gate", json!(false), "attn_output_gate"),
        ("layer_types", json!([full, linear]), "layer_types"),
        ("full_attention_interval", json!(5), "no layer of attention"),
        ("linear_num_key_heads", json!(4), "uneven"),
        ("linear_key_head_dim", json!(48), "32"),
        ("linear_conv_kernel_dim", json!(1000), "convolution"),
        ("linear_value_head_dim", json!(1 << 24), "linear_value_head_dim"),
    ] {
        let files = with_config(|mut config| {
            config[key] = value;
            config
        });
        let error = convert(&files).unwrap_err().to_string();
        assert!(error.contains(cause), "{key}: {error}");
    }
}
