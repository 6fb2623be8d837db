//! Draft statistics in a reply: the totals, under the names that vLLM uses and load tools read, and
//! each token's origin.

use protocol::serving::{DraftCounts, DraftSource, Origin};
use serde::Serialize;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub(crate) struct ReplyMetrics {
    speculative_decoding: SpeculativeDecoding,
}

#[derive(Serialize, ToSchema)]
struct SpeculativeDecoding {
    mean_acceptance_length: f64,
    draft_acceptance_rate: f64,
    /// How many passes accepted 0, 1, 2, ... draft tokens.
    acceptance_histogram: Vec<u32>,
    num_spec_steps: u32,
    num_draft_tokens: u32,
    num_verified_tokens: u32,
    num_accepted_draft_tokens: u32,
}

/// How one token came to be.
#[derive(Serialize, ToSchema)]
pub(crate) struct TokenOrigin {
    /// The number of the anchor that decided it.
    anchor: u32,
    /// `peer`, `anchor`, or null if no draft token equalled it.
    #[schema(value_type = Option<String>)]
    drafted_by: Option<DraftSource>,
}

impl From<Origin> for TokenOrigin {
    fn from(Origin { anchor, drafted_by }: Origin) -> Self {
        Self { anchor: anchor.0, drafted_by }
    }
}

impl From<DraftCounts> for ReplyMetrics {
    fn from(DraftCounts { passes, drafted, accepted, passes_by_accepted }: DraftCounts) -> Self {
        let accepted_per = |count: u32| f64::from(accepted) / f64::from(count.max(1));
        let most_accepted = passes_by_accepted.iter().rposition(|&passes| passes > 0).unwrap_or(0);
        let speculative_decoding = SpeculativeDecoding {
            mean_acceptance_length: 1.0 + accepted_per(passes),
            draft_acceptance_rate: accepted_per(drafted),
            acceptance_histogram: passes_by_accepted[..=most_accepted].to_vec(),
            num_spec_steps: passes,
            num_draft_tokens: drafted,
            num_verified_tokens: drafted,
            num_accepted_draft_tokens: accepted,
        };
        Self { speculative_decoding }
    }
}
