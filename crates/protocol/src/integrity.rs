//! Values and maps that notice when they have gone bad in a node's memory.
//!
//! A node that finds such damage stops, as it does when any other invariant breaks, and its restart
//! reads a sound copy from its disk or from the other nodes. The checksums are never stored or sent.
//! A value is verified as it is encoded and gets a new checksum as it is decoded, so damage reaches
//! neither a disk nor another node, and a node that has restarted does not meet it again.

use std::any::Any;
use std::borrow::Borrow;
use std::cell::Cell;
use std::ops::{Bound, Deref, Range};
use std::panic::panic_any;

use imbl::OrdMap;
use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::versioned::{NEWEST, encoded_as};

const DAMAGE: &str = "a record has gone bad in this node's memory; have the memory tested";

/// Stops this node unless `is_intact`.
#[track_caller]
pub fn verify(is_intact: bool) {
    if !is_intact {
        panic_any(DAMAGE);
    }
}

/// Whether a panic with this payload came from [`verify`]. Code that catches panics must pass those on.
pub fn is_damage(payload: &(dyn Any + Send)) -> bool {
    payload.downcast_ref() == Some(&DAMAGE)
}

/// A fast checksum of a value's encoding. It is no defence against someone who chooses the damage.
pub fn checksum(value: &impl Serialize) -> u64 {
    // A value is verified while a snapshot is written, and must have the same checksum under any version.
    encoded_as(NEWEST, || postcard::serialize_with_flavor(value, Hasher(1)))
        .expect("every value can be encoded")
}

struct Hasher(u64);

impl Hasher {
    /// Each step can be undone, so a change to any one word always changes the result.
    fn add(&mut self, word: u64) {
        self.0 = (self.0 ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    }
}

impl Flavor for Hasher {
    type Output = u64;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        let (words, rest) = bytes.as_chunks();
        words.iter().for_each(|&word| self.add(u64::from_le_bytes(word)));
        self.add(rest.iter().fold(1, |word, &byte| word << 8 | u64::from(byte)));
        Ok(())
    }

    fn finalize(self) -> postcard::Result<u64> {
        Ok(self.0)
    }
}

/// A value and its checksum. Dereferencing it does not verify it, since it may
/// be large, so call [`Self::verified`] before acting on it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checked<T> {
    value: T,
    checksum: u64,
}

impl<T: Serialize> Checked<T> {
    /// Takes the checksum of a value that is known to be sound.
    pub fn new(value: T) -> Self {
        Self { checksum: checksum(&value), value }
    }

    /// The value. Stops this node if it has gone bad.
    #[track_caller]
    pub fn verified(&self) -> &T {
        verify(checksum(&self.value) == self.checksum);
        &self.value
    }

    /// The value, for good. Stops this node if it has gone bad.
    #[track_caller]
    pub fn into_verified(self) -> T {
        self.verified();
        self.value
    }

    /// Changes the value. It is verified first, so that damage never gets a checksum of its own.
    #[track_caller]
    pub fn edit<R>(&mut self, edit: impl FnOnce(&mut T) -> R) -> R {
        self.verified();
        let result = edit(&mut self.value);
        self.checksum = checksum(&self.value);
        result
    }

    /// Lets a test change the value and not its checksum, as faulty memory would.
    #[doc(hidden)]
    pub fn damage(&mut self) -> &mut T {
        &mut self.value
    }
}

impl<T> Deref for Checked<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: Default + Serialize> Default for Checked<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T: Serialize> Serialize for Checked<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.verified().serialize(serializer)
    }
}

impl<'de, T: Serialize + Deserialize<'de>> Deserialize<'de> for Checked<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(Self::new)
    }
}

/// A list that only grows. Dereferencing it does not verify it, so call [`Self::verified`] for the
/// items that are to be acted on.
#[derive(Debug)]
pub struct CheckedVec<T> {
    items: Vec<T>,
    /// One for each span of items. Each is extended as an item is added, and never made again.
    checksums: Vec<u64>,
}

impl<T: Serialize> CheckedVec<T> {
    /// The items that share a checksum. They are few, so that verifying the newest costs little.
    const SPAN: usize = 32;

    /// The items of `range`. Stops this node if one of them has gone bad.
    #[track_caller]
    pub fn verified(&self, range: Range<usize>) -> &[T] {
        let spans = self.items.chunks(Self::SPAN).zip(&self.checksums);
        for (items, &expected) in
            spans.take(range.end.div_ceil(Self::SPAN)).skip(range.start / Self::SPAN)
        {
            verify(items.iter().fold(0, Self::chain) == expected);
        }
        &self.items[range]
    }

