//! Turns texts into vectors with a sentence-transformers model, which candle runs, and scores pairs of texts
//! with a cross-encoder.
//!
//! `recipe.rs` reads how the model wants its text prepared and its tokens pooled, and
//! `transformer.rs` runs the network between those two steps. `unsupported.rs` refuses what neither does.

mod cross_encoder;
mod digest;
mod files;
mod mpnet;
mod recipe;
mod transformer;
mod unsupported;

use std::path::Path;

use anyhow::{Error, Result, ensure};
use model::Embedding;
use tokenizers::{Tokenizer, TruncationParams};

pub use crate::cross_encoder::CrossEncoder;
pub use crate::digest::{digest, reported_digest};
use crate::recipe::Recipe;
use crate::transformer::Transformer;

/// A model that has been loaded.
pub struct Encoder {
    tokenizer: Tokenizer,
    transformer: Transformer,
    recipe: Recipe,
}

/// Whether a file of a model's repository is one that [`Encoder::load`] or [`CrossEncoder::load`] may read.
pub fn is_needed(path: &str) -> bool {
    // This last file can only get the model refused.
    can_affect_vectors(path) || path.ends_with("Normalize/config.json")
}

fn can_affect_vectors(path: &str) -> bool {
    let is_description = path.ends_with(".json") && !path.contains('/');
    is_description || path.ends_with("Pooling/config.json") || path == files::WEIGHTS
}

/// Runs `work` on one of candle's threads, of which there are `RAYON_NUM_THREADS`. From any other
/// thread, candle would hand each operation over and wait for it.
pub fn on_own_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    candle_core::utils::with_threadpool(work)
}

/// The model's tokenizer, which neither pads nor truncates, and how its texts must be truncated.
fn tokenizer(
    folder: &Path,
    recipe: &Recipe,
    transformer: &Transformer,
) -> Result<(Tokenizer, TruncationParams)> {
    let mut tokenizer: Tokenizer = files::required(folder, "tokenizer.json")?;
    tokenizer.with_padding(None).with_truncation(None).map_err(Error::from_boxed)?;
    let max_length = recipe.max_tokens.min(transformer.max_tokens);
    ensure!(max_length > 2, "its length limit leaves no room for a text");
    Ok((tokenizer, TruncationParams { max_length, ..TruncationParams::default() }))
}

impl Encoder {
    /// Reads a folder as sentence-transformers or `transformers` saves it.
    pub fn load(folder: &Path) -> Result<Self> {
        unsupported::check(folder)?;
        let recipe = Recipe::read(folder)?;
        let transformer = Transformer::load(folder)?;
        let (mut tokenizer, truncation) = tokenizer(folder, &recipe, &transformer)?;
        tokenizer.with_truncation(Some(truncation)).map_err(Error::from_boxed)?;
        Ok(Self { tokenizer, transformer, recipe })
    }

    /// Embeds as much of `text` as the model reads. Texts are never batched, so a vector does not
    /// depend on what else was asked for.
    pub fn embed(&self, text: &str) -> Result<Embedding> {
        let encoding = self.tokenizer.encode_fast(self.recipe.prepare(text), true);
        let encoding = encoding.map_err(Error::from_boxed)?;
        let vector = self.recipe.pool(&self.transformer.forward(&encoding)?)?;
        ensure!(vector.iter().all(|it| it.is_finite()), "the model computed NaN or infinity");
        let truncated = !encoding.get_overflowing().is_empty();
        Ok(Embedding { vector, tokens: encoding.len(), truncated })
    }
}
