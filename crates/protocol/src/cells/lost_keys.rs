//! The cells whose idempotency keys a directory has lost.

use serde::{Deserialize, Serialize};

use crate::CellId;

/// The cells that were forgotten unread, and whose idempotency keys may still be repeated. While there are any,
/// the directory refuses every key of which it has no record.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LostKeys(pub Vec<CellId>);

impl LostKeys {
    /// What an operator is told of each cell.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|cell| {
            format!(
                "New idempotency keys get 503, since they may repeat those of {cell}, which was forgotten \
                 unread. That lasts for half an hour or more, unless you run `draftmesh cells forget {} \
                 --accept-repeats`.",
                cell.0
            )
        })
    }
}
