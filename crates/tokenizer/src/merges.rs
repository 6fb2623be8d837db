//! Byte-pair encoding of a text that holds no special token.

use std::collections::HashSet;

use gguf_rs_lib::format::MetadataValue;
use kitoken::{
    Configuration, Fallback, Kitoken, Normalization, Regex, Split, SplitBehavior,
    UnicodeNormalization,
};
use model::Token;
use tokenizers::Model as _;
use tokenizers::models::bpe::{BPE, Vocab};

use crate::vocabulary::{Kind, SPACE_MARK, Scheme, Vocabulary, byte_level_text};
use gguf::{Error, Gguf, count};

/// The pre-tokenizers of the families that take a word whole if it is a token, whatever the pairs say.
/// A standard GGUF file has no key for that.
const WHOLE_WORDS_FIRST: [&str; 6] =
    ["llama3", "llama-v3", "llama-bpe", "smaug-bpe", "tekken", "gpt-4o"];

pub(crate) enum Merges {
    /// For a file that lists no pairs. Any two neighbours that make a token are merged, beginning with
    /// the earliest or best-scored token.
    ByToken(Box<Kitoken>),
    /// Only the pairs that the file lists are merged, by the library that `transformers` uses.
    ByPair {
        steps: Configuration,
        pairs: Box<BPE>,
        /// How a byte-level vocabulary spells each byte.
        letters: Option<Vec<char>>,
    },
}

impl Merges {
    /// `pre` is the name of the file's pre-tokenizer. Also returns the merges for the samples of
    /// a model's id, if those need others. See [`model::PromptOptions::is_sample`].
    pub(crate) fn read(
        file: &Gguf,
        vocabulary: &Vocabulary,
        pre: &str,
    ) -> Result<(Self, Option<Self>), Error> {
        let is_byte_level = vocabulary.scheme == Scheme::ByteLevel;
        let mut steps =
            Configuration { fallback: vec![Fallback::Bytes, Fallback::Skip], ..Default::default() };
        if file.own_flag("normalizes_to_nfc") == Some(true) {
            steps.normalization =
                vec![Normalization::Unicode { scheme: UnicodeNormalization::NFC }];
        }
        if is_byte_level {
            steps.split = word_splits(pre)?;
        }
        let spellings = file.array("tokenizer.ggml.tokens", MetadataValue::as_str)?;
        let listed = |pairs, ignores_merges| {
            by_pair(vocabulary, &spellings, pairs, ignores_merges).map(|pairs| Self::ByPair {
                steps: steps.clone(),
                pairs: pairs.into(),
                letters: is_byte_level.then(byte_level_letters),
            })
        };
        if let Some(ignores_merges) = file.own_flag("ignores_merges") {
            let side = |key| file.array(key, |id| spellings.get(count(id)?).copied());
            let pairs =
                side("draftmesh.merges.left")?.into_iter().zip(side("draftmesh.merges.right")?);
            return Ok((listed(pairs.collect(), ignores_merges)?, None));
        }
        // Gemma 4's file lists its pairs, and its scores mean nothing.
        let pairs = || file.array("tokenizer.ggml.merges", |pair| pair.as_str()?.split_once(' '));
        if file.get("tokenizer.ggml.model", MetadataValue::as_str) == Some("gemma4") {
            return Ok((listed(pairs()?, false)?, None));
        }
        let unlisted = Self::ByToken(by_token(file, vocabulary, steps.clone())?.into());
        match pairs() {
            Ok(pairs) if is_byte_level && !pairs.is_empty() => {
                Ok((listed(pairs, WHOLE_WORDS_FIRST.contains(&pre))?, Some(unlisted)))
            }
            _ => Ok((unlisted, None)),
        }
    }

    /// Appends the tokens of `text`.
    pub(crate) fn encode(&self, text: &str, tokens: &mut Vec<Token>) {
        const INFALLIBLE: &str = "a byte with no token is skipped";
        match self {
            Self::ByToken(merges) => {
                tokens.extend(merges.encode(text, false).expect(INFALLIBLE).into_iter().map(Token));
            }
            Self::ByPair { steps, pairs, letters } => {
                let mut text = text.into();
                steps.normalize(&mut text, 0..usize::MAX);
                for word in steps.split(&text).into_iter().map(|(start, end)| &text[start..end]) {
                    let spelling = match letters {
                        Some(letters) => word.bytes().map(|it| letters[usize::from(it)]).collect(),
                        None => word.replace(' ', SPACE_MARK),
                    };
                    let merged = pairs.tokenize(&spelling).expect(INFALLIBLE);
                    tokens.extend(merged.iter().map(|token| Token(token.id)));
                }
            }
        }
    }
}

