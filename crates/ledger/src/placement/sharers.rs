//! How much KV cache the running streams save by sharing prefixes, wherever they run.
//!
//! Streams share blocks only on one anchor, and any move can part them. But a chunk is never stored more
//! than once on each anchor. So if more streams use it than there are anchors, the surplus saves its room
//! under every placement. Admission counts only that saving, which no failover can take back.

use std::collections::BTreeMap;
use std::sync::Arc;

use protocol::StreamId;

/// One of [`protocol::BlockDigest::hints`]. It names a prefix that ends with a whole chunk.
pub(super) type Digest = u64;

/// Counts the streams that use each chunk, over the whole cluster.
#[derive(Default)]
pub(super) struct Sharers {
    prompts: BTreeMap<StreamId, Arc<[Digest]>>,
    users: BTreeMap<Digest, usize>,
    /// At index `n`, how many chunks have more than `n` users.
    with_more_than: Vec<u64>,
}

impl Sharers {
    pub(super) fn prompt(&self, stream: StreamId) -> Option<Arc<[Digest]>> {
        self.prompts.get(&stream).cloned()
    }

    /// Counts a stream, in place of any earlier one with its id.
    pub(super) fn add(&mut self, stream: StreamId, prompt: Arc<[Digest]>) {
        self.remove(stream);
        for &digest in &*prompt {
            let users = self.users.entry(digest).or_default();
            if *users == self.with_more_than.len() {
                self.with_more_than.push(0);
            }
            self.with_more_than[*users] += 1;
            *users += 1;
        }
        self.prompts.insert(stream, prompt);
    }

    pub(super) fn remove(&mut self, stream: StreamId) {
        for digest in &*self.prompts.remove(&stream).unwrap_or_default() {
            let users = self.users.get_mut(digest).expect("it was counted");
            *users -= 1;
            self.with_more_than[*users] -= 1;
            if *users == 0 {
                self.users.remove(digest);
            }
        }
    }

    /// How many chunks are saved, however the streams are spread over this many anchors.
    pub(super) fn saved_chunks(&self, anchors: usize) -> u64 {
        self.with_more_than.iter().skip(anchors).sum()
    }

    /// How many of a prompt's chunks at least this many streams use.
    pub(super) fn chunks_used_by(&self, prompt: &[Digest], streams: usize) -> u64 {
        let users = |digest| self.users.get(digest).copied().unwrap_or(0);
        prompt.iter().take_while(|digest| users(*digest) >= streams).count() as u64
    }
}
