//! Memory for the lists of logits that threads sample from.

use std::collections::HashMap;
use std::sync::Mutex;
use std::thread::{self, ThreadId};

use model::Logits;

/// A list takes 8 bytes for each token of the vocabulary, which is too much to allocate for each
/// sample.
#[derive(Default)]
pub(crate) struct SpareLists(Mutex<HashMap<ThreadId, Logits>>);

impl SpareLists {
    /// Lends a thread the list that it had before, which may still be in its core's cache.
    pub(crate) fn lend<R>(&self, work: impl FnOnce(&mut Logits) -> R) -> R {
        let (lists, thread) = (|| self.0.lock().expect("no holder panics"), thread::current().id());
        let mut list = lists().remove(&thread).unwrap_or_default();
        let result = work(&mut list);
        lists().insert(thread, list);
        result
    }
}
