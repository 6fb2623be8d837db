//! Reads a model from a folder as `transformers` saves it. What the backend cannot compute as that
//! library does is refused here, whatever format is to be written.

mod folder;
mod named_tokens;
pub(crate) mod tensors;
pub(crate) mod tokenizer;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use architecture::Conversion;
use serde::Deserialize;

use self::folder::Folder;
use self::tensors::Tensors;
use self::tokenizer::Tokenizer;
use crate::Error;
use crate::error::refuse;

/// Every file that is read, apart from the weights.
pub(crate) const DESCRIPTION: [&str; 10] = [
    "config.json",
    "generation_config.json",
    "tokenizer.json",
    "tokenizer_config.json",
    "special_tokens_map.json",
    "chat_template.jinja",
    "chat_template.json",
    "additional_chat_templates/tool_use.jinja",
    INDEX,
    ADAPTER,
];
/// The weights of a model that is not in shards.
pub(crate) const WEIGHTS: &str = "model.safetensors";
const ADAPTER: &str = "adapter_config.json";
const INDEX: &str = "model.safetensors.index.json";

pub(crate) struct Checkpoint {
    pub(crate) conversion: Conversion,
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

/// Refuses a folder whose weights could be taken in two ways. This is quick, so it is done even for a
/// folder that has been converted before.
pub(crate) fn check_weights_are_unambiguous(path: &Path) -> Result<(), Error> {
    refuse_adapter(path)?;
    let is_other_set = |shard: &String| shard != WEIGHTS && path.join(shard).exists();
    if path.join(WEIGHTS).exists() && indexed_shards(&Folder(path))?.iter().any(is_other_set) {
        return Err(Error::TwoSetsOfWeights);
    }
    Ok(())
}

fn refuse_adapter(path: &Path) -> Result<(), Error> {
    let what = "the adapter in adapter_config.json (merge it into the weights, or remove it)";
    refuse([(path.join(ADAPTER).exists(), what)])
}

/// The files that the index names, or the usual one if there is no index.
fn indexed_shards(folder: &Folder) -> Result<Vec<String>, Error> {
    #[derive(Deserialize)]
    struct Index {
        weight_map: BTreeMap<String, String>,
    }
    let Some(index) = folder.json::<Index>(INDEX)? else { return Ok(vec![WEIGHTS.into()]) };
    let shards = BTreeSet::from_iter(index.weight_map.into_values());
    if let Some(name) = shards.iter().find(|name| !crate::name::stays_inside(name)) {
        return Err(Error::damaged(INDEX, format!("{name:?} is outside the model's folder")));
    }
    Ok(Vec::from_iter(shards))
}

impl Checkpoint {
    /// Reads everything but the weights. If the model `has_single_file` of them, that file is taken and
    /// any index is ignored, as in `transformers`.
    pub(crate) fn read(path: &Path, has_single_file: bool) -> Result<Self, Error> {
        refuse_adapter(path)?;
        let folder = Folder(path);
        let config = folder.required("config.json")?;
        let conversion = Conversion::of(&config).map_err(Error::in_file("config.json"))?;
        let tokenizer = Tokenizer::read(&folder, &conversion)?;
        let shards = if has_single_file { vec![WEIGHTS.into()] } else { indexed_shards(&folder)? };
        Ok(Self { conversion, tokenizer, shards, folder: path.into() })
    }

    pub(crate) fn tensors(&self) -> Result<Tensors, Error> {
        Tensors::open(&self.folder, &self.shards, &self.conversion)
    }
}
