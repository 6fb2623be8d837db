//! The threads that share a pass. Each output is computed whole by one of them, so their number
//! changes no result.

use std::num::NonZero;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// A step is cut into this many jobs for each thread, so that the others can help a slow one.
const JOBS_PER_THREAD: usize = 8;

pub(crate) struct Threads(Option<ThreadPool>);

impl Threads {
    pub(crate) fn new(count: NonZero<u16>) -> Self {
        let builder = ThreadPoolBuilder::new()
            .num_threads(count.get().into())
            .thread_name(|index| format!("model-{index}"));
        Self((count.get() > 1).then(|| builder.build().expect("the model's threads can start")))
    }

    /// Runs `work`, in which alone [`Self::for_each_chunk`] may be called. A pass has hundreds of
    /// short steps, so between them the threads spin instead of sleeping.
    pub(crate) fn run<R: Send>(&self, work: impl FnOnce() -> R + Send) -> R {
        match &self.0 {
            Some(pool) => pool.install(|| spindle::with_lock(pool.current_num_threads(), work)),
            None => work(),
        }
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

    /// The same, but on this thread alone unless the work `is_large` enough to be worth sharing.
    pub(crate) fn for_each_chunk_if<T: Send>(
        &self,
        is_large: bool,
        items: &mut [T],
        size: usize,
        work: impl Fn(usize, &mut [T]) + Sync,
    ) {
        let work = |(index, chunk): (usize, &mut [T])| work(index, chunk);
        match &self.0 {
            Some(pool) if is_large && items.len() > size => {
                let jobs = pool.current_num_threads() * JOBS_PER_THREAD;
                spindle::for_each(jobs, items.par_chunks_mut(size).enumerate(), work);
            }
            _ => items.chunks_mut(size).enumerate().for_each(work),
        }
    }
}
