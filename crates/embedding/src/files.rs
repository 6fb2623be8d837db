//! Names a model's files, and reads them so that an error names the file.

use std::path::Path;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;

pub(crate) const WEIGHTS: &str = "model.safetensors";
pub(crate) const MODULES: &str = "modules.json";
pub(crate) const MODULE_SETTINGS: &str = "sentence_bert_config.json";
pub(crate) const MODEL_SETTINGS: &str = "config_sentence_transformers.json";
pub(crate) const TOKENIZER_SETTINGS: &str = "tokenizer_config.json";

pub(crate) fn required<T: DeserializeOwned>(folder: &Path, file: &str) -> Result<T> {
    let read = || anyhow::Ok(serde_json::from_str(&text_file::read(folder.join(file))?)?);
    read().with_context(|| format!("cannot read its {file}"))
}

pub(crate) fn optional<T: DeserializeOwned + Default>(folder: &Path, file: &str) -> Result<T> {
    if folder.join(file).exists() { required(folder, file) } else { Ok(T::default()) }
}
