//! The ids under which a request with no idempotency key is started again, if its first cell is lost.
//!
//! That cell may return with the first attempt, and deleting a response must erase that too. So a response's
//! number says which cell that was. Its low 32 bits are a digest of the rest, plus one more than that cell's number.

use protocol::{CallerId, CellId, StreamId, digest};

use super::{Location, StreamName};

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

/// The number of the first attempt at the response that has the same high 96 bits as `number`.
pub(crate) fn first_number(number: u128) -> u128 {
    let random = number >> u32::BITS;
    let check = u32::from_le_bytes(digest("draftmesh first attempt", &random));
    // Halving it leaves room to add a cell's number.
    random << u32::BITS | u128::from(check / 2)
}

pub(crate) fn second_number(first: u128, lost: CellId) -> u128 {
    first + 1 + u128::from(lost.0)
}

/// The cell of the first attempt, if `number` is that of a second.
pub(crate) fn first_cell(number: u128) -> Option<CellId> {
    number.checked_sub(first_number(number) + 1)?.try_into().ok().map(CellId)
}
