//! The scores of the tokens that may come next, read where the model left them.

use std::borrow::Cow;
use std::fmt;
use std::ops::Range;
use std::sync::OnceLock;

use crate::Token;
use crate::scans::{self, Survey, vectorized};

/// The tokens that share a word of a mask.
const GROUP: usize = u32::BITS as usize;
/// This many tokens share a bound, which is computed with SIMD instructions. The sampler looks token by token
/// only at the few chunks that pass it.
pub(crate) const CHUNK: usize = 128;

/// Some tokens, each with a score.
pub type Scores = Vec<(Token, f32)>;

/// The scores of the tokens that may come next. A token that has none is impossible.
///
/// A real model lends a dense row, from which a mask leaves tokens out, and the stand-in lends a sparse
/// list. A token whose score differs from the row's is masked and listed. The order of the tokens changes
/// no result.
#[derive(Clone, Default)]
pub struct Logits<'a> {
    /// Every `stride`th entry has the scores of the next 32 tokens.
    row: &'a [[f32; GROUP]],
    stride: usize,
    /// How many tokens the row has.
    tokens: usize,
    /// A word for each of those entries, with a bit for each token whose score counts.
    mask: Vec<u32>,
    listed: Cow<'a, [(Token, f32)]>,
    /// The row is spread over much more memory than a core's caches hold, so it is swept only once.
    survey: OnceLock<Survey>,
}

impl<'a> Logits<'a> {
    /// The scores of the first `tokens` tokens. Those of each 32 are in every `stride`th entry of `row`,
    /// since a pass interleaves the rows of all its tokens.
    pub fn dense(row: &'a [[f32; GROUP]], stride: usize, tokens: usize) -> Self {
        let mut mask = vec![u32::MAX; tokens.div_ceil(GROUP)];
        if let Some(last) = mask.last_mut() {
            *last >>= tokens.next_multiple_of(GROUP) - tokens;
        }
        Self { row, stride, tokens, mask, ..Self::default() }
    }

    /// The scores as the model computed them, before any was removed or replaced in its dense row.
    pub(crate) fn as_computed(&self) -> Self {
        if self.row.is_empty() {
            self.clone()
        } else {
            Self::dense(self.row, self.stride, self.tokens)
        }
    }

