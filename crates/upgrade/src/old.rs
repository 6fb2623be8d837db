//! The stored types of disk formats 5 and 9, and the rules by which their logs are replayed.
//!
//! Everything here is frozen. It uses no type from another crate of the workspace, so that no later
//! change can alter how an old folder is read. The encoding is postcard's, in which only the order of
//! fields and variants counts. A field that does not affect what is inherited is a [`Skip`].
//!
//! `state` has format 9's layout, and the rules that both formats share. `format5` and `format9` each
//! add their commands, and the rules that are theirs alone.

pub(crate) mod expiring;
pub(crate) mod folder;
mod format5;
mod format9;
pub(crate) mod keys;
mod liveness;
mod readers;
pub(crate) mod records;
mod settings;
pub(crate) mod state;

use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};

pub(crate) type AccountId = u64;
pub(crate) type AnchorId = u32;
pub(crate) type CallerId = u64;
pub(crate) type ChatId = u64;
pub(crate) type Epoch = u32;
pub(crate) type Fingerprint = [u8; 16];
pub(crate) type GatewayId = u64;
pub(crate) type ReaderId = u64;
pub(crate) type StreamId = u128;
pub(crate) type Token = u32;

/// A value that is decoded only to get past it.
#[derive(Clone)]
pub(crate) struct Skip<T>(PhantomData<T>);

impl<T> Default for Skip<T> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Skip<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(|_| Self::default())
    }
}

/// The index of a variant, in an enum whose variants hold nothing.
pub(crate) type Variant = u32;

/// `None` unless `bytes` are exactly one `T`.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    rest.is_empty().then_some(value)
}

/// The ids of a completion's choices differ only in the bits from here up.
const CHOICE_SHIFT: u32 = 124;

/// Every id that a choice of this stream's completion could have, beginning with its own.
pub(crate) fn choices(stream: StreamId) -> impl Iterator<Item = StreamId> {
    (0..16).map(move |index| stream ^ (index << CHOICE_SHIFT))
}

/// An id that is the same for all the choices of one completion.
pub(crate) fn completion(stream: StreamId) -> StreamId {
    stream & ((1 << CHOICE_SHIFT) - 1)
}
