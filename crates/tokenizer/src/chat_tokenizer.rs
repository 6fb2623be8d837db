//! Text and chats to tokens, by the tokenizer that a GGUF file describes.

use std::sync::Arc;

use aho_corasick::{AhoCorasick, AhoCorasickKind, MatchKind};
use chat_template::{ChatTemplate, ControlTokens, Piece, with_template_for_tools};
use gguf_rs_lib::format::MetadataValue;
use model::{
    Fingerprint, Grammars, Message, PromptOptions, ReplyFormat, Token, Tokenizer, Unservable,
    Vocabulary as _,
};

use crate::Error;
use crate::alphabet::Alphabet;
use crate::merges::Merges;
use crate::vocabulary::{Kind, SPACE_MARK, Scheme, Vocabulary};
use gguf::{Gguf, count};

/// A text is encoded in pieces of this size, since the regex engine gives up on a much longer word.
const PIECE_BYTES: usize = 256 << 10;

/// A template's name for each token that a standard GGUF file can name, and GGUF's own spelling of it.
const STANDARD_NAMED_TOKENS: [(&str, &str); 7] = [
    ("bos_token", "bos"),
    ("eos_token", "eos"),
    ("unk_token", "unknown"),
    ("sep_token", "seperator"),
    ("pad_token", "padding"),
    ("cls_token", "cls"),
    ("mask_token", "mask"),
];

/// A GGUF model's tokenizer and chat template.
pub struct ChatTokenizer {
    vocabulary: Arc<Vocabulary>,
    merges: Merges,
    /// Those for the samples of a model's id, if they differ.
    sample_merges: Option<Merges>,
    alphabet: Alphabet,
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
pub(crate) struct Verbatim {
    pub(crate) finder: AhoCorasick,
    pub(crate) tokens: Vec<Token>,
}

impl ChatTokenizer {
    /// `template` replaces the file's own.
    pub fn read(
        file: &Gguf,
        vocabulary: Arc<Vocabulary>,
        template: Option<&str>,
    ) -> Result<Self, Error> {
        let flag = |name: &str| file.get(&format!("tokenizer.ggml.{name}"), MetadataValue::as_bool);
        let is_sentence_piece = vocabulary.scheme == Scheme::SentencePiece;
        let pre = pre_tokenizer(file);
        let adds_bos = adds_bos(file, &vocabulary);
        let (merges, sample_merges) = Merges::read(file, &vocabulary, pre)?;
        Ok(Self {
            template: read_template(file, &vocabulary, template)?,
            merges,
            sample_merges,
            alphabet: Alphabet::of(&vocabulary),
            user_defined: Verbatim::new(&vocabulary, &[Kind::UserDefined]),
            special: Verbatim::new(&vocabulary, &[Kind::UserDefined, Kind::Control]),
            bos: bos(file, &vocabulary),
            adds_bos,
            adds_bos_to_chats: file.own_flag("adds_bos_to_chats").unwrap_or(adds_bos),
            adds_space_only_at_start: file.own_flag("adds_space_only_at_start").unwrap_or(false),
            adds_space: is_sentence_piece && flag("add_space_prefix").unwrap_or(true),
            vocabulary,
        })
    }

    /// The only control tokens that a piece of text can yield are those among the `verbatim`.
    fn encode(
        &self,
        pieces: &[Piece],
        verbatim: &Verbatim,
        merges: &Merges,
        adds_bos: bool,
    ) -> Vec<Token> {
        let mut tokens = Vec::new();
        for run in pieces.chunk_by(|a, b| matches!((a, b), (Piece::Text(_), Piece::Text(_)))) {
            match run {
                [Piece::Control(token, _)] => tokens.push(*token),
                texts => self.encode_texts(texts, verbatim, merges, &mut tokens),
            }
        }
        // Add the beginning-of-text token if the text is empty, or if the model expects one and the
        // template has not written it.
        if tokens.first().is_none_or(|&first| adds_bos && first != self.bos) {
            tokens.insert(0, self.bos);
        }
        tokens
    }

    fn encode_texts(
        &self,
        texts: &[Piece],
        verbatim: &Verbatim,
        merges: &Merges,
        tokens: &mut Vec<Token>,
    ) {
        let (mut text, mut ends) = (String::new(), Vec::new());
        for piece in texts {
            text += piece.spelling();
            ends.push(text.len());
        }
        let mut done = 0;
        for found in verbatim.finder.find_iter(&text) {
            let spans_two = ends[ends.partition_point(|&end| end <= found.start())] < found.end();
            if spans_two && self.template.is_marker(&text[found.range()]) {
                continue;
            }
            self.merge(&text[done..found.start()], merges, tokens);
            tokens.push(verbatim.tokens[found.pattern()]);
            done = found.end();
        }
        self.merge(&text[done..], merges, tokens);
    }

