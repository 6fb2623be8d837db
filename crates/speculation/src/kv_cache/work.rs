//! What the cache asks of the model's thread, between passes.

use model::{BatchDraftModel, BlockId, Model, SequenceId};

use super::TableId;

/// Blocks to erase. It must be run before any pass that is planned after it was taken.
#[derive(Debug, Default)]
pub struct CacheWork {
    pub(super) free: Vec<BlockId>,
    /// Tables whose streams have left. The anchor's draft model may have a text for each.
    pub(super) ended: Vec<TableId>,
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

    /// Erases the same streams from the anchor's draft model.
    pub fn run_on_draft_model(&self, model: &mut dyn BatchDraftModel) {
        self.ended.iter().for_each(|&table| model.free(table.into()));
    }
}

impl From<TableId> for SequenceId {
    fn from(table: TableId) -> Self {
        Self(table.0)
    }
}
