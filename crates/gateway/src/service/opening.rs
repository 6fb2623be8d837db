//! Starting or finding a completion, in whichever cell has it or has room for it.
//!
//! A request leaves a cell only once that cell can no longer start its stream. A cell that does not answer
//! may have started it, so a client with an idempotency key is then told to try again. A request that has a spare id is
//! started once more under that, as its client would have done.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use protocol::cells::{ClaimRequest, RouteRequest, Routing};
use protocol::serving::{OpenStream, Opened, Refusal, StreamAction};
use protocol::{CellId, Position};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::candidates::{Candidates, PAUSES_MS};
use super::locating::{MOST_REROUTES, Route};
use super::{Holder, Location, Service, StreamName};
use crate::upstream::{LiveTurn, Reading, Reply, committed};

/// How often a request that has nowhere to go looks again.
const POLL_EVERY: Duration = Duration::from_millis(25);

/// A request for a completion, with what decides how it is routed.
pub(crate) struct Opening {
    pub(crate) request: OpenStream,
    pub(crate) name: StreamName,
    /// Its chat's later turns would be less private than this one, unless its level is on record.
    pub(crate) raises_privacy: bool,
}

/// An opening on its way from cell to cell.
struct Attempt {
    opening: Opening,
    reading: Reading,
    arrived: Instant,
    turn: Option<LiveTurn>,
    has_been_sent: bool,
    /// The directory could not be asked about one of the chat's ids.
    may_lack_level: bool,
}

impl Attempt {
    fn candidates(&self) -> Candidates {
        Candidates::of(&self.opening.request, self.turn.as_ref())
    }
}

