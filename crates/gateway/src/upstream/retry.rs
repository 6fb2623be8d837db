//! Retries and hedged requests to the ledger, across anchors.
//!
//! Every attempt names the same stream, so repeating one is harmless. But a request might be one
//! that crashes any anchor that reads it. So it is never sent to a second anchor while the first
//! says that it is working on it, and it is held back once two links have broken while it was
//! outstanding, unless a rotation of certificates explains that. A stall of half a second at either
//! end breaks links too, so it goes on if one of those anchors is linked again and has not restarted.

use std::time::Duration;

use protocol::serving::{FromGateway, Refusal};
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout_at};

use super::answers::{Expected, News, Outcome};
use super::{QUORUM_TIMEOUT, Upstream};

/// An anchor that takes this long may be paused, so another is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
/// The pause when there is no anchor to ask, and the shortest after an anchor could not answer.
const RETRY_AFTER: Duration = Duration::from_millis(25);
/// The most attempts that may be outstanding at once. If it is the ledger that is slow, more
/// attempts would only slow it further.
pub(crate) const MAX_UNANSWERED: usize = 3;
/// A request is held back after this many links have broken while it was outstanding. One anchor may
/// crash at any moment, but a second within seconds suggests that the request is the cause.
const MAX_LOST: usize = 2;

/// Asks the anchors in turn, from the `first`, until one gives a definite answer or time runs out.
/// `request` is given each attempt's id.
pub(super) async fn ask<T: Expected>(
    upstream: &Upstream,
    request: impl Fn(u64) -> FromGateway,
    first: usize,
) -> Result<T, Refusal> {
    let outcome = tokio::select! {
        biased;
        outcome = retry(upstream, request, first, T::IS_RISKY) => outcome?,
        () = run_for_the_timeout() => return Err(Refusal::Unavailable),
    };
    T::of(outcome).ok_or(Refusal::Unavailable)
}

/// Waits for [`QUORUM_TIMEOUT`], of which a pause of this gateway uses up only a part, however long it
/// is. Such a pause is no sign that the anchors cannot answer.
async fn run_for_the_timeout() {
    const PARTS: u32 = 4;
    let mut ticks = interval(QUORUM_TIMEOUT / PARTS);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    // The first tick comes at once.
    for _ in 0..=PARTS {
        ticks.tick().await;
    }
}

async fn retry(
    upstream: &Upstream,
    request: impl Fn(u64) -> FromGateway,
    mut next: usize,
    is_risky: bool,
) -> Result<Outcome, Refusal> {
    let (sender, mut news) = mpsc::unbounded_channel();
    let (began, mut unanswered, mut lost) = (Instant::now(), Vec::new(), Vec::new());
    loop {
        let mut next_attempt = Instant::now() + RETRY_AFTER;
        lost.retain(|&boot_id| is_risky && !upstream.router().is_linked_to(boot_id));
        if unanswered.len() < MAX_UNANSWERED
            && lost.len() < MAX_LOST
            && let Some(connection) = upstream.router().ask(&request, next, &unanswered, &sender)
        {
            unanswered.push(connection);
            next = connection.0 + 1;
            next_attempt = Instant::now() + HEDGE_AFTER;
        }
        while let Ok(Some((connection, news))) = timeout_at(next_attempt, news.recv()).await {
            match news {
                News::Working => {
                    next_attempt = Instant::now() + HEDGE_AFTER;
                    continue;
                }
                News::Lost(boot_id) => lost.push(boot_id),
                News::Answered(Err(Refusal::Unavailable)) => {}
                News::Answered(outcome) => return outcome,
            }
            unanswered.retain(|&asked| asked != connection);
            // The pauses grow, so that a busy anchor is not sent a large request hundreds of times.
            next_attempt = next_attempt.min(Instant::now() + RETRY_AFTER.max(began.elapsed() / 4));
        }
    }
}
