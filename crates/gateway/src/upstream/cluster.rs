//! One cluster, and what the gateway has heard of it.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use protocol::cells::Routing;
use protocol::cluster::Awaited;
use protocol::serving::{
    CellLoad, FromGateway, HistoryNews, Opened, Refusal, SealKey, StreamAction,
};
use protocol::{CallerId, ClusterId, StreamId};
use tokio::time::sleep;

use super::contacts::Contacts;
use super::router::AnchorRouter;
use super::shared::Shared;

/// How often the gateway asks again for tokens that it missed, sends cancellations that have had to
/// wait, and forgets requests that no client waits for.
pub(super) const SWEEP_EVERY: Duration = Duration::from_millis(100);

/// One cluster's streams, as this gateway can reach them.
pub(crate) struct Upstream {
    router: Mutex<AnchorRouter>,
    pub(super) shared: Arc<Shared>,
    pub(super) requests_sent: AtomicUsize,
}

impl Upstream {
    pub(super) fn new(contacts: &Contacts, shared: Arc<Shared>) -> Arc<Self> {
        let router = Mutex::new(AnchorRouter::new(contacts, shared.clone()));
        Arc::new(Self { router, shared, requests_sent: AtomicUsize::new(0) })
    }

    /// Which cluster this is, once that is known.
    pub(crate) fn cluster(&self) -> Option<ClusterId> {
        self.router().cluster
    }

    /// Waits until the streams of the clients that have hung up are cancelled, as far as they can be.
    pub(crate) async fn finish_cancelling(&self) {
        while self.router().is_cancelling() {
            sleep(SWEEP_EVERY).await;
        }
    }

    /// Tells all who read this cluster's streams that they have been erased.
    pub(crate) fn abandon_streams(&self) {
        self.router().abandon_streams();
    }

    pub(crate) fn anchors_serving(&self) -> usize {
        self.router().anchors_serving()
    }

    /// How busy the cell is, as it last said, with the streams that this gateway has sent it since.
    pub(crate) fn load(&self) -> Option<CellLoad> {
        self.router().load
    }

    /// The size of the serving anchors' KV caches together.
    pub(crate) fn cache_tokens(&self) -> u64 {
        self.router().cache_tokens()
    }

    /// Whether every anchor that serves would refuse any new request.
    pub(crate) fn is_full(&self) -> bool {
        self.router().is_full()
    }

    /// What the anchors are waiting for, if they cannot serve. If they give several reasons, this
    /// is the one closest to the root cause.
    pub(crate) fn awaited(&self) -> Option<Awaited> {
        self.router().awaited()
    }

    /// Whether the anchors are restarting with another model, or are about to.
    pub(crate) fn is_changing_model(&self) -> bool {
        self.router().is_changing_model
    }

    /// The name of the anchors' model, if any has ever been heard from.
    pub(crate) fn known_model(&self) -> Option<String> {
        self.router().model.clone()
    }

    /// The length of that model's context, which no reply can exceed.
    pub(crate) fn context_tokens(&self) -> u32 {
        self.router().context_tokens
    }

    /// The highest limit that a reply can get here if its request sets none, unless no anchor has said.
    pub(crate) fn default_limit(&self) -> Option<u32> {
        self.router().default_limit()
    }

    /// Ends a stream and the other choices of its completion, and has the ledger forget them,
    /// whether or not they were ever opened.
    pub(crate) async fn erase(
        &self,
        stream: StreamId,
        erasure: StreamAction,
        caller: CallerId,
        routing: Option<Routing>,
    ) -> Result<(), Refusal> {
        match self.act(stream, erasure, caller, None, routing).await {
            Ok(_) | Err(Refusal::Erased) => Ok(()),
            Err(refusal) => Err(refusal),
        }
    }

    /// Finds, cancels or erases a stream, and returns what the ledger then holds of it. The ledger
    /// refuses a `caller` whose key has been revoked, and describes a sealed stream only for its `seal`.
    pub(crate) async fn act(
        &self,
        stream: StreamId,
        action: StreamAction,
        caller: CallerId,
        seal: Option<SealKey>,
        routing: Option<Routing>,
    ) -> Result<Opened, Refusal> {
        self.ask(|request_id| FromGateway::Act {
            request_id,
            stream,
            action,
            caller,
            seal,
            routing,
        })
        .await
    }

    /// Takes note of `news`, and sends it to the other gateways through this cluster.
    pub(crate) fn share(&self, news: HistoryNews) {
        self.shared.known_histories.hear(&news);
        self.router().share(news, self.requests_sent.load(Ordering::Relaxed));
    }

    pub(super) fn router(&self) -> MutexGuard<'_, AnchorRouter> {
        self.router.lock().expect("nothing panics while it holds the router")
    }
}
