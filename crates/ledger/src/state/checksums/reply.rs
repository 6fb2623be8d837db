//! Checksums on what clients are told of a stream.
//!
//! The replicas compare their states only every few seconds. So each also checks a stream against
//! its checksums whenever it reads it for a client, and withholds whatever has gone bad in its memory.
//! The next comparison then has the replica repaired.
//!
//! A checksum is made once, from the command that was logged. It is carried along when a stream ends,
//! so that damage never gets a checksum of its own.

use std::ops::Range;

use protocol::digest;
use protocol::serving::Opened;
use serde::{Deserialize, Serialize};

use crate::request::BodyDigest;
use crate::text::{Excerpt, SPAN_TOKENS, Text};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Checksums {
    /// Of what never changes in the stream's description.
    description: [u8; 8],
    /// For each span, the sum of the hashes of its tokens, log probabilities and origins.
    spans: Vec<u64>,
}

impl Checksums {
    pub(in crate::state) fn new(body: BodyDigest, opened: &Opened) -> Self {
        Self { description: of_description(body, opened), spans: Vec::new() }
    }

    /// Adds whatever `text` has gained since its parts had these lengths.
    pub(in crate::state) fn extend(&mut self, text: Text<'_>, lengths: [usize; 3]) {
        for_each_hash(text, lengths.map(|length| length..usize::MAX), |at, hash| {
            let span = at / SPAN_TOKENS;
            self.spans.resize(self.spans.len().max(span + 1), 0);
            self.spans[span] = self.spans[span].wrapping_add(hash);
        });
    }

    pub(in crate::state) fn shrunk(mut self) -> Self {
        self.spans.shrink_to_fit();
        self
    }

    pub(in crate::state) fn describes(&self, body: BodyDigest, opened: &Opened) -> bool {
        self.description == of_description(body, opened)
    }

    /// The tokens at these positions, if they are as they were committed.
    pub(in crate::state) fn excerpt(
        &self,
        text: Text<'_>,
        positions: Range<usize>,
    ) -> Option<Excerpt> {
        self.covers(text, positions.clone()).then(|| text.excerpt(positions))
    }

    pub(in crate::state) fn covers(&self, text: Text<'_>, positions: Range<usize>) -> bool {
        (positions.start / SPAN_TOKENS..positions.end.div_ceil(SPAN_TOKENS)).all(|span| {
            let (mut sum, positions) = (0_u64, span * SPAN_TOKENS..(span + 1) * SPAN_TOKENS);
            let parts = std::array::from_fn(|_| positions.clone());
            for_each_hash(text, parts, |_, hash| sum = sum.wrapping_add(hash));
            self.spans.get(span) == Some(&sum)
        })
    }
}

/// Visits the hashes of the tokens, log probabilities and origins at these positions.
fn for_each_hash(text: Text<'_>, parts: [Range<usize>; 3], mut visit: impl FnMut(usize, u64)) {
    let [reply, logprobs, origins] = parts;
    for (at, token) in reply.map_while(|at| Some((at, text.reply.get(at)?))) {
        visit(at, hash(at, [0, token.0]));
    }
    for (at, it) in logprobs.map_while(|at| Some((at, text.logprobs.get(at)?))) {
        let top = it.top.iter().flat_map(|(token, logprob)| [token.0, logprob.to_bits()]);
        visit(at, hash(at, [1, it.logprob.to_bits()].into_iter().chain(top)));
    }
    for (at, it) in origins.map_while(|at| Some((at, text.origins.get(at)?))) {
        visit(at, hash(at, [2, it.anchor.0, it.drafted_by.map_or(0, |by| 1 + by as u32)]));
    }
}

/// Each step can be undone, so a change to any one word always changes the result.
fn hash(position: usize, words: impl IntoIterator<Item = u32>) -> u64 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let mix = |hash: u64, word: u64| (hash ^ word).wrapping_mul(ODD).rotate_left(29);
    words.into_iter().map(u64::from).fold(mix(ODD, position as u64), mix).wrapping_mul(ODD)
}

fn of_description(body: BodyDigest, opened: &Opened) -> [u8; 8] {
    let Opened { model, seed, prompt_tokens, created, privacy, format, label, sealed, .. } = opened;
    let fixed = (body, model, seed, prompt_tokens, created, privacy, format, label, sealed);
    digest("draftmesh stream description", &fixed)
}
