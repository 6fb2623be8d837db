//! What a peer asks of a draft model.

use serde::{Deserialize, Serialize};

use crate::{Logits, Sampler, Token, Vocabulary};

const MAX_CANDIDATES: usize = 4;
/// Turns scores into confidences: a candidate whose score is higher by this much is taken to be `e`
/// times as likely to be right. It need only be roughly right, since an anchor corrects each peer's
/// confidence by its reputation.
const CONFIDENCE_SCALE: f32 = 0.45;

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
        if !crate::scans::are_finite(logits) {
            return Vec::new();
        }
        let (sampling, logits) = sampler.process(path, logits, index);
        let leaders = sampling.leaders(&logits, index, MAX_CANDIDATES);
        let odds = |score: f32| ((score - leaders[0].1) / CONFIDENCE_SCALE).exp();
        let total: f32 = leaders.iter().map(|&(_, score)| odds(score)).sum();
        leaders
            .iter()
            .map(|&(token, score)| Self { token, confidence: odds(score) / total })
            .collect()
    }
}

/// A cheap model that often chooses as the anchor will, because it draws the same noise.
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
}
