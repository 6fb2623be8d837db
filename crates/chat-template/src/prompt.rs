//! How a chat becomes a prompt, from version 3 of prompts on.
//!
//! The chat is given to the template as it stands, and then in other [shapes](crate::shapes), until the template
//! [writes all of it](crate::outline). That is tried in the model's own format for calls, and then in the fallback
//! format. A chat of which something would still be missing is refused.

use model::{
    CallFormat, Dialect, Message, PromptOptions, Reasoning, ReplyFormat, Role, harmony,
    tools_as_text,
};

use crate::habits::SystemPlace;
use crate::shapes::{self, Change};
use crate::{ChatTemplate, Error, Piece, continuation, described_calls};

/// A prompt, and the text of the last message in the shape from which it was rendered.
type Shaped = (Vec<Piece>, String);

impl ChatTemplate {
    pub(crate) fn render_checked(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<(Vec<Piece>, ReplyFormat), Error> {
        let (mut chat, guard) = self.markers.guard_chat(messages, options)?;
        // Some clients send no arguments at all for a function that takes none.
        for call in chat.messages.iter_mut().flat_map(|message| &mut message.tool_calls) {
            if call.arguments.trim().is_empty() {
                call.arguments = "{}".into();
            }
        }
        if options.continues {
            continuation::mark(&mut chat.messages);
        }
        let own_format = self.own_format(options)?;
        let options =
            &PromptOptions { tools: &chat.tools, arguments: chat.arguments.as_deref(), ..*options };
        let ((mut prompt, last), calls) = self.in_any_format(chat.messages, options, own_format)?;
        let reasoning = if options.continues {
            continuation::cut(&mut prompt)?;
            self.continued_reasoning(&mut prompt, continuation::unmarked(&last))
        } else {
            self.open_reply(&mut prompt, options)
        };
        let calls = (!options.tools.is_empty()).then(|| Box::new(calls));
        Ok((guard.cut(prompt), ReplyFormat { reasoning, calls, json: options.json.into() }))
    }

    /// The model's own format for calls, if it has one that can express this request's.
    fn own_format(&self, options: &PromptOptions) -> Result<Option<CallFormat>, Error> {
        if self.dialect == Dialect::Harmony {
            return Ok(Some(harmony::call_format()));
        }
        Ok(self.learnt_format(options)?.and_then(|format| format.for_request(options)))
    }

    fn in_any_format(
        &self,
        messages: Vec<Message>,
        options: &PromptOptions,
        own_format: Option<CallFormat>,
    ) -> Result<(Shaped, CallFormat), Error> {
        let uses_tools = |it: &Message| it.role == Role::Tool || !it.tool_calls.is_empty();
        let has_fallback = self.dialect != Dialect::Harmony
            && (!options.tools.is_empty() || messages.iter().any(uses_tools));
        if let Some(format) = own_format {
            match self.in_any_shape(messages.clone(), options) {
                Err(Error::Refused(_)) if has_fallback => {}
                shaped => return Ok((shaped?, format)),
            }
        }
        self.warn_of_fallback(options);
        let as_text = tools_as_text(&messages, options);
        let shaped = self.in_any_shape(as_text, &PromptOptions { tools: &[], ..*options })?;
        Ok((shaped, CallFormat::fallback()))
    }

    /// Renders the first shape that the template writes whole, or else gives its refusal of the last.
    fn in_any_shape(
        &self,
        mut messages: Vec<Message>,
        options: &PromptOptions,
    ) -> Result<Shaped, Error> {
        let system_place = self.habits.system_place;
        if system_place == SystemPlace::None {
            messages = shapes::system_in_question(messages);
        } else if !self.habits.shows_later_system {
            messages = shapes::one_system_message(messages);
        }
        // Where a model can tell the system prompt from a user's words, it never becomes a part of them.
        let last_resort = (system_place == SystemPlace::InQuestion)
            .then_some(shapes::system_in_question as Change);
        let mut shaped = self.in_this_shape(messages.clone(), options);
        for change in shapes::CHANGES.into_iter().chain(last_resort) {
            if !matches!(shaped, Err(Error::Refused(_))) {
                break;
            }
            let changed = change(messages.clone());
            if changed != messages {
                shaped = self.in_this_shape(changed.clone(), options);
                messages = changed;
            }
        }
        shaped
    }

    fn in_this_shape(
        &self,
        messages: Vec<Message>,
        options: &PromptOptions,
    ) -> Result<Shaped, Error> {
        let mut messages = match (self.dialect, &self.described_format) {
            (Dialect::Harmony, _) => shapes::one_call_at_a_time(messages),
            // Its template names a result after a call of the message just before it.
            (Dialect::Gemma, _) => shapes::results_after_calls(messages),
            (Dialect::Usual, Some(format)) => described_calls::write(&messages, format),
            _ if self.habits.drops_text_beside_calls => shapes::text_apart_from_calls(messages),
            _ => messages,
        };
        self.check_outline(&messages, options)?;
        let prompt = self.render_pieces(&messages, options, true)?;
        Ok((prompt, messages.pop().map(|last| last.content).unwrap_or_default()))
    }

    /// Finishes a prompt that asks for a new turn, and says how the reply begins.
    fn open_reply(&self, prompt: &mut Vec<Piece>, options: &PromptOptions) -> Reasoning {
        match self.dialect {
            Dialect::Harmony => self.finish_harmony(prompt, options),
            Dialect::Gemma => self.finish_gemma(prompt),
            Dialect::Usual => self.think_tags.reasoning_after(&crate::spell(prompt), ""),
        }
    }

    /// How a reply begins if it continues the text `said`, with which the prompt ends.
    fn continued_reasoning(&self, prompt: &mut Vec<Piece>, said: &str) -> Reasoning {
        match self.dialect {
            Dialect::Usual => self.think_tags.continued(prompt, said),
            Dialect::Gemma if said.trim().is_empty() => crate::dialects::gemma_reasoning(prompt),
            // A message's text is in the channel of the answer.
            Dialect::Gemma | Dialect::Harmony => Reasoning::None,
        }
    }
}
