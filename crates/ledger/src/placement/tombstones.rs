//! Whether the ledger has room for the tombstone that a stream will leave.
//!
//! A tombstone is never dropped early, since a repeat of its request would then start a second
//! stream under the same key. Instead, an account that has too many is refused new streams until
//! some expire. An account may hold as much as is still free, so one alone can fill half of the
//! room. The same rule divides the patrons' share between their addresses. A stream is charged from
//! its admission, since nothing can refuse its tombstone later.

use std::time::Duration;

use protocol::serving::{Limit, Refusal};
use protocol::{AccountId, StreamId};

use crate::decision::Records;
use crate::state::{BYTES_PER_TOMBSTONE, Charges, State, Stream};
use crate::{Settings, StreamRequest};

const FULL: Refusal =
    Refusal::Full { limit: Limit::Tombstones, retry_after: Duration::from_secs(60) };

/// What accounts are charged for their tombstones.
pub(crate) struct Tombstones<'a> {
    state: &'a State,
    room: Room<'a, 2>,
}

impl<'a> Tombstones<'a> {
    pub(crate) fn of(state: &'a State, settings: &Settings) -> Self {
        let charges = [state.records(Records::Tombstones).1, state.streams().tombstones_to_come()];
        Self { state, room: Room { capacity: settings.tombstone_bytes, charges } }
    }

    pub(super) fn check_admission(&self, request: &StreamRequest) -> Result<(), Refusal> {
        let room = self.room.for_admission(request.account);
        if room >= u64::from(request.choices) * BYTES_PER_TOMBSTONE { Ok(()) } else { Err(FULL) }
    }

    /// A stream that the ledger knows of can always be erased. The erasure of any other adds a
    /// tombstone that admission has not allowed for. It names no address, so all patrons' together
    /// get only as much room as one address has.
    pub(crate) fn check_erasure(
        &self,
        stream: StreamId,
        account: AccountId,
    ) -> Result<(), Refusal> {
        let room = if account.is_patrons() {
            self.room.own_room(account)
        } else {
            self.room.group_room(account)
        };
        let is_known = !matches!(self.state.streams().get(stream), None | Some(Stream::Refused(_)));
        let fits = room >= BYTES_PER_TOMBSTONE || is_known;
        if fits { Ok(()) } else { Err(Refusal::Unavailable) }
    }
}

/// Room that accounts share, and all that they are charged against it.
pub(super) struct Room<'a, const KINDS: usize> {
    pub capacity: u64,
    pub charges: [&'a Charges; KINDS],
}

impl<const KINDS: usize> Room<'_, KINDS> {
    /// How much more an account may take for new streams.
    pub(super) fn for_admission(&self, account: AccountId) -> u64 {
        if account.is_address() { self.own_room(account) } else { self.group_room(account) }
    }

    /// How much more a key may take, or all patrons together.
    fn group_room(&self, account: AccountId) -> u64 {
        let free = self.capacity.saturating_sub(self.charged(Charges::total));
        free.saturating_sub(self.charged(|it| it.of_group(account))) / 2
    }

    /// How much of the patrons' room one of their accounts may take.
    fn own_room(&self, account: AccountId) -> u64 {
        self.group_room(account).saturating_sub(self.charged(|it| it.of(account.blurred()))) / 2
    }

    fn charged(&self, part: impl Fn(&Charges) -> u64) -> u64 {
        self.charges.into_iter().map(part).sum()
    }
}
