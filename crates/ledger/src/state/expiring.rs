//! A map whose entries expire.

use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

/// A map whose entries are dropped in the order in which they were last written.
///
/// Its clones share their memory, so that a snapshot of the ledger costs the same however many
/// finished streams it holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Expiring<K: Ord + Clone, V: Clone> {
    entries: OrdMap<K, (Duration, V)>,
    by_age: OrdSet<(Duration, K)>,
}

impl<K: Ord + Clone, V: Clone> Default for Expiring<K, V> {
    fn default() -> Self {
        Self { entries: OrdMap::new(), by_age: OrdSet::new() }
    }
}

impl<K: Ord + Copy, V: Clone> Expiring<K, V> {
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn get(&self, key: K) -> Option<&V> {
        self.entries.get(&key).map(|(_, value)| value)
    }

    pub(crate) fn contains(&self, key: K) -> bool {
        self.entries.contains_key(&key)
    }

    pub(crate) fn insert(&mut self, key: K, value: V, now: Duration) {
        if let Some((written, _)) = self.entries.insert(key, (now, value)) {
            self.by_age.remove(&(written, key));
        }
        self.by_age.insert((now, key));
    }

    pub(crate) fn remove(&mut self, key: K) -> Option<V> {
        let (written, value) = self.entries.remove(&key)?;
        self.by_age.remove(&(written, key));
        Some(value)
    }

    /// How many entries there are, and when each was written, oldest first.
    pub(crate) fn ages(&self) -> (usize, Box<dyn Iterator<Item = Duration> + '_>) {
        (self.len(), Box::new(self.by_age.iter().map(|&(written, _)| written)))
    }

    /// Drops the entries that were written up to a time, and returns them.
    pub(crate) fn expire(&mut self, up_to: Duration) -> Vec<(K, V)> {
        let mut expired = Vec::new();
        while let Some(&(written, key)) = self.by_age.get_min()
            && written <= up_to
        {
            self.by_age.remove_min();
            expired.extend(self.entries.remove(&key).map(|(_, value)| (key, value)));
        }
        expired
    }
}
