//! Moving blocks between the model's cache and host memory, on the model's thread.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Instant;

use model::{BlockId, Model};
use protocol::kv_transfer::{Block, BlockCopy, Tail};
use protocol::{BlockDigest, StreamId};

use super::pool::State;
use super::tails::{TailExport, TailImport};
use super::{CacheWork, Claim, KvCache, Table, TableId};

/// The most tokens that are copied in one step. Steps are short so that copying never delays a pass
/// for long.
const STEP_TOKENS: usize = 2048;

/// This many exported blocks are hashed side by side. Until it is hashed a copy has no checksum, so
/// it must not wait for many others.
const HASHED_TOGETHER: usize = 8;

/// Blocks to export or import. Run it on the model's thread, in turn with the passes, and give its
/// outcome to [`KvCache::finish`].
#[derive(Debug, Default)]
pub struct Offload {
    /// Blocks to free. This is done first, since a block may be freed and then imported into.
    pub work: CacheWork,
    exports: Vec<Export>,
    imports: Vec<Import>,
    tail_exports: Vec<TailExport>,
    tail_imports: Vec<TailImport>,
    block_tokens: usize,
}

#[derive(Debug)]
struct Export {
    stream: StreamId,
    index: usize,
    block: BlockId,
    digest: BlockDigest,
}

/// Consecutive blocks of one table.
#[derive(Debug)]
struct Import {
    table: TableId,
    first: usize,
    blocks: Vec<(BlockId, BlockDigest, BlockCopy)>,
}

/// What an [`Offload`] did.
#[derive(Debug, Default)]
pub struct Offloaded {
    exported: Vec<Block>,
    tails: Vec<Tail>,
    /// For each table, the tokens that it now holds.
    imported: Vec<(TableId, usize)>,
    rejected: Vec<BlockDigest>,
    /// How many tokens were copied, which determines how long it should have taken.
    pub tokens: CopiedTokens,
}

/// Counts of the tokens in blocks. A tail counts as a block, since it is as large.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopiedTokens {
    /// Copied out of the model's cache.
    pub exported: usize,
    /// Copied into it.
    pub imported: usize,
    /// Tokens in copies that failed their checksum, and so were not imported.
    pub rejected: usize,
}

impl Offload {
    /// Does the work.
    pub fn run(self, model: &mut dyn Model) -> Offloaded {
        self.work.run(model);
        let mut done = Offloaded::default();
        for exports in self.exports.chunks(HASHED_TOGETHER) {
            let copies =
                exports.iter().map(|export| (export, model.export(export.block))).collect();
            let seal = |(&Export { stream, index, digest, .. }, bytes)| Block {
                stream,
                index,
                digest,
                copy: BlockCopy::new(&digest, bytes),
            };
            done.exported.extend(map_on_threads(model, copies, seal));
        }
        for Import { table, first, blocks } in self.imports {
            let verified =
                map_on_threads(model, blocks.iter().collect(), |(block, digest, copy)| {
                    Some((*block, copy.verified(digest)?))
                });
            let intact = verified.into_iter().map_while(|block| block);
            let count = intact.take_while(|&(id, bytes)| model.import(id, bytes).is_ok()).count();
            done.rejected.extend(blocks.get(count).map(|&(_, digest, _)| digest));
            done.imported.push((table, (first + count) * self.block_tokens));
            done.tokens.imported += count * self.block_tokens;
        }
        done.tails.extend(self.tail_exports.into_iter().filter_map(|export| export.run(model)));
        done.tokens.exported = (done.exported.len() + done.tails.len()) * self.block_tokens;
        done.tokens.rejected = done.rejected.len() * self.block_tokens;
        for import in self.tail_imports {
            if import.run(model) {
                done.imported.push((import.table, import.cached));
                done.tokens.imported += self.block_tokens;
            } else {
                done.tokens.rejected += self.block_tokens;
            }
        }
        done
    }
}

/// Maps `items` on the model's threads, and returns the results in the same order.
fn map_on_threads<T: Send, R: Send>(
    model: &dyn Model,
    items: Vec<T>,
    map: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let jobs = Vec::from_iter(items.into_iter().map(|item| Mutex::new((Some(item), None))));
    model.share(jobs.len(), &|index| {
        let (item, result) = &mut *jobs[index].lock().expect("each job is run once");
        *result = item.take().map(&map);
    });
    let results = jobs.into_iter().map(|job| job.into_inner().ok()?.1);
    results.collect::<Option<_>>().expect("each job is run once")
}

