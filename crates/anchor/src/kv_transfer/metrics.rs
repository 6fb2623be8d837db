//! What becomes of copies of KV blocks, for Prometheus.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use metrics::{Labelled, add};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use speculation::CopiedTokens;

pub(super) struct TransferMetrics {
    tokens: Labelled<Counter>,
    seconds: Counter<f64, AtomicU64>,
    /// The part of `seconds` that went on imports.
    import_seconds: f64,
    pub(super) host_tokens: Gauge,
}

impl TransferMetrics {
    pub(super) fn register(registry: &mut Registry) -> Self {
        let help = "Time that the model's thread spent exporting and importing KV blocks";
        let mut metrics = Self {
            tokens: add(
                registry,
                "draftmesh_kv_tokens",
                "Tokens in the KV blocks that were copied",
            ),
            seconds: add(registry, "draftmesh_kv_copy_seconds", help),
            import_seconds: 0.0,
            host_tokens: add(registry, "draftmesh_kv_host_tokens", "Tokens copied to host memory"),
        };
        metrics.count(CopiedTokens::default(), Duration::ZERO);
        metrics
    }

    pub(super) fn tokens(&self, op: &'static str) -> Counter {
        self.tokens.get_or_create(&[("op", op)]).clone()
    }

    /// The mean speed of all imports so far. Before the first import, the speed of exports is used
    /// instead.
    pub(super) fn import_tokens_per_s(&self) -> f64 {
        let (tokens, seconds) = match self.tokens("imported").get() {
            0 => (self.tokens("exported").get(), self.seconds.get()),
            imported => (imported, self.import_seconds),
        };
        if seconds > 0.0 { tokens as f64 / seconds } else { 0.0 }
    }

    pub(super) fn count(&mut self, tokens: CopiedTokens, time: Duration) {
        let CopiedTokens { exported, imported, rejected } = tokens;
        if rejected > 0 {
            tracing::warn!(
                "a copy of a KV block failed its checksum, and is being computed instead"
            );
        }
        for (op, tokens) in [("exported", exported), ("imported", imported), ("rejected", rejected)]
        {
            self.tokens(op).inc_by(tokens as u64);
        }
        self.seconds.inc_by(time.as_secs_f64());
        if imported > 0 {
            self.import_seconds += time.as_secs_f64();
        }
    }
}
