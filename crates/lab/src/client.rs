//! A patron's client: sends one request, and notes when each token arrives.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use http_body_util::BodyExt;
use serde::Deserialize;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::http::Http;
use crate::workload::Ask;

/// A stream that yields no token for this long is given up as broken, keep-alives or not.
const PATIENCE: Duration = Duration::from_secs(60);

/// A request and all that came back. Times count from the client's `epoch`.
#[derive(Clone, Debug)]
pub struct Exchange {
    /// What was sent.
    pub ask: Ask,
    /// When it was sent.
    pub sent: Duration,
    /// The anchor that first ran it, as the gateway tells.
    pub anchor: Option<u32>,
    /// The tokens of the reply.
    pub tokens: Vec<u32>,
    /// When each of them arrived.
    pub arrivals: Vec<Duration>,
    /// The text of the reply.
    pub text: String,
    /// How it ended.
    pub outcome: Outcome,
}

/// How an exchange ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The whole reply came, with this finish reason.
    Finished(String),
    /// The request got this HTTP status instead of a reply.
    Refused(u16),
    /// The connection or the stream failed.
    Broken(String),
    /// The client hung up, because the run was over.
    Cut,
}

impl Exchange {
    /// An exchange in which nothing has come back.
    pub fn new(ask: Ask, sent: Duration) -> Self {
        let (tokens, arrivals, text) = Default::default();
        Self { ask, sent, anchor: None, tokens, arrivals, text, outcome: Outcome::Cut }
    }

    /// Whether the whole reply came.
    pub fn is_finished(&self) -> bool {
        matches!(self.outcome, Outcome::Finished(_))
    }

    /// The wait for the first token.
    pub fn first_token(&self) -> Option<Duration> {
        Some(*self.arrivals.first()? - self.sent)
    }

    /// (last token - first token) / (tokens - 1).
    pub fn per_token(&self) -> Option<Duration> {
        let span = *self.arrivals.last()? - *self.arrivals.first()?;
        span.checked_div(self.arrivals.len() as u32 - 1)
    }

    /// (last token - request sent) / tokens, which holding tokens back cannot improve.
    pub fn per_token_overall(&self) -> Option<Duration> {
        (*self.arrivals.last()? - self.sent).checked_div(self.arrivals.len() as u32)
    }

    /// The longest wait between two tokens.
    pub fn longest_gap(&self) -> Duration {
        self.arrivals.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
    }
}

/// Sends requests to a cluster's gateways. Like a stock client, it never retries or resumes.
#[derive(Clone)]
pub struct Client {
    http: Http,
    urls: Vec<String>,
    keys: Vec<String>,
    model: Option<String>,
    epoch: Instant,
}

impl Client {
    /// Chats are spread over the gateways at `urls`, and callers over the `keys`.
    pub fn new(urls: &[String], keys: &[String]) -> Self {
        let urls = urls.iter().map(|url| format!("{url}/v1/chat/completions")).collect();
        Self { http: Http::new(), urls, keys: keys.to_vec(), model: None, epoch: Instant::now() }
    }

    /// The same client, for a cluster that serves this model instead of the stand-in.
    pub fn asking_for(self, model: &str) -> Self {
        Self { model: Some(model.into()), ..self }
    }

    /// The moment from which this client's times count.
    pub fn epoch(&self) -> Instant {
        self.epoch
    }

    /// Sends `ask`, and reads the reply until it ends or `hang_up` is cancelled.
    pub async fn send(&self, ask: Ask, hang_up: &CancellationToken) -> Exchange {
        let mut body = ask.body();
        if let Some(model) = &self.model {
            body["model"] = model.as_str().into();
        }
        let body = body.to_string();
        let mut exchange = Exchange::new(ask, self.epoch.elapsed());
        if let Some(ending) = hang_up.run_until_cancelled(self.read(body, &mut exchange)).await {
            exchange.outcome = ending.unwrap_or_else(|error| Outcome::Broken(format!("{error:#}")));
        }
        exchange
    }

    async fn read(&self, body: String, exchange: &mut Exchange) -> Result<Outcome> {
        let url = &self.urls[exchange.ask.number as usize % self.urls.len()];
        let key = &self.keys[exchange.ask.caller % self.keys.len()];
        let mut response = timeout(PATIENCE, self.http.post(url, key, body)).await??;
        if !response.status().is_success() {
            return Ok(Outcome::Refused(response.status().as_u16()));
        }
        let anchor = response.headers().get("x-draftmesh-anchor");
        exchange.anchor = anchor.and_then(|value| value.to_str().ok()?.parse().ok());

        let mut events = Events::default();
        let give_up =
            |it: &Exchange| self.epoch + *it.arrivals.last().unwrap_or(&it.sent) + PATIENCE;
        while let Some(frame) = timeout_at(give_up(exchange), response.frame()).await? {
            // Taken before any parsing, and shared by the tokens that came together.
            let now = self.epoch.elapsed();
            if let Some(bytes) = frame?.data_ref() {
                events.read(bytes, now, exchange)?;
            }
        }
        events.outcome()
    }
}

