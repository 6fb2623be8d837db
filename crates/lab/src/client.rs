//! The lab's one API client: it sends a Chat Completions request, and records all that comes back.

mod exchange;
mod other_servers;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use eventsource_stream::{EventStreamError, Eventsource};
use futures::{Stream, StreamExt};
use http_body_util::BodyExt;
use hyper::{Method, Request};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout};

#[cfg(test)]
pub(crate) use self::exchange::tests;
pub use self::exchange::{Exchange, Outcome};
use crate::history::{self, Attempt, Chat, Ending, Event, Extras, Head, Millis, Reply};
pub use crate::http::Http;

/// The size of a slow reader's socket buffer. It holds only a few events, so that the gateway
/// notices that the client is not reading.
const SLOW_BUFFER_BYTES: u32 = 2_048;

/// An Idempotency-Key that begins with this, a number and a hyphen names that cell.
pub(crate) const CELL_KEY_PREFIX: &str = "draftmesh-cell-";

/// Reads one server-sent event. See [`take_event`].
type TakeEvent = fn(&str, &str, Millis, &mut Attempt) -> Result<Option<Ending>>;

/// Sends requests to a cluster's gateways.
#[derive(Clone)]
pub struct Client {
    /// Plain TCP, unless it is changed.
    pub http: Http,
    /// The clock of the history: the wall clock, unless it is changed.
    pub clock: fn() -> Millis,
    /// Whether to ask as patrons, with no API key. Each caller then has a loopback address of its
    /// own, as each branch of a library has its own address.
    pub as_patrons: bool,
    /// Whether a benchmark's requests have an Idempotency-Key.
    pub sends_keys: bool,
    urls: Vec<String>,
    keys: Vec<String>,
    /// Chats take turns to ask for these, if there are any.
    models: Vec<String>,
    epoch: Instant,
    take_event: TakeEvent,
}

/// How one attempt is made.
#[derive(Clone, Default)]
pub(crate) struct Options {
    pub(crate) gateway: usize,
    pub(crate) after: Option<u64>,
    pub(crate) other_body: Option<Value>,
    /// Erase the stream instead of asking for it.
    pub(crate) delete: bool,
    /// The longest wait for anything but a keep-alive.
    pub(crate) timeout: Duration,
    /// Hang up after this many events.
    pub(crate) leave_after: Option<usize>,
    /// Hang up after an event whose text was held back.
    pub(crate) leave_inside_text: bool,
    /// Stop reading for this long once the response has begun.
    pub(crate) stall: Option<Duration>,
}

impl Client {
    /// Chats are spread over the gateways at `urls`, and callers over the `keys`.
    pub fn new(urls: &[String], keys: &[String]) -> Self {
        let (urls, keys, epoch) = (urls.to_vec(), keys.to_vec(), Instant::now());
        Self {
            http: Http::default(),
            clock: history::now,
            as_patrons: false,
            sends_keys: false,
            urls,
            keys,
            models: Vec::new(),
            epoch,
            take_event,
        }
    }

    pub(crate) fn gateways(&self) -> usize {
        self.urls.len()
    }

    /// Makes one request on a connection of its own, and calls `on_event` after each token.
    pub(crate) async fn attempt(
        &self,
        chat: &Chat,
        options: &Options,
        on_event: impl FnMut(&Attempt),
    ) -> Attempt {
        let Options { gateway, after, other_body, .. } = options.clone();
        let mut seen =
            Attempt { gateway, after, other_body, sent: (self.clock)(), ..Attempt::default() };
        seen.ending = match self.converse(chat, options, &mut seen, on_event).await {
            Ok(ending) => ending,
            Err(error) if error.is::<Elapsed>() => Ending::TimedOut,
            Err(error) => Ending::Broken(format!("{error:#}")),
        };
        seen.ended = (self.clock)();
        seen
    }

    async fn converse(
        &self,
        chat: &Chat,
        options: &Options,
        seen: &mut Attempt,
        on_event: impl FnMut(&Attempt),
    ) -> Result<Ending> {
        let receive_buffer_bytes = options.stall.and(Some(SLOW_BUFFER_BYTES));
        let source = self.as_patrons.then(|| [127, 0, 1, 1 + chat.caller as u8].into());
        let http = Http { receive_buffer_bytes, source, ..self.http.clone() };
        let response = timeout(options.timeout, http.send(self.request(chat, options)?)).await??;
        let header = |name| response.headers().get(name)?.to_str().ok();
        let number = |name| header(name)?.parse::<i64>().ok();
        let cell_in = |it: &str| it.strip_prefix(CELL_KEY_PREFIX)?.strip_suffix('-')?.parse().ok();
        seen.head = Some(Head {
            at: (self.clock)(),
            status: response.status().as_u16(),
            retry_after: number("retry-after").and_then(|seconds| seconds.try_into().ok()),
            anchor: number("x-draftmesh-anchor").map(|id| id as u32),
            cell: number("x-draftmesh-cell").map(|id| id as u32),
            suggested_cell: header("x-draftmesh-key-prefix").and_then(cell_in),
            privacy: header("x-draftmesh-privacy").and_then(|level| level.parse().ok()),
            seed: number("x-draftmesh-seed"),
        });
        let accepted = response.status() == 200;
        if accepted && chat.body["stream"] == true {
            return self.read_events(response.into_data_stream(), options, seen, on_event).await;
        }
        let body = timeout(options.timeout, response.collect()).await??.to_bytes();
        let completion: Value = serde_json::from_slice(&body).unwrap_or_default();
        seen.whole = whole_reply(&completion).filter(|_| accepted);
        seen.model = completion["model"].as_str().map(Into::into);
        Ok(match seen.whole {
            Some(_) => Ending::Done,
            None if accepted => Ending::Malformed(String::from_utf8_lossy(&body).into()),
            None => Ending::Refused(String::from_utf8_lossy(&body).into()),
        })
    }