    /// Each token with its score, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (Token, f32)> {
        self.in_groups(0..self.mask.len()).chain(self.listed.iter().copied())
    }

    /// A copy, in the order of [`Self::iter`].
    pub fn to_vec(&self) -> Scores {
        let mut list = Scores::with_capacity(self.len());
        for (group, &word) in self.mask.iter().enumerate() {
            if word == u32::MAX {
                let entry = |(offset, &score)| (token_at(group, offset), score);
                list.extend(self.group(group).iter().enumerate().map(entry));
            } else {
                list.extend(self.in_groups(group..group + 1));
            }
        }
        list.extend_from_slice(&self.listed);
        list
    }

    /// A copy, in the order of the tokens.
    pub fn by_token(&self) -> Scores {
        let mut list = self.to_vec();
        list.sort_unstable_by_key(|&(token, _)| token);
        list
    }

    /// The score of a token, if it is possible.
    pub(crate) fn get(&self, token: Token) -> Option<f32> {
        let (group, offset) = (token.0 as usize / GROUP, token.0 as usize % GROUP);
        if self.mask.get(group).is_some_and(|word| word >> offset & 1 == 1) {
            return Some(self.group(group)[offset]);
        }
        self.listed.iter().find(|it| it.0 == token).map(|&(_, score)| score)
    }

    /// Makes a token impossible, and returns the score that it had.
    pub fn remove(&mut self, token: Token) -> Option<f32> {
        let (group, offset) = (token.0 as usize / GROUP, token.0 as usize % GROUP);
        if self.mask.get(group).is_some_and(|word| word >> offset & 1 == 1) {
            self.mask[group] ^= 1 << offset;
            return Some(self.group(group)[offset]);
        }
        let &(_, score) = self.listed.iter().find(|it| it.0 == token)?;
        self.listed.to_mut().retain(|it| it.0 != token);
        Some(score)
    }

    /// Gives a score to a token that has none.
    pub fn insert(&mut self, token: Token, score: f32) {
        self.listed.to_mut().push((token, score));
    }

    /// How many tokens are possible.
    pub(crate) fn len(&self) -> usize {
        self.mask.iter().map(|word| word.count_ones() as usize).sum::<usize>() + self.listed.len()
    }

    /// Keeps only the tokens whose bits are set in `allowed`.
    pub(crate) fn keep_allowed(&mut self, allowed: &[u32]) {
        self.mask.truncate(allowed.len());
        self.mask.iter_mut().zip(allowed).for_each(|(word, allowed)| *word &= allowed);
        self.listed.to_mut().retain(|&(Token(id), _)| {
            allowed.get(id as usize / GROUP).is_some_and(|word| word >> (id % u32::BITS) & 1 == 1)
        });
    }

    /// Keeps only the tokens that score at least `least`.
    pub(crate) fn keep_from(&mut self, least: f32) {
        for group in 0..self.mask.len() {
            let scores = self.group(group).iter().enumerate();
            self.mask[group] &=
                scores.fold(0, |word, (bit, &it)| word | u32::from(it >= least) << bit);
        }
        self.listed.to_mut().retain(|&(_, score)| score >= least);
    }

    /// Lets every score be changed. This copies those that are possible.
    pub(crate) fn make_mut(&mut self) -> &mut Scores {
        if !self.mask.is_empty() {
            *self = self.to_vec().into();
        }
        self.listed.to_mut()
    }

    /// Whether no score is NaN or infinite, as those of a damaged model can be.
    pub fn are_finite(&self) -> bool {
        // A score that the mask leaves out does not count, but those are nearly always finite too.
        let is_row_finite = self.survey().is_finite
            || self.in_groups(0..self.mask.len()).all(|(_, score)| score.is_finite());
        is_row_finite && self.listed.iter().all(|(_, score)| score.is_finite())
    }

    /// The highest score, or minus infinity if there is none.
    pub(crate) fn highest(&self) -> f32 {
        let listed = vectorized(
            #[inline(always)]
            || scans::highest(&self.listed),
        );
        std::cmp::max_by(self.highest_in(0..self.mask.len()), listed, f32::total_cmp)
    }

    /// The tokens that are not in the dense row.
    pub(crate) fn listed(&self) -> &[(Token, f32)] {
        &self.listed
    }

    /// Cuts the dense row into ranges of groups that have a [`CHUNK`] of tokens. Each comes with its highest score.
    pub(crate) fn chunks(&self) -> impl Iterator<Item = (Range<usize>, f32)> {
        let words = self.mask.chunks(CHUNK / GROUP).zip(&self.survey().peaks);
        (0..).step_by(CHUNK / GROUP).zip(words).map(|(first, (words, &peak))| {
            let groups = first..first + words.len();
            let is_whole = words == [u32::MAX; CHUNK / GROUP];
            (groups.clone(), if is_whole { peak } else { self.highest_in(groups) })
        })
    }

    fn survey(&self) -> &Survey {
        self.survey
            .get_or_init(|| Survey::of(self.row, self.stride, self.mask.len(), CHUNK / GROUP))
    }

    /// The possible tokens of some groups of the dense row.
    pub(crate) fn in_groups(&self, groups: Range<usize>) -> impl Iterator<Item = (Token, f32)> {
        groups.flat_map(move |group| {
            let (scores, mut word) = (self.group(group), self.mask[group]);
            std::iter::from_fn(move || {
                let offset = word.trailing_zeros() as usize;
                word &= word.checked_sub(1)?;
                Some((token_at(group, offset), scores[offset]))
            })
        })
    }

    /// The highest of their scores, or minus infinity if there is none.
    #[inline(always)]
    fn highest_in(&self, groups: Range<usize>) -> f32 {
        scans::highest_in_groups(groups.map(|group| (self.group(group), self.mask[group])))
    }

    #[inline(always)]
    fn group(&self, group: usize) -> &'a [f32; GROUP] {
        &self.row[group * self.stride]
    }
}

/// All the tokens of some groups of a dense row, possible or not.
#[inline(always)]
pub(crate) fn tokens_of(groups: Range<usize>) -> impl Iterator<Item = Token> {
    (token_at(groups.start, 0).0..token_at(groups.end, 0).0).map(Token)
}

#[inline(always)]
fn token_at(group: usize, offset: usize) -> Token {
    Token((group * GROUP + offset) as u32)
}

impl<'a> From<&'a Scores> for Logits<'a> {
    fn from(list: &'a Scores) -> Self {
        Self { listed: list.into(), ..Self::default() }
    }
}

impl From<Scores> for Logits<'_> {
    fn from(list: Scores) -> Self {
        Self { listed: list.into(), ..Self::default() }
    }
}

impl FromIterator<(Token, f32)> for Logits<'_> {
    fn from_iter<I: IntoIterator<Item = (Token, f32)>>(list: I) -> Self {
        Scores::from_iter(list).into()
    }
}

impl PartialEq for Logits<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.by_token() == other.by_token()
    }
}

impl fmt::Debug for Logits<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.by_token().fmt(formatter)
    }
}
