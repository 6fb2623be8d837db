//! What a pass of the stand-in is charged, so that it takes as long as a real model's would.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A cost profile, as in `benchmark/cost-*.json`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cost {
    /// Charged once for a pass.
    pub pass_ms: f64,
    /// Charged for each token in the pass, whether prompt, reply or draft.
    pub token_ms: f64,
    /// Charged for each cached token of the streams in the pass.
    pub context_token_ms: f64,
    /// The most tokens that an anchor may cache at once.
    pub cache_tokens: usize,
}

impl Cost {
    /// Charges nothing. For tests.
    pub const FREE: Self =
        Self { pass_ms: 0.0, token_ms: 0.0, context_token_ms: 0.0, cache_tokens: 400_000 };

    /// The profile called `reference`, `fast`, `compute-bound` or `free`.
    pub fn named(name: &str) -> Option<Self> {
        let profile = match name {
            "reference" => include_str!("../../../benchmark/cost-reference.json"),
            "fast" => include_str!("../../../benchmark/cost-fast.json"),
            "compute-bound" => include_str!("../../../benchmark/cost-compute-bound.json"),
            "free" => return Some(Self::FREE),
            _ => return None,
        };
        Some(serde_json::from_str(profile).expect("the built-in cost profiles are well formed"))
    }

    /// The price of a pass over `tokens`, for streams that have `context_tokens` cached.
    pub fn pass(&self, tokens: usize, context_tokens: usize) -> Duration {
        let ms = self.pass_ms
            + self.token_ms * tokens as f64
            + self.context_token_ms * context_tokens as f64;
        Duration::from_secs_f64(ms.max(0.0) / 1000.0)
    }
}

/// What moving a KV cache costs, as in `benchmark/cache-transfer.json`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TransferCost {
    /// A block is paced on a link as if each of its tokens weighed at least this.
    pub bytes_per_token: usize,
    /// Charged to the model's thread for each token that is copied out of its cache.
    pub export_ms_per_token: f64,
    /// The same, for each that is copied in.
    pub import_ms_per_token: f64,
    /// The most that an anchor's transfers take together, in each direction. Zero turns them off.
    pub link_gbit_per_s: f64,
    /// The most tokens that an anchor keeps in host memory.
    pub host_tokens: usize,
}

impl TransferCost {
    /// The benchmark's figures, unless passes are free: then copies cost only what they take.
    pub fn beside(cost: &Cost) -> Self {
        let published = include_str!("../../../benchmark/cache-transfer.json");
        let published = serde_json::from_str(published).expect("the built-in file is well formed");
        if !cost.pass(1, 1).is_zero() {
            return published;
        }
        Self { bytes_per_token: 0, export_ms_per_token: 0.0, import_ms_per_token: 0.0, ..published }
    }

    /// The price of exporting and importing these many tokens.
    pub fn copy(&self, exported: usize, imported: usize) -> Duration {
        let ms =
            self.export_ms_per_token * exported as f64 + self.import_ms_per_token * imported as f64;
        Duration::from_secs_f64(ms / 1000.0)
    }

    /// How long a link takes over `tokens`, which are really `bytes` long.
    pub fn send(&self, tokens: usize, bytes: usize) -> Duration {
        let bits = 8 * bytes.max(tokens * self.bytes_per_token);
        Duration::from_secs_f64(bits as f64 / (self.link_gbit_per_s * 1e9))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_costs_what_the_benchmarks_formula_says() {
        let pass = Cost::named("reference").unwrap().pass(100, 50_000);
        assert!((pass.as_secs_f64() * 1000.0 - (21.27 + 6.3 + 5.85)).abs() < 1e-5);
        assert_eq!(Cost::named("free").unwrap().pass(100, 50_000), Duration::ZERO);
    }

    #[test]
    fn only_the_published_profiles_have_names() {
        assert!(Cost::named("fast").is_some() && Cost::named("compute-bound").is_some());
        assert_eq!(Cost::named("cheap"), None);
    }
}
