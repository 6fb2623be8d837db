//! A map whose entries are [verified](protocol::integrity) whenever they are read, and whose clones
//! share their memory.

use protocol::integrity::verify;
use serde::{Deserialize, Serialize, Serializer};

use super::guarded::Checksummed;
use crate::state::compact_map::CompactMap;

/// The checksums are in a second map, with its own copy of each key. Damage that hides an entry,
/// such as a tombstone, is therefore noticed as surely as damage that changes one.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(from = "CompactMap<K, V>")]
pub(in crate::state) struct CheckedMap<K: Ord + Copy, V: Checksummed> {
    entries: CompactMap<K, V>,
    checksums: CompactMap<K, u64>,
}

impl<K: Ord + Copy, V: Checksummed> CheckedMap<K, V> {
    pub(in crate::state) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(in crate::state) fn get(&self, key: &K) -> Option<&V> {
        let entry = self.entries.get(*key);
        verify(entry.map(V::checksum).as_ref() == self.checksums.get(*key));
        entry
    }

    pub(in crate::state) fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        verify(self.entries.len() == self.checksums.len());
        self.entries.iter().zip(self.checksums.iter()).map(|((key, entry), expected)| {
            verify((key, &entry.checksum()) == expected);
            (key, entry)
        })
    }

    /// The keys that are not less than `least`, in order. Only [`Self::get`] verifies them.
    pub(in crate::state) fn keys_from(&self, least: K) -> impl Iterator<Item = K> {
        self.entries.keys_from(least)
    }

    pub(in crate::state) fn insert(&mut self, key: K, entry: V) {
        self.checksums.insert(key, entry.checksum());
        self.entries.insert(key, entry);
    }

    pub(in crate::state) fn remove(&mut self, key: &K) -> Option<V> {
        let entry = self.entries.remove(*key);
        verify(entry.as_ref().map(V::checksum) == self.checksums.remove(*key));
        entry
    }

    /// Lets a test change the entries and not their checksums, as faulty memory would.
    #[cfg(test)]
    pub(in crate::state) fn damage(&mut self) -> &mut CompactMap<K, V> {
        &mut self.entries
    }
}

impl<K: Ord + Copy, V: Checksummed> Default for CheckedMap<K, V> {
    fn default() -> Self {
        CompactMap::default().into()
    }
}

impl<K: Ord + Copy, V: Checksummed> From<CompactMap<K, V>> for CheckedMap<K, V> {
    fn from(entries: CompactMap<K, V>) -> Self {
        let checksums = entries.iter().map(|(key, it)| (key, it.checksum())).collect();
        Self { entries, checksums }
    }
}

impl<K: Ord + Copy + Serialize, V: Checksummed + Serialize> Serialize for CheckedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.iter().for_each(drop);
        self.entries.serialize(serializer)
    }
}
