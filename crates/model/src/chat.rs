//! What a caller asks for, before it is turned into tokens.

use serde::{Deserialize, Serialize};

use crate::{LastTurn, LogitProcessors, Message, PromptDate, RequestSettings, Token, Tools};

/// A conversation and how to continue it, as the caller put it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chat {
    /// The conversation so far.
    pub messages: Vec<Message>,
    /// How the prompt is made.
    pub form: PromptForm,
    /// See [`Sampling::temperature`](crate::Sampling::temperature).
    pub temperature: f32,
    /// See [`Sampling::top_k`](crate::Sampling::top_k).
    pub top_k: u32,
    /// See [`Sampling::top_p`](crate::Sampling::top_p).
    pub top_p: f32,
    /// Fixes the text. A chat without one is given one.
    pub seed: Option<i64>,
    /// The longest reply wanted. A reply also ends when the context is full.
    pub max_tokens: Option<u32>,
    /// The reply ends before the first of these.
    pub stop: Vec<String>,
    /// Go on where the model would have ended the reply.
    pub ignore_eos: bool,
    /// Penalties, bias and `min_p`. The grammar is written from the schema and the tools.
    pub processors: LogitProcessors,
    /// See [`Request::logprobs`](crate::Request::logprobs).
    pub logprobs: Option<u8>,
    /// See [`Extras::origins`](crate::Extras::origins).
    pub origins: bool,
    /// The answer must be JSON that fits this schema.
    pub json_schema: Option<String>,
    /// What the model may call.
    pub tools: Tools,
    /// See [`PromptOptions::reasoning_effort`](crate::PromptOptions::reasoning_effort).
    pub reasoning_effort: Option<String>,
    /// Whether the reply continues the last message. It is one of the [`ChatDetails`](crate::ChatDetails).
    #[serde(skip)]
    pub last_turn: LastTurn,
    /// See [`PromptOptions::arguments`](crate::PromptOptions::arguments). It too is one of the details.
    #[serde(skip)]
    pub template_arguments: Option<String>,
    /// Drop the oldest messages if the chat is too long, instead of refusing it. This is a detail too.
    #[serde(skip)]
    pub truncates: bool,
    /// See [`Extras::echo`](crate::Extras::echo). This is a detail too.
    #[serde(skip)]
    pub echo: bool,
    /// The date that the chat template may mention. It is set by whoever tokenizes the chat, and is
    /// never sent or stored. So a request that is repeated after midnight is still the same
    /// request, and gets the prompt that was recorded first.
    #[serde(skip)]
    pub date: PromptDate,
    /// See [`PromptOptions::must_be_quick`](crate::PromptOptions::must_be_quick).
    /// This too is set by whoever tokenizes the chat.
    #[serde(skip)]
    pub must_be_quick: bool,
    /// The cluster's settings, which are also set by whoever tokenizes the chat. So a request that is
    /// repeated after they have changed still finds its reply.
    #[serde(skip)]
    pub settings: RequestSettings,
}

/// How a [`Chat`]'s prompt is made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PromptForm {
    /// The model's chat template renders the messages. No text in them becomes a control token.
    Templated,
    /// The caller has written the whole prompt, control tokens included, as the only message.
    Text,
    /// The caller has given the prompt's tokens, and there are no messages.
    Tokens(Vec<Token>),
}

impl Chat {
    /// A chat of `messages`, with every setting at its default.
    pub fn new(messages: Vec<Message>) -> Self {
        Self {
            messages,
            form: PromptForm::Templated,
            temperature: 1.0,
            top_k: 0,
            top_p: 1.0,
            seed: None,
            max_tokens: None,
            stop: Vec::new(),
            ignore_eos: false,
            processors: LogitProcessors::default(),
            logprobs: None,
            origins: false,
            json_schema: None,
            tools: Tools::default(),
            reasoning_effort: None,
            last_turn: LastTurn::Closed,
            template_arguments: None,
            truncates: false,
            echo: false,
            date: PromptDate::default(),
            must_be_quick: false,
            settings: RequestSettings::default(),
        }
    }
}
