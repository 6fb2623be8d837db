//! A response's id, and the stream that it stands for.

use std::fmt;

use protocol::{CallerId, StreamId};

use crate::upstream::{Upstream, stream_id};

/// The id by which a caller knows a response. The stream's id is derived from this and the caller
/// together, so no gateway has to remember who owns a response: with any other API key, the id
/// leads to a stream that does not exist.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ResponseId(u128);

impl ResponseId {
    /// Makes a response's id. It is the same for every repeat of an idempotency key, and otherwise
    /// new.
    pub(super) fn new(
        upstream: &Upstream,
        caller: CallerId,
        idempotency_key: Option<&[u8]>,
    ) -> Self {
        idempotency_key.map_or_else(|| Self(upstream.fresh_id().0), |key| Self::keyed(caller, key))
    }

    pub(super) fn keyed(caller: CallerId, idempotency_key: &[u8]) -> Self {
        Self(stream_id("draftmesh response name", caller.0, idempotency_key).0)
    }

    pub(super) fn parse(id: &str) -> Option<Self> {
        u128::from_str_radix(id.strip_prefix("resp_")?, 16).ok().map(Self)
    }

    pub(super) fn stream(self, caller: CallerId) -> StreamId {
        stream_id("draftmesh response stream", caller.0, &self.0.to_le_bytes())
    }

    /// The id of one of the response's output items. It contains the response's id, so that a later
    /// request that refers to the item can find the response.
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
