//! The entries of an [expiring](super::expiring) map, which are [verified](protocol::integrity)
//! whenever they are read.

use std::time::Duration;

use imbl::OrdMap;
use protocol::AccountId;
use protocol::integrity::{checksum, verify};
use serde::{Deserialize, Serialize, Serializer};

use super::ENTRY_BYTES;

/// The checksums are in a second map, with its own copy of each key. Damage that hides an entry,
/// such as a tombstone, is therefore noticed as surely as damage that changes one.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(from = "OrdMap<K, Entry<V>>")]
pub(super) struct Entries<K: Ord + Clone, V: Clone> {
    entries: OrdMap<K, Entry<V>>,
    checksums: OrdMap<K, u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry<V> {
    pub value: V,
    pub account: AccountId,
    pub bytes: u64,
    /// By the retention clock.
    pub written: Duration,
    /// It expires with age, but is not dropped to make room.
    pub is_spared: bool,
}

impl<V> Entry<V> {
    /// An entry whose value holds nothing on the heap.
    pub(crate) fn small(value: V, account: AccountId, written: Duration) -> Self {
        Self { value, account, bytes: ENTRY_BYTES, written, is_spared: false }
    }

    /// This leaves out the value, which may be large and has checksums of its own if it needs them.
    fn checksum(&self) -> u64 {
        checksum(&(self.account, self.bytes, self.written, self.is_spared))
    }
}

impl<K: Ord + Clone, V: Clone> Entries<K, V> {
    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn get(&self, key: &K) -> Option<&Entry<V>> {
        let entry = self.entries.get(key);
        verify(entry.map(Entry::checksum).as_ref() == self.checksums.get(key));
        entry
    }

    pub(super) fn insert(&mut self, key: K, entry: Entry<V>) {
        self.checksums.insert(key.clone(), entry.checksum());
        self.entries.insert(key, entry);
    }

    pub(super) fn remove(&mut self, key: &K) -> Option<Entry<V>> {
        let entry = self.entries.remove(key);
        verify(entry.as_ref().map(Entry::checksum) == self.checksums.remove(key));
        entry
    }

    /// Lets a test change the entries and not their checksums, as faulty memory would.
    #[cfg(test)]
    pub(super) fn damage(&mut self) -> &mut OrdMap<K, Entry<V>> {
        &mut self.entries
    }
}

impl<K: Ord + Clone, V: Clone> Default for Entries<K, V> {
    fn default() -> Self {
        OrdMap::new().into()
    }
}

impl<K: Ord + Clone, V: Clone> From<OrdMap<K, Entry<V>>> for Entries<K, V> {
    fn from(entries: OrdMap<K, Entry<V>>) -> Self {
        let checksums = entries.iter().map(|(key, it)| (key.clone(), it.checksum())).collect();
        Self { entries, checksums }
    }
}

impl<K: Ord + Clone + Serialize, V: Clone + Serialize> Serialize for Entries<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let found = self.entries.iter().map(|(key, entry)| (key, entry.checksum()));
        verify(found.eq(self.checksums.iter().map(|(key, &checksum)| (key, checksum))));
        self.entries.serialize(serializer)
    }
}
