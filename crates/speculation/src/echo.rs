//! Scoring a prompt that its reply must echo.
//!
//! To the scheduler this is ordinary prefill. Only the model is told otherwise: it is given each chunk as a
//! chain of draft tokens that are all right, since a pass computes the logits after every draft token.
//! The scores are committed as the first tokens of the reply, so a new owner goes on from where they end.

use std::borrow::Cow;
use std::sync::OnceLock;

use model::{DraftNode, Logits, Logprobs, Model, Scorer, Segment, Token};

use crate::constants::passes::SCORED_TOKENS;
use crate::stream::Stream;

/// The logits of this many tokens are copied out together, and then scored side by side.
const COPIED_TOGETHER: usize = 16;

/// What a pass must find out about a chunk of an echoed prompt.
#[derive(Debug)]
pub(crate) struct Scoring {
    /// The tokens to score. The last of them follows the chunk, and the others end it.
    pub(crate) targets: Vec<Token>,
    pub(crate) scorer: Scorer,
}

impl Scoring {
    /// The indexes of the draft tokens that stand for the end of the chunk.
    pub(crate) fn chain(&self) -> Vec<usize> {
        (0..self.targets.len().saturating_sub(1)).collect()
    }

    fn rewrite(&self, chunk: &mut Segment) {
        let chain = chunk.tokens.split_off(chunk.tokens.len() - self.chain().len());
        let node = |(index, token): (usize, _)| DraftNode { token, parent: index.checked_sub(1) };
        chunk.drafts = chain.into_iter().enumerate().map(node).collect();
        chunk.samples = !self.targets.is_empty();
    }

    /// Reads the scores from the last pass's `segment`. Returns `None` if a logit is NaN or infinite.
    pub(crate) fn read(&self, model: &mut dyn Model, segment: usize) -> Option<Vec<Logprobs>> {
        let scores = Vec::from_iter(self.targets.iter().map(|_| OnceLock::new()));
        for first in (0..scores.len()).step_by(COPIED_TOGETHER) {
            let copy = |at: usize| {
                Logits::from(self.scorer.copy(&model.logits(segment, at.checked_sub(1))))
            };
            let rows = Vec::from_iter((first..scores.len()).take(COPIED_TOGETHER).map(copy));
            model.share(rows.len(), &|row| {
                let (logits, at) = (&rows[row], first + row);
                if logits.are_finite() {
                    scores[at].get_or_init(|| self.scorer.of_prompt(logits, self.targets[at]));
                }
            });
        }
        scores.into_iter().map(OnceLock::into_inner).collect()
    }
}

/// The segments that the model must run for a planned `batch`. `scorings` has an entry for each segment.
/// A pass with no echo copies nothing.
pub(crate) fn for_model<'a>(
    batch: &[Segment],
    scorings: impl Iterator<Item = Option<&'a Scoring>>,
) -> Cow<'_, [Segment]> {
    let mut batch = Cow::Borrowed(batch);
    for (index, scoring) in scorings.enumerate() {
        scoring.inspect(|scoring| scoring.rewrite(&mut batch.to_mut()[index]));
    }
    batch
}

/// Shortens the chunks that the `waiting` streams may have, so that one pass scores only so many tokens. A chunk of
/// an echoed prompt also stops before the last token, so that it needs no sampling and no drafts.
pub(crate) fn limit_chunks(waiting: &mut Vec<(&Stream, usize)>) {
    let mut room = SCORED_TOKENS;
    waiting.retain_mut(|(stream, tokens)| {
        if stream.is_echoing() {
            let scored_before = stream.settled_text().len() - 1 - *stream.cached;
            *tokens = (stream.unread().len() - 1).max(1).min(scored_before + room).min(*tokens);
            room -= tokens.saturating_sub(scored_before);
        }
        *tokens > 0
    });
}
