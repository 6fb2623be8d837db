//! Retries and hedged requests to the ledger, across anchors.
//!
//! Every attempt names the same stream, so repeating one is harmless. But a request might be one
//! that crashes any anchor that reads it. So it is never sent to a second anchor while the first
//! says that it is working on it, and it is held back once two links have broken while it was
//! outstanding, unless a rotation of certificates explains that. A stall of half a second at either
//! end breaks links too, so it goes on if one of those anchors is linked again and has not restarted.

use std::time::Duration;

use protocol::changes::ChangeCount;
use protocol::keys::KeyRefusal;
use protocol::page::PageRefusal;
use protocol::serving::{FromGateway, Opened, Refusal, Tokenized};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};

use super::connection::ConnectionId;
use super::router::AnchorRouter;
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

/// What became of one attempt.
pub(super) enum News {
    Answered(Result<Outcome, Refusal>),
    /// The anchor's tokenizer still has it.
    Working,
    /// The link broke before the answer came. This was its anchor's `boot_id`.
    Lost(Option<u64>),
}

/// What an anchor answered, to whichever kind of request.
pub(super) enum Outcome {
    Opened(Opened),
    Tokenized(Tokenized),
    KeysChanged(Result<(), KeyRefusal>),
    PageChanged(Result<(), PageRefusal>),
    CaughtUp(ChangeCount),
}

/// The answer that one kind of request expects.
pub(super) trait Expected: Sized {
    /// Whether the request holds anything from a caller, and so might crash an anchor.
    const IS_RISKY: bool = true;

    fn of(outcome: Outcome) -> Option<Self>;
}

impl Expected for Opened {
    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::Opened(opened) = outcome { Some(opened) } else { None }
    }
}

impl Expected for Tokenized {
    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::Tokenized(tokenized) = outcome { Some(tokenized) } else { None }
    }
}

impl Expected for Result<(), KeyRefusal> {
    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::KeysChanged(changed) = outcome { Some(changed) } else { None }
    }
}

impl Expected for Result<(), PageRefusal> {
    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::PageChanged(changed) = outcome { Some(changed) } else { None }
    }
}

impl Expected for ChangeCount {
    const IS_RISKY: bool = false;

    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::CaughtUp(count) = outcome { Some(count) } else { None }
    }
}

/// Asks the anchors in turn, from the `first`, until one gives a definite answer or time runs out.
/// `request` is given each attempt's id.
pub(super) async fn ask<T: Expected>(
    upstream: &Upstream,
    request: impl Fn(u64) -> FromGateway,
    first: usize,
) -> Result<T, Refusal> {
    ask_through(upstream, request, first, |_, _| true).await
}

/// The same, through only those connections that are fit at each attempt.
pub(super) async fn ask_through<T: Expected>(
    upstream: &Upstream,
    request: impl Fn(u64) -> FromGateway,
    first: usize,
    is_fit: impl Fn(&AnchorRouter, ConnectionId) -> bool,
) -> Result<T, Refusal> {
    let outcome =
        timeout(QUORUM_TIMEOUT, retry(upstream, request, first, is_fit, T::IS_RISKY)).await;
    T::of(outcome.unwrap_or(Err(Refusal::Unavailable))?).ok_or(Refusal::Unavailable)
}

async fn retry(
    upstream: &Upstream,
    request: impl Fn(u64) -> FromGateway,
    mut next: usize,
    is_fit: impl Fn(&AnchorRouter, ConnectionId) -> bool,
    is_risky: bool,
) -> Result<Outcome, Refusal> {
    let (sender, mut news) = mpsc::unbounded_channel();
    let (began, mut unanswered, mut lost) = (Instant::now(), Vec::new(), Vec::new());
    loop {
        let mut next_attempt = Instant::now() + RETRY_AFTER;
        lost.retain(|&boot_id| is_risky && !upstream.router().is_linked_to(boot_id));
        let is_free = |router: &_, it| !unanswered.contains(&it) && is_fit(router, it);
        if unanswered.len() < MAX_UNANSWERED
            && lost.len() < MAX_LOST
            && let Some(connection) = upstream.router().ask(&request, next, is_free, &sender)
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
