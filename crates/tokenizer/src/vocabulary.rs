//! What a model's tokens mean. This is all that a peer needs of a tokenizer.

use std::collections::BTreeSet;

use gguf_rs_lib::format::MetadataValue;
use grammar::GrammarWorkers;
use model::{Dialect, Fingerprint, Grammars, Logits, Token, Vocabulary as _};
use protocol::integrity::{Checked, checksum, verify};

use gguf::{Error, Gguf, count};

/// How SentencePiece writes a space.
pub(crate) const SPACE_MARK: &str = "\u{2581}";
/// A standard GGUF file cannot list all the tokens that end a reply, so these are known by their
/// spelling, as in llama.cpp.
const ENDINGS: [&str; 8] = [
    "</s>",
    "<eos>",
    "<end_of_turn>",
    "<|end_of_text|>",
    "<|endoftext|>",
    "<|eom_id|>",
    "<|eot_id|>",
    "<|im_end|>",
];

/// The most bytes of text in all tokens together. The tokenizer's automata and the grammars' trie
/// take tens of bytes for each, and the trie cannot hold more. Gemma 3's vocabulary, the largest,
/// has 2 MB.
const MAX_VOCABULARY_BYTES: usize = 4_000_000;
const MAX_TOKEN_BYTES: usize = 1000;

/// How text becomes tokens.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scheme {
    /// Merges of bytes, as in GPT-2.
    ByteLevel,
    /// Merges of characters, with bytes as a last resort.
    SentencePiece,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Normal,
    /// Written only by a chat template or the model. A reply shows it only if it is one of the
    /// [`model::REPLY_MARKERS`], or of those of the [`Dialect`].
    Control,
    /// Text that is always one token, whatever is around it.
    UserDefined,
    Unused,
    Byte,
}

pub(crate) struct Entry {
    pub(crate) kind: Kind,
    /// Its text, or a control token's spelling.
    pub(crate) bytes: Vec<u8>,
}

/// The tokens of a GGUF model.
pub struct Vocabulary {
    pub(crate) scheme: Scheme,
    pub(crate) dialect: Dialect,
    /// See [`synonyms`].
    pub(crate) synonyms: &'static [(&'static str, &'static str)],
    pub(crate) entries: Vec<Entry>,
    /// One for each entry.
    checksums: Vec<u64>,
    pub(crate) end_of_reply: Checked<Token>,
    /// The other tokens that end a reply, in descending order.
    other_endings: Checked<Vec<usize>>,
    /// Control tokens that the model's publisher forbids in a reply, such as the one that ends an image.
    suppressed: Checked<Vec<usize>>,
    lookalikes: Vec<Token>,
    grammars: GrammarWorkers,
}

impl Vocabulary {
    /// Reads it from a file's metadata, for a draft model.
    pub fn read(file: &Gguf) -> Result<Self, Error> {
        Self::read_for_target(file, true)
    }

