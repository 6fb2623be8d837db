//! A quicker allocator for small blocks, in the processes that ask for it.
//!
//! An anchor makes and frees thousands of small blocks between two passes, while its model waits, and most
//! are freed on another thread than the one that made them. glibc takes a lock for that, and mimalloc does not.
//! Large blocks stay with the system's allocator, which [returns](crate::resident) them promptly.

pub(crate) use self::platform::Heap;

/// From now on this process takes its small blocks from mimalloc, if it would otherwise take them from glibc.
/// Call it once, before any other thread starts.
pub fn use_quick_allocator() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    Heap::use_mimalloc();
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
mod platform {
    use std::alloc::{GlobalAlloc, Layout, System};
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::Relaxed;

    use libmimalloc_sys::{
        mi_any_heap_contains, mi_collect, mi_free, mi_malloc_aligned, mi_option_allow_thp,
        mi_option_set, mi_zalloc_aligned,
    };

    const LARGEST_SMALL_BYTES: usize = 64 << 10;

    static IS_IN_USE: AtomicBool = AtomicBool::new(false);

    pub(crate) struct Heap;

    impl Heap {
        pub(super) fn use_mimalloc() {
            // One small block would keep a whole huge page from being returned. Now that mimalloc has
            // started, this option no longer affects the rest of the process.
            // SAFETY: it takes no pointer, and no thread is using mimalloc yet.
            unsafe { mi_option_set(mi_option_allow_thp, 0) };
            IS_IN_USE.store(true, Relaxed);
        }

        /// Returns to the system the pages that small blocks no longer use.
        pub(crate) fn trim() {
            if IS_IN_USE.load(Relaxed) {
                // SAFETY: it takes no pointer, and any thread may call it.
                unsafe { mi_collect(true) };
            }
        }
    }

    fn goes_to_mimalloc(bytes: usize) -> bool {
        bytes <= LARGEST_SMALL_BYTES && IS_IN_USE.load(Relaxed)
    }

    /// A block's size does not tell, since it may be older than the process's choice of allocator.
    fn came_from_mimalloc(block: *mut u8) -> bool {
        // SAFETY: it accepts any address, and does not read from it.
        IS_IN_USE.load(Relaxed) && unsafe { mi_any_heap_contains(block.cast()) }
    }

    // SAFETY: both allocators honour a layout, and each block is freed by the one that made it.
    unsafe impl GlobalAlloc for Heap {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            match goes_to_mimalloc(layout.size()) {
                true => unsafe { mi_malloc_aligned(layout.size(), layout.align()).cast() },
                false => unsafe { System.alloc(layout) },
            }
        }

        unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
            match goes_to_mimalloc(layout.size()) {
                true => unsafe { mi_zalloc_aligned(layout.size(), layout.align()).cast() },
                false => unsafe { System.alloc_zeroed(layout) },
            }
        }

        unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
            if !came_from_mimalloc(block) {
                return unsafe { System.realloc(block, layout, new_size) };
            }
            // SAFETY: the caller promises that the new size is valid for this alignment.
            unsafe {
                let moved = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
                    mi_free(block.cast());
                }
                moved
            }
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            match came_from_mimalloc(block) {
                true => unsafe { mi_free(block.cast()) },
                false => unsafe { System.dealloc(block, layout) },
            }
        }
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
mod platform {
    pub(crate) use std::alloc::System as Heap;
}
