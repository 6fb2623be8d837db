//! Tiny checkpoints with random weights, in the files that `transformers` saves.

use std::collections::BTreeMap;
use std::path::Path;

use half::{bf16, f16};
use safetensors::tensor::{Dtype, SafeTensors, TensorView};
use serde_json::{Value, json};

use crate::tokenizers::{FIRST_ADDED, Style, TEMPLATE, tokenizer};

pub(crate) const WIDTH: usize = 256;
pub(crate) const HIDDEN: usize = 320;
pub(crate) const VOCABULARY: usize = 352;
/// The types of the models that see images, each with that of its language model.
const SEEING: [(&str, &str); 2] = [("gemma3", "gemma3_text"), ("mistral3", "ministral3")];

pub(crate) type Files = BTreeMap<String, Vec<u8>>;
type Shapes = BTreeMap<String, Vec<usize>>;

pub(crate) fn llama() -> Files {
    checkpoint(json!({"model_type": "llama"}), Style::Llama3, Dtype::BF16)
}

/// `keys` are added to those of `config.json`. The weights are in two shards.
pub(crate) fn checkpoint(keys: Value, style: Style, kind: Dtype) -> Files {
    let mut config = json!({
        "hidden_size": WIDTH, "intermediate_size": HIDDEN, "vocab_size": VOCABULARY,
        "num_hidden_layers": 2, "num_attention_heads": 4, "num_key_value_heads": 2,
        "max_position_embeddings": 512, "eos_token_id": FIRST_ADDED + 1,
    });
    config.as_object_mut().unwrap().extend(keys.as_object().unwrap().clone());
    // Gemma adds one to a norm's weights. Larger norms would magnify the backend's rounding.
    let norm_offset = f32::from(config["model_type"].as_str().unwrap().starts_with("gemma"));
    let (norm_offset, tensors) = match config["model_type"].as_str().unwrap().starts_with("qwen3_5")
    {
        true => (1.0, Vec::from_iter(crate::qwen35_shapes::shapes(&config))),
        false => (norm_offset, Vec::from_iter(shapes(&config))),
    };
    let (mut files, mut weight_map) = (Files::new(), BTreeMap::new());
    for (shard, number) in tensors.chunks(tensors.len().div_ceil(2)).zip(1..) {
        let file = format!("model-0000{number}-of-00002.safetensors");
        weight_map.extend(shard.iter().map(|(name, _)| (name, file.clone())));
        let data = Vec::from_iter(
            shard.iter().map(|(name, shape)| encode(random(name, shape, norm_offset), kind)),
        );
        let views = (shard.iter().zip(&data)).map(|((name, shape), data)| {
            (name, TensorView::new(kind, shape.clone(), data).unwrap())
        });
        files.insert(file, safetensors::serialize(views, None).unwrap());
    }
    if let Some((outer, inner)) = SEEING.into_iter().find(|it| config["model_type"] == it.0) {
        config["model_type"] = inner.into();
        config = json!({"model_type": outer, "text_config": config});
    }
    let settings =
        json!({"bos_token": "<bos>", "eos_token": "<stop>", "chat_template": "outdated"});
    let described = [
        ("config.json", config),
        ("generation_config.json", json!({"eos_token_id": [FIRST_ADDED + 1, FIRST_ADDED + 3]})),
        ("model.safetensors.index.json", json!({"metadata": {}, "weight_map": weight_map})),
        ("tokenizer.json", tokenizer(style)),
        ("tokenizer_config.json", settings),
    ];
    files.extend(described.map(|(name, json)| (name.into(), json.to_string().into())));
    files.insert("chat_template.jinja".into(), TEMPLATE.into());
    files
}

/// All the tensors of a checkpoint's shards, as one file.
pub(crate) fn in_one_file(files: &Files) -> Vec<u8> {
    let shards = files.values().filter_map(|bytes| SafeTensors::deserialize(bytes).ok());
    safetensors::serialize(shards.flat_map(|shard| shard.tensors()), None).unwrap()
}

pub(crate) fn save(files: &Files, folder: &Path) {
    std::fs::create_dir_all(folder).unwrap();
    for (name, bytes) in files {
        std::fs::write(folder.join(name), bytes).unwrap();
    }
}

/// Sets one key of a JSON file.
pub(crate) fn with(mut files: Files, file: &str, key: &str, value: Value) -> Files {
    let mut json: Value = serde_json::from_slice(&files[file]).unwrap();
    json[key] = value;
    files.insert(file.into(), json.to_string().into());
    files
}