impl KvCache {
    /// The next step of importing blocks from host memory for streams in prefill, oldest stream
    /// first. Take it between passes, and do not plan a pass until it has finished.
    pub fn take_imports(&mut self) -> Option<Offload> {
        let lacks_blocks = |table: &Table| {
            *table.cached / self.block_tokens < table.digests.len()
                || table.inherited_tail.is_some()
        };
        let due = self.running.iter().filter(|(_, table)| lacks_blocks(table));
        let due: Vec<TableId> = due.map(|(&id, _)| id).collect();
        let mut room = STEP_TOKENS.div_ceil(self.block_tokens);
        let (mut imports, mut tail_imports) = (Vec::new(), Vec::new());
        for id in due {
            if room == 0 || !self.claim(id, Claim::Copies) {
                continue;
            }
            if let Some(import) = self.take_tail_import(id) {
                tail_imports.push(import);
                room -= 1;
            }
            let table = &self.running[&id];
            let first = table.cached.verified() / self.block_tokens;
            let wanted = table.blocks.verified().iter().zip(&table.digests).skip(first).take(room);
            let copy = |(&block, &digest)| Some((block, digest, self.host.get(&digest)?));
            let blocks: Vec<_> = wanted.map_while(copy).collect();
            room -= blocks.len();
            imports.extend((!blocks.is_empty()).then_some(Import { table: id, first, blocks }));
        }
        let has_work = !imports.is_empty() || !tail_imports.is_empty();
        has_work.then(|| Offload { imports, tail_imports, ..self.offload() })
    }

    /// Whether host memory has the table's next block. Importing it costs far less than computing it.
    pub(super) fn can_import(&self, table: &Table) -> bool {
        let next = table.digests.get(*table.cached / self.block_tokens);
        next.is_some_and(|digest| self.host.has(digest)) || table.can_import_tail(self.block_tokens)
    }

    /// How many leading tokens of a table need no prefill, because the model holds them or host
    /// memory has copies of them.
    pub(crate) fn available_tokens(&self, id: TableId) -> usize {
        let table = &self.running[&id];
        let first = *table.cached / self.block_tokens;
        let is_available = |&(&block, digest): &(&BlockId, &BlockDigest)| {
            self.pool.state(block) == State::Computed || self.host.has(digest)
        };
        let blocks = table.blocks.iter().zip(&table.digests).skip(first).take_while(is_available);
        let full = first + blocks.count();
        let tail = table.inherited_tail.as_ref().filter(|tail| tail.block.index == full);
        (*table.cached).max(full * self.block_tokens + tail.map_or(0, |tail| tail.tokens))
    }

    /// The next step of exporting the full blocks of `streams` that host memory does not have yet.
    pub(super) fn take_exports(
        &mut self,
        streams: impl Iterator<Item = StreamId>,
        now: Instant,
    ) -> Option<Offload> {
        let (mut exports, mut taken) = (Vec::new(), BTreeSet::new());
        for stream in streams {
            let table = self.by_stream.get(&stream).and_then(|id| self.running.get_mut(id));
            let Some(table) = table else { continue };
            let full = &table.digests[..table.cached.verified() / self.block_tokens];
            if full.len() <= table.exported {
                continue;
            }
            // If host memory holds fewer blocks than were exported, the rest are still on their
            // way, or it is full.
            let held = self.host.hold(stream, full, now);
            if held < table.exported {
                continue;
            }
            table.exported = held;
            let blocks = table.blocks.verified();
            for (index, &digest) in full.iter().enumerate().skip(held) {
                if exports.len() * self.block_tokens >= STEP_TOKENS || !taken.insert(digest) {
                    break;
                }
                exports.push(Export { stream, index, block: blocks[index], digest });
                table.exported += 1;
            }
        }
        (!exports.is_empty()).then(|| Offload { exports, ..self.offload() })
    }

    pub(super) fn offload_tails(&mut self, tail_exports: Vec<TailExport>) -> Offload {
        Offload { tail_exports, ..self.offload() }
    }

    fn offload(&mut self) -> Offload {
        Offload { work: self.take_work(), block_tokens: self.block_tokens, ..Offload::default() }
    }

    /// Takes the outcome of an [`Offload`].
    pub fn finish(&mut self, done: Offloaded, now: Instant) {
        done.exported.into_iter().for_each(|block| self.host.store(block, now));
        self.exported_tails.extend(done.tails);
        done.rejected.into_iter().for_each(|digest| self.host.discard(digest));
        for (id, cached) in done.imported {
            if let Some(table) = self.running.get_mut(&id).filter(|table| *table.cached < cached) {
                table.fill(cached, self.block_tokens, &mut self.pool);
            }
        }
    }
}
