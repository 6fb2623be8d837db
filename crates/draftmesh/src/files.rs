//! The files that several subcommands read.

use std::fs::read_to_string;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use model::stand_in::Weights;

/// The stand-in model that `--corpus` describes, or else the built-in one.
pub(crate) fn weights(corpus: Option<&Path>) -> Result<Arc<Weights>> {
    let Some(path) = corpus else { return Ok(Weights::built_in()) };
    let corpus =
        read_to_string(path).with_context(|| format!("cannot read --corpus {}", path.display()))?;
    Weights::from_corpus(&corpus).map_err(|error| anyhow!("cannot use --corpus: {error}"))
}

/// The text of one file in the `--secrets` folder.
pub(crate) fn secret(folder: &Path, name: &str) -> Result<String> {
    let path = folder.join(name);
    let fix = || format!("put a long random text in {}, or change --secrets", path.display());
    let text = read_to_string(&path).with_context(|| format!("cannot read {name}; {}", fix()))?;
    ensure!(!text.trim().is_empty(), "{name} is empty; {}", fix());
    Ok(text.trim().to_owned())
}