    fn merge(&self, text: &str, merges: &Merges, tokens: &mut Vec<Token>) {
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
            merges.encode(piece, tokens);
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

    fn grammars(&self) -> &dyn Grammars {
        self.vocabulary.grammars()
    }
}

impl Tokenizer for ChatTokenizer {
    fn encode_prompt(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<(Vec<Token>, ReplyFormat), Unservable> {
        let (pieces, format) = self.template.render(messages, options)?;
        for piece in &pieces {
            if let (Piece::Text(text), false) = (piece, options.is_sample()) {
                self.check_characters(text)?;
            }
        }
        let merges =
            self.sample_merges.as_ref().filter(|_| options.is_sample()).unwrap_or(&self.merges);
        Ok((self.encode(&pieces, &self.user_defined, merges, self.adds_bos_to_chats), format))
    }

    fn encode_text(&self, text: &str) -> Vec<Token> {
        self.encode(&[Piece::Text(text.into())], &self.special, &self.merges, self.adds_bos)
    }

    fn check_characters(&self, text: &str) -> Result<(), Unservable> {
        let Some(unknown) = text.chars().find(|&it| !self.alphabet.has(it)) else { return Ok(()) };
        let code = u32::from(unknown);
        let message = format!("This model has no token for the character U+{code:04X}. Remove it.");
        Err(Unservable::new("messages", message))
    }

    fn control_tokens_in(&self, text: &str) -> Vec<(Token, String)> {
        let found = self.special.finder.find_iter(text);
        let spelt =
            found.map(|it| (self.special.tokens[it.pattern()], text[it.range()].to_owned()));
        spelt.filter(|(token, it)| self.vocabulary.bytes(*token) != it.as_bytes()).collect()
    }

    fn ends_reply(&self, token: Token) -> bool {
        self.vocabulary.ends_reply(token)
    }

    fn fingerprint(&self) -> Fingerprint {
        self.vocabulary.fingerprint()
    }

    fn text_fingerprint(&self) -> Fingerprint {
        Fingerprint::of_vocabulary((0..self.vocabulary_size()).map(|id| self.bytes(Token(id))))
    }
}

/// The file's chat template, or else `replacement`.
pub fn read_template(
    file: &Gguf,
    vocabulary: &Vocabulary,
    replacement: Option<&str>,
) -> Result<ChatTemplate, Error> {
    let spell =
        |token: Token| String::from_utf8_lossy(&vocabulary.entries[token.0 as usize].bytes).into();
    let (named, named_in_samples) = match file
        .array("draftmesh.named_tokens", MetadataValue::as_str)
    {
        Ok(texts) => {
            let named = texts.as_chunks().0.iter().map(|&[name, it]| (name.into(), it.into()));
            (named.clone().collect(), named.collect())
        }
        Err(_) => {
            let named = STANDARD_NAMED_TOKENS.into_iter().filter_map(|(name, key)| {
                Some((name.into(), spell(named_token(file, vocabulary, key)?)))
            });
            let in_samples =
                [("bos_token", bos(file, vocabulary)), ("eos_token", vocabulary.end_of_reply())];
            (named.collect(), in_samples.map(|(name, token)| (name.into(), spell(token))).into())
        }
    };
    let all = vocabulary.of_kinds(&[Kind::Control]).map(|(token, _)| (token, spell(token)));
    let added = vocabulary.of_kinds(&[Kind::UserDefined]).map(|(token, _)| spell(token)).collect();
    let controls = ControlTokens {
        named,
        named_in_samples,
        all: all.collect(),
        added,
        dialect: vocabulary.dialect,
        synonyms: vocabulary.synonyms,
    };
    let own = |name| file.get(&format!("tokenizer.chat_template{name}"), MetadataValue::as_str);
    let source = match (replacement, own(""), own(".tool_use")) {
        (None, Some(usual), Some(for_tools)) => &with_template_for_tools(usual, for_tools),
        (replacement, usual, _) => replacement.or(usual).ok_or(Error::NoTemplate)?,
    };
    Ok(ChatTemplate::new(source, &controls)?)
}

pub(crate) fn pre_tokenizer(file: &Gguf) -> &str {
    file.get("tokenizer.ggml.pre", MetadataValue::as_str).unwrap_or("default")
}

/// Whether the model expects a text to begin with its [`bos`].
pub(crate) fn adds_bos(file: &Gguf, vocabulary: &Vocabulary) -> bool {
    let usual =
        vocabulary.scheme == Scheme::SentencePiece || pre_tokenizer(file).starts_with("llama");
    file.get("tokenizer.ggml.add_bos_token", MetadataValue::as_bool).unwrap_or(usual)
}

pub(crate) fn bos(file: &Gguf, vocabulary: &Vocabulary) -> Token {
    named_token(file, vocabulary, "bos").unwrap_or(vocabulary.end_of_reply())
}

fn named_token(file: &Gguf, vocabulary: &Vocabulary, key: &str) -> Option<Token> {
    let id = file.get(&format!("tokenizer.ggml.{key}_token_id"), count)?;
    (id < vocabulary.size()).then_some(Token(id as u32))
}

impl Verbatim {
    pub(crate) fn new(vocabulary: &Vocabulary, kinds: &[Kind]) -> Self {
        let (tokens, spellings): (Vec<_>, Vec<_>) = vocabulary.of_kinds(kinds).unzip();
        // Unlike a DFA, this takes memory in proportion to the spellings, which a model file chooses.
        let mut builder = AhoCorasick::builder();
        builder.kind(Some(AhoCorasickKind::ContiguousNFA)).match_kind(MatchKind::LeftmostLongest);
        let finder = builder.build(spellings);
        Self { finder: finder.expect("a vocabulary has few special tokens"), tokens }
    }
}
