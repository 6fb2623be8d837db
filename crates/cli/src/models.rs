//! Which model a subcommand runs, the stand-in or a real one, and what its passes are charged.

use std::fs::read_to_string;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use model::{Cost, DraftModel, Fingerprint, Model};
use stand_in::{StandInDraft, Target, Weights};

/// The flags that choose a target. Anchors and `generate` agree only if these do.
#[derive(clap::Args)]
pub struct Choice {
    /// Build the stand-in model from this text. Every anchor and peer needs the same
    #[arg(long, value_name = "FILE")]
    pub corpus: Option<PathBuf>,
    /// Run this real model instead of the stand-in. See docs/real-models.md
    #[arg(long, value_name = "FILE.gguf", conflicts_with = "corpus")]
    pub model: Option<PathBuf>,
    /// The most tokens in one chat with --model, reply included
    #[arg(long, value_name = "N", default_value_t = 2048)]
    pub context_tokens: usize,
    /// How --model's cache is stored. Each way yields its own text
    #[arg(long, default_value = "bf16", value_parser = ["bf16", "q8_0", "f16"])]
    pub cache_type: String,
    /// The threads that run --model [default: one for each core, up to 8]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZero<u16>>,
}

/// What a target is wanted for.
#[derive(Clone, Copy)]
pub enum Use {
    /// One stream at a time, with no drafts.
    Alone,
    /// This many streams at once, which it must first prove that it can do exactly.
    Serving {
        /// How many.
        slots: u16,
    },
}

impl Choice {
    /// The cost profile, if none is given. A real model pays its own way.
    pub fn usual_cost(&self) -> &'static str {
        if self.model.is_some() { "free" } else { "reference" }
    }

    /// Loads the model.
    pub fn load(&self, purpose: Use) -> Result<Box<dyn Model>> {
        match &self.model {
            None => Ok(Box::new(Target::new(weights(self.corpus.as_deref())?))),
            Some(path) => real::target(path, self, purpose).with_context(|| unusable(path)),
        }
    }
}

/// The stand-in model that `--corpus` describes, or else the built-in one.
pub fn weights(corpus: Option<&Path>) -> Result<Arc<Weights>> {
    let Some(path) = corpus else { return Ok(Weights::built_in()) };
    let corpus =
        read_to_string(path).with_context(|| format!("cannot read --corpus {}", path.display()))?;
    Weights::from_corpus(&corpus).map_err(|error| anyhow!("cannot use --corpus: {error}"))
}

/// The profile that `--cost` names.
pub fn cost(name: &str) -> Result<Cost> {
    if let Some(cost) = Cost::named(name) {
        return Ok(cost);
    }
    let profile = read_to_string(name).with_context(|| {
        format!("--cost {name} is not reference, fast, compute-bound, free or a file")
    })?;
    serde_json::from_str(&profile).with_context(|| format!("cannot use --cost {name}"))
}

/// A stand-in draft model, and the fingerprint of its vocabulary.
pub fn stand_in_drafter(
    weights: Arc<Weights>,
    agreement: f32,
) -> (Box<dyn DraftModel>, Fingerprint) {
    let vocabulary = weights.tokenizer().fingerprint();
    (Box::new(StandInDraft::new(weights, agreement)), vocabulary)
}

/// The real draft model in a file, and the fingerprint of its vocabulary.
pub fn drafter(
    path: &Path,
    threads: Option<NonZero<u16>>,
) -> Result<(Box<dyn DraftModel>, Fingerprint)> {
    real::drafter(path, threads.unwrap_or_else(|| threads_each(2))).with_context(|| unusable(path))
}

/// The threads for one of `sharers` models on this machine. They wait for each other many times a
/// pass, so one too many costs far more than one too few.
pub fn threads_each(sharers: usize) -> NonZero<u16> {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    NonZero::new((cores / sharers).min(8) as u16).unwrap_or(NonZero::<u16>::MIN)
}

fn unusable(path: &Path) -> String {
    format!("cannot use --model {}", path.display())
}

#[cfg(feature = "llama")]
mod real {
    use llama::{CacheType, LlamaDraft, Settings, Target, Weights};

    use super::*;

    pub(super) fn target(path: &Path, choice: &Choice, purpose: Use) -> Result<Box<dyn Model>> {
        let cache = match choice.cache_type.as_str() {
            "q8_0" => CacheType::Q8_0,
            "bf16" => CacheType::Bf16,
            _ => CacheType::F16,
        };
        let threads = choice.threads.unwrap_or_else(|| threads_each(1));
        let settings = Settings { context_tokens: choice.context_tokens, slots: 1, cache, threads };
        let weights = Weights::load(path)?;
        Ok(Box::new(match purpose {
            Use::Alone => Target::new(weights, settings)?,
            Use::Serving { slots } => {
                Target::new(weights, Settings { slots: slots.into(), ..settings })?.tested()?
            }
        }))
    }

    pub(super) fn drafter(
        path: &Path,
        threads: NonZero<u16>,
    ) -> Result<(Box<dyn DraftModel>, Fingerprint)> {
        let weights = Weights::load(path)?;
        Ok((Box::new(LlamaDraft::new(&weights, threads)?), weights.tokenizer().fingerprint()))
    }
}

#[cfg(not(feature = "llama"))]
mod real {
    use super::*;

    const ABSENT: &str = "this build has only the stand-in; build it with `--features llama`";

    pub(super) fn target(_: &Path, _: &Choice, _: Use) -> Result<Box<dyn Model>> {
        anyhow::bail!(ABSENT)
    }

    pub(super) fn drafter(_: &Path, _: NonZero<u16>) -> Result<(Box<dyn DraftModel>, Fingerprint)> {
        anyhow::bail!(ABSENT)
    }
}
