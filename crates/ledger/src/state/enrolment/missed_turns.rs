//! A cell's notes of the turns that it has run without the directory, until the directory takes them in.

use std::time::Duration;

use protocol::cells::enrolment::MissedTurn;
use protocol::holdings::LOST_CHATS;
use protocol::integrity::checksum;
use protocol::{AccountId, ChatId, ChatTurn, Privacy};
use serde::{Deserialize, Serialize};

use crate::state::checksums::{CheckedMap, Checksummed};

/// So many notes fit in one message. One more stands for all further turns.
const MOST_NOTES: usize = 4096;
const ANY_TURN: ChatTurn =
    ChatTurn { chat: LOST_CHATS, former_chat: LOST_CHATS, privacy: Privacy::Open };

/// The latest such turn under each pair of a chat's ids.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MissedTurns(CheckedMap<(ChatId, ChatId), MissedTurn>);

fn ids(turn: ChatTurn) -> (ChatId, ChatId) {
    (turn.chat, turn.former_chat)
}

impl MissedTurns {
    pub(in crate::state) fn note(&mut self, turn: ChatTurn, account: AccountId, at: Duration) {
        let turn = match self.0.get(&ids(turn)) {
            Some(earlier) => ChatTurn { privacy: turn.privacy.max(earlier.turn.privacy), ..turn },
            None if self.0.len() < MOST_NOTES => turn,
            None => ANY_TURN,
        };
        self.0.insert(ids(turn), MissedTurn { turn, account: account.blurred(), at });
    }

    /// Keeps any note that a later turn has renewed since `taken` was read.
    pub(in crate::state) fn forget(&mut self, taken: Vec<MissedTurn>) {
        for missed in taken {
            if self.0.get(&ids(missed.turn)) == Some(&missed) {
                self.0.remove(&ids(missed.turn));
            }
        }
    }

    pub(crate) fn all(&self) -> Vec<MissedTurn> {
        self.0.iter().map(|(_, missed)| *missed).collect()
    }
}

impl Checksummed for MissedTurn {
    fn checksum(&self) -> u64 {
        checksum(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_note_stands_for_all_the_turns_that_find_no_room() {
        let mut missed = MissedTurns::default();
        for chat in (0..MOST_NOTES as u64 + 10).map(ChatId) {
            missed.note(ChatTurn { chat, ..ANY_TURN }, AccountId::default(), Duration::ZERO);
        }
        assert_eq!(missed.all().len(), MOST_NOTES + 1);
        assert!(missed.all().iter().any(|it| it.turn == ANY_TURN));
    }
}
