//! Copies of KV blocks in host memory: this anchor's own, and those of streams that it stands by for.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use protocol::kv_transfer::{Block, BlockCopy};
use protocol::{BlockDigest, StreamId};

use super::RETENTION;

/// A stream's first blocks may arrive before this anchor's replica of the ledger has the stream. One
/// that the ledger does not show within this time has been erased.
const REPLICA_LAG: Duration = Duration::from_secs(2);

/// Where the bytes of the copies are. [`KvCache`](super::KvCache) decides which are kept.
pub trait BlockStore: Send {
    /// Keeps a block that it does not have. `parent` is the block before it in the text.
    fn put(&mut self, block: Block, parent: Option<BlockDigest>);

    /// A block that it has. As with any copy, the reader must check the checksum.
    fn get(&self, digest: &BlockDigest) -> BlockCopy;

    /// Forgets a block.
    fn remove(&mut self, digest: &BlockDigest);
}

/// The process's own memory.
impl BlockStore for HashMap<BlockDigest, BlockCopy> {
    fn put(&mut self, block: Block, _: Option<BlockDigest>) {
        self.insert(block.digest, block.copy);
    }

    fn get(&self, digest: &BlockDigest) -> BlockCopy {
        self[digest].clone()
    }

    fn remove(&mut self, digest: &BlockDigest) {
        HashMap::remove(self, digest);
    }
}

/// Each stream holds a prefix of its blocks, with no gaps, since a block is of no use without all
/// those before it. A copy lives as long as some stream holds it.
pub(super) struct HostCache {
    capacity: usize,
    store: Box<dyn BlockStore>,
    /// How many streams hold each copy.
    holders: HashMap<BlockDigest, u32>,
    prefixes: BTreeMap<StreamId, Prefix>,
}

struct Prefix {
    digests: Vec<BlockDigest>,
    used: Instant,
    /// Until then, it is kept although the ledger does not have its stream.
    awaited_until: Instant,
}

impl HostCache {
    pub(super) fn new(capacity: usize) -> Self {
        let store = Box::new(HashMap::new());
        Self { capacity, store, holders: HashMap::new(), prefixes: BTreeMap::new() }
    }

    /// Begins afresh in `store`, which has exactly the blocks of `prefixes`.
    pub(super) fn restore(
        &mut self,
        store: Box<dyn BlockStore>,
        prefixes: BTreeMap<StreamId, Vec<BlockDigest>>,
        now: Instant,
    ) {
        *self = Self { store, ..Self::new(self.capacity) };
        for (stream, digests) in prefixes {
            digests.iter().for_each(|&digest| *self.holders.entry(digest).or_default() += 1);
            self.prefixes.insert(stream, Prefix { digests, used: now, awaited_until: now });
        }
    }

    pub(super) fn blocks(&self) -> usize {
        self.holders.len()
    }

    pub(super) fn has(&self, digest: &BlockDigest) -> bool {
        self.holders.contains_key(digest)
    }

    pub(super) fn get(&self, digest: &BlockDigest) -> Option<BlockCopy> {
        self.has(digest).then(|| self.store.get(digest))
    }

    /// The blocks that a stream holds.
    pub(super) fn prefix(&self, stream: StreamId) -> &[BlockDigest] {
        self.prefixes.get(&stream).map_or(&[], |prefix| &prefix.digests)
    }

    /// Has a stream hold as many of its leading blocks as are here, and says how many it holds.
    pub(super) fn hold(
        &mut self,
        stream: StreamId,
        digests: &[BlockDigest],
        now: Instant,
    ) -> usize {
        // An id may be used again for another text. Each block's digest includes the blocks before it,
        // so comparing the last one compares the whole prefix.
        let held = self.prefix(stream);
        if held.iter().zip(digests).next_back().is_some_and(|(held, wanted)| held != wanted) {
            self.truncate(stream, 0);
        }
        let prefix = self.prefixes.entry(stream).or_insert_with(|| Prefix::new(now));
        prefix.used = now;
        for digest in digests.iter().skip(prefix.digests.len()) {
            let Some(holders) = self.holders.get_mut(digest) else { break };
            *holders += 1;
            prefix.digests.push(*digest);
        }
        prefix.digests.len()
    }

    /// Keeps a block if it is its stream's next, and room can be made for it.
    pub(super) fn store(&mut self, block: Block, now: Instant) {
        let Block { stream, index, digest, .. } = block;
        if index != self.prefix(stream).len() || !self.make_room(stream, &digest) {
            return;
        }
        if !self.has(&digest) {
            self.store.put(block, self.prefix(stream).last().copied());
        }
        *self.holders.entry(digest).or_default() += 1;
        let prefix = self.prefixes.entry(stream).or_insert_with(|| Prefix::new(now));
        prefix.digests.push(digest);
        prefix.used = now;
    }

    /// Evicts whole streams, least recently used first. Those that have ended stop growing and so go
    /// before any that runs. A running one that is evicted has its later blocks refused.
    fn make_room(&mut self, stream: StreamId, digest: &BlockDigest) -> bool {
        while self.blocks() >= self.capacity && !self.has(digest) {
            let others = self.prefixes.iter().filter(|&(&other, _)| other != stream);
            let Some((&oldest, _)) = others.min_by_key(|(_, prefix)| prefix.used) else {
                return false;
            };
            self.remove(oldest);
        }
        true
    }

    /// Drops a copy that has failed its check, and all that follow it.
    pub(super) fn discard(&mut self, digest: BlockDigest) {
        let place = |prefix: &Prefix| prefix.digests.iter().position(|&held| held == digest);
        let holders = self.prefixes.iter().filter_map(|(&id, it)| Some((id, place(it)?)));
        for (stream, index) in holders.collect::<Vec<_>>() {
            self.truncate(stream, index);
        }
    }

    pub(super) fn erase(&mut self, is_erased: impl Fn(StreamId) -> bool, now: Instant) {
        let mut gone = Vec::new();
        for (&stream, prefix) in &mut self.prefixes {
            let is_erased = is_erased(stream);
            if !is_erased {
                prefix.awaited_until = now;
            }
            if (is_erased && now >= prefix.awaited_until) || now > prefix.used + RETENTION {
                gone.push(stream);
            }
        }
        gone.into_iter().for_each(|stream| self.remove(stream));
    }

    fn remove(&mut self, stream: StreamId) {
        self.truncate(stream, 0);
        self.prefixes.remove(&stream);
    }

    fn truncate(&mut self, stream: StreamId, length: usize) {
        let Some(prefix) = self.prefixes.get_mut(&stream) else { return };
        for digest in prefix.digests.drain(length..) {
            let Entry::Occupied(mut holders) = self.holders.entry(digest) else {
                unreachable!("a copy outlives its holders");
            };
            *holders.get_mut() -= 1;
            if *holders.get() == 0 {
                holders.remove();
                self.store.remove(&digest);
            }
        }
    }
}

impl Prefix {
    fn new(now: Instant) -> Self {
        Self { digests: Vec::new(), used: now, awaited_until: now + REPLICA_LAG }
    }
}
