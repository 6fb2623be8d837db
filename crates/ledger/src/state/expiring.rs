//! A map whose entries expire, and are charged to accounts until they do.

use std::time::Duration;

use protocol::AccountId;
use serde::{Deserialize, Serialize};

use super::charges::Charges;
use super::checked_map::CheckedMap;
use super::compact_map::CompactMap;
use super::entries::Entry;
use crate::decision::Expired;

/// What an entry is charged for the map and its two indexes, without what its value points to.
pub(crate) const ENTRY_BYTES: u64 = 256;

/// A map whose entries are dropped in the order in which they were last written.
///
/// Its clones share their memory, so that a snapshot of the ledger costs the same however many
/// finished streams it holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Expiring<K: Ord + Copy, V: Clone> {
    pub(super) entries: CheckedMap<K, Entry<V>>,
    by_age: CompactMap<(Duration, K), ()>,
    by_account: CompactMap<(AccountId, Duration, K), ()>,
    charges: Charges,
}

impl<K: Ord + Copy, V: Clone> Default for Expiring<K, V> {
    fn default() -> Self {
        let (entries, by_age, by_account, charges) = Default::default();
        Self { entries, by_age, by_account, charges }
    }
}

impl<K: Ord + Copy + Default, V: Clone> Expiring<K, V> {
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn charges(&self) -> &Charges {
        &self.charges
    }

    pub(crate) fn get(&self, key: K) -> Option<&V> {
        self.entries.get(&key).map(|entry| &entry.value)
    }

    pub(super) fn account(&self, key: K) -> Option<AccountId> {
        self.entries.get(&key).map(|entry| entry.account)
    }

    pub(super) fn written(&self, key: K) -> Option<Duration> {
        self.entries.get(&key).map(|entry| entry.written)
    }

    /// When the oldest entry was written, and what all of them are charged.
    pub(super) fn summary(&self) -> (Option<Duration>, &Charges) {
        (self.by_age.keys().next().map(|(written, _)| written), &self.charges)
    }

    /// An account's entries, oldest first.
    pub(crate) fn of(&self, account: AccountId) -> impl Iterator<Item = (K, &Entry<V>)> {
        let from_first = self.by_account.keys_from((account, Duration::ZERO, K::default()));
        let keys = from_first.take_while(move |it| it.0 == account).map(|it| it.2);
        keys.filter_map(|key| Some((key, self.entries.get(&key)?)))
    }

    /// An account's entries that were written by `time`, in the order in which it gives them up.
    pub(crate) fn droppable(
        &self,
        account: AccountId,
        time: Duration,
    ) -> impl Iterator<Item = (K, &Entry<V>)> {
        let old = self.of(account).take_while(move |(_, entry)| entry.written <= time);
        old.filter(|(_, entry)| !entry.is_spared)
    }

    pub(super) fn insert(&mut self, key: K, entry: Entry<V>) {
        self.remove(key);
        self.by_age.insert((entry.written, key), ());
        self.by_account.insert((entry.account, entry.written, key), ());
        self.charges.add(entry.account, entry.bytes);
        self.entries.insert(key, entry);
    }

    /// Changes the time from which an entry's age is counted, if there is such an entry.
    pub(super) fn set_written(&mut self, key: K, written: Duration) {
        if let Some(entry) = self.remove(key) {
            self.insert(key, Entry { written, ..entry });
        }
    }

    pub(super) fn set_spared(&mut self, key: K, is_spared: bool) {
        if let Some(entry) = self.entries.get(&key).filter(|it| it.is_spared != is_spared) {
            self.entries.insert(key, Entry { is_spared, ..entry.clone() });
        }
    }

    pub(super) fn remove(&mut self, key: K) -> Option<Entry<V>> {
        let entry = self.entries.remove(&key)?;
        self.by_age.remove((entry.written, key));
        self.by_account.remove((entry.account, entry.written, key));
        self.charges.subtract(entry.account, entry.bytes);
        Some(entry)
    }

    /// Drops the `expired` entries, and returns their keys and accounts.
    pub(super) fn expire(&mut self, expired: Expired) -> Vec<(K, AccountId)> {
        let keys: Vec<K> = match expired {
            Expired::WrittenBy(time) => {
                // The index has no checksums, so each entry must confirm its age.
                let old = self.by_age.keys().take_while(|it| it.0 <= time);
                old.filter(|it| self.written(it.1) == Some(it.0)).map(|it| it.1).collect()
            }
            Expired::OldestOf { account, bytes, written_by } => {
                let until_freed =
                    self.droppable(account, written_by).scan(0, |freed, (key, entry)| {
                        let is_needed = *freed < bytes;
                        *freed += entry.bytes;
                        is_needed.then_some(key)
                    });
                until_freed.collect()
            }
        };
        keys.into_iter().filter_map(|key| Some((key, self.remove(key)?.account))).collect()
    }
}
