//! The program's allocator, with a count of the heap and limits on it.
//!
//! Counting works alike on every operating system, and says exactly what each call kept, which an
//! operating system's limit cannot. Only worker processes count.
//!
//! A call's own limit ends the process. Below that limit, the heap grows only as far as the parent
//! has granted, which is how a pool keeps all its workers within one [budget](crate::budget).
//!
//! Allocations are also counted as a measure of a call's *work*. Unlike its time, that is the same in
//! every run of one program, on any machine.

#![expect(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout};
use std::io::Write;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicU64};

use crate::call_checks::stop;
use crate::frame::{self, tag};
use crate::small_blocks::Heap;
use crate::system::Parent;

/// Roughly what the system's allocator adds to each block. Without it, many tiny blocks could take
/// several times the limit.
const BLOCK_OVERHEAD: isize = 24;
/// A new worker's heap may grow this far without asking, and it asks for at least this much more.
pub(crate) const GRANT_BYTES: usize = 128 << 10;
/// An allocation is one unit of work, and one more for each time that it holds this many bytes.
const BYTES_PER_WORK: u64 = 64;

static IS_COUNTING: AtomicBool = AtomicBool::new(false);
static HEAP_BYTES: AtomicIsize = AtomicIsize::new(0);
/// The heap size at which the running call is stopped. It is `isize::MAX` only between calls.
static LIMIT: AtomicIsize = AtomicIsize::new(isize::MAX);
/// Setting a service up needs no grant.
static GRANTED: AtomicIsize = AtomicIsize::new(isize::MAX);
/// The work that the running call may still do.
static WORK_LEFT: AtomicU64 = AtomicU64::new(u64::MAX);

#[global_allocator]
static ALLOCATOR: Counting = Counting;

struct Counting;

/// In a worker process, how far the heap has grown since the service was set up. Elsewhere it is
/// zero.
pub fn heap_bytes() -> isize {
    HEAP_BYTES.load(Relaxed)
}

/// Counts from zero, now that the service has been set up.
pub(crate) fn start_counting() {
    HEAP_BYTES.store(0, Relaxed);
    GRANTED.store(GRANT_BYTES.cast_signed(), Relaxed);
}

/// Runs `call`, and ends the process if the heap grows by more than `bytes` meanwhile, or if it does
/// more than this much `work`. Also returns the work that it did.
pub(crate) fn within<T>(bytes: usize, work: u64, call: impl FnOnce() -> T) -> (T, u64) {
    IS_COUNTING.store(true, Relaxed);
    LIMIT.store(heap_bytes().saturating_add_unsigned(bytes).min(isize::MAX - 1), Relaxed);
    WORK_LEFT.store(work, Relaxed);
    let result = call();
    LIMIT.store(isize::MAX, Relaxed);
    (result, work - WORK_LEFT.swap(u64::MAX, Relaxed))
}

#[inline]
fn count(change: isize) {
    if IS_COUNTING.load(Relaxed) {
        let heap = HEAP_BYTES.fetch_add(change, Relaxed).saturating_add(change);
        let limit = LIMIT.load(Relaxed);
        if heap > limit {
            stop(tag::OUT_OF_MEMORY);
        } else if heap > GRANTED.load(Relaxed) && limit != isize::MAX {
            let wanted = heap.saturating_add_unsigned(GRANT_BYTES.max(heap.unsigned_abs() / 8));
            ask_for(wanted.abs_diff(GRANTED.swap(wanted, Relaxed)));
        }
        if change > 0 {
            // Only the thread that runs a call allocates meanwhile, so no update is lost.
            let work = 1 + change as u64 / BYTES_PER_WORK;
            let left = WORK_LEFT.load(Relaxed).checked_sub(work);
            WORK_LEFT.store(left.unwrap_or_else(|| stop(tag::OUT_OF_WORK)), Relaxed);
        }
    }
}

/// Waits until the parent grants this much more memory. This must not allocate.
#[cold]
pub(crate) fn ask_for(bytes: usize) {
    let mut message = [tag::NEEDS_MEMORY; 9];
    message[1..].copy_from_slice(&(bytes as u64).to_le_bytes());
    if Parent.write_all(&message).and_then(|()| frame::read_bytes::<1>(&mut Parent)).is_err() {
        stop(tag::CANNOT_CONTINUE);
    }
}

/// What a block of this size counts for.
pub(crate) fn block_bytes(size: usize) -> isize {
    BLOCK_OVERHEAD.saturating_add_unsigned(size)
}

// SAFETY: every method passes its arguments to `Heap` unchanged, and none unwinds.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(block_bytes(layout.size()));
        unsafe { Heap.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(block_bytes(layout.size()));
        unsafe { Heap.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count(new_size.cast_signed() - layout.size().cast_signed());
        unsafe { Heap.realloc(block, layout, new_size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-block_bytes(layout.size()));
        unsafe { Heap.dealloc(block, layout) }
    }
}
