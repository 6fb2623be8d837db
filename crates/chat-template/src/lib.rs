//! Renders a chat with a real model's Jinja template, and learns how that model spells tool calls.

mod call_format;
mod continuation;
mod control_tokens;
mod described_calls;
mod dialects;
mod earlier_versions;
mod habits;
mod jinja;
mod long_numbers;
mod markers;
mod outline;
mod prompt;
mod python;
mod shapes;
mod thinking;
mod variables;

use std::sync::Once;

use model::{
    CallFormat, Dialect, Message, PromptOptions, PromptVersion, ReplyFormat, Role, Unservable,
};
use sandbox::Stopped;

pub use crate::call_format::NoCallFormat;
use crate::control_tokens::Marks;
pub use crate::control_tokens::{ControlTokens, Piece};
use crate::habits::Habits;
pub use crate::jinja::Renderer;
use crate::jinja::{Jinja, Program};
use crate::markers::Markers;
use crate::thinking::ThinkTags;

/// The longest real templates have about 20 kB.
const MAX_SOURCE_BYTES: usize = 1 << 20;

/// Why a template cannot be loaded, or cannot render a chat.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It raised an exception, as templates do for a chat of a shape that their model does not know, or it
    /// would leave a message out.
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
    think_tags: ThinkTags,
    habits: Habits,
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
        let habits = template.learn_habits(source)?;
        let [all, between_messages] = template.sample_texts()?;
        template.markers.learn(&all, &between_messages, controls);
        Ok(Self { call_format, habits, ..template })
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
            think_tags: ThinkTags::new(source, controls),
            habits: Habits::default(),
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
        match options.version {
            PromptVersion::V3 => self.render_checked(messages, options),
            _ => self.render_unchecked(messages, options),
        }
    }

    /// Whether an added token is one that users and tools may not spell. See [`Piece::Text`].
    pub fn is_marker(&self, spelling: &str) -> bool {
        self.markers.is_token(spelling)
    }

    /// The model's own format for calls, if it has one. Fails if there are tools, and the template breaks on those.
    fn learnt_format(&self, options: &PromptOptions) -> Result<Option<&CallFormat>, Error> {
        let described =
            self.described_format.as_ref().filter(|_| options.version >= PromptVersion::V2);
        match described.map_or(self.call_format.as_ref(), Ok) {
            Err(NoCallFormat::Broken(reason)) if !options.tools.is_empty() => {
                Err(Error::Broken(reason.clone()))
            }
            format => Ok(format.ok()),
        }
    }

    /// Logs the first chat with tools that cannot be given the format which the model has.
    fn warn_of_fallback(&self, options: &PromptOptions) {
        if !options.tools.is_empty() && self.no_call_format().is_none() {
            self.warning.call_once(|| {
                tracing::warn!(
                    "a chat got the fallback format for tools, because the model's own cannot express \
                     it; see \"Tools\" in docs/api.md. This is logged only once"
                );
            });
        }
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
