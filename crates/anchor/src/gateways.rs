//! The anchor's door for gateways: it opens streams and delivers what has been committed.

mod intake;
mod lane;

use std::sync::Arc;
use std::time::Duration;

use ledger::{Committed, Follower, Ledger, Updates};
use link::{Link, Sender};
use model::Tokenizer;
use protocol::AnchorId;
use protocol::report::Report;
use protocol::serving::{Delivery, FromGateway, Opening, Piece, Refusal, Status, ToGateway};
use tokio::task::JoinSet;
use tokio::time::timeout;

pub use self::intake::{Intake, Tokenizing};
use crate::passes::StatusClient;

/// A gateway that reads nothing for this long is hung up on, and can follow its streams afresh.
const SEND_TIMEOUT: Duration = Duration::from_secs(2);
/// The most requests of one gateway that may await their answers.
const MAX_OPENINGS: usize = 2048;
/// Far more than can run at once.
const MAX_FOLLOWS: usize = 65_536;
/// A full queue of questions says nothing of room, and may hold the resume of an accepted stream.
/// So it is not answered with `Full`, which would be final: the gateway asks another anchor.
const BUSY: Refusal = Refusal::Unavailable;

/// What all of an anchor's gateways share.
pub struct Desk {
    /// This anchor.
    pub anchor: AnchorId,
    /// The name of the model that it serves.
    pub model_name: String,
    /// Its replica of the ledger.
    pub ledger: Ledger,
    /// Turns chats into tokens.
    pub intake: Intake,
    /// Asks the pass loop what it is doing.
    pub status_client: StatusClient,
}

/// Why a gateway's link ended.
#[derive(Debug, thiserror::Error)]
enum Parting {
    #[error(transparent)]
    Link(#[from] link::Error),
    #[error("it stopped reading")]
    Stuck,
    #[error("it follows too many streams")]
    TooManyFollows,
}

/// Serves one gateway until its link ends.
pub async fn serve(desk: Arc<Desk>, link: Link) {
    let (sender, receiver) = link.split();
    let follower = desk.ledger.follower();
    let conversation =
        Conversation { desk, sender, follower, answers: JoinSet::new(), reports: JoinSet::new() };
    let Err(reason) = conversation.run(receiver).await;
    tracing::info!(%reason, "a gateway's link ended");
}

/// Nothing is queued for a gateway. While it is slow its cursors stand still, and no one else waits.
struct Conversation {
    desk: Arc<Desk>,
    sender: Sender<ToGateway>,
    follower: Follower,
    answers: JoinSet<ToGateway>,
    reports: JoinSet<Option<ToGateway>>,
}

impl Conversation {
    async fn run(
        mut self,
        mut receiver: link::Receiver<FromGateway>,
    ) -> Result<std::convert::Infallible, Parting> {
        let mut serving = self.desk.ledger.serving();
        serving.mark_changed();
        let mut listings = self.desk.ledger.listings();
        listings.mark_changed();
        let mut is_serving = false;
        loop {
            tokio::select! {
                biased;
                Ok(()) = serving.changed() => {
                    is_serving = *serving.borrow_and_update();
                    self.send_status(is_serving).await?;
                }
                // An anchor that does not serve may be far behind.
                Ok(()) = listings.changed(), if is_serving => {
                    let listings = listings.borrow_and_update().clone();
                    let anchors = listings.into_iter().map(|(id, it)| (id, it.address));
                    self.send(ToGateway::Anchors(anchors.collect())).await?;
                }
                Some(answer) = self.answers.join_next() => {
                    self.send(answer.expect("opening a stream never panics")).await?;
                }
                Some(report) = self.reports.join_next() => {
                    if let Some(report) = report.expect("making a report never panics") {
                        self.send(report).await?;
                    }
                }
                message = receiver.recv() => self.on_message(message?).await?,
                updates = self.follower.next() => self.deliver(updates).await?,
            }
        }
    }

    async fn on_message(&mut self, message: FromGateway) -> Result<(), Parting> {
        match message {
            FromGateway::Open { ticket, .. } | FromGateway::Errand { ticket, .. }
                if self.answers.len() >= MAX_OPENINGS =>
            {
                self.send(ToGateway::Answer { ticket, outcome: Err(BUSY) }).await?;
            }
            FromGateway::Open { ticket, opening } => {
                self.answers.spawn(answer(self.desk.clone(), ticket, opening));
            }
            FromGateway::Errand { ticket, stream, errand } => {
                let ledger = self.desk.ledger.clone();
                self.answers.spawn(async move {
                    ToGateway::Answer { ticket, outcome: ledger.errand(stream, errand).await }
                });
            }
            FromGateway::Follow { .. } if self.follower.following() >= MAX_FOLLOWS => {
                return Err(Parting::TooManyFollows);
            }
            FromGateway::Follow { stream, from } => self.follower.follow(stream, from),
            FromGateway::Survey { ticket, named } => {
                self.reports.spawn(report(self.desk.clone(), ticket, named));
            }
            FromGateway::Unfollow(stream) => self.follower.unfollow(stream),
            FromGateway::Cancel(stream) => self.desk.ledger.cancel(stream),
        }
        Ok(())
    }

    async fn deliver(&mut self, updates: Updates) -> Result<(), Parting> {
        if !updates.committed.is_empty() {
            let tokenizer = self.desk.intake.tokenizer();
            let deliveries = updates.committed.iter().map(|committed| spell(committed, tokenizer));
            self.send(ToGateway::Deliveries(deliveries.collect())).await?;
        }
        for stream in updates.gone {
            self.send(ToGateway::Gone(stream)).await?;
        }
        Ok(())
    }

    async fn send_status(&mut self, serving: bool) -> Result<(), Parting> {
        let (anchor, model) = (self.desk.anchor, self.desk.model_name.clone());
        self.send(ToGateway::Status(Status { anchor, model, serving })).await
    }

    async fn send(&mut self, message: ToGateway) -> Result<(), Parting> {
        let sent = timeout(SEND_TIMEOUT, self.sender.send(&message)).await;
        Ok(sent.map_err(|_| Parting::Stuck)??)
    }
}

async fn answer(desk: Arc<Desk>, ticket: u64, opening: Opening) -> ToGateway {
    let outcome = match desk.intake.prepare(opening).await {
        Ok(request) => desk.ledger.open(request).await,
        Err(refusal) => Err(refusal),
    };
    ToGateway::Answer { ticket, outcome }
}

async fn report(desk: Arc<Desk>, ticket: u64, named: String) -> Option<ToGateway> {
    let work = desk.status_client.survey(named).await?;
    let serving = *desk.ledger.serving().borrow();
    let report = Report { anchor: desk.anchor, serving, ledger: desk.ledger.report(), work };
    Some(ToGateway::Report { ticket, report: Box::new(report) })
}

/// The only place where a [`Delivery`] is made.
fn spell(committed: &Committed, tokenizer: &dyn Tokenizer) -> Delivery {
    let piece = |&token| Piece { token, bytes: tokenizer.bytes(token).to_vec() };
    Delivery {
        stream: committed.stream(),
        from: committed.from(),
        pieces: committed.tokens().iter().map(piece).collect(),
        end: committed.end(),
    }
}
