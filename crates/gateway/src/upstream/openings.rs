//! A client's wait for its streams to be opened, during which the anchors may abandon them.
//!
//! After a pause or a broken link, a stream may have been found and abandoned while its client waited
//! here. So it counts as running if the ledger had heard from this gateway by then. That may have been
//! for an earlier connection, and the request may be late. It is served all the same, since the gateway
//! cannot tell it from one that came in time, whose reply a refusal would lose.

use std::sync::Arc;
use std::time::Duration;

use protocol::StreamId;
use protocol::serving::{FromGateway, Opened, Refusal};
use tokio::time::Instant;

use super::pauses::{self, SIGN_OF_PAUSE};
use super::router::AnchorRouter;
use super::{Upstream, retry};

/// How long a gateway may need after a pause to make its links again and get an answer.
const TIME_TO_WAKE: Duration = Duration::from_secs(1);

/// Keeps all the choices of a completion from being released while a client waits for them to be opened.
pub(crate) struct Opening(Arc<Upstream>, StreamId);

impl Opening {
    pub(crate) fn new(upstream: Arc<Upstream>, stream: StreamId) -> Self {
        upstream.router().begin_opening(stream.completion());
        Self(upstream, stream.completion())
    }
}

impl Drop for Opening {
    fn drop(&mut self) {
        self.0.router().end_opening(self.1);
    }
}

/// The time for which a completion has had an [`Opening`] without a break.
#[derive(Clone, Copy)]
pub(super) struct Wait {
    openings: usize,
    began: Instant,
    /// The router's count when it began.
    links_broken: u64,
    was_paused: bool,
}

impl Upstream {
    /// Sends a request for a stream that a client will read. Asks again if the gateway was paused before
    /// the answer came.
    pub(super) async fn ask_for_a_reader(
        &self,
        stream: StreamId,
        request: impl Fn(u64) -> FromGateway,
    ) -> Result<Opened, Refusal> {
        loop {
            let asking = retry::ask::<Opened>(self, &request, self.round_robin());
            let (outcome, woke) = pauses::watch(asking).await;
            // The sweep notes the same pause, but perhaps only after this answer has been judged.
            if woke.is_some()
                && let Some(wait) = self.router().openings.get_mut(&stream.completion())
            {
                wait.was_paused = true;
            }
            match outcome {
                Err(Refusal::Unavailable) if woke.is_some_and(|it| it.elapsed() < TIME_TO_WAKE) => {
                }
                Ok(opened) if self.router().counts_as_running(stream, &opened) => {
                    return Ok(Opened { ended: false, abandoned: false, ..opened });
                }
                outcome => return outcome,
            }
        }
    }
}

impl AnchorRouter {
    fn begin_opening(&mut self, completion: StreamId) {
        let (began, links_broken) = (Instant::now(), self.links_broken());
        let wait = Wait { openings: 0, began, links_broken, was_paused: false };
        self.openings.entry(completion).or_insert(wait).openings += 1;
    }

    fn end_opening(&mut self, completion: StreamId) {
        if let Some(wait) = self.openings.remove(&completion).filter(|it| it.openings > 1) {
            self.openings.insert(completion, Wait { openings: wait.openings - 1, ..wait });
        }
    }

    /// Notes a pause that has just ended, in the waits that began before it.
    pub(super) fn note_pause(&mut self) {
        for wait in self.openings.values_mut() {
            wait.was_paused |= wait.began.elapsed() > SIGN_OF_PAUSE / 2;
        }
    }

    /// Whether this answer is of a stream that may have been abandoned while its client waited here.
    fn counts_as_running(&self, stream: StreamId, opened: &Opened) -> bool {
        let Some(wait) = self.openings.get(&stream.completion()) else { return false };
        let was_cut_off =
            self.links_broken() > wait.links_broken && self.is_beyond_grace(wait.began.elapsed());
        opened.held_by_asker && (wait.was_paused || was_cut_off)
    }
}
