//! GGUF files of Qwen 3.5 with random weights, named and ordered as llama.cpp writes them.

use gguf_rs_lib::format::GGUFTensorType::{self, F32};
use gguf_rs_lib::format::MetadataValue;

use super::Recipe;

pub(crate) const KEY_HEADS: usize = 2;
pub(crate) const VALUE_HEADS: usize = 4;
pub(crate) const HEAD_WIDTH: usize = 64;
/// The second of three layers has attention. The fourth only drafts, and has nothing that can be run.
const RECURRENT_LAYERS: [usize; 2] = [0, 2];

/// `family` is `qwen35` or `qwen35moe`.
pub(crate) fn hybrid(family: &str, formats: &[GGUFTensorType]) -> Recipe {
    let base = if family == "qwen35" { "qwen3" } else { "qwen3moe" };
    let Recipe { metadata, tensors, overwrites } = Recipe::new(base, formats);
    let metadata = metadata.into_iter().map(|(key, value)| (key.replace(base, family), value));
    let mut this = Recipe { metadata: metadata.collect(), tensors, overwrites };
    this.metadata.insert("general.architecture".into(), MetadataValue::String(family.into()));
    let (values, channels) = (VALUE_HEADS * HEAD_WIDTH, (2 * KEY_HEADS + VALUE_HEADS) * HEAD_WIDTH);
    for (key, size) in [
        ("block_count", 4),
        ("nextn_predict_layers", 1),
        ("full_attention_interval", 2),
        ("feed_forward_length", 512),
        ("expert_shared_feed_forward_length", 256),
        ("rope.dimension_count", 16),
        ("ssm.conv_kernel", 4),
        ("ssm.state_size", HEAD_WIDTH),
        ("ssm.group_count", KEY_HEADS),
        ("ssm.time_step_rank", VALUE_HEADS),
        ("ssm.inner_size", values),
    ] {
        this.metadata.insert(format!("{family}.{key}"), MetadataValue::U32(size as u32));
    }

    let router = this.tensors.remove("blk.0.ffn_gate_inp.weight");
    this.tensors.retain(|name, _| !name.starts_with("blk."));
    let mut formats = formats.iter().copied().cycle();
    for layer in 0..3 {
        let mut parts =
            vec![("attn_norm.weight", vec![256]), ("post_attention_norm.weight", vec![256])];
        if RECURRENT_LAYERS.contains(&layer) {
            parts.extend([
                ("attn_qkv.weight", vec![256, channels]),
                ("attn_gate.weight", vec![256, values]),
                ("ssm_alpha.weight", vec![256, VALUE_HEADS]),
                ("ssm_beta.weight", vec![256, VALUE_HEADS]),
                ("ssm_conv1d.weight", vec![4, channels]),
                ("ssm_a", vec![VALUE_HEADS]),
                ("ssm_dt.bias", vec![VALUE_HEADS]),
                ("ssm_norm.weight", vec![HEAD_WIDTH]),
                ("ssm_out.weight", vec![values, 256]),
            ]);
            // The heads remember from a token or two up to the whole text.
            let rates = [-0.001_f32, -0.02, -0.2, -2.0].map(f32::to_le_bytes);
            this.overwrites.insert(format!("blk.{layer}.ssm_a"), rates.concat());
        } else {
            parts.extend([
                ("attn_q.weight", vec![256, 1024]),
                ("attn_k.weight", vec![256, 128]),
                ("attn_v.weight", vec![256, 128]),
                ("attn_q_norm.weight", vec![64]),
                ("attn_k_norm.weight", vec![64]),
                ("attn_output.weight", vec![512, 256]),
            ]);
        }
        if let Some((shape, _)) = &router {
            let experts = ["ffn_gate_exps.weight", "ffn_up_exps.weight", "ffn_down_exps.weight"];
            let shared = ["ffn_gate_shexp.weight", "ffn_up_shexp.weight", "ffn_down_shexp.weight"];
            parts.extend(experts.map(|part| (part, vec![256, 256, shape[1]])));
            parts.extend(shared.map(|part| (part, vec![256, 256])));
            parts.push(("ffn_gate_inp.weight", shape.clone()));
            parts.push(("ffn_gate_inp_shexp.weight", vec![256]));
        } else {
            parts.extend(["ffn_gate.weight", "ffn_up.weight"].map(|part| (part, vec![256, 512])));
            parts.push(("ffn_down.weight", vec![512, 256]));
        }
        for (part, shape) in parts {
            let name = format!("blk.{layer}.{part}");
            let is_quantized = architecture::is_quantized(&name, &shape);
            this.tensors
                .insert(name, (shape, if is_quantized { formats.next().unwrap() } else { F32 }));
        }
    }
    this.tensors.insert("blk.3.nextn.enorm.weight".into(), (vec![256], F32));
    this
}
