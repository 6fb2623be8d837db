//! What a caller asks for, before and after it is turned into tokens.

use serde::{Deserialize, Serialize};

use crate::truncation::FittedPrompt;
use crate::{
    Extras, LastTurn, LogitProcessors, Message, Overflow, PromptDate, PromptOptions, PromptVersion,
    ReplyFormat, RequestSettings, Sampler, Sampling, Token, Tokenizer, ToolChoice, Tools, noise,
};

/// A conversation and how to continue it, as the caller put it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chat {
    /// The conversation so far.
    pub messages: Vec<Message>,
    /// How the prompt is made.
    pub form: PromptForm,
    /// See [`Sampling::temperature`].
    pub temperature: f32,
    /// See [`Sampling::top_k`].
    pub top_k: u32,
    /// See [`Sampling::top_p`].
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
    /// See [`Request::logprobs`].
    pub logprobs: Option<u8>,
    /// See [`Extras::origins`].
    pub origins: bool,
    /// The answer must be JSON that fits this schema.
    pub json_schema: Option<String>,
    /// What the model may call.
    pub tools: Tools,
    /// See [`PromptOptions::reasoning_effort`].
    pub reasoning_effort: Option<String>,
    /// Whether the reply continues the last message. It is one of the [`ChatDetails`](crate::ChatDetails).
    #[serde(skip)]
    pub last_turn: LastTurn,
    /// See [`PromptOptions::arguments`]. It too is one of the details.
    #[serde(skip)]
    pub template_arguments: Option<String>,
    /// Drop the oldest messages if the chat is too long, instead of refusing it. This is a detail too.
    #[serde(skip)]
    pub truncates: bool,
    /// See [`Extras::echo`]. This is a detail too.
    #[serde(skip)]
    pub echo: bool,
    /// The date that the chat template may mention. It is set by whoever tokenizes the chat, and is
    /// never sent or stored. So a request that is repeated after midnight is still the same
    /// request, and gets the prompt that was recorded first.
    #[serde(skip)]
    pub date: PromptDate,
    /// See [`PromptOptions::must_be_quick`]. This too is set by whoever tokenizes the chat.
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

    /// Tokenizes the chat, fills in the settings that the caller left out, and tries its grammar.
    pub fn prepare(
        &self,
        tokenizer: &dyn Tokenizer,
        context_tokens: usize,
        fallback_seed: i64,
    ) -> Result<Request, Unservable> {
        let (mut request, _) = self.prepare_untried(tokenizer, context_tokens, fallback_seed)?;
        request.try_grammar(self, 0, 0, tokenizer)?;
        Ok(request)
    }

    /// [`Self::prepare`], for a server that queues each [`Request::try_grammar`] itself. It also says how
    /// many messages were [dropped](Self::truncates).
    pub fn prepare_untried(
        &self,
        tokenizer: &dyn Tokenizer,
        context_tokens: usize,
        fallback_seed: i64,
    ) -> Result<(Request, u32), Unservable> {
        self.check_echo(self.settings.prompt_version)?;
        self.check_settings(tokenizer)?;
        let FittedPrompt { tokens: prompt, format, dropped_messages } =
            self.fitted_prompt(tokenizer, context_tokens)?;
        let room = self.room_for_reply(tokenizer, prompt.len(), context_tokens)?;
        let max_tokens = room.min(self.max_tokens.unwrap_or(self.settings.default_limit(&format)));
        let seed = self.seed.unwrap_or(fallback_seed);
        let sampling = Sampling {
            key: noise_key(seed),
            temperature: self.temperature,
            top_k: self.top_k,
            top_p: self.top_p,
            banned: self.ignore_eos.then(|| tokenizer.end_of_reply()),
        };
        let grammar =
            tokenizer.grammars().for_reply(self.json_schema.as_deref(), &self.tools, &format)?;
        let processors = LogitProcessors { grammar, ..self.processors.clone() };
        let (stop, logprobs) = (self.stop.clone(), self.logprobs);
        let mut request = Request {
            prompt,
            seed,
            sampling,
            processors,
            logprobs,
            extras: Extras { origins: self.origins, echo: self.echo },
            format,
            max_tokens,
            stop,
        };
        if self.settings.prompt_version >= PromptVersion::V2 {
            request.apply_to_special_tokens(tokenizer);
        }
        Ok((request, dropped_messages))
    }

    /// The prompt's tokens, and the format of the reply that they ask for.
    pub fn prompt(
        &self,
        tokenizer: &dyn Tokenizer,
    ) -> Result<(Vec<Token>, ReplyFormat), Unservable> {
        tokenizer.grammars().check_readable(self.json_schema.as_deref(), &self.tools)?;
        let prompt = match &self.form {
            PromptForm::Templated if self.messages.is_empty() => {
                return Err(Unservable::new("messages", "A chat needs at least one message."));
            }
            PromptForm::Templated => return self.render(tokenizer),
            PromptForm::Text => {
                let text = String::from_iter(self.messages.iter().map(|it| &*it.content));
                tokenizer.check_characters(&text)?;
                tokenizer.encode_text(&text)
            }
            PromptForm::Tokens(tokens) => tokens.clone(),
        };
        let size = tokenizer.vocabulary_size();
        if prompt.is_empty() {
            Err(Unservable::new("messages", "This model cannot continue an empty text."))
        } else if prompt.iter().any(|token| token.0 >= size) {
            Err(Unservable::new("messages", format!("This model's token ids are below {size}.")))
        } else {
            Ok((prompt, ReplyFormat::default()))
        }
    }

    fn render(&self, tokenizer: &dyn Tokenizer) -> Result<(Vec<Token>, ReplyFormat), Unservable> {
        let version = self.settings.prompt_version;
        let (messages, continues) = match (&self.messages[..], self.continues(version)?) {
            // To continue a message that is empty is to begin one.
            ([earlier @ .., last], true)
                if !earlier.is_empty() && last.texts().all(String::is_empty) =>
            {
                (earlier, false)
            }
            all => all,
        };
        let options = PromptOptions {
            tools: &self.tools.offered,
            must_call: self.tools.choice != ToolChoice::Auto,
            json: self.json_schema.is_some(),
            reasoning_effort: self.reasoning_effort.as_deref(),
            arguments: self.arguments(version)?,
            date: self.date,
            must_be_quick: self.must_be_quick,
            version,
            continues,
        };
        let (prompt, mut format) = tokenizer.encode_prompt(messages, &options)?;
        self.check_speakers(|role| {
            let mut unnamed = messages.to_vec();
            unnamed.iter_mut().filter(|it| it.role == role).for_each(|it| it.name = None);
            Ok(tokenizer.encode_prompt(&unnamed, &options)?.0 != prompt)
        })?;
        format.json |= options.must_call && format.calls.is_some();
        Ok((prompt, format))
    }

    fn check_settings(&self, tokenizer: &dyn Tokenizer) -> Result<(), Unservable> {
        let (field, message) = if !(self.temperature.is_finite() && self.temperature >= 0.0) {
            ("temperature", "temperature must be a number, 0 or more.")
        } else if !(0.0..=1.0).contains(&self.top_p) {
            ("top_p", "top_p must be from 0 to 1.")
        } else if self.max_tokens == Some(0) && !self.echo {
            ("max_tokens", "max_tokens must be at least 1.")
        } else if self.processors.logit_bias.iter().any(|it| it.0.0 >= tokenizer.vocabulary_size())
        {
            ("logit_bias", "logit_bias names a token that is not in the vocabulary.")
        } else {
            return Ok(());
        };
        Err(Unservable::new(field, message))
    }

    fn room_for_reply(
        &self,
        tokenizer: &dyn Tokenizer,
        prompt_tokens: usize,
        context_tokens: usize,
    ) -> Result<u32, Unservable> {
        let room = u32::try_from(context_tokens.saturating_sub(prompt_tokens)).unwrap_or(u32::MAX);
        if room > 0 {
            return Ok(room);
        }
        let advice = if self.form == PromptForm::Templated
            && self.system_prompt_tokens(tokenizer).is_ok_and(|tokens| tokens >= context_tokens)
        {
            "The system prompt alone, with any tools, leaves no room for a reply."
        } else if self.is_truncated_to_fit() {
            "The last turn alone leaves no room for a reply."
        } else {
            "Please reduce the length of the messages."
        };
        Err(Overflow { context_tokens, prompt_tokens }.error(advice))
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
    /// The fault is that the model's context is too short.
    pub exceeds_context: bool,
    /// The fault is this machine's, so the same chat may be served elsewhere or later.
    pub is_temporary: bool,
    /// The only fault is that the chat had to be [quick](PromptOptions::must_be_quick), and is not.
    pub is_slow: bool,
}

