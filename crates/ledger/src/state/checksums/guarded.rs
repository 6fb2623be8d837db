//! A value whose checksum is [verified](protocol::integrity) before each change, and made again after it.

use std::ops::{Deref, DerefMut};

use protocol::integrity::verify;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A value that says which of its parts its checksum covers. It leaves out those that can be large and
/// have checksums of their own. It names every field, so that a new one cannot be forgotten.
pub(crate) trait Checksummed: Clone {
    fn checksum(&self) -> u64;
}

/// This lets a [`CheckedMap`](super::CheckedMap) serve as a set.
impl Checksummed for () {
    fn checksum(&self) -> u64 {
        0
    }
}

/// Dereferencing it does not verify it. It is verified as it is encoded, so damage reaches no snapshot.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Guarded<T> {
    value: T,
    checksum: u64,
}

/// A value that is being changed. It gets its new checksum when this is dropped.
pub(crate) struct Edit<'a, T: Checksummed>(&'a mut Guarded<T>);

impl<T: Checksummed> Guarded<T> {
    pub(crate) fn new(value: T) -> Self {
        Self { checksum: value.checksum(), value }
    }

    /// The value. Stops this node if it has gone bad.
    pub(crate) fn verified(&self) -> &T {
        verify(self.checksum == self.value.checksum());
        &self.value
    }

    pub(crate) fn into_verified(self) -> T {
        self.verified();
        self.value
    }

    pub(crate) fn edit(&mut self) -> Edit<'_, T> {
        self.verified();
        Edit(self)
    }

    /// Lets a test change the value and not its checksum, as faulty memory would.
    #[cfg(test)]
    pub(crate) fn damage(&mut self) -> &mut T {
        &mut self.value
    }
}

impl<T> Deref for Guarded<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: Checksummed> Deref for Edit<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.value
    }
}

impl<T: Checksummed> DerefMut for Edit<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0.value
    }
}

impl<T: Checksummed> Drop for Edit<'_, T> {
    fn drop(&mut self) {
        self.0.checksum = self.0.value.checksum();
    }
}

impl<T: Checksummed + Default> Default for Guarded<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T: Checksummed + Serialize> Serialize for Guarded<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.verified().serialize(serializer)
    }
}

impl<'de, T: Checksummed + Deserialize<'de>> Deserialize<'de> for Guarded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(Self::new)
    }
}
