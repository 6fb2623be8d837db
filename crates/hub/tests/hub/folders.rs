//! Converting a folder: once, to the same bytes everywhere, or else with an error that says why not.

use std::fs;

use serde_json::{Value, json};

use crate::checkpoints::{Files, in_one_file, llama, save, with};
use crate::offline;
use crate::tokenizers::TEMPLATE;

const SHARD: &str = "model-00002-of-00002.safetensors";

/// The converted file's bytes, or the error's message.
pub(crate) fn convert(files: &Files) -> Result<Vec<u8>, String> {
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path().join("tiny");
    save(files, &folder);
    let file = draftmesh_hub::resolve(&folder, &offline(scratch.path()));
    file.map(|file| fs::read(file).unwrap()).map_err(|error| error.to_string())
}

#[track_caller]
pub(crate) fn assert_refused(files: &Files, expected: &str) {
    let error = convert(files).err().unwrap_or_default();
    assert!(error.contains(expected), "{error:?} does not mention {expected:?}");
}

/// If this fails, the same model has a new fingerprint. If that is meant, raise the format's version.
#[test]
fn a_conversion_has_the_same_bytes_on_every_machine() {
    let scaling = json!({
        "rope_type": "llama3", "factor": 32.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0,
        "original_max_position_embeddings": 8192,
    });
    let bytes = convert(&with(llama(), "config.json", "rope_scaling", scaling)).unwrap();
    assert_eq!(&blake3::hash(&bytes).to_hex()[..32], "079218b84b110b0e358dd2b915e5a18a");
}

#[test]
fn a_folder_is_converted_again_only_when_it_changes() {
    let scratch = tempfile::tempdir().unwrap();
    let (folder, settings) = (scratch.path().join("tiny"), offline(scratch.path()));
    save(&llama(), &folder);
    let resolve = || draftmesh_hub::resolve(&folder, &settings).unwrap();
    let first = resolve();
    assert!(first.ends_with("tiny.gguf"));
    fs::write(&first, "a mark").unwrap();
    fs::write(folder.join("notes.txt"), "no part of the model").unwrap();
    assert_eq!(fs::read(resolve()).unwrap(), b"a mark");

    fs::write(folder.join("chat_template.jinja"), "another").unwrap();
    let second = resolve();
    let bytes = fs::read(&second).unwrap();
    assert!(bytes.starts_with(b"GGUF"));

    // This is what a process that was killed leaves.
    fs::remove_file(&second).unwrap();
    fs::write(second.with_extension("gguf.incomplete"), vec![7; 2 * bytes.len()]).unwrap();
    assert!(fs::read(resolve()).unwrap() == bytes);
}

#[test]
fn a_chat_template_is_found_in_each_place_where_transformers_has_kept_it() {
    let mut without = llama();
    without.remove("chat_template.jinja");
    let set = |template| with(without.clone(), "tokenizer_config.json", "chat_template", template);
    let mut beside = set(Value::Null);
    beside
        .insert("chat_template.json".into(), json!({"chat_template": TEMPLATE}).to_string().into());
    let named = json!([{"name": "rag", "template": ""}, {"name": "default", "template": TEMPLATE}]);
    for files in [set(TEMPLATE.into()), set(named), beside] {
        assert!(convert(&files).unwrap() == convert(&llama()).unwrap());
    }
}

#[test]
fn what_the_backend_would_compute_differently_is_refused() {
    let cases: [(&str, Value, &str); 13] = [
        ("is_causal", false.into(), "is_causal"),
        ("transformers_weights", "other.safetensors".into(), "transformers_weights"),
        ("model_type", "phi3".into(), "the architecture phi3 is not supported"),
        ("architectures", json!(["LlamaForSequenceClassification"]), "ForSequenceClassification"),
        ("rope_scaling", json!({"rope_type": "dynamic", "factor": 4.0}), "dynamic scaling"),
        ("quantization_config", json!({"quant_method": "awq"}), "a quantized checkpoint"),
        ("quantization_config", json!({"quant_method": "fp8"}), "FP8 (give its BF16 edition"),
        ("hidden_act", "relu".into(), "activation"),
        ("attention_bias", true.into(), "attention_bias"),
        ("partial_rotary_factor", 0.5.into(), "part of a head"),
        ("layer_types", json!(["sliding_attention", "full_attention"]), "layer_types"),
        ("num_hidden_layers", 1.into(), "the tensor layers.1."),
        ("intermediate_size", 100.into(), "32 does not divide"),
    ];
    for (key, value, expected) in cases {
        assert_refused(&with(llama(), "config.json", key, value), expected);
    }
    for (key, kind, expected) in [
        ("normalizer", "Lowercase", "normalizer"),
        ("pre_tokenizer", "Whitespace", "pre-tokenizer"),
        ("post_processor", "BertProcessing", "post-processor"),
        ("model", "Unigram", "plain BPE"),
    ] {
        assert_refused(&with(llama(), "tokenizer.json", key, json!({"type": kind})), expected);
    }
}

