//! The scenario of [`LATE_READER_SEEDS`]. A client asks for a response with `store: false`, leaves, and
//! repeats its request at the other gateway, which is then paused for longer than the grace period. What
//! the first gateway had to say, from some point of the opening on, reaches the anchors only then.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::{Request, Response, StatusCode};
use link::Simulated;
use serde_json::json;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use super::{CALM, SHORT_GRACE, Scenario, Stopped};
use crate::check::Rule;
use crate::client::Http;
use crate::faults::{Host, Step};
use crate::history::Millis;
use crate::simulation::nodes::{API_KEYS, gateway_urls};

/// The seeds that delay the news of a response's first reader, instead of running the usual mixture
/// of faults.
pub const LATE_READER_SEEDS: Range<u64> = 7_000_000..8_000_000;
const RESPONSES: usize = 8;
/// The first gateway's traffic is held from a moment this long after the request, which may be before
/// the stream is opened, or after its first tokens.
const HELD_AFTER: Range<Millis> = 0..50;
const PAUSE: Millis = 3 * SHORT_GRACE;
/// A gateway that has made all its links again waits for a second before it has anything erased.
const AFTER_WAKING: Duration = Duration::from_millis(1_500);
/// This is less than the grace, which would erase the response too.
const AFTER_SENDING: Duration = Duration::from_millis(300);

impl Scenario {
    pub(super) fn play_late_readers(&mut self) -> Result<(), Stopped> {
        self.recover()?;
        for number in 0..RESPONSES {
            self.cluster.run(CALM)?;
            self.leave_unheard(number)?;
            self.repeat(number)?;
            self.cluster.apply(Step::Pause(Host::Gateway(1)))?;
            self.cluster.heal();
            self.cluster.run(PAUSE)?;
            self.recover()?;
            self.await_idleness()?;
        }
        self.close()
    }

    fn leave_unheard(&mut self, number: usize) -> Result<(), Stopped> {
        let leave = CancellationToken::new();
        let reading = async move { ask(0, number).await.ok()?.collect().await.ok() };
        self.cluster.spawn(leave.clone().run_until_cancelled_owned(reading));
        self.wait(HELD_AFTER)?;
        self.cluster.apply(Step::HoldTraffic(Host::Gateway(0)))?;
        self.wait(5..20)?;
        leave.cancel();
        Ok(())
    }

    /// Returns soon after the second gateway has begun to answer.
    fn repeat(&mut self, number: usize) -> Result<(), Stopped> {
        let (monitor, has_begun) = (self.cluster.monitor.clone(), Rc::new(Cell::new(false)));
        let flag = has_begun.clone();
        self.cluster.spawn(async move {
            let response = ask(1, number).await;
            flag.set(true);
            let wakes = Instant::now() + Duration::from_millis(PAUSE);
            if let Err(error) = read_whole(response).await {
                return monitor.fail(Rule::Finishes, format!("response {number}: {error:#}"));
            }
            sleep_until((wakes + AFTER_WAKING).max(Instant::now() + AFTER_SENDING)).await;
            match ask(1, number).await.map(|it| it.status()) {
                Ok(StatusCode::GONE) => monitor.count("unstored responses erased once sent", 1),
                other => monitor.fail(Rule::Erased, format!("response {number} got {other:?}")),
            }
        });
        self.cluster.wait_for("the repeat to be answered", |_| has_begun.get())
    }
}

async fn ask(gateway: usize, number: usize) -> Result<Response<Incoming>> {
    let body = json!({
        "model": "default", "input": "Hello", "max_output_tokens": 250, "ignore_eos": true,
        "stream": true, "store": false,
    });
    let request = Request::post(format!("{}/v1/responses", gateway_urls()[gateway]))
        .header("authorization", format!("Bearer {}", API_KEYS[0]))
        .header("content-type", "application/json")
        .header("idempotency-key", number)
        .body(body.to_string())?;
    Http { network: Some(Arc::new(Simulated)), ..Http::default() }.send(request).await
}

async fn read_whole(response: Result<Response<Incoming>>) -> Result<()> {
    let events = String::from_utf8(response?.collect().await?.to_bytes().into())?;
    ensure!(events.contains(r#""reason":"max_output_tokens""#), "it is not whole: {events}");
    Ok(())
}
