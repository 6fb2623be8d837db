//! The directory's record of every cell's [leases](protocol::cells::leases). Whatever changes it is given,
//! in whatever order, it leases no place twice.

use std::collections::BTreeMap;

use protocol::cells::Layout;
use protocol::cells::leases::{LeaseReport, LeaseUpdate, LeaseVersion};
use protocol::integrity::checksum;
use protocol::{AccountId, CellId};
use serde::{Deserialize, Serialize};

use crate::command::LeaseChange;
use crate::state::checksums::{CheckedMap, Checksummed};

/// The leases of every cell whose own have been imported.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeaseTable {
    /// The revision of each cell's latest change.
    revisions: BTreeMap<CellId, u64>,
    leases: CheckedMap<(CellId, AccountId), Lease>,
}

/// The places of one account in one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// How many the cell may fill, once it has `revision`.
    pub allowed: u32,
    /// The most that it can be using, now or later. No other cell can have these.
    pub reserved: u32,
    /// When `allowed` last changed.
    pub revision: u64,
}

impl Lease {
    /// This lease, after a cell has counted its places at `revision`. From then on, a cell that uses more
    /// than it is allowed can only use fewer.
    pub fn settled(self, revision: u64, in_use: u32) -> Self {
        let is_current = revision >= self.revision;
        if is_current { Self { reserved: self.allowed.max(in_use), ..self } } else { self }
    }
}

impl LeaseTable {
    /// The cells that have been imported.
    pub fn cells(&self) -> impl Iterator<Item = CellId> {
        self.revisions.keys().copied()
    }

    /// An empty lease, if there is none.
    pub fn get(&self, cell: CellId, account: AccountId) -> Lease {
        self.leases.get(&(cell, account)).copied().unwrap_or_default()
    }

    /// What a cell that has reported this version lacks, if anything.
    pub fn update_for(&self, after: LeaseVersion) -> Option<LeaseUpdate> {
        let revision = *self.revisions.get(&after.cell).filter(|&&it| it > after.revision)?;
        let leases =
            self.accounts_in(after.cell).map(|account| (account, self.get(after.cell, account)));
        let changed = leases.filter(|(_, lease)| lease.revision > after.revision);
        let allowed = changed.map(|(account, lease)| (account, lease.allowed)).collect();
        Some(LeaseUpdate { after, revision, allowed })
    }

    fn accounts_in(&self, cell: CellId) -> impl Iterator<Item = AccountId> {
        let keys = self.leases.keys_from((cell, AccountId(0)));
        keys.take_while(move |&(it, _)| it == cell).map(|(_, account)| account)
    }

    /// Takes a cell's leases as they are, unless that has been done.
    pub(super) fn import(&mut self, LeaseReport { version, in_use, inherited }: LeaseReport) {
        if self.revisions.contains_key(&version.cell) {
            return;
        }
        self.revisions.insert(version.cell, 1);
        for account in inherited.keys().chain(in_use.keys()) {
            let [allowed, used] =
                [&inherited, &in_use].map(|it| it.get(account).copied().unwrap_or(0));
            let lease = Lease { allowed, reserved: allowed.max(used), revision: 1 };
            self.leases.insert((version.cell, *account), lease);
        }
    }

    pub(super) fn change(
        &mut self,
        cell: CellId,
        account: AccountId,
        change: LeaseChange,
        limit: u32,
    ) {
        let (old, others) = (self.get(cell, account), self.cells().filter(|&it| it != cell));
        let free =
            others.fold(limit, |free, it| free.saturating_sub(self.get(it, account).reserved));
        let Some(latest) = self.revisions.get_mut(&cell) else { return };
        let new = match change {
            LeaseChange::Settle { revision, in_use } => old.settled(revision, in_use),
            LeaseChange::Allow(places) => {
                let allowed = places.min(free.max(old.allowed));
                if allowed == old.allowed {
                    return;
                }
                *latest += 1;
                Lease { allowed, reserved: old.reserved.max(allowed), revision: *latest }
            }
        };
        self.leases.insert((cell, account), new);
    }

    /// Frees the places of the cells that have been forgotten.
    pub(super) fn keep_cells_of(&mut self, layout: &Layout) {
        for cell in Vec::from_iter(self.cells().filter(|it| !layout.cells.contains_key(it))) {
            self.revisions.remove(&cell);
            for account in Vec::from_iter(self.accounts_in(cell)) {
                self.leases.remove(&(cell, account));
            }
        }
    }
}

impl Checksummed for Lease {
    fn checksum(&self) -> u64 {
        checksum(self)
    }
}

impl Checksummed for LeaseTable {
    fn checksum(&self) -> u64 {
        checksum(&self.revisions)
    }
}
