//! An ordered map that takes little more memory than its entries, and whose clones share that memory.

use std::marker::PhantomData;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::{fmt, iter};

use imbl::OrdMap;
use serde::de::{MapAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The most entries in a run. Each change copies a run.
const LONGEST_RUN: usize = 32;
/// A run that becomes shorter than this is merged with the next.
const SHORTEST_RUN: usize = LONGEST_RUN / 4;

/// A stream's id is aligned to 16 bytes, which would otherwise pad the entry that it is in.
#[derive(Clone, Copy)]
#[repr(C, packed(8))]
struct Packed<K>(K);

type Run<K, V> = [(Packed<K>, V)];

/// The entries are kept in sorted runs, each of which is allocated at its exact length. The leaves
/// of an [`OrdMap`] have a fixed size instead, and a third to a half of each is empty.
///
/// Where the runs are cut depends on the map's past, so neither its encoding nor its equality does.
#[derive(Clone)]
pub(super) struct CompactMap<K, V> {
    /// Each run is under its first key, so none is empty.
    runs: OrdMap<K, Arc<Run<K, V>>>,
    len: usize,
}

fn search<K: Ord + Copy, V>(run: &Run<K, V>, key: K) -> Result<usize, usize> {
    run.binary_search_by_key(&key, |(key, _)| key.0)
}

impl<K: Ord + Copy, V: Clone> CompactMap<K, V> {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn get(&self, key: K) -> Option<&V> {
        let (_, run) = self.runs.get_prev(&key)?;
        Some(&run[search(run, key).ok()?].1)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        self.runs.values().flat_map(|run| run.iter()).map(|(key, value)| (key.0, value))
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = K> {
        self.iter().map(|(key, _)| key)
    }

    /// The keys that are not less than `least`, in order.
    pub(super) fn keys_from(&self, least: K) -> impl Iterator<Item = K> {
        let first = self.runs.get_prev(&least).map_or(least, |(&first, _)| first);
        let entries = self.runs.range(first..).flat_map(|(_, run)| run.iter());
        entries.map(|(key, _)| key.0).skip_while(move |&key| key < least)
    }

    pub(super) fn insert(&mut self, key: K, value: V) {
        let nearest = self.runs.get_prev(&key).or(self.runs.get_min().map(|it| (&it.0, &it.1)));
        let (first, mut entries) =
            nearest.map_or((key, Vec::new()), |(&at, run)| (at, run.to_vec()));
        match search(&entries, key) {
            Ok(index) => entries[index].1 = value,
            Err(index) => {
                entries.insert(index, (Packed(key), value));
                self.len += 1;
            }
        }
        self.replace_run(first, &entries);
    }

    pub(super) fn remove(&mut self, key: K) -> Option<V> {
        let (&first, run) = self.runs.get_prev(&key)?;
        let index = search(run, key).ok()?;
        let mut entries = run.to_vec();
        let (_, value) = entries.remove(index);
        self.len -= 1;
        if entries.len() < SHORTEST_RUN
            && let Some((&next, run)) = self.runs.range((Excluded(first), Unbounded)).next()
        {
            entries.extend_from_slice(run);
            self.runs.remove(&next);
        }
        self.replace_run(first, &entries);
        Some(value)
    }

    #[cfg(test)]
    pub(super) fn get_mut(&mut self, key: K) -> Option<&mut V> {
        let (_, run) = self.runs.get_prev_mut(&key)?;
        let index = search(run, key).ok()?;
        Some(&mut Arc::make_mut(run)[index].1)
    }

    /// Puts `entries` in the place of the run that is under `first`.
    fn replace_run(&mut self, first: K, entries: &Run<K, V>) {
        if entries.first().is_none_or(|(key, _)| first != { key.0 }) {
            self.runs.remove(&first);
        }
        self.add_runs(entries);
    }

    /// Adds `entries` as one run, or as two if they are too many.
    fn add_runs(&mut self, entries: &Run<K, V>) {
        let middle = if entries.len() > LONGEST_RUN { entries.len() / 2 } else { 0 };
        for run in [&entries[..middle], &entries[middle..]] {
            if let Some((first, _)) = run.first() {
                self.runs.insert(first.0, run.into());
            }
        }
    }
}

impl<K, V> Default for CompactMap<K, V> {
    fn default() -> Self {
        Self { runs: OrdMap::new(), len: 0 }
    }
}

impl<K: Ord + Copy, V: Clone> FromIterator<(K, V)> for CompactMap<K, V> {
    /// This is quick for entries that are in order, as those of a snapshot are.
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let (mut map, mut run, mut out_of_order) = (Self::default(), Vec::new(), Vec::new());
        let mut greatest = None;
        for (key, value) in entries {
            if greatest >= Some(key) {
                out_of_order.push((key, value));
                continue;
            }
            greatest = Some(key);
            run.push((Packed(key), value));
            map.len += 1;
            if run.len() == LONGEST_RUN {
                map.add_runs(&run);
                run.clear();
            }
        }
        map.add_runs(&run);
        out_of_order.into_iter().for_each(|(key, value)| map.insert(key, value));
        map
    }
}

impl<K: Ord + Copy, V: Clone + PartialEq> PartialEq for CompactMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.len == other.len && self.iter().eq(other.iter())
    }
}

