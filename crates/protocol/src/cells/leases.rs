//! How a key's `--at-once` and a join token's `--terminals` hold for a whole service.
//!
//! Each stream or terminal takes a *place*, and a cell uses only the places that the directory has leased
//! to it. A lease grows in the directory first, and then in the cell. It shrinks in the cell first, and the
//! directory frees only the places that the cell then reports to be unused. No lease ever times out.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Layout;
use crate::keys::Grant;
use crate::{AccountId, CellId, StreamId, digest};

/// How many cells of each model get most of a key's spare places.
pub const PREFERRED_CELLS: usize = 3;

/// A number of places for each of some keys and join tokens.
pub type Places = BTreeMap<AccountId, u32>;

/// What the directory asks a cell about its leases.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LeaseRequest {
    /// What the cell is to commit first.
    pub update: Option<LeaseUpdate>,
    /// The accounts to report on, if not all.
    pub only: Option<BTreeSet<AccountId>>,
}

/// The changes to a cell's leases between two revisions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaseUpdate {
    /// The version that the cell has reported. If its revision is 0, this update replaces all leases.
    pub after: LeaseVersion,
    /// The revision that the cell then has.
    pub revision: u64,
    /// The new size of each lease that has changed.
    pub allowed: Places,
}

/// Which of the directory's changes a cell has committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseVersion {
    /// The cell's number.
    pub cell: CellId,
    /// The generation of the cell's own ledger.
    pub ledger: u64,
    /// It is 0 until this generation of the directory has updated that ledger.
    pub revision: u64,
}

/// A cell's answer to a [`LeaseRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaseReport {
    /// The leases that it had when it counted.
    pub version: LeaseVersion,
    /// The places that were taken. Accounts that had none are left out.
    pub in_use: Places,
    /// At revision 0, the leases that it has kept from before its enrolment.
    pub inherited: Places,
}

/// An anchor's request for more places than its cell has free.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortage {
    /// The anchor's cell.
    pub cell: CellId,
    /// The key or the join token.
    pub account: AccountId,
    /// How many places it needs.
    pub places: u32,
    /// The stream that needs them, since a gateway may have offered that to several anchors.
    pub stream: Option<StreamId>,
}

/// The directory's answer to a [`Shortage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseAnswer {
    /// The cell may have the places now. If it has not, another request got them first.
    TryAgain,
    /// The places are in use.
    AtLimit,
    /// The directory, or a cell that has the places, cannot be reached.
    Unavailable,
    /// Some places were free, but earlier requests of the account have been promised them.
    Contested,
}

/// What the directory's leader sends an anchor, which sends it numbered [`Shortage`]s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToBorrower {
    /// The first message. Any other node hangs up instead.
    Leading,
    /// The answer to the shortage with this number.
    Answer(u64, LeaseAnswer),
}

impl Grant {
    /// Its account and its number of places, if it is in force and has such a limit.
    pub fn places(&self) -> Option<(AccountId, u32)> {
        let limit = self.limits.at_once.or(self.limits.terminals).filter(|_| self.is_in_force())?;
        Some((self.caller().into(), limit.get()))
    }
}

impl Layout {
    /// The serving cells, each with its rank for `account` among those of its model, from 0. They are in
    /// order of rank, and default cells come first within one. This is rendezvous hashing, so adding a
    /// cell changes the first choice of few accounts.
    pub fn by_preference(&self, account: AccountId) -> Vec<(CellId, usize)> {
        let mut cells = Vec::from_iter(self.serving());
        cells
            .sort_by_cached_key(|&(id, _)| digest::<8>("draftmesh preferred cell", &(account, id)));
        let mut counts = BTreeMap::new();
        let ranked = cells.into_iter().map(|(id, cell)| {
            let rank = counts.entry(&cell.description.model).and_modify(|it| *it += 1).or_insert(0);
            (*rank, !cell.is_default, id)
        });
        BTreeSet::from_iter(ranked).into_iter().map(|(rank, _, id)| (id, rank)).collect()
    }
}