#[test]
fn a_damaged_folder_gets_an_error_that_names_the_fault() {
    let edited = |edit: fn(&mut Vec<u8>)| {
        let mut files = llama();
        edit(files.get_mut(SHARD).unwrap());
        files
    };
    let cut = format!("{SHARD} is damaged or cut short");
    assert_refused(&edited(|bytes| bytes.truncate(bytes.len() - 1)), &cut);
    assert_refused(&edited(|bytes| bytes.truncate(20)), &cut);
    assert_refused(&edited(|bytes| bytes[..8].fill(255)), &cut);
    assert_refused(&edited(|bytes| *bytes = b"version 1".into()), "git lfs pull");
    assert_refused(&edited(|bytes| bytes.rchunks_mut(2).next().unwrap().fill(255)), "NaN");
    for name in [SHARD, "config.json", "tokenizer.json"] {
        let mut files = llama();
        files.remove(name);
        assert_refused(&files, &format!("it has no {name}"));
    }
    assert_refused(&with(llama(), "config.json", "num_key_value_heads", 4.into()), "its shape is");
    assert_refused(&with(llama(), "config.json", "num_attention_heads", 0.into()), "malformed");
    assert_refused(
        &with(llama(), "generation_config.json", "eos_token_id", 999.into()),
        "no token",
    );
    let outside = json!({"lm_head.weight": "../model.safetensors"});
    assert_refused(
        &with(llama(), "model.safetensors.index.json", "weight_map", outside),
        "outside",
    );
}

#[test]
fn a_folder_with_two_sets_of_weights_is_refused_but_a_leftover_index_is_ignored() {
    let mut files = llama();
    files.insert("model.safetensors".into(), in_one_file(&llama()));
    assert_refused(&files, "two sets of weights");
    files.retain(|name, _| !name.starts_with("model-0"));
    assert!(convert(&files).unwrap() == convert(&llama()).unwrap());
}

#[test]
fn settings_that_transformers_applies_to_every_reply_are_refused_unless_they_are_off() {
    for (file, key, on, off) in [
        ("generation_config.json", "suppress_tokens", json!([5]), json!([])),
        ("generation_config.json", "forced_bos_token_id", json!(0), json!(null)),
        ("generation_config.json", "min_new_tokens", json!(3), json!(0)),
        ("generation_config.json", "stop_strings", json!("END"), json!(null)),
        ("tokenizer_config.json", "split_special_tokens", json!(true), json!(false)),
        ("tokenizer_config.json", "add_prefix_space", json!(true), json!(false)),
    ] {
        assert_refused(&with(llama(), file, key, on), key);
        convert(&with(llama(), file, key, off)).unwrap();
    }
}

#[test]
fn the_older_key_for_rope_neither_hides_nor_contradicts_the_newer() {
    let linear = |factor: f64| json!({"rope_type": "linear", "factor": factor});
    let newer = with(llama(), "config.json", "rope_parameters", linear(2.0));
    let beside = |older| with(newer.clone(), "config.json", "rope_scaling", older);
    for older in [json!({}), linear(2.0)] {
        assert!(convert(&beside(older)).unwrap() == convert(&newer).unwrap());
    }
    assert_refused(&beside(linear(4.0)), "contradicts rope_parameters");
}

#[test]
fn the_previous_releases_conversion_is_kept_until_the_model_is_changed() {
    let scratch = tempfile::tempdir().unwrap();
    let (folder, settings) = (scratch.path().join("tiny"), offline(scratch.path()));
    save(&llama(), &folder);
    let resolve = || draftmesh_hub::resolve(&folder, &settings).unwrap();
    let newest = resolve();
    let earlier = newest.parent().unwrap().with_file_name("v3");
    fs::rename(newest.parent().unwrap(), &earlier).unwrap();
    assert_eq!(resolve(), earlier.join("tiny.gguf"));
    assert_eq!(draftmesh_hub::resolve_afresh(&folder, &settings).unwrap(), newest);
    assert_eq!(resolve(), newest);
}
