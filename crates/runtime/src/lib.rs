//! Runs GGUF models: a [`CpuTarget`] verifies, and a [`CpuDraft`] drafts.
//!
//! The crate `architecture` says what a model's layers are, and `cpu` has the operations. `transformer.rs`
//! is the pass, which walks the layers. Each kind of step in a layer has a file in `layers/`, which loads
//! its weights and calls its operations. Nothing here knows a family of models.
//!
//! The logits depend only on the text, to the last bit, since every operation's results do.

mod activations;
#[cfg(test)]
mod damage_tests;
mod draft;
mod error;
#[cfg(test)]
#[path = "../tests/backend/hybrid_files.rs"]
mod hybrid_files;
mod layers;
#[cfg(test)]
#[expect(dead_code, reason = "the integration tests use the rest")]
#[path = "../tests/backend/files.rs"]
mod random_files;
mod target;
mod transformer;
mod weights;

pub use cpu::{Hardware, InstructionSet};
pub use draft::CpuDraft;
pub use draft::translated::{Drafter, load_drafter};
pub use error::Error;
#[cfg(test)]
use random_files::Recipe;
pub use target::{CpuTarget, Settings};
