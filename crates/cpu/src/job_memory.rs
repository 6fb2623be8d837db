//! Memory for the temporary values of a job.
//!
//! A pass has tens of thousands of jobs. The system's allocator would take a lock for most of their
//! buffers, which the threads of an anchor share, and a thread that finds it taken goes to sleep.

use std::cell::RefCell;

use bumpalo::Bump;

thread_local! {
    /// There are several only if calls have been nested.
    static MEMORY: RefCell<Vec<Bump>> = RefCell::default();
}

/// Lends `job` a bump allocator of this thread's, and frees all that it has allocated when it returns.
pub(crate) fn lend<R>(job: impl FnOnce(&Bump) -> R) -> R {
    let mut memory = MEMORY.with_borrow_mut(Vec::pop).unwrap_or_default();
    let result = job(&memory);
    memory.reset();
    MEMORY.with_borrow_mut(|spare| spare.push(memory));
    result
}
