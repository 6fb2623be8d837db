//! Placing a request whose idempotency key names no cell. The directory's claim says which cell may have it.
//!
//! A claim moves only once its cell has fenced it. A cell that does not answer may have started the stream, so
//! the client is then told to try again.
//!
//! Each [`Step`] names the method that takes its outcome. That returns the next step, or fails with the answer
//! for the client.

use protocol::cells::{ClaimRequest, Routing};
use protocol::serving::Refusal;
use protocol::{CellId, StreamId};

use super::candidates::{Budget, Candidates, PAUSES_MS};
use super::view::View;

/// How often a request is routed again for any reason but a cell's refusal. Each time takes a change of the
/// layout, a sweep of old claims, or another gateway that moves the same claim.
pub(crate) const MOST_REROUTES: usize = 8;

/// A stream's cell, and what to show there.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Destination {
    pub(crate) cell: CellId,
    /// With `None` the cell only finds a stream that it has.
    pub(crate) routing: Option<Routing>,
}

/// A cell that has refused the request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Leaving {
    from: Destination,
    is_fenced: bool,
}

/// What the gateway must do next.
#[derive(Debug, PartialEq)]
pub(crate) enum Step {
    /// Ask the directory for this claim, and call [`ByClaim::routed`].
    Route(ClaimRequest),
    /// Choose one of the candidates, and call [`ByClaim::chosen`].
    Choose(Option<Leaving>),
    /// Make sure that the same key has no stream on another API, and call [`ByClaim::twin_fenced`].
    FenceTwin { twin: StreamId, cell: CellId, routing: Routing },
    /// Send the request. If it is refused, call [`ByClaim::refused`]. If the directory is replaced first, call
    /// [`ByClaim::route`].
    Open(Destination),
    /// Have this cell fence the claim, and call [`ByClaim::fenced`].
    Fence(Destination),
    /// Only ask whether this cell has the stream. If it has not, the client gets `refusal`.
    Find { cell: CellId, refusal: Refusal },
}

pub(crate) struct ByClaim {
    pub(crate) candidates: Candidates,
    claim: ClaimRequest,
    twin: Option<StreamId>,
    /// The request may only find its stream.
    resuming: bool,
    /// The last cell that answered the request by fencing its claim.
    fenced_by: Option<CellId>,
    /// How many more times the directory may be asked.
    routes_left: usize,
}

impl ByClaim {
    /// [`Self::route`] gives the first step.
    pub(crate) fn new(
        stream: StreamId,
        twin: Option<StreamId>,
        resuming: bool,
        candidates: Candidates,
        view: &View,
    ) -> Self {
        // A repeat is found even if no cell could start the stream now.
        let cell = candidates.best(view).and_then(Result::ok).filter(|_| !resuming);
        let claim = ClaimRequest { stream, cell, fenced: None };
        let tries_per_cell = 2 * (1 + PAUSES_MS.len());
        let routes_left = MOST_REROUTES + tries_per_cell * view.cells.len();
        Self { candidates, claim, twin, resuming, fenced_by: None, routes_left }
    }

    pub(crate) fn route(&mut self) -> Result<Step, Refusal> {
        self.routes_left = self.routes_left.checked_sub(1).ok_or(Refusal::Unavailable)?;
        Ok(Step::Route(self.claim))
    }

    /// The `answer` is `None` if the stream has no claim.
    pub(crate) fn routed(
        &self,
        answer: Result<Option<Destination>, Refusal>,
    ) -> Result<Step, Refusal> {
        match answer {
            Ok(Some(to)) => Ok(match self.twin.zip(to.routing).filter(|_| !self.resuming) {
                Some((twin, routing)) => Step::FenceTwin { twin, cell: to.cell, routing },
                None => Step::Open(to),
            }),
            Ok(None) if self.resuming => Err(Refusal::Unknown),
            Ok(None) | Err(Refusal::Fenced) => Ok(Step::Choose(None)),
            Err(refusal) => Err(refusal),
        }
    }

    pub(crate) fn twin_fenced(
        &mut self,
        cell: CellId,
        routing: Routing,
        answer: Result<(), Refusal>,
    ) -> Result<Step, Refusal> {
        match answer {
            Ok(()) => Ok(Step::Open(Destination { cell, routing: Some(routing) })),
            Err(Refusal::Fenced) => self.route(),
            Err(refusal) => Ok(Step::Find { cell, refusal }),
        }
    }

    pub(crate) fn refused(
        &mut self,
        from: Destination,
        refusal: Refusal,
        view: &View,
        budget: &Budget,
    ) -> Result<Step, Refusal> {
        let (cell, is_fenced) = (from.cell, refusal == Refusal::Fenced);
        match refusal {
            Refusal::Fenced => {
                // The first claim may only have been too old. A cell that fences a new one declines it.
                if self.fenced_by.replace(cell) == Some(cell) {
                    self.candidates.leave(cell, refusal, budget, view.now)?;
                }
            }
            // An earlier request left the claim there, and that cell's model is no judge of this one.
            Refusal::Invalid { .. } | Refusal::TooLong { .. }
                if !view.could_start(cell, self.candidates.model()) => {}
            refusal => self.candidates.leave(cell, refusal, budget, view.now)?,
        }
        Ok(Step::Choose(Some(Leaving { from, is_fenced })))
    }

    pub(crate) fn chosen(
        &mut self,
        cell: CellId,
        leaving: Option<Leaving>,
    ) -> Result<Step, Refusal> {
        self.claim.cell = Some(cell);
        match leaving {
            None => self.route(),
            Some(Leaving { from, is_fenced: false }) => Ok(Step::Fence(from)),
            Some(Leaving { from, is_fenced: true }) => self.fenced(from, Err(Refusal::Fenced)),
        }
    }

    /// Only the `answer` [`Refusal::Fenced`] lets the claim move. If the cell has come to have the stream after
    /// all, the claim leads back there.
    pub(crate) fn fenced(
        &mut self,
        from: Destination,
        answer: Result<(), Refusal>,
    ) -> Result<Step, Refusal> {
        if answer == Err(Refusal::Unavailable) {
            return Err(Refusal::Unavailable);
        }
        let is_fenced = answer == Err(Refusal::Fenced);
        self.claim.fenced = from.routing.and_then(|it| it.claim).filter(|_| is_fenced);
        self.route()
    }
}
