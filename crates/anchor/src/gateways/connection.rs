//! One gateway's link: what it waits for, and the order in which it sends answers, news and tokens.

mod requests;

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use ledger::{Committed, Follower, Lookup, StreamRequest, Updates};
use link::{Link, Sender};
use protocol::report::{Report, Supplement};
use protocol::serving::{FromGateway, HistoryNews, Prefill, Refusal, Status, ToGateway};
use protocol::{Privacy, StreamId};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use super::announcements::Announcements;
use super::chat_levels::ChatLevels;
use super::history_relay::RelayLink;
use super::pause::Pause;
use super::window::Window;
use super::{GatewayService, SEND_TIMEOUT, next_result};

/// How often a gateway is told that its request is still in the tokenizer. It is well within the
/// time after which a gateway would ask a second anchor.
const SAY_WORKING_EVERY: Duration = Duration::from_millis(100);
const FIRST_TO_HEAR_DEFAULT_LIMIT: u8 = 17;

/// Why a gateway's link ended.
#[derive(Debug, thiserror::Error)]
enum CloseReason {
    #[error(transparent)]
    Link(#[from] link::Error),
    #[error("it stopped reading")]
    NotReading,
    #[error("it follows too many streams")]
    TooManyFollows,
    #[error("an operator's choice of ledger has begun or ended")]
    Choice,
    #[error("the cluster has been upgraded, and it has not")]
    Outdated,
}

/// Serves one gateway until its link ends.
pub async fn serve(service: Arc<GatewayService>, link: Link) {
    let (ledger, version) = (service.ledger.clone(), link.version());
    let takes_history_news = version >= HistoryNews::LINK_VERSION;
    let (sender, receiver) = link.split();
    let (follower, backups) = (service.ledger.follower(), service.ledger.follower());
    let GatewayService { anchor, context_tokens, cache_tokens, .. } = *service;
    let model = service.model_name.clone();
    let status = Status { anchor, model, context_tokens, cache_tokens, ..Status::default() };
    let announcements = Announcements::new(ledger.clone(), status);
    let mut connection = Connection {
        histories: service.histories.join(),
        takes_history_news,
        history_privacy: Privacy::Open,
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
        rest_digest: None,
    };
    let reason = tokio::select! {
        biased;
        () = ledger.until_gateway_is_outdated(version) => CloseReason::Outdated,
        Err(reason) = connection.run(receiver, version) => reason,
    };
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
    /// These belong to the chat in the gateway's next message.
    details: Option<model::ChatDetails>,
    /// The same for its grounding.
    grounding: Option<Box<protocol::documents::Grounding>>,
    /// The same for the level that its history allows.
    history_privacy: Privacy,
    histories: RelayLink,
    takes_history_news: bool,
    /// The same for the digest of the rest of its request.
    rest_digest: Option<[u8; 16]>,
}

impl Connection {
    async fn run(
        &mut self,
        mut receiver: link::Receiver<FromGateway>,
        version: u8,
    ) -> Result<std::convert::Infallible, CloseReason> {
        if version >= FIRST_TO_HEAR_DEFAULT_LIMIT {
            self.send(ToGateway::DefaultLimit(self.service.default_limit)).await?;
        }
        let mut prefills = self.service.status_client.prefills.subscribe();
        let pause = Pause::of(&self.service.ledger);
        let mut pause_changed = pin!(pause.changed());
        loop {
            let (is_open, next_probe) = (self.window.is_open(), self.window.next_probe());
            let deadline = next_probe.unwrap_or(self.window.last_change() + SEND_TIMEOUT);
            tokio::select! {
                biased;
                () = &mut pause_changed => return Err(CloseReason::Choice),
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
                        if let Some(gain) = report.work.peers_gain {
                            self.send(ToGateway::PeersGain(gain)).await?;
                        }
                        self.send(ToGateway::Report { request_id, report: report.into() }).await?;
                    }
                }
                message = receiver.recv() => {
                    if let Some(message) = Some(message?).filter(|it| pause.admits(it)) {
                        self.on_message(message).await?;
                    }
                }
                updates = self.follower.next(), if is_open => {
                    self.deliver(updates).await?;
                    // Otherwise one account that fills the window would stop everyone's backups.
                    if let Some(Updates { committed, .. }) = self.backups.next().now_or_never() {
                        self.send_tokens(&committed).await?;
                    }
                }
                updates = self.backups.next(), if is_open => self.send_tokens(&updates.committed).await?,
                Ok(()) = prefills.changed() => {
                    let latest = prefills.borrow_and_update().clone();
                    self.send_prefills(latest).await?;
                }
                news = self.histories.next(), if self.takes_history_news => {
                    self.send(ToGateway::HistoryNews(news)).await?;
                }
                () = sleep_until(deadline), if !is_open => {
                    next_probe.ok_or(CloseReason::NotReading)?;
                }
            }
        }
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
        if !summaries.is_empty() {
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
