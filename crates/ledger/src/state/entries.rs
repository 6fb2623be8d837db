//! The entries of an [expiring](super::expiring) map, which are [verified](protocol::integrity)
//! whenever they are read.

use std::time::Duration;

use protocol::AccountId;
use protocol::integrity::checksum;
use serde::{Deserialize, Serialize};

use super::ENTRY_BYTES;
use super::checked_map::Checksummed;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry<V> {
    pub value: V,
    pub account: AccountId,
    pub bytes: u64,
    /// By the retention clock.
    pub written: Duration,
    /// It expires with age, but is not dropped to make room.
    pub is_spared: bool,
}

impl<V> Entry<V> {
    /// An entry whose value holds nothing on the heap.
    pub(crate) fn small(value: V, account: AccountId, written: Duration) -> Self {
        Self { value, account, bytes: ENTRY_BYTES, written, is_spared: false }
    }
}

impl<V: Clone> Checksummed for Entry<V> {
    /// This leaves out the value, which may be large and has checksums of its own if it needs them.
    fn checksum(&self) -> u64 {
        checksum(&(self.account, self.bytes, self.written, self.is_spared))
    }
}
