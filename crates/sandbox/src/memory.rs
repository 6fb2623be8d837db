//! The system's allocator, with a count of the heap and a limit on it.
//!
//! Counting works alike on every operating system, and says exactly what each call kept, which an
//! operating system's limit cannot. Only worker processes count.

#![expect(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicIsize};

use crate::exit::Exit;

/// Roughly what the system's allocator adds to each block. Without it, many tiny blocks could take
/// several times the limit.
const BLOCK_OVERHEAD: isize = 24;

static IS_COUNTING: AtomicBool = AtomicBool::new(false);
static HEAP_BYTES: AtomicIsize = AtomicIsize::new(0);
static LIMIT: AtomicIsize = AtomicIsize::new(isize::MAX);

#[global_allocator]
static ALLOCATOR: Counting = Counting;

struct Counting;

/// In a worker process, how far the heap has grown since the first call. Elsewhere it is zero.
pub fn heap_bytes() -> isize {
    HEAP_BYTES.load(Relaxed)
}

/// Makes the process exit if its heap grows by more than `bytes` from now.
pub(crate) fn limit_growth(bytes: usize) {
    LIMIT.store(heap_bytes().saturating_add_unsigned(bytes), Relaxed);
    IS_COUNTING.store(true, Relaxed);
}

#[inline]
fn count(change: isize) {
    if IS_COUNTING.load(Relaxed)
        && HEAP_BYTES.fetch_add(change, Relaxed).saturating_add(change) > LIMIT.load(Relaxed)
    {
        // Stop counting first, since exiting may itself allocate.
        IS_COUNTING.store(false, Relaxed);
        Exit::OutOfMemory.now();
    }
}

fn block_bytes(layout: Layout) -> isize {
    BLOCK_OVERHEAD.saturating_add_unsigned(layout.size())
}

// SAFETY: every method passes its arguments to `System` unchanged, and none unwinds.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(block_bytes(layout));
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(block_bytes(layout));
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count(new_size.cast_signed() - layout.size().cast_signed());
        unsafe { System.realloc(block, layout, new_size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-block_bytes(layout));
        unsafe { System.dealloc(block, layout) }
    }
}
