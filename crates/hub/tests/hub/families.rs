//! Each family's tokens and logits, against those that `transformers` gave for the same checkpoint.
//!
//! To record them again, set `RECORD_WITH` to a Python that has `torch` and `transformers`.

use std::fs;
use std::path::Path;
use std::process::Command;

use model::{Message, Model, Role, Token};
use safetensors::tensor::Dtype;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::checkpoints::{Files, checkpoint, save, with};
use crate::exact::write_exact_copy;
use crate::folders::assert_refused;
use crate::tokenizers::{FIRST_ADDED, Style, TEXT};
use crate::{load, logits_after, offline, relative_error};

/// The backend rounds activations to eight bits, which moves these logits by a few hundredths. A
/// slightly wrong window or RoPE moves them several times as far.
const MOST_ERROR: f32 = 0.04;
/// A conversion rounds the weights and the KV cache too, which doubles the error.
const MOST_CONVERTED_ERROR: f32 = 0.09;

/// A ledger is tied to its model's id, which digests every byte of the converted file, and its logits.
const IDS: &[(&str, &str)] = &[
    ("gemma3", "73f75e59dec3153fd15e4fa38b6318c2"),
    ("gemma4", "c95dab0010d84ad4a2998228c5a8523f"),
    ("gemma4_experts", "5e42f4a6ef12b60766aa189dc3de6aab"),
    ("gpt_oss", "79d915839b6297c2b0638befccaaa460"),
    ("gpt_oss_mxfp4", "927a60c8667856bcb00d49f86d62d32f"),
    ("granite", "1922cc3b774434964fa15b16fb5c9113"),
    ("granitemoe", "4eb7b05a7110ed91465301abaf4483a9"),
    ("llama2", "21bbd02342dc5eac22df6aa0e002d0b5"),
    ("llama3", "87f1c7618c5a437ff3b67ca1bed4a081"),
    ("llama_yarn", "5aa96b8fb474507dabc8eac9145845d7"),
    ("ministral3", "200a4034322378ab968a9acb3acdddbd"),
    ("mistral", "36c7daa1073c3259c5dc56088cbf95f4"),
    ("mixtral", "31b60af50bf7aeb6a348e66e588dc7fb"),
    ("qwen2", "adfc80af67a04ad313df873f4c64be33"),
    ("qwen2_proportional", "4ee0a6913028ca671f887b69d30386a1"),
    ("qwen3", "7a823b7d62f107e73bf71de0a0691b1a"),
    ("qwen3_5", "92ed95d7ff74759c121472da5c102ba0"),
    ("qwen3_5_moe", "dc09578a728909a46ccd9d8b2a72f0b1"),
    ("qwen3_5_resaved", "ed651a1b8f7026d0a0acebeb29c35bbb"),
    ("qwen3_moe", "e2fb7808b5c1cb5d3abdd779776c8c40"),
    ("qwen3_yarn", "222a47a38c89ba9f0664eca930907049"),
    ("smollm", "626ee0c34f1b4da624addca6e4b26729"),
    ("smollm3", "8824991b18b7f8ac031bc6de4b2ac544"),
];

#[derive(Deserialize)]
struct Recorded {
    text: Vec<u32>,
    chat: Vec<u32>,
    /// Those of the first tokens of the vocabulary, after the chat.
    logits: Vec<f32>,
}

pub(crate) fn compare(name: &str, keys: Value, style: Style, kind: Dtype) {
    compare_files(name, checkpoint(keys, style, kind));
}

