//! Refuses a model with a setting that sentence-transformers acts on, and `recipe.rs` does not.
//!
//! Applications have stored vectors from earlier releases, so the same files must never begin to give
//! other vectors of the same length. That is why these settings are refused rather than honoured.

use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::{Map, Value, json};

use crate::files::{
    MODEL_SETTINGS, MODULE_SETTINGS, MODULES, TOKENIZER_SETTINGS, optional, required,
};

/// The families after which [`MODULE_SETTINGS`] used to be named.
const OLDER_NAMES: [&str; 6] =
    ["roberta", "distilbert", "camembert", "albert", "xlm-roberta", "xlnet"];

/// Checks an embedding model.
pub(crate) fn check(folder: &Path) -> Result<()> {
    check_files(folder)?;
    let (model, config): (Value, _) =
        (optional(folder, MODEL_SETTINGS)?, required(folder, "config.json")?);
    check_purpose(&config, folder.join(MODULES).exists() && model["model_type"] != "CrossEncoder")?;
    only_usual(MODEL_SETTINGS, &model, json!({"model_type": "SentenceTransformer"}))?;
    let task = Task {
        name: "feature-extraction",
        output: "token_embeddings",
        source: "last_hidden_state",
    };
    check_transformer(folder, &config, &task)
}

pub(crate) fn check_cross_encoder(folder: &Path) -> Result<()> {
    check_files(folder)?;
    let config = required(folder, "config.json")?;
    ensure!(
        classes(&config).any(|class| class.ends_with("ForSequenceClassification")),
        "it is not a cross-encoder; give an embedding model to --embedding-model, and here name a \
         reranker, such as cross-encoder/ms-marco-MiniLM-L6-v2"
    );
    only_usual(
        MODEL_SETTINGS,
        &optional(folder, MODEL_SETTINGS)?,
        json!({"model_type": "CrossEncoder"}),
    )?;
    let modules: Vec<Value> = optional(folder, MODULES)?;
    ensure!(
        modules.len() <= 1,
        "a reranker with further modules in its {MODULES} is not supported"
    );
    let task = Task { name: "sequence-classification", output: "scores", source: "logits" };
    check_transformer(folder, &config, &task)
}

/// What sentence-transformers' first module is used for, in the words of its settings.
struct Task {
    name: &'static str,
    output: &'static str,
    source: &'static str,
}

fn check_transformer(folder: &Path, config: &Value, task: &Task) -> Result<()> {
    check_module(&optional(folder, MODULE_SETTINGS)?, task)?;
    check_network(config)?;
    check_tokenizer(&optional(folder, TOKENIZER_SETTINGS)?, &required(folder, "tokenizer.json")?)
}

fn classes(config: &Value) -> impl Iterator<Item = &str> {
    config["architectures"].as_array().into_iter().flatten().filter_map(Value::as_str)
}

fn check_files(folder: &Path) -> Result<()> {
    ensure!(folder.is_dir(), "there is no such folder");
    let has = |file: &str| folder.join(file).exists();
    ensure!(
        !has("adapter_config.json"),
        "the adapter in its adapter_config.json is not supported; merge it into the weights, or remove it"
    );
    for file in OLDER_NAMES.map(|family| format!("sentence_{family}_config.json")) {
        ensure!(
            !has(&file) || has(MODULE_SETTINGS),
            "its {file} is not supported; rename it to {MODULE_SETTINGS}"
        );
    }
    for file in [MODULE_SETTINGS, MODEL_SETTINGS] {
        ensure!(!has(file) || has(MODULES), "it has {file} but no {MODULES}, so it is incomplete");
    }
    Ok(())
}

/// Each of these keys is an argument of the module's constructor, so an unknown one is refused.
fn check_module(settings: &Map<String, Value>, task: &Task) -> Result<()> {
    for (key, value) in settings {
        let is_supported = match key.as_str() {
            "max_seq_length" | "do_lower_case" => true,
            // These concern only batches, or the library's other ways to encode a text.
            "unpad_inputs" | "query_length" | "document_length" | "query_expansion" => true,
            "transformer_task" => value == task.name,
            "module_output_name" => value == task.output,
            "modality_config" => {
                *value == json!({"text": {"method": "forward", "method_output_name": task.source}})
            }
            _ => *value == json!({}),
        };
        ensure!(
            is_supported || value.is_null(),
            "{key}, in its {MODULE_SETTINGS}, is not supported"
        );
    }
    Ok(())
}

/// A network that was trained with a head of its own gives vectors, but they mean little. If it
/// `has_modules`, its publisher has said how to make vectors from it.
fn check_purpose(config: &Value, has_modules: bool) -> Result<()> {
    let heads = ["Classification", "ForQuestionAnswering", "ForMultipleChoice"];
    for class in classes(config) {
        ensure!(
            has_modules || !heads.iter().any(|head| class.ends_with(head)),
            "it is a {class}, which scores texts as a reranker or a classifier does, and was not \
             trained to give vectors; give a reranker to --rerank-model, and here name an embedding \
             model, such as sentence-transformers/all-MiniLM-L6-v2"
        );
    }
    Ok(())
}

fn check_network(config: &Value) -> Result<()> {
    let mut usual = json!({
        "is_decoder": false, "is_causal": false, "add_cross_attention": false, "pruned_heads": {},
        "quantization_config": null, "transformers_weights": null,
    });
    if config["model_type"] == "mpnet" {
        usual["hidden_act"] = "gelu".into();
    }
    only_usual("config.json", config, usual)
}

