//! The tensors of a tiny checkpoint of Qwen 3.5.

use std::collections::BTreeMap;

use serde_json::Value;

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
