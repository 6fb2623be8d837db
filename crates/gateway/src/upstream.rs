//! The gateway's side of its links to anchors: opening streams, and following them through failovers.
//! Nothing here knows of HTTP.

mod answers;
mod backup;
mod cancellations;
mod catch_up;
mod checked_parser;
mod connection;
mod discovery;
#[cfg(test)]
pub(crate) mod fixtures;
mod follows;
mod page;
mod randomness;
mod reply;
mod reports;
mod retry;
mod router;
mod timeouts;
mod transcript;
mod unread;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use link::{Delays, Links};
use protocol::changes::ChangeId;
use protocol::cluster::Awaited;
use protocol::keys::{KeyChange, KeyRefusal};
use protocol::page::{PageChange, PageRefusal};
use protocol::serving::{
    FromGateway, OpenStream, Opened, Refusal, SealKey, StreamAction, Tokenized, TokenizerTask,
};
use protocol::{AccountId, CallerId, Position, StreamId};
use secrets::Keyring;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::task::TaskTracker;

pub(crate) use page::KnownPage;
pub(crate) use reply::{Finished, MAX_STEPS, Reply, Step, finish_reason};
pub(crate) use retry::MAX_UNANSWERED;
pub(crate) use transcript::{PackedPiece, StreamError};

use self::answers::Expected;
use self::catch_up::CatchUps;
use self::randomness::Randomness;
use self::reply::HangUp;
use self::router::AnchorRouter;
use self::unread::Unread;
use crate::Settings;
use crate::metrics::Metrics;

/// How often the gateway asks again for tokens that it missed, sends cancellations that have had to
/// wait, and forgets requests that no client waits for.
const SWEEP_EVERY: Duration = Duration::from_millis(100);
/// A link's queue has room for every choice of every client to be opened, followed, backed up,
/// let go and cancelled through one anchor at once. It takes memory only for the messages that are in it.
const MESSAGES_PER_STREAM: usize = 6;
/// Further room in that queue, for reports and for the streams of clients that have just left.
const SPARE_MESSAGES: usize = 4096;
/// The part of the anchors' KV caches that a key's [unread](unread) streams may come to fill, for each
/// gateway. With three anchors that is an eighth of what they admit, as for the patrons at one address.
const UNREAD_SHARE: u64 = 12;
/// How many of those streams one request may find still running before it is refused.
const UNREAD_LOOKUPS: usize = 3;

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

/// The cluster's streams, as this gateway can reach them.
pub(crate) struct Upstream {
    router: Mutex<AnchorRouter>,
    unread: Mutex<Unread>,
    delays: Delays,
    keys: Keyring,
    catch_ups: CatchUps,
    randomness: Randomness,
    /// These go on when their clients have left.
    openings: TaskTracker,
    requests_sent: AtomicUsize,
    pub(crate) metrics: Arc<Metrics>,
    /// The most messages that may wait for one anchor.
    outbox_capacity: usize,
}

