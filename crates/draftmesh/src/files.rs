//! The files that several subcommands read.

use std::fs::read_to_string;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use model::Cost;
use model::stand_in::Weights;

/// The stand-in model that `--corpus` describes, or else the built-in one.
pub(crate) fn weights(corpus: Option<&Path>) -> Result<Arc<Weights>> {
    let Some(path) = corpus else { return Ok(Weights::built_in()) };
    let corpus =
        read_to_string(path).with_context(|| format!("cannot read --corpus {}", path.display()))?;
    Weights::from_corpus(&corpus).map_err(|error| anyhow!("cannot use --corpus: {error}"))
}

/// The profile that `--cost` names.
pub(crate) fn cost(name: &str) -> Result<Cost> {
    if let Some(cost) = Cost::named(name) {
        return Ok(cost);
    }
    let profile = read_to_string(name).with_context(|| {
        format!("--cost {name} is not reference, fast, compute-bound, free or a file")
    })?;
    serde_json::from_str(&profile).with_context(|| format!("cannot use --cost {name}"))
}
