//! Runs GGUF models on a CPU: a [`CpuTarget`] verifies, and a [`CpuDraft`] drafts.
//!
//! The logits depend only on the text, to the last bit. Each output is computed by one SIMD lane of
//! one thread, which adds its terms in an order that only the model's shape and the text decide. So
//! they have the same bits in any batch, tree or block, with any number of threads, and with
//! AVX-512, AVX2 or neither. `transformer.rs` is the pass. Its time goes to `kernels/matmul.rs`
//! for a standard file, and to `kernels/rotated_matmul.rs` for one that draftmesh has converted.
//!
//! A target model verifies the checksums of the weights and the KV pages that each pass has read, and
//! stops its node if they have gone bad in memory.

// `random_files` names this crate as the integration tests do.
#[cfg(test)]
extern crate self as draftmesh_cpu;

mod architecture;
#[cfg(test)]
mod damage_tests;
mod draft;
mod error;
mod job_memory;
mod kernels;
mod kv_cache;
mod matrix;
mod model_file;
#[cfg(test)]
#[expect(dead_code, reason = "the integration tests use the rest")]
#[path = "../tests/backend/files.rs"]
mod random_files;
mod rope;
mod spare_lists;
mod target;
mod threads;
mod transformer;
mod weights;

use std::num::NonZero;
use std::sync::Arc;

pub use architecture::{ARCHITECTURES, INT8_ARITHMETIC, LEAST_WIDTH};
pub use draft::CpuDraft;
pub use error::Error;
pub use kernels::InstructionSet;
pub use matrix::five_bits::{five_bit_row_bytes, round_to_five_bits};
pub use matrix::rotated::{rotated_row_bytes, round_to_rotated};
pub use model_file::{ModelFile, StoredTensor};
pub use target::{CpuTarget, Settings};

const _: () = assert!(cfg!(target_endian = "little"), "weights and KV blocks are little-endian");

/// What a model runs on. Neither field changes a bit of any result.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// The threads that share a pass.
    pub threads: NonZero<u16>,
    /// The SIMD instructions that they use.
    pub instructions: InstructionSet,
}

impl std::fmt::Display for Hardware {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} threads with {} instructions", self.threads, self.instructions.name())
    }
}

impl Hardware {
    /// This many threads, with the best instructions that the machine has.
    pub fn new(threads: NonZero<u16>) -> Self {
        Self { threads, instructions: InstructionSet::best() }
    }

    fn load(
        self,
        file: gguf::Gguf,
        architecture: architecture::Architecture,
        vocabulary: &tokenizer::Vocabulary,
    ) -> Result<transformer::Runtime, Error> {
        let threads = threads::Threads::new(self.threads);
        let weights = threads
            .run(|| weights::Weights::load(file, architecture, vocabulary.size(), threads))?;
        Ok(transformer::Runtime {
            weights: Arc::new(weights),
            threads,
            instructions: self.instructions,
            verifies: false,
        })
    }
}
