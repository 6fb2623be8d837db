//! The seeded sampler.

use serde::{Deserialize, Serialize};

use crate::{Logits, Token};

/// Everything that turns logits into a token. A peer is given this, and so draws the same noise.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sampling {
    /// Keys the noise. Derived from the request's seed.
    pub key: u64,
    /// Zero always takes the likeliest token.
    pub temperature: f32,
    /// Only this many of the likeliest tokens may be drawn. Zero sets no limit.
    pub top_k: u32,
    /// Only the likeliest tokens that together reach this probability may be drawn.
    pub top_p: f32,
    /// A token that is never returned: when it is drawn, the draw is repeated without it.
    pub banned: Option<Token>,
}

impl Sampling {
    /// The token that follows `index` earlier ones, the prompt's included.
    pub fn sample(&self, logits: &Logits, _index: usize) -> Token {
        logits[0].0
    }
}
