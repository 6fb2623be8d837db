//! Serves gateways: opens their streams, and delivers what has been committed.

pub(crate) mod announcements;
mod chat_levels;
mod fair_queue;
mod key_news;
mod request_tokenizer;
mod window;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use directory::Borrower;
use futures::FutureExt;
use ledger::{Committed, Follower, Ledger, Lookup, StreamRequest, Updates};
use link::{Link, Sender};
use protocol::report::{PeersGain, Report, Supplement};
use protocol::serving::{FromGateway, Prefill, Refusal, Status, ToGateway};
use protocol::{AnchorId, StreamId};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use self::announcements::Announcements;
use self::chat_levels::ChatLevels;
pub use self::request_tokenizer::{RequestTokenizer, Tokenizing};
use self::window::Window;
use crate::main_loop::StatusClient;
use crate::terminals::Terminals;

/// A gateway that reads nothing for this long is disconnected, and can follow its streams afresh.
pub(crate) const SEND_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a gateway is told that its request is still in the tokenizer. It is well within the
/// time after which a gateway would ask a second anchor.
const SAY_WORKING_EVERY: Duration = Duration::from_millis(100);
/// The most requests of one gateway that may await their answers.
pub(crate) const MAX_UNANSWERED: usize = 2048;
/// The most streams that one gateway may follow. It is far more than can run at once.
const MAX_FOLLOWS: usize = 65_536;
/// The answer when too many of a gateway's requests are waiting. It is not `Full`, which the client
/// would get as a 429: the cluster may have room, and the request may be a resume. With
/// `Unavailable`, the gateway tries another anchor.
const BUSY: Refusal = Refusal::Unavailable;

/// What all of an anchor's gateways share.
pub struct GatewayService {
    /// This anchor.
    pub anchor: AnchorId,
    /// The name of the model that it serves.
    pub model_name: String,
    /// The length of that model's context.
    pub context_tokens: u32,
    /// The size of its KV cache.
    pub cache_tokens: u64,
    /// The SIMD instructions that a real model runs with, for the operator.
    pub instructions: Option<String>,
    /// Its replica of the ledger.
    pub ledger: Ledger,
    /// Opens streams there, with places from other cells if need be.
    pub borrower: Borrower,
    /// Turns chats into tokens.
    pub tokenizer: Arc<RequestTokenizer>,
    /// Asks the pass loop what it is doing.
    pub status_client: StatusClient,
    /// The terminals that it has heard from.
    pub terminals: Arc<Terminals>,
}

impl GatewayService {
    /// If this release cannot follow the cluster's settings, the gateway is to ask another anchor.
    fn request_settings(&self) -> Result<model::RequestSettings, Refusal> {
        self.ledger.request_settings().ok_or(Refusal::Unavailable)
    }
}

