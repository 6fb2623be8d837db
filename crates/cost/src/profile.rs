//! Cost profiles: how long a large model takes over a pass, and over a copy of its KV cache.

use std::time::Duration;

use anyhow::Context;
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
    /// How many tokens the large model's KV cache holds. The stand-in's cache is given this size.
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

    /// The profile that gives the benchmark's headline figures.
    pub fn reference() -> Self {
        Self::named("reference").expect("it is built in")
    }

    /// The profile that `--cost` gives, by its name or as a JSON file.
    pub fn load(name: &str) -> anyhow::Result<Self> {
        if let Some(cost) = Self::named(name) {
            return Ok(cost);
        }
        let profile = text_file::read(name).with_context(|| {
            format!("--cost {name} is not reference, fast, compute-bound, free or a file")
        })?;
        text_file::parse_json(&profile).with_context(|| format!("cannot use --cost {name}"))
    }

    /// The profile of a machine whose passes take `factor` times as long.
    pub fn times(self, factor: f64) -> Self {
        let [pass_ms, token_ms, context_token_ms] =
            [self.pass_ms, self.token_ms, self.context_token_ms].map(|ms| factor * ms);
        Self { pass_ms, token_ms, context_token_ms, ..self }
    }

    /// Whether it charges nothing.
    pub fn is_free(&self) -> bool {
        self.pass(1, 1).is_zero()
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
pub struct TransferCost {
    /// On a link, each token of a block is paced as if it took at least this many bytes.
    pub bytes_per_token: usize,
    /// Charged to the model's thread for each token that is copied out of its cache.
    pub export_ms_per_token: f64,
    /// The same, for each that is copied in.
    pub import_ms_per_token: f64,
}

impl TransferCost {
    /// The transfer costs to use with `cost`: the benchmark's, unless passes are free, in which
    /// case copies are free too.
    pub fn beside(cost: &Cost) -> Self {
        if cost.is_free() {
            return Self::default();
        }
        let published = include_str!("../../../benchmark/cache-transfer.json");
        serde_json::from_str(published).expect("the built-in file is well formed")
    }

    /// The price of exporting and importing these many tokens.
    pub fn copy(&self, exported: usize, imported: usize) -> Duration {
        let ms =
            self.export_ms_per_token * exported as f64 + self.import_ms_per_token * imported as f64;
        Duration::from_secs_f64(ms / 1000.0)
    }

    /// How many tokens of KV cache a link of `gbit_per_s` carries in a second, for a model whose
    /// cache really takes `bytes_per_token`.
    pub fn link_tokens_per_s(&self, gbit_per_s: f64, bytes_per_token: usize) -> f64 {
        gbit_per_s * 1e9 / (8 * bytes_per_token.max(self.bytes_per_token)) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_costs_what_the_benchmarks_formula_says() {
        let pass = Cost::reference().pass(100, 50_000);
        assert!((pass.as_secs_f64() * 1000.0 - (21.27 + 6.3 + 5.85)).abs() < 1e-5);
        assert_eq!(Cost::named("free").unwrap().pass(100, 50_000), Duration::ZERO);
    }

    #[test]
    fn a_link_is_paced_by_the_heavier_of_the_real_cache_and_the_large_models() {
        let charged = TransferCost::beside(&Cost::reference());
        assert_eq!(charged.link_tokens_per_s(25.0, 20).round(), 23_842.0);
        assert_eq!(charged.link_tokens_per_s(8.0, 1_000_000), 1_000.0);
        assert_eq!(TransferCost::beside(&Cost::FREE).link_tokens_per_s(8.0, 20), 5e7);
    }

    #[test]
    fn only_the_published_profiles_have_names() {
        assert!(Cost::named("fast").is_some() && Cost::named("compute-bound").is_some());
        assert_eq!(Cost::named("cheap"), None);
    }
}
