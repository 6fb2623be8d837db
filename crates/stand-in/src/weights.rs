//! The stand-in as a function: from a prefix to its cache entry, and from that to logits.

use std::sync::{Arc, LazyLock, OnceLock};

use crate::calibration::{self, Calibration};
use crate::ngrams::Ngrams;
use crate::skills::Mode;
use crate::subwords::{ASSISTANT, END, Subwords};
use model::{Fingerprint, Sampling, Scores, Token, Tokenizer, Vocabulary, noise};

const MIN_CORPUS_WORDS: usize = 20;
const PARAGRAPH_BREAK: &str = "\n\n";

/// How far the whole prefix moves each logit. This is what keeps even a greedy reply from looping.
const PREFIX_SWAY: f32 = 1.0;

/// After a sentence, the logit of ending the reply is zero once the reply has this many tokens.
const ENDING_ONSET_TOKENS: f32 = 40.0;
/// That logit rises by one for each further stretch of this many tokens.
const ENDING_RAMP_TOKENS: f32 = 12.0;
/// A reply this long may end in mid-sentence: a corpus need not have any full stops.
const OVERLONG_TOKENS: u32 = 600;

/// Everything that the stand-ins learn from a corpus.
pub struct Weights {
    subwords: Arc<Subwords>,
    ngrams: Ngrams,
    /// The corpus in tokens, each paragraph followed by a break.
    text: Vec<Token>,
    fingerprint: Fingerprint,
    /// Measured when the first draft model is made, since a [`Target`](crate::Target) needs none.
    calibration: OnceLock<Calibration>,
}

/// The corpus is too short to learn from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the corpus has {words} words; give plain text of at least {MIN_CORPUS_WORDS}")]
pub struct UnusableCorpus {
    words: usize,
}

/// What is cached for one token. Each entry is made from the one before, so a single wrong or
/// misplaced entry spoils all that follow, as it would in a transformer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    /// A hash of the whole prefix.
    pub(crate) digest: u64,
    /// The last two tokens that the corpus knows.
    recent: [Token; 2],
    /// Tokens since the assistant last began to speak.
    pub(crate) reply_tokens: u32,
    mode: Mode,
}

impl Entry {
    pub(crate) const BYTES: usize = 24;

    pub(crate) fn encode(&self, bytes: &mut Vec<u8>) {
        let Self { digest, recent: [first, second], reply_tokens, mode } = *self;
        let words = [digest as u32, (digest >> 32) as u32, first.0, second.0, reply_tokens, mode.0];
        bytes.extend(words.map(u32::to_le_bytes).as_flattened());
    }

    pub(crate) fn decode(bytes: &[u8; Self::BYTES]) -> Self {
        let [low, high, first, second, reply_tokens, mode] =
            std::array::from_fn(|word| u32::from_le_bytes(bytes.as_chunks().0[word]));
        let digest = u64::from(low) | u64::from(high) << 32;
        Self { digest, recent: [Token(first), Token(second)], reply_tokens, mode: Mode(mode) }
    }
}

impl Weights {
    /// Learnt, once in a process, from the library-help corpus.
    pub fn built_in() -> Arc<Self> {
        static BUILT_IN: LazyLock<Arc<Weights>> = LazyLock::new(|| {
            Weights::from_corpus(include_str!("../corpus.txt"))
                .expect("the built-in corpus is long enough")
        });
        Arc::clone(&BUILT_IN)
    }

    /// Learns from plain text whose paragraphs are separated by blank lines.
    pub fn from_corpus(corpus: &str) -> Result<Arc<Self>, UnusableCorpus> {
        let words = corpus.split_whitespace().count();
        if words < MIN_CORPUS_WORDS {
            return Err(UnusableCorpus { words });
        }
        let corpus = reflow(corpus);
        let subwords = Arc::new(Subwords::train(&corpus));
        let text: Vec<Token> = subwords.encode(&corpus).collect();
        Ok(Arc::new(Self {
            ngrams: Ngrams::count(&text, &subwords),
            subwords,
            text,
            fingerprint: blake3::hash(corpus.as_bytes()).into(),
            calibration: OnceLock::new(),
        }))
    }

    /// The vocabulary that was learnt.
    pub fn tokenizer(&self) -> Arc<dyn Tokenizer> {
        self.subwords.clone()
    }

    pub(crate) fn vocabulary(&self) -> &dyn Vocabulary {
        &*self.subwords
    }

    /// Fresh English of about `tokens` tokens, fixed by `seed`. It may stop in mid-sentence.
    pub fn prose(&self, seed: u64, tokens: usize) -> String {
        let bytes: Vec<u8> = self
            .generate_unprompted(self.endless_sampling(seed, 1.0))
            .take(tokens)
            .flat_map(|(_, token)| self.subwords.bytes(token))
            .copied()
            .collect();
        bytes.utf8_chunks().map(|chunk| chunk.valid()).collect()
    }

