//! What a peer asks of a draft model.

use serde::{Deserialize, Serialize};

use crate::{Sampling, Token};

/// One candidate for the next token.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DraftToken {
    /// The candidate.
    pub token: Token,
    /// The draft model's own estimate, from 0 to 1, that the anchor will choose it.
    pub confidence: f32,
}

/// A cheap model that often chooses as the anchor will, because it draws the same noise.
pub trait DraftModel: Send {
    /// Cuts the context to its first `keep` tokens, then prefills `tokens`.
    fn prefill(&mut self, keep: usize, tokens: &[Token]);

    /// One step: for each path, up to four candidates for the token after the context and that path,
    /// best first. The context is not empty; a path may be.
    fn draft(&mut self, paths: &[Vec<Token>], sampling: &Sampling) -> Vec<Vec<DraftToken>>;
}
