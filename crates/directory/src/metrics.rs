//! What a node of the directory tells Prometheus.

use std::convert::Infallible;
use std::time::Duration;

use ledger::Ledger;
use metrics::add;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::time::sleep;

const READ_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(crate) struct Metrics {
    pub(crate) route_seconds: Histogram,
    claims: Gauge,
    serving_cells: Gauge,
    whole: Gauge,
}

impl Metrics {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("draftmesh_directory");
        let route_seconds = Histogram::new(exponential_buckets(0.00025, 2.0, 14));
        let help = "How long the ledger took to answer a gateway's question";
        registry.register("route_seconds", help, route_seconds.clone());
        Self {
            route_seconds,
            claims: add(registry, "claims", "Idempotency keys whose cell is on record"),
            serving_cells: add(registry, "serving_cells", "Cells that are sent new streams"),
            whole: add(registry, "whole", "1 once every cell's records have been read"),
        }
    }

    pub(crate) async fn follow(&self, ledger: &Ledger) -> Infallible {
        loop {
            let view = ledger.directory();
            self.claims.set(view.claims as i64);
            self.serving_cells.set(view.layout.serving().count() as i64);
            self.whole.set(ledger.is_directory_whole().into());
            sleep(READ_EVERY).await;
        }
    }
}
