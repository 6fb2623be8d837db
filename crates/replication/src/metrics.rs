//! What a replica tells Prometheus.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

/// Clones share their values.
#[derive(Clone)]
pub(crate) struct Metrics {
    pub(crate) leader: Gauge,
    pub(crate) term: Gauge,
    pub(crate) sync_seconds: Histogram,
    pub(crate) rivals: Gauge,
    pub(crate) voters: Gauge,
    pub(crate) allowance_seconds: Gauge<f64, AtomicU64>,
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let sync_seconds = Histogram::new(exponential_buckets(0.000_125, 2.0, 16));
        let [leader, term, rivals, voters] = Default::default();
        Self { leader, term, sync_seconds, rivals, voters, allowance_seconds: Gauge::default() }
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("draftmesh_ledger");
        registry.register("leader", "1 while this anchor leads the ledger", self.leader.clone());
        registry.register("term", "Grows with every election", self.term.clone());
        let help = "Time to make a batch of entries durable on this anchor's disk";
        registry.register("sync_seconds", help, self.sync_seconds.clone());
        let help = "Anchors that hold another ledger of this cluster, until the operator chooses";
        registry.register("rivals", help, self.rivals.clone());
        registry.register("voters", "Anchors and witnesses that vote", self.voters.clone());
        let help = "How much this anchor adds to its timeouts, for recent stalls and round trips";
        registry.register("allowance_seconds", help, self.allowance_seconds.clone());
    }
}
