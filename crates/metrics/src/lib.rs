//! What a node tells Prometheus: its parts [`add`] metrics to a registry, and [`serve`] shows it.

mod page;
#[cfg(unix)]
mod process;

use prometheus_client::metrics::family::Family;
use prometheus_client::registry::{Metric, Registry};

pub use page::serve;

/// One metric for each value of a label.
pub type Labelled<M> = Family<[(&'static str, &'static str); 1], M>;

/// Registers a metric that starts at zero, and returns a handle to it.
pub fn add<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}
