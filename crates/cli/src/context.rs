//! How long a chat may be, if its KV cache may take a given amount of memory.

use std::path::Path;

use anyhow::{Result, anyhow};
use architecture::Architecture;
use gguf::Gguf;

/// The context of a cluster that has no setting for it, and the least that is chosen for one.
const USUAL_CONTEXT_TOKENS: usize = 8192;
/// A context is a multiple of this, unless it is the model's own limit.
const CONTEXT_STEP_TOKENS: usize = 4096;

/// The longest context of `target` whose KV cache takes at most `mib`.
///
/// Servers of different releases must agree on this, so the rule never changes.
pub fn context_tokens(target: &Path, mib: u32) -> Result<usize> {
    let read = Gguf::open(target).and_then(|mut file| Architecture::read(&mut file));
    // The message already includes its cause.
    let architecture = read.map_err(|error| anyhow!("{error}"))?;
    Ok(fitting_context(mib, architecture.most_bytes_per_token(), architecture.context_tokens))
}

fn fitting_context(mib: u32, bytes_per_token: usize, trained_tokens: usize) -> usize {
    let tokens = ((mib as usize) << 20) / bytes_per_token.max(1);
    (tokens - tokens % CONTEXT_STEP_TOKENS).max(USUAL_CONTEXT_TOKENS).min(trained_tokens)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_context_grows_with_the_memory_from_the_usual_one_to_the_models_limit() {
        let of_smollm_3 = |mib| fitting_context(mib, 73_728, 65_536);
        assert_eq!([0, 800, 2048, 8000].map(of_smollm_3), [8192, 8192, 28_672, 65_536]);
        assert_eq!(fitting_context(0, 1000, 2048), 2048);
    }
}
