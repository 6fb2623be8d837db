//! A map with an entry for each caller or address, which drops the idle ones as it grows.

use std::collections::BTreeMap;

pub(super) struct SweptMap<K, V> {
    pub(super) entries: BTreeMap<K, V>,
    /// Idle entries are dropped whenever there are this many entries.
    sweep_at: usize,
}

impl<K: Ord, V> SweptMap<K, V> {
    /// The entries, without the idle ones if the map has doubled since they were last dropped.
    pub(super) fn swept(&mut self, is_idle: impl Fn(&V) -> bool) -> &mut BTreeMap<K, V> {
        if self.entries.len() >= self.sweep_at {
            self.entries.retain(|_, value| !is_idle(value));
            self.sweep_at = 2 * self.entries.len();
        }
        &mut self.entries
    }
}

impl<K, V> Default for SweptMap<K, V> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), sweep_at: 0 }
    }
}
