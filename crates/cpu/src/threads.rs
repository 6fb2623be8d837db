//! The threads that share a pass. Each output is computed whole by one of them, so their number
//! changes no result.

use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use rayon::{ThreadPool, ThreadPoolBuilder, Yield};

/// A step is cut into about this many jobs for each thread, so that the others can help a slow one.
const JOBS_PER_THREAD: usize = 64;

pub(crate) struct Threads {
    count: usize,
    /// Held for a whole pass. A lone thread needs no pool.
    pool: Option<Mutex<ThreadPool>>,
}

impl Threads {
    pub(crate) fn new(count: NonZero<u16>) -> Self {
        let count = count.get().into();
        let builder = ThreadPoolBuilder::new()
            .num_threads(count)
            .thread_name(|index| format!("model-{index}"));
        let pool = (count > 1).then(|| builder.build().expect("the model's threads can start"));
        Self { count, pool: pool.map(Mutex::new) }
    }

    pub(crate) fn count(&self) -> usize {
        self.count
    }

    /// Runs `work` with the threads awake. [`Self::for_each_chunk`] may be called only inside it.
    ///
    /// A pass has hundreds of short steps, so the other threads poll for jobs instead of sleeping.
    /// There is no barrier: a step ends when its jobs do, even if some thread has lost its core.
    pub(crate) fn run<R: Send>(&self, work: impl FnOnce() -> R + Send) -> R {
        let Some(pool) = &self.pool else { return work() };
        let (work, polling, is_done) =
            (Mutex::new(Some(work)), AtomicUsize::new(0), AtomicBool::new(false));
        let results = pool.lock().expect("no pass has failed").broadcast(|_| {
            // The last thread to arrive runs `work`, and the others poll. If it started sooner, a
            // thread could begin to poll in the middle of one of its jobs, and never finish that
            // job.
            if polling.fetch_add(1, Relaxed) + 1 < self.count {
                poll_while(|| !is_done.load(Relaxed));
                return None;
            }
            let work = work.lock().expect("one thread leads").take().expect("one thread leads");
            let result = catch_unwind(AssertUnwindSafe(work));
            is_done.store(true, Relaxed);
            Some(result)
        });
        let result = results.into_iter().flatten().next().expect("one thread leads");
        result.unwrap_or_else(|panic| resume_unwind(panic))
    }

    /// Calls `work` with the index and the items of each chunk.
    pub(crate) fn for_each_chunk<T: Send>(
        &self,
        items: &mut [T],
        size: usize,
        work: impl Fn(usize, &mut [T]) + Sync,
    ) {
        self.for_each_chunk_if(true, items, size, work);
    }

    /// Like `for_each_chunk`, but runs on this thread alone unless the work `is_large` enough to be
    /// worth sharing.
    pub(crate) fn for_each_chunk_if<T: Send>(
        &self,
        is_large: bool,
        items: &mut [T],
        size: usize,
        work: impl Fn(usize, &mut [T]) + Sync,
    ) {
        let chunks = items.len().div_ceil(size);
        let jobs = if is_large && self.count > 1 { self.count * JOBS_PER_THREAD } else { 1 };
        share(items, size, 0, chunks.div_ceil(jobs), &work);
    }
}

/// Halves `items` until a job has at most `most` chunks. The first chunk has the index `first`.
fn share<T: Send>(
    items: &mut [T],
    size: usize,
    first: usize,
    most: usize,
    work: &(impl Fn(usize, &mut [T]) + Sync),
) {
    let chunks = items.len().div_ceil(size);
    if chunks <= most {
        return (first..).zip(items.chunks_mut(size)).for_each(|(index, chunk)| work(index, chunk));
    }
    let (left, right) = items.split_at_mut(chunks / 2 * size);
    join(
        || share(left, size, first, most, work),
        || share(right, size, first + chunks / 2, most, work),
    );
}

/// Like [`rayon::join`], but this thread stays awake while it waits for another to finish `right`.
/// Waking a thread takes longer than most jobs do, above all in a virtual machine.
fn join(left: impl FnOnce() + Send, right: impl FnOnce() + Send) {
    let is_running = AtomicBool::new(false);
    rayon::join(
        || {
            left();
            poll_while(|| is_running.load(Relaxed));
        },
        || {
            is_running.store(true, Relaxed);
            let result = catch_unwind(AssertUnwindSafe(right));
            is_running.store(false, Relaxed);
            result.unwrap_or_else(|panic| resume_unwind(panic));
        },
    );
}

/// Runs any jobs that are waiting, for as long as `condition` holds.
fn poll_while(condition: impl Fn() -> bool) {
    while condition() {
        if rayon::yield_now() == Some(Yield::Idle) {
            std::thread::yield_now();
        }
    }
}
