//! What an anchor does with each message from a gateway.

use std::sync::Arc;

use ledger::{Ledger, Lookup};
use protocol::report::Report;
use protocol::serving::{FromGateway, Refusal, ToGateway};
use tokio::time::Instant;

use super::{CloseReason, Connection, SAY_WORKING_EVERY};
use crate::gateways::{BUSY, GatewayService, MAX_UNANSWERED};

/// The most streams that one gateway may follow. It is far more than can run at once.
const MAX_FOLLOWS: usize = 65_536;
/// Before this ledger version, some anchor could not compare a digest that covers the whole of a request.
const FIRST_WITH_WHOLE_DIGESTS: u32 = 23;

impl Connection {
    pub(super) async fn on_message(&mut self, message: FromGateway) -> Result<(), CloseReason> {
        let (mut message, twin) = message.without_twin();
        if let Some((details, (_, chat))) = self.details.take().zip(message.chat_mut()) {
            chat.add_details(details);
        }
        if let Some(privacy) = message.history_privacy_mut() {
            *privacy = std::mem::take(&mut self.history_privacy);
        }
        if let Some(grounding) = message.grounding_mut() {
            *grounding = self.grounding.take();
        }
        if let Some(digest) = message.rest_digest_mut() {
            let is_in_force = self.service.ledger.version() >= FIRST_WITH_WHOLE_DIGESTS;
            *digest = self.rest_digest.take().filter(|_| is_in_force);
        }
        if let Some((_, chat)) = message.chat_mut() {
            // An anchor that cannot follow the settings starts no stream, but can still find one.
            chat.settings = self.service.request_settings().unwrap_or_default();
        }
        match message {
            FromGateway::Details(details) => self.details = Some(details),
            FromGateway::Grounding(grounding) => self.grounding = Some(grounding),
            FromGateway::HistoryPrivacy(privacy) => self.history_privacy = privacy,
            FromGateway::HistoryNews(news) => self.histories.pass_on(news),
            FromGateway::RestDigest(digest) => self.rest_digest = Some(digest),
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
                self.ask_ledger(|ledger| async move {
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
                self.ask_ledger(|ledger| async move {
                    ToGateway::KeysChanged { request_id, outcome: ledger.change_keys(change).await }
                });
            }
            FromGateway::ChangePage { request_id, change } => {
                self.ask_ledger(|ledger| async move {
                    let outcome = ledger.change_page(change).await;
                    ToGateway::PageChanged { request_id, outcome }
                });
            }
            FromGateway::ChangeDocument { request_id, change } => {
                self.ask_ledger(|ledger| async move {
                    let outcome = ledger.change_document(change).await;
                    ToGateway::PageChanged { request_id, outcome }
                });
            }
            FromGateway::ReadDocument { request_id, digest, part } => {
                self.ask_ledger(|ledger| async move {
                    let outcome = ledger.document_part(digest, part).await;
                    ToGateway::DocumentPart { request_id, outcome }
                });
            }
            FromGateway::CatchUp { request_id } => {
                self.ask_ledger(|ledger| async move {
                    ToGateway::CaughtUp { request_id, outcome: ledger.catch_up().await }
                });
            }
            FromGateway::Search { request_id, stream, turn, is_exact } => {
                self.ask_ledger(|ledger| async move {
                    let outcome = ledger.search(stream, turn, is_exact).await;
                    ToGateway::Searched { request_id, outcome }
                });
            }
            FromGateway::SearchStored { request_id, stream } => {
                self.ask_ledger(|ledger| async move {
                    ToGateway::Searched { request_id, outcome: ledger.search_stored(stream).await }
                });
            }
            FromGateway::Usage { request_id, request } => {
                self.ask_ledger(|ledger| async move {
                    ToGateway::Usage { request_id, outcome: ledger.usage(request).await }
                });
            }
            FromGateway::RecordEmbeddingModel { request_id, name, digest } => {
                self.ask_ledger(|ledger| async move {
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

    /// Sends the answer that `ask` gets from the ledger, once there is one.
    fn ask_ledger<Answer>(&mut self, ask: impl FnOnce(Ledger) -> Answer)
    where
        Answer: Future<Output = ToGateway> + Send + 'static,
    {
        self.answers.spawn(ask(self.service.ledger.clone()));
    }

    /// Notes that a request is going to the tokenizer, and returns what its task needs.
    fn begin_work(&mut self, request_id: u64) -> Arc<GatewayService> {
        if self.working.is_empty() {
            self.say_working = Instant::now() + SAY_WORKING_EVERY;
        }
        self.working.insert(request_id);
        self.service.clone()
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
