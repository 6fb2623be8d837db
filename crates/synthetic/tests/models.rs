//! Makes a tiny model with random weights, and enlarges it.

use std::fs;
use std::num::NonZero;
use std::path::Path;
use std::process::{Command, Output};

use cpu::WeightFormat;
use gguf_rs_lib::format::Metadata;
use model::{Model, Segment, Token, block_table, noise};
use runtime::{CpuTarget, Hardware};
use serde_json::{Map, json};
use tempfile::TempDir;

const WIDTH: usize = 512;
const EXPERTS: usize = 6;

fn synthetic(folder: &Path, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_draftmesh-synthetic"));
    command.current_dir(folder).args(arguments.split(' ')).output().unwrap()
}

fn make(folder: &Path, arguments: &str) {
    let output = synthetic(folder, arguments);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// A folder with `small.gguf`, which has two layers, and `routers.gguf` for that many `layers`.
fn small_model(layers: usize) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let bytes = (0..=255).map(|byte| (format!("<0x{byte:02X}>"), json!(byte)));
    let vocab =
        Map::from_iter(bytes.chain([("▁".into(), json!(256)), ("</s>".into(), json!(257))]));
    let tokenizer = json!({
        "added_tokens": [],
        "pre_tokenizer": {"type": "Metaspace", "replacement": "▁", "prepend_scheme": "first", "split": false},
        "model": {"type": "BPE", "byte_fallback": true, "vocab": vocab, "merges": []},
    });
    let config = json!({
        "model_type": "llama", "hidden_size": WIDTH, "intermediate_size": 1024, "vocab_size": 320,
        "num_hidden_layers": 2, "num_attention_heads": 8, "num_key_value_heads": 2, "eos_token_id": 257,
    });
    fs::write(folder.path().join("tokenizer.json"), tokenizer.to_string()).unwrap();
    fs::write(folder.path().join("chat_template.jinja"), "{{ messages[0].content }}").unwrap();
    fs::write(folder.path().join("shape.json"), config.to_string()).unwrap();
    make(folder.path(), "random shape.json small.gguf --tokenizer .");

    let names = Vec::from_iter((0..layers).map(|it| format!("blk.{it}.ffn_gate_inp.weight")));
    let (format, shape) = (WeightFormat::Floats, [WIDTH, EXPERTS]);
    let entries = Vec::from_iter(names.iter().map(|name| format.entry(name, &shape)));
    let path = folder.path().join("routers.gguf");
    let mut writer = hub::Writer::create(&path, "", &Metadata::new(), &entries).unwrap();
    let weight = |index| (noise::hash(0, index as u64) % 200) as f32 / 1e3 - 0.1;
    let weights = Vec::from_iter((0..layers * WIDTH * EXPERTS).map(weight));
    writer.put(&format.encode(&weights, &shape)).unwrap();
    folder
}

fn logits(file: &Path) -> Vec<f32> {
    logits_after(file, [40, 7, 200].map(Token).to_vec())
}

fn logits_after(file: &Path, tokens: Vec<Token>) -> Vec<f32> {
    let hardware = Hardware::new(NonZero::<u16>::MIN);
    let mut model = CpuTarget::load(file, &Default::default(), hardware).unwrap();
    let blocks = block_table(&model, 0, tokens.len());
    model.forward(&[Segment { blocks, cached: 0, tokens, drafts: Vec::new(), samples: true }]);
    model.logits(0, None).by_token().iter().map(|it| it.1).collect()
}

#[test]
fn an_enlarged_model_has_more_weights_and_the_same_logits() {
    let folder = small_model(2);
    let [small, large] = ["small.gguf", "large.gguf"].map(|name| folder.path().join(name));
    let expected = logits(&small);
    for flags in [
        "--query-copies 3 --kv-copies 6 --neuron-copies 3",
        "--query-copies 4 --kv-copies 2 --routers routers.gguf --active 2",
    ] {
        make(folder.path(), &format!("enlarge small.gguf large.gguf {flags}"));
        assert!(large.metadata().unwrap().len() > 5 * small.metadata().unwrap().len() / 2);
        let squares = |values: &mut dyn Iterator<Item = f32>| values.map(|it| it * it).sum::<f32>();
        let error = squares(&mut logits(&large).iter().zip(&expected).map(|(a, b)| a - b));
        let error = (error / squares(&mut expected.iter().copied())).sqrt();
        assert!(error < 0.04, "{flags}: {error}");
    }
}

#[test]
fn a_random_recurrent_state_stays_finite_through_a_long_text() {
    let folder = small_model(1);
    let config = json!({
        "model_type": "qwen3_5_text", "hidden_size": 256, "intermediate_size": 256, "vocab_size": 320,
        "num_hidden_layers": 2, "full_attention_interval": 2, "num_attention_heads": 2,
        "num_key_value_heads": 1, "head_dim": 128, "linear_conv_kernel_dim": 4,
        "linear_key_head_dim": 32, "linear_value_head_dim": 32, "linear_num_key_heads": 8,
        "linear_num_value_heads": 16, "max_position_embeddings": 8192, "eos_token_id": 257,
    });
    fs::write(folder.path().join("shape.json"), config.to_string()).unwrap();
    make(folder.path(), "random shape.json hybrid.gguf --tokenizer .");
    let tokens = (0..8_000).map(|index| Token(index % 5)).collect();
    let logits = logits_after(&folder.path().join("hybrid.gguf"), tokens);
    assert!(logits.iter().all(|it| it.is_finite()) && logits.iter().any(|&it| it != 0.0));
}

#[test]
fn flags_that_do_not_fit_the_model_are_refused() {
    let folder = small_model(1);
    for (flags, cause) in [
        ("--kv-copies 3", "8 query heads cannot share 6 KV heads"),
        ("--routers routers.gguf", "no blk.1.ffn_gate_inp.weight"),
    ] {
        let output = synthetic(folder.path(), &format!("enlarge small.gguf large.gguf {flags}"));
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(cause), "{message}");
    }
}
