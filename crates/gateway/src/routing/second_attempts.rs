//! The numbers of a response that has no idempotency key, and is started again if its first cell is lost.
//!
//! That cell may return with the first attempt, and deleting a response must erase that too. So a response's
//! number says which cell that was. Its low 32 bits are a digest of the rest, plus one more than that cell's number.

use protocol::{CellId, digest};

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
