//! Which tokens may follow which: the part of the stand-in that makes its text English.

use std::collections::{BTreeMap, HashMap};

use crate::subwords::Subwords;
use model::best_first;
use model::{Scores, Token, Vocabulary};

/// The most candidates that are taken from one list of followers.
const MAX_FOLLOWERS: usize = 24;
/// How many connectives are offered after any word.
const CONNECTIVES: usize = 8;

/// How much a follower gains for having been seen after the last two tokens, not just the last.
const TRIGRAM_BONUS: f32 = 2.5;
/// The logit of a connective that the corpus never has in this place.
const CONNECTIVE_LOGIT: f32 = -4.0;

/// The corpus's runs of two and three tokens.
pub(crate) struct Ngrams {
    /// By token.
    bigrams: Vec<Followers>,
    trigrams: HashMap<[Token; 2], Scores>,
    /// The tokens that follow the most different words, such as a comma or "and".
    connectives: Scores,
}

#[derive(Default)]
struct Followers {
    logits: Scores,
    /// Whether the token may be in the middle of a word. If so, only followers from the corpus are
    /// offered, since others could misspell it.
    inside_word: bool,
    takes_connectives: bool,
}

impl Ngrams {
    /// Counts the n-grams of `text`. Its end wraps around to its start, so that every token has a
    /// follower.
    pub(crate) fn count(text: &[Token], subwords: &Subwords) -> Self {
        let ring: Vec<Token> = text.iter().cycle().take(text.len() + 2).copied().collect();
        let runs = || ring.array_windows::<3>();
        let ends_in_letter =
            |token| subwords.bytes(token).last().is_some_and(u8::is_ascii_alphanumeric);

        let mut bigrams = Vec::new();
        bigrams.resize_with(subwords.vocabulary_size() as usize, Followers::default);
        let mut after_words = Vec::new();
        for (last, logits) in tally(runs().map(|&[_, last, next]| (last, next)), 0.0) {
            let inside_word = logits.iter().any(|&(next, _)| subwords.same_word(last, next));
            let takes_connectives = !inside_word && ends_in_letter(last);
            if takes_connectives {
                after_words.extend(logits.iter().map(|&(next, _)| ((), next)));
            }
            bigrams[last.0 as usize] = Followers { logits, inside_word, takes_connectives };
        }

        let mut connectives = tally(after_words.into_iter(), 0.0).remove(&()).unwrap_or_default();
        connectives.sort_unstable_by(best_first);
        connectives.truncate(CONNECTIVES);
        connectives.iter_mut().for_each(|(_, logit)| *logit = CONNECTIVE_LOGIT);

        let trigrams = tally(runs().map(|&[a, b, next]| ([a, b], next)), TRIGRAM_BONUS);
        Self { bigrams, trigrams: trigrams.into_iter().collect(), connectives }
    }

    /// Whether the corpus holds this token.
    pub(crate) fn knows(&self, token: Token) -> bool {
        self.bigrams.get(token.0 as usize).is_some_and(|followers| !followers.logits.is_empty())
    }

    /// Lists what may follow two tokens that the corpus holds. Where there is too much to list,
    /// `choice` picks a part.
    pub(crate) fn followers(&self, recent: [Token; 2], choice: u64, logits: &mut Scores) {
        logits.clear();
        if let Some(followers) = self.trigrams.get(&recent) {
            offer(followers, choice, logits);
        }
        let followers = &self.bigrams[recent[1].0 as usize];
        if logits.is_empty() || !followers.inside_word {
            offer(&followers.logits, choice, logits);
        }
        if followers.takes_connectives {
            offer(&self.connectives, choice, logits);
        }
    }
}

/// Adds some of `followers` to `logits`, skipping those that are there already.
fn offer(followers: &Scores, choice: u64, logits: &mut Scores) {
    let earlier = logits.len();
    let (front, back) = followers.split_at(choice as u32 as usize % followers.len().max(1));
    for &(token, logit) in back.iter().chain(front).take(MAX_FOLLOWERS) {
        if logits[..earlier].iter().all(|&(listed, _)| listed != token) {
            logits.push((token, logit));
        }
    }
}

/// For each context, scores the tokens that follow it by how often they do.
fn tally<Context: Ord + Copy>(
    sightings: impl Iterator<Item = (Context, Token)>,
    bonus: f32,
) -> BTreeMap<Context, Scores> {
    let mut sightings: Vec<_> = sightings.collect();
    sightings.sort_unstable();
    let mut tallies = BTreeMap::<_, Scores>::new();
    for alike in sightings.chunk_by(PartialEq::eq) {
        let (context, token) = alike[0];
        let logit = bonus + libm::logf(alike.len() as f32);
        tallies.entry(context).or_default().push((token, logit));
    }
    tallies
}