pub(crate) fn compare_files(name: &str, files: Files) {
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path().join(name);
    save(&files, &folder);
    let reference = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/reference");
    let record = reference.join(format!("{name}.json"));
    if let Some(python) = std::env::var_os("RECORD_WITH") {
        let mut ask = Command::new(python);
        ask.arg(reference.join("ask.py")).arg(&folder).arg(TEXT).arg(&record);
        assert!(ask.status().unwrap().success());
    }
    let expected: Recorded = serde_json::from_slice(&fs::read(record).unwrap()).unwrap();

    let converted = draftmesh_hub::resolve(&folder, &offline(scratch.path())).unwrap();
    let mut model = load(&converted);
    let ids = |tokens: &[Token]| Vec::from_iter(tokens.iter().map(|token| token.0));
    let tokenizer = model.tokenizer();
    assert_eq!(ids(&tokenizer.encode_text(TEXT)), expected.text);
    let (tokens, _) =
        tokenizer.encode_prompt(&[Message::new(Role::User, TEXT)], &Default::default()).unwrap();
    assert_eq!(ids(&tokens), expected.chat);

    let id = model::model_id(&mut model).to_string();

    let exact = scratch.path().join("exact.gguf");
    write_exact_copy(&converted, &files, &exact);
    let (logits, exact) = (logits_after(model, &tokens), logits_after(load(&exact), &tokens));
    for (logits, most) in [(&exact, MOST_ERROR), (&logits, MOST_CONVERTED_ERROR)] {
        let error = relative_error(logits.iter().map(|it| it.1), &expected.logits);
        eprintln!("the logits of {name} are off by {error}");
        assert!(error < most);
    }

    // The backend lists the tokens that end a reply as one.
    assert_eq!(tokenizer.end_of_reply(), Token(FIRST_ADDED + 1));
    assert!(logits.iter().all(|&(token, _)| token != Token(FIRST_ADDED + 3)));
    assert!(IDS.contains(&(name, &id)), "{name} has the id {id}");
}

#[test]
fn llama_2_with_linear_rope() {
    let keys = json!({"model_type": "llama", "rope_scaling": {"type": "linear", "factor": 2.0}});
    compare("llama2", keys, Style::Llama2, Dtype::F16);
}

#[test]
fn llama_3_with_its_own_rope() {
    let scaling = json!({
        "rope_type": "llama3", "factor": 8.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0,
        "original_max_position_embeddings": 64,
    });
    let keys = json!({"model_type": "llama", "rope_theta": 5e5, "rope_scaling": scaling});
    compare("llama3", keys, Style::Llama3, Dtype::BF16);
}

#[test]
fn smollm_with_tied_embeddings_and_the_keys_of_transformers_5() {
    let rope = json!({"rope_type": "default", "rope_theta": 1e5});
    let keys = json!({"model_type": "llama", "tie_word_embeddings": true, "rope_parameters": rope});
    compare("smollm", keys, Style::SmolLm, Dtype::F32);
}

#[test]
fn mistral_with_narrow_heads() {
    compare(
        "mistral",
        json!({"model_type": "mistral", "head_dim": 32}),
        Style::Tekken,
        Dtype::BF16,
    );
}

#[test]
fn mixtral() {
    let keys = json!({"model_type": "mixtral", "num_local_experts": 4, "num_experts_per_tok": 2});
    compare("mixtral", keys, Style::Mistral, Dtype::BF16);
}

fn ministral(model_type: &str) -> Value {
    let rope = json!({
        "rope_type": "yarn", "rope_theta": 1e6, "factor": 16.0, "original_max_position_embeddings": 32,
        "mscale": 1.0, "mscale_all_dim": 1.0, "llama_4_scaling_beta": 0.3,
    });
    json!({"model_type": model_type, "head_dim": 32, "rope_parameters": rope})
}

#[test]
fn ministral_3() {
    compare("ministral3", ministral("ministral3"), Style::Tekken, Dtype::BF16);
}

#[test]
fn a_ministral_3_that_sees_images_gives_the_file_of_its_language_model() {
    let files = ["ministral3", "mistral3"].map(|model_type| {
        crate::folders::convert(&checkpoint(ministral(model_type), Style::Tekken, Dtype::BF16))
    });
    let [alone, seeing] = files.map(Result::unwrap);
    assert!(alone == seeing);
}

#[test]
fn other_layers_without_rope_and_other_language_models_in_mistral_3_are_refused() {
    let smollm = json!({"model_type": "smollm3", "no_rope_layers": [0, 1]});
    assert_refused(&checkpoint(smollm, Style::Llama3, Dtype::BF16), "no_rope_layers");
    let seeing = checkpoint(ministral("mistral3"), Style::Tekken, Dtype::BF16);
    let mut config: Value = serde_json::from_slice(&seeing["config.json"]).unwrap();
    config["text_config"]["model_type"] = "mistral".into();
    let other = with(seeing, "config.json", "text_config", config["text_config"].take());
    assert_refused(&other, "not ministral3");
}

