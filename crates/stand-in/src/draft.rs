//! The stand-in that peers run.

use std::iter;
use std::sync::Arc;

use crate::calibration::{Errors, Handicap, WEAKEST_BLURRED, margin};
use crate::recording::Recording;
use crate::weights::{Entry, Weights};
use model::{DraftModel, DraftToken, Sampler, Scores, Token, Vocabulary};
use model::{best_first, keep_best};

const MAX_CANDIDATES: usize = 4;

/// The gap between two scores, in units of blur, that makes one `e` times as likely to be right.
const CONFIDENCE_SCALE: f32 = 0.88;
/// How the odds of each choice after the second compare with those of the one before, for each unit
/// of disagreement.
const FALLOFF: f32 = 1.6;

/// Sizes of window, narrowest first.
pub const WINDOWS: [usize; 4] = [64, 128, 256, 512];
/// The factor by which the benchmark reduces agreement for a window of at least each of those sizes.
const WINDOWS_KEEP: [f32; 4] = [0.84, 0.88, 0.90, 0.94];

/// A draft model: the target's logits with errors added, put through the target's sampler.
///
/// The errors are a function of the context and the agreement, so two draft models of one agreement
/// are the same model and draft alike.
pub struct StandInDraft {
    weights: Arc<Weights>,
    /// Its agreement when it has the whole text.
    full_agreement: f32,
    windows_keep: [f32; 4],
    recording: Option<Arc<Recording>>,
    /// The selected lane, its number, and the other lane.
    lane: Lane,
    selected: u8,
    other_lane: Lane,
    logits: Scores,
}

#[derive(Clone)]
struct Lane {
    /// The agreement with the present window.
    agreement: f32,
    handicap: Handicap,
    /// It covers the skipped tokens too, since the target's logits depend on them.
    context: Vec<Entry>,
    skipped: usize,
    /// The size of the window, which counts only while some tokens are skipped.
    window: usize,
}

impl StandInDraft {
    /// A model whose first choice is the target's `agreement` of the time, at temperature 0.7.
    /// An agreement outside 0 to 1 counts as the nearer of the two.
    pub fn new(weights: Arc<Weights>, agreement: f32) -> Self {
        let agreement = if agreement > 0.0 { agreement.min(1.0) } else { 0.0 };
        let handicap = weights.calibration().handicap(agreement);
        let lane = Lane { agreement, handicap, context: Vec::new(), skipped: 0, window: 0 };
        let (other_lane, logits) = (lane.clone(), Scores::new());
        Self {
            weights,
            full_agreement: agreement,
            windows_keep: WINDOWS_KEEP,
            recording: None,
            lane,
            selected: 0,
            other_lane,
            logits,
        }
    }

    /// If they are given, these are the shares of its agreement that it keeps with windows of 64, 128,
    /// 256 and 512 tokens, in place of the benchmark's.
    pub fn with_windows_that_keep(self, shares: Option<[f32; 4]>) -> Self {
        Self { windows_keep: shares.unwrap_or(WINDOWS_KEEP), ..self }
    }

    /// If a recording is given, the model makes that one's hits and misses in place of its own.
    pub fn replaying(self, recording: Option<Arc<Recording>>) -> Self {
        Self { recording, ..self }
    }

    fn set_window(&mut self, skipped: usize, agreement_kept: f32) {
        (self.lane.skipped, self.lane.agreement) = (skipped, self.full_agreement * agreement_kept);
        self.lane.handicap = self.weights.calibration().handicap(self.lane.agreement);
    }