/// Reads a stream of server-sent events, however it is cut.
#[derive(Default)]
struct Events {
    unread: Vec<u8>,
    finish_reason: Option<String>,
    done: bool,
}

#[derive(Deserialize)]
struct Chunk {
    #[serde(default)]
    choices: Vec<Choice>,
    error: Option<serde_json::Value>,
}

#[derive(Deserialize)]
struct Choice {
    delta: Delta,
    #[serde(default)]
    token_ids: Vec<u32>,
    finish_reason: Option<String>,
}

#[derive(Deserialize)]
struct Delta {
    content: Option<String>,
}

impl Events {
    fn read(&mut self, bytes: &[u8], now: Duration, exchange: &mut Exchange) -> Result<()> {
        self.unread.extend_from_slice(bytes);
        let whole = self.unread.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
        let lines = str::from_utf8(&self.unread[..whole])?.lines();
        for data in lines.filter_map(|line| line.strip_prefix("data: ")) {
            ensure!(!self.done, "an event followed [DONE]");
            if data == "[DONE]" {
                self.done = true;
                continue;
            }
            let chunk: Chunk = serde_json::from_str(data)?;
            if let Some(error) = chunk.error {
                bail!("the stream ended with an error: {error}");
            }
            for choice in chunk.choices {
                exchange.text.extend(choice.delta.content);
                exchange.tokens.extend(choice.token_ids);
                exchange.arrivals.resize(exchange.tokens.len(), now);
                self.finish_reason = choice.finish_reason.or(self.finish_reason.take());
            }
        }
        self.unread.drain(..whole);
        Ok(())
    }

    fn outcome(self) -> Result<Outcome> {
        match self.finish_reason {
            Some(reason) if self.done => Ok(Outcome::Finished(reason)),
            _ => bail!("the stream closed without a finish reason and [DONE]"),
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use stand_in::Weights;

    use super::*;
    use crate::workload::Workload;

    const STREAM: &str = concat!(
        "id: 1\ndata: {\"choices\":[{\"delta\":{\"content\":\"Caf\"},\"token_ids\":[7]}]}\n\n",
        ": ping\n",
        "data: {\"choices\":[{\"delta\":{\"content\":\"é\"},\"token_ids\":[9],",
        "\"finish_reason\":\"length\"}]}\n\n",
        "data: [DONE]\n\n",
    );

    /// A finished exchange whose tokens arrived at these times.
    pub(crate) fn timed(sent_ms: u64, arrivals_ms: impl IntoIterator<Item = u64>) -> Exchange {
        let ask = Workload::new(Weights::built_in(), 0).ask(0);
        let mut exchange = Exchange::new(ask, Duration::from_millis(sent_ms));
        exchange.arrivals = arrivals_ms.into_iter().map(Duration::from_millis).collect();
        exchange.tokens = vec![0; exchange.arrivals.len()];
        exchange.outcome = Outcome::Finished("length".into());
        exchange
    }

    fn read(stream: &str, piece: usize) -> (Exchange, Result<Outcome>) {
        let (mut events, mut exchange) = (Events::default(), timed(0, []));
        let mut pieces = stream.as_bytes().chunks(piece);
        let read = pieces.try_for_each(|bytes| events.read(bytes, Duration::ZERO, &mut exchange));
        (exchange, read.and_then(|()| events.outcome()))
    }

    #[test]
    fn a_stream_reads_the_same_however_it_is_cut() {
        for piece in 1..=STREAM.len() {
            let (exchange, outcome) = read(STREAM, piece);
            assert_eq!((exchange.text.as_str(), exchange.tokens), ("Café", vec![7, 9]));
            assert_eq!(outcome.unwrap(), Outcome::Finished("length".into()));
        }
    }

    #[test]
    fn a_stream_that_closes_early_or_reports_an_error_is_not_finished() {
        assert!(read(&STREAM.replace("data: [DONE]\n\n", ""), 64).1.is_err());
        assert!(read(&STREAM.replace(": ping", "data: {\"error\":{}}"), 64).1.is_err());
    }

    #[test]
    fn time_per_token_leaves_out_the_wait_for_the_first() {
        let exchange = timed(100, [500, 510, 580, 620]);
        assert_eq!(exchange.first_token(), Some(Duration::from_millis(400)));
        assert_eq!(exchange.per_token(), Some(Duration::from_millis(40)));
        assert_eq!(exchange.per_token_overall(), Some(Duration::from_millis(130)));
        assert_eq!(exchange.longest_gap(), Duration::from_millis(70));
    }
}
