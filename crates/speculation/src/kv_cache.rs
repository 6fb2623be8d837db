//! The KV cache: a pool of blocks that streams share, with prefix caching.
//!
//! A stream is admitted with a block table for all that it may come to need, so none is ever
//! preempted. Full blocks are named by a [`BlockDigest`]. A new table shares every named block that
//! its text begins with, even one that is still being computed. The table of a stream that has left
//! is retained until its blocks are needed, it expires, or the stream is erased. A block lives as
//! long as some table holds it, so erasing a stream erases exactly the blocks that only it used.
//!
//! Blocks are also [offloaded](Offload) to host memory, from which the [`Mirror`] copies them to
//! other anchors. If they are long, it also copies each stream's [tail](tails).

mod eviction;
mod host;
mod mirror;
mod offload;
mod pool;
mod tails;
#[cfg(test)]
mod tests;
mod work;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Instant;

use model::{BlockId, Fingerprint, Token};
use protocol::integrity::{Checked, verify};
use protocol::kv_transfer::Tail;
use protocol::{BlockDigest, CacheScope, StreamId};
use serde::Serialize;

pub use self::host::BlockStore;
use self::host::HostCache;
pub use self::mirror::Mirror;
pub use self::offload::{CopiedTokens, Offload, Offloaded};
use self::pool::{BlockPool, State};
pub use self::work::CacheWork;

/// The id of one block table. A stream gets a new one each time that it is admitted, and later ids
/// are greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) struct TableId(u64);

/// A stream that asks for a table.
#[derive(Clone, Copy)]
pub(crate) struct Admission<'a> {
    pub(crate) stream: StreamId,
    pub(crate) scope: CacheScope,
    /// Its prompt, and any reply so far.
    pub(crate) text: &'a [Token],
    /// The most tokens that it can come to hold.
    pub(crate) reservation: usize,
}

/// Decides what each of the model's blocks holds.
pub struct KvCache {
    block_tokens: usize,
    root: BlockDigest,
    pool: BlockPool,
    host: HostCache,
    running: BTreeMap<TableId, Table>,
    by_stream: BTreeMap<StreamId, TableId>,
    /// Least recently used first.
    retained: VecDeque<Retained>,
    admissions: u64,
    ended: Vec<TableId>,
    /// Tails that the [`Mirror`] has yet to send. The owner keeps none.
    exported_tails: Vec<Tail>,
}

struct Table {
    stream: StreamId,
    scope: CacheScope,
    blocks: Checked<Vec<BlockId>>,
    /// The digest of each full block of the text, except one that holds the text's last token.
    digests: Vec<BlockDigest>,
    /// This many leading blocks are registered in the pool under their digests, so other tables can
    /// share them. The rest belong to this table alone.
    named: usize,
    /// The tokens that the model holds.
    cached: Checked<usize>,
    /// This many leading blocks have gone to host memory.
    exported: usize,
    /// The digest of all the cached tokens, if they end in a tail.
    tail: Option<BlockDigest>,
    /// A tail of its text, from the anchor that had the stream before.
    inherited_tail: Option<Tail>,
}

/// Which of its missing blocks a table claims.
#[derive(Clone, Copy, PartialEq)]
enum Claim {
    All,
    /// Only the next ones that can be imported. A stream may import long before it may compute, and
    /// others that share its prefix must not wait for that.
    Copies,
}

/// The full blocks of a stream that has left.
struct Retained {
    stream: StreamId,
    blocks: Vec<BlockId>,
    since: Instant,
}

impl KvCache {
    /// An empty cache of `cache_tokens`, for the model that has this fingerprint and size of block.
    pub fn new(model: Fingerprint, block_tokens: usize, cache_tokens: usize) -> Self {
        Self {
            block_tokens,
            root: BlockDigest::root(model),
            pool: BlockPool::new(cache_tokens / block_tokens),
            host: HostCache::new(0),
            running: BTreeMap::new(),
            by_stream: BTreeMap::new(),
            retained: VecDeque::new(),
            admissions: 0,
            ended: Vec::new(),
            exported_tails: Vec::new(),
        }
    }

