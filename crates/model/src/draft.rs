//! What a peer asks of a draft model.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use serde::{Deserialize, Serialize};

use crate::{Logits, Sampler, Token, Vocabulary};

/// A team of peers goes on from unlikely candidates too, since a token that none foresaw costs a pass.
const MAX_CANDIDATES: usize = 16;
/// This many candidates are always given, and others only if their confidence is at least [`NEGLIGIBLE`].
const FEWEST_CANDIDATES: usize = 4;
const NEGLIGIBLE: f32 = 0.003;
/// Turns scores into confidences: a candidate whose score is higher by this much is taken to be `e`
/// times as likely to be right. It need only be roughly right, since an anchor corrects each peer's
/// confidence by its reputation. `journal/real-teams.md` says how this and [`TAIL`] were fitted.
const CONFIDENCE_SCALE: f32 = 0.88;
/// The tokens beyond the last candidate are together taken to be this many times as likely as it is.
const TAIL: f32 = 15.0;

/// One candidate for the next token.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DraftToken {
    /// The candidate.
    pub token: Token,
    /// The draft model's own estimate, from 0 to 1, that the anchor will choose it.
    pub confidence: f32,
}

impl DraftToken {
    /// A real draft model's candidates, best first, for the token that follows `path`. `index` is
    /// the number of tokens before that one.
    pub fn candidates(
        logits: &Logits,
        sampler: &mut Sampler,
        path: &[Token],
        index: usize,
    ) -> Vec<Self> {
        if !logits.are_finite() {
            return Vec::new();
        }
        let (sampling, logits) = sampler.process(path, logits, index);
        Self::with_confidences(&sampling.leaders(&logits, index, MAX_CANDIDATES))
    }

    fn with_confidences(leaders: &[(Token, f32)]) -> Vec<Self> {
        let odds = |score: f32| ((score - leaders[0].1) / CONFIDENCE_SCALE).exp();
        let tail = leaders.get(MAX_CANDIDATES - 1).map_or(0.0, |&(_, score)| TAIL * odds(score));
        let total = tail + leaders.iter().map(|&(_, score)| odds(score)).sum::<f32>();
        let all =
            leaders.iter().map(|&(token, score)| Self { token, confidence: odds(score) / total });
        let mut candidates = Vec::from_iter(all);
        let likely = candidates.partition_point(|it| it.confidence >= NEGLIGIBLE);
        candidates.truncate(likely.max(FEWEST_CANDIDATES));
        candidates
    }
}

/// One lane's share of a step.
pub struct LaneStep<'a> {
    /// The lane whose context the paths follow.
    pub lane: u8,
    /// The model drafts the token after each of these.
    pub paths: &'a [Vec<Token>],
    /// It must already have been given that context.
    pub sampler: &'a mut Sampler,
}

/// Bounds on a draft model's work, which another thread may change while the model runs.
#[derive(Debug)]
pub struct DraftLimits {
    interrupted: AtomicBool,
    cache_bytes: AtomicU64,
}

impl Default for DraftLimits {
    /// No bounds.
    fn default() -> Self {
        Self { interrupted: false.into(), cache_bytes: u64::MAX.into() }
    }
}

impl DraftLimits {
    /// While this is set, the model abandons its work as soon as it can, and drafts nothing.
    pub fn interrupted(&self) -> &AtomicBool {
        &self.interrupted
    }

    /// Sets or clears [`Self::interrupted`].
    pub fn set_interrupted(&self, is_interrupted: bool) {
        self.interrupted.store(is_interrupted, Relaxed);
    }

    /// The most memory for one text's KV cache. The model drafts nothing for a text that needs more.
    pub fn cache_bytes(&self) -> u64 {
        self.cache_bytes.load(Relaxed)
    }

    /// Changes [`Self::cache_bytes`].
    pub fn set_cache_bytes(&self, bytes: u64) {
        self.cache_bytes.store(bytes, Relaxed);
    }
}

/// A cheap model that often chooses as the anchor will, because it draws the same noise.
///
/// It may have several *lanes*, each with a context of its own, so that a peer can draft for
/// several streams in one step.
pub trait DraftModel: Send {
    /// What its tokens mean.
    fn vocabulary(&self) -> &dyn Vocabulary;

    /// Cuts the context to its first `keep` tokens, then prefills `tokens`.
    fn prefill(&mut self, keep: usize, tokens: &[Token]);

    /// Skips `tokens` without prefilling them, after which `window` more will be prefilled before
    /// the first draft. Skipped tokens still count towards the position that keys the noise.
    /// Cutting the context to nothing undoes this.
    fn skip(&mut self, tokens: &[Token], window: usize);

    /// One step: for each path, up to four candidates for the token after the context and that
    /// path, best first. The context must not be empty, but a path may be. `sampler` must already
    /// have been given the context.
    fn draft(&mut self, paths: &[Vec<Token>], sampler: &mut Sampler) -> Vec<Vec<DraftToken>>;

    /// The most tokens that one lane can hold now, not counting any that were skipped.
    fn context_tokens(&self) -> usize {
        usize::MAX
    }

    /// How many lanes it has.
    fn lanes(&self) -> u8 {
        1
    }

    /// Chooses the lane whose context the methods above use. At first that is lane 0.
    fn select(&mut self, _lane: u8) {}

    /// One step for several lanes, which gives what [`Self::draft`] would for each. Any lane may be
    /// selected afterwards.
    fn draft_lanes(&mut self, steps: &mut [LaneStep]) -> Vec<Vec<Vec<DraftToken>>> {
        let draft = |step: &mut LaneStep| {
            self.select(step.lane);
            self.draft(step.paths, step.sampler)
        };
        steps.iter_mut().map(draft).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_model_that_is_unsure_offers_more_candidates_and_leaves_a_chance_for_the_rest() {
        let offered = |gap: f32, count: u32| {
            let leaders = Vec::from_iter((0..count).map(|rank| (Token(rank), -gap * rank as f32)));
            let candidates = DraftToken::with_confidences(&leaders);
            let total: f32 = candidates.iter().map(|it| it.confidence).sum();
            (candidates.len(), (100.0 * total).round())
        };
        assert_eq!(offered(0.0, 16), (16, 52.0));
        assert_eq!(offered(5.0, 16), (4, 100.0));
        assert_eq!(offered(0.0, 5), (5, 100.0), "a grammar or top_k has left no other token");
    }
}
