//! Reads a model's files, so that an error names the file.

use std::fs::File;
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

/// A digest of the files in `folder` that can affect a vector. The vectors themselves would not do,
/// since their last bits depend on the processor.
pub fn digest(folder: &Path) -> Result<[u8; 32]> {
    let names_in = |inner: &str| {
        let entries = folder.join(inner).read_dir().into_iter().flatten().flatten();
        Vec::from_iter(entries.filter_map(|entry| entry.file_name().into_string().ok()))
    };
    let mut files = names_in("");
    for inner in files.clone() {
        files.extend(names_in(&inner).iter().map(|name| format!("{inner}/{name}")));
    }
    files.retain(|file| crate::can_affect_vectors(file));
    files.sort();
    let mut hasher = blake3::Hasher::new();
    for file in files {
        let read = File::open(folder.join(&file))
            .and_then(|opened| hasher.update(file.as_bytes()).update_reader(opened));
        read.with_context(|| format!("cannot read its {file}"))?;
    }
    Ok(hasher.finalize().into())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn the_digest_changes_with_each_file_that_can_affect_a_vector_and_with_no_other() {
        let files = ["model.safetensors", "tokenizer.json", "1_Pooling/config.json", "README.md"];
        let with_changed = |changed| {
            let folder = tempfile::tempdir().unwrap();
            fs::create_dir(folder.path().join("1_Pooling")).unwrap();
            for file in files {
                fs::write(folder.path().join(file), [u8::from(file == changed)]).unwrap();
            }
            digest(folder.path()).unwrap()
        };
        let differs = files.map(|file| with_changed(file) != with_changed(""));
        assert_eq!(differs, [true, true, true, false]);
    }
}
