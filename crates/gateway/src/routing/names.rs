//! How a request names its stream, and what the name says of the stream's cell.

use protocol::{CallerId, CellId, StreamId};

use super::second_attempts::second_number;

/// An idempotency key that begins with this, a cell's number and a hyphen belongs to that cell.
const KEY_PREFIX: &str = "draftmesh-cell-";

#[derive(Clone, Copy)]
pub(crate) struct StreamName {
    pub(crate) id: StreamId,
    pub(crate) location: Location,
    /// The id that the same idempotency key has on the other APIs. Only one of the two may have a stream.
    pub(crate) twin: Option<StreamId>,
    /// For a request with no idempotency key, what to start again under if its first cell is lost.
    pub(crate) spare: Option<Spare>,
}

/// How a stream's cell is found. A cluster on its own ignores this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Location {
    /// The id is new and random, so any cell may start the stream.
    Any,
    /// The directory has a claim for it, if it exists.
    Claimed,
    /// No other cell may have it, so it needs no claim.
    Cell(CellId),
}

impl StreamName {
    /// The stream of a caller's idempotency key. Another caller who uses the same key gets another.
    pub(crate) fn keyed(caller: CallerId, key: &[u8]) -> Self {
        let twin = Self::of_response(caller, response_number(caller, key), Location::Claimed).id;
        let id = stream_id("draftmesh keyed stream", caller.0, key);
        Self { id, location: Location::of_key(key), twin: Some(twin), spare: None }
    }

    /// The stream of a request with no idempotency key. Both ids must be new.
    pub(crate) fn unkeyed(id: StreamId, spare: StreamId) -> Self {
        Self { id, location: Location::Any, twin: None, spare: Some(Spare::Stream(spare)) }
    }

    /// The stream of the caller's response that has this number.
    pub(crate) fn of_response(caller: CallerId, number: u128, location: Location) -> Self {
        let id = stream_id("draftmesh response stream", caller.0, &number.to_le_bytes());
        Self { id, location, twin: None, spare: None }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Spare {
    /// A second random id.
    Stream(StreamId),
    /// The caller of a response, and the number of its first attempt.
    Response(CallerId, u128),
}

impl Spare {
    /// The id of the attempt that follows one in the cell `lost`.
    pub(super) fn after(self, lost: CellId) -> StreamId {
        match self {
            Self::Stream(id) => id,
            Self::Response(caller, first) => {
                StreamName::of_response(caller, second_number(first, lost), Location::Any).id
            }
        }
    }
}

/// The number of the response that an idempotency key names.
pub(crate) fn response_number(caller: CallerId, key: &[u8]) -> u128 {
    stream_id("draftmesh response name", caller.0, key).0
}

impl Location {
    pub(crate) fn of_key(key: &[u8]) -> Self {
        let cell = || {
            let (number, _) =
                str::from_utf8(key).ok()?.strip_prefix(KEY_PREFIX)?.split_once('-')?;
            number.parse().ok().map(CellId)
        };
        cell().map_or(Self::Claimed, Self::Cell)
    }
}

/// What the idempotency keys that belong to a cell begin with.
pub(crate) fn key_prefix(cell: CellId) -> String {
    format!("{KEY_PREFIX}{}-", cell.0)
}

/// Derives a stream id by a one-way hash. The id cannot be computed without `scope` and `name`, and
/// does not reveal them.
fn stream_id(kind: &str, scope: u64, name: &[u8]) -> StreamId {
    let mut hasher = blake3::Hasher::new_derive_key(kind);
    let mut id = [0; 16];
    hasher.update(&scope.to_le_bytes()).update(name).finalize_xof().fill(&mut id);
    StreamId(u128::from_le_bytes(id))
}
