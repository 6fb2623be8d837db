//! Starting or finding a completion, in whichever cell has it or has room for it.
//!
//! A request leaves a cell only once that cell can no longer start its stream. A cell that does not answer
//! may have started it, so a client with an idempotency key is then told to try again. A request that has a spare id is
//! started once more under that, as its client would have done.

use std::sync::Arc;
use std::time::Duration;

use protocol::cells::Routing;
use protocol::serving::{OpenStream, Opened, Refusal};
use protocol::{CellId, Position};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::candidates::Candidates;
use super::chat_levels::Turn;
use super::{ExtraPrivacy, Holder, Location, Service, StreamName};
use crate::upstream::{LiveTurn, Reading, Reply, committed};

/// How often a request that has nowhere to go looks again.
const POLL_EVERY: Duration = Duration::from_millis(25);

/// A request for a completion, with what decides how it is routed.
pub(crate) struct Opening {
    pub(crate) request: OpenStream,
    pub(crate) name: StreamName,
    pub(crate) extra_privacy: ExtraPrivacy,
}

/// An opening on its way from cell to cell.
pub(super) struct Attempt {
    pub(super) opening: Opening,
    pub(super) turn: Turn,
    reading: Reading,
    arrived: Instant,
    live_turn: Option<LiveTurn>,
    has_been_sent: bool,
}

impl Attempt {
    pub(super) fn candidates(&self) -> Candidates {
        Candidates::of(&self.opening.request, self.live_turn.as_ref())
    }
}

/// Every choice of a completion, and where it is.
pub(super) type Placed = (Holder, Vec<Opened>);

