//! Where the anchor's time goes, for Prometheus.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use metrics::{Labelled, add};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use speculation::{DraftOutput, Engine, Progress, TokenCounts};

pub(super) struct PassMetrics {
    passes: Counter,
    seconds: Counter<f64, AtomicU64>,
    seconds_by_kind: Labelled<Counter<f64, AtomicU64>>,
    pub(super) idle_seconds: Counter<f64, AtomicU64>,
    self_draft_seconds: Counter<f64, AtomicU64>,
    self_draft_passes: Counter,
    self_draft_tokens: Counter,
    self_draft_context_tokens: Counter,
    own_accepted: Counter,
    context_tokens: Counter,
    tokens: Labelled<Counter>,
    drafted: Counter,
    accepted: Counter,
    steps: Labelled<Counter>,
    peers: Labelled<Gauge>,
    peers_speed_up: Gauge<f64, AtomicU64>,
    peers_slowdown: Gauge<f64, AtomicU64>,
    running: Gauge,
    waiting: Gauge,
    cache_usage: Gauge<f64, AtomicU64>,
    pub(super) slowness: Gauge<f64, AtomicU64>,
}

impl PassMetrics {
    pub(super) fn register(registry: &mut Registry) -> Self {
        Self {
            passes: add(registry, "draftmesh_passes", "Passes of the model"),
            seconds: add(registry, "draftmesh_pass_seconds", "Time spent in passes"),
            seconds_by_kind: add(
                registry,
                "draftmesh_pass_token_seconds",
                "That time, divided between the kinds of token by the scheduler's cost model",
            ),
            idle_seconds: add(registry, "draftmesh_idle_seconds", "Time with no pass to run"),
            self_draft_seconds: add(
                registry,
                "draftmesh_self_draft_seconds",
                "Time spent in passes of its own draft model",
            ),
            self_draft_passes: add(
                registry,
                "draftmesh_self_draft_passes",
                "Passes of its own draft model",
            ),
            self_draft_tokens: add(
                registry,
                "draftmesh_self_draft_tokens",
                "Tokens that those passes processed",
            ),
            self_draft_context_tokens: add(
                registry,
                "draftmesh_self_draft_context_tokens",
                "Cached tokens that those passes attended to",
            ),
            own_accepted: add(
                registry,
                "draftmesh_self_draft_accepted_tokens",
                "Draft tokens that the anchor made itself and that were right",
            ),
            context_tokens: add(
                registry,
                "draftmesh_pass_context_tokens",
                "Cached tokens that passes attended to",
            ),
            tokens: add(registry, "draftmesh_pass_tokens", "Tokens that passes processed"),
            drafted: add(
                registry,
                "vllm:spec_decode_num_draft_tokens",
                "Draft tokens that entered a pass",
            ),
            accepted: add(
                registry,
                "vllm:spec_decode_num_accepted_tokens",
                "Draft tokens that were right",
            ),
            steps: add(
                registry,
                "draftmesh_draft_steps",
                "Steps that peers with jobs sent, by their fate",
            ),
            peers: add(registry, "draftmesh_peers", "Peers, by where they stand"),
            peers_speed_up: add(
                registry,
                "draftmesh_speedup_from_peers",
                "How many times as fast peers have lately made replies as the anchor would alone",
            ),
            peers_slowdown: add(
                registry,
                "draftmesh_slowdown_from_peers",
                "How many times as long passes take while peers work",
            ),
            running: add(registry, "vllm:num_requests_running", "Streams in the cache"),
            waiting: add(
                registry,
                "vllm:num_requests_waiting",
                "Streams that wait for room in the cache",
            ),
            cache_usage: add(
                registry,
                "vllm:kv_cache_usage_perc",
                "The share of the cache that is reserved",
            ),
            slowness: add(
                registry,
                "draftmesh_slowness",
                "How many times as long as the fastest anchor's its passes take",
            ),
        }
    }

    pub(super) fn count_draft_pass(&self, DraftOutput { work, time, .. }: &DraftOutput) {
        self.self_draft_passes.inc();
        self.self_draft_seconds.inc_by(time.as_secs_f64());
        self.self_draft_tokens.inc_by(work.tokens as u64);
        self.self_draft_context_tokens.inc_by(work.context as u64);
    }

    pub(super) fn count_pass(&self, Progress { counts, time_use, .. }: &Progress, time: Duration) {
        tracing::trace!(?time, ?counts, "a pass has ended");
        let TokenCounts {
            prompt,
            decode,
            draft_accepted,
            own_accepted,
            draft_rejected,
            context,
            ..
        } = *counts;
        self.passes.inc();
        self.seconds.inc_by(time.as_secs_f64());
        self.own_accepted.inc_by(own_accepted as u64);
        self.context_tokens.inc_by(context as u64);
        self.drafted.inc_by((draft_accepted + draft_rejected) as u64);
        self.accepted.inc_by(draft_accepted as u64);
        let kinds = [
            ("prompt", prompt, time_use.prompts),
            ("decode", decode, time_use.decoding),
            ("draft_accepted", draft_accepted, time_use.accepted_drafts),
            ("draft_rejected", draft_rejected, time_use.rejected_drafts),
        ];
        for (kind, tokens, seconds) in kinds {
            self.seconds_by_kind.get_or_create(&[("kind", kind)]).inc_by(seconds);
            self.tokens.get_or_create(&[("kind", kind)]).inc_by(tokens as u64);
        }
    }

    pub(super) fn read(&self, engine: &mut Engine) {
        let steps = engine.take_step_counts();
        for (outcome, count) in
            [("merged", steps.merged), ("late", steps.late), ("unwanted", steps.unwanted)]
        {
            self.steps.get_or_create(&[("fate", outcome)]).inc_by(count);
        }
        let counts = engine.peer_counts();
        let states = [
            ("probing", counts.probing),
            ("quarantined", counts.quarantined),
            ("idle", counts.idle),
            ("drafting", counts.drafting),
        ];
        for (state, peers) in states {
            self.peers.get_or_create(&[("state", state)]).set(peers as i64);
        }
        let gain = engine.peers_gain();
        self.peers_speed_up.set(gain.map_or(1.0, |it| it.speed_up.into()));
        self.peers_slowdown.set(gain.map_or(1.0, |it| it.slowdown.into()));
        let (running, waiting) = engine.stream_counts();
        self.running.set(running as i64);
        self.waiting.set(waiting as i64);
        self.cache_usage.set(engine.cache_usage());
    }
}