/// Why a gateway's link ended.
#[derive(Debug, thiserror::Error)]
enum CloseReason {
    #[error(transparent)]
    Link(#[from] link::Error),
    #[error("it stopped reading")]
    NotReading,
    #[error("it follows too many streams")]
    TooManyFollows,
}

/// Serves one gateway until its link ends.
pub async fn serve(service: Arc<GatewayService>, link: Link) {
    let version = link.version();
    let _earlier_gateway =
        (version < FromGateway::DETAILS_VERSION).then(|| service.ledger.note_earlier_gateway());
    let (sender, receiver) = link.split();
    let (follower, backups) = (service.ledger.follower(), service.ledger.follower());
    let GatewayService { anchor, context_tokens, cache_tokens, .. } = *service;
    let model = service.model_name.clone();
    let status = Status { anchor, model, context_tokens, cache_tokens, ..Status::default() };
    let announcements = Announcements::new(service.ledger.clone(), status, version);
    let mut connection = Connection {
        service,
        sender,
        announcements,
        follower,
        backups,
        window: Window::new(),
        preparing: JoinSet::new(),
        working: BTreeSet::new(),
        say_working: Instant::now(),
        answers: JoinSet::new(),
        levels: ChatLevels::default(),
        reports: JoinSet::new(),
        process: None,
        details: None,
        grounding: None,
        link_version: version,
    };
    let Err(reason) = connection.run(receiver).await;
    tracing::info!(%reason, "a gateway's link ended");
}

/// One gateway's link. No tokens are queued for it: while the gateway is slow, its positions in its
/// streams stop advancing, and no one else waits.
struct Connection {
    service: Arc<GatewayService>,
    sender: Sender<ToGateway>,
    announcements: Announcements,
    follower: Follower,
    /// The streams that the gateway follows on another anchor.
    backups: Follower,
    window: Window,
    /// Openings that are being tokenized, after which they go to the ledger.
    preparing: JoinSet<(u64, Lookup, Result<StreamRequest, Refusal>)>,
    /// The requests that the tokenizer has, and when the gateway is next told so.
    working: BTreeSet<u64>,
    say_working: Instant,
    answers: JoinSet<ToGateway>,
    levels: ChatLevels,
    reports: JoinSet<Option<(u64, Report)>>,
    /// The gateway's process is named in the reports for as long as this is kept.
    process: Option<Arc<u64>>,
    link_version: u8,
    /// These belong to the chat in the gateway's next message.
    details: Option<model::ChatDetails>,
    /// The same for its grounding.
    grounding: Option<Box<protocol::documents::Grounding>>,
}

impl Connection {
    async fn run(
        &mut self,
        mut receiver: link::Receiver<FromGateway>,
    ) -> Result<std::convert::Infallible, CloseReason> {
        let mut prefills = self.service.status_client.prefills.subscribe();
        loop {
            let (is_open, next_probe) = (self.window.is_open(), self.window.next_probe());
            let deadline = next_probe.unwrap_or(self.window.last_change() + SEND_TIMEOUT);
            tokio::select! {
                biased;
                news = self.announcements.next() => self.send(news).await?,
                Some(answer) = next_result(&mut self.answers) => {
                    match answer {
                        ToGateway::Tokenized { request_id, .. } => _ = self.working.remove(&request_id),
                        ToGateway::Opened { request_id, .. } => self.levels.end(request_id),
                        _ => {}
                    }
                    // An answer never overtakes a change that was applied before it was made.
                    while let Some(news) = self.announcements.next_change() {
                        self.send(news).await?;
                    }
                    // Tokens go first, or a flood of answers would pause every reply on this link.
                    if is_open && let Some(updates) = self.follower.next().now_or_never()
                    {
                        self.deliver(updates).await?;
                    }
                    self.send(answer).await?;
                }
                Some((request_id, lookup, request)) = next_result(&mut self.preparing) => {
                    self.working.remove(&request_id);
                    let answer = open(self.service.clone(), request_id, lookup, request);
                    self.await_opening(request_id, lookup, answer);
                }
                () = sleep_until(self.say_working), if !self.working.is_empty() => {
                    self.say_working = Instant::now() + SAY_WORKING_EVERY;
                    self.send(ToGateway::Working(self.working.iter().copied().collect())).await?;
                }
                Some(report) = next_result(&mut self.reports) => {
                    if let Some((request_id, report)) = report {
                        self.send(ToGateway::Supplement(Supplement::of(&report))).await?;
                        if let Some(gain) = report.work.peers_gain
                            && self.link_version >= PeersGain::LINK_VERSION
                        {
                            self.send(ToGateway::PeersGain(gain)).await?;
                        }
                        self.send(ToGateway::Report { request_id, report: report.into() }).await?;
                    }
                }
                message = receiver.recv() => self.on_message(message?).await?,
                updates = self.follower.next(), if is_open => {
                    self.deliver(updates).await?;
                    // Otherwise one account that fills the window would stop everyone's backups.
                    if let Some(Updates { committed, .. }) = self.backups.next().now_or_never() {
                        self.send_tokens(&committed).await?;
                    }
                }
                updates = self.backups.next(), if is_open => self.send_tokens(&updates.committed).await?,
                Ok(()) = prefills.changed(), if self.link_version >= Prefill::LINK_VERSION => {
                    let latest = prefills.borrow_and_update().clone();
                    self.send_prefills(latest).await?;
                }
                () = sleep_until(deadline), if !is_open => {
                    next_probe.ok_or(CloseReason::NotReading)?;
                }
            }
        }
    }

