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
        // A label holds the chat's id if the first question was joined to later messages.
        !self.label.starts_with(LABEL_PREFIX)
            && first_turn(messages).len() == messages.len()
            && messages.iter().all(|it| it.role != Role::Assistant)
    }

    /// Which chat this is a turn of.
    ///
    /// If the assistant spoke first, it may have answered a turn that had no question. All such turns of a caller
    /// share one id. Every later turn looks that up, since no earlier one need have reached a ledger.
    pub fn turn(&self) -> ChatTurn {
        let turn = self.turn_with_older_id();
        match self.has_greeting() {
            true => ChatTurn { former_chat: chat_id(self.caller, &[], false), ..turn },
            false => turn,
        }
    }

    /// This turn with a third id under which its chat may be on record, if there is one.
    pub fn turn_with_third_id(&self) -> Option<ChatTurn> {
        self.has_greeting()
            .then(|| self.turn_with_older_id())
            .filter(|it| it.former_chat != it.chat)
    }

    fn has_greeting(&self) -> bool {
        first_turn(self.callers_messages()).iter().any(|it| it.role == Role::Assistant)
    }

    /// This turn with the id that an earlier release gave its chat.
    fn turn_with_older_id(&self) -> ChatTurn {
        let id =
            |with_instructions| chat_id(self.caller, self.callers_messages(), with_instructions);
        let labelled = self.label.strip_prefix(LABEL_PREFIX).and_then(|id| id.try_into().ok());
        let (chat, former_chat) = match labelled {
            Some(bytes) => (ChatId(u64::from_le_bytes(bytes)), id(false)),
            None => (id(false), id(true)),
        };
        ChatTurn { chat, former_chat, privacy: self.privacy }
    }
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
