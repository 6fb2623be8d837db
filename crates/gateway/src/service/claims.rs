//! Placing a request whose idempotency key names no cell. The directory's claim says which cell may have it.

use std::time::Duration;

use protocol::cells::{ClaimRequest, RouteRequest, Routing};
use protocol::serving::{OpenStream, Refusal, StreamAction};
use protocol::{AccountId, CellId};
use tokio::sync::watch;
use tokio::time::sleep;

use super::Service;
use super::candidates::PAUSES_MS;
use super::locating::{MOST_REROUTES, Route};
use super::opening::{Attempt, Placed};
use crate::upstream::BRIEF_TIMEOUT;

/// A directory that has been replaced can go on answering for about this long.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

impl Service {
    pub(super) async fn place_by_claim(&self, attempt: &mut Attempt) -> Result<Placed, Refusal> {
        let OpenStream { stream, caller, account, resuming, .. } = attempt.opening.request;
        let is_whole = resuming || self.merge_third_id(attempt.turn, BRIEF_TIMEOUT).await;
        let (turn, mut candidates) =
            ((!resuming).then_some(attempt.turn.of_chat), attempt.candidates());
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
                if refusal == Refusal::Fenced {
                    continue;
                }
                // With no routing, the cell only finds a stream that it has.
                let found = self.open_at(cell, None, attempt).await;
                return found.map_err(|it| if it == Refusal::Fenced { refusal } else { it });
            }
            let outcome = tokio::select! {
                biased;
                outcome = self.open_by_claim(cell, routing, is_whole, attempt) => outcome,
                () = self.until_replaced(routing.and_then(|it| it.generation), account) => continue,
            };
            let mut is_fenced = match outcome {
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

    /// Returns once another generation of the directory answers than the one that has granted a claim. No cell takes
    /// that claim any more. If one has already, the new directory has read its record, and names that cell again.
    async fn until_replaced(&self, granted_by: Option<u64>, account: AccountId) {
        let mut layouts = self.shared.layout.subscribe();
        while granted_by.is_none_or(|it| it == self.cells_now().layout.directory.generation) {
            layouts.changed().await.expect("the service holds the sender");
        }
        let question = RouteRequest { account, claim: None, turn: None };
        while !self.ask_directory(question).await.is_ok_and(|it| it.generation != granted_by) {
            sleep(ASK_AGAIN_AFTER).await;
        }
    }

    async fn open_by_claim(
        &self,
        cell: CellId,
        routing: Option<Routing>,
        is_whole: bool,
        attempt: &mut Attempt,
    ) -> Result<Placed, Refusal> {
        let routing = match routing {
            Some(routing) if !attempt.opening.request.resuming => {
                Some(self.with_level(routing, attempt.turn, is_whole).await?)
            }
            only_finds => only_finds,
        };
        self.open_at(cell, routing.map(|it| watch::channel(it).1), attempt).await
    }
}