/// `transformers` rebuilds some of the `steps` in tokenizer.json from the `settings`, so they must agree.
fn check_tokenizer(settings: &Value, steps: &Value) -> Result<()> {
    let usual = json!({"truncation_side": "right", "split_special_tokens": false});
    only_usual(TOKENIZER_SETTINGS, settings, usual)?;
    if settings["truncation_side"].is_null() {
        only_usual("tokenizer.json", &steps["truncation"], json!({"direction": "Right"}))?;
    }
    let class = settings["tokenizer_class"].as_str();
    if matches!(class, Some("PreTrainedTokenizerFast" | "TokenizersBackend")) {
        return Ok(());
    }
    let in_sequence = steps["normalizer"]["normalizers"].as_array().into_iter().flatten();
    for step in in_sequence.chain([&steps["normalizer"], &steps["pre_tokenizer"]]) {
        for (kind, field, key, default) in [
            ("BertNormalizer", "lowercase", "do_lower_case", json!(true)),
            ("BertNormalizer", "strip_accents", "strip_accents", json!(null)),
            ("BertNormalizer", "handle_chinese_chars", "tokenize_chinese_chars", json!(true)),
            ("ByteLevel", "add_prefix_space", "add_prefix_space", json!(false)),
        ] {
            // Unless it is set, `strip_accents` follows `lowercase`.
            let effect = |value: &Value| value.as_bool().or(step["lowercase"].as_bool());
            let setting = settings.get(key).filter(|it| !it.is_null()).unwrap_or(&default);
            ensure!(
                step["type"] != kind || effect(&step[field]) == effect(setting),
                "{key} is {setting} by its {TOKENIZER_SETTINGS}, but {field} is {} in its \
                 tokenizer.json; make them agree",
                step[field]
            );
        }
    }
    if steps["model"]["type"] == "Unigram" {
        only_usual(TOKENIZER_SETTINGS, settings, json!({"add_prefix_space": true}))?;
    }
    Ok(())
}

/// Fails unless each key of `usual` has that value in `settings`, or none.
pub(crate) fn only_usual(file: &str, settings: &Value, usual: Value) -> Result<()> {
    let Value::Object(usual) = usual else { unreachable!("callers give an object") };
    for (key, usual) in usual {
        let value = &settings[&key];
        ensure!(
            value.is_null() || *value == usual,
            "{key} {value}, in its {file}, is not supported"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks an ordinary BERT's files, with one of them replaced.
    fn check_with(file: &str, content: &Value) -> Result<()> {
        let folder = tempfile::tempdir()?;
        let normalizer =
            json!({"type": "BertNormalizer", "lowercase": true, "handle_chinese_chars": true});
        for (file, content) in [
            ("config.json", &json!({"model_type": "bert"})),
            ("tokenizer.json", &json!({"normalizer": normalizer})),
            (MODULES, &json!([])),
            (file, content),
        ] {
            std::fs::write(folder.path().join(file), content.to_string())?;
        }
        check(folder.path())
    }

    #[test]
    fn a_setting_that_would_change_the_vectors_is_refused_by_name_and_its_usual_value_is_not() {
        for (file, key, other, usual) in [
            (TOKENIZER_SETTINGS, "truncation_side", json!("left"), json!("right")),
            (TOKENIZER_SETTINGS, "do_lower_case", json!(false), json!(true)),
            (TOKENIZER_SETTINGS, "strip_accents", json!(false), json!(true)),
            (TOKENIZER_SETTINGS, "tokenize_chinese_chars", json!(false), json!(true)),
            (TOKENIZER_SETTINGS, "split_special_tokens", json!(true), json!(false)),
            (MODULE_SETTINGS, "processing_kwargs", json!({"text": {"max_length": 9}}), json!({})),
            (MODULE_SETTINGS, "tokenizer_args", json!({"model_max_length": 9}), json!({})),
            (MODULE_SETTINGS, "transformer_task", json!("fill-mask"), json!("feature-extraction")),
            (MODULE_SETTINGS, "from_a_later_release", json!(1), json!(null)),
            (MODEL_SETTINGS, "model_type", json!("CrossEncoder"), json!("SentenceTransformer")),
            ("config.json", "is_decoder", json!(true), json!(false)),
        ] {
            let error = check_with(file, &json!({key: other})).unwrap_err().to_string();
            assert!(error.contains(key) && error.contains(file), "{error}");
            check_with(file, &json!({key: usual})).unwrap();
        }
    }

    #[test]
    fn a_reranker_is_refused_unless_its_publisher_says_how_to_make_vectors_from_it() {
        let config = |class| json!({"architectures": [class]});
        let reranker = config("BertForSequenceClassification");
        assert!(
            check_purpose(&reranker, false).unwrap_err().to_string().contains("--rerank-model")
        );
        check_purpose(&reranker, true).unwrap();
        check_purpose(&config("BertModel"), false).unwrap();
    }

    #[test]
    fn a_file_that_only_the_python_libraries_would_read_is_refused_by_name() {
        for file in ["adapter_config.json", "sentence_distilbert_config.json"] {
            assert!(check_with(file, &json!({})).unwrap_err().to_string().contains(file));
        }
    }
}
