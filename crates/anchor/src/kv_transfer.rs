//! Sends and receives KV blocks between anchors. [`Mirror`] decides what to copy, and when.
//!
//! An anchor dials each one that it has something for, and keeps that link. Everything that happens
//! on a link comes to the pass loop as an [`Event`], since the loop owns the KV cache.

mod links;
mod metrics;
mod shared_memory;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use ledger::Ledger;
use link::Links;
use prometheus_client::registry::Registry;
use protocol::kv_transfer::{Request, Response};
use protocol::{AnchorId, StreamId};
use speculation::{KvCache, Mirror, Offload, Offloaded};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

pub(crate) use self::links::Receiving;
use self::links::{Outbox, Pacer};
use self::metrics::TransferMetrics;
pub(crate) use self::shared_memory::{DeleteOnExit, HostFile};
use crate::now;

/// The longest that one message may occupy a link. An urgent fetch waits no longer than this behind
/// it.
const BATCH_TIME: Duration = Duration::from_millis(10);
/// The size of the queue of events. It can be small, since each link has only a few messages in
/// flight.
const EVENTS: usize = 256;

/// Something for [`KvTransfer::handle`].
pub(crate) enum Event {
    Request(Request, oneshot::Sender<Response>),
    Response(AnchorId, Response),
    LinkLost(AnchorId),
    /// The model's thread has exported or imported blocks, and took this long.
    Offloaded(Offloaded, Duration),
}

/// The pass loop's end of all transfers.
pub struct KvTransfer {
    mirror: Mirror,
    is_enabled: bool,
    /// The most that this anchor may send, and receive.
    pub(crate) tokens_per_s: f64,
    ledger: Ledger,
    links: Links,
    outboxes: BTreeMap<AnchorId, Outbox>,
    /// Where links are served, since the pass loop's own thread does no I/O.
    runtime: Handle,
    diallers: JoinSet<()>,
    egress: Pacer,
    events: (mpsc::Sender<Event>, mpsc::Receiver<Event>),
    exports: FuturesOrdered<BoxFuture<'static, (Offloaded, Duration)>>,
    metrics: TransferMetrics,
}

impl KvTransfer {
    /// Makes the pass loop's end, and also the handler for links that other anchors dial.
    pub(crate) fn new(
        anchor: AnchorId,
        tokens_per_s: f64,
        block_tokens: usize,
        ledger: Ledger,
        links: Links,
        registry: &mut Registry,
    ) -> (Self, Receiving) {
        let is_enabled = tokens_per_s > 0.0;
        let (events, metrics) = (mpsc::channel(EVENTS), TransferMetrics::register(registry));
        let egress = Pacer::new(tokens_per_s, block_tokens, metrics.tokens("sent"));
        let ingress = Pacer::new(tokens_per_s, block_tokens, metrics.tokens("received"));
        let receiving = Receiving { events: events.0.clone(), ingress, is_enabled };
        let batch_blocks = BATCH_TIME.as_secs_f64() * tokens_per_s / block_tokens as f64;
        let mirror = Mirror::new(anchor, batch_blocks.ceil() as usize);
        let (outboxes, diallers, exports) = Default::default();
        let transfer = Self {
            mirror,
            is_enabled,
            tokens_per_s,
            ledger,
            links,
            outboxes,
            runtime: Handle::current(),
            diallers,
            egress,
            events,
            exports,
            metrics,
        };
        (transfer, receiving)
    }

    /// Sets the anchor to which a stream is mirrored from now on. Pass `None` when the stream
    /// leaves this anchor.
    pub(crate) fn set_standby(&mut self, stream: StreamId, standby: Option<AnchorId>) {
        self.mirror.set_standby(stream, standby.filter(|_| self.is_enabled));
    }

    /// Asks for the blocks that a newly admitted stream lacks, if some anchor has them.
    pub(crate) fn fetch(&mut self, stream: StreamId, from: Option<AnchorId>, cache: &mut KvCache) {
        if let Some(from) = from.filter(|_| self.is_enabled) {
            self.mirror.fetch(stream, from);
            self.flush(cache);
        }
    }

    /// Has `run` export the blocks that have filled, while the next pass is being planned.
    pub(crate) fn export<F>(&mut self, cache: &mut KvCache, run: impl FnOnce(Offload) -> F)
    where
        F: Future<Output = (Offloaded, Duration)> + Send + 'static,
    {
        if let Some(exports) = self.mirror.take_exports(cache, now()) {
            self.exports.push_back(Box::pin(run(exports)));
        }
        self.flush(cache);
    }

    /// Has `run` export the tails that are due. No pass may be running.
    pub(crate) fn export_tails<F>(&mut self, cache: &mut KvCache, run: impl FnOnce(Offload) -> F)
    where
        F: Future<Output = (Offloaded, Duration)> + Send + 'static,
    {
        if let Some(exports) = self.mirror.take_tails(cache) {
            self.exports.push_back(Box::pin(run(exports)));
        }
    }

    /// The next event. Cancelling this loses none.
    pub(crate) async fn next(&mut self) -> Event {
        tokio::select! {
            biased;
            Some((done, time)) = self.exports.next() => Event::Offloaded(done, time),
            Some(event) = self.events.1.recv() => event,
        }
    }

    pub(crate) fn handle(&mut self, event: Event, cache: &mut KvCache) {
        match event {
            Event::Request(request, reply) => {
                _ = reply.send(self.mirror.on_request(request, cache, now()));
            }
            Event::Response(anchor, response) => self.mirror.on_response(anchor, response),
            Event::LinkLost(anchor) => {
                self.outboxes.remove(&anchor);
                self.mirror.link_lost(anchor);
                while self.diallers.try_join_next().is_some() {}
            }
            Event::Offloaded(done, time) => {
                self.metrics.count(done.tokens, time);
                cache.finish(done, now());
            }
        }
        self.flush(cache);
    }

    fn flush(&mut self, cache: &mut KvCache) {
        for (anchor, request) in self.mirror.poll(cache, now()) {
            let outbox = self.outboxes.entry(anchor).or_insert_with(|| {
                let address =
                    self.ledger.listings().borrow().get(&anchor).map(|it| it.address.clone());
                let (outbox, queue) = mpsc::unbounded_channel();
                let (links, events) = (self.links.clone(), self.events.0.clone());
                self.diallers
                    .spawn_on(links::dial(anchor, address, links, queue, events), &self.runtime);
                outbox
            });
            // A failure to send can be ignored: the link has failed, and an event will report that.
            _ = outbox.send((self.egress.send(&request), request));
        }
        for (stream, standby) in self.mirror.take_mirrored() {
            self.ledger.report_mirrored(stream, standby);
        }
    }

    /// How fast blocks would be imported. Zero if none has been copied yet.
    pub fn import_tokens_per_s(&self) -> f32 {
        self.metrics.import_tokens_per_s() as f32
    }

    /// Refreshes the gauges.
    pub(crate) fn observe(&self, cache: &KvCache) {
        self.metrics.host_tokens.set(cache.host_tokens() as i64);
    }
}
