//! What a drafter expects after one path, and the scores that this gives to its target's tokens.
//!
//! Each *continuation* is a run of the drafter's pieces. Its chance goes to the longest token that its text
//! begins with. At first every continuation is one piece. A token may be several pieces, such as a full stop
//! with two newlines, so a likely continuation that could be the start of a longer token is extended by a
//! further pass.

use model::{Logits, Token, Vocabulary};
use tokenizer::Translation;

/// A less likely piece is not followed as a continuation of its own.
const LEAST_CHANCE: f32 = 0.01;
/// A continuation is extended if that is expected to move this much chance to other tokens.
const LEAST_GAIN: f32 = 0.4;
/// Scores that are this far below the highest are left out of sums.
const NEGLIGIBLE: f32 = 12.0;
/// The logarithm of the chance of a token that no continuation begins with. A grammar may allow no other.
const UNFORESEEN: f32 = -60.0;

pub(super) struct Forecast {
    /// The logarithm of each first piece's chance, unless it is among the `likely`.
    unlikely: Vec<f32>,
    likely: Vec<Continuation>,
}

struct Continuation {
    pieces: Vec<Token>,
    text: Vec<u8>,
    token: Option<Token>,
    chance: f32,
    is_worth_extending: bool,
}

impl Forecast {
    /// `logits` are the drafter's, for the first piece, and `own` is its vocabulary.
    pub(super) fn new(
        logits: &Logits,
        own: &dyn Vocabulary,
        translation: &Translation,
    ) -> Option<Self> {
        let (mut unlikely, mut likely) = (log_chances(logits, own)?, Vec::new());
        for (piece, chance) in Vec::from_iter(likely_pieces(&unlikely)) {
            let (index, text) = (piece.0 as usize, own.bytes(piece).to_vec());
            unlikely[index] = UNFORESEEN;
            let token = translation.first_tokens()[index];
            likely.push(Continuation::new(vec![piece], text, token, chance, translation));
        }
        Some(Self { unlikely, likely })
    }

    /// The continuations after which the drafter should be run, each with its number.
    pub(super) fn wanted(&self) -> impl Iterator<Item = (usize, &[Token])> {
        let wanted = self.likely.iter().enumerate().filter(|(_, it)| it.is_worth_extending);
        wanted.map(|(number, it)| (number, &it.pieces[..]))
    }

    /// Shares out a continuation's chance by the `logits` that follow it.
    pub(super) fn extend(
        &mut self,
        number: usize,
        logits: &Logits,
        own: &dyn Vocabulary,
        translation: &Translation,
    ) {
        let parent = &mut self.likely[number];
        parent.is_worth_extending = false;
        let (whole, mut children) = (parent.chance, Vec::new());
        let next = log_chances(logits, own).unwrap_or_default();
        for (piece, chance) in likely_pieces(&next).filter(|it| can_join(own.bytes(it.0))) {
            let pieces = [&parent.pieces[..], &[piece]].concat();
            let text = [&parent.text, own.bytes(piece)].concat();
            let token = translation.first_token(&text);
            children.push(Continuation::new(pieces, text, token, whole * chance, translation));
            parent.chance -= whole * chance;
        }
        self.likely.extend(children);
    }

    /// The logarithm of each token's chance, as a [dense](Logits::dense) row.
    pub(super) fn scores(&self, translation: &Translation) -> Vec<[f32; 32]> {
        let mut row = vec![[UNFORESEEN; 32]; translation.target().size().div_ceil(32)];
        let scores = row.as_flattened_mut();
        let mut add = |token: Option<Token>, score: f32| {
            let Some(sum) = token.map(|it| &mut scores[it.0 as usize]) else { return };
            let (low, high) = (sum.min(score), sum.max(score));
            *sum = if low > -NEGLIGIBLE { high + (low - high).exp().ln_1p() } else { high };
        };
        translation.first_tokens().iter().zip(&self.unlikely).for_each(|(&it, &by)| add(it, by));
        self.likely.iter().for_each(|it| add(it.token, it.chance.max(f32::MIN_POSITIVE).ln()));
        row
    }
}

impl Continuation {
    fn new(
        pieces: Vec<Token>,
        text: Vec<u8>,
        token: Option<Token>,
        chance: f32,
        translation: &Translation,
    ) -> Self {
        let is_worth_extending = chance >= LEAST_GAIN
            && !text.is_empty()
            && chance * translation.chance_of_longer(&text) >= LEAST_GAIN;
        Self { pieces, text, token, chance, is_worth_extending }
    }
}

/// Whether a piece with this text can be in one token with the piece before. A word keeps its space.
fn can_join(text: &[u8]) -> bool {
    !matches!(text, [] | [b' ', b'!'..=u8::MAX, ..])
}

/// The logarithm of each piece's chance, unless the model is damaged.
fn log_chances(logits: &Logits, own: &dyn Vocabulary) -> Option<Vec<f32>> {
    let (mut scores, mut highest) = (vec![f32::MIN; own.vocabulary_size() as usize], f32::MIN);
    for (piece, score) in logits.to_vec() {
        scores[piece.0 as usize] = Some(score).filter(|it| it.is_finite())?;
        highest = highest.max(score);
    }
    let counted = scores.iter().map(|it| it - highest).filter(|&it| it > -NEGLIGIBLE);
    let total = counted.map(f32::exp).sum::<f32>().ln();
    scores.iter_mut().for_each(|it| *it = (*it - highest - total).max(UNFORESEEN));
    Some(scores)
}

fn likely_pieces(log_chances: &[f32]) -> impl Iterator<Item = (Token, f32)> {
    let least = LEAST_CHANCE.ln();
    let likely = (0..).map(Token).zip(log_chances).filter(move |&(_, &it)| it >= least);
    likely.map(|(piece, it)| (piece, it.exp()))
}
