//! The gateway's side of its links to anchors: opening streams, and following them through failovers.
//! Nothing here knows of HTTP.

mod abandonment;
mod backup;
mod catch_up;
mod checked_parser;
mod connection;
mod departures;
mod discovery;
#[cfg(test)]
pub(crate) mod fixtures;
mod ids;
mod openings;
mod page;
mod pauses;
mod reply;
mod reports;
mod retry;
mod router;
mod transcript;
mod unstored;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use link::{Links, Network};
use protocol::changes::ChangeId;
use protocol::cluster::Awaited;
use protocol::keys::{KeyChange, KeyRefusal};
use protocol::page::{PageChange, PageRefusal};
use protocol::serving::{
    FromGateway, OpenStream, Opened, Refusal, StreamAction, Tokenized, TokenizerTask,
};
use protocol::{AccountId, CallerId, Position, ReaderId, StreamId};
use secrets::Keyring;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::TaskTracker;

pub(crate) use openings::Opening;
pub(crate) use page::KnownPage;
pub(crate) use reply::{Finished, MAX_STEPS, Reply, Step, finish_reason};
pub(crate) use retry::MAX_UNANSWERED;
pub(crate) use transcript::{PackedPiece, StreamError};
pub(crate) use unstored::Receipt;

use self::abandonment::IfAbandoned;
use self::catch_up::CatchUps;
use self::ids::Ids;
use self::router::AnchorRouter;
use crate::Settings;
use crate::metrics::Metrics;

/// How long a new request waits for a quorum: several elections' worth.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(4);
/// How often the gateway asks again for tokens that it missed, forgets requests that no client
/// waits for, and notes whether it is linked, in its lock and to the anchors.
const SWEEP_EVERY: Duration = Duration::from_millis(100);
/// A link's queue has room for every choice of every client to be opened, followed, backed up,
/// let go and cancelled through one anchor at once. It takes memory only for the messages that are in it.
const MESSAGES_PER_STREAM: usize = 6;
/// Further room in that queue, for reports and for the streams of clients that have just left.
const SPARE_MESSAGES: usize = 4096;

/// How a client reads the stream that it opens. Only the gateway needs to know this.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reading {
    /// The stream's id comes from an idempotency key, so the client can find it by asking again.
    pub(crate) repeatable: bool,
    /// The stream is erased as soon as the client has all of it, or can no longer come back for it.
    pub(crate) unstored: bool,
    /// How much of the reply the client has already.
    pub(crate) seen: Position,
}

/// The cluster's streams, as this gateway can reach them.
pub(crate) struct Upstream {
    router: Mutex<AnchorRouter>,
    keys: Keyring,
    catch_ups: CatchUps,
    /// Every reply keeps the gateway's lock alive in this, and so keeps it from being taken for dead.
    /// Whoever needs the router too must take this first.
    ids: Mutex<Ids>,
    /// The openings and erasures, which go on when their clients have left.
    outliving_clients: TaskTracker,
    requests_sent: AtomicUsize,
    pub(crate) metrics: Arc<Metrics>,
    /// The most messages that may wait for one anchor.
    outbox_capacity: usize,
}

impl Upstream {
    pub(crate) fn new(settings: &Settings, network: &dyn Network, metrics: Arc<Metrics>) -> Self {
        Self {
            router: Mutex::new(AnchorRouter::new(settings, metrics.clone())),
            keys: settings.keys.clone(),
            catch_ups: CatchUps::default(),
            ids: Mutex::new(Ids::new(settings.seed, network)),
            outliving_clients: TaskTracker::new(),
            requests_sent: AtomicUsize::new(0),
            metrics,
            outbox_capacity: SPARE_MESSAGES
                + MESSAGES_PER_STREAM
                    * usize::from(StreamId::MAX_CHOICES)
                    * settings.max_connections,
        }
    }

