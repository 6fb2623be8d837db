//! Text to tokens and back.

use serde::{Deserialize, Serialize};

use crate::{Grammars, Message, PromptVersion, ReplyFormat, Tool, Unservable};

/// An entry of the vocabulary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Token(pub u32);

/// A digest that two nodes compare to learn whether they compute alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 16]);

impl From<blake3::Hash> for Fingerprint {
    fn from(hash: blake3::Hash) -> Self {
        Self(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

impl std::fmt::Display for Fingerprint {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl std::str::FromStr for Fingerprint {
    type Err = std::num::ParseIntError;

    fn from_str(digits: &str) -> Result<Self, Self::Err> {
        Ok(Self(u128::from_str_radix(digits, 16)?.to_be_bytes()))
    }
}

impl Fingerprint {
    /// The fingerprint of a vocabulary, from each token's bytes in order. Tokens with no bytes are
    /// left out, since models of different sizes in one family pad their vocabulary differently.
    pub fn of_vocabulary<'a>(tokens: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut digest = blake3::Hasher::new();
        for (id, bytes) in (0u64..).zip(tokens).filter(|(_, bytes)| !bytes.is_empty()) {
            digest.update(&id.to_le_bytes()).update(&(bytes.len() as u64).to_le_bytes());
            digest.update(bytes);
        }
        digest.finalize().into()
    }
}

/// What a chat template is told besides the messages.
#[derive(Clone, Copy, Debug, Default)]
pub struct PromptOptions<'a> {
    /// What the model may call.
    pub tools: &'a [Tool],
    /// The reply will be constrained to be a tool call.
    pub must_call: bool,
    /// An answer that is not a tool call will be constrained to a JSON schema.
    pub json: bool,
    /// How hard a thinking model should think, in OpenAI's words. `none` turns thinking off.
    pub reasoning_effort: Option<&'a str>,
    /// More variables for the template, as a JSON object. They replace any that the effort sets.
    pub arguments: Option<&'a str>,
    /// For a template that tells the model what day it is.
    pub date: PromptDate,
    /// Give up, with [`Unservable::is_slow`], as soon as the template costs more than an ordinary one.
    pub must_be_quick: bool,
    /// The rules by which the prompt is made.
    pub version: PromptVersion,
    /// The prompt ends inside the last message, which is the assistant's, so that the reply continues it.
    pub continues: bool,
}

impl PromptOptions<'_> {
    /// Whether the chat is one of the fixed ones in a [`model_id`](crate::model_id), and no caller's.
    pub fn is_sample(&self) -> bool {
        self.version == PromptVersion::V0
    }
}

/// The day on which a prompt is rendered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PromptDate(pub jiff::civil::Date);

impl PromptDate {
    /// Today, in this machine's time zone.
    pub fn today() -> Self {
        Self(jiff::ZonedDateTime::now().date())
    }
}

/// A fixed day, for prompts that must always be the same, such as those of a model's id.
impl Default for PromptDate {
    fn default() -> Self {
        Self(jiff::civil::date(2025, 1, 1))
    }
}

/// What a model's tokens mean. This is all that a sampler, and so a peer, needs of a tokenizer.
pub trait Vocabulary: Send + Sync {
    /// The bytes of one token, which may end inside a UTF-8 character. Control tokens have none,
    /// apart from the [`REPLY_MARKERS`](crate::REPLY_MARKERS).
    fn bytes(&self, token: Token) -> &[u8];

    /// The token with which the model ends a reply.
    fn end_of_reply(&self) -> Token;

    /// Every token is below this.
    fn vocabulary_size(&self) -> u32;

    /// What writes and follows grammars for this vocabulary.
    fn grammars(&self) -> &dyn Grammars;
}

/// A model's vocabulary and chat template.
pub trait Tokenizer: Vocabulary {
    /// The tokens of a conversation, ending where the assistant's reply begins, and the format of
    /// that reply.
    fn encode_prompt(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<(Vec<Token>, ReplyFormat), Unservable>;

    /// The tokens of a conversation that sets no options. Panics if the template cannot render it, so
    /// this is not for a caller's messages.
    fn encode_chat(&self, messages: &[Message]) -> Vec<Token> {
        self.encode_prompt(messages, &PromptOptions::default()).expect("the chat is a plain one").0
    }

    /// The tokens of a text that is to be continued as it stands, with no chat template. They begin
    /// with whatever the model expects at the start of a text. A control token's spelling becomes that
    /// token, so this is only for a caller who writes the whole prompt.
    fn encode_text(&self, text: &str) -> Vec<Token>;

    /// Fails if `text` has a character that no tokens can spell, which encoding would leave out.
    fn check_characters(&self, _text: &str) -> Result<(), Unservable> {
        Ok(())
    }

    /// The tokens that have no text and that `text` spells, each with its spelling.
    fn control_tokens_in(&self, _text: &str) -> Vec<(Token, String)> {
        Vec::new()
    }

    /// Whether `token` is [`Vocabulary::end_of_reply`], or one of the end tokens that are merged into it.
    fn ends_reply(&self, token: Token) -> bool {
        token == self.end_of_reply()
    }

    /// Equal for two tokenizers only if their tokens mean the same, so that one's model can draft for the other's.
    fn fingerprint(&self) -> Fingerprint;

    /// Equal for two tokenizers only if every token has the same text in a reply.
    fn text_fingerprint(&self) -> Fingerprint {
        self.fingerprint()
    }
}
