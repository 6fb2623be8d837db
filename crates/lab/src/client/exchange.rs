//! The benchmark's view of a request: one attempt, with the precise time of each token.

use std::time::Duration;

use anyhow::{Context, Result};
use http_body_util::BodyExt;
use serde_json::Value;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::{Client, Options};
use crate::history::{Attempt, Chat, Ending};
use crate::workload::SampleRequest;

/// A stream that yields no token for this long counts as broken, even if keep-alives still come.
const TIMEOUT: Duration = Duration::from_secs(60);

/// A request and all that came back. Times count from the client's `epoch`.
#[derive(Clone, Debug)]
pub struct Exchange {
    /// What was sent.
    pub request: SampleRequest,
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
    pub fn new(request: SampleRequest, sent: Duration) -> Self {
        let (tokens, arrivals, text) = Default::default();
        Self { request, sent, anchor: None, tokens, arrivals, text, outcome: Outcome::Cut }
    }

    /// Whether the whole reply came.
    pub fn is_finished(&self) -> bool {
        matches!(self.outcome, Outcome::Finished(_))
    }

    /// Which chat this is and why its stream broke, if it did.
    pub fn breakage(&self) -> Option<String> {
        let Outcome::Broken(why) = &self.outcome else { return None };
        Some(format!("chat {}: {why}", self.request.number))
    }

    /// The wait for the first token.
    pub fn ttft(&self) -> Option<Duration> {
        Some(*self.arrivals.first()? - self.sent)
    }

    /// (last token - first token) / (tokens - 1).
    pub fn tpot(&self) -> Option<Duration> {
        let span = *self.arrivals.last()? - *self.arrivals.first()?;
        span.checked_div(self.arrivals.len() as u32 - 1)
    }

    /// (last token - request sent) / tokens, which holding tokens back cannot improve.
    pub fn time_from_send(&self) -> Option<Duration> {
        (*self.arrivals.last()? - self.sent).checked_div(self.arrivals.len() as u32)
    }

    /// The longest wait between two tokens.
    pub fn longest_gap(&self) -> Duration {
        self.arrivals.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
    }
}

impl Client {
    /// The same client, for a cluster that serves this model instead of the stand-in.
    pub fn asking_for(self, model: &str) -> Self {
        self.asking_for_each(vec![model.into()])
    }

    /// The same client, whose chats take turns to ask for these models.
    pub fn asking_for_each(self, models: Vec<String>) -> Self {
        Self { models, ..self }
    }

    /// The moment from which the times of exchanges count.
    pub fn epoch(&self) -> Instant {
        self.epoch
    }

    /// Sends `request`, and reads the reply until it ends or `hang_up` is cancelled. Like a stock
    /// client, it never retries or resumes.
    pub async fn send(&self, request: SampleRequest, hang_up: &CancellationToken) -> Exchange {
        self.send_watching(request, hang_up, || ()).await
    }

    /// The same, and calls `on_token` as each token arrives.
    pub(crate) async fn send_watching(
        &self,
        request: SampleRequest,
        hang_up: &CancellationToken,
        mut on_token: impl FnMut(),
    ) -> Exchange {
        let key = self.sends_keys.then(|| rand::random::<u128>().to_string());
        let chat = Chat { key, ..self.chat(&request) };
        let gateway = request.number as usize % self.gateways();
        let options = Options { gateway, timeout: TIMEOUT, ..Options::default() };
        let mut exchange = Exchange::new(request, self.epoch.elapsed());
        let attempt = self.attempt(&chat, &options, |seen| {
            let event = seen.events.last().expect("one has just come");
            exchange.arrivals.push(self.epoch.elapsed());
            exchange.anchor = seen.head.and_then(|head| head.anchor);
            exchange.tokens.push(event.token);
            exchange.text += &event.text;
            on_token();
        });
        exchange.outcome = hang_up.run_until_cancelled(attempt).await.map_or(Outcome::Cut, outcome);
        exchange
    }

