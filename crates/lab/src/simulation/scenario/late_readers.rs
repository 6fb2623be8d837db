//! The scenario of [`LATE_READER_SEEDS`]. A client asks for a response with `store: false`, leaves, and
//! repeats its request at the other gateway, which is then paused for seconds. What the first gateway
//! had to say, from some point of the opening on, reaches the anchors only then. The client must get the
//! whole response, and nothing but a further repeat may read it afterwards.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::http::request::Builder;
use hyper::{Request, Response, StatusCode};
use link::Simulated;
use serde_json::json;
use tokio_util::sync::CancellationToken;

use super::{CALM, Scenario, Stopped};
use crate::check::Rule;
use crate::client::Http;
use crate::faults::{Host, Step};
use crate::history::Millis;
use crate::simulation::nodes::{API_KEYS, gateway_urls};

/// The seeds that delay a response's first request, instead of running the usual mixture
/// of faults.
pub const LATE_READER_SEEDS: Range<u64> = 7_000_000..8_000_000;
const RESPONSES: usize = 8;
/// The first gateway's traffic is held from a moment this long after the request, which may be before
/// the stream is opened, or after its first tokens.
const HELD_AFTER: Range<Millis> = 0..50;
const PAUSE: Millis = 3_000;
const QUESTION: &str = "Hello";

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
        let reading = async move { ask(0, number, QUESTION).await.ok()?.collect().await.ok() };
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
            let response = ask(1, number, QUESTION).await;
            flag.set(true);
            let events = match read_whole(response).await {
                Ok(events) => events,
                Err(error) => {
                    return monitor.fail(Rule::Finishes, format!("response {number}: {error:#}"));
                }
            };
            match check_sealed(number, &events).await {
                Ok(()) => monitor.count("unstored responses read only by their repeats", 1),
                Err(error) => monitor.fail(Rule::Sealed, format!("response {number}: {error:#}")),
            }
        });
        self.cluster.wait_for("the repeat to be answered", |_| has_begun.get())
    }
}

async fn check_sealed(number: usize, events: &str) -> Result<()> {
    ensure!(read_whole(ask(1, number, QUESTION).await).await? == events, "a repeat differs");
    let status = ask(1, number, "Goodbye").await?.status();
    ensure!(status == StatusCode::UNPROCESSABLE_ENTITY, "another request got {status}");
    let id = events.split('"').find(|it| it.starts_with("resp_")).context("it has no id")?;
    for query in ["", "?stream=true"] {
        let fetch = Request::get(format!("{}/v1/responses/{id}{query}", gateway_urls()[1]));
        let status = send(fetch, String::new()).await?.status();
        ensure!(status == StatusCode::NOT_FOUND, "a fetch got {status}");
    }
    Ok(())
}

async fn ask(gateway: usize, number: usize, input: &str) -> Result<Response<Incoming>> {
    let body = json!({
        "model": "default", "input": input, "max_output_tokens": 250, "ignore_eos": true,
        "stream": true, "store": false,
    });
    let request = Request::post(format!("{}/v1/responses", gateway_urls()[gateway]))
        .header("content-type", "application/json")
        .header("idempotency-key", number);
    send(request, body.to_string()).await
}

async fn send(request: Builder, body: String) -> Result<Response<Incoming>> {
    let request = request.header("authorization", format!("Bearer {}", API_KEYS[0])).body(body)?;
    Http { network: Some(Arc::new(Simulated)), ..Http::default() }.send(request).await
}

/// The events, without the keep-alives.
async fn read_whole(response: Result<Response<Incoming>>) -> Result<String> {
    let events = String::from_utf8(response?.collect().await?.to_bytes().into())?;
    ensure!(events.contains(r#""reason":"max_output_tokens""#), "it is not whole: {events}");
    Ok(events.replace(": ping\n", ""))
}
