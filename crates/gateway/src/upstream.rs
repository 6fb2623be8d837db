//! The gateway's side of its links to the anchors of one cluster, or to the nodes of a directory: opening
//! streams, and following them through failovers. Nothing here knows of HTTP.

mod answers;
mod backup;
mod cancellations;
mod checked_parser;
mod connection;
mod discovery;
mod echo;
#[cfg(test)]
pub(crate) mod fixtures;
mod follows;
mod key_lists;
mod live_chats;
mod opening;
mod page;
mod prefill;
mod reply;
mod reports;
mod retry;
mod router;
mod shared;
mod terminals;
mod timeouts;
mod transcript;
mod unread;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use link::Links;
use protocol::cells::Routing;
use protocol::cluster::{Awaited, MembershipId};
use protocol::serving::{CellLoad, FromGateway, Opened, Refusal, SealKey, StreamAction};
use protocol::{Address, CallerId, ClusterId, Position, StreamId};
use secrets::Folder;
use tokio::task::JoinSet;
use tokio::time::sleep;

pub(crate) use answers::Expected;
pub use connection::REDIAL_AFTER;
pub(crate) use live_chats::{LiveChats, LiveTurn};
pub(crate) use page::KnownPage;
pub(crate) use prefill::PrefillReader;
pub(crate) use reply::{Finished, MAX_STEPS, Progress, Reply, Step, finish_reason};
pub(crate) use retry::{BRIEF_TIMEOUT, MAX_UNANSWERED};
pub(crate) use shared::{Histories, Shared};
pub(crate) use terminals::Unread;
pub(crate) use timeouts::QUORUM_TIMEOUT;
pub(crate) use transcript::{PackedPiece, StreamError};

use self::router::AnchorRouter;

/// How often the gateway asks again for tokens that it missed, sends cancellations that have had to
/// wait, and forgets requests that no client waits for.
const SWEEP_EVERY: Duration = Duration::from_millis(100);

/// How a client reads the stream that it opens. Only the gateway needs to know this.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reading {
    /// The stream's id comes from an idempotency key, so the client can find it by asking again.
    pub(crate) repeatable: bool,
    /// The stream is to run on when the client hangs up, even if it is not repeatable.
    pub(crate) background: bool,
    /// How many tokens the client has already, of all the choices together.
    pub(crate) seen: Position,
}

/// What a gateway knows of a cluster before it has heard from it. The fields are as in
/// [`Settings`](crate::Settings).
#[derive(Default)]
pub(crate) struct Contacts {
    pub(crate) anchors: Vec<Address>,
    pub(crate) anchor_list: Option<Folder>,
    pub(crate) cluster: Option<ClusterId>,
    pub(crate) last_membership: Option<MembershipId>,
}

/// One cluster's streams, as this gateway can reach them.
pub(crate) struct Upstream {
    router: Mutex<AnchorRouter>,
    shared: Arc<Shared>,
    requests_sent: AtomicUsize,
}

impl Upstream {
    fn new(contacts: &Contacts, shared: Arc<Shared>) -> Arc<Self> {
        let router = Mutex::new(AnchorRouter::new(contacts, shared.clone()));
        Arc::new(Self { router, shared, requests_sent: AtomicUsize::new(0) })
    }

    /// Keeps a link to each anchor in `contacts`, and to every other that they or the service's layout list,
    /// until the tasks are dropped.
    pub(crate) fn connect(
        contacts: Contacts,
        shared: Arc<Shared>,
        links: &Links,
    ) -> (Arc<Self>, JoinSet<()>) {
        let (upstream, mut tasks) = (Self::new(&contacts, shared), JoinSet::new());
        for (index, address) in contacts.anchors.into_iter().enumerate() {
            let id = connection::ConnectionId(index);
            tasks.spawn(connection::maintain(upstream.clone(), id, links.clone(), address));
        }
        tasks.spawn(discovery::follow(upstream.clone(), links.clone()));
        tasks.spawn(discovery::reread(upstream.clone(), contacts.anchor_list));
        let swept = upstream.clone();
        tasks.spawn(async move {
            loop {
                sleep(SWEEP_EVERY).await;
                swept.router().sweep();
            }
        });
        (upstream, tasks)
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

    /// Whether the cell can start a stream whose level is pending. One that is out of reach is not asked to.
    pub(crate) fn allows_pending_levels(&self) -> bool {
        self.router().allows_pending_levels()
    }

    /// Reads an existing stream again from its start. Dropping the reader does not cancel the
    /// stream.
    pub(crate) fn reread(
        self: &Arc<Self>,
        stream: StreamId,
        opened: Opened,
        stop: &[String],
        caller: CallerId,
    ) -> Reply {
        let transcript = self.router().follow(stream, &opened);
        let mut reply =
            Reply::new(self.clone(), stream, stop, opened, transcript, Position(0), None);
        reply.caller = caller;
        reply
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

    /// Asks the anchors until one answers, through an election if need be.
    pub(crate) async fn ask<T: Expected>(
        &self,
        request: impl Fn(u64) -> FromGateway,
    ) -> Result<T, Refusal> {
        retry::ask(self, request, self.next_anchor()).await
    }

    /// The same, but fails at once if the cluster has been out of reach for longer than a request waits.
    pub(crate) async fn ask_unless_down<T: Expected>(
        &self,
        request: impl Fn(u64) -> FromGateway,
    ) -> Result<T, Refusal> {
        if self.is_down() { Err(Refusal::Unavailable) } else { self.ask(request).await }
    }

    /// Asks each anchor that serves at most once, for an answer that the asker can do without.
    pub(crate) async fn ask_briefly<T: Expected>(
        &self,
        timeout: Duration,
        request: impl Fn(u64) -> FromGateway,
    ) -> Result<T, Refusal> {
        retry::ask_briefly(self, request, self.next_anchor(), timeout).await
    }

    /// Each request begins with the next anchor of the nearest site, which spreads them out.
    fn next_anchor(&self) -> usize {
        let turn = self.requests_sent.fetch_add(1, Ordering::Relaxed);
        self.router().nearest(turn).map_or(turn, |connection| connection.0)
    }

    fn router(&self) -> MutexGuard<'_, AnchorRouter> {
        self.router.lock().expect("nothing panics while it holds the router")
    }
}

/// The tokens of all the choices together.
pub(crate) fn committed(choices: &[Opened]) -> Position {
    Position(choices.iter().map(|opened| opened.committed.0).sum())
}
