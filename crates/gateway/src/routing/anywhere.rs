//! Placing a request that has no idempotency key. Its stream's id is new, so any cell may start it.

use protocol::serving::Refusal;
use protocol::{CellId, StreamId};

use super::candidates::{Budget, Candidates};
use super::names::Spare;
use super::view::View;

pub(crate) struct Anywhere {
    pub(crate) candidates: Candidates,
    /// It can be used only once.
    spare: Option<Spare>,
}

/// How a request goes on to the next cell.
#[derive(Debug, PartialEq)]
pub(crate) enum Retry {
    /// The cell that it leaves has refused it, and so will never start the stream.
    SameId,
    /// That cell may have started the stream before it was lost, so the request starts another, as its client
    /// would have done.
    NewId(StreamId),
}

impl Anywhere {
    pub(crate) fn new(candidates: Candidates, spare: Option<Spare>) -> Self {
        Self { candidates, spare }
    }

    /// Notes a cell's refusal. Fails with the answer for the client, unless another cell may be tried.
    pub(crate) fn refused(
        &mut self,
        cell: CellId,
        refusal: Refusal,
        view: &View,
        budget: &Budget,
    ) -> Result<Retry, Refusal> {
        if refusal != Refusal::Unavailable || view.get(cell).is_some_and(|it| !it.is_lost) {
            return self.candidates.leave(cell, refusal, budget, view.now).map(|()| Retry::SameId);
        }
        self.candidates.exclude(cell);
        let has_other = matches!(self.candidates.best(view), Some(Ok(_)));
        let spare = self.spare.take().filter(|_| has_other);
        Ok(Retry::NewId(spare.ok_or(Refusal::Unavailable)?.after(cell)))
    }
}