    /// Every item. Stops this node if one has gone bad.
    #[track_caller]
    pub fn all_verified(&self) -> &[T] {
        self.verified(0..self.items.len())
    }

    /// Lets a test change the items and not their checksums, as faulty memory would.
    #[doc(hidden)]
    pub fn damage(&mut self) -> &mut [T] {
        &mut self.items
    }

    fn chain(earlier: u64, item: &T) -> u64 {
        let mut hasher = Hasher(earlier);
        hasher.add(checksum(item));
        hasher.0
    }
}

impl<T> Default for CheckedVec<T> {
    fn default() -> Self {
        Self { items: Vec::new(), checksums: Vec::new() }
    }
}

impl<T> Deref for CheckedVec<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.items
    }
}

impl<T: Serialize> Extend<T> for CheckedVec<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, items: I) {
        for item in items {
            let span = self.items.len() / Self::SPAN;
            self.checksums.resize(span + 1, 0);
            self.checksums[span] = Self::chain(self.checksums[span], &item);
            self.items.push(item);
        }
    }
}

impl<T: Serialize> FromIterator<T> for CheckedVec<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut list = Self::default();
        list.extend(items);
        list
    }
}

thread_local! {
    static ENTRIES_USED: Cell<u64> = const { Cell::new(0) };
}

/// How many entries of checked maps this thread has read or written. Tests measure work by it.
#[doc(hidden)]
pub fn entries_used() -> u64 {
    ENTRIES_USED.get()
}

fn checksum_of_entry(value: &impl Serialize) -> u64 {
    ENTRIES_USED.set(ENTRIES_USED.get() + 1);
    checksum(value)
}

/// A map that verifies whatever is read from it. The checksums are in a second map, with its own
/// copy of each key, so that an entry which damage has hidden is noticed too. Clones share their
/// entries, so changing one of them does not copy the others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct CheckedMap<K: Ord, V> {
    values: OrdMap<K, V>,
    checksums: OrdMap<K, u64>,
}

impl<K: Ord, V> Default for CheckedMap<K, V> {
    fn default() -> Self {
        Self { values: OrdMap::new(), checksums: OrdMap::new() }
    }
}

impl<K: Ord + Clone, V: Clone + Serialize> CheckedMap<K, V> {
    pub(crate) fn insert(&mut self, key: K, value: V) {
        self.checksums.insert(key.clone(), checksum_of_entry(&value));
        self.values.insert(key, value);
    }

    pub(crate) fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        let value = self.values.get(key);
        verify(value.map(checksum_of_entry).as_ref() == self.checksums.get(key));
        value
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = &V> {
        self.values_from(Bound::Unbounded)
    }

    pub(crate) fn values_after(&self, key: K) -> impl Iterator<Item = &V> {
        self.values_from(Bound::Excluded(key))
    }

    fn values_from(&self, start: Bound<K>) -> impl Iterator<Item = &V> {
        verify(self.values.len() == self.checksums.len());
        let range = (start, Bound::Unbounded);
        let checksums = self.checksums.range::<_, K>(range.clone());
        self.values.range::<_, K>(range).zip(checksums).map(|((key, value), expected)| {
            verify((key, &checksum_of_entry(value)) == expected);
            value
        })
    }

    /// Lets a test change the entries and not their checksums, as faulty memory would.
    #[cfg(test)]
    pub(crate) fn damage(&mut self) -> &mut OrdMap<K, V> {
        &mut self.values
    }
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use super::*;

    #[test]
    fn a_list_gives_out_no_item_that_has_gone_bad_although_it_has_grown_since() {
        for bad in 0..70 {
            let mut list = CheckedVec::from_iter(0..70_u32);
            assert_eq!(list.all_verified().len(), 70);
            list.damage()[bad] ^= 4;
            list.extend(70..100);
            assert_eq!(list.verified(96..100), [96, 97, 98, 99]);
            for range in [bad..bad + 1, 0..bad + 1, bad..100] {
                assert!(catch_unwind(|| list.verified(range)).is_err_and(|it| is_damage(&*it)));
            }
        }
    }

    #[test]
    fn every_flipped_bit_changes_the_checksum() {
        let sound = ([0_u32, 127, 128, 70_000], bytes::Bytes::from(vec![0; 21]));
        for bit in 0..4 * 32 + 21 * 8 {
            let (mut numbers, mut text) = (sound.0, sound.1.to_vec());
            match bit / 32 {
                at @ ..4 => numbers[at] ^= 1 << (bit % 32),
                _ => text[bit / 8 - 16] ^= 1 << (bit % 8),
            }
            assert_ne!(checksum(&(numbers, bytes::Bytes::from(text))), checksum(&sound), "{bit}");
        }
    }
}
