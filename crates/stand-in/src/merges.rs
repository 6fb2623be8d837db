//! Byte-pair encoding's training: join the commonest pair of neighbours, again and again.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use model::Token;

/// Two neighbouring tokens.
pub(crate) type Pair = (Token, Token);

/// A corpus's distinct words, spelt in the tokens learnt so far.
#[derive(Default)]
pub(crate) struct Trainer {
    words: Vec<Word>,
    pairs: BTreeMap<Pair, Occurrences>,
    /// The pairs, commonest first. Among equally common pairs the oldest tokens come first, since
    /// they are the shortest, and so the likeliest to be useful in words that the corpus lacks.
    ranking: BTreeSet<(Reverse<u64>, Pair)>,
}

struct Word {
    spelling: Vec<Token>,
    count: u64,
}

#[derive(Default)]
struct Occurrences {
    count: u64,
    /// The words that hold the pair, or once did.
    words: BTreeSet<usize>,
}

impl Trainer {
    /// Starts with one token for each byte.
    pub(crate) fn new<'a>(words: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut counts = BTreeMap::new();
        for word in words {
            *counts.entry(word).or_default() += 1;
        }
        let mut trainer = Self::default();
        for (index, (word, count)) in counts.into_iter().enumerate() {
            trainer.words.push(Word { spelling: spell(word), count });
            trainer.tally(index, u64::strict_add);
        }
        trainer
    }

    /// Removes the commonest pair from the ranking, and returns it with its count.
    pub(crate) fn pop_commonest(&mut self) -> Option<(Pair, u64)> {
        self.ranking.pop_first().map(|(Reverse(count), pair)| (pair, count))
    }

    /// Writes `joined` wherever `pair` stands.
    pub(crate) fn merge(&mut self, pair: Pair, joined: Token) {
        for index in self.pairs[&pair].words.clone() {
            self.tally(index, u64::strict_sub);
            self.words[index].spelling.dedup_by(|right, left| {
                let found = (*left, *right) == pair;
                if found {
                    *left = joined;
                }
                found
            });
            self.tally(index, u64::strict_add);
        }
    }

    /// Adds a word's pairs to the counts, or takes them away.
    fn tally(&mut self, index: usize, change: fn(u64, u64) -> u64) {
        let word = &self.words[index];
        for &[left, right] in word.spelling.array_windows() {
            let pair = (left, right);
            let occurrences = self.pairs.entry(pair).or_default();
            self.ranking.remove(&(Reverse(occurrences.count), pair));
            occurrences.count = change(occurrences.count, word.count);
            occurrences.words.insert(index);
            if occurrences.count > 0 {
                self.ranking.insert((Reverse(occurrences.count), pair));
            }
        }
    }
}

/// One token for each byte.
pub(crate) fn spell(word: &[u8]) -> Vec<Token> {
    word.iter().map(|&byte| Token(byte.into())).collect()
}
