//! Reads a model from a folder as `transformers` saves it. What the backend cannot compute as that
//! library does is refused here, whatever format is to be written.

pub(crate) mod config;
mod folder;
pub(crate) mod tensors;
pub(crate) mod tokenizer;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use serde::Deserialize;

use self::config::Config;
use self::folder::Folder;
use self::tensors::Tensors;
use self::tokenizer::Tokenizer;
use crate::Error;

/// Every file that is read, apart from the weights.
pub(crate) const DESCRIPTION: [&str; 9] = [
    "config.json",
    "generation_config.json",
    "tokenizer.json",
    "tokenizer_config.json",
    "special_tokens_map.json",
    "chat_template.jinja",
    "chat_template.json",
    "additional_chat_templates/tool_use.jinja",
    INDEX,
];
const INDEX: &str = "model.safetensors.index.json";

pub(crate) struct Checkpoint {
    pub(crate) config: Config,
    pub(crate) tokenizer: Tokenizer,
    /// The names of the files of weights, which need not be there yet.
    pub(crate) shards: Vec<String>,
    folder: PathBuf,
}

/// Whether `path` is a folder that holds a checkpoint, or some of one.
pub(crate) fn is_in(path: &Path) -> bool {
    path.read_dir().is_ok_and(|entries| entries.flatten().any(|entry| is_source(&entry.path())))
}

/// Whether a conversion may read this file.
pub(crate) fn is_source(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "safetensors")
        || DESCRIPTION.iter().any(|name| path.ends_with(name))
}

impl Checkpoint {
    /// Reads everything but the weights.
    pub(crate) fn read(path: &Path) -> Result<Self, Error> {
        #[derive(Deserialize)]
        struct Index {
            weight_map: BTreeMap<String, String>,
        }
        let folder = Folder(path);
        let config = Config::read(folder.required("config.json")?)?;
        let tokenizer = Tokenizer::read(&folder, &config)?;
        let shards = match folder.json::<Index>(INDEX)? {
            Some(index) => Vec::from_iter(BTreeSet::from_iter(index.weight_map.into_values())),
            None => vec!["model.safetensors".into()],
        };
        if let Some(name) = shards.iter().find(|name| !crate::name::stays_inside(name)) {
            return Err(Error::damaged(INDEX, format!("{name:?} is outside the model's folder")));
        }
        Ok(Self { config, tokenizer, shards, folder: path.into() })
    }

    pub(crate) fn tensors(&self) -> Result<Tensors, Error> {
        Tensors::open(&self.folder, &self.shards)
    }
}
