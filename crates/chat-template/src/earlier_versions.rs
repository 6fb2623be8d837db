//! How a chat becomes a prompt under versions 0 to 2 of prompts. A cluster uses those until all its servers have
//! been upgraded, and `draftmesh generate` repeats replies with them, so no prompt that is made here may change.

use std::collections::{HashMap, VecDeque};

use model::{
    CallFormat, Dialect, Message, PromptOptions, PromptVersion, Reasoning, ReplyFormat, Role,
    THINK_CLOSE, THINK_OPEN, harmony, tools_as_text,
};

use crate::{ChatTemplate, Error, Piece, continuation, described_calls, spell};

/// The most bytes that giving each call a message of its own may add to a chat, by repeating its speaker's name.
const MAX_REPEATED_BYTES: usize = 256 << 10;

/// A rendered prompt, how its reply begins, and how that would spell a call.
type Rendered = (Vec<Piece>, Reasoning, CallFormat);

impl ChatTemplate {
    pub(crate) fn render_unchecked(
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
            format.reasoning = if self.think_tags.are_used {
                continued_reasoning(messages)
            } else {
                Reasoning::None
            };
        }
        Ok((guard.cut(prompt), format))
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
        Ok((prompt, ReplyFormat { reasoning, calls, json: options.json.into() }))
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
            end if !self.think_tags.are_used || end.ends_with(THINK_CLOSE) => Reasoning::None,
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
        let Some(own) = self.learnt_format(options)? else { return Ok(None) };
        let rendered = match own.for_request(options) {
            Some(format) => self.try_render(messages, options, true)?.zip(Some(format)),
            None => None,
        };
        if rendered.is_none() {
            self.warn_of_fallback(options);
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

    fn render_harmony(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<Rendered, Error> {
        check_repeats(messages)?;
        let reasoning_effort = options.reasoning_effort.map(|it| self.habits.nearest_effort(it));
        let known = PromptOptions { reasoning_effort, ..*options };
        let mut prompt = self.render_pieces(&harmony_messages(messages), &known, true)?;
        let reasoning = self.finish_harmony(&mut prompt, options);
        Ok((prompt, reasoning, harmony::call_format()))
    }
}

/// Whether the reply to `messages` goes on with reasoning that the last of them has begun.
fn continued_reasoning(messages: &[Message]) -> Reasoning {
    match messages.last().map(|last| &last.content) {
        Some(text) if text.rfind(THINK_OPEN) > text.rfind(THINK_CLOSE) => Reasoning::Begun,
        _ => Reasoning::None,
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

/// A chat is reshaped outside the sandbox, so that must take time and memory in proportion to its size. This
/// refuses one that [`harmony_messages`] would multiply.
fn check_repeats(messages: &[Message]) -> Result<(), Error> {
    let repeated = |it: &Message| {
        let bytes: usize = it.name.iter().chain(&it.tool_call_id).map(String::len).sum();
        bytes * it.tool_calls.len().saturating_sub(1)
    };
    if messages.iter().map(repeated).sum::<usize>() > MAX_REPEATED_BYTES {
        let reason = "a message with many calls has too long a `name` or `tool_call_id`";
        return Err(Error::Refused(reason.into()));
    }
    Ok(())
}

/// The chat in the only shape of which gpt-oss's template leaves nothing out. That has one system message,
/// which is first, and one call in a message, which its result follows at once.
fn harmony_messages(messages: &[Message]) -> Vec<Message> {
    let instructions = messages.iter().take_while(|it| it.role == Role::System);
    let instructions = Vec::from_iter(instructions.map(|it| &*it.content));
    let system = Message::new(Role::System, instructions.join("\n\n"));
    let mut shaped = Vec::from_iter((!instructions.is_empty()).then_some(system));
    for run in messages[instructions.len()..].chunk_by(|_, next| next.role == Role::Tool) {
        let (mut first, mut others) = (run[0].clone(), Vec::from_iter(run[1..].iter().map(Some)));
        let calls = std::mem::take(&mut first.tool_calls);
        if calls.is_empty() {
            shaped.push(as_users_unless_assistants(first.clone()));
        } else {
            // The template writes either as reasoning, and refuses to be given both.
            let said = std::mem::take(&mut first.content);
            first.add_reasoning(Some(said));
        }
        let mut waiting = HashMap::<_, VecDeque<_>>::new();
        for (index, result) in run[1..].iter().enumerate() {
            waiting.entry(result.tool_call_id.clone()).or_default().push_back(index);
        }
        for call in calls {
            // A result that names no call answers any.
            let first_with = |id| Some((*waiting.get(&id)?.front()?, id));
            let earliest = [None, Some(call.id.clone())].into_iter().filter_map(first_with).min();
            let result =
                earliest.and_then(|(_, id)| others[waiting.get_mut(&id)?.pop_front()?].take());
            let (tool_calls, reasoning) = (vec![call], first.reasoning.take());
            shaped.push(Message { tool_calls, reasoning, ..first.clone() });
            shaped.extend(result.cloned());
        }
        shaped.extend(others.into_iter().flatten().cloned().map(as_users_unless_assistants));
    }
    shaped
}

/// For a later system message, and for a result that follows no call.
fn as_users_unless_assistants(message: Message) -> Message {
    match message.role {
        Role::Assistant => message,
        _ => Message { role: Role::User, tool_call_id: None, ..message },
    }
}
