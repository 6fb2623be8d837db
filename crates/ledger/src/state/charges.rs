//! How many bytes of the ledger each account is charged for.

use imbl::OrdMap;
use protocol::AccountId;
use serde::{Deserialize, Serialize};

/// The bytes charged to each account. Cloning is cheap, since clones share their memory.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Charges {
    accounts: OrdMap<AccountId, u64>,
    /// The sum over all patrons' addresses, of which there may be very many.
    patrons: u64,
    total: u64,
}

impl Charges {
    pub(crate) fn total(&self) -> u64 {
        self.total
    }

    /// What a key is charged, or for a patron's account, what all patrons together are charged.
    pub(crate) fn of_group(&self, account: AccountId) -> u64 {
        match account.is_patrons() {
            true => self.patrons,
            false => self.of(account),
        }
    }

    pub(crate) fn of(&self, account: AccountId) -> u64 {
        self.accounts.get(&account).copied().unwrap_or(0)
    }

    /// The account that is charged most, among those that `is_eligible` accepts.
    pub(crate) fn largest(&self, is_eligible: impl Fn(AccountId) -> bool) -> Option<AccountId> {
        let eligible = self.accounts.iter().filter(|&(&account, _)| is_eligible(account));
        eligible.max_by_key(|&(_, bytes)| bytes).map(|(&account, _)| account)
    }

    pub(crate) fn add(&mut self, account: AccountId, bytes: u64) {
        *self.accounts.entry(account).or_default() += bytes;
        self.patrons += if account.is_patrons() { bytes } else { 0 };
        self.total += bytes;
    }

    pub(crate) fn subtract(&mut self, account: AccountId, bytes: u64) {
        let held = self.accounts.remove(&account).unwrap_or(0);
        if held > bytes {
            self.accounts.insert(account, held - bytes);
        }
        self.patrons -= if account.is_patrons() { bytes } else { 0 };
        self.total -= bytes;
    }
}
