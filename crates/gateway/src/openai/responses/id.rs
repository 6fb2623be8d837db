//! A response's id, and the stream that it stands for.

use std::fmt;

use protocol::{CallerId, StreamId};

use crate::upstream::{Upstream, stream_id};

/// What a caller knows a response by. It leads to the stream only together with that caller, so no
/// gateway has to remember whose it is: under any other API key it names a stream that never was.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ResponseId(u128);

impl ResponseId {
    /// The same for every repeat of an idempotency key, and otherwise new.
    pub(super) fn new(
        upstream: &Upstream,
        caller: CallerId,
        idempotency_key: Option<&[u8]>,
    ) -> Self {
        let keyed = |key| stream_id("draftmesh response name", caller.0, key);
        Self(idempotency_key.map_or_else(|| upstream.fresh_id(), keyed).0)
    }

    pub(super) fn parse(id: &str) -> Option<Self> {
        u128::from_str_radix(id.strip_prefix("resp_")?, 16).ok().map(Self)
    }

    pub(super) fn stream(self, caller: CallerId) -> StreamId {
        stream_id("draftmesh response stream", caller.0, &self.0.to_le_bytes())
    }

    /// The id of an output item, which holds this one so that a reference can be followed.
    pub(super) fn item_id(self, prefix: &str, index: usize) -> String {
        format!("{prefix}_{:032x}_{index}", self.0)
    }

    pub(super) fn of_item(id: &str) -> Option<Self> {
        u128::from_str_radix(id.split('_').nth(1)?, 16).ok().map(Self)
    }
}

impl fmt::Display for ResponseId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "resp_{:032x}", self.0)
    }
}
