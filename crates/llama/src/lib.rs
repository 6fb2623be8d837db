//! Real models, from GGUF files, through llama.cpp: a [`LlamaTarget`] for anchors and a [`LlamaDraft`] for
//! peers.
//!
//! Without the feature `llama` this crate is empty, so that the default build needs no C++ toolchain.
#![cfg(feature = "llama")]

mod draft;
mod error;
mod rows;
mod session;
mod target;
mod vocabulary;
mod weights;

pub use draft::LlamaDraft;
pub use error::Error;
pub use target::{CacheType, LlamaTarget, Settings};
pub use weights::Weights;
