//! Reads a model's small files, so that an error names the file.

use std::path::Path;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;

pub(crate) fn required<T: DeserializeOwned>(folder: &Path, file: &str) -> Result<T> {
    let read = || anyhow::Ok(serde_json::from_str(&text_file::read(folder.join(file))?)?);
    read().with_context(|| format!("cannot read its {file}"))
}

pub(crate) fn optional<T: DeserializeOwned + Default>(folder: &Path, file: &str) -> Result<T> {
    if folder.join(file).exists() { required(folder, file) } else { Ok(T::default()) }
}