    /// The same cache, with room for copies of `tokens` in host memory.
    pub fn with_host_memory(self, tokens: usize) -> Self {
        Self { host: HostCache::new(tokens / self.block_tokens), ..self }
    }

    /// Keeps host memory's copies in `store` from now on. `prefixes` lists the blocks that an
    /// earlier run left in it.
    pub fn restore_host_memory(
        &mut self,
        store: Box<dyn BlockStore>,
        prefixes: BTreeMap<StreamId, Vec<BlockDigest>>,
        now: Instant,
    ) {
        self.host.restore(store, prefixes, now);
    }

    /// The most tokens that it can hold.
    pub fn capacity(&self) -> usize {
        self.pool.capacity() * self.block_tokens
    }

    /// Whether a stream with this reservation would not fit even alone.
    pub(crate) fn is_too_small(&self, reservation: usize) -> bool {
        reservation.div_ceil(self.block_tokens) > self.pool.capacity()
    }

    /// Gives a stream its table, if there is room.
    pub(crate) fn admit(&mut self, admission: Admission) -> Option<TableId> {
        let Admission { stream, scope, text, reservation } = admission;
        let (blocks, digests, named, cached, exported, tail, inherited_tail) = Default::default();
        let mut table =
            Table { stream, scope, blocks, digests, named, cached, exported, tail, inherited_tail };
        table.digest(text, self.root, self.block_tokens);
        let mut blocks: Vec<_> =
            table.digests.iter().map_while(|digest| self.pool.find(digest)).collect();
        let length = reservation.div_ceil(self.block_tokens);
        if !self.pool.has_room(&blocks, length - blocks.len()) {
            return None;
        }
        blocks.iter().for_each(|&block| self.pool.acquire(block));
        table.named = blocks.len();
        self.admissions += 1;
        let id = TableId(self.admissions);
        while blocks.len() < length {
            blocks.push(self.allocate());
        }
        table.blocks = Checked::new(blocks);
        for index in table.named..table.digests.len() {
            self.pool.name(table.blocks[index], table.digests[index]);
        }
        table.named = table.digests.len();
        self.inherit_tail(&mut table, text);
        self.running.insert(id, table);
        self.by_stream.insert(stream, id);
        Some(id)
    }

    /// The position from which a stream's prefill continues, after any blocks that other streams
    /// have computed for it. `None` while its next block is being computed by another stream, or is
    /// about to be imported. Ask before planning each pass.
    pub(crate) fn resume(&mut self, id: TableId) -> Option<usize> {
        let may_compute = self.claim(id, Claim::All) && !self.can_import(&self.running[&id]);
        may_compute.then(|| *self.running[&id].cached.verified())
    }

    /// Claims blocks that this table still needs, so that only its stream fills them. Returns false
    /// if another table has claimed them.
    fn claim(&mut self, id: TableId, claim: Claim) -> bool {
        let table = self.running.get_mut(&id).expect("the stream is admitted");
        for index in table.cached.verified() / self.block_tokens..table.named {
            match self.pool.state(table.blocks[index]) {
                State::Computed => table.cached = Checked::new((index + 1) * self.block_tokens),
                State::Claimed(writer) if writer != id => return false,
                _ if claim == Claim::Copies && !self.host.has(&table.digests[index]) => break,
                _ => self.pool.set_state(table.blocks[index], State::Claimed(id)),
            }
        }
        true
    }

    fn table(&self, stream: StreamId) -> Option<&Table> {
        self.running.get(self.by_stream.get(&stream)?)
    }

    /// The table must confirm its stream, so that an id that has gone bad leads to no other text.
    pub(crate) fn blocks(&self, id: TableId, stream: StreamId) -> &[BlockId] {
        let table = &self.running[&id];
        verify(table.stream == stream);
        table.blocks.verified()
    }

