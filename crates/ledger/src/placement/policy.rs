//! The numbers by which the leader's decisions are tuned.

use std::time::Duration;

/// The tunable settings of placement. Only the leader's have any effect.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Policy {
    /// A request that could not start within this time is refused.
    pub longest_queue: Duration,
    /// The accounts that use most are refused while streams would decode more slowly than this, with
    /// no drafts and no prefill.
    pub least_tokens_per_s: f64,
    /// The share of the cluster's KV cache and prefill rate that the patrons of one address may
    /// use while anyone else is being served.
    pub address_share: f64,
    /// When anchors are compared, prefill is counted as if it were spread over this many passes.
    /// That is the length of a short reply, which prefill slows most. A smaller number favours
    /// anchors that have the prefix cached, and a larger one favours batches of even size.
    pub prefill_passes: f64,
    /// A stream migrates if that shortens its TPOT by more than this fraction.
    pub imbalance: f64,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            longest_queue: Duration::from_secs(5),
            least_tokens_per_s: 15.0,
            address_share: 0.125,
            prefill_passes: 32.0,
            imbalance: 0.13,
        }
    }
}

impl Policy {
    /// A policy that places and migrates streams quite differently from the default, for tests of
    /// clusters with mixed releases.
    pub fn rival() -> Self {
        Self { prefill_passes: 0.1, imbalance: 0.0, ..Self::default() }
    }
}
