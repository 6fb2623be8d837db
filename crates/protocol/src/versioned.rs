//! Lets the ledger's state grow while an older ledger version is still in force.
//!
//! Until every anchor has been upgraded, a snapshot must have the bytes that the earlier release gives it.
//! A field that a version adds is therefore wrapped in [`Since`]. That serves only for snapshots: a
//! command or a message grows by a new variant.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The oldest ledger version under which this release serves, beside anchors that have not been upgraded.
pub const OLDEST_SERVED_VERSION: u32 = 22;

/// Under this version every field is encoded.
pub(crate) const NEWEST: u32 = u32::MAX;

thread_local! {
    /// serde gives a field no context, so the version of the snapshot in hand is kept here.
    static ENCODING: Cell<u32> = const { Cell::new(NEWEST) };
}

/// Encodes or decodes a state in the form that `version` gives it.
pub fn encoded_as<T>(version: u32, work: impl FnOnce() -> T) -> T {
    let outer = ENCODING.replace(version);
    let result = work();
    ENCODING.set(outer);
    result
}

/// A field that snapshots hold from version `FIRST` on. It must keep its default until that version is in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Since<const FIRST: u32, T>(pub T);

impl<const FIRST: u32, T> Deref for Since<FIRST, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<const FIRST: u32, T> DerefMut for Since<FIRST, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<const FIRST: u32, T: Serialize> Serialize for Since<FIRST, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // A unit takes no bytes.
        if ENCODING.get() < FIRST {
            serializer.serialize_unit()
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de, const FIRST: u32, T: Deserialize<'de> + Default> Deserialize<'de> for Since<FIRST, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if ENCODING.get() < FIRST {
            Ok(Self::default())
        } else {
            T::deserialize(deserializer).map(Self)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::integrity::checksum;
    use crate::{decode, encode};

    type Grown = (u8, Since<21, u8>, u8);

    #[test]
    fn a_field_is_encoded_only_from_the_version_that_added_it() {
        let grown: Grown = (1, Since(2), 3);
        for (version, bytes, kept) in [(20, &[1, 3][..], 0), (21, &[1, 2, 3], 2)] {
            assert_eq!(encoded_as(version, || encode(&grown)), bytes);
            let read: Grown = encoded_as(version, || decode(bytes)).unwrap();
            assert_eq!(read, (1, Since(kept), 3));
            assert_eq!(encoded_as(version, || checksum(&grown)), checksum(&grown));
        }
    }
}
