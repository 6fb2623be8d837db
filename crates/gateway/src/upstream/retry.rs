//! Retries and hedged requests to the ledger, across anchors.
//!
//! Every attempt names the same stream, so repeating one is harmless. But a request might be one
//! that crashes any anchor that reads it. So it is never sent to a second anchor while the first
//! says that it is working on it, and it is held back once two links have broken while it was
//! outstanding, unless a rotation of certificates explains that. A long stall at either
//! end breaks links too, so it goes on if one of those anchors is linked again and has not restarted.

use std::sync::atomic::Ordering;
use std::time::Duration;

use protocol::serving::{FromGateway, Refusal};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::answers::{Expected, News, Outcome};
use super::cluster::Upstream;
use super::timeouts::QUORUM_TIMEOUT;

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
/// How long an answer that can be done without is waited for from one anchor.
const BRIEF_HEDGE_AFTER: Duration = Duration::from_millis(100);
/// How long it is waited for from all, if a client has to wait meanwhile.
pub(crate) const BRIEF_TIMEOUT: Duration = Duration::from_millis(300);

impl Upstream {
    /// Asks the anchors until one answers, through an election if need be.
    pub(crate) async fn ask<T: Expected>(
        &self,
        request: impl Fn(u64) -> FromGateway,
    ) -> Result<T, Refusal> {
        ask(self, request, self.next_anchor()).await
    }

    /// The same, but fails at once if the cluster has been out of reach for longer than a request waits.
    pub(crate) async fn ask_unless_down<T: Expected>(
        &self,
        request: impl Fn(u64) -> FromGateway,
    ) -> Result<T, Refusal> {
        if self.is_down() { Err(Refusal::Unavailable) } else { self.ask(request).await }
    }

    /// Asks each anchor that serves at most once, for an answer that the asker can do without.
    pub(crate) async fn ask_briefly<T: Expected>(
        &self,
        timeout: Duration,
        request: impl Fn(u64) -> FromGateway,
    ) -> Result<T, Refusal> {
        ask_briefly(self, request, self.next_anchor(), timeout).await
    }

    /// Each request begins with the next anchor of the nearest site, which spreads them out.
    fn next_anchor(&self) -> usize {
        let turn = self.requests_sent.fetch_add(1, Ordering::Relaxed);
        self.router().nearest(turn).map_or(turn, |connection| connection.0)
    }
}

/// Asks the anchors in turn, from the `first`, until one gives a definite answer or time runs out.
/// `request` is given each attempt's id.
async fn ask<T: Expected>(
    upstream: &Upstream,
    request: impl Fn(u64) -> FromGateway,
    first: usize,
) -> Result<T, Refusal> {
    expected(upstream.before_giving_up(retry(upstream, request, first, T::IS_RISKY)).await)
}

/// The same, but no anchor is asked twice, and none is waited for unless it serves.
async fn ask_briefly<T: Expected>(
    upstream: &Upstream,
    request: impl Fn(u64) -> FromGateway,
    first: usize,
    timeout: Duration,
) -> Result<T, Refusal> {
    let (sender, mut news) = mpsc::unbounded_channel();
    let (delays, mut asked, mut failures) = (&upstream.shared.delays, Vec::new(), 0);
    let asking = async {
        loop {
            asked.extend(upstream.router().ask(&request, first, &asked, &mut Vec::new(), &sender));
            if failures == asked.len() {
                return Err(Refusal::Unavailable);
            }
            match delays.timeout(BRIEF_HEDGE_AFTER, news.recv()).await.flatten() {
                Some((_, News::Lost(_) | News::Answered(Err(Refusal::Unavailable)))) => {
                    failures += 1
                }
                Some((_, News::Answered(outcome))) => return outcome,
                Some((_, News::Working)) | None => {}
            }
        }
    };
    expected(delays.timeout(timeout, asking).await)
}

fn expected<T: Expected>(outcome: Option<Result<Outcome, Refusal>>) -> Result<T, Refusal> {
    T::of(outcome.ok_or(Refusal::Unavailable)??).ok_or(Refusal::Unavailable)
}

async fn retry(
    upstream: &Upstream,
    request: impl Fn(u64) -> FromGateway,
    mut next: usize,
    is_risky: bool,
) -> Result<Outcome, Refusal> {
    let (sender, mut news) = mpsc::unbounded_channel();
    let (began, mut unanswered, mut lost) = (Instant::now(), Vec::new(), Vec::new());
    let mut silent = Vec::new();
    loop {
        let mut retry_at = Some(Instant::now() + RETRY_AFTER);
        lost.retain(|&boot_id| is_risky && !upstream.router().is_linked_to(boot_id));
        // A request that is held back is not waiting for delayed anchors, so it is given no longer.
        if lost.len() >= MAX_LOST && upstream.shared.delays.uptime_since(began) >= QUORUM_TIMEOUT {
            return Err(Refusal::Unavailable);
        }
        if unanswered.len() < MAX_UNANSWERED
            && lost.len() < MAX_LOST
            && let Some(connection) =
                upstream.router().ask(&request, next, &unanswered, &mut silent, &sender)
        {
            unanswered.push(connection);
            next = connection.0 + 1;
            retry_at = None;
        }
        let mut heard = Instant::now();
        while let Some((connection, news)) = tokio::select! {
            biased;
            news = news.recv() => news,
            () = sleep_until(retry_at.unwrap_or(heard)), if retry_at.is_some() => None,
            () = upstream.shared.delays.expiry(HEDGE_AFTER, heard) => None,
        } {
            match news {
                News::Working => {
                    (heard, retry_at) = (Instant::now(), None);
                    continue;
                }
                News::Lost(boot_id) => lost.push(boot_id),
                News::Answered(Err(Refusal::Unavailable)) => silent.retain(|it| it.0 != connection),
                News::Answered(outcome) => return outcome,
            }
            unanswered.retain(|&asked| asked != connection);
            // The pauses grow, so that a busy anchor is not sent a large request hundreds of times.
            retry_at.get_or_insert(Instant::now() + RETRY_AFTER.max(began.elapsed() / 4));
        }
    }
}
