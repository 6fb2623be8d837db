//! The parts of a chat that its encoding leaves out.
//!
//! A stored reply is found again by the digest of its chat's encoding, which therefore never changes. What
//! later versions of prompts have added travels beside it.

use serde::{Deserialize, Serialize};

use crate::{Chat, LastTurn, Message, PromptVersion, Role, ToolChoice, Unservable};

/// A chat's [`LastTurn`], its arguments for the template, whether it may be truncated or is echoed, and
/// each of its messages' name and reasoning.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChatDetails {
    last_turn: LastTurn,
    template_arguments: Option<String>,
    truncates: bool,
    echo: bool,
    messages: Vec<(Option<String>, Option<String>)>,
}

impl Chat {
    /// The details that this chat's encoding leaves out, if it has any.
    pub fn details(&self) -> Option<ChatDetails> {
        let has_some = |it: &Message| it.name.is_some() || it.reasoning.is_some();
        let parts = self.messages.iter().map(|it| (it.name.clone(), it.reasoning.clone()));
        let (last_turn, template_arguments) = (self.last_turn, self.template_arguments.clone());
        let has_own = last_turn != LastTurn::Closed
            || template_arguments.is_some()
            || self.truncates
            || self.echo;
        (has_own || self.messages.iter().any(has_some)).then(|| ChatDetails {
            last_turn,
            template_arguments,
            truncates: self.truncates,
            echo: self.echo,
            messages: parts.collect(),
        })
    }

    /// Puts back what [`Self::details`] gave.
    pub fn add_details(&mut self, details: ChatDetails) {
        (self.last_turn, self.template_arguments) = (details.last_turn, details.template_arguments);
        (self.truncates, self.echo) = (details.truncates, details.echo);
        for (message, parts) in self.messages.iter_mut().zip(details.messages) {
            (message.name, message.reasoning) = parts;
        }
    }

    /// The arguments for the template. Fails if there are some, and this `version` of prompts has none.
    pub(crate) fn arguments(&self, version: PromptVersion) -> Result<Option<&str>, Unservable> {
        if self.template_arguments.is_some() && version < PromptVersion::V2 {
            let message =
                "`chat_template_kwargs` cannot be used until every server has been upgraded.";
            return Err(Unservable::new("chat_template_kwargs", message));
        }
        Ok(self.template_arguments.as_deref())
    }

    /// Whether the reply continues the last message. Fails if it must, and cannot.
    pub fn continues(&self, version: PromptVersion) -> Result<bool, Unservable> {
        let last = self.messages.last().filter(|last| last.role == Role::Assistant);
        let obstacle = if last.is_none_or(|last| !last.tool_calls.is_empty()) {
            "unless it is the assistant's, and has no tool calls"
        } else if self.json_schema.is_some() || self.tools.choice != ToolChoice::Auto {
            "by a reply that must be JSON or a tool call"
        } else if version < PromptVersion::V2 {
            "until every server has been upgraded"
        } else {
            return Ok(self.last_turn != LastTurn::Closed);
        };
        if self.last_turn == LastTurn::Open {
            let message = format!("The last message cannot be continued {obstacle}.");
            return Err(Unservable::new("messages", message));
        }
        Ok(false)
    }

    /// Fails if only their names tell two speakers of one role apart, and the prompt does not show that
    /// role's names.
    pub(crate) fn check_speakers(
        &self,
        shows_names: impl Fn(Role) -> Result<bool, Unservable>,
    ) -> Result<(), Unservable> {
        for role in [Role::System, Role::User, Role::Assistant] {
            let speaks = |it: &&Message| it.role == role && !it.content.is_empty();
            let turns = self.messages.iter().filter(speaks);
            let named = turns.filter_map(|it| Some((it.name.as_deref()?, &it.content)));
            if let Some((name, _)) = named.clone().find(|(name, text)| !text.contains(name))
                && named.clone().any(|(other, _)| other != name)
                && !shows_names(role)?
            {
                let message = "This model is not shown a message's `name`, so it could not tell the \
                               speakers apart. Put each name in its message's text.";
                return Err(Unservable::new("messages", message));
            }
        }
        Ok(())
    }
}

/// For serde's `with`: encodes a chat together with its [`Tools::strict`](crate::Tools::strict).
pub mod with_strict_tools {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::Chat;

    /// Writes the chat, and then the names.
    pub fn serialize<S: Serializer>(chat: &Chat, serializer: S) -> Result<S::Ok, S::Error> {
        (chat, &chat.tools.strict).serialize(serializer)
    }

    /// Reads what [`serialize`] wrote.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Chat, D::Error> {
        let (mut chat, strict): (Chat, _) = Deserialize::deserialize(deserializer)?;
        chat.tools.strict = strict;
        Ok(chat)
    }
}
