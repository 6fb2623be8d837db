//! Decides whether the cache has all of a model, when the hub cannot be asked.
//!
//! Many of a model's files are optional, so a download that lacks one looks like a model that has none,
//! and would run differently. The hub's list of the commit settles that, if any program has saved it.
//! Without a list, each file that would matter must be there, or be noted as absent.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;

use super::Repository;
use crate::client::Entry;
use crate::name::stays_inside;
use crate::{Error, checkpoint, files};

const TOKENIZER_SETTINGS: &str = "tokenizer_config.json";
/// The file that lists the steps of a sentence-transformers model.
const MODULES: &str = "modules.json";
const MODULES_SETTINGS: [&str; 2] =
    ["sentence_bert_config.json", "config_sentence_transformers.json"];

impl Repository<'_> {
    /// The folder of the files that describe a model in safetensors.
    pub(super) fn offline_description(&self) -> Result<PathBuf, Error> {
        let settings = text_file::read(self.snapshot.join(TOKENIZER_SETTINGS)).unwrap_or_default();
        let settings: Value = serde_json::from_str(&settings).unwrap_or_default();
        let mut expected = vec!["generation_config.json", TOKENIZER_SETTINGS];
        // A download of a whole repository notes no absences, and many models have no need of these two files.
        let notes_absences = self.note_of_absence("").exists();
        let lacks = |key: &str| settings[key].is_null();
        if lacks("chat_template") || notes_absences {
            expected.push("chat_template.jinja");
        }
        if lacks("added_tokens_decoder") && (lacks("eos_token") || notes_absences) {
            expected.push("special_tokens_map.json");
        }
        self.whole(|path| checkpoint::DESCRIPTION.contains(&path), &expected)
    }

    /// The folder of an embedding model's `wanted` files. `transformers` downloads its weights, but not
    /// the files that say how to pool them.
    pub(crate) fn offline_folder(&self, wanted: fn(&str) -> bool) -> Result<PathBuf, Error> {
        let mut expected = vec![MODULES, TOKENIZER_SETTINGS];
        if self.is_cached(MODULES) {
            expected.extend(MODULES_SETTINGS);
        }
        self.whole(wanted, &expected)
    }

    /// Notes which optional files the model does not have, as `huggingface_hub` does, so that a copy of
    /// the cache can be used offline.
    pub(super) fn note_absent(&self, listed: &[Entry]) -> Result<(), Error> {
        let optional = checkpoint::DESCRIPTION.into_iter().chain([MODULES]).chain(MODULES_SETTINGS);
        for path in optional.filter(|path| listed.iter().all(|entry| entry.path != *path)) {
            let note = self.note_of_absence(path);
            files::make_parent(&note)?;
            fs::write(&note, "").map_err(Error::at(&note))?;
        }
        Ok(())
    }

    fn note_of_absence(&self, path: &str) -> PathBuf {
        self.folder.join(".no_exist").join(self.commit).join(path)
    }

    pub(super) fn is_cached(&self, path: &str) -> bool {
        self.snapshot.join(path).symlink_metadata().is_ok()
    }

    /// The commit's files by a saved list, ours or `huggingface_hub`'s. It is empty if there is none.
    pub(super) fn known_paths(&self) -> Vec<String> {
        #[derive(Default, Deserialize)]
        struct Tree {
            files: BTreeMap<String, IgnoredAny>,
        }
        let tree = fs::read(self.folder.join("trees").join(format!("{}.json", self.commit)));
        let tree: Tree = serde_json::from_slice(&tree.unwrap_or_default()).unwrap_or_default();
        let paths = tree.files.into_keys().chain(self.digests().keys().cloned());
        paths.filter(|path| stays_inside(path)).collect()
    }

    /// Checks the `wanted` files that are cached, and that the model has no others. With no list, the
    /// `expected` ones are taken to exist unless `huggingface_hub` has noted that they do not.
    fn whole(&self, wanted: fn(&str) -> bool, expected: &[&str]) -> Result<PathBuf, Error> {
        let cached = files::list(&self.snapshot).map_err(|_| Error::Offline)?;
        let mut paths = self.known_paths();
        if paths.is_empty() {
            let possible = expected.iter().filter(|path| !self.note_of_absence(path).exists());
            paths.extend(possible.map(|&path| path.into()));
        }
        if let Some(path) = paths.into_iter().find(|path| wanted(path) && !self.is_cached(path)) {
            return Err(Error::PartlyCached(path));
        }
        let cached = cached.iter().filter_map(|it| it.strip_prefix(&self.snapshot).ok()?.to_str());
        let cached = Vec::from_iter(cached.map(|path| path.replace('\\', "/")));
        self.files(cached.iter().map(String::as_str).filter(|path| wanted(path)))
    }
}