    /// Asks for the reply in one piece, and returns the length of the prompt as the server counts it.
    pub(crate) async fn prompt_tokens(&self, request: SampleRequest) -> Result<u64> {
        let mut chat = self.chat(&request);
        chat.body["stream"] = false.into();
        let response = self.http.send(self.request(&chat, &Options::default())?).await?;
        let body = response.collect().await?.to_bytes();
        let completion: Value = serde_json::from_slice(&body).unwrap_or_default();
        let tokens = completion["usage"]["prompt_tokens"].as_u64();
        tokens.with_context(|| format!("the server answered {}", String::from_utf8_lossy(&body)))
    }

    pub(crate) fn chat(&self, request: &SampleRequest) -> Chat {
        let mut body = request.body();
        if let Some(model) = self.models.get(request.number as usize % self.models.len().max(1)) {
            body["model"] = model.as_str().into();
        }
        Chat { number: request.number, caller: request.caller, body, ..Chat::default() }
    }
}

fn outcome(mut attempt: Attempt) -> Outcome {
    match (attempt.status(), attempt.ending, attempt.events.pop().and_then(|last| last.finish)) {
        (_, Ending::Done, Some(reason)) => Outcome::Finished(reason),
        (Some(status), Ending::Refused(_), _) => Outcome::Refused(status),
        (_, ending, _) => Outcome::Broken(format!("{ending:?}")),
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use futures::stream;
    use stand_in::Weights;

    use super::*;
    use crate::workload::Workload;

    const STREAM: &str = r#"id: 1
data: {"id":"a","choices":[{"delta":{"content":"Caf"},"token_ids":[7]}]}

: ping
id: 2
data: {"id":"a","choices":[{"delta":{"content":"é"},"token_ids":[9],"finish_reason":"length"}]}

data: [DONE]

"#;

    /// A finished exchange whose tokens arrived at these times.
    pub(crate) fn timed(sent_ms: u64, arrivals_ms: impl IntoIterator<Item = u64>) -> Exchange {
        let request = Workload::new(Weights::built_in(), 0).request(0);
        let mut exchange = Exchange::new(request, Duration::from_millis(sent_ms));
        exchange.arrivals = arrivals_ms.into_iter().map(Duration::from_millis).collect();
        exchange.tokens = vec![0; exchange.arrivals.len()];
        exchange.outcome = Outcome::Finished("length".into());
        exchange
    }

    async fn read(body: &str, piece: usize) -> Attempt {
        let (client, mut seen) = (Client::new(&[], &[]), Attempt::default());
        let options = Options { timeout: TIMEOUT, ..Options::default() };
        let pieces = stream::iter(body.as_bytes().chunks(piece).map(Ok));
        seen.ending = client.read_events(pieces, &options, &mut seen, |_| ()).await.unwrap();
        seen
    }

    #[tokio::test]
    async fn a_stream_reads_the_same_however_it_is_cut() {
        for piece in 1..=STREAM.len() {
            let seen = read(STREAM, piece).await;
            assert!(seen.events.iter().map(|it| (it.token, &*it.text)).eq([(7, "Caf"), (9, "é")]));
            assert_eq!(outcome(seen), Outcome::Finished("length".into()));
        }
    }

    #[tokio::test]
    async fn a_stream_that_closes_early_or_breaks_the_format_is_not_finished() {
        let ending = async |from, to| read(&STREAM.replacen(from, to, 1), 64).await.ending;
        assert_eq!(ending("data: [DONE]", "").await, Ending::Truncated);
        assert_eq!(ending("[DONE]", r#"{"error":{}}"#).await, Ending::Truncated);
        for (from, to) in
            [(": ping", "data: [DONE]\n"), ("id: 1", ""), ("[9]", "[9,9]"), ("a\"", "b\"")]
        {
            assert!(matches!(ending(from, to).await, Ending::Malformed(_)), "{to}");
        }
    }

    #[test]
    fn time_per_token_leaves_out_the_wait_for_the_first() {
        let exchange = timed(100, [500, 510, 580, 620]);
        assert_eq!(exchange.ttft(), Some(Duration::from_millis(400)));
        assert_eq!(exchange.tpot(), Some(Duration::from_millis(40)));
        assert_eq!(exchange.time_from_send(), Some(Duration::from_millis(130)));
        assert_eq!(exchange.longest_gap(), Duration::from_millis(70));
    }
}