    async fn on_message(&mut self, message: FromGateway) -> Result<(), CloseReason> {
        let (mut message, twin) = message.without_twin();
        if let Some((details, (_, chat))) = self.details.take().zip(message.chat_mut()) {
            chat.add_details(details);
        }
        if let Some(grounding) = message.grounding_mut() {
            *grounding = self.grounding.take();
        }
        if let Some((_, chat)) = message.chat_mut() {
            // An anchor that cannot follow the settings starts no stream, but can still find one.
            chat.settings = self.service.request_settings().unwrap_or_default();
            if self.link_version < FromGateway::DETAILS_VERSION {
                chat.settings.prompt_version = model::PromptVersion::V1;
            }
        }
        match message {
            FromGateway::Details(details) => self.details = Some(details),
            FromGateway::Grounding(grounding) => self.grounding = Some(grounding),
            FromGateway::OpenKeyed { .. } => unreachable!("it has just become an `Open`"),
            FromGateway::Open { request_id, .. }
            | FromGateway::Act { request_id, .. }
            | FromGateway::ChangeKeys { request_id, .. }
            | FromGateway::ChangePage { request_id, .. }
            | FromGateway::ChangeDocument { request_id, .. }
            | FromGateway::ReadDocument { request_id, .. }
            | FromGateway::CatchUp { request_id }
            | FromGateway::Search { request_id, .. }
            | FromGateway::SearchStored { request_id, .. }
            | FromGateway::Terminals { request_id, .. }
            | FromGateway::Usage { request_id, .. }
            | FromGateway::RecordEmbeddingModel { request_id, .. }
            | FromGateway::Tokenize { request_id, .. }
                if self.preparing.len() + self.answers.len() >= MAX_UNANSWERED =>
            {
                self.send(ToGateway::Answer { request_id, outcome: Err(BUSY) }).await?;
            }
            // A stream that exists is not validated again. The system prompt, the model or the
            // queue for grammars' trials may have changed since it was accepted.
            FromGateway::Open { request_id, opening }
                if opening.resuming || self.service.ledger.holds(opening.stream) =>
            {
                let (ledger, lookup) = (self.service.ledger.clone(), Lookup::of(&opening));
                self.levels.begin(request_id, opening.routing);
                self.await_opening(request_id, lookup, async move {
                    let found = ledger.find(lookup).await;
                    // If the ledger has just forgotten the stream, the gateway's retry starts it anew.
                    let outcome = found.and_then(|found| found.ok_or(Refusal::Unavailable));
                    ToGateway::Opened { request_id, outcome }
                });
            }
            FromGateway::Open { request_id, opening } => {
                let service = self.begin_work(request_id);
                self.levels.begin(request_id, opening.routing);
                self.preparing.spawn(async move {
                    let lookup = Lookup::of(&opening);
                    let request = async {
                        service.request_settings()?;
                        service.tokenizer.prepare(opening).await
                    };
                    (request_id, lookup, request.await.map(|it| it.with_twin(twin)))
                });
            }
            FromGateway::Level { request_id, routing } => self.levels.hear(request_id, routing),
            FromGateway::Act { request_id, stream, action, caller, seal, routing } => {
                let ledger = self.service.ledger.clone();
                self.answers.spawn(async move {
                    let outcome = ledger.act(stream, action, caller.into(), seal, routing).await;
                    ToGateway::Answer { request_id, outcome }
                });
            }
            FromGateway::Tokenize { request_id, account, task } => {
                let service = self.begin_work(request_id);
                self.answers.spawn(async move {
                    let outcome = async {
                        service.request_settings()?;
                        service.tokenizer.run(account, task).await
                    };
                    ToGateway::Tokenized { request_id, outcome: outcome.await }
                });
            }
            FromGateway::Follow { .. } | FromGateway::Backup { .. }
                if self.follower.following().max(self.backups.following()) >= MAX_FOLLOWS =>
            {
                return Err(CloseReason::TooManyFollows);
            }
            FromGateway::Follow { stream, from, key } => self.follower.follow(stream, from, key),
            FromGateway::GetReport { request_id, named } => {
                self.reports.spawn(report(self.service.clone(), request_id, named));
            }
            FromGateway::Process(process) => _ = self.process.get_or_insert(process.into()),
            FromGateway::Publish(report) => {
                self.service.status_client.publish(report, self.process.as_ref())
            }
            FromGateway::ChangeKeys { request_id, change } => {
                let ledger = self.service.ledger.clone();
                self.answers.spawn(async move {
                    ToGateway::KeysChanged { request_id, outcome: ledger.change_keys(change).await }
                });
            }
            FromGateway::ChangePage { request_id, change } => {
                let ledger = self.service.ledger.clone();
                self.answers.spawn(async move {
                    ToGateway::PageChanged { request_id, outcome: ledger.change_page(change).await }
                });
            }
            FromGateway::ChangeDocument { request_id, change } => {
                let ledger = self.service.ledger.clone();
                self.answers.spawn(async move {
                    let outcome = ledger.change_document(change).await;
                    ToGateway::PageChanged { request_id, outcome }
                });
            }
            FromGateway::ReadDocument { request_id, digest, part } => {
                let ledger = self.service.ledger.clone();
                self.answers.spawn(async move {
                    let outcome = ledger.document_part(digest, part).await;
                    ToGateway::DocumentPart { request_id, outcome }
                });
            }
            FromGateway::CatchUp { request_id } => {
                let ledger = self.service.ledger.clone();
                self.answers.spawn(async move {
                    ToGateway::CaughtUp { request_id, outcome: ledger.catch_up().await }
                });
            }
            FromGateway::Search { request_id, stream, turn, is_exact } => {
                let ledger = self.service.ledger.clone();
                self.answers.spawn(async move {
                    let outcome = ledger.search(stream, turn, is_exact).await;
                    ToGateway::Searched { request_id, outcome }
                });
            }
            FromGateway::SearchStored { request_id, stream } => {
                let ledger = self.service.ledger.clone();
                self.answers.spawn(async move {
                    ToGateway::Searched { request_id, outcome: ledger.search_stored(stream).await }
                });
            }
            FromGateway::Usage { request_id, request } => {
                let ledger = self.service.ledger.clone();
                self.answers.spawn(async move {
                    ToGateway::Usage { request_id, outcome: ledger.usage(request).await }
                });
            }
            FromGateway::RecordEmbeddingModel { request_id, name, digest } => {
                let ledger = self.service.ledger.clone();
                self.answers.spawn(async move {
                    let outcome = ledger.record_embedding_model(name, digest).await.map(Some);
                    ToGateway::EmbeddingModel { request_id, outcome }
                });
            }
            FromGateway::Terminals { request_id, source, request } => {
                let service = self.service.clone();
                self.answers.spawn(async move {
                    let outcome = service.terminals.answer(&service.ledger, source, request).await;
                    ToGateway::Terminals { request_id, outcome }
                });
            }
            // This anchor has taken over the address of a directory's node.
            FromGateway::Route { request_id, .. } => {
                let outcome = Err(Refusal::Unavailable);
                self.send(ToGateway::Routed { request_id, outcome }).await?;
            }
            FromGateway::Unfollow(stream) => self.follower.unfollow(stream),
            FromGateway::Backup { stream, from, key } => self.backups.follow(stream, from, key),
            FromGateway::EndBackup(stream) => self.backups.unfollow(stream),
            FromGateway::Acknowledge { messages, took } => self.window.acknowledge(messages, took),
            FromGateway::Revocations(revoked) => self.announcements.note_revocations(revoked),
            FromGateway::Cancel(stream) => self.service.ledger.cancel(stream),
        }
        Ok(())
    }