impl Service {
    /// Starts the choices that `opening` describes, or finds them, and follows each.
    ///
    /// `pay` is told how many tokens they have already, before any is fetched, and may refuse. It is
    /// kept until the opening is done, even if the client hangs up, so it can hold the client's permit.
    ///
    /// A refusal may come with a cell that could serve the request under an idempotency key of its own.
    pub(crate) async fn open<E: Send + 'static, F: Future<Output = Result<(), E>> + Send>(
        self: &Arc<Self>,
        opening: Opening,
        reading: Reading,
        arrived: Instant,
        pay: impl FnOnce(Position) -> F + Send + 'static,
    ) -> Result<Result<Vec<Reply>, E>, (Refusal, Option<CellId>)> {
        let (service, asked) = (self.clone(), Instant::now());
        // Run in a separate task, which finishes even if the client leaves meanwhile. Its replies
        // are then dropped, as they would be if it had left later.
        let task = self.openings.spawn(async move {
            let turn = Turn::of(&opening.request, opening.extra_privacy);
            let mut attempt =
                Attempt { opening, turn, reading, arrived, live_turn: None, has_been_sent: false };
            let (holder, choices) = match service.place(&mut attempt).await {
                Ok(placed) => placed,
                Err(refusal) => {
                    return Err((refusal.clone(), service.alternative(&attempt, &refusal)));
                }
            };
            let paid = pay(committed(&choices)).await;
            let follow = |(index, opened)| {
                let request = &attempt.opening.request;
                let mut reply =
                    holder.upstream.follow(request, index, opened, reading, arrived, asked);
                (reply.cell, reply.turn) = (holder.cell, attempt.live_turn.take());
                reply
            };
            Ok(paid.map(|()| (0..).zip(choices).map(follow).collect()))
        });
        task.await.unwrap_or(Err((Refusal::Unavailable, None)))
    }

    async fn place(&self, attempt: &mut Attempt) -> Result<Placed, Refusal> {
        let Attempt { opening: Opening { request, name, .. }, reading, arrived, .. } = &*attempt;
        let at_home = self.home.start_or_find(request, None, name.twin, *reading, *arrived);
        if let Some(outcome) = self.try_alone(at_home).await {
            return Ok((self.home_as_holder(), outcome?));
        }
        self.detours.earn();
        attempt.live_turn = self.live_chats.begin(attempt.turn.of_chat.chat);
        match attempt.opening.name.location {
            Location::Any if attempt.opening.request.resuming => Err(Refusal::Unknown),
            Location::Any => self.place_anywhere(attempt).await,
            Location::Claimed => self.place_by_claim(attempt).await,
            Location::Cell(cell) => self.place_in(cell, attempt).await,
        }
    }

    async fn place_anywhere(&self, attempt: &mut Attempt) -> Result<Placed, Refusal> {
        let (routing, turn) = (self.first_routing(attempt.turn).await?, attempt.turn);
        tokio::select! {
            biased;
            placed = self.try_each_cell(routing.subscribe(), attempt) => placed,
            never = self.keep_current(&routing, turn) => match never {},
        }
    }

    async fn try_each_cell(
        &self,
        routing: watch::Receiver<Routing>,
        attempt: &mut Attempt,
    ) -> Result<Placed, Refusal> {
        let mut candidates = attempt.candidates();
        loop {
            let cell = self.choose(&mut candidates).await?;
            match self.open_at(cell, Some(routing.clone()), attempt).await {
                Err(Refusal::Unavailable)
                    if self.cells_now().get(cell).is_none_or(|it| it.is_lost()) =>
                {
                    candidates.exclude(cell);
                    let has_other = matches!(candidates.best(&self.cells_now()), Some(Ok(_)));
                    let spare = attempt.opening.name.spare.take().filter(|_| has_other);
                    attempt.opening.request.stream = spare.ok_or(Refusal::Unavailable)?.after(cell);
                }
                Err(refusal) => candidates.leave(cell, refusal, &self.detours)?,
                placed => return placed,
            }
        }
    }

    /// A cell that could not start the stream is only asked whether it has it.
    async fn place_in(&self, cell: CellId, attempt: &mut Attempt) -> Result<Placed, Refusal> {
        self.holder_for_key(cell).await?;
        let turn = attempt.turn;
        let routing = match self.could_start(cell, attempt) && !attempt.opening.request.resuming {
            true => self.first_routing(turn).await,
            false => Err(Refusal::Fenced),
        };
        let outcome = match &routing {
            Ok(routing) => tokio::select! {
                biased;
                placed = self.open_at(cell, Some(routing.subscribe()), attempt) => placed,
                never = self.keep_current(routing, turn) => match never {},
            },
            Err(_) => self.open_at(cell, None, attempt).await,
        };
        match outcome {
            // One cell cannot say which models the service has.
            Err(Refusal::Fenced | Refusal::UnknownModel { .. }) => {
                self.model(attempt.opening.request.model.as_deref()).await?;
                routing.and(Err(Refusal::Fenced))
            }
            outcome => outcome,
        }
    }

    pub(super) fn could_start(&self, cell: CellId, attempt: &Attempt) -> bool {
        let model = attempt.opening.request.model.as_deref();
        self.cells_now().serving_model(model).any(|it| it.id == cell)
    }

    /// Sends the request to one cell. With no `routing`, the cell only finds a stream that it has.
    pub(super) async fn open_at(
        &self,
        cell: CellId,
        routing: Option<watch::Receiver<Routing>>,
        Attempt { opening, reading, arrived, has_been_sent, .. }: &mut Attempt,
    ) -> Result<Placed, Refusal> {
        let holder = self.holder(cell).await?;
        if holder.upstream.is_down() {
            return Err(Refusal::Unavailable);
        }
        *has_been_sent = true;
        let Opening { request, name, .. } = opening;
        let choices =
            holder.upstream.start_or_find(request, routing, name.twin, *reading, *arrived).await?;
        Ok((holder, choices))
    }

    /// A cell that could serve a refused request, if its client were to take a key that names that cell.
    fn alternative(&self, attempt: &Attempt, refusal: &Refusal) -> Option<CellId> {
        let cells = self.cells().filter(|_| !attempt.opening.request.resuming)?;
        let mut candidates = attempt.candidates();
        match (attempt.opening.name.location, refusal) {
            // The client may conclude that this attempt has left nothing to erase.
            (Location::Claimed, Refusal::Unavailable) if !attempt.has_been_sent => {}
            (Location::Cell(cell), Refusal::Unavailable) if !cells.get(cell)?.is_reachable() => {}
            (Location::Cell(cell), _) => {
                candidates.leave(cell, refusal.clone(), &self.detours).ok()?
            }
            _ => return None,
        }
        candidates.best(&cells)?.ok()
    }

    /// The cell to try next. If all are out of reach, it waits for the first to return.
    pub(super) async fn choose(&self, candidates: &mut Candidates) -> Result<CellId, Refusal> {
        if let Some(pause) = candidates.return_to_decliners(&self.cells_now()) {
            sleep(pause).await;
        }
        let best = || self.poll(|| candidates.best(&self.cells_now()));
        match best().await? {
            Err(Refusal::UnknownModel { .. }) => self.catch_up_fully().await?,
            chosen => return chosen,
        }
        best().await?
    }

    /// The first thing that `look` finds, unless that takes longer than a request waits for a quorum.
    pub(super) async fn poll<T>(&self, look: impl Fn() -> Option<T>) -> Result<T, Refusal> {
        self.before_giving_up(async {
            loop {
                if let Some(found) = look() {
                    return found;
                }
                sleep(POLL_EVERY).await;
            }
        })
        .await
    }
}
