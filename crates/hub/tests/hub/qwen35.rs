//! Qwen 3.5, whose checkpoints have recurrent layers, a tower for images and a head that drafts.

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