    fn await_opening(
        &mut self,
        request_id: u64,
        request: Lookup,
        answer: impl Future<Output = ToGateway> + Send + 'static,
    ) {
        let ledger = self.service.ledger.clone();
        self.answers.spawn(self.levels.settle_during(request_id, (ledger, request), answer));
    }

    /// Notes that a request is going to the tokenizer, and returns what its task needs.
    fn begin_work(&mut self, request_id: u64) -> Arc<GatewayService> {
        if self.working.is_empty() {
            self.say_working = Instant::now() + SAY_WORKING_EVERY;
        }
        self.working.insert(request_id);
        self.service.clone()
    }

    async fn deliver(&mut self, updates: Updates) -> Result<(), CloseReason> {
        self.send_tokens(&updates.committed).await?;
        if !updates.migrated.is_empty() {
            self.send(ToGateway::Migrated(updates.migrated)).await?;
        }
        for stream in updates.gone {
            self.send(ToGateway::Gone(stream)).await?;
        }
        Ok(())
    }

    async fn send_prefills(
        &mut self,
        mut all: Vec<(StreamId, Prefill)>,
    ) -> Result<(), CloseReason> {
        all.retain(|&(stream, _)| self.follower.follows(stream));
        if all.is_empty() { Ok(()) } else { self.send(ToGateway::Prefills(all)).await }
    }

