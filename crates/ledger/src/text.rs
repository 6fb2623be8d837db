//! A reply's tokens, with what goes with each of them.

use std::ops::Range;

use imbl::Vector;
use model::{Logprobs, Token};
use protocol::serving::Origin;
use serde::{Deserialize, Serialize};

/// A reply has one checksum for this many tokens, so that reading a few of them costs little.
pub(crate) const SPAN_TOKENS: usize = 32;

/// A view of a whole reply. It has log probabilities and origins only if its request asked for them.
#[derive(Clone, Copy)]
pub(crate) struct Text<'a> {
    pub reply: &'a [Token],
    pub logprobs: &'a Vector<Logprobs>,
    pub origins: &'a [Origin],
}

/// A copy of some consecutive tokens of a [`Text`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Excerpt {
    pub tokens: Vec<Token>,
    pub logprobs: Vec<Logprobs>,
    pub origins: Vec<Origin>,
}

impl Text<'_> {
    pub(crate) fn lengths(self) -> [usize; 3] {
        [self.reply.len(), self.logprobs.len(), self.origins.len()]
    }

    pub(crate) fn excerpt(self, positions: Range<usize>) -> Excerpt {
        Excerpt {
            tokens: self.reply[positions.clone()].to_vec(),
            logprobs: positions.clone().map_while(|at| self.logprobs.get(at).cloned()).collect(),
            origins: self.origins.get(positions).unwrap_or_default().to_vec(),
        }
    }
}

impl Excerpt {
    /// The work of passing one token on: one for itself, and one for each of its alternatives.
    pub(crate) fn weight_of(&self, at: usize) -> usize {
        1 + self.logprobs.get(at).map_or(0, |it| it.top.len())
    }

    /// Adds the tokens that `other` has at these positions.
    pub(crate) fn extend(&mut self, other: Self, positions: Range<usize>) {
        let (skipped, taken) = (positions.start, positions.len());
        self.tokens.extend(other.tokens.into_iter().skip(skipped).take(taken));
        self.logprobs.extend(other.logprobs.into_iter().skip(skipped).take(taken));
        self.origins.extend(other.origins.into_iter().skip(skipped).take(taken));
    }
}

/// The memory that `tokens` take, if each has log probabilities with `top` alternatives.
pub(crate) fn reply_bytes(tokens: usize, top: Option<usize>) -> u64 {
    const ALLOCATOR_HEADER: usize = 16;
    let logprobs = |top| size_of::<Logprobs>() + ALLOCATOR_HEADER + top * size_of::<(Token, f32)>();
    let checksums = tokens / SPAN_TOKENS * size_of::<u64>();
    (tokens * (size_of::<Token>() + top.map_or(0, logprobs)) + checksums) as u64
}
