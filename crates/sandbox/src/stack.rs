//! Charges a worker on Unix for its stack, which deep recursion can grow by megabytes.
//!
//! Most of the stack is made inaccessible. When a call reaches that part, the handler of the fault
//! asks the parent for more memory, opens another piece, and lets the call go on.

#![expect(unsafe_code, reason = "protecting memory has no safe interface")]

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::memory;

/// A multiple of every system's page size.
const PIECE_BYTES: usize = 64 << 10;
/// The pieces at the stack's far end are left alone, since where it ends is known only roughly.
const MARGIN_BYTES: usize = 8 * PIECE_BYTES;

/// The addresses at which the inaccessible part begins and ends. The stack grows down into it.
static BOTTOM: AtomicUsize = AtomicUsize::new(0);
static TOP: AtomicUsize = AtomicUsize::new(0);

/// Closes this thread's stack, all but a piece or two. The thread must have a stack of
/// `stack_bytes`, and have used less than [`MARGIN_BYTES`] of it.
pub(crate) fn protect(stack_bytes: usize) -> io::Result<()> {
    let local = 0_u8;
    let here = (&raw const local).addr() / PIECE_BYTES * PIECE_BYTES;
    let (bottom, top) = (here + MARGIN_BYTES - stack_bytes, here - PIECE_BYTES);
    BOTTOM.store(bottom, Relaxed);
    TOP.store(top, Relaxed);
    // SAFETY: the range is in this thread's stack, below every frame that is in use.
    crate::system::check(unsafe { libc::mprotect(bottom as _, top - bottom, libc::PROT_NONE) })
}

/// Opens the next piece, or returns false if the stack is used up. A fault that has another cause
/// comes back until it is. A signal handler may call this.
pub(crate) fn grow() -> bool {
    // The last piece stays closed, so that no overflow gets past it.
    if TOP.load(Relaxed) <= BOTTOM.load(Relaxed) + PIECE_BYTES {
        return false;
    }
    memory::ask_for(PIECE_BYTES);
    let piece = TOP.fetch_sub(PIECE_BYTES, Relaxed) - PIECE_BYTES;
    // SAFETY: this only gives back access that `protect` took away.
    unsafe { libc::mprotect(piece as _, PIECE_BYTES, libc::PROT_READ | libc::PROT_WRITE) == 0 }
}