    async fn send_tokens(&mut self, committed: &[Committed]) -> Result<(), CloseReason> {
        if committed.is_empty() {
            return Ok(());
        }
        self.window.add(committed.iter().map(Committed::weight).sum());
        let summaries = Vec::from_iter(committed.iter().filter_map(Committed::summary));
        if !summaries.is_empty()
            && self.link_version >= protocol::serving::Summary::LINK_VERSION
            && self.service.ledger.has_summaries()
        {
            self.send(ToGateway::Summaries(summaries)).await?;
        }
        let deliveries = committed.iter().map(Committed::to_delivery);
        self.send(ToGateway::Deliveries(deliveries.collect())).await
    }

    async fn send(&mut self, message: ToGateway) -> Result<(), CloseReason> {
        // Every gateway of a service has a link to this anchor.
        if matches!(message, ToGateway::Layout(_)) {
            self.sender.pad_seldom();
        }
        let sent = timeout(SEND_TIMEOUT, self.sender.send(&message)).await;
        Ok(sent.map_err(|_| CloseReason::NotReading)??)
    }
}

async fn open(
    service: Arc<GatewayService>,
    request_id: u64,
    lookup: Lookup,
    request: Result<StreamRequest, Refusal>,
) -> ToGateway {
    let outcome = match request {
        Ok(request) => service.borrower.open(request).await,
        Err(Refusal::Unavailable) => Err(Refusal::Unavailable),
        // This replica may have been behind, and the request a repeat after all.
        Err(refusal) => service.ledger.find(lookup).await.and_then(|found| found.ok_or(refusal)),
    };
    ToGateway::Opened { request_id, outcome }
}

/// Never returns if a task has been cancelled, since only the end of the runtime does that. The
/// caller's own task is then about to be cancelled too.
pub(crate) async fn next_result<T: 'static>(tasks: &mut JoinSet<T>) -> Option<T> {
    match tasks.join_next().await? {
        Err(error) if error.is_cancelled() => std::future::pending().await,
        ended => Some(ended.expect("no gateway's request causes a panic")),
    }
}

async fn report(
    service: Arc<GatewayService>,
    request_id: u64,
    named: Option<String>,
) -> Option<(u64, Report)> {
    let report = service.status_client.report(named).await?;
    let serving = *service.ledger.serving().borrow();
    let (ledger, instructions) = (service.ledger.report(), service.instructions.clone());
    let report = Report { anchor: service.anchor, serving, ledger, instructions, ..report };
    Some((request_id, report))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 529.
    #[test]
    fn a_link_does_not_panic_when_the_runtime_ends_its_requests_first() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let mut requests = JoinSet::new();
        requests.spawn_on(std::future::pending::<()>(), runtime.handle());
        drop(runtime);
        assert_eq!(next_result(&mut requests).now_or_never(), None);
    }
}
