//! Which cell has each completion that an idempotency key names.

use protocol::integrity::checksum;
use protocol::{AccountId, CellId, StreamId};
use serde::{Deserialize, Serialize};

use crate::state::charges::Charges;
use crate::state::checksums::{CheckedMap, Checksummed};

/// What a claim is charged. With its checksum it takes about 74 bytes.
pub(crate) const BYTES_PER_CLAIM: u64 = 80;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Claims {
    next_number: u64,
    /// By [`StreamId::completion`].
    held: CheckedMap<StreamId, HeldClaim>,
    charges: Charges,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct HeldClaim {
    pub number: u64,
    pub cell: CellId,
    pub account: AccountId,
}

impl Claims {
    pub(crate) fn len(&self) -> usize {
        self.held.len()
    }

    pub(crate) fn next_number(&self) -> u64 {
        self.next_number
    }

    pub(crate) fn charges(&self) -> &Charges {
        &self.charges
    }

    pub(super) fn get(&self, stream: StreamId) -> Option<HeldClaim> {
        self.held.get(&stream.completion()).copied()
    }

    /// The claims from the completion `first` on, in the order of their ids.
    pub(crate) fn starting_at(
        &self,
        first: StreamId,
    ) -> impl Iterator<Item = (StreamId, HeldClaim)> {
        self.held.keys_from(first).filter_map(|stream| Some((stream, self.get(stream)?)))
    }

    /// Makes a claim, in place of any other. It outlives the text, so it names no patron's address.
    pub(super) fn grant(&mut self, stream: StreamId, cell: CellId, account: AccountId) {
        self.remove(stream);
        let claim = HeldClaim { number: self.next_number, cell, account: account.blurred() };
        self.next_number += 1;
        self.charges.add(claim.account, BYTES_PER_CLAIM);
        self.held.insert(stream.completion(), claim);
    }

    /// Drops a stream's claim, if that is on `cell` and has a number below `floor`.
    pub(super) fn release(&mut self, stream: StreamId, cell: CellId, floor: u64) {
        if self.get(stream).is_some_and(|claim| claim.cell == cell && claim.number < floor) {
            self.remove(stream);
        }
    }

    fn remove(&mut self, stream: StreamId) {
        if let Some(claim) = self.held.remove(&stream.completion()) {
            self.charges.subtract(claim.account, BYTES_PER_CLAIM);
        }
    }
}

impl Checksummed for HeldClaim {
    fn checksum(&self) -> u64 {
        checksum(self)
    }
}
