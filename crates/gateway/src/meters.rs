//! What a gateway tells Prometheus. Times are as a client sees them, under vLLM's names.

use metrics::{Labelled, add};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

pub(crate) struct Meters {
    pub(crate) first_token: Histogram,
    pub(crate) between_tokens: Histogram,
    pub(crate) time_per_token: Histogram,
    pub(crate) whole_reply: Histogram,
    pub(crate) finished: Labelled<Counter>,
    pub(crate) broken: Counter,
    pub(crate) responses: Family<[(&'static str, u16); 1], Counter>,
    pub(crate) tokens: Counter,
    pub(crate) moves: Counter,
    pub(crate) connections: Gauge,
    pub(crate) followed: Gauge,
    pub(crate) anchors_serving: Gauge,
}

impl Meters {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let mut times = |name: &str, help: &str| {
            // From a millisecond to about two minutes.
            let seconds = Histogram::new(exponential_buckets(0.001, 1.5, 30));
            registry.register(name, help, seconds.clone());
            seconds
        };
        let first_token = times("vllm:time_to_first_token_seconds", "Wait for the first token");
        let between_tokens = times("vllm:inter_token_latency_seconds", "Gaps between tokens");
        let time_per_token =
            times("vllm:request_time_per_output_token_seconds", "Each reply's mean gap");
        let whole_reply = times("vllm:e2e_request_latency_seconds", "Wait for the last token");
        let finished = add(registry, "vllm:request_success", "Whole replies");

        let ours = registry.sub_registry_with_prefix("draftmesh_gateway");
        Self {
            first_token,
            between_tokens,
            time_per_token,
            whole_reply,
            finished,
            broken: add(ours, "broken_replies", "Replies cut short"),
            responses: add(ours, "responses", "HTTP responses"),
            tokens: add(ours, "tokens", "Tokens passed to clients"),
            moves: add(ours, "moves", "Times a follow changed anchor"),
            connections: add(ours, "connections", "Clients connected"),
            followed: add(ours, "followed_streams", "Streams being followed"),
            anchors_serving: add(ours, "anchors_serving", "Anchors of use"),
        }
    }
}
