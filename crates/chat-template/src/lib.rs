//! Renders a chat with a real model's Jinja template, and learns how that model spells tool calls.

mod call_format;
mod continuation;
mod control_tokens;
mod described_calls;
mod dialects;
mod jinja;
mod long_numbers;
mod markers;
mod python;
mod variables;

use std::sync::Once;

use model::{
    CallFormat, Dialect, Message, PromptOptions, PromptVersion, Reasoning, ReplyFormat, Role,
    THINK_CLOSE, THINK_OPEN, Unservable, tools_as_text,
};
use sandbox::Stopped;

pub use crate::call_format::NoCallFormat;
use crate::control_tokens::Marks;
pub use crate::control_tokens::{ControlTokens, Piece};
use crate::dialects::Rendered;
pub use crate::jinja::Renderer;
use crate::jinja::{Jinja, Program};
use crate::markers::Markers;

/// The longest real templates have about 20 kB.
const MAX_SOURCE_BYTES: usize = 1 << 20;

/// Why a template cannot be loaded, or cannot render a chat.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It raised an exception, as templates do for a chat of a shape that their model does not know.
    /// This is the only failure after which the chat is tried in another shape.
    #[error("{0}")]
    Refused(String),
    /// It has a mistake, uses something that is not supported, or would pass a limit.
    #[error("{0}")]
    Broken(String),
    /// It took too much time or memory.
    #[error(transparent)]
    Stopped(#[from] Stopped),
    /// It had to be quick, and needs more time or memory than that allows.
    #[error("it is not quick")]
    Slow,
}

impl From<Error> for Unservable {
    fn from(error: Error) -> Self {
        let message = format!("The model's chat template cannot render this chat: {error}.");
        let is_temporary = matches!(error, Error::Stopped(Stopped::Unavailable(_)));
        let is_slow = matches!(error, Error::Slow);
        Self { field: "messages", message, exceeds_context: false, is_temporary, is_slow }
    }
}

/// A chat template that has been parsed and tried on some sample chats.
pub struct ChatTemplate {
    jinja: Jinja,
    marks: Marks,
    markers: Markers,
    /// These two are as in [`ControlTokens`], but marked.
    named_tokens: Vec<(String, String)>,
    named_in_samples: Vec<(String, String)>,
    call_format: Result<CallFormat, NoCallFormat>,
    /// The format that it only [describes](described_calls), if it writes no calls.
    described_format: Option<CallFormat>,
    needs_short_ids: bool,
    dialect: Dialect,
    /// The model may reason before it answers.
    thinks: bool,
    /// Logs a warning for the first chat with tools that cannot be given the model's own format.
    warning: Once,
}

impl ChatTemplate {
    /// Fails if `source` refuses or ignores a chat of one question, breaks on a sample chat that has
    /// no tools, or exceeds the sandbox's limits on any sample chat.
    pub fn new(source: &str, controls: &ControlTokens) -> Result<Self, Error> {
        if source.len() > MAX_SOURCE_BYTES {
            return Err(Error::Broken(format!("it is longer than {MAX_SOURCE_BYTES} bytes")));
        }
        let mut template = Self::marked(source, controls, false)?;
        if template.unmarked_control_token()?.is_some() {
            template = Self::marked(source, controls, true)?;
        }
        if let Some(token) = template.unmarked_control_token()? {
            let reason = format!("it builds the control token {token} from parts; spell it whole");
            return Err(Error::Broken(reason));
        }
        if template.ignores_messages()? {
            return Err(Error::Broken("it does not write the messages into the prompt".into()));
        }
        // A mistake in the part for tools must not keep the model from serving other chats.
        let call_format = match template.learn_call_format() {
            Err(Error::Broken(reason)) => Err(NoCallFormat::Broken(reason)),
            learnt => learnt?,
        };
        Ok(Self { call_format, ..template })
    }

    fn marked(source: &str, controls: &ControlTokens, marks_roles: bool) -> Result<Self, Error> {
        let marks = Marks::new(controls, marks_roles)?;
        let mark = |(name, spelling): &(String, String)| (name.clone(), marks.mark(spelling));
        Ok(Self {
            jinja: Jinja::new(Program { source: marks.mark(source) }),
            named_tokens: controls.named.iter().map(mark).collect(),
            named_in_samples: controls.named_in_samples.iter().map(mark).collect(),
            marks,
            markers: Markers::new(source, controls),
            call_format: Err(NoCallFormat::ToolsIgnored),
            described_format: None,
            needs_short_ids: false,
            dialect: controls.dialect,
            thinks: [THINK_OPEN, THINK_CLOSE]
                .into_iter()
                .any(|tag| controls.spellings_of(tag).any(|it| source.contains(it))),
            warning: Once::new(),
        })
    }

