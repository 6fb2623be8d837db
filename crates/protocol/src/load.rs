//! What an anchor's scheduler tells the ledger's leader, for admission and placement.

use serde::{Deserialize, Serialize};

/// An anchor's backlog and its measured speeds. A measure is zero until it is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadReport {
    /// What it has yet to prefill, after prefix cache hits and imports.
    pub prefill_backlog_tokens: u32,
    /// How fast it works off a backlog, beside its decoding.
    pub prefill_tokens_per_s: f32,
    /// What a cached token adds to a pass, as a fraction of what a new token adds.
    pub context_token_cost: f32,
    /// How fast it imports mirrored KV blocks.
    pub import_tokens_per_s: f32,
}

impl LoadReport {
    /// The share of an anchor's time that one account's prompts may take from other accounts'
    /// streams. The scheduler enforces it, and admission allows for it.
    pub const PREFILL_SHARE: f32 = 0.25;
}