    fn draft_after(&mut self, path: &[Token], sampler: &mut Sampler) -> Vec<DraftToken> {
        let mut index = self.lane.context.len() + path.len();
        let root = self.lane.context.last().copied().unwrap_or_else(|| self.weights.start());
        let mut entry = path.iter().fold(root, |entry, &token| self.weights.advance(entry, token));
        self.weights.logits(entry, &mut self.logits);
        if let Some(recording) = &self.recording {
            let logits = (&self.logits).into();
            let (sampling, logits) = sampler.process(path, &logits, index);
            let window = (self.lane.skipped > 0).then_some(self.lane.window);
            let step = recording.step(sampling.key, window, entry.reply_tokens);
            let leaders = sampling.leaders(&logits, index, step.candidates() + 1);
            return step.replay(leaders.into_iter().map(|(token, _)| token).collect());
        }
        if self.is_lost(sampler, path, index) {
            // At such a position the model drafts for an unrelated text, with no less confidence.
            (entry, index) = (self.weights.elsewhere(entry), !index);
            self.weights.logits(entry, &mut self.logits);
        }
        let errors = Errors::new(entry.digest, self.lane.agreement.max(WEAKEST_BLURRED).to_bits());
        for (token, logit) in &mut self.logits {
            *logit += self.lane.handicap.blur * errors.of(*token);
        }
        self.rank(self.scores(sampler, path, index))
    }

    fn scores(&self, sampler: &mut Sampler, path: &[Token], index: usize) -> Scores {
        let logits = (&self.logits).into();
        let (sampling, logits) = sampler.process(path, &logits, index);
        sampling.scores(&logits, index)
    }

    fn is_lost(&self, sampler: &mut Sampler, path: &[Token], index: usize) -> bool {
        let least_margin = self.lane.handicap.least_margin;
        least_margin > 0.0 && margin(&self.scores(sampler, path, index)) < least_margin
    }

    /// The best few. Their confidences come from the margin between the first two and nothing else,
    /// because that is the one clue whose worth was measured in a real draft model.
    fn rank(&self, mut scores: Scores) -> Vec<DraftToken> {
        let scale = (CONFIDENCE_SCALE * self.lane.handicap.blur).max(f32::MIN_POSITIVE);
        let second_odds = libm::expf(-margin(&scores) / scale);
        let falloff = FALLOFF * (1.0 - self.lane.agreement.max(WEAKEST_BLURRED));
        let later_odds = iter::successors(Some(second_odds), |odds| Some(odds * falloff));
        let all_odds = 1.0 + second_odds / (1.0 - falloff);
        let not_lost = (self.lane.agreement / WEAKEST_BLURRED).min(1.0);

        keep_best(&mut scores, MAX_CANDIDATES);
        scores.sort_unstable_by(best_first);
        iter::zip(scores, iter::once(1.0).chain(later_odds))
            .map(|((token, _), odds)| DraftToken { token, confidence: not_lost * odds / all_odds })
            .collect()
    }
}

impl DraftModel for StandInDraft {
    fn vocabulary(&self) -> &dyn Vocabulary {
        self.weights.vocabulary()
    }

    fn prefill(&mut self, keep: usize, tokens: &[Token]) {
        if keep == 0 && self.lane.skipped > 0 {
            self.set_window(0, 1.0);
        }
        self.lane.context.truncate(keep + self.lane.skipped);
        self.weights.extend(&mut self.lane.context, tokens);
    }

    fn skip(&mut self, tokens: &[Token], window: usize) {
        self.lane.window = window;
        let size = WINDOWS.iter().rposition(|&least| window >= least);
        self.set_window(tokens.len(), size.map_or(0.0, |size| self.windows_keep[size]));
        self.weights.extend(&mut self.lane.context, tokens);
    }

    fn draft(&mut self, paths: &[Vec<Token>], sampler: &mut Sampler) -> Vec<Vec<DraftToken>> {
        paths.iter().map(|path| self.draft_after(path, sampler)).collect()
    }

    fn lanes(&self) -> u8 {
        2
    }

    fn select(&mut self, lane: u8) {
        if std::mem::replace(&mut self.selected, lane) != lane {
            std::mem::swap(&mut self.lane, &mut self.other_lane);
        }
    }
}
