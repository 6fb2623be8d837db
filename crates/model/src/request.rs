//! What a caller asks for, once it has been turned into tokens.

use serde::{Deserialize, Serialize};

use crate::{LogitProcessors, ReplyFormat, Sampling, Token, noise};

/// Everything that fixes a reply: two equal requests yield equal tokens.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The conversation, in tokens. Never empty.
    pub prompt: Vec<Token>,
    /// The caller's seed, or the one that was chosen for them.
    pub seed: i64,
    /// How tokens are drawn.
    pub sampling: Sampling,
    /// The penalties, bias and grammar that are applied to the logits before each draw.
    pub processors: LogitProcessors,
    /// If set, each token comes with its log probability, and with this many of the likeliest.
    pub logprobs: Option<u8>,
    /// What else is recorded with the reply.
    pub extras: Extras,
    /// How to find reasoning and tool calls in the reply.
    pub format: ReplyFormat,
    /// No more than the context has room for. It is at least one, unless the prompt is echoed.
    pub max_tokens: u32,
    /// Holds the [`Self::stop_strings`], and then the [`Self::spelt_tokens`].
    pub stop: Vec<String>,
}

impl Request {
    /// The request that the same chat would have made with another seed.
    pub fn with_seed(&self, seed: i64) -> Self {
        Self { seed, sampling: Sampling { key: noise_key(seed), ..self.sampling }, ..self.clone() }
    }
}

pub(crate) fn noise_key(seed: i64) -> u64 {
    noise::hash(0, seed.cast_unsigned())
}

/// What a reply's record holds besides its own tokens. None of this changes a token.
///
/// It is encoded as one byte, which with only `origins` is the `bool` that earlier releases wrote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub struct Extras {
    /// Which anchor verified each token, and who drafted it.
    pub origins: bool,
    /// The prompt's tokens come first.
    pub echo: bool,
    /// See [`Scorer`](crate::Scorer).
    pub scores_unmerged: bool,
}

impl From<u8> for Extras {
    fn from(bits: u8) -> Self {
        Self { origins: bits & 1 != 0, echo: bits & 2 != 0, scores_unmerged: bits & 4 != 0 }
    }
}

impl From<Extras> for u8 {
    fn from(Extras { origins, echo, scores_unmerged }: Extras) -> Self {
        Self::from(origins) | Self::from(echo) << 1 | Self::from(scores_unmerged) << 2
    }
}

/// Why a reply has no more tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finish {
    /// The model ended it, or wrote a stop string.
    Stop,
    /// It reached `max_tokens`.
    Length,
    /// Its grammar took more time or memory than is allowed. Callers get an error instead of a
    /// finish reason, and no token comes with it.
    GrammarLimit,
    /// The model's logits were NaN or infinite. Callers get an error instead of a finish reason.
    InvalidLogits,
}
