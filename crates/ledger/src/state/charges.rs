//! How many bytes of the ledger each account is charged for.

use imbl::OrdMap;
use protocol::AccountId;
use protocol::integrity::Checked;
use serde::{Deserialize, Serialize};

/// The bytes charged to each account. Cloning is cheap, since clones share their memory.
///
/// Each figure has a checksum, since a leader that misread one would have records dropped to make room.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Charges {
    accounts: OrdMap<AccountId, Checked<u64>>,
    /// The sum over all patrons' addresses, of which there may be very many.
    patrons: Checked<u64>,
    total: Checked<u64>,
}

impl Charges {
    pub(crate) fn total(&self) -> u64 {
        *self.total.verified()
    }

    /// What a key is charged, or for a patron's account, what all patrons together are charged.
    pub(crate) fn of_group(&self, account: AccountId) -> u64 {
        match account.is_patrons() {
            true => *self.patrons.verified(),
            false => self.of(account),
        }
    }

    pub(crate) fn of(&self, account: AccountId) -> u64 {
        self.accounts.get(&account).map_or(0, |bytes| *bytes.verified())
    }

    /// The account that is charged most, among those that `is_eligible` accepts.
    pub(crate) fn largest(&self, is_eligible: impl Fn(AccountId) -> bool) -> Option<AccountId> {
        let eligible = self.accounts.iter().filter(|&(&account, _)| is_eligible(account));
        eligible.max_by_key(|&(_, bytes)| bytes.verified()).map(|(&account, _)| account)
    }

    pub(crate) fn add(&mut self, account: AccountId, bytes: u64) {
        self.accounts.insert(account, Checked::new(self.of(account) + bytes));
        self.change_sums(account, |sum| sum + bytes);
    }

    pub(crate) fn subtract(&mut self, account: AccountId, bytes: u64) {
        let held = self.accounts.remove(&account).map_or(0, |held| *held.verified());
        if held > bytes {
            self.accounts.insert(account, Checked::new(held - bytes));
        }
        self.change_sums(account, |sum| sum - bytes);
    }

    fn change_sums(&mut self, account: AccountId, change: impl Fn(u64) -> u64) {
        if account.is_patrons() {
            self.patrons = Checked::new(change(*self.patrons.verified()));
        }
        self.total = Checked::new(change(self.total()));
    }

    /// Lets a test change the total and not its checksum, as faulty memory would.
    #[cfg(test)]
    pub(super) fn damage(&mut self) -> &mut u64 {
        self.total.damage()
    }
}