    /// A control token that the template writes into a sample chat with no mark, if there is one.
    fn unmarked_control_token(&self) -> Result<Option<String>, Error> {
        let roles = [Role::System, Role::User, Role::Assistant, Role::User];
        let (chat, options) = (roles.map(|role| Message::new(role, "Hello")), Default::default());
        let mut pieces = self.render_pieces(&chat[3..], &options, true)?;
        for turns in [&chat[1..], &chat] {
            pieces.extend(self.try_render(turns, &options, true)?.unwrap_or_default());
        }
        Ok(self.marks.find_unmarked(&pieces).map(String::from))
    }

    fn ignores_messages(&self) -> Result<bool, Error> {
        let ask = |question| {
            self.render_pieces(&[Message::new(Role::User, question)], &Default::default(), true)
        };
        Ok(ask("Hello")? == ask("Goodbye")?)
    }

    /// Why chats with tools do not get the model's own format, unless they do.
    pub fn no_call_format(&self) -> Option<NoCallFormat> {
        self.call_format.as_ref().err().filter(|_| self.described_format.is_none()).cloned()
    }

    /// The chat as the model expects it, up to where the reply begins, and the format of that reply.
    pub fn render(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<(Vec<Piece>, ReplyFormat), Error> {
        if options.version < PromptVersion::V2 {
            return self.render_as_given(messages, options);
        }
        let (mut guarded, guard) = self.markers.guard(messages, options)?;
        if options.continues {
            continuation::mark(&mut guarded);
        }
        let (mut prompt, mut format) = self.render_as_given(&guarded, options)?;
        if options.continues {
            continuation::cut(&mut prompt)?;
            format.reasoning =
                if self.thinks { continuation::reasoning(messages) } else { Reasoning::None };
        }
        Ok((guard.cut(prompt), format))
    }

    /// Whether an added token is one that users and tools may not spell. See [`Piece::Text`].
    pub fn is_marker(&self, spelling: &str) -> bool {
        self.markers.is_token(spelling)
    }

    fn render_as_given(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<(Vec<Piece>, ReplyFormat), Error> {
        let (prompt, reasoning, calls) = match self.dialect {
            Dialect::Harmony => self.render_harmony(messages, options)?,
            Dialect::Usual | Dialect::Gemma => self.render_turns(messages, options)?,
        };
        let calls = (!options.tools.is_empty()).then(|| Box::new(calls));
        Ok((prompt, ReplyFormat { reasoning, calls, json: options.json }))
    }

    fn render_turns(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<Rendered, Error> {
        let (mut prompt, calls) = match self.render_in_own_format(messages, options)? {
            Some(rendered) => rendered,
            None => (self.render_as_text(messages, options)?, CallFormat::fallback()),
        };
        let reasoning = match spell(&prompt).trim_end() {
            _ if self.dialect == Dialect::Gemma => self.finish_gemma(&mut prompt),
            end if !self.thinks || end.ends_with(THINK_CLOSE) => Reasoning::None,
            end if end.ends_with(THINK_OPEN) => Reasoning::Begun,
            _ => Reasoning::Possible,
        };
        Ok((prompt, reasoning, calls))
    }

    /// `None` if the model has no format for calls, if that cannot express this chat's, or if the
    /// template refuses the chat.
    fn render_in_own_format(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<Option<(Vec<Piece>, CallFormat)>, Error> {
        let described =
            self.described_format.as_ref().filter(|_| options.version >= PromptVersion::V2);
        let written = described.map(|format| described_calls::write(messages, format));
        let messages = written.as_deref().unwrap_or(messages);
        let own = match described.map_or(self.call_format.as_ref(), Ok) {
            Ok(own) => own,
            Err(NoCallFormat::Broken(reason)) if !options.tools.is_empty() => {
                return Err(Error::Broken(reason.clone()));
            }
            Err(_) => return Ok(None),
        };
        let rendered = match own.for_request(options) {
            Some(format) => self.try_render(messages, options, true)?.zip(Some(format)),
            None => None,
        };
        if rendered.is_none() && !options.tools.is_empty() {
            self.warning.call_once(|| {
                tracing::warn!(
                    "a chat got the fallback format for tools, because the model's own cannot express \
                     it; see \"Tools\" in docs/api.md. This is logged only once"
                );
            });
        }
        Ok(rendered)
    }

    /// Writes tools, calls and results into ordinary turns. A template that refuses even those, for
    /// having a system message or two turns by one speaker, is given turns that alternate.
    fn render_as_text(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<Vec<Piece>, Error> {
        let messages = tools_as_text(messages, options);
        let options = PromptOptions { tools: &[], ..*options };
        if let Some(prompt) = self.try_render(&messages, &options, true)? {
            return Ok(prompt);
        }
        let mut turns = join_turns(&messages, options.is_sample());
        if let Some(prompt) = self.try_render(&turns, &options, true)? {
            return Ok(prompt);
        }
        // Many templates want the user to speak first, and some refuse an empty reply.
        turns.retain(|turn| turn.role == Role::User || !turn.content.trim().is_empty());
        let mut turns = join_turns(&turns, options.is_sample());
        if turns.first().is_none_or(|first| first.role != Role::User) {
            turns.insert(0, Message::new(Role::User, ""));
        }
        if let Some(prompt) = self.try_render(&turns, &options, true)? {
            return Ok(prompt);
        }
        // An empty turn of the user's cannot be left out, since the speakers must alternate.
        for turn in turns.iter_mut().filter(|turn| turn.content.trim().is_empty()) {
            turn.content = "...".into();
        }
        self.render_pieces(&turns, &options, true)
    }

    /// `None` if the template refuses the chat. Any other failure is an error.
    fn try_render(
        &self,
        messages: &[Message],
        options: &PromptOptions,
        add_generation_prompt: bool,
    ) -> Result<Option<Vec<Piece>>, Error> {
        match self.render_pieces(messages, options, add_generation_prompt) {
            Err(Error::Refused(_)) => Ok(None),
            rendered => rendered.map(Some),
        }
    }

    fn render_pieces(
        &self,
        messages: &[Message],
        options: &PromptOptions,
        add_generation_prompt: bool,
    ) -> Result<Vec<Piece>, Error> {
        let render = |has_reasoning| {
            let rendering =
                self.rendering(messages, options, add_generation_prompt, has_reasoning)?;
            let prompt = self.jinja.render(&rendering, options.must_be_quick)?;
            Ok(self.marks.split(prompt, rendering.spare_marks))
        };
        let has_replies = messages.iter().any(|message| message.role == Role::Assistant);
        match render(false) {
            // Some templates insist on reasoning in every reply.
            refusal @ Err(Error::Refused(_)) if has_replies && !options.is_sample() => {
                match render(true) {
                    Err(Error::Refused(_) | Error::Broken(_)) => refusal,
                    rendered => rendered,
                }
            }
            rendered => rendered,
        }
    }
}

/// Makes system messages the user's, and joins neighbouring turns of one speaker.
fn join_turns(messages: &[Message], is_sample: bool) -> Vec<Message> {
    // The assistant's words must stay its own. Only a sample becomes a single question.
    let speaker = |message: &Message| match message.role {
        Role::Assistant if !is_sample => Role::Assistant,
        _ => Role::User,
    };
    let turns = messages.chunk_by(|a, b| speaker(a) == speaker(b)).map(|run| {
        let texts = Vec::from_iter(run.iter().map(|message| &*message.content));
        Message::new(speaker(&run[0]), texts.join("\n\n"))
    });
    turns.collect()
}

/// Combines two templates into one, for a model that has a separate template for chats with tools.
pub fn with_template_for_tools(usual: &str, for_tools: &str) -> String {
    // Jinja drops a line break at the end of a template, and `+` keeps all other white space.
    let [usual, for_tools] = [usual, for_tools].map(|it| it.strip_suffix('\n').unwrap_or(it));
    format!("{{% if tools +%}}{for_tools}{{%+ else +%}}{usual}{{%+ endif %}}")
}

/// A rendered prompt as one text.
pub fn spell(pieces: &[Piece]) -> String {
    pieces.iter().map(Piece::spelling).collect()
}