    /// Reads it for a target model. With `guesses_end_tokens`, even its [lookalikes](Self::has_lookalikes) end a
    /// reply, as they did in release 0.3.0.
    pub fn read_for_target(file: &Gguf, guesses_end_tokens: bool) -> Result<Self, Error> {
        let scheme = match file.require("tokenizer.ggml.model", MetadataValue::as_str)? {
            "gpt2" => Scheme::ByteLevel,
            "llama" | "gemma4" => Scheme::SentencePiece,
            other => return Err(Error::Unsupported(format!("the tokenizer {other}"))),
        };
        let spellings = file.array("tokenizer.ggml.tokens", MetadataValue::as_str)?;
        let types = file.array("tokenizer.ggml.token_type", count)?;
        let is_token = |&id: &usize| id < spellings.len() && types.len() == spellings.len();
        let id = |value| count(value).filter(is_token);
        let eos = file.require("tokenizer.ggml.eos_token_id", id)?;
        let named =
            ["eot", "eom"].map(|name| file.get(&format!("tokenizer.ggml.{name}_token_id"), id));

        let mut entries: Vec<Entry> = spellings
            .iter()
            .zip(&types)
            .map(|(spelling, &it)| Entry::new(scheme, spelling, it))
            .collect();
        check_size(&entries)?;
        let spelled = |ending| {
            (0..entries.len())
                .find(|&id| entries[id].kind != Kind::Normal && spellings[id] == ending)
        };
        let mut endings: BTreeSet<usize> = named.into_iter().flatten().collect();
        endings.extend(file.array("draftmesh.end_token_ids", id).unwrap_or_default());
        let dialect = find_dialect(file, |spelling| spelled(spelling).is_some());
        endings.extend(dialect.endings().iter().filter_map(|it| spelled(it)));
        let template = file.get("tokenizer.chat_template", MetadataValue::as_str).unwrap_or("");
        let mut lookalikes = Vec::new();
        if file.own_flag("lists_all_end_tokens") != Some(true) {
            for id in ENDINGS.into_iter().filter_map(spelled) {
                // Some converters fail to mark a true end token as special, but the template writes that one.
                let is_text = entries[id].kind == Kind::UserDefined
                    && !(id == eos || endings.contains(&id) || template.contains(spellings[id]));
                lookalikes.extend(is_text.then_some(Token(id as u32)));
                endings.extend((guesses_end_tokens || !is_text).then_some(id));
            }
        }
        let other_endings: Vec<usize> = endings.into_iter().rev().filter(|&id| id != eos).collect();
        other_endings.iter().chain([&eos]).for_each(|&id| entries[id].kind = Kind::Control);
        // llama.cpp's files have some of a dialect's control tokens as text, so that its replies show them.
        for entry in entries
            .iter_mut()
            .filter(|it| dialect != Dialect::Usual && it.kind == Kind::UserDefined)
        {
            if entry.bytes.starts_with(b"<|") || entry.bytes.ends_with(b"|>") {
                entry.kind = Kind::Control;
            }
        }
        let suppressed = file.array("tokenizer.ggml.suppress_tokens", id).unwrap_or_default();
        let is_spare = |&id: &usize| {
            entries[id].kind == Kind::Control
                && id != eos
                && !is_marker(&entries[id].bytes, dialect)
        };
        if !suppressed.iter().all(is_spare) {
            return Err(Error::Unsupported(
                "suppress_tokens with a token that a reply needs".into(),
            ));
        }
        Ok(Self {
            scheme,
            dialect,
            synonyms: synonyms(file),
            suppressed: Checked::new(suppressed),
            checksums: entries.iter().map(Entry::checksum).collect(),
            entries,
            end_of_reply: Checked::new(Token(eos as u32)),
            other_endings: Checked::new(other_endings),
            lookalikes,
            grammars: GrammarWorkers::default(),
        })
    }

    /// The number of its tokens.
    pub fn size(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn ends_reply(&self, token: Token) -> bool {
        token == self.end_of_reply() || self.other_endings.verified().contains(&(token.0 as usize))
    }

    /// The tokens of these kinds that have any text or spelling, each with its bytes.
    pub(crate) fn of_kinds<'a>(
        &'a self,
        kinds: &'a [Kind],
    ) -> impl Iterator<Item = (Token, &'a [u8])> {
        let entries = (0..).map(Token).zip(&self.entries);
        entries
            .filter(|(_, entry)| kinds.contains(&entry.kind) && !entry.bytes.is_empty())
            .map(|(token, entry)| (token, entry.bytes.as_slice()))
    }

    /// Whether any ordinary token is spelt like another family's end token, as HTML's `</s>` is in Gemma's,
    /// in a file that does not list its end tokens.
    pub fn has_lookalikes(&self) -> bool {
        !self.lookalikes.is_empty()
    }

    /// Equal for two vocabularies only if their tokens mean the same. It leaves out any lookalikes, so that
    /// the peers of every release agree on it.
    pub fn fingerprint(&self) -> Fingerprint {
        let text = |token| if self.lookalikes.contains(&token) { &[] } else { self.bytes(token) };
        Fingerprint::of_vocabulary((0..self.size() as u32).map(Token).map(text))
    }

    /// Turns a [dense](Logits::dense) row of a pass's scores into logits. The tokens that end a reply are
    /// merged into one, which gets the highest of their scores.
    pub fn logits<'a>(&self, (row, stride): (&'a [[f32; 32]], usize)) -> Logits<'a> {
        let (mut logits, end) = (Logits::dense(row, stride, self.size()), self.end_of_reply());
        for &id in self.suppressed.verified() {
            logits.remove(Token(id as u32));
        }
        let others = self.other_endings.verified().iter().map(|&id| Token(id as u32));
        let scores = [end].into_iter().chain(others).filter_map(|token| logits.remove(token));
        let highest = scores.reduce(f32::max).expect("the row has every token");
        logits.insert(end, highest);
        logits
    }
}

