//! A map whose entries are dropped in the order in which they were last written.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Deserialize;

use super::{AccountId, Skip};

/// What an entry is charged if its value holds nothing on the heap.
pub(crate) const ENTRY_BYTES: u64 = 256;

/// The bytes charged to each account, to all patrons, and in all.
pub(crate) type Charges = (Vec<(AccountId, u64)>, u64, u64);

#[derive(Deserialize)]
pub(crate) struct Expiring<K: Ord, V> {
    pub(crate) entries: BTreeMap<K, Entry<V>>,
    by_age: BTreeSet<(Duration, K)>,
    by_account: BTreeSet<(AccountId, Duration, K)>,
    _charges: Skip<Charges>,
}

#[derive(Deserialize)]
pub(crate) struct Entry<V> {
    pub(crate) value: V,
    pub(crate) account: AccountId,
    pub(crate) bytes: u64,
    /// By the retention clock. It is `Duration::MAX` while another choice of the completion runs.
    pub(crate) written: Duration,
    /// It is not dropped to make room.
    pub(crate) is_spared: bool,
}

/// Which entries to drop.
#[derive(Clone, Copy, Deserialize)]
pub(crate) enum Expired {
    WrittenBy(Duration),
    OldestOf { account: AccountId, bytes: u64, written_by: Duration },
}

impl<K: Ord, V> Default for Expiring<K, V> {
    fn default() -> Self {
        let (entries, by_age, by_account, _charges) = Default::default();
        Self { entries, by_age, by_account, _charges }
    }
}

impl<K: Ord + Copy + Default, V> Expiring<K, V> {
    pub(crate) fn get(&self, key: K) -> Option<&V> {
        self.entries.get(&key).map(|entry| &entry.value)
    }

    pub(crate) fn account(&self, key: K) -> Option<AccountId> {
        self.entries.get(&key).map(|entry| entry.account)
    }

    pub(crate) fn written(&self, key: K) -> Option<Duration> {
        self.entries.get(&key).map(|entry| entry.written)
    }

    pub(crate) fn oldest(&self) -> Option<Duration> {
        self.by_age.first().map(|&(written, _)| written)
    }

    pub(crate) fn insert(&mut self, key: K, entry: Entry<V>) {
        self.remove(key);
        self.by_age.insert((entry.written, key));
        self.by_account.insert((entry.account, entry.written, key));
        self.entries.insert(key, entry);
    }

    pub(crate) fn remove(&mut self, key: K) -> Option<Entry<V>> {
        let entry = self.entries.remove(&key)?;
        self.by_age.remove(&(entry.written, key));
        self.by_account.remove(&(entry.account, entry.written, key));
        Some(entry)
    }

    /// Drops the `expired` entries, and returns their keys and accounts.
    pub(crate) fn expire(&mut self, expired: Expired) -> Vec<(K, AccountId)> {
        let mut keys = Vec::new();
        match expired {
            Expired::WrittenBy(time) => {
                keys.extend(self.by_age.iter().take_while(|it| it.0 <= time).map(|it| it.1));
            }
            Expired::OldestOf { account, mut bytes, written_by } => {
                for &(owner, written, key) in
                    self.by_account.range((account, Duration::ZERO, K::default())..)
                {
                    if owner != account || written > written_by || bytes == 0 {
                        break;
                    }
                    if let Some(entry) = self.entries.get(&key).filter(|it| !it.is_spared) {
                        bytes = bytes.saturating_sub(entry.bytes);
                        keys.push(key);
                    }
                }
            }
        }
        keys.into_iter().filter_map(|key| Some((key, self.remove(key)?.account))).collect()
    }
}
