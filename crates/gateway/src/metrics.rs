//! What a gateway tells Prometheus. Times are as a client sees them, under vLLM's names.

use std::sync::Mutex;

use ::metrics::{Labelled, add};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use protocol::report::{Count, Counts};

pub(crate) struct Metrics {
    pub(crate) usage: UseCounters,
    pub(crate) ttft: Histogram,
    pub(crate) inter_token_latency: Histogram,
    pub(crate) tpot: Histogram,
    pub(crate) e2e_latency: Histogram,
    pub(crate) finished: Labelled<Counter>,
    pub(crate) broken: Counter,
    pub(crate) responses: Family<[(&'static str, u16); 1], Counter>,
    pub(crate) tokens: Counter,
    /// How often an answer has advanced in another way than by a token: a text was embedded, or a client
    /// took a piece of a large body. It is not exported.
    pub(crate) other_progress: Counter,
    pub(crate) moves: Counter,
    pub(crate) known_histories: Counter,
    pub(crate) unknown_histories: Counter,
    pub(crate) connections: Gauge,
    pub(crate) followed: Gauge,
    pub(crate) anchors_serving: Gauge,
}

impl Metrics {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let mut times = |name: &str, help: &str| {
            // From a millisecond to about two minutes.
            let seconds = Histogram::new(exponential_buckets(0.001, 1.5, 30));
            registry.register(name, help, seconds.clone());
            seconds
        };
        let ttft = times("vllm:time_to_first_token_seconds", "Time to first token (TTFT)");
        let inter_token_latency = times("vllm:inter_token_latency_seconds", "Gaps between tokens");
        let tpot =
            times("vllm:request_time_per_output_token_seconds", "Time per output token (TPOT)");
        let e2e_latency = times("vllm:e2e_request_latency_seconds", "Wait for the last token");
        let finished = add(registry, "vllm:request_success", "Whole replies");

        let ours = registry.sub_registry_with_prefix("draftmesh_gateway");
        Self {
            usage: UseCounters::default(),
            ttft,
            inter_token_latency,
            tpot,
            e2e_latency,
            finished,
            broken: add(ours, "broken_replies", "Replies cut short"),
            responses: add(ours, "responses", "HTTP responses"),
            tokens: add(ours, "tokens", "Tokens passed to clients"),
            other_progress: Counter::default(),
            moves: add(ours, "moves", "Times a follow changed anchor"),
            known_histories: add(ours, "known_histories", "Turns whose history peers could read"),
            unknown_histories: add(
                ours,
                "unknown_histories",
                "Turns made private by their history",
            ),
            connections: add(ours, "connections", "Clients connected"),
            followed: add(ours, "followed_streams", "Streams being followed"),
            anchors_serving: add(ours, "anchors_serving", "Anchors that can take requests"),
        }
    }
}

/// The dashboard's counters, since this gateway started. They are not exported to Prometheus,
/// because they identify API keys.
#[derive(Default)]
pub(crate) struct UseCounters(Mutex<Counts>);

impl UseCounters {
    pub(crate) fn add(&self, count: Count, amount: usize) {
        self.0.lock().expect("no holder panics").add(count, amount as u64);
    }

    pub(crate) fn counts(&self) -> Counts {
        self.0.lock().expect("no holder panics").clone()
    }
}
