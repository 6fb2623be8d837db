//! Whether the ledger has room to remember another private chat.
//!
//! The record that a chat is private is never dropped early, since the chat's next turn could then be
//! shown to peers. Instead, an account that has too many records is refused new private chats until
//! some expire. Its open chats, and later turns of its private ones, are still admitted.

use std::time::Duration;

use protocol::serving::{Limit, Refusal};
use protocol::{AccountId, ChatTurn};

use crate::decision::Records;
use crate::state::{self, Charges, State};
use crate::{Settings, StreamRequest};

/// A key, or all patrons together, may hold this many times the room that is still free. The same
/// rule divides the patrons' share between their addresses. The figure is high because a refusal can
/// last for hours.
const SHARE_OF_FREE_ROOM: u64 = 16;
const FULL: Refusal =
    Refusal::Full { limit: Limit::PrivateChats, retry_after: Duration::from_secs(60) };

/// What accounts are charged for their private chats, allowing for the round's decisions so far.
pub(super) struct PrivateChats<'a> {
    state: &'a State,
    capacity: u64,
    record_bytes: u64,
    charges: Charges,
}

impl<'a> PrivateChats<'a> {
    pub(super) fn of(state: &'a State, settings: &Settings) -> Self {
        let charges = state.records(Records::PrivateChats).1.clone();
        let record_bytes = state::PrivateChats::record_bytes(state.version());
        Self { state, capacity: settings.storage_bytes / 4, record_bytes, charges }
    }

    pub(super) fn check(&self, turn: ChatTurn, account: AccountId) -> Result<(), Refusal> {
        if !self.state.settings().begins_private_chat(turn, account) {
            return Ok(());
        }
        let account = account.blurred();
        let free = self.capacity.saturating_sub(self.charges.total());
        let mut room = room_to_grow(self.charges.of_group(account), free);
        if account.is_address() {
            room = room_to_grow(self.charges.of(account), room);
        }
        if room >= self.record_bytes { Ok(()) } else { Err(FULL) }
    }

    /// Charges for the record, if any, that a stream which is being admitted will add.
    pub(super) fn admit(&mut self, request: &StreamRequest) {
        if self.state.settings().begins_private_chat(request.turn(), request.account) {
            self.charges.add(request.account.blurred(), self.record_bytes);
        }
    }
}

/// How much of what is `free` an account may take, if it has `held` already.
fn room_to_grow(held: u64, free: u64) -> u64 {
    (free * SHARE_OF_FREE_ROOM).saturating_sub(held) / (SHARE_OF_FREE_ROOM + 1)
}
