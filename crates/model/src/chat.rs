//! What a caller asks for, before and after it is turned into tokens.

use serde::{Deserialize, Serialize};

use crate::{Sampling, Token, Tokenizer, noise};

/// The longest reply to a chat that sets no limit of its own.
const DEFAULT_MAX_TOKENS: u32 = 1024;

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
    /// Continue the messages' text as it stands, with no chat template.
    pub raw: bool,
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

impl Chat {
    /// `messages`, with every setting left as a caller who names none would have it.
    pub fn new(messages: Vec<Message>) -> Self {
        Self {
            messages,
            raw: false,
            temperature: 1.0,
            top_k: 0,
            top_p: 1.0,
            seed: None,
            max_tokens: None,
            stop: Vec::new(),
            ignore_eos: false,
        }
    }

    /// Turns the chat into tokens, and settles everything that the caller left open.
    pub fn prepare(
        &self,
        tokenizer: &dyn Tokenizer,
        context_tokens: usize,
        fallback_seed: i64,
    ) -> Result<Request, Unservable> {
        self.check_settings()?;
        let prompt = self.prompt(tokenizer)?;
        let max_tokens = self.reply_limit(prompt.len(), context_tokens)?;
        let seed = self.seed.unwrap_or(fallback_seed);
        let sampling = Sampling {
            key: noise::hash(0, seed.cast_unsigned()),
            temperature: self.temperature,
            top_k: self.top_k,
            top_p: self.top_p,
            banned: self.ignore_eos.then(|| tokenizer.end_of_reply()),
        };
        Ok(Request { prompt, seed, sampling, max_tokens, stop: self.stop.clone() })
    }

    fn prompt(&self, tokenizer: &dyn Tokenizer) -> Result<Vec<Token>, Unservable> {
        if !self.raw {
            return Ok(tokenizer.encode_chat(&self.messages));
        }
        let text: String = self.messages.iter().map(|message| &*message.content).collect();
        let message = "This model cannot continue an empty text.".to_owned();
        let prompt = Some(tokenizer.encode_text(&text)).filter(|prompt| !prompt.is_empty());
        prompt.ok_or(Unservable { field: "messages", message })
    }

    fn check_settings(&self) -> Result<(), Unservable> {
        let (field, message) = if self.messages.is_empty() {
            ("messages", "A chat needs at least one message.")
        } else if !(self.temperature.is_finite() && self.temperature >= 0.0) {
            ("temperature", "temperature must be a number, 0 or more.")
        } else if !(0.0..=1.0).contains(&self.top_p) {
            ("top_p", "top_p must be from 0 to 1.")
        } else if self.max_tokens == Some(0) {
            ("max_tokens", "max_tokens must be at least 1.")
        } else {
            return Ok(());
        };
        Err(Unservable { field, message: message.to_owned() })
    }

    fn reply_limit(&self, prompt_tokens: usize, context_tokens: usize) -> Result<u32, Unservable> {
        let room = u32::try_from(context_tokens.saturating_sub(prompt_tokens)).unwrap_or(u32::MAX);
        let usage = || {
            format!(
                "The model's context holds {context_tokens} tokens, and the messages take \
                 {prompt_tokens}."
            )
        };
        match self.max_tokens {
            _ if room == 0 => Err(Unservable {
                field: "messages",
                message: format!("{} Shorten them to leave room for a reply.", usage()),
            }),
            Some(wanted) if wanted > room => Err(Unservable {
                field: "max_tokens",
                message: format!("{} Set max_tokens to {room} or less.", usage()),
            }),
            Some(wanted) => Ok(wanted),
            None => Ok(room.min(DEFAULT_MAX_TOKENS)),
        }
    }
}

/// Why a chat cannot be answered as it stands.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{field}: {message}")]
pub struct Unservable {
    /// The field of the request that is at fault.
    pub field: &'static str,
    /// What is wrong with it, and what would do instead.
    pub message: String,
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