impl Upstream {
    pub(crate) fn new(settings: &Settings, delays: Delays, metrics: Arc<Metrics>) -> Self {
        Self {
            router: Mutex::new(AnchorRouter::new(settings, metrics.clone())),
            unread: Mutex::default(),
            delays,
            keys: settings.keys.clone(),
            catch_ups: CatchUps::default(),
            randomness: Randomness::new(settings.seed),
            openings: TaskTracker::new(),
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
                sleep(SWEEP_EVERY).await;
                upstream.router().sweep();
            }
        });
        tasks
    }

    /// Waits until the streams of the clients that have hung up are cancelled, as far as they can be.
    pub(crate) async fn finish_cancelling(&self) {
        self.openings.close();
        self.openings.wait().await;
        while self.router().is_cancelling() {
            sleep(SWEEP_EVERY).await;
        }
    }

    pub(crate) fn anchors_serving(&self) -> usize {
        self.router().anchors_serving()
    }

    /// The same, but just after a pause of this gateway an anchor must first confirm that it has a quorum.
    pub(crate) async fn anchors_known_to_serve(&self) -> usize {
        let is_in_doubt = self.has_just_woken() && self.anchors_serving() > 0;
        if is_in_doubt && self.catch_up_unmetered().await.is_err() {
            return 0;
        }
        self.anchors_serving()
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
        match self.before_giving_up(model.wait_for(Option::is_some)).await {
            Some(Ok(model)) => model.clone().ok_or(Refusal::Unavailable),
            _ => Err(Refusal::Unavailable),
        }
    }

    /// The length of that model's context, which no reply can exceed.
    pub(crate) fn context_tokens(&self) -> u32 {
        self.router().context_tokens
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
        StreamId(u128::from_le_bytes(self.randomness.draw()))
    }

    /// A key that no one can derive again.
    pub(crate) fn fresh_seal(&self) -> SealKey {
        SealKey(self.randomness.draw())
    }

    /// Whether `caller` has left so many streams running that it may start no more of that kind. Those that
    /// have ended are found only now, and `pay` is told the size of each answer.
    pub(crate) async fn has_left_too_many<E, F: Future<Output = Result<(), E>>>(
        &self,
        caller: CallerId,
        pay: impl Fn(usize) -> F,
    ) -> Result<bool, E> {
        let two_chats = 2 * u64::from(self.context_tokens());
        let most_tokens = two_chats.max(self.router().cache_tokens() / UNREAD_SHARE);
        let mut running = 0;
        while running < UNREAD_LOOKUPS {
            let Some(stream) = self.unread().next_beyond(caller, most_tokens) else {
                return Ok(false);
            };
            let found = self.act(stream, StreamAction::Find, caller, None).await;
            pay(protocol::encoded_len(&found)).await?;
            match found {
                Ok(Opened { ended: false, .. }) => running += 1,
                Ok(_) | Err(Refusal::Erased) => self.unread().remove(caller, stream),
                // The request itself will meet the same refusal.
                Err(_) => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Starts the choices that `opening` describes, or finds them, and follows each.
    ///
    /// `pay` is told how many tokens they have already, before any is fetched, and may refuse. It is
    /// kept until the opening is done, even if the client hangs up, so it can hold the client's permit.
    pub(crate) async fn open<E: Send + 'static, F: Future<Output = Result<(), E>> + Send>(
        self: &Arc<Self>,
        opening: OpenStream,
        reading: Reading,
        arrived: Instant,
        pay: impl FnOnce(Position) -> F + Send + 'static,
    ) -> Result<Result<Vec<Reply>, E>, Refusal> {
        let (upstream, asked) = (self.clone(), Instant::now());
        // Run in a separate task, which finishes even if the client leaves meanwhile. Its replies
        // are then dropped, as they would be if it had left later.
        let task = self.openings.spawn(async move {
            let choices = upstream.start_or_find(&opening, reading, arrived).await?;
            let paid = pay(committed(&choices)).await;
            let follow =
                |(index, opened)| upstream.follow(&opening, index, opened, reading, arrived, asked);
            Ok(paid.map(|()| (0..).zip(choices).map(follow).collect()))
        });
        task.await.unwrap_or(Err(Refusal::Unavailable))
    }

    async fn start_or_find(
        &self,
        opening: &OpenStream,
        Reading { repeatable, seen, .. }: Reading,
        arrived: Instant,
    ) -> Result<Vec<Opened>, Refusal> {
        let request = |request_id| FromGateway::Open { request_id, opening: opening.clone() };
        let choices = self.ask::<Vec<Opened>>(request).await;
        if !repeatable && choices == Err(Refusal::Unavailable) {
            // The ledger may have opened the streams although no answer came, so cancel them.
            for stream in opening.stream.choices().take(opening.choices.into()) {
                self.router().cancel(stream, arrived);
            }
        }
        let choices = choices?;
        if opening.model.as_ref().is_some_and(|it| choices.iter().any(|one| one.model != *it)) {
            return Err(Refusal::Conflict);
        }
        if seen > committed(&choices) {
            let message = format!("this stream has only {} tokens so far", committed(&choices));
            return Err(Refusal::Invalid { field: "Last-Event-ID".to_owned(), message });
        }
        Ok(choices)
    }

    fn follow(
        self: &Arc<Self>,
        opening: &OpenStream,
        choice: u8,
        opened: Opened,
        Reading { repeatable, background, seen }: Reading,
        arrived: Instant,
        asked: Instant,
    ) -> Reply {
        let OpenStream { stream, caller, resuming, choices, .. } = *opening;
        let (stream, began) = (stream.choice(choice), (!resuming).then_some(asked));
        // Which tokens of several choices have been seen is known only once they are read by turns.
        let seen = if choices == 1 { seen } else { Position(0) };
        let transcript = self.router().follow(stream, &opened);
        let mut reply =
            Reply::new(self.clone(), stream, &opening.chat.stop, opened, transcript, seen, began);
        let longest = opening.chat.max_tokens.unwrap_or_default().min(self.context_tokens());
        reply.on_hang_up = match (repeatable, background) {
            (_, true) => HangUp::Ignore,
            (true, false) => HangUp::Count { max_tokens: longest },
            (false, false) => HangUp::Cancel { arrived },
        };
        self.unread().remove(caller, stream);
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
        let transcript = self.router().follow(stream, &opened);
        let mut reply =
            Reply::new(self.clone(), stream, stop, opened, transcript, Position(0), None);
        reply.caller = caller;
        reply
    }

    /// Ends a stream and the other choices of its completion, and has the ledger forget them,
    /// whether or not they were ever opened.
    pub(crate) async fn erase(&self, stream: StreamId, caller: CallerId) -> Result<(), Refusal> {
        match self.act(stream, StreamAction::Erase, caller, None).await {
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
    ) -> Result<Opened, Refusal> {
        let request = |request_id| FromGateway::Act {
            request_id,
            stream,
            action,
            caller,
            seal,
            routing: None,
        };
        self.ask(request).await
    }

    /// Has any anchor run its tokenizer.
    pub(crate) async fn tokenize(
        &self,
        account: AccountId,
        task: TokenizerTask,
    ) -> Result<Tokenized, Refusal> {
        let request =
            |request_id| FromGateway::Tokenize { request_id, account, task: task.clone() };
        self.ask(request).await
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
        self.ask(request).await
    }

    /// Has the ledger replace the chat page's settings, if the operator may.
    pub(crate) async fn change_page(
        &self,
        change: &PageChange,
    ) -> Result<Result<(), PageRefusal>, Refusal> {
        let request = |request_id| FromGateway::ChangePage { request_id, change: change.clone() };
        self.ask(request).await
    }

    /// Asks the anchors until one answers. Each request begins with the next, which spreads them out.
    async fn ask<T: Expected>(&self, request: impl Fn(u64) -> FromGateway) -> Result<T, Refusal> {
        retry::ask(self, request, self.requests_sent.fetch_add(1, Ordering::Relaxed)).await
    }

    fn unread(&self) -> MutexGuard<'_, Unread> {
        self.unread.lock().expect("no holder panics")
    }

    fn router(&self) -> MutexGuard<'_, AnchorRouter> {
        self.router.lock().expect("nothing panics while it holds the router")
    }
}

/// The tokens of all the choices together.
fn committed(choices: &[Opened]) -> Position {
    Position(choices.iter().map(|opened| opened.committed.0).sum())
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
