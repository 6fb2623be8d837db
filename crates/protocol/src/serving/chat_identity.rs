//! Which chat a request is a turn of. A chat's privacy is recorded under that id, so every API must give
//! the same messages the same one.

use model::{Message, Role};

use super::OpenStream;
use crate::{CallerId, ChatId, ChatTurn, digest};

/// Begins a label that holds a chat's id. A label carries it so that an anchor of any release can read the request.
const LABEL_PREFIX: &[u8] = b"chat ";

impl OpenStream {
    /// Has the chat known by `sent`, the messages as the caller sent them. An API may have joined some of those
    /// for the prompt, and the first question would then grow when the user wrote twice in a row.
    pub fn identify_by(&mut self, sent: &[Message]) {
        if first_turn(sent) != first_turn(self.callers_messages()) {
            let id = chat_id(self.caller, sent, false);
            self.label = [LABEL_PREFIX, &id.0.to_le_bytes()].concat().into();
        }
    }

    /// Whether the chat has had no earlier turn, whose privacy this one would have to keep.
    pub fn is_first_turn(&self) -> bool {
        let messages = self.callers_messages();
        first_turn(messages).len() == messages.len()
            && messages.iter().all(|it| it.role != Role::Assistant)
    }

    /// Which chat this is a turn of.
    pub fn turn(&self) -> ChatTurn {
        let id =
            |with_instructions| chat_id(self.caller, self.callers_messages(), with_instructions);
        let labelled = self.label.strip_prefix(LABEL_PREFIX).and_then(|id| id.try_into().ok());
        let (chat, former_chat) = match labelled {
            Some(bytes) => (ChatId(u64::from_le_bytes(bytes)), id(false)),
            None => (id(false), id(true)),
        };
        // The assistant may have spoken first in answer to a turn that had no question. All such turns of a
        // caller share one id. The turn that brings the question passes their level on to the chat's own.
        let former_chat = match awaits_first_answer_after_a_greeting(self.callers_messages()) {
            true => chat_id(self.caller, &[], false),
            false => former_chat,
        };
        ChatTurn { chat, former_chat, privacy: self.privacy }
    }

    /// This turn with the id that its chat had before the first question, if the assistant spoke first and
    /// [`turn`](Self::turn) no longer gives that id.
    pub fn turn_after_greeting(&self) -> Option<ChatTurn> {
        first_turn(self.callers_messages()).iter().find(|it| it.role == Role::Assistant)?;
        let (turn, former_chat) = (self.turn(), chat_id(self.caller, &[], false));
        (turn.former_chat != former_chat).then_some(ChatTurn { former_chat, ..turn })
    }
}

fn awaits_first_answer_after_a_greeting(messages: &[Message]) -> bool {
    let has_reply = |messages: &[Message]| messages.iter().any(|it| it.role == Role::Assistant);
    let (first, later) = messages.split_at(first_turn(messages).len());
    has_reply(first) && !has_reply(later)
}

fn chat_id(caller: CallerId, messages: &[Message], with_instructions: bool) -> ChatId {
    let counted =
        first_turn(messages).iter().filter(|it| with_instructions || it.role != Role::System);
    ChatId(u64::from_le_bytes(digest("draftmesh chat", &(caller, Vec::from_iter(counted)))))
}

/// The messages up to the end of the first question, by which a chat is known.
pub fn first_turn(messages: &[Message]) -> &[Message] {
    let first_question = messages.iter().position(|message| message.role == Role::User);
    &messages[..first_question.map_or(0, |at| at + 1)]
}
