//! Text and chats to tokens, by the tokenizer that a GGUF file describes.

use std::collections::HashSet;
use std::sync::Arc;

use aho_corasick::{AhoCorasick, AhoCorasickKind, MatchKind};
use chat_template::{ChatTemplate, ControlTokens, Piece, with_template_for_tools};
use gguf_rs_lib::format::MetadataValue;
use kitoken::{
    Configuration, Fallback, Kitoken, Normalization, Regex, Split, SplitBehavior,
    UnicodeNormalization,
};
use model::{
    Fingerprint, GrammarWorkers, Message, PromptOptions, ReplyFormat, Token, Tokenizer, Unservable,
    Vocabulary as _,
};

use crate::Error;
use crate::gguf::{Gguf, count};
use crate::vocabulary::{Kind, SPACE_MARK, Scheme, Vocabulary};

/// A text is encoded in pieces of this size, since the regex engine gives up on a much longer word.
const PIECE_BYTES: usize = 256 << 10;

pub(crate) struct ChatTokenizer {
    vocabulary: Arc<Vocabulary>,
    merges: Kitoken,
    /// The tokens that are matched whole in a text before any merging.
    user_defined: Verbatim,
    /// The same and the control tokens, for a text whose caller may write those.
    special: Verbatim,
    template: ChatTemplate,
    bos: Token,
    adds_bos: bool,
    adds_bos_to_chats: bool,
    adds_space: bool,
    /// Whether only the start of the whole text gets a space, and then only if it has none.
    adds_space_only_at_start: bool,
}

/// Tokens that are found by their spelling.
struct Verbatim {
    finder: AhoCorasick,
    tokens: Vec<Token>,
}

impl ChatTokenizer {
    /// `template` replaces the file's own.
    pub(crate) fn read(
        file: &Gguf,
        vocabulary: Arc<Vocabulary>,
        template: Option<&str>,
    ) -> Result<Self, Error> {
        let flag = |name: &str| file.get(&format!("tokenizer.ggml.{name}"), MetadataValue::as_bool);
        let is_sentence_piece = vocabulary.scheme == Scheme::SentencePiece;
        let pre = file.get("tokenizer.ggml.pre", MetadataValue::as_str).unwrap_or("default");
        let adds_bos =
            flag("add_bos_token").unwrap_or(is_sentence_piece || pre.starts_with("llama"));
        Ok(Self {
            template: read_template(file, &vocabulary, template)?,
            merges: merges(file, &vocabulary, pre)?,
            user_defined: Verbatim::new(&vocabulary, &[Kind::UserDefined]),
            special: Verbatim::new(&vocabulary, &[Kind::UserDefined, Kind::Control]),
            bos: bos(file, &vocabulary),
            adds_bos,
            adds_bos_to_chats: own_flag(file, "adds_bos_to_chats").unwrap_or(adds_bos),
            adds_space_only_at_start: own_flag(file, "adds_space_only_at_start").unwrap_or(false),
            adds_space: is_sentence_piece && flag("add_space_prefix").unwrap_or(true),
            vocabulary,
        })
    }

    /// The only control tokens that a piece of text can yield are those among the `verbatim`.
    fn encode(&self, pieces: &[Piece], verbatim: &Verbatim, adds_bos: bool) -> Vec<Token> {
        let mut tokens = Vec::new();
        for piece in pieces {
            match piece {
                Piece::Control(token, _) => tokens.push(*token),
                Piece::Text(text) => self.encode_piece(text, verbatim, &mut tokens),
            }
        }
        // Add the beginning-of-text token if the text is empty, or if the model expects one and the
        // template has not written it.
        if tokens.first().is_none_or(|&first| adds_bos && first != self.bos) {
            tokens.insert(0, self.bos);
        }
        tokens
    }

    fn encode_piece(&self, text: &str, verbatim: &Verbatim, tokens: &mut Vec<Token>) {
        let mut done = 0;
        for found in verbatim.finder.find_iter(text) {
            self.merge(&text[done..found.start()], tokens);
            tokens.push(verbatim.tokens[found.pattern()]);
            done = found.end();
        }
        self.merge(&text[done..], tokens);
    }

    fn merge(&self, text: &str, tokens: &mut Vec<Token>) {
        let text = match self.vocabulary.scheme {
            Scheme::ByteLevel => text.to_owned(),
            Scheme::SentencePiece => {
                let text = text.replace(SPACE_MARK, " ");
                let is_due =
                    !self.adds_space_only_at_start || (tokens.is_empty() && !text.starts_with(' '));
                let space = if self.adds_space && is_due && !text.is_empty() { " " } else { "" };
                space.to_owned() + &text
            }
        };
        let mut rest = text.as_str();
        while !rest.is_empty() {
            let piece;
            (piece, rest) = rest.split_at(rest.floor_char_boundary(PIECE_BYTES));
            let ids = self.merges.encode(piece, false).expect("a byte with no token is skipped");
            tokens.extend(ids.into_iter().map(Token));
        }
    }
}

impl model::Vocabulary for ChatTokenizer {
    fn bytes(&self, token: Token) -> &[u8] {
        self.vocabulary.bytes(token)
    }

    fn end_of_reply(&self) -> Token {
        self.vocabulary.end_of_reply()
    }

    fn vocabulary_size(&self) -> u32 {
        self.vocabulary.size() as u32
    }

    fn grammar_workers(&self) -> &GrammarWorkers {
        self.vocabulary.grammar_workers()
    }
}

