//! Text to tokens and back.

use serde::{Deserialize, Serialize};

use crate::{Message, PromptOptions, ReplyFormat, Token, Unservable, Vocabulary};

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

    /// The control tokens that `text` spells and whose own text is not that, each with its spelling.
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
