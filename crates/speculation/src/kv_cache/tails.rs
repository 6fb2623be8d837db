//! Tails: copies of the filled part of a stream's last block.
//!
//! A recurrent model's blocks have hundreds of tokens, since each holds a large state. Prefilling so many for
//! every stream would make a failover long. So the standby also keeps the newest tail of each stream. A tail
//! is never shared, and a model whose blocks are no longer than [`TAIL_TOKENS`] has none.

use model::{BlockId, Model, Token};
use protocol::kv_transfer::{Block, BlockCopy, Tail};
use protocol::{BlockDigest, StreamId};

use super::{KvCache, Table, TableId};

/// A stream gains at least this many tokens between two copies. Copying a state takes about as long as
/// prefilling half of them, which is what a failover is left to do on average.
pub(super) const TAIL_TOKENS: usize = 128;

/// A tail that the model is to export.
#[derive(Debug)]
pub(super) struct TailExport {
    stream: StreamId,
    index: usize,
    block: BlockId,
    digest: BlockDigest,
    tokens: usize,
}

/// A tail that the model is to import.
#[derive(Debug)]
pub(super) struct TailImport {
    pub(super) table: TableId,
    /// The tokens that the table then holds.
    pub(super) cached: usize,
    block: BlockId,
    tail: Tail,
}

impl TailExport {
    pub(super) fn run(self, model: &mut dyn Model) -> Option<Tail> {
        let Self { stream, index, block, digest, tokens } = self;
        let copy = BlockCopy::new(&digest, model.export_part(block, tokens)?);
        Some(Tail { block: Block { stream, index, digest, copy }, tokens })
    }
}

impl TailImport {
    /// Says whether the copy was intact.
    pub(super) fn run(&self, model: &mut dyn Model) -> bool {
        let Tail { block: Block { digest, copy, .. }, tokens } = &self.tail;
        copy.verified(digest).is_some_and(|it| model.import_part(self.block, *tokens, it).is_ok())
    }
}

impl Table {
    /// The digest of the first `tokens` of the block that holds the text's last token, if they can be a tail.
    pub(super) fn digest_of_tail(
        &self,
        text: &[Token],
        tokens: usize,
        root: BlockDigest,
        block_tokens: usize,
    ) -> Option<BlockDigest> {
        let (last, start) =
            (self.digests.last().unwrap_or(&root), self.digests.len() * block_tokens);
        let is_tail = (TAIL_TOKENS..text.len() - start).contains(&tokens);
        is_tail.then(|| last.chain(&text[..start + tokens], start, tokens, self.scope).next())?
    }

    /// Whether it came with a tail that would add to what the model holds, and has all the blocks before that.
    pub(super) fn can_import_tail(&self, block_tokens: usize) -> bool {
        self.inherited_tail.as_ref().is_some_and(|Tail { block, tokens }| {
            let start = block.index * block_tokens;
            (start..start + tokens).contains(&self.cached)
        })
    }
}

impl KvCache {
    /// Takes a new table's tail out of host memory, if that has one of its text.
    pub(super) fn inherit_tail(&mut self, table: &mut Table, text: &[Token]) {
        table.inherited_tail =
            self.host.take_tail(table.stream).filter(|Tail { block, tokens }| {
                let expected = table.digest_of_tail(text, *tokens, self.root, self.block_tokens);
                block.index == table.digests.len() && expected == Some(block.digest)
            });
    }

    pub(super) fn take_tail_import(&mut self, id: TableId) -> Option<TailImport> {
        let table = self.running.get_mut(&id).filter(|it| it.can_import_tail(self.block_tokens))?;
        let tail = table.inherited_tail.take()?;
        let (index, cached) =
            (tail.block.index, tail.block.index * self.block_tokens + tail.tokens);
        Some(TailImport { table: id, cached, block: table.blocks.verified()[index], tail })
    }

    /// The length of a stream's text up to the end of its tail, and what would export that.
    pub(super) fn tail_export(&self, stream: StreamId) -> Option<(usize, TailExport)> {
        let table = self.table(stream)?;
        let (digest, cached) = (table.tail?, *table.cached.verified());
        let (index, tokens) = (cached / self.block_tokens, cached % self.block_tokens);
        let block = table.blocks.verified()[index];
        Some((cached, TailExport { stream, index, block, digest, tokens }))
    }
}