fn by_token(file: &Gguf, vocabulary: &Vocabulary, steps: Configuration) -> Result<Kitoken, Error> {
    let is_sentence_piece = vocabulary.scheme == Scheme::SentencePiece;
    let mut ranked: Vec<_> = vocabulary.of_kinds(&[Kind::Normal]).collect();
    if is_sentence_piece {
        let scores = file.array("tokenizer.ggml.scores", MetadataValue::as_f64)?;
        let score = |token: Token| scores.get(token.0 as usize).copied().unwrap_or(0.0);
        ranked.sort_by(|left, right| score(right.0).total_cmp(&score(left.0)));
    }
    ranked.extend(vocabulary.of_kinds(&[Kind::Byte]));
    let mut seen = HashSet::new();
    ranked.retain(|&(_, bytes)| seen.insert(bytes));
    if ranked.is_empty() {
        return Err(Error::Damaged("it has no ordinary tokens".into()));
    }
    let vocab = ranked.into_iter().map(|(token, bytes)| (token.0, bytes.to_vec()).into()).collect();
    let model = kitoken::Model::BytePair { vocab, chars: is_sentence_piece };
    Kitoken::new(model, Vec::new(), steps, Default::default())
        .map_err(|it| Error::Damaged(it.to_string()))
}

fn by_pair(
    vocabulary: &Vocabulary,
    spellings: &[&str],
    pairs: Vec<(&str, &str)>,
    ignores_merges: bool,
) -> Result<BPE, Error> {
    // Control tokens are left out, with the merges that lead to them, so that no text can yield one.
    let ordinary = vocabulary.of_kinds(&[Kind::Normal, Kind::Byte]);
    let ids: Vocab =
        ordinary.map(|(Token(id), _)| (spellings[id as usize].to_owned(), id)).collect();
    let is_ordinary = |&(left, right): &(&str, &str)| {
        [left, right, &[left, right].concat()].iter().all(|&token| ids.contains_key(token))
    };
    let pairs = pairs
        .into_iter()
        .filter(is_ordinary)
        .map(|(left, right)| (left.into(), right.into()))
        .collect();
    let builder = BPE::builder()
        .vocab_and_merges(ids, pairs)
        .ignore_merges(ignores_merges)
        .byte_fallback(vocabulary.scheme == Scheme::SentencePiece)
        // A cache would keep the words of chats that have been erased.
        .cache_capacity(0);
    builder.build().map_err(|it| Error::Damaged(it.to_string()))
}

/// The letter for each byte, in the bytes' order.
fn byte_level_letters() -> Vec<char> {
    let ranges = ['!'..='~', '\u{a1}'..='\u{ac}', '\u{ae}'..='\u{143}'];
    let mut letters = Vec::from_iter(ranges.into_iter().flatten());
    letters.sort_by_cached_key(|letter| byte_level_text(&letter.to_string()));
    letters
}

/// How a family cuts text into words, across which nothing is merged.
fn word_splits(pre: &str) -> Result<Vec<Split>, Error> {
    const SUFFIX: &str = "'(?:s|t|re|ve|m|ll|d)";
    const LEAD: &str = r"[^\r\n\p{L}\p{N}]?";
    const SIGNS: &str = r" ?[^\s\p{L}\p{N}]+";
    const SPACES: &str = r"\s+(?!\S)|\s+";
    const UPPER: &str = r"[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]";
    const LOWER: &str = r"[\p{Ll}\p{Lm}\p{Lo}\p{M}]";
    let gpt2 = format!(r"{SUFFIX}| ?\p{{L}}+| ?\p{{N}}+|{SIGNS}|{SPACES}");
    let gpt4 = |digits: usize| {
        format!(
            r"(?i:{SUFFIX})|{LEAD}\p{{L}}+|\p{{N}}{{1,{digits}}}|{SIGNS}[\r\n]*|\s*[\r\n]+|{SPACES}"
        )
    };
    let patterns = match pre {
        "gpt-2" => vec![gpt2],
        "smollm" | "refact" => vec![r"\p{N}".into(), gpt2],
        "llama3" | "llama-v3" | "llama-bpe" | "smaug-bpe" => vec![gpt4(3)],
        "qwen2" | "deepseek-r1-qwen" => vec![gpt4(1)],
        "qwen35" => vec![format!(
            r"(?i:{SUFFIX})|{LEAD}[\p{{L}}\p{{M}}]+|\p{{N}}| ?[^\s\p{{L}}\p{{M}}\p{{N}}]+[\r\n]*|\s*[\r\n]+|{SPACES}"
        )],
        "tekken" => vec![format!(
            r"{LEAD}{UPPER}*{LOWER}+|{LEAD}{UPPER}+{LOWER}*|\p{{N}}|{SIGNS}[\r\n/]*|\s*[\r\n]+|{SPACES}"
        )],
        "gpt-4o" => vec![format!(
            r"{LEAD}{UPPER}*{LOWER}+(?i:{SUFFIX})?|{LEAD}{UPPER}+{LOWER}*(?i:{SUFFIX})?|\p{{N}}{{1,3}}|{SIGNS}[\r\n/]*|\s*[\r\n]+|{SPACES}"
        )],
        other => return Err(Error::Unsupported(format!("the pre-tokenizer {other}"))),
    };
    let split = |pattern: String| Split::Pattern {
        pattern: Regex::new(&pattern).expect("these patterns are valid").into(),
        behavior: SplitBehavior::Isolate,
    };
    Ok(patterns.into_iter().map(split).collect())
}
