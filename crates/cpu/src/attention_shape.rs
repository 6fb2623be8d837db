//! The sizes of one layer's attention, by which the KV cache is laid out and a pass is planned.

use serde::Serialize;

use crate::Precision;

/// All that decides how a layer's attention is cached and divided. Layers of one shape share a plan.
#[derive(Clone, Copy, PartialEq, Serialize)]
pub struct AttentionShape {
    /// How many queries a token has.
    pub heads: usize,
    /// How many keys and values it has.
    pub kv_heads: usize,
    /// The width of each of those.
    pub head_width: usize,
    /// The most tokens that a query sees, its own included.
    pub window: usize,
    /// How its keys and values are cached.
    pub precision: Precision,
}

impl AttentionShape {
    pub(crate) fn heads_per_kv_head(&self) -> usize {
        self.heads / self.kv_heads
    }
}
