//! Cancellations that reached the ledger before their requests had been admitted.
//!
//! A gateway cancels only requests that no client can repeat, so a later submission of one is an attempt
//! that was held up on its way. It must not start a stream that no one would read.

use std::time::Duration;

use protocol::{AccountId, StreamId};
use serde::{Deserialize, Serialize};

use crate::decision::Expired;
use crate::state::expiring::{Entry, Expiring};

/// A cancellation names no account that could be charged for it, so beyond this many the oldest is dropped.
const MOST_KEPT: usize = 16_384;
const LIFE: Duration = Duration::from_secs(30 * 60);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct EarlyCancellations(Expiring<StreamId, ()>);

impl EarlyCancellations {
    pub(super) fn contains(&self, id: StreamId) -> bool {
        self.0.get(id.completion()).is_some()
    }

    pub(super) fn insert(&mut self, id: StreamId, now: Duration) {
        let account = AccountId::default();
        if self.0.len() >= MOST_KEPT && !self.contains(id) {
            self.0.expire(Expired::OldestOf { account, bytes: 1, written_by: Duration::MAX });
        }
        self.0.insert(id.completion(), Entry::small((), account, now));
    }

    pub(super) fn expire(&mut self, now: Duration) {
        if let Some(time) = now.checked_sub(LIFE) {
            self.0.expire(Expired::WrittenBy(time));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_are_dropped_when_there_are_too_many_and_all_are_in_the_end() {
        let (mut kept, id) = (EarlyCancellations::default(), |n| StreamId((n as u128) << 32));
        (0..=MOST_KEPT).for_each(|n| kept.insert(id(n), Duration::from_millis(n as u64)));
        assert_eq!([0, 1, MOST_KEPT].map(|n| kept.contains(id(n))), [false, true, true]);
        kept.expire(2 * LIFE);
        assert_eq!(kept, EarlyCancellations::default());
    }
}
