//! A cell's copy of its [leases](protocol::cells::leases).

use protocol::AccountId;
use protocol::cells::leases::{LeaseUpdate, Places};
use protocol::integrity::checksum;
use serde::{Deserialize, Serialize};

use crate::state::checksums::{CheckedMap, Checksummed};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::state) struct HeldLeases {
    pub(in crate::state) revision: u64,
    allowed: CheckedMap<AccountId, Allowed>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Allowed(u32);

impl HeldLeases {
    pub(in crate::state) fn allowed(&self, account: AccountId) -> u32 {
        self.allowed.get(&account).map_or(0, |it| it.0)
    }

    pub(in crate::state) fn all(&self) -> Places {
        self.allowed.iter().map(|(account, it)| (account, it.0)).collect()
    }

    /// Ignores an update that is old, or that would skip a change.
    pub(in crate::state) fn update(&mut self, update: LeaseUpdate) {
        if (update.after.revision..update.revision).contains(&self.revision) {
            if update.after.revision == 0 {
                self.allowed = CheckedMap::default();
            }
            self.revision = update.revision;
            self.set(update.allowed);
        }
    }

    pub(in crate::state) fn set(&mut self, places: Places) {
        places
            .into_iter()
            .for_each(|(account, count)| self.allowed.insert(account, Allowed(count)));
    }
}

impl Checksummed for Allowed {
    fn checksum(&self) -> u64 {
        checksum(self)
    }
}
