//! Rendering a chat for a model that has a [`Dialect`](model::Dialect) of its own.

use std::collections::{HashMap, VecDeque};

use model::{CallFormat, Message, PromptOptions, Reasoning, Role, gemma, harmony};

use crate::{ChatTemplate, Error, Piece, spell};

/// The most bytes that giving each call a message of its own may add to a chat, by repeating its speaker's name.
const MAX_REPEATED_BYTES: usize = 256 << 10;

/// A rendered prompt, how its reply begins, and how that would spell a call.
pub(crate) type Rendered = (Vec<Piece>, Reasoning, CallFormat);

impl ChatTemplate {
    /// A Harmony model knows three efforts, and always begins with its reasoning. So for an effort of `none`,
    /// the prompt has an empty message of reasoning.
    pub(crate) fn render_harmony(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<Rendered, Error> {
        let reasoning_effort = options.reasoning_effort.map(|effort| match effort {
            "none" | "minimal" => "low",
            "xhigh" | "max" => "high",
            known => known,
        });
        let known = PromptOptions { reasoning_effort, ..*options };
        check_repeats(messages)?;
        let mut prompt = self.render_pieces(&harmony_messages(messages), &known, true)?;
        if options.reasoning_effort == Some("none") && !options.continues {
            prompt.extend(self.own_pieces(&Reasoning::InHarmony.tags().concat()));
        }
        Ok((prompt, Reasoning::InHarmony, harmony::call_format()))
    }

    /// Finishes a `prompt` of Gemma's, and says how its reply begins.
    ///
    /// If the model said anything beside its last calls, its template ends the turn after their results, and
    /// yet opens no other. This opens one.
    pub(crate) fn finish_gemma(&self, prompt: &mut Vec<Piece>) -> Reasoning {
        let is_end = |piece: &Piece| matches!(piece, Piece::Control(_, it) if it == "<turn|>");
        let tail = prompt.iter().rposition(is_end).map_or(0, |end| end + 1);
        let opener = spell(&prompt[tail..]);
        if let Some(thought @ ("" | gemma::THOUGHT_OPEN)) = opener.strip_prefix('\n') {
            prompt.splice(tail.., self.own_pieces(&format!("\n<|turn>model\n{thought}")));
        }
        // Only control tokens count, since a tool's result may be the last text.
        match prompt.iter().rfind(|piece| matches!(piece, Piece::Control(..))).map(Piece::spelling)
        {
            Some(gemma::THOUGHT_CLOSE) => Reasoning::None,
            Some(gemma::CHANNEL) => Reasoning::BegunInGemma,
            _ => Reasoning::PossibleInGemma,
        }
    }

    /// A text of ours, with its control tokens.
    fn own_pieces(&self, text: &str) -> Vec<Piece> {
        self.marks.split(self.marks.mark(text), None)
    }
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