#[test]
fn smollm_3_with_a_layer_that_has_no_rope() {
    let keys = json!({
        "model_type": "smollm3", "num_hidden_layers": 4, "no_rope_layers": [1, 1, 1, 0],
        "head_dim": 32, "rope_theta": 100.0, "tie_word_embeddings": false, "pad_token_id": null,
    });
    compare("smollm3", keys, Style::Llama3, Dtype::BF16);
}

/// The epsilon is large enough to matter, since the residual multiplier is folded into it.
fn granite(model_type: &str) -> Value {
    json!({
        "model_type": model_type, "attention_multiplier": 0.05, "embedding_multiplier": 3.0,
        "residual_multiplier": 0.22, "logits_scaling": 0.5, "rms_norm_eps": 0.01,
    })
}

#[test]
fn granite_3() {
    compare("granite", granite("granite"), Style::SmolLm, Dtype::BF16);
}

#[test]
fn granite_3_with_fused_experts() {
    let mut keys = granite("granitemoe");
    (keys["num_local_experts"], keys["num_experts_per_tok"]) = (6.into(), 4.into());
    compare("granitemoe", keys, Style::Gpt2, Dtype::BF16);
}

#[test]
fn qwen_2() {
    let keys = json!({"model_type": "qwen2", "sliding_window": 8, "use_sliding_window": false});
    compare("qwen2", keys, Style::Qwen, Dtype::BF16);
}

#[test]
fn qwen_3() {
    compare("qwen3", json!({"model_type": "qwen3", "head_dim": 96}), Style::Gpt2, Dtype::BF16);
}

#[test]
fn qwen_3_with_yarn() {
    let yarn = json!({"rope_type": "yarn", "factor": 4.0, "original_max_position_embeddings": 256});
    let keys = json!({"model_type": "qwen3", "head_dim": 64, "rope_scaling": yarn});
    compare("qwen3_yarn", keys, Style::Qwen, Dtype::BF16);
}

#[test]
fn llama_with_a_yarn_that_is_not_truncated() {
    let yarn = json!({
        "rope_type": "yarn", "factor": 32.0, "original_max_position_embeddings": 64, "truncate": false,
        "beta_fast": 4.0, "beta_slow": 2.0, "mscale": 1.0, "mscale_all_dim": 0.5, "rope_theta": 1.5e5,
    });
    let keys = json!({"model_type": "llama", "rope_parameters": yarn});
    compare("llama_yarn", keys, Style::Llama3, Dtype::BF16);
}

#[test]
fn qwen_2_with_proportional_rope() {
    let rope =
        json!({"rope_type": "proportional", "partial_rotary_factor": 0.25, "rope_theta": 100.0});
    let keys = json!({"model_type": "qwen2", "rope_parameters": rope});
    compare("qwen2_proportional", keys, Style::Qwen, Dtype::BF16);
}

#[test]
fn qwen_3_with_experts() {
    let keys = json!({
        "model_type": "qwen3_moe", "num_experts": 12, "num_experts_per_tok": 8,
        "moe_intermediate_size": 96, "norm_topk_prob": true,
    });
    compare("qwen3_moe", keys, Style::Qwen, Dtype::BF16);
}

fn gemma(model_type: &str) -> Value {
    json!({
        "model_type": model_type, "num_hidden_layers": 7, "head_dim": 32, "query_pre_attn_scalar": 32,
        "sliding_window": 24, "rope_scaling": {"rope_type": "linear", "factor": 8.0},
    })
}

#[test]
fn gemma_3() {
    compare("gemma3", gemma("gemma3_text"), Style::Gemma, Dtype::BF16);
}

#[test]
fn a_gemma_3_that_sees_images_gives_the_file_of_its_language_model() {
    let mut newer = gemma("gemma3_text");
    newer["rope_scaling"].take();
    newer["rope_parameters"] = json!({
        "full_attention": {"rope_type": "linear", "factor": 8.0, "rope_theta": 1e6},
        "sliding_attention": {"rope_type": "default", "rope_theta": 1e4},
    });
    let files = [gemma("gemma3_text"), gemma("gemma3"), newer]
        .map(|keys| crate::folders::convert(&checkpoint(keys, Style::Gemma, Dtype::BF16)).unwrap());
    assert!(files[0] == files[1] && files[0] == files[2]);
}