    /// Keeps a link to each anchor in `settings`, and to every other anchor that they list, until the
    /// result is dropped.
    pub(crate) fn connect(self: &Arc<Self>, links: &Links, settings: &Settings) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        for (index, address) in settings.anchors.iter().enumerate() {
            tasks.spawn(connection::maintain(
                self.clone(),
                connection::ConnectionId(index),
                links.clone(),
                address.clone(),
            ));
        }
        tasks.spawn(discovery::follow(self.clone(), links.clone()));
        if let Some(folder) = settings.anchor_list.clone() {
            tasks.spawn(discovery::reread(self.clone(), folder));
        }
        tasks.spawn(catch_up::serve(self.clone()));
        let upstream = self.clone();
        tasks.spawn(async move {
            loop {
                let ((), woke) = pauses::watch(sleep(SWEEP_EVERY)).await;
                if woke.is_some() {
                    upstream.router().note_pause();
                }
                upstream.router().repair_gaps();
                upstream.router().sweep_requests();
                upstream.router().send_waiting_cancellations();
                let is_linked = upstream.anchors_serving() > 0;
                let mut ids = upstream.ids();
                ids.note_linked(is_linked);
                if is_linked {
                    upstream.router().send_to_all(|connection| ids.say_ticks(connection));
                }
            }
        });
        tasks
    }

    pub(crate) fn anchors_serving(&self) -> usize {
        self.router().anchors_serving()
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

    /// The name of the anchors' model. Waits only if no anchor has ever been heard from.
    pub(crate) async fn model(&self) -> Result<String, Refusal> {
        let mut model = self.router().model();
        match timeout(QUORUM_TIMEOUT, model.wait_for(Option::is_some)).await {
            Ok(Ok(model)) => model.clone().ok_or(Refusal::Unavailable),
            _ => Err(Refusal::Unavailable),
        }
    }

    /// The chat page's settings, with every change that was committed before the call.
    pub(crate) async fn page(&self) -> Result<Arc<KnownPage>, Refusal> {
        self.catch_up().await.map(|_| self.known_page())
    }

    /// The chat page's settings as they were last heard of, or the built-in ones.
    pub(crate) fn known_page(&self) -> Arc<KnownPage> {
        self.router().page()
    }

    /// An id that no gateway has made before.
    pub(crate) fn fresh_id(&self) -> StreamId {
        self.ids().fresh_stream()
    }

    pub(crate) fn fresh_reader(&self) -> ReaderId {
        ReaderId(self.fresh_id().0 as u64)
    }

    /// Starts the stream that `opening` describes, or finds it, and follows it.
    ///
    /// `pay` is told how many tokens the stream has already, before any is fetched, and may refuse. It is
    /// kept until the opening is done, even if the client hangs up, so it can hold the client's permit.
    pub(crate) async fn open<E: Send + 'static, F: Future<Output = Result<(), E>> + Send>(
        self: &Arc<Self>,
        opening: OpenStream,
        reading: Reading,
        pay: impl FnOnce(Position) -> F + Send + 'static,
    ) -> Result<Result<Reply, E>, Refusal> {
        let (upstream, asked) = (self.clone(), Instant::now());
        // Run in a separate task, which finishes even if the client leaves meanwhile. Its `Reply`
        // is then dropped, and that cancels the stream.
        let task = self.outliving_clients.spawn(async move {
            let _opening = Opening::new(upstream.clone(), opening.stream);
            let opened = upstream.start_or_find(&opening, reading, asked).await?;
            let paid = pay(opened.committed).await;
            Ok(paid.map(|()| upstream.follow(&opening, opened, reading, asked)))
        });
        task.await.unwrap_or(Err(Refusal::Unavailable))
    }

    async fn start_or_find(
        &self,
        opening: &OpenStream,
        Reading { repeatable, seen, .. }: Reading,
        asked: Instant,
    ) -> Result<Opened, Refusal> {
        let request = |request_id| FromGateway::Open { request_id, opening: opening.clone() };
        let opened = self.ask_for_a_reader(opening.stream, request).await;
        if !repeatable && opened == Err(Refusal::Unavailable) {
            // The ledger may have opened the stream although no answer came, so cancel it.
            self.router().cancel(opening.stream, asked);
        }
        let opened = opened?;
        if opening.model.as_ref().is_some_and(|wanted| *wanted != opened.model) {
            return Err(Refusal::Conflict);
        }
        if seen > opened.committed {
            let message = format!("this stream has only {} tokens so far", opened.committed);
            return Err(Refusal::Invalid { field: "Last-Event-ID".to_owned(), message });
        }
        Ok(opened)
    }

    fn follow(
        self: Arc<Self>,
        opening: &OpenStream,
        opened: Opened,
        Reading { repeatable, unstored, seen }: Reading,
        asked: Instant,
    ) -> Reply {
        let OpenStream { stream, caller, resuming, background, .. } = *opening;
        let unresumable_since = (!repeatable && !background).then_some(asked);
        let if_abandoned = IfAbandoned::for_request(&opened);
        let transcript =
            self.router().follow(stream, opened.owner, unresumable_since, if_abandoned);
        let began = (!resuming).then_some(asked);
        let mut reply =
            Reply::new(self, stream, &opening.chat.stop, opened, transcript, seen, began);
        if unstored {
            reply.erase_afterwards(opening.reader, asked);
        }
        reply.charged_to = Some(caller.account());
        reply.caller = caller;
        reply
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
        let if_abandoned = IfAbandoned::for_read(&opened);
        let transcript = self.router().follow(stream, opened.owner, None, if_abandoned);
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
        caller: Option<CallerId>,
    ) -> Result<(), Refusal> {
        match self.act(stream, StreamAction::Erase, caller).await {
            Ok(_) | Err(Refusal::Erased) => Ok(()),
            Err(refusal) => Err(refusal),
        }
    }

    /// Finds, cancels or erases a stream, and returns what the ledger then holds of it. The ledger
    /// refuses a `caller` whose key has been revoked.
    pub(crate) async fn act(
        &self,
        stream: StreamId,
        action: StreamAction,
        caller: Option<CallerId>,
    ) -> Result<Opened, Refusal> {
        let request = |request_id| FromGateway::Act { request_id, stream, action, caller };
        match action {
            StreamAction::Hold(..) | StreamAction::Attach(_) => {
                self.ask_for_a_reader(stream, request).await
            }
            _ => retry::ask(self, request, self.round_robin()).await,
        }
    }

    /// The action that finds a stream whose tokens a client is going to read.
    pub(crate) fn hold(&self, reader: Option<ReaderId>) -> StreamAction {
        StreamAction::Hold(self.ids().gateway(), reader)
    }

    /// Has any anchor run its tokenizer.
    pub(crate) async fn tokenize(
        &self,
        account: AccountId,
        task: TokenizerTask,
    ) -> Result<Tokenized, Refusal> {
        let request =
            |request_id| FromGateway::Tokenize { request_id, account, task: task.clone() };
        retry::ask(self, request, self.round_robin()).await
    }

    /// The id for a new change that `operator` asks for.
    pub(crate) async fn change_id(&self, operator: CallerId) -> Result<ChangeId, Refusal> {
        Ok(ChangeId { operator, after: self.catch_up().await?, nonce: self.fresh_id().0 })
    }

    /// Has the ledger add or revoke keys. It is the ledger that decides whether the operator may.
    pub(crate) async fn change_keys(
        &self,
        change: &KeyChange,
    ) -> Result<Result<(), KeyRefusal>, Refusal> {
        let request = |request_id| FromGateway::ChangeKeys { request_id, change: change.clone() };
        retry::ask(self, request, self.round_robin()).await
    }

    /// Has the ledger replace the chat page's settings, if the operator may.
    pub(crate) async fn change_page(
        &self,
        change: &PageChange,
    ) -> Result<Result<(), PageRefusal>, Refusal> {
        let request = |request_id| FromGateway::ChangePage { request_id, change: change.clone() };
        retry::ask(self, request, self.round_robin()).await
    }

    /// Spreads requests over the anchors.
    fn round_robin(&self) -> usize {
        self.requests_sent.fetch_add(1, Ordering::Relaxed)
    }

    fn ids(&self) -> MutexGuard<'_, Ids> {
        self.ids.lock().expect("nothing panics while it holds the ids")
    }

    fn router(&self) -> MutexGuard<'_, AnchorRouter> {
        self.router.lock().expect("nothing panics while it holds the router")
    }
}

/// The id of the stream for a caller's idempotency key. Another caller who uses the same key gets a
/// different id.
pub(crate) fn keyed_stream(caller: CallerId, key: &[u8]) -> StreamId {
    stream_id("draftmesh keyed stream", caller.0, key)
}

/// Derives a stream id by a one-way hash. The id cannot be computed without `scope` and `name`, and
/// does not reveal them.
pub(crate) fn stream_id(kind: &str, scope: u64, name: &[u8]) -> StreamId {
    let mut hasher = blake3::Hasher::new_derive_key(kind);
    let mut id = [0; 16];
    hasher.update(&scope.to_le_bytes()).update(name).finalize_xof().fill(&mut id);
    StreamId(u128::from_le_bytes(id))
}
