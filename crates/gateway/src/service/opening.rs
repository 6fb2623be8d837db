//! Starting or finding a completion, in whichever cell has it or has room for it.
//!
//! `routing` decides where the request goes. This sends it there, with the level that `chat_levels` has found.

use std::sync::Arc;
use std::time::Duration;

use protocol::cells::Routing;
use protocol::serving::Refusal;
use protocol::{CellId, Position};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::Service;
use super::attempt::{Attempt, Opening, Placed};
use super::turn::Turn;
use crate::routing::alternative::Refused;
use crate::routing::anywhere::{Anywhere, Retry};
use crate::routing::candidates::Candidates;
use crate::routing::names::Location;
use crate::upstream::{Reading, Reply, Strays, committed};

/// How often a request that has nowhere to go looks again.
const POLL_EVERY: Duration = Duration::from_millis(25);

impl Service {
    /// Starts the choices that `opening` describes, or finds them, and follows each.
    ///
    /// `pay` is told how many tokens they have already, before any is fetched, and may refuse. It is
    /// kept until the opening is done, even if the client hangs up, so it can hold the client's permit.
    ///
    /// A refusal may come with a cell that could serve the request under an idempotency key of its own.
    pub(crate) async fn open<E: Send + 'static, F: Future<Output = Result<(), E>> + Send>(
        self: &Arc<Self>,
        mut opening: Opening,
        reading: Reading,
        arrived: Instant,
        pay: impl FnOnce(Position) -> F + Send + 'static,
    ) -> Result<Result<Vec<Reply>, E>, (Refusal, Option<CellId>)> {
        let (service, asked) = (self.clone(), Instant::now());
        // Run in a separate task, which finishes even if the client leaves meanwhile. Its replies
        // are then dropped, as they would be if it had left later.
        let task = self.openings.spawn(async move {
            service.weigh_history(&mut opening).await;
            let turn = Turn::of(&opening.request, opening.extra_privacy);
            let mut attempt = Attempt {
                opening,
                turn,
                reading,
                live_turn: None,
                has_been_sent: false,
                strays: Strays::default(),
            };
            let placed = service.place(&mut attempt).await;
            let strays = std::mem::take(&mut attempt.strays);
            let (holder, choices) = match service.bar(strays, placed, reading, arrived).await {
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
                // An anchor of release 0.4 runs an unknown history as open, which must not make it known.
                let asked = attempt.opening.asked.iter().filter(|_| !request.has_unknown_history());
                asked.for_each(|asked| reply.add_to_history(asked));
                reply
            };
            Ok(paid.map(|()| (0..).zip(choices).map(follow).collect()))
        });
        task.await.unwrap_or(Err((Refusal::Unavailable, None)))
    }

    /// Keeps a request's unanswered attempts from starting another stream, or from starting one after a refusal.
    async fn bar(
        &self,
        strays: Strays,
        placed: Result<Placed, Refusal>,
        reading: Reading,
        arrived: Instant,
    ) -> Result<Placed, Refusal> {
        match &placed {
            _ if strays.is_empty() => {}
            // A key's claim has left those cells, so they have fenced it.
            Ok(_) if reading.repeatable => {}
            Ok(_) => _ = self.openings.spawn(strays.end(arrived)),
            Err(refusal) if reading.repeatable => strays.fence(refusal).await,
            Err(_) => strays.end(arrived).await,
        }
        placed
    }

    async fn place(&self, attempt: &mut Attempt) -> Result<Placed, Refusal> {
        let Attempt { opening: Opening { request, name, .. }, reading, strays, .. } = attempt;
        let at_home = self.home.start_or_find(request, None, name.twin, *reading, strays);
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
        let mut placing = Anywhere::new(attempt.candidates(), attempt.opening.name.spare);
        loop {
            let cell = self.choose(&mut placing.candidates).await?;
            let refusal = match self.open_at(cell, Some(routing.clone()), attempt).await {
                Ok(placed) => return Ok(placed),
                Err(refusal) => refusal,
            };
            if let Retry::NewId(id) = placing.refused(cell, refusal, &self.view(), &self.detours)? {
                attempt.opening.request.stream = id;
            }
        }
    }

    /// A cell that could not start the stream is only asked whether it has it.
    async fn place_in(&self, cell: CellId, attempt: &mut Attempt) -> Result<Placed, Refusal> {
        self.holder_for_key(cell).await?;
        let (turn, request) = (attempt.turn, &attempt.opening.request);
        let could_start = self.view().could_start(cell, request.model.as_deref());
        let routing = match could_start && !request.resuming {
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

    /// Sends the request to one cell. With no `routing`, the cell only finds a stream that it has.
    pub(super) async fn open_at(
        &self,
        cell: CellId,
        routing: Option<watch::Receiver<Routing>>,
        Attempt { opening, reading, has_been_sent, strays, .. }: &mut Attempt,
    ) -> Result<Placed, Refusal> {
        let holder = self.holder(cell).await?;
        if holder.upstream.is_down() {
            return Err(Refusal::Unavailable);
        }
        *has_been_sent = true;
        let Opening { request, name, .. } = opening;
        let choices =
            holder.upstream.start_or_find(request, routing, name.twin, *reading, strays).await?;
        Ok((holder, choices))
    }

    /// A cell that could serve a refused request, if its client were to take a key that names that cell.
    fn alternative(&self, attempt: &Attempt, refusal: &Refusal) -> Option<CellId> {
        let cells = self.cells().filter(|_| !attempt.opening.request.resuming)?;
        let (location, has_been_sent) = (attempt.opening.name.location, attempt.has_been_sent);
        let refused = Refused { location, refusal, has_been_sent };
        refused.alternative(attempt.candidates(), &cells.view(), &self.detours)
    }

    /// The cell to try next. If all are out of reach, it waits for the first to return.
    pub(super) async fn choose(&self, candidates: &mut Candidates) -> Result<CellId, Refusal> {
        if let Some(pause) = candidates.return_to_decliners(&self.view()) {
            sleep(pause).await;
        }
        let best = || self.poll(|| candidates.best(&self.view()));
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