    fn endless_sampling(&self, seed: u64, temperature: f32) -> Sampling {
        Sampling { key: noise::hash(1, seed), temperature, top_k: 0, top_p: 1.0, banned: Some(END) }
    }

    /// Writes without a prompt, yielding each token with the entry from which it was drawn.
    fn generate_unprompted(&self, sampling: Sampling) -> impl Iterator<Item = (Entry, Token)> {
        let mut entry = Entry { digest: sampling.key, ..self.start() };
        let mut logits = Scores::new();
        (0..).map(move |index| {
            self.logits(entry, &mut logits);
            let token = sampling.sample(&(&logits).into(), index);
            let before = entry;
            entry = self.advance(before, token);
            (before, token)
        })
    }

    pub(crate) fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    pub(crate) fn calibration(&self) -> &Calibration {
        self.calibration.get_or_init(|| {
            let sampling = self.endless_sampling(0, calibration::TEMPERATURE);
            let mut logits = Scores::new();
            Calibration::measure(self.generate_unprompted(sampling).enumerate().map(
                |(index, (entry, _))| {
                    self.logits(entry, &mut logits);
                    (entry.digest, sampling.scores(&(&logits).into(), index))
                },
            ))
        })
    }

    /// The entry for the empty prefix, which stands where a paragraph begins.
    pub(crate) fn start(&self) -> Entry {
        // The corpus never has two breaks in a row, so no one opening is favoured.
        let paragraph_break = self.text[self.text.len() - 1];
        Entry { digest: 0, recent: [paragraph_break; 2], reply_tokens: 0, mode: Mode::default() }
    }

    /// The entry for one more token.
    pub(crate) fn advance(&self, entry: Entry, token: Token) -> Entry {
        let digest = noise::hash(entry.digest, token.0.into());
        if token == ASSISTANT {
            return Entry { digest, ..self.start() };
        }
        if let Some(mode) = entry.mode.switched_by(token) {
            return Entry { digest, mode, ..self.start() };
        }
        let recent = if self.ngrams.knows(token) { [entry.recent[1], token] } else { entry.recent };
        Entry { digest, recent, reply_tokens: entry.reply_tokens.saturating_add(1), ..entry }
    }

    /// Adds the entries for `tokens` to a cache.
    pub(crate) fn extend(&self, cache: &mut Vec<Entry>, tokens: &[Token]) {
        let mut entry = cache.last().copied().unwrap_or_else(|| self.start());
        cache.extend(tokens.iter().map(|&token| {
            entry = self.advance(entry, token);
            entry
        }));
    }

    /// An entry for some other text altogether, fixed by this one.
    pub(crate) fn elsewhere(&self, entry: Entry) -> Entry {
        let digest = noise::hash(entry.digest, u64::MAX);
        let at = (digest % (self.text.len() as u64 - 1)) as usize;
        Entry { digest, recent: [self.text[at], self.text[at + 1]], reply_tokens: 0, ..entry }
    }

    /// Replaces `logits` with those that follow `entry`. They always include some token other than
    /// the one that ends a reply.
    pub(crate) fn logits(&self, entry: Entry, logits: &mut Scores) {
        self.ngrams.followers(entry.recent, entry.digest, logits);
        let after_sentence =
            matches!(self.subwords.bytes(entry.recent[1]).last(), Some(b'.' | b'?' | b'!'));
        if after_sentence || entry.reply_tokens >= OVERLONG_TOKENS {
            let length = entry.reply_tokens as f32;
            logits.push((END, (length - ENDING_ONSET_TOKENS) / ENDING_RAMP_TOKENS));
        }
        entry.mode.adjust(after_sentence || entry.reply_tokens >= OVERLONG_TOKENS, logits);
        // Invert the digest, because the hash of the digest itself with a token is the next entry's
        // digest.
        let sway = !entry.digest;
        for (token, logit) in logits {
            *logit += PREFIX_SWAY * noise::bell(noise::hash(sway, token.0.into()));
        }
    }
}

/// Puts each paragraph on one line, so that neither wrapping nor line endings change the weights.
fn reflow(corpus: &str) -> String {
    let lines: Vec<&str> = corpus.lines().map(str::trim).collect();
    lines
        .split(|line| line.is_empty())
        .filter(|paragraph| !paragraph.is_empty())
        .map(|paragraph| {
            let words: Vec<_> = paragraph.iter().flat_map(|line| line.split_whitespace()).collect();
            words.join(" ") + PARAGRAPH_BREAK
        })
        .collect()
}