fn shapes(config: &Value) -> Shapes {
    let family = config["model_type"].as_str().unwrap();
    let size = |key: &str| config[key].as_u64().map(|size| size as usize);
    let (head, is_gemma) = (size("head_dim").unwrap_or(64), family.starts_with("gemma"));
    let mut shapes = Shapes::new();
    let sees_images = SEEING.iter().any(|it| it.0 == family);
    let prefix = if sees_images { "language_model." } else { "" };
    let mut add =
        |name: &str, shape: &[usize]| shapes.insert(format!("{prefix}{name}"), shape.into());
    add("model.embed_tokens.weight", &[VOCABULARY, WIDTH]);
    add("model.norm.weight", &[WIDTH]);
    if !is_gemma && config["tie_word_embeddings"] != true {
        add("lm_head.weight", &[VOCABULARY, WIDTH]);
    }
    for layer in 0..size("num_hidden_layers").unwrap() {
        let mut add =
            |name: &str, shape: &[usize]| add(&format!("model.layers.{layer}.{name}"), shape);
        let norms = ["input", "post_attention", "pre_feedforward", "post_feedforward"];
        for norm in &norms[..if is_gemma { 4 } else { 2 }] {
            add(&format!("{norm}_layernorm.weight"), &[WIDTH]);
        }
        add("self_attn.o_proj.weight", &[WIDTH, 4 * head]);
        for (part, heads) in [("q", 4), ("k", 2), ("v", 2)] {
            add(&format!("self_attn.{part}_proj.weight"), &[heads * head, WIDTH]);
            if family == "qwen2" {
                add(&format!("self_attn.{part}_proj.bias"), &[heads * head]);
            } else if part != "v" && (is_gemma || family.starts_with("qwen3")) {
                add(&format!("self_attn.{part}_norm.weight"), &[head]);
            }
        }
        if let ("granitemoe", Some(experts)) = (family, size("num_local_experts")) {
            add("block_sparse_moe.router.layer.weight", &[experts, WIDTH]);
            add("block_sparse_moe.input_linear.weight", &[experts, 2 * HIDDEN, WIDTH]);
            add("block_sparse_moe.output_linear.weight", &[experts, WIDTH, HIDDEN]);
            continue;
        }
        let (block, [gate, up, down]) = match family {
            "mixtral" => ("block_sparse_moe", ["w1", "w3", "w2"]),
            _ => ("mlp", ["gate_proj", "up_proj", "down_proj"]),
        };
        let mut networks = vec![block.to_owned()];
        if let Some(experts) = size("num_experts").or(size("num_local_experts")) {
            add(&format!("{block}.gate.weight"), &[experts, WIDTH]);
            networks = (0..experts).map(|expert| format!("{block}.experts.{expert}")).collect();
        }
        let hidden = size("moe_intermediate_size").unwrap_or(HIDDEN);
        for network in networks {
            add(&format!("{network}.{gate}.weight"), &[hidden, WIDTH]);
            add(&format!("{network}.{up}.weight"), &[hidden, WIDTH]);
            add(&format!("{network}.{down}.weight"), &[WIDTH, hidden]);
        }
    }
    if sees_images {
        shapes.insert("multi_modal_projector.mm_soft_emb_norm.weight".into(), vec![32]);
    }
    shapes
}

/// Values that every type holds exactly, Q8_0 included, since each block's largest is 127 steps.
pub(crate) fn random(name: &str, shape: &[usize], norm_offset: f32) -> Vec<f32> {
    let mut noise = vec![0; shape.iter().product()];
    let seed = name.trim_start_matches("language_model.");
    blake3::Hasher::new().update(seed.as_bytes()).finalize_xof().fill(&mut noise);
    let value = |(index, byte): (usize, u8)| {
        let steps = f32::from(byte.cast_signed().max(-127));
        match shape {
            // Some of a Gated DeltaNet's heads remember the whole text, and its norm has no offset.
            [_] if name.ends_with("A_log") => steps / 32.0 - 4.0,
            [_] if name.ends_with("linear_attn.norm.weight") => f32::from(64 + byte / 2) / 128.0,
            [_, 1, _] => steps / 128.0,
            [_] if name.ends_with("bias") => steps / 128.0,
            [_] => f32::from(64 + byte / 2) / 128.0 - norm_offset,
            _ if index % 32 == 0 => 127f32.copysign(steps) / 1024.0,
            _ => steps / 1024.0,
        }
    };
    noise.into_iter().enumerate().map(value).collect()
}

pub(crate) fn encode(values: Vec<f32>, kind: Dtype) -> Vec<u8> {
    let values = values.into_iter();
    match kind {
        Dtype::BF16 => values.flat_map(|value| bf16::from_f32(value).to_le_bytes()).collect(),
        Dtype::F16 => values.flat_map(|value| f16::from_f32(value).to_le_bytes()).collect(),
        _ => values.flat_map(f32::to_le_bytes).collect(),
    }
}
