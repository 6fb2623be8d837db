//! Turning a [`Chat`] into a [`Request`]: its prompt, its settings and its grammar.

use crate::request::noise_key;
use crate::truncation::FittedPrompt;
use crate::{
    Chat, Extras, Json, LogitProcessors, Overflow, PromptForm, PromptOptions, PromptVersion,
    ReplyFormat, Request, Sampling, Token, Tokenizer, ToolChoice, TrialError, Unservable,
    Vocabulary,
};

impl Chat {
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

    /// [`Self::prepare`], for a server that queues each [`Request::try_grammar`] itself. The request has no
    /// grammar until then. This also says how many messages were [dropped](Self::truncates).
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
        let processors = LogitProcessors { grammar: None, ..self.processors.clone() };
        let (stop, logprobs) = (self.stop.clone(), self.logprobs);
        let version = self.settings.prompt_version;
        let scores_unmerged = version >= PromptVersion::V3 && logprobs.is_some();
        let mut request = Request {
            prompt,
            seed,
            sampling,
            processors,
            logprobs,
            extras: Extras { origins: self.origins, echo: self.echo, scores_unmerged },
            format,
            max_tokens,
            stop,
        };
        if version >= PromptVersion::V2 {
            request.apply_to_special_tokens(self, tokenizer);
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
            reasoning_effort: self.effort(),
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
        let is_json = format.json != Json::No || options.must_call && format.calls.is_some();
        format.json =
            if is_json && version >= PromptVersion::V3 { Json::Whole } else { is_json.into() };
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

impl Request {
    /// Whether a request that was made from `chat` needs a grammar, and has none yet.
    pub fn needs_trial(&self, chat: &Chat) -> bool {
        let is_constrained = chat.json_schema.is_some() || self.format.calls.is_some();
        is_constrained && self.processors.grammar.is_none()
    }

    /// Gives the request its grammar, if that has already passed a trial in this cache `scope`.
    pub fn take_known_grammar(&mut self, chat: &Chat, scope: u128, vocabulary: &dyn Vocabulary) {
        if self.needs_trial(chat) {
            self.processors.grammar =
                vocabulary.grammars().known(chat, &self.format, scope, vocabulary);
        }
    }

    /// Writes and tries the grammar, if it needs one, of a request that was made from `chat`. This blocks, and
    /// each trial that runs at the same time takes a process, whose memory is charged to `account`.
    ///
    /// A tool that is not strict loses any keyword that proves to be unsupported, or to take too much
    /// memory. It loses none for taking too long, since the reply would then depend on the machine's speed.
    pub fn try_grammar(
        &mut self,
        chat: &Chat,
        account: u64,
        scope: u128,
        vocabulary: &dyn Vocabulary,
    ) -> Result<(), TrialError> {
        if self.needs_trial(chat) {
            let grammars = vocabulary.grammars();
            self.processors.grammar =
                Some(grammars.for_reply(chat, &self.format, account, scope, vocabulary)?);
        }
        Ok(())
    }
}