impl<K: Ord + Copy + fmt::Debug, V: Clone + fmt::Debug> fmt::Debug for CompactMap<K, V> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

impl<K: Ord + Copy + Serialize, V: Clone + Serialize> Serialize for CompactMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        self.iter().try_for_each(|(key, value)| map.serialize_entry(&key, value))?;
        map.end()
    }
}

impl<'de, K, V> Deserialize<'de> for CompactMap<K, V>
where
    K: Ord + Copy + Deserialize<'de>,
    V: Clone + Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(EntryVisitor(PhantomData))
    }
}

/// Puts each entry into the map as it is decoded, so that they are never all held twice.
struct EntryVisitor<K, V>(PhantomData<(K, V)>);

impl<'de, K, V> Visitor<'de> for EntryVisitor<K, V>
where
    K: Ord + Copy + Deserialize<'de>,
    V: Clone + Deserialize<'de>,
{
    type Value = CompactMap<K, V>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        iter::from_fn(|| entries.next_entry().transpose()).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use proptest::collection::vec;
    use proptest::prelude::*;
    use protocol::{decode, encode};

    use super::*;

    const KEYS: u128 = 1500;

    fn assert_same(map: &CompactMap<u128, u8>, model: &BTreeMap<u128, u8>) {
        assert_eq!(encode(map), encode(model));
        assert_eq!(map, &decode(&encode(model)).unwrap());
        for key in 0..KEYS {
            assert_eq!(map.get(key), model.get(&key));
            assert!(map.keys_from(key).take(3).eq(model.range(key..).take(3).map(|it| *it.0)));
        }
        for (index, (first, run)) in map.runs.iter().enumerate() {
            let shortest = if index + 1 == map.runs.len() { 1 } else { SHORTEST_RUN };
            assert!((shortest..=LONGEST_RUN).contains(&run.len()));
            assert_eq!(*first, { run[0].0.0 });
        }
    }

    /// Ascending, descending or scattered.
    fn strides() -> impl Strategy<Value = u128> {
        prop_oneof![Just(1), Just(KEYS - 1), 1..KEYS]
    }

    proptest! {
        /// Each step writes or removes evenly spaced keys, so that runs are split, merged and emptied.
        #[test]
        fn a_map_and_its_earlier_clones_behave_and_are_encoded_as_standard_maps_are(
            steps in vec((0..KEYS, strides(), 0..KEYS, any::<Option<u8>>(), any::<bool>()), 1..12),
        ) {
            let (mut map, mut model) = (CompactMap::default(), BTreeMap::new());
            let mut clones = Vec::new();
            for (start, stride, count, value, is_decoded) in steps {
                for key in (0..count).map(|step| (start + step * stride) % KEYS) {
                    match value {
                        Some(value) => {
                            map.insert(key, value);
                            model.insert(key, value);
                        }
                        None => assert_eq!(map.remove(key), model.remove(&key)),
                    }
                }
                clones.push((map.clone(), model.clone()));
                if is_decoded {
                    map = decode(&encode(&map)).unwrap();
                }
            }
            clones.iter().for_each(|(map, model)| assert_same(map, model));
        }

        #[test]
        fn entries_that_are_out_of_order_are_decoded_as_a_standard_map_decodes_them(
            entries in vec((0..KEYS, any::<u8>()), 0..300),
        ) {
            assert_same(&decode(&encode(&entries)).unwrap(), &decode(&encode(&entries)).unwrap());
        }
    }

    #[test]
    fn a_map_without_values_is_encoded_as_a_set() {
        let map = CompactMap::from_iter((0..KEYS).map(|key| (key, ())));
        assert_eq!(encode(&map), encode(&BTreeSet::from_iter(0..KEYS)));
    }
}
