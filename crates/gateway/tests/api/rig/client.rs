//! An HTTP client that reads server-sent events strictly.

use std::collections::VecDeque;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{HeaderMap, Request};
use hyper_util::rt::TokioIo;
use link::Io;
use serde_json::Value;
use tokio::task::JoinSet;

/// Dropping it hangs up.
pub(crate) struct Response {
    pub(crate) status: u16,
    pub(crate) headers: HeaderMap,
    pub(crate) keep_alives: usize,
    body: Incoming,
    unread: VecDeque<u8>,
    _connection: JoinSet<hyper::Result<()>>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Event {
    Data {
        id: Option<u32>,
        json: Value,
    },
    Done,
    /// The body ended properly.
    Closed,
    /// The connection ended in the middle of the body.
    Aborted,
}

pub(crate) async fn send(io: Box<dyn Io>, request: Request<Full<Bytes>>) -> Response {
    let (mut sender, driver) =
        hyper::client::conn::http1::handshake(TokioIo::new(io)).await.unwrap();
    let mut connection = JoinSet::new();
    connection.spawn(driver);
    let (head, body) = sender.send_request(request).await.unwrap().into_parts();
    Response {
        status: head.status.as_u16(),
        headers: head.headers,
        keep_alives: 0,
        body,
        unread: VecDeque::new(),
        _connection: connection,
    }
}

impl Response {
    pub(crate) async fn bytes(self) -> Bytes {
        self.body.collect().await.unwrap().to_bytes()
    }

    pub(crate) async fn json(self) -> Value {
        serde_json::from_slice(&self.bytes().await).unwrap()
    }

    /// The status, and the field that the error names.
    pub(crate) async fn error_param(self) -> (u16, Value) {
        let (status, body) = (self.status, self.json().await);
        let error = &body["error"];
        assert!(["message", "type", "code"].iter().all(|key| error[key].is_string()), "{body}");
        (status, error["param"].clone())
    }

    /// What the gateway wrote in one go.
    pub(crate) async fn chunk(&mut self) -> Result<Bytes, Event> {
        match self.body.frame().await {
            Some(Ok(frame)) => Ok(frame.into_data().unwrap()),
            Some(Err(_)) => Err(Event::Aborted),
            None => Err(Event::Closed),
        }
    }

    pub(crate) async fn event(&mut self) -> Event {
        let (mut id, mut kind, mut data) = (None, None, None);
        loop {
            let line = match self.line().await {
                Ok(line) => line,
                Err(end) => return end,
            };
            match line.split_once(": ") {
                Some(("", "ping")) => self.keep_alives += 1,
                Some(("id", value)) => id = Some(value.parse().unwrap()),
                Some(("event", value)) => kind = Some(value.to_owned()),
                Some(("data", value)) => data = Some(value.to_owned()),
                _ => {
                    assert_eq!(line, "");
                    return match &*data.expect("an event with no data breaks OpenAI's SDK") {
                        "[DONE]" => Event::Done,
                        json => {
                            let json: Value = serde_json::from_str(json).unwrap();
                            assert_eq!(kind.as_deref(), json["type"].as_str());
                            Event::Data { id, json }
                        }
                    };
                }
            }
        }
    }

    /// The remaining events, of which the last says how the body ended.
    pub(crate) async fn events(&mut self) -> Vec<Event> {
        let mut events = Vec::new();
        while !matches!(events.last(), Some(Event::Closed | Event::Aborted)) {
            events.push(self.event().await);
        }
        events
    }

    async fn line(&mut self) -> Result<String, Event> {
        loop {
            if let Some(length) = self.unread.iter().position(|&byte| byte == b'\n') {
                let line = self.unread.drain(..=length).take(length).collect();
                return Ok(String::from_utf8(line).unwrap());
            }
            let chunk = self.chunk().await?;
            self.unread.extend(chunk);
        }
    }
}

impl Event {
    pub(crate) fn json(&self) -> &Value {
        let Self::Data { json, .. } = self else { panic!("{self:?} has no data") };
        json
    }

    /// The id and text of a token's event.
    pub(crate) fn token(&self) -> Option<(u32, &str)> {
        let Self::Data { id: Some(id), json } = self else { return None };
        Some((*id, json["choices"][0]["delta"]["content"].as_str().unwrap()))
    }
}

pub(crate) fn tokens(events: &[Event]) -> Vec<(u32, &str)> {
    events.iter().filter_map(Event::token).collect()
}
