//! Retries and hedged requests to the ledger, across anchors.
//!
//! Every attempt names the same stream, so repeating one is harmless. A request is never sent to a second anchor
//! while the first says that it is working on it, and its [`Attempts`] decide how many anchors may have it.

use std::sync::atomic::Ordering;
use std::time::Duration;

use protocol::serving::{FromGateway, Refusal};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::answers::{Expected, News, Outcome};
use super::attempts::Attempts;
use super::cluster::Upstream;
use super::timeouts::QUORUM_TIMEOUT;

/// An anchor that takes this long may be paused, so another is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
/// The pause when there is no anchor to ask, and the shortest after an anchor could not answer.
const RETRY_AFTER: Duration = Duration::from_millis(25);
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
        self.ask_on_record(request, &mut Attempts::new(T::IS_RISKY), |_| false).await
    }

    /// The same, but leaves its record in `attempts`. A refusal that `must_be_unanimous` is returned only once every
    /// attempt is over or time has run out, and not if one of them succeeds.
    pub(super) async fn ask_on_record<T: Expected>(
        &self,
        request: impl Fn(u64) -> FromGateway,
        attempts: &mut Attempts,
        must_be_unanimous: impl Fn(&Refusal) -> bool,
    ) -> Result<T, Refusal> {
        let (first, mut refusal) = (self.next_anchor(), None);
        let asking = retry(self, request, first, attempts, must_be_unanimous, &mut refusal);
        let outcome = self.before_giving_up(asking).await;
        expected(outcome.or(refusal.map(Err)))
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

/// No anchor is asked twice, and none is waited for unless it serves.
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

/// Asks the anchors in turn, from the `next`, until one gives a definite answer. `request` is given each attempt's id.
/// A `refusal` is kept there while it waits for the other attempts.
async fn retry(
    upstream: &Upstream,
    request: impl Fn(u64) -> FromGateway,
    mut next: usize,
    attempts: &mut Attempts,
    must_be_unanimous: impl Fn(&Refusal) -> bool,
    refusal: &mut Option<Refusal>,
) -> Result<Outcome, Refusal> {
    let (asker, mut news) = mpsc::unbounded_channel();
    let (prober, mut probes) = mpsc::unbounded_channel();
    let (began, delays) = (Instant::now(), &upstream.shared.delays);
    loop {
        let mut retry_at = Some(Instant::now() + RETRY_AFTER);
        if refusal.is_none()
            && let Some(connection) = attempts.send(&mut upstream.router(), &request, next, &asker)
        {
            (next, retry_at) = (connection.0 + 1, None);
        }
        // A request that is held back is not waiting for delayed anchors, so it is given no longer.
        if attempts.is_held_back() && delays.uptime_since(began) >= QUORUM_TIMEOUT {
            return Err(Refusal::Unavailable);
        }
        let mut heard = Instant::now();
        loop {
            let probe_at = attempts.next_probe();
            let (connection, news) = tokio::select! {
                biased;
                Some(news) = news.recv() => news,
                Some((connection, _)) = probes.recv() => {
                    attempts.note_probe_answered(connection);
                    continue;
                }
                () = sleep_until(probe_at.unwrap_or(heard)), if probe_at.is_some() => {
                    attempts.probe(&mut upstream.router(), &prober);
                    continue;
                }
                () = sleep_until(retry_at.unwrap_or(heard)), if retry_at.is_some() => break,
                () = delays.expiry(HEDGE_AFTER, heard) => break,
            };
            attempts.note(connection, &news);
            match news {
                News::Working => {
                    (heard, retry_at) = (Instant::now(), None);
                    continue;
                }
                News::Lost(_) | News::Answered(Err(Refusal::Unavailable)) => {}
                News::Answered(Err(it)) if must_be_unanimous(&it) => *refusal = Some(it),
                News::Answered(outcome) => return outcome,
            }
            if let Some(refusal) = refusal.take_if(|_| attempts.are_all_over()) {
                return Err(refusal);
            }
            // The pauses grow, so that a busy anchor is not sent a large request hundreds of times.
            retry_at.get_or_insert(Instant::now() + RETRY_AFTER.max(began.elapsed() / 4));
        }
    }
}
