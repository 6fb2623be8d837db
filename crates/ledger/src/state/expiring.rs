//! A map whose entries expire, and are charged to accounts until they do.

use std::time::Duration;

use protocol::AccountId;
use protocol::integrity::checksum;
use serde::{Deserialize, Serialize};

use super::charges::Charges;
use super::checksums::{CheckedMap, Checksummed};
use super::compact_map::CompactMap;
use crate::decision::Expired;

/// What an entry is charged for the map and its two indexes, without what its value points to.
pub(crate) const ENTRY_BYTES: u64 = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry<V> {
    pub value: V,
    pub account: AccountId,
    pub bytes: u64,
    /// By the expiry clock.
    pub written: Duration,
}

impl<V> Entry<V> {
    /// An entry whose value holds nothing on the heap.
    pub(super) fn small(value: V, account: AccountId, written: Duration) -> Self {
        Self { value, account, bytes: ENTRY_BYTES, written }
    }
}

impl<V: Clone> Checksummed for Entry<V> {
    /// This leaves out the value, which may be large and has checksums of its own if it needs them.
    fn checksum(&self) -> u64 {
        checksum(&(self.account, self.bytes, self.written))
    }
}

/// A map whose entries are dropped in the order in which they were last written.
///
/// Its clones share their memory, so that a snapshot of the ledger costs the same however many
/// finished streams it holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Expiring<K: Ord + Copy, V: Clone> {
    entries: CheckedMap<K, Entry<V>>,
    by_age: CompactMap<(Duration, K), ()>,
    /// This leaves out the [pinned](Self::pin) entries.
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

    /// For records that are kept elsewhere, and share these entries' room.
    pub(super) fn charges_mut(&mut self) -> &mut Charges {
        &mut self.charges
    }

    pub(crate) fn get(&self, key: K) -> Option<&V> {
        self.entries.get(&key).map(|entry| &entry.value)
    }

    pub(crate) fn entry(&self, key: K) -> Option<&Entry<V>> {
        self.entries.get(&key)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (K, &Entry<V>)> {
        self.entries.iter()
    }

    /// When the oldest entry was written, and what all of them are charged.
    pub(super) fn summary(&self) -> (Option<Duration>, &Charges) {
        (self.by_age.keys().next().map(|(written, _)| written), &self.charges)
    }

    /// An account's entries that are not pinned, oldest first.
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
        self.of(account).take_while(move |(_, entry)| entry.written <= time)
    }

    pub(super) fn insert(&mut self, key: K, entry: Entry<V>) {
        self.remove(key);
        self.by_age.insert((entry.written, key), ());
        self.by_account.insert((entry.account, entry.written, key), ());
        self.charges.add(entry.account, entry.bytes);
        self.entries.insert(key, entry);
    }

    /// Keeps an entry from being dropped to make room, until it is next inserted. It still expires.
    pub(super) fn pin(&mut self, key: K) {
        if let Some(entry) = self.entries.get(&key) {
            self.by_account.remove((entry.account, entry.written, key));
        }
    }

    pub(super) fn is_pinned(&self, key: K) -> bool {
        let place = self.entries.get(&key).map(|entry| (entry.account, entry.written, key));
        place.is_some_and(|place| self.by_account.get(place).is_none())
    }

    /// Changes an entry's value, and nothing else about it.
    pub(super) fn set_value(&mut self, key: K, value: V) {
        if let Some(entry) = self.entries.get(&key).cloned() {
            self.entries.insert(key, Entry { value, ..entry });
        }
    }

    /// Changes the time from which an entry's age is counted, if there is such an entry.
    pub(super) fn set_written(&mut self, key: K, written: Duration) {
        if let Some(entry) = self.remove(key) {
            self.insert(key, Entry { written, ..entry });
        }
    }

    pub(super) fn remove(&mut self, key: K) -> Option<Entry<V>> {
        let entry = self.entries.remove(&key)?;
        self.by_age.remove((entry.written, key));
        self.by_account.remove((entry.account, entry.written, key));
        self.charges.subtract(entry.account, entry.bytes);
        Some(entry)
    }

    pub(super) fn expire(&mut self, expired: Expired) {
        let bytes_of = |key| self.entry(key).map(|entry| entry.bytes);
        self.keys_of(expired, bytes_of).into_iter().for_each(|key| drop(self.remove(key)));
    }

    /// `bytes_of` says what dropping a key would free. It is `None` for one that goes with an earlier key.
    pub(super) fn keys_of(&self, expired: Expired, bytes_of: impl Fn(K) -> Option<u64>) -> Vec<K> {
        match expired {
            Expired::WrittenBy(time) => {
                // The index has no checksums, so each entry must confirm its age.
                let old = self.by_age.keys().take_while(|it| it.0 <= time);
                let confirmed =
                    old.filter(|it| self.entry(it.1).is_some_and(|entry| entry.written == it.0));
                confirmed.map(|it| it.1).collect()
            }
            Expired::OldestOf { account, bytes, written_by } => {
                let old = self.droppable(account, written_by);
                let old = old.filter_map(|(key, _)| Some((key, bytes_of(key)?)));
                let until_freed = old.scan(0, |freed, (key, its_bytes)| {
                    let is_needed = *freed < bytes;
                    *freed += its_bytes;
                    is_needed.then_some(key)
                });
                until_freed.collect()
            }
        }
    }

    /// Lets a test change the entries and not their checksums, as faulty memory would.
    #[cfg(test)]
    pub(super) fn damage(&mut self) -> &mut CompactMap<K, Entry<V>> {
        self.entries.damage()
    }
}
