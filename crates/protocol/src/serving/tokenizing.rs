//! What a gateway can ask of an anchor's tokenizer.

use model::{Chat, Token};
use serde::{Deserialize, Serialize};

/// Work for an anchor's tokenizer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TokenizerTask {
    /// Give the tokens of this chat's prompt.
    Encode(Box<Chat>),
    /// Give the text of these tokens.
    Decode(Vec<Token>),
}

/// The result of a [`TokenizerTask`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tokenized {
    /// What was encoded.
    pub tokens: Vec<Token>,
    /// What was decoded.
    pub text: String,
    /// The length of the model's context.
    pub context_tokens: u32,
}