    fn request(&self, chat: &Chat, options: &Options) -> Result<Request<String>> {
        let credential = match self.as_patrons {
            true => format!("patron-{:032x}", chat.number),
            false => self.keys[chat.caller % self.keys.len()].clone(),
        };
        let mut request =
            Request::post(self.urls[options.gateway].clone() + "/v1/chat/completions")
                .header("authorization", format!("Bearer {credential}"))
                .header("content-type", "application/json");
        if let Some(key) = &chat.key {
            request = request.header("idempotency-key", key);
        }
        if let Some(after) = options.after {
            request = request.header("last-event-id", after);
        }
        // With its history vouched for, only the chat's record can keep such a turn private.
        // The other half are sent as a stock client sends them.
        if chat.private_in.is_some() && chat.number.is_multiple_of(2) {
            request = request.header("x-draftmesh-repeats-privacy", 1);
        }
        Ok(match options.delete {
            true => request.method(Method::DELETE).body(String::new()),
            false => request.body(options.other_body.as_ref().unwrap_or(&chat.body).to_string()),
        }?)
    }

    /// Reads events until the client chooses to leave or the body ends. It reads on after `[DONE]`,
    /// because anything that follows is an error.
    async fn read_events(
        &self,
        body: impl Stream<Item = hyper::Result<impl AsRef<[u8]>>> + Unpin,
        options: &Options,
        seen: &mut Attempt,
        mut on_event: impl FnMut(&Attempt),
    ) -> Result<Ending> {
        if let Some(stall) = options.stall {
            sleep(stall).await;
        }
        let (mut events, mut ending) = (body.eventsource(), None);
        loop {
            let sse = match (timeout(options.timeout, events.next()).await, ending.take()) {
                (Ok(Some(Ok(sse))), None) => sse,
                (Ok(Some(Ok(_))), Some(_)) => {
                    return Ok(Ending::Malformed("an event followed the last".into()));
                }
                (Ok(None), None | Some(Ending::Error(_))) => return Ok(Ending::Truncated),
                (_, Some(ending)) => return Ok(ending),
                (Ok(Some(Err(EventStreamError::Transport(error)))), _) => return Err(error.into()),
                (Ok(Some(Err(error))), _) => return Ok(Ending::Malformed(error.to_string())),
                (Err(elapsed), _) => return Err(elapsed.into()),
            };
            let tokens = seen.events.len();
            match (self.take_event)(&sse.id, &sse.data, (self.clock)(), seen) {
                Ok(None) if seen.events.len() == tokens => continue,
                Ok(None) => on_event(seen),
                Ok(last) => {
                    ending = last;
                    continue;
                }
                Err(error) => return Ok(Ending::Malformed(format!("{error:#}: {}", sse.data))),
            }
            let held_back = seen.events.last().is_some_and(|event| event.text.is_empty());
            if options.leave_after == Some(seen.events.len())
                || options.leave_inside_text && held_back
            {
                return Ok(Ending::HungUp);
            }
        }
    }
}

#[derive(Deserialize)]
struct Chunk {
    id: Option<String>,
    model: Option<String>,
    choices: Option<[Choice; 1]>,
    error: Option<Value>,
}

#[derive(Deserialize)]
struct Choice {
    delta: Value,
    #[serde(default)]
    logprobs: Value,
    token_ids: Option<[u32; 1]>,
    finish_reason: Option<String>,
}

/// Adds an event's token to `seen`, or returns the ending that the event announces.
fn take_event(id: &str, data: &str, at: Millis, seen: &mut Attempt) -> Result<Option<Ending>> {
    if data == "[DONE]" {
        return Ok(Some(Ending::Done));
    }
    let chunk: Chunk = serde_json::from_str(data)?;
    if let Some(error) = chunk.error {
        return Ok(Some(Ending::Error(error["code"].as_str().unwrap_or(data).into())));
    }
    let stream = chunk.id.context("no completion id")?;
    ensure!(*seen.stream.get_or_insert_with(|| stream.clone()) == stream, "another completion id");
    seen.model = chunk.model;
    let [Choice { delta, logprobs, token_ids, finish_reason }] =
        chunk.choices.context("no choice")?;
    // With log probabilities, a reply opens with a chunk that has only the role.
    let is_empty = delta == json!({"role": "assistant", "content": ""})
        && logprobs["content"] == json!([])
        && (token_ids, &finish_reason) == (None, &None);
    if is_empty && seen.events.is_empty() {
        return Ok(None);
    }
    let [token] = token_ids.context("no token")?;
    let id = id.parse().context("no event id")?;
    let text = delta["content"].as_str().context("no content")?.into();
    let extras = Extras::of(&delta, &logprobs);
    seen.events.push(Event { at, id, token, text, extras, finish: finish_reason });
    Ok(None)
}

fn whole_reply(completion: &Value) -> Option<Reply> {
    let choice = &completion["choices"][0];
    let message = &choice["message"];
    Some(Reply {
        token_ids: serde_json::from_value(choice["token_ids"].clone()).ok()?,
        text: message["content"]
            .as_str()
            .or(message["tool_calls"][0].as_object().and(Some("")))?
            .into(),
        extras: Extras::of(message, &choice["logprobs"]),
        finish_reason: choice["finish_reason"].as_str()?.into(),
    })
}