/// Every choice of a completion, and where it is.
type Placed = (Holder, Vec<Opened>);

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
            let mut attempt = Attempt {
                opening,
                reading,
                arrived,
                turn: None,
                has_been_sent: false,
                may_lack_level: false,
            };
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
                (reply.cell, reply.turn) = (holder.cell, attempt.turn.take());
                reply
            };
            Ok(paid.map(|()| (0..).zip(choices).map(follow).collect()))
        });
        task.await.unwrap_or(Err((Refusal::Unavailable, None)))
    }

    async fn place(&self, attempt: &mut Attempt) -> Result<Placed, Refusal> {
        let opening = &attempt.opening;
        let at_home = self.home.start_or_find(
            &opening.request,
            opening.name.twin,
            attempt.reading,
            attempt.arrived,
        );
        if let Some(outcome) = self.try_alone(at_home).await {
            return Ok((self.home_as_holder(), outcome?));
        }
        self.detours.earn();
        attempt.turn = self.live_chats.begin(opening.request.turn().chat);
        // A question to the directory names two of a chat's ids. Asking copies a record's level to the chat's own.
        if let turn @ Some(_) = opening.request.turn_with_third_id()
            && !opening.request.resuming
        {
            let request = RouteRequest { account: opening.request.account, claim: None, turn };
            attempt.may_lack_level = !matches!(self.route_briefly(request).await, Ok(Some(_)));
        }
        match opening.name.location {
            Location::Any if opening.request.resuming => Err(Refusal::Unknown),
            Location::Any => self.place_anywhere(attempt).await,
            Location::Claimed => self.place_by_claim(attempt).await,
            Location::Cell(cell) => self.place_in(cell, attempt).await,
        }
    }

    async fn place_anywhere(&self, attempt: &mut Attempt) -> Result<Placed, Refusal> {
        let routing = Some(self.route_without_claim(&attempt.opening).await?);
        let mut candidates = attempt.candidates();
        loop {
            let cell = self.choose(&mut candidates).await?;
            match self.open_at(cell, routing, attempt).await {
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
        let routing = match self.could_start(cell, attempt) && !attempt.opening.request.resuming {
            true => self.route_without_claim(&attempt.opening).await,
            false => Err(Refusal::Fenced),
        };
        match self.open_at(cell, routing.clone().ok(), attempt).await {
            // One cell cannot say which models the service has.
            Err(Refusal::Fenced | Refusal::UnknownModel { .. }) => {
                self.model(attempt.opening.request.model.as_deref()).await?;
                routing.and(Err(Refusal::Fenced))
            }
            outcome => outcome,
        }
    }

    fn could_start(&self, cell: CellId, attempt: &Attempt) -> bool {
        let model = attempt.opening.request.model.as_deref();
        self.cells_now().serving_model(model).any(|it| it.id == cell)
    }

    async fn place_by_claim(&self, attempt: &mut Attempt) -> Result<Placed, Refusal> {
        let request = &attempt.opening.request;
        let OpenStream { stream, caller, account, resuming, .. } = *request;
        let (turn, mut candidates) = ((!resuming).then(|| request.turn()), attempt.candidates());
        // A repeat is found even if no cell could start the stream now.
        let cell = candidates.best(&self.cells_now()).and_then(Result::ok).filter(|_| !resuming);
        let mut claim = ClaimRequest { stream, cell, fenced: None };
        let mut fenced_by = None;
        let tries_per_cell = 2 * (1 + PAUSES_MS.len());
        for _ in 0..MOST_REROUTES + tries_per_cell * self.cells_now().layout.cells.len() {
            let route = self.route(RouteRequest { account, claim: Some(claim), turn }).await;
            let (cell, routing) = match route.map(Route::destination) {
                Ok(Some(destination)) => destination,
                Ok(None) if resuming => return Err(Refusal::Unknown),
                Ok(None) | Err(Refusal::Fenced) => {
                    claim.cell = Some(self.choose(&mut candidates).await?);
                    continue;
                }
                Err(refusal) => return Err(refusal),
            };
            if let Some((twin, routing)) = attempt.opening.name.twin.zip(routing)
                && !resuming
                && let Err(refusal) = self.fence_twin(twin, caller, routing).await
            {
                // With no routing, the cell only finds a stream that it has.
                let found = self.open_at(cell, None, attempt).await;
                return found.map_err(|it| if it == Refusal::Fenced { refusal } else { it });
            }
            let mut is_fenced = match self.open_at(cell, routing, attempt).await {
                Err(Refusal::Fenced) => {
                    // The first claim may only have been too old. A cell that fences a new one declines it.
                    if fenced_by.replace(cell) == Some(cell) {
                        candidates.leave(cell, Refusal::Fenced, &self.detours)?;
                    }
                    true
                }
                // An earlier request left the claim there, and that cell's model is no judge of this one.
                Err(Refusal::Invalid { .. } | Refusal::TooLong { .. })
                    if !self.could_start(cell, attempt) =>
                {
                    false
                }
                Err(refusal) => candidates.leave(cell, refusal, &self.detours).map(|()| false)?,
                placed => return placed,
            };
            claim.cell = Some(self.choose(&mut candidates).await?);
            if !is_fenced {
                let left = self.holder(cell).await?.upstream;
                match left.act(stream, StreamAction::Fence, caller, None, routing).await {
                    Err(Refusal::Unavailable) => return Err(Refusal::Unavailable),
                    // If the cell has come to have the stream after all, the claim leads back there.
                    outcome => is_fenced = outcome == Err(Refusal::Fenced),
                }
            }
            claim.fenced = routing.and_then(|it| it.claim).filter(|_| is_fenced);
        }
        Err(Refusal::Unavailable)
    }

    /// Sends the request to one cell.
    async fn open_at(
        &self,
        cell: CellId,
        routing: Option<Routing>,
        Attempt { opening, reading, arrived, has_been_sent, may_lack_level, .. }: &mut Attempt,
    ) -> Result<Placed, Refusal> {
        let holder = self.holder(cell).await?;
        if holder.upstream.is_down() {
            return Err(Refusal::Unavailable);
        }
        let routing = match routing {
            Some(routing) => Some(self.with_level(routing, opening, *may_lack_level).await?),
            None => None,
        };
        (opening.request.routing, *has_been_sent) = (routing, true);
        let (latest, twin) = (watch::Sender::new(routing), opening.name.twin);
        let routing = || *latest.borrow();
        let starting =
            holder.upstream.start_or_find_with(routing, &opening.request, twin, *reading, *arrived);
        let choices = tokio::select! {
            biased;
            choices = starting => choices?,
            never = self.renew(&latest, opening, *may_lack_level) => match never {},
        };
        Ok((holder, choices))
    }

    async fn with_level(
        &self,
        routing: Routing,
        opening: &Opening,
        may_lack_level: bool,
    ) -> Result<Routing, Refusal> {
        if !may_lack_level {
            return self.with_chats_level(routing, &opening.request).await;
        }
        // As if the directory had not answered at all.
        self.with_chats_level(Routing::default(), &opening.request).await?;
        Ok(Routing { chat_privacy: None, ..routing })
    }

    /// Asks for a `routing` again whenever the layout has another generation of the directory than the one that
    /// gave it, since no cell would take it. One with a claim is left alone, because a new claim may name another cell.
    async fn renew(
        &self,
        routing: &watch::Sender<Option<Routing>>,
        opening: &Opening,
        may_lack_level: bool,
    ) -> Infallible {
        let mut layouts = self.shared.layout.subscribe();
        loop {
            let given_by =
                routing.borrow().filter(|it| it.claim.is_none()).and_then(|it| it.generation);
            if given_by.is_some_and(|it| it != self.cells_now().layout.directory.generation)
                && let Ok(renewed) = self.route_without_claim(opening).await
                && let Ok(renewed) = self.with_level(renewed, opening, may_lack_level).await
            {
                routing.send_replace(Some(renewed));
            }
            layouts.changed().await.expect("the service holds the sender");
        }
    }

    /// Reads the chat's privacy, and records the turn's. Without the directory the stream runs as private,
    /// which is enough unless its level has yet to be recorded.
    async fn route_without_claim(&self, opening: &Opening) -> Result<Routing, Refusal> {
        let (account, turn) = (opening.request.account, Some(opening.request.turn()));
        let request = RouteRequest { account, claim: None, turn };
        if !opening.raises_privacy {
            return Ok(self.route_briefly(request).await?.unwrap_or_default());
        }
        Ok(match self.route(request).await? {
            Route::Directed(routing) => routing,
            Route::Traced(_) => Routing::default(),
        })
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
