//! What a gateway waits for once it is told to stop: first its load balancer, and then its replies.

use std::pin::pin;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::HttpBody;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::Response;
use tokio::time::{Instant, sleep_until, timeout};

use crate::metrics::Metrics;

/// Whether the gateway is stopping, and whether a load balancer has yet to notice that.
pub(crate) struct Shutdown {
    delay: Duration,
    has_begun: AtomicBool,
    checks: Mutex<Option<HealthChecks>>,
}

/// A series of health checks, with no gap longer than the shutdown delay. A balancer that asks more
/// rarely than that could not notice in time anyway.
#[derive(Clone, Copy)]
struct HealthChecks {
    latest: Instant,
    longest_gap: Duration,
}

impl Shutdown {
    pub(crate) fn new(delay: Duration) -> Self {
        Self { delay, has_begun: AtomicBool::new(false), checks: Mutex::new(None) }
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.has_begun.load(Ordering::Relaxed)
    }

    pub(crate) fn record_health_check(&self) {
        let mut checks = self.checks.lock().expect("no holder panics");
        let now = Instant::now();
        let longest_gap = checks.map(|it| it.longest_gap.max(now - it.latest));
        let longest_gap = longest_gap.filter(|gap| *gap <= self.delay).unwrap_or_default();
        *checks = Some(HealthChecks { latest: now, longest_gap });
    }

    /// Makes health checks fail, and waits out the delay so that a load balancer stops sending requests.
    /// It returns as soon as a check is overdue, since no balancer is watching then.
    pub(crate) async fn begin(&self) {
        self.has_begun.store(true, Ordering::Relaxed);
        let began = Instant::now();
        loop {
            let checks = *self.checks.lock().expect("no holder panics");
            let overdue = checks.map_or(began, |it| it.latest + 2 * it.longest_gap);
            let until = began + self.delay.min(overdue.saturating_duration_since(began));
            if until <= Instant::now() {
                return;
            }
            sleep_until(until).await;
        }
    }
}

/// Tells a client not to use its connection again, in a way that cannot hide a cut in the answer.
///
/// Node's HTTP client, undici, takes the end of a connection that had `Connection: close` for the end of
/// the body, even if the last chunk is missing. It drops a connection after `Keep-Alive: timeout=0` too.
pub(crate) struct ClosingNotice {
    may_be_undici: bool,
}

impl ClosingNotice {
    /// Words in the user agents of Node and of its SDKs.
    const OF_NODE: [&str; 3] = ["node", "undici", "/js"];

    /// undici sends `Connection: keep-alive`, which a proxy does not pass on. An application may give it any
    /// user agent or none, but cannot keep it from sending that header right after `Host`, ahead of all others.
    pub(crate) fn for_request(headers: &HeaderMap) -> Self {
        let mentions = |name, word| {
            let mut values = headers.get_all(name).iter().filter_map(|it| it.to_str().ok());
            values.any(|it| it.to_ascii_lowercase().contains(word))
        };
        let resembles_undici = headers.keys().take(2).eq(&[header::HOST, header::CONNECTION])
            || !headers.contains_key(header::USER_AGENT)
            || Self::OF_NODE.into_iter().any(|it| mentions(header::USER_AGENT, it));
        Self { may_be_undici: mentions(header::CONNECTION, "keep-alive") && resembles_undici }
    }

    pub(crate) fn add_to(self, response: &mut Response) {
        let has_length = response.body().size_hint().exact().is_some();
        let (name, value) = match self.may_be_undici && !has_length {
            true => ("keep-alive", "timeout=0"),
            false => ("connection", "close"),
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
}

/// Waits for `replies` to end, one `period` at a time. Returns false after a period in which none advanced.
pub(crate) async fn drain(
    replies: impl Future<Output = ()>,
    period: Duration,
    metrics: &Metrics,
) -> bool {
    let progress = || (metrics.tokens.get(), metrics.other_progress.get());
    let mut replies = pin!(replies);
    loop {
        let before = progress();
        if timeout(period, &mut replies).await.is_ok() {
            return true;
        }
        if progress() == before {
            return false;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn undici_is_known_by_the_order_of_its_headers_under_any_user_agent() {
        let [host, keep_alive, agent] =
            [("host", "a"), ("connection", "keep-alive"), ("user-agent", "catalogue/1.0")];
        for (sent, is_undici) in
            [([host, keep_alive, agent], true), ([host, agent, keep_alive], false)]
        {
            let headers = sent.map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
            let notice = ClosingNotice::for_request(&HeaderMap::from_iter(headers));
            assert_eq!(notice.may_be_undici, is_undici);
        }
    }
}
