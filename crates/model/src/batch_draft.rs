//! What an anchor asks of its own draft model: one pass that drafts for many streams.

use std::ops::Range;
use std::time::Duration;

use crate::{Clock, DraftToken, Sampler, Sampling, Token};

/// Names one text in a [`BatchDraftModel`]'s cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SequenceId(pub u64);

/// One stream's share of a draft pass.
#[derive(Clone, Debug)]
pub struct DraftSegment {
    /// Its text in the model's cache. An id that the model does not know starts an empty text.
    pub sequence: SequenceId,
    /// Verified tokens to add to that text.
    pub tokens: Vec<Token>,
    /// Set in a sequence's first segment, if the model is to read only a window of the text.
    pub gap: Option<Gap>,
    /// For each of these, the model drafts the token that follows the text and then that path.
    pub paths: Vec<Vec<Token>>,
}

/// The part of a text that a window leaves out.
#[derive(Clone, Debug)]
pub struct Gap {
    /// These of the segment's tokens are not read. They still count towards the position whose noise
    /// is drawn.
    pub skipped: Range<usize>,
    /// How many tokens will follow them before the first draft.
    pub window: usize,
}

/// How much work a draft pass was. Its time depends on these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DraftWork {
    /// The tokens that it ran. A draft token that an earlier pass ran need not be run again, either
    /// as part of a longer path or when it becomes text.
    pub tokens: usize,
    /// How many of those tokens it computed candidates after.
    pub paths: usize,
    /// The tokens that were already cached for its sequences.
    pub context: usize,
}

/// A draft model that keeps a KV cache for each of many texts. Its choices are only ever drafts, so
/// they need not be the same from one batch to another.
pub trait BatchDraftModel: Send {
    /// Runs one pass.
    fn forward(&mut self, batch: &[DraftSegment]) -> DraftWork;

    /// Up to four candidates, best first, for each path of the last pass's `segment`th segment.
    /// `sampler` must already have been given that segment's text.
    fn candidates(&mut self, segment: usize, sampler: &mut Sampler) -> Vec<Vec<DraftToken>>;

    /// The same for every segment, each with its own sampler. A model with several threads takes the
    /// segments side by side.
    fn all_candidates(&mut self, samplers: Vec<&mut Sampler>) -> Vec<Vec<Vec<DraftToken>>> {
        (0..).zip(samplers).map(|(segment, sampler)| self.candidates(segment, sampler)).collect()
    }

    /// Waits until all the work that it was given has finished. Call it before reading the clock.
    fn synchronize(&mut self) {}

    /// Erases a text from the cache. An unknown id is ignored.
    fn free(&mut self, sequence: SequenceId);
}

/// A first estimate of what draft passes cost, from a few that are run before any stream's. It
/// leaves the model's cache empty.
pub fn time_draft_passes(
    model: &mut dyn BatchDraftModel,
    clock: &Clock,
) -> Vec<(DraftWork, Duration)> {
    let sampling = Sampling { key: 0, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None };
    let mut time = |tokens: usize, paths: u32| {
        let paths = (0..paths).map(|token| vec![Token(token)]).collect();
        let (sequence, tokens) = (SequenceId(0), vec![Token(0); tokens]);
        let began = clock.now();
        let work = model.forward(&[DraftSegment { sequence, tokens, gap: None, paths }]);
        model.candidates(0, &mut sampling.into());
        model.synchronize();
        let time = clock.now() - began;
        model.free(sequence);
        (work, time)
    };
    // The quicker of two runs counts, since other work on the machine can only add time.
    let shapes = [(1, 1), (1, 3), (1, 7), (1, 15), (1, 31), (16, 1), (48, 1), (128, 1)];
    let quicker =
        |(tokens, paths)| std::cmp::min_by_key(time(tokens, paths), time(tokens, paths), |it| it.1);
    shapes.map(quicker).to_vec()
}
