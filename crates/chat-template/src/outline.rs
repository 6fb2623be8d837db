//! Finding out whether a template writes all of a chat.
//!
//! A template may trim, quote or escape a text, and one message may repeat another, so a prompt cannot be
//! searched for its messages. The template is given the chat's *outline* instead, which has the same shape and a
//! different label in place of each text. Every label must come out.

use std::collections::{HashMap, HashSet};

use model::{Message, PromptOptions, Role, Tool, ToolCall};

use crate::shapes::is_blank;
use crate::{ChatTemplate, Error, continuation, spell};

/// Begins a label, and ends it.
const LABEL_END: &str = "__";

/// The middle of a label. It has no letters and is the same backwards, so that few changes to a text can spoil it.
fn digits(label: usize) -> String {
    let number = label.to_string();
    number.chars().chain(number.chars().rev()).collect()
}

/// What each label stands for, in words for an error.
#[derive(Default)]
struct Labels(Vec<&'static str>);

impl Labels {
    fn add(&mut self, meaning: &'static str) -> String {
        self.0.push(meaning);
        [LABEL_END, &digits(self.0.len() - 1), LABEL_END].concat()
    }

    fn first_missing_from(&self, prompt: &str) -> Option<&'static str> {
        let found = HashSet::<_>::from_iter(prompt.split(LABEL_END).map(|it| it.trim_matches('_')));
        (0..self.0.len()).find(|label| !found.contains(&*digits(*label))).map(|label| self.0[label])
    }
}

impl ChatTemplate {
    /// Fails with [`Error::Refused`] if the template refuses a chat of this shape, or would leave out a part of it.
    pub(crate) fn check_outline(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<(), Error> {
        let mut labels = Labels::default();
        let mut outline = outline(messages, &mut labels);
        let tools = Vec::from_iter(options.tools.first().map(|_| tool(labels.add("the tools"))));
        let options = PromptOptions { tools: &tools, ..*options };
        if options.continues {
            continuation::mark(&mut outline);
        }
        let render = |outline: &[Message]| {
            let mut prompt = self.render_pieces(outline, &options, true)?;
            if options.continues {
                continuation::cut(&mut prompt)?;
            }
            Ok::<_, Error>(spell(&prompt))
        };
        let prompt = render(&outline)?;
        if let Some(missing) = labels.first_missing_from(&prompt) {
            return Err(Error::Refused(format!("it would leave out {missing}")));
        }
        // Some templates take the first message for a question, whoever wrote it.
        let first = outline.iter().position(|it| it.role != Role::System);
        let Some(greeting) = first.filter(|&it| outline[it].role == Role::Assistant) else {
            return Ok(());
        };
        outline[greeting].role = Role::User;
        match render(&outline) {
            Ok(as_question) if as_question == prompt => {
                Err(Error::Refused("it would show the assistant's message as the user's".into()))
            }
            Ok(_) | Err(Error::Refused(_) | Error::Broken(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

/// It holds none of the caller's text, which could spell a label.
fn outline<'a>(messages: &'a [Message], labels: &mut Labels) -> Vec<Message> {
    let mut ids = HashMap::new();
    let mut id = |id: &'a String| {
        let next = ids.len();
        format!("id{:07}", *ids.entry(id).or_insert(next))
    };
    let unlabelled = |text: &String| if text.is_empty() { "" } else { "text" }.to_owned();
    let outlined = |message: &'a Message| {
        let meaning = match message.role {
            Role::System => "a system message",
            Role::User => "a message of the user's",
            Role::Assistant => "a message of the assistant's",
            Role::Tool => "a tool's result",
        };
        let content = if is_blank(message) { message.content.clone() } else { labels.add(meaning) };
        let call = |call: &'a ToolCall| ToolCall {
            id: id(&call.id),
            name: labels.add("a tool call"),
            arguments: "{}".into(),
        };
        Message {
            role: message.role,
            content,
            tool_calls: message.tool_calls.iter().map(call).collect(),
            tool_call_id: message.tool_call_id.as_ref().map(&mut id),
            name: message.name.as_ref().map(unlabelled),
            reasoning: message.reasoning.as_ref().map(unlabelled),
        }
    };
    messages.iter().map(outlined).collect()
}

pub(crate) fn tool(label: String) -> Tool {
    let parameters = r#"{"type": "object", "properties": {}}"#.into();
    Tool { name: label.clone(), description: label, parameters }
}
