//! Lets two micro-batches of a pass run at the same time, each on half of the threads.
//!
//! Attention waits for memory, and products wait for arithmetic. Only one micro-batch at a time has the KV
//! cache, so the other one multiplies meanwhile, as in NanoFlow.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use cpu::{KvCache, Threads};

/// What the micro-batches of one pass share.
pub(super) struct Pipeline<'a> {
    cache: Mutex<&'a mut KvCache>,
    /// For each micro-batch, how many layers' keys and values it has stored.
    stored_layers: Vec<AtomicUsize>,
    cancelled: &'a AtomicBool,
    /// Whether a micro-batch has been cancelled or has panicked. The others must not wait for it.
    has_stopped: AtomicBool,
}

/// One micro-batch's place in a [`Pipeline`].
pub(super) struct Stage<'p, 'a> {
    pipeline: &'p Pipeline<'a>,
    index: usize,
}

impl<'a> Pipeline<'a> {
    pub(super) fn new(cache: &'a mut KvCache, parts: usize, cancelled: &'a AtomicBool) -> Self {
        let stored_layers = (0..parts).map(|_| 0.into()).collect();
        Self { cache: cache.into(), stored_layers, cancelled, has_stopped: false.into() }
    }

    pub(super) fn has_stopped(&self) -> bool {
        self.has_stopped.load(Relaxed)
    }

    /// The micro-batches must begin in their order.
    pub(super) fn stage(&self, index: usize) -> Stage<'_, 'a> {
        Stage { pipeline: self, index }
    }
}

impl Stage<'_, '_> {
    /// Waits for the cache, and calls `work` to store a layer's keys and values and to attend. Returns
    /// false instead if the pass was cancelled after the first layer, or if another micro-batch panicked.
    pub(super) fn with_cache(
        &self,
        threads: Threads,
        layer: usize,
        work: impl FnOnce(&mut KvCache),
    ) -> bool {
        let Pipeline { cache, stored_layers, cancelled, has_stopped } = self.pipeline;
        let cache = threads.help_until(|| {
            if has_stopped.load(Relaxed) || layer > 0 && cancelled.load(Relaxed) {
                return Some(None);
            }
            // A sequence may have begun in an earlier micro-batch.
            let is_ready =
                stored_layers[..self.index].last().is_none_or(|it| it.load(Relaxed) > layer);
            is_ready.then(|| cache.try_lock().ok()).flatten().map(Some)
        });
        let Some(mut cache) = cache else {
            has_stopped.store(true, Relaxed);
            return false;
        };
        work(&mut cache);
        stored_layers[self.index].store(layer + 1, Relaxed);
        true
    }
}

impl Drop for Stage<'_, '_> {
    fn drop(&mut self) {
        self.pipeline.has_stopped.fetch_or(std::thread::panicking(), Relaxed);
    }
}
