//! Takes the steps that `routing::claims` decides on, for a request whose idempotency key names no cell.

use std::time::Duration;

use protocol::AccountId;
use protocol::cells::{ChatLevel, RouteRequest, Routing};
use protocol::serving::{OpenStream, Refusal, StreamAction};
use tokio::sync::watch;
use tokio::time::sleep;

use super::Service;
use super::attempt::{Attempt, Placed};
use super::locating::Route;
use crate::routing::claims::{ByClaim, Destination, Step};

/// A directory that has been replaced can go on answering for about this long.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

impl Service {
    pub(super) async fn place_by_claim(&self, attempt: &mut Attempt) -> Result<Placed, Refusal> {
        let OpenStream { stream, caller, account, resuming, .. } = attempt.opening.request;
        let is_whole = resuming || self.merge_third_id(attempt.turn).await;
        let turn = (!resuming).then_some(attempt.turn.of_chat);
        let (twin, candidates) = (attempt.opening.name.twin, attempt.candidates());
        let mut placing = ByClaim::new(stream, twin, resuming, candidates, &self.view());
        let mut step = placing.route()?;
        loop {
            step = match step {
                Step::Route(claim) => {
                    let route =
                        self.route(RouteRequest { account, claim: Some(claim), turn }).await;
                    placing.routed(route.map(Route::destination))
                }
                Step::Choose(leaving) => {
                    let cell = self.choose(&mut placing.candidates).await?;
                    placing.chosen(cell, leaving)
                }
                Step::FenceTwin { twin, cell, routing } => {
                    placing.twin_fenced(cell, routing, self.fence_twin(twin, caller, routing).await)
                }
                Step::Open(to) => {
                    let granted_by = to.routing.and_then(|it| it.generation);
                    let outcome = tokio::select! {
                        biased;
                        outcome = self.open_by_claim(to, is_whole, attempt) => Some(outcome),
                        () = self.until_replaced(granted_by, account) => None,
                    };
                    match outcome {
                        Some(Ok(placed)) => return Ok(placed),
                        Some(Err(refusal)) => {
                            placing.refused(to, refusal, &self.view(), &self.detours)
                        }
                        None => placing.route(),
                    }
                }
                Step::Fence(from) => {
                    let left = self.holder(from.cell).await?.upstream;
                    let answer =
                        left.act(stream, StreamAction::Fence, caller, None, from.routing).await;
                    placing.fenced(from, answer.map(drop))
                }
                Step::Find { cell, refusal } => {
                    let found = self.open_at(cell, None, attempt).await;
                    return found.map_err(|it| if it == Refusal::Fenced { refusal } else { it });
                }
            }?;
        }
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
        Destination { cell, routing }: Destination,
        is_whole: bool,
        attempt: &mut Attempt,
    ) -> Result<Placed, Refusal> {
        let routing = match routing {
            Some(routing) if !attempt.opening.request.resuming => {
                let level = self.complete_level(ChatLevel::of(routing), attempt.turn, is_whole);
                Some(Routing { chat_privacy: level.await?.for_cell().chat_privacy, ..routing })
            }
            only_finds => only_finds,
        };
        self.open_at(cell, routing.map(|it| watch::channel(it).1), attempt).await
    }
}