impl Tokenizer for ChatTokenizer {
    fn encode_prompt(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<(Vec<Token>, ReplyFormat), Unservable> {
        let (pieces, format) = self.template.render(messages, options)?;
        Ok((self.encode(&pieces, &self.user_defined, self.adds_bos_to_chats), format))
    }

    fn encode_text(&self, text: &str) -> Vec<Token> {
        self.encode(&[Piece::Text(text.into())], &self.special, self.adds_bos)
    }

    fn fingerprint(&self) -> Fingerprint {
        self.vocabulary.fingerprint()
    }
}

/// The file's chat template, or else `replacement`.
pub(crate) fn read_template(
    file: &Gguf,
    vocabulary: &Vocabulary,
    replacement: Option<&str>,
) -> Result<ChatTemplate, Error> {
    let spell =
        |token: Token| String::from_utf8_lossy(&vocabulary.entries[token.0 as usize].bytes).into();
    let controls = ControlTokens {
        bos: spell(bos(file, vocabulary)),
        eos: spell(vocabulary.end_of_reply()),
        all: of_kinds(vocabulary, &[Kind::Control])
            .map(|(token, _)| (token, spell(token)))
            .collect(),
    };
    let own = |name| file.get(&format!("tokenizer.chat_template{name}"), MetadataValue::as_str);
    let source = match (replacement, own(""), own(".tool_use")) {
        (None, Some(usual), Some(for_tools)) => &with_template_for_tools(usual, for_tools),
        (replacement, usual, _) => replacement.or(usual).ok_or(Error::NoTemplate)?,
    };
    Ok(ChatTemplate::new(source, &controls)?)
}

/// A setting that GGUF has no key for. Only a file that was converted from safetensors has it.
fn own_flag(file: &Gguf, name: &str) -> Option<bool> {
    file.get(&format!("draftmesh.{name}"), MetadataValue::as_bool)
}

fn bos(file: &Gguf, vocabulary: &Vocabulary) -> Token {
    let id = file.get("tokenizer.ggml.bos_token_id", count).filter(|&id| id < vocabulary.size());
    id.map_or(vocabulary.end_of_reply(), |id| Token(id as u32))
}

impl Verbatim {
    fn new(vocabulary: &Vocabulary, kinds: &[Kind]) -> Self {
        let (tokens, spellings): (Vec<_>, Vec<_>) = of_kinds(vocabulary, kinds).unzip();
        // Unlike a DFA, this takes memory in proportion to the spellings, which a model file chooses.
        let mut builder = AhoCorasick::builder();
        builder.kind(Some(AhoCorasickKind::ContiguousNFA)).match_kind(MatchKind::LeftmostLongest);
        let finder = builder.build(spellings);
        Self { finder: finder.expect("a vocabulary has few special tokens"), tokens }
    }
}

fn of_kinds<'a>(
    vocabulary: &'a Vocabulary,
    kinds: &'a [Kind],
) -> impl Iterator<Item = (Token, &'a [u8])> {
    let entries = (0..).map(Token).zip(&vocabulary.entries);
    entries
        .filter(|(_, entry)| kinds.contains(&entry.kind) && !entry.bytes.is_empty())
        .map(|(token, entry)| (token, entry.bytes.as_slice()))
}

/// Byte-pair encoding, which merges first the pair that makes the earliest or best-scored token.
fn merges(file: &Gguf, vocabulary: &Vocabulary, pre: &str) -> Result<Kitoken, Error> {
    let mut ranked: Vec<_> = of_kinds(vocabulary, &[Kind::Normal]).collect();
    let mut config =
        Configuration { fallback: vec![Fallback::Bytes, Fallback::Skip], ..Default::default() };
    if own_flag(file, "normalizes_to_nfc") == Some(true) {
        config.normalization = vec![Normalization::Unicode { scheme: UnicodeNormalization::NFC }];
    }
    match vocabulary.scheme {
        Scheme::ByteLevel => config.split = word_splits(pre)?,
        Scheme::SentencePiece => {
            let scores = file.array("tokenizer.ggml.scores", MetadataValue::as_f64)?;
            let score = |token: Token| scores.get(token.0 as usize).copied().unwrap_or(0.0);
            ranked.sort_by(|left, right| score(right.0).total_cmp(&score(left.0)));
        }
    }
    ranked.extend(of_kinds(vocabulary, &[Kind::Byte]));
    let mut seen = HashSet::new();
    ranked.retain(|&(_, bytes)| seen.insert(bytes));
    if ranked.is_empty() {
        return Err(Error::Damaged("it has no ordinary tokens".into()));
    }
    let vocab = ranked.into_iter().map(|(token, bytes)| (token.0, bytes.to_vec()).into()).collect();
    let model =
        kitoken::Model::BytePair { vocab, chars: vocabulary.scheme == Scheme::SentencePiece };
    Kitoken::new(model, Vec::new(), config, Default::default())
        .map_err(|it| Error::Damaged(it.to_string()))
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
        "smollm" => vec![r"\p{N}".into(), gpt2],
        "llama3" | "llama-v3" | "llama-bpe" => vec![gpt4(3)],
        "qwen2" | "deepseek-r1-qwen" => vec![gpt4(1)],
        "tekken" => vec![format!(
            r"{LEAD}{UPPER}*{LOWER}+|{LEAD}{UPPER}+{LOWER}*|\p{{N}}|{SIGNS}[\r\n/]*|\s*[\r\n]+|{SPACES}"
        )],
        other => return Err(Error::Unsupported(format!("the pre-tokenizer {other}"))),
    };
    let split = |pattern: String| Split::Pattern {
        pattern: Regex::new(&pattern).expect("these patterns are valid").into(),
        behavior: SplitBehavior::Isolate,
    };
    Ok(patterns.into_iter().map(split).collect())
}
