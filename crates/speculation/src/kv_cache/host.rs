//! Copies of KV blocks in host memory: this anchor's own, and those of streams that it stands by for.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use protocol::kv_transfer::{Block, BlockCopy, Tail};
use protocol::{BlockDigest, StreamId};

use super::eviction::{RETENTION, remembered};

/// How long copies are kept for a stream that this anchor's ledger replica does not have. A
/// stream's first blocks may arrive before its entry does. If the entry has not come within this
/// time, the stream has been erased.
const REPLICA_LAG: Duration = Duration::from_secs(2);

/// Where the bytes of the copies are. [`KvCache`](super::KvCache) decides which are kept.
pub trait BlockStore: Send {
    /// Keeps a block that it does not have. `parent` is the block before it in the text.
    fn put(&mut self, block: Block, parent: Option<BlockDigest>);

    /// The copy of a block that the store has. As with any copy, the reader must check the
    /// checksum.
    fn get(&self, digest: &BlockDigest) -> BlockCopy;

    /// Forgets a block.
    fn remove(&mut self, digest: &BlockDigest);
}

/// A store in the process's own memory, which is lost in a crash.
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
    /// Each follows its stream's prefix. They are replaced too often to be worth writing to the store.
    tails: BTreeMap<StreamId, Tail>,
}

struct Prefix {
    digests: Vec<BlockDigest>,
    used: Instant,
    /// Until this time, the stream's copies are kept even if the ledger does not have the stream.
    awaited_until: Instant,
}

impl HostCache {
    pub(super) fn new(capacity: usize) -> Self {
        let store = Box::new(HashMap::new());
        let (holders, prefixes, tails) = Default::default();
        Self { capacity, store, holders, prefixes, tails }
    }

    /// Replaces the contents with `store`, which has exactly the blocks of `prefixes`.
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
        self.holders.len() + self.tails.len()
    }

    pub(super) fn streams(&self) -> impl Iterator<Item = StreamId> {
        self.prefixes.keys().copied()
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

    /// Makes a stream a holder of as many of its leading blocks as are already here. Returns how
    /// many it holds.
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

    /// Keeps a block, if it is the next one that its stream needs and room can be made for it.
    pub(super) fn store(&mut self, block: Block, now: Instant) {
        let Block { stream, index, digest, .. } = block;
        if self.tails.get(&stream).is_some_and(|tail| tail.block.index <= index) {
            self.tails.remove(&stream);
        }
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

    /// Keeps a tail in place of its stream's last one, if it follows the prefix and room can be made for it.
    pub(super) fn store_tail(&mut self, tail: Tail, now: Instant) {
        let Block { stream, index, digest, .. } = tail.block;
        self.tails.remove(&stream);
        if index == self.prefix(stream).len() && self.make_room(stream, &digest) {
            self.prefixes.entry(stream).or_insert_with(|| Prefix::new(now)).used = now;
            self.tails.insert(stream, tail);
        }
    }

    pub(super) fn take_tail(&mut self, stream: StreamId) -> Option<Tail> {
        self.tails.remove(&stream)
    }

    /// Makes room by evicting whole streams, least recently used first. Streams that have ended get
    /// no new blocks, so they go before any that is running. If a running stream is evicted, its
    /// later blocks are refused.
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
        self.forget_the_oldest();
    }

    fn forget_the_oldest(&mut self) {
        let lengths = self.prefixes.values().map(|prefix| prefix.digests.len());
        if remembered(lengths) < self.prefixes.len() {
            let mut streams: Vec<_> = self.streams().collect();
            streams.sort_by_cached_key(|stream| Reverse(self.prefixes[stream].used));
            let kept = remembered(streams.iter().map(|&stream| self.prefix(stream).len()));
            streams[kept..].iter().for_each(|&stream| self.remove(stream));
        }
    }

    fn remove(&mut self, stream: StreamId) {
        self.truncate(stream, 0);
        self.prefixes.remove(&stream);
    }

    fn truncate(&mut self, stream: StreamId, length: usize) {
        self.tails.remove(&stream);
        let Some(prefix) = self.prefixes.get_mut(&stream) else { return };
        for digest in prefix.digests.drain(length..) {
            let Entry::Occupied(mut holders) = self.holders.entry(digest) else {
                unreachable!("every block of a stream's prefix has a count of holders");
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