    /// A pass has ended, and the model holds the first `cached` tokens of the stream's `text`.
    pub(crate) fn grew(&mut self, id: TableId, text: &[Token], cached: usize) {
        let table = self.running.get_mut(&id).expect("the stream is admitted");
        table.digest(text, self.root, self.block_tokens);
        table.fill(cached, self.block_tokens, &mut self.pool);
        let in_last_block = cached.saturating_sub(table.digests.len() * self.block_tokens);
        table.tail = table.digest_of_tail(text, in_last_block, self.root, self.block_tokens);
        table.inherited_tail.take_if(|_| in_last_block > 0);
        while table.named < cached / self.block_tokens {
            let (block, digest) = (table.blocks[table.named], table.digests[table.named]);
            match self.pool.find(&digest) {
                None => self.pool.name(block, digest),
                // Another stream has already computed a block with the same text. Share that one,
                // and free this.
                Some(twin) if self.pool.state(twin) == State::Computed => {
                    self.pool.acquire(twin);
                    self.pool.release(block);
                    table.blocks.edit(|blocks| blocks[table.named] = twin);
                }
                Some(_) => break,
            }
            table.named += 1;
        }
    }

    /// A stream has finished or left. The blocks that it filled are retained.
    pub(crate) fn release(&mut self, id: TableId, now: Instant) {
        let table = self.running.remove(&id).expect("the stream is admitted");
        self.by_stream.remove(&table.stream);
        let full = table.named.min(table.cached.verified() / self.block_tokens);
        let blocks = table.blocks.verified()[..full].to_vec();
        blocks.iter().for_each(|&block| self.pool.retain(block));
        for &block in table.blocks.iter().rev() {
            if self.pool.state(block) == State::Claimed(id) {
                self.pool.set_state(block, State::Unclaimed);
            }
            self.pool.release(block);
        }
        self.retained.push_back(Retained { stream: table.stream, blocks, since: now });
        self.ended.push(id);
    }

    /// What the model's thread must do before its next pass.
    pub fn take_work(&mut self) -> CacheWork {
        CacheWork { free: self.pool.take_freed(), ended: std::mem::take(&mut self.ended) }
    }

    /// The tokens that have a copy in host memory.
    pub fn host_tokens(&self) -> usize {
        self.host.blocks() * self.block_tokens
    }

    /// How many tokens are in the full blocks that end within `part` of a stream's text, and that have
    /// no copy in host memory.
    pub(crate) fn unmirrored_tokens(&self, stream: StreamId, part: Range<usize>) -> usize {
        let blocks = |tokens: usize| tokens.saturating_sub(1) / self.block_tokens;
        let first = blocks(part.start).max(self.host.prefix(stream).len());
        blocks(part.end).saturating_sub(first) * self.block_tokens
    }

    /// The share of the blocks that running streams hold.
    pub fn usage(&self) -> f64 {
        self.pool.in_use() as f64 / self.pool.capacity() as f64
    }
}

impl Table {
    /// Extends the digests over `text`, leaving out its last token. A pass must compute that token
    /// to get its logits, so the block that holds it cannot be shared.
    fn digest(&mut self, text: &[Token], root: BlockDigest, block_tokens: usize) {
        let (last, start) =
            (*self.digests.last().unwrap_or(&root), self.digests.len() * block_tokens);
        self.digests.extend(last.chain(&text[..text.len() - 1], start, block_tokens, self.scope));
    }

    /// Records that the model now holds the table's first `cached` tokens.
    fn fill(&mut self, cached: usize, block_tokens: usize, pool: &mut BlockPool) {
        let filled = self.cached.verified() / block_tokens..cached / block_tokens;
        // Verifying the table takes longer than all the rest, and most passes fill no block.
        let blocks = if filled.is_empty() { &self.blocks } else { self.blocks.verified() };
        for &block in &blocks[filled] {
            pool.set_state(block, State::Computed);
        }
        (self.cached, self.tail) = (Checked::new(cached), None);
    }
}