impl model::Vocabulary for Vocabulary {
    fn bytes(&self, token: Token) -> &[u8] {
        let entry = self.entries.get(token.0 as usize);
        verify(entry.map(Entry::checksum).as_ref() == self.checksums.get(token.0 as usize));
        match entry {
            Some(Entry { kind: Kind::Control, bytes }) if is_marker(bytes, self.dialect) => bytes,
            Some(Entry { kind: Kind::Control, bytes }) => {
                let synonym = self.synonyms.iter().find(|it| it.0.as_bytes() == bytes);
                synonym.map_or(&[], |it| it.1.as_bytes())
            }
            None | Some(Entry { kind: Kind::Unused, .. }) => &[],
            Some(entry) => &entry.bytes,
        }
    }

    fn end_of_reply(&self) -> Token {
        *self.end_of_reply.verified()
    }

    fn vocabulary_size(&self) -> u32 {
        self.size() as u32
    }

    fn grammars(&self) -> &dyn Grammars {
        &self.grammars
    }
}

impl Entry {
    /// `token_type` is GGUF's number for its kind.
    fn new(scheme: Scheme, spelling: &str, token_type: usize) -> Self {
        let byte = || u8::from_str_radix(spelling.strip_prefix("<0x")?.strip_suffix('>')?, 16).ok();
        let (kind, bytes) = match (token_type, scheme) {
            (1, Scheme::ByteLevel) => (Kind::Normal, byte_level_text(spelling)),
            (1, Scheme::SentencePiece) => (Kind::Normal, spelling.replace(SPACE_MARK, " ").into()),
            (2 | 3, _) => (Kind::Control, spelling.into()),
            (4, _) => (Kind::UserDefined, spelling.into()),
            (6, _) => (Kind::Byte, byte().into_iter().collect()),
            _ => (Kind::Unused, Vec::new()),
        };
        Self { kind, bytes }
    }

    fn checksum(&self) -> u64 {
        checksum(&(self.kind as u8, &self.bytes))
    }
}

/// A vocabulary has a dialect if it `has` all its special tokens. Harmony's count only beside gpt-oss's own
/// pre-tokenizer, so that the models which earlier releases could load keep their fingerprints.
fn find_dialect(file: &Gguf, has: impl Fn(&'static str) -> bool) -> Dialect {
    let dialect = match file.get("tokenizer.ggml.pre", MetadataValue::as_str) {
        Some("gpt-4o") => Dialect::Harmony,
        _ => Dialect::Gemma,
    };
    let has_all = dialect.markers().iter().chain(dialect.endings()).copied().all(has);
    if has_all { dialect } else { Dialect::Usual }
}

/// The control tokens whose text in a reply is the usual marker that they stand for, so that replies are
/// read and constrained as any other model's. Only these architectures have any, so that the models which
/// earlier releases could load keep their fingerprints.
fn synonyms(file: &Gguf) -> &'static [(&'static str, &'static str)] {
    match file.get(gguf::ARCHITECTURE, MetadataValue::as_str) {
        Some("mistral3") => &[("[THINK]", model::THINK_OPEN), ("[/THINK]", model::THINK_CLOSE)],
        Some("granite" | "granitemoe") => &[("<|tool_call|>", "<tool_call>")],
        _ => &[],
    }
}

/// Whether a control token has its spelling as its text in a reply.
fn is_marker(spelling: &[u8], dialect: Dialect) -> bool {
    model::REPLY_MARKERS.iter().chain(dialect.markers()).any(|it| it.as_bytes() == spelling)
}

fn check_size(entries: &[Entry]) -> Result<(), Error> {
    // Count an empty token as one byte, since it takes memory too.
    let lengths = entries.iter().map(|entry| entry.bytes.len().max(1));
    if lengths.clone().any(|length| length > MAX_TOKEN_BYTES) {
        return Err(Error::Unsupported(format!("a token of over {MAX_TOKEN_BYTES} bytes")));
    }
    if lengths.sum::<usize>() > MAX_VOCABULARY_BYTES {
        let what = format!("a vocabulary of over {MAX_VOCABULARY_BYTES} bytes");
        return Err(Error::Unsupported(what));
    }
    Ok(())
}

/// GPT-2 writes each printable Latin-1 byte as itself, and the other 68 in order from U+0100.
pub(crate) fn byte_level_text(spelling: &str) -> Vec<u8> {
    let byte = |character: char| match u32::from(character) {
        code @ ..0x100 => Some(code as u8),
        code @ 0x100..=0x120 => Some((code - 0x100) as u8),
        code @ 0x121..=0x142 => Some((code - 0x121 + 0x7f) as u8),
        0x143 => Some(0xad),
        _ => None,
    };
    spelling.chars().map(byte).collect::<Option<_>>().unwrap_or_else(|| spelling.into())
}
