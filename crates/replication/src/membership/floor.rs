//! A restarted voter's floor: the log entry that a candidate must have reached to get its vote.
//! `rejoin` explains why.

use std::sync::Mutex;

use crate::lock;
use crate::raft::LogId;

/// The last entry that this replica may have acknowledged and then lost.
#[derive(Default)]
pub(crate) struct Floor(Mutex<Option<LogId>>);

impl Floor {
    /// Whether a log that ends with `last` may be voted for.
    pub(crate) fn admits(&self, last: Option<LogId>) -> bool {
        last >= *lock(&self.0)
    }

    pub(super) fn lower(&self, to: Option<LogId>) {
        let mut floor = lock(&self.0);
        *floor = to.min(*floor);
    }

    pub(super) fn set(&self, floor: Option<LogId>) {
        *lock(&self.0) = floor;
    }
}