impl Unservable {
    /// A fault of the request itself, which any anchor would find.
    pub fn new(field: &'static str, message: impl Into<String>) -> Self {
        let message = message.into();
        Self { field, message, exceeds_context: false, is_temporary: false, is_slow: false }
    }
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
    /// The penalties, bias and grammar that are applied to the logits before each draw.
    pub processors: LogitProcessors,
    /// If set, each token comes with its log probability, and with this many of the likeliest.
    pub logprobs: Option<u8>,
    /// What else is recorded with the reply.
    pub extras: Extras,
    /// How to find reasoning and tool calls in the reply.
    pub format: ReplyFormat,
    /// No more than the context has room for. It is at least one, unless the prompt is echoed.
    pub max_tokens: u32,
    /// Holds the [`Self::stop_strings`], and then the [`Self::spelt_tokens`].
    pub stop: Vec<String>,
}

fn noise_key(seed: i64) -> u64 {
    noise::hash(0, seed.cast_unsigned())
}

impl Request {
    /// The request that the same chat would have made with another seed.
    pub fn with_seed(&self, seed: i64) -> Self {
        Self { seed, sampling: Sampling { key: noise_key(seed), ..self.sampling }, ..self.clone() }
    }

    /// The sampler for the token that follows `reply`.
    pub fn sampler(&self, tokenizer: &dyn Tokenizer, reply: &[Token]) -> Sampler {
        Sampler::new(self.sampling, &self.processors, tokenizer, &self.prompt, reply)
    }
}

/// Why a reply has no more tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finish {
    /// The model ended it, or wrote a stop string.
    Stop,
    /// It reached `max_tokens`.
    Length,
    /// Its grammar took more time or memory than is allowed. Callers get an error instead of a
    /// finish reason, and no token comes with it.
    GrammarLimit,
    /// The model's logits were NaN or infinite. Callers get an error instead of a finish reason.
    InvalidLogits,
}
