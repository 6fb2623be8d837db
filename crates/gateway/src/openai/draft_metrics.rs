//! What drafts did for a reply, under vLLM's names, which load tools read.

use protocol::serving::DraftCounts;
use serde_json::{Value, json};

/// The value of a reply's `metrics`.
pub(crate) fn to_json(counts: &DraftCounts) -> Value {
    let DraftCounts { passes, drafted, accepted, ref passes_by_accepted } = *counts;
    let accepted_per = |count: u32| f64::from(accepted) / f64::from(count.max(1));
    let most_accepted = passes_by_accepted.iter().rposition(|&passes| passes > 0).unwrap_or(0);
    json!({"speculative_decoding": {
        "mean_acceptance_length": 1.0 + accepted_per(passes),
        "draft_acceptance_rate": accepted_per(drafted),
        "acceptance_histogram": passes_by_accepted[..=most_accepted],
        "num_spec_steps": passes,
        "num_draft_tokens": drafted,
        "num_verified_tokens": drafted,
        "num_accepted_draft_tokens": accepted,
    }})
}
