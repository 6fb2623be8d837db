//! What a caller asks for, before and after it is turned into tokens.

use serde::{Deserialize, Serialize};

use crate::{Sampling, Token};

/// Who spoke.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// The application's instructions.
    System,
    /// The patron.
    User,
    /// The model.
    Assistant,
}

/// One turn of a conversation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// Who spoke.
    pub role: Role,
    /// What they said.
    pub content: String,
}

/// A conversation and how to continue it, as the caller put it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chat {
    /// The conversation so far.
    pub messages: Vec<Message>,
    /// See [`Sampling::temperature`].
    pub temperature: f32,
    /// See [`Sampling::top_k`].
    pub top_k: u32,
    /// See [`Sampling::top_p`].
    pub top_p: f32,
    /// Fixes the text. A chat without one is given one.
    pub seed: Option<i64>,
    /// The longest reply wanted.
    pub max_tokens: Option<u32>,
    /// The reply ends before the first of these.
    pub stop: Vec<String>,
    /// Go on where the model would have ended the reply.
    pub ignore_eos: bool,
}

/// Everything that fixes a reply: two equal requests yield equal tokens.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The conversation, in tokens. Never empty.
    pub prompt: Vec<Token>,
    /// The caller's seed, or the one that was chosen for them.
    pub seed: i64,
    /// How tokens are drawn.
    pub sampling: Sampling,
    /// At least one, and no more than the context has room for.
    pub max_tokens: u32,
    /// The reply ends with the token that completes one of these.
    pub stop: Vec<String>,
}

/// Why a reply is complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finish {
    /// The model ended it, or wrote a stop string.
    Stop,
    /// It reached `max_tokens`.
    Length,
}
