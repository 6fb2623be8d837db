//! The digests by which gateways learn whether they have the same model.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};

use crate::files::{MODEL_SETTINGS, MODULE_SETTINGS, MODULES, TOKENIZER_SETTINGS, WEIGHTS};
use crate::recipe::pooling_files;

/// With the pooling module's settings, these are all the files that a vector depends on.
const SOURCES: [&str; 7] = [
    WEIGHTS,
    "config.json",
    "tokenizer.json",
    TOKENIZER_SETTINGS,
    MODULES,
    MODULE_SETTINGS,
    MODEL_SETTINGS,
];

/// A digest of the files in `folder` that can affect a vector. The vectors themselves would not do,
/// since their last bits depend on the processor.
///
/// The ledger keeps it for good, so it must not depend on any other file.
pub fn digest(folder: &Path) -> Result<[u8; 32]> {
    let mut files = pooling_files(folder)?;
    files.extend(SOURCES.into_iter().filter(|file| folder.join(file).exists()).map(String::from));
    digest_of(folder, files)
}

/// The digest that gateways compare while the ledger keeps no record. It also covers JSON files that
/// nothing reads, because it must equal the one that the previous release computes.
pub fn reported_digest(folder: &Path) -> Result<[u8; 32]> {
    let names_in = |inner: &str| {
        let entries = folder.join(inner).read_dir().into_iter().flatten().flatten();
        Vec::from_iter(entries.filter_map(|entry| entry.file_name().into_string().ok()))
    };
    let mut files = names_in("");
    for inner in files.clone() {
        files.extend(names_in(&inner).iter().map(|name| format!("{inner}/{name}")));
    }
    files.retain(|file| crate::can_affect_vectors(file));
    digest_of(folder, files)
}

fn digest_of(folder: &Path, mut files: Vec<String>) -> Result<[u8; 32]> {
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
        let folder = tempfile::tempdir().unwrap();
        let is_changed_by = |file: &str, text: &str| {
            let (before, file) = (digest(folder.path()).unwrap(), folder.path().join(file));
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, text).unwrap();
            digest(folder.path()).unwrap() != before
        };
        assert!(!is_changed_by("1_Pooling/config.json", ""));
        let modules = r#"[{"path": "1_Pooling", "type": "sentence_transformers.models.Pooling"}]"#;
        assert!(is_changed_by("modules.json", modules));
        for file in [
            "1_Pooling/config.json",
            "model.safetensors",
            "config.json",
            "tokenizer.json",
            "tokenizer_config.json",
            "sentence_bert_config.json",
            "config_sentence_transformers.json",
        ] {
            assert!(is_changed_by(file, "1") && is_changed_by(file, "2"), "{file}");
        }
        for file in ["data_config.json", "old_Pooling/config.json", "README.md"] {
            assert!(!is_changed_by(file, "1"), "{file}");
        }
    }

    #[test]
    fn the_reported_digest_is_that_of_the_previous_release() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("notes.json"), "1").unwrap();
        fs::write(folder.path().join("config.json"), "2").unwrap();
        let expected = blake3::hash(b"config.json2notes.json1");
        assert_eq!(&reported_digest(folder.path()).unwrap(), expected.as_bytes());
    }

    #[test]
    fn the_reported_digest_changes_with_the_weights_and_json_files() {
        let files = ["model.safetensors", "tokenizer.json", "1_Pooling/config.json", "README.md"];
        let with_changed = |changed| {
            let folder = tempfile::tempdir().unwrap();
            fs::create_dir(folder.path().join("1_Pooling")).unwrap();
            for file in files {
                fs::write(folder.path().join(file), [u8::from(file == changed)]).unwrap();
            }
            reported_digest(folder.path()).unwrap()
        };
        let differs = files.map(|file| with_changed(file) != with_changed(""));
        assert_eq!(differs, [true, true, true, false]);
    }
}
