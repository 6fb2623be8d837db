//! The chats that have a turn under way through this gateway.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use protocol::ChatId;

#[derive(Default)]
pub(crate) struct LiveChats(Arc<Mutex<BTreeSet<ChatId>>>);

/// Keeps its chat in the set until it is dropped.
pub(crate) struct LiveTurn(ChatId, Arc<Mutex<BTreeSet<ChatId>>>);

impl LiveChats {
    /// `None` if another turn of the chat is under way.
    pub(crate) fn begin(&self, chat: ChatId) -> Option<LiveTurn> {
        let is_only = self.0.lock().expect("no holder panics").insert(chat);
        is_only.then(|| LiveTurn(chat, self.0.clone()))
    }
}

impl LiveTurn {
    pub(crate) fn chat(&self) -> ChatId {
        self.0
    }
}

impl Drop for LiveTurn {
    fn drop(&mut self) {
        self.1.lock().expect("no holder panics").remove(&self.0);
    }
}
