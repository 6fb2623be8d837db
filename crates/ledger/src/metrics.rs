//! The ledger's metrics.

use std::time::Duration;

use metrics::{Labelled, add};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use protocol::serving::Refusal;

use crate::Role;
use crate::placement::Usage;
use crate::state::{Event, State};

pub(crate) struct Metrics {
    pub serving: Gauge,
    commit_seconds: Histogram,
    running_streams: Gauge,
    ended_streams: Gauge,
    stored_bytes: Gauge,
    usage_bytes: Gauge,
    terminals: Gauge,
    reserved_tokens: Gauge,
    mirrored_streams: Gauge,
    live_anchors: Gauge,
    evictions: Counter,
    moved_streams: Counter,
    aborted_streams: Counter,
    private_by_default: Counter,
    alarms: Counter,
    refusals: Labelled<Counter>,
}

impl Metrics {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("draftmesh");
        let serving = add(registry, "serving", "1 while this anchor can serve gateways");
        let registry = registry.sub_registry_with_prefix("ledger");
        let commit_seconds = Histogram::new(exponential_buckets(0.000_25, 2.0, 15));
        let help = "Time from proposing tokens until a quorum has synced them";
        registry.register("commit_seconds", help, commit_seconds.clone());
        Self {
            serving,
            commit_seconds,
            running_streams: add(registry, "running_streams", "Streams running on any anchor"),
            ended_streams: add(registry, "ended_streams", "Ended streams kept for a resume"),
            stored_bytes: add(registry, "stored_bytes", "Memory reserved or used for streams"),
            usage_bytes: add(registry, "usage_bytes", "Memory used for the daily totals"),
            terminals: add(registry, "terminals", "Terminals listed, missing ones included"),
            reserved_tokens: add(registry, "reserved_tokens", "Cache reserved by running streams"),
            mirrored_streams: add(registry, "mirrored_streams", "Streams with a copy on a standby"),
            live_anchors: add(registry, "live_anchors", "Anchors that may be given streams"),
            evictions: add(registry, "evictions", "Anchors evicted as dead"),
            moved_streams: add(registry, "moved_streams", "Streams given to another anchor"),
            aborted_streams: add(registry, "aborted_streams", "Streams that no anchor could run"),
            private_by_default: add(
                registry,
                "private_by_default",
                "Requests that ran as private because the directory gave no level in time",
            ),
            alarms: add(registry, "alarms", "Appends that only a faulty anchor could have made"),
            refusals: add(registry, "refusals", "Requests that this anchor refused"),
        }
    }

    /// A node with no model runs no streams, so it must not be counted among the anchors that serve.
    pub(crate) fn of(role: Role, registry: &mut Registry) -> Self {
        let name = match role {
            Role::Anchor => return Self::new(registry),
            Role::Witness => "draftmesh_witness_ready",
            Role::Directory => "draftmesh_directory_ready",
        };
        let serving = add(registry, name, "1 while this node is up to date with the ledger");
        Self { serving, ..Self::new(&mut Registry::default()) }
    }

    pub(crate) fn observe(&self, state: &State, usage: Usage) {
        self.running_streams.set(state.streams().running().len() as i64);
        self.ended_streams.set(state.streams().ended().len() as i64);
        self.stored_bytes.set(
            (state.streams().running_charges().total() + state.streams().ended().charges().total())
                as i64,
        );
        self.usage_bytes.set(state.daily_totals().bytes() as i64);
        self.terminals.set(state.terminal_list().len() as i64);
        self.reserved_tokens.set(usage.reserved_tokens as i64);
        self.mirrored_streams.set(state.streams().totals().mirrored_streams as i64);
        self.live_anchors
            .set(state.anchors().members().filter(|member| member.alive).count() as i64);
    }

    pub(crate) fn count(&self, event: Event) {
        let counter = match event {
            Event::Joined(_) | Event::Left(_) | Event::Appended(..) => return,
            Event::Evicted(_) => &self.evictions,
            Event::Moved(_) => &self.moved_streams,
            Event::Aborted(_) | Event::TimedOut(_) => &self.aborted_streams,
            Event::NoLevel => &self.private_by_default,
            Event::Alarm(..) => &self.alarms,
        };
        counter.inc();
    }

    pub(crate) fn committed(&self, took: Duration) {
        self.commit_seconds.observe(took.as_secs_f64());
    }

    pub(crate) fn refused(&self, refusal: &Refusal) {
        let reason = match refusal {
            Refusal::Invalid { .. } | Refusal::TooLong { .. } | Refusal::UnknownModel { .. } => {
                "invalid"
            }
            Refusal::Conflict => "conflict",
            Refusal::Erased | Refusal::Unknown => "erased",
            Refusal::Full { .. } => "full",
            Refusal::OverQuota { .. } => "over_quota",
            Refusal::Unavailable => "unavailable",
            Refusal::Fenced => "fenced",
            Refusal::Revoked => "revoked",
        };
        self.refusals.get_or_create(&[("reason", reason)]).inc();
    }
}
