//! The turns of which the directory has yet to be told.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use protocol::ChatId;

use super::turn::Turn;

/// The most chats whose turns wait for the directory. They take about 20 MB.
const MOST_MISSED_CHATS: usize = 1 << 18;
/// How many of them the directory is told of at a time.
const TOLD_AT_ONCE: usize = 256;

/// The latest turn of each chat that went on without an answer from the directory.
#[derive(Default)]
pub(super) struct MissedTurns(Mutex<BTreeMap<ChatId, Turn>>);

impl MissedTurns {
    pub(super) fn add(&self, turn: Turn) {
        let mut missed = self.lock();
        if missed.len() < MOST_MISSED_CHATS {
            missed.insert(turn.of_chat.chat, turn);
        }
    }

    pub(super) fn take_some(&self) -> Vec<Turn> {
        let mut missed = self.lock();
        std::iter::from_fn(|| missed.pop_first()).take(TOLD_AT_ONCE).map(|it| it.1).collect()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<ChatId, Turn>> {
        self.0.lock().expect("no holder panics")
    }
}
