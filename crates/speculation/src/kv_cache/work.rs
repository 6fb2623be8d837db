//! What the cache asks of the model's thread, between passes.

use model::{BlockId, Model};

use super::TableId;

/// Blocks to erase. It must be run before any pass that is planned after it was taken.
#[derive(Debug, Default)]
pub struct CacheWork {
    pub(super) free: Vec<BlockId>,
    /// Tables whose streams have left, for whatever else keeps a cache for them.
    pub(crate) ended: Vec<TableId>,
}

impl CacheWork {
    /// Whether there is nothing to do.
    pub fn is_empty(&self) -> bool {
        self.free.is_empty() && self.ended.is_empty()
    }

    /// Does the work.
    pub fn run(&self, model: &mut dyn Model) {
        self.free.iter().for_each(|&block| model.free(block));
    }
}
