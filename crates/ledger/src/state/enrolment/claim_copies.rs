//! A cell's copies of the claims on other cells.

use std::time::Duration;

use protocol::cells::enrolment::ClaimCopy;
use protocol::integrity::checksum;
use serde::{Deserialize, Serialize};

use crate::state::checksums::{CheckedMap, Checksummed};

/// Ten anchors start under half as many streams in the hour for which a copy usually lasts.
const MOST_COPIES: u64 = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClaimCopies {
    pub(super) next_number: u64,
    copies: CheckedMap<u64, Kept>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Kept {
    claim: ClaimCopy,
    /// By the expiry clock.
    until: Duration,
}

impl ClaimCopies {
    pub(in crate::state) fn keep(&mut self, claims: Vec<ClaimCopy>, life: Duration, now: Duration) {
        for claim in claims {
            self.copies.insert(self.next_number, Kept { claim, until: now.saturating_add(life) });
            self.next_number += 1;
        }
        let old = self.copies.iter();
        let old = old
            .take_while(|(number, it)| it.until <= now || number + MOST_COPIES < self.next_number);
        for number in Vec::from_iter(old.map(|(number, _)| number)) {
            self.copies.remove(&number);
        }
    }

    /// Those that have not expired, from the number `first` on.
    pub(crate) fn starting_at(
        &self,
        first: u64,
        now: Duration,
    ) -> impl Iterator<Item = (u64, ClaimCopy)> {
        self.copies.keys_from(first).filter_map(move |number| {
            Some((number, self.copies.get(&number).filter(|it| it.until > now)?.claim))
        })
    }
}

impl Checksummed for Kept {
    fn checksum(&self) -> u64 {
        checksum(self)
    }
}
