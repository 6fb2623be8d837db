//! One attempt: a request on a connection of its own, and a note of everything that comes back.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper::http::request;
use hyper::http::uri::Authority;
use hyper::{Method, Request, Response, Uri};
use hyper_util::rt::TokioIo;
use link::{Connector, Io};
use serde_json::Value;
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::error::Elapsed;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::history::{Answer, Attempt, Chat, Ending, Event, now};
use crate::oracle::Reply;

/// A slow reader's socket holds only a few events, so that the gateway feels it.
const SLOW_BUFFER_BYTES: u32 = 2_048;

/// How one attempt is made.
#[derive(Clone, Default)]
pub(super) struct Manner {
    pub(super) gateway: usize,
    pub(super) after: Option<u64>,
    pub(super) other_body: Option<Value>,
    /// The longest wait for anything but a keep-alive.
    pub(super) patience: Duration,
    /// Hang up after this many events.
    pub(super) leave_after: Option<usize>,
    /// Hang up after an event whose text was held back.
    pub(super) leave_inside_text: bool,
    /// Stop reading for this long once the answer has begun.
    pub(super) stall: Option<Duration>,
}

/// Where requests go, and in whose name.
#[derive(Clone, Debug)]
pub struct Gateways {
    /// Each like `http://host:port`, or `https://host:port` if there is `tls`.
    pub urls: Vec<String>,
    /// Whose certificates to believe.
    pub tls: Option<Connector>,
    /// Callers are spread over these.
    pub api_keys: Vec<String>,
}

impl Gateways {
    pub(super) async fn attempt(&self, chat: &Chat, manner: &Manner) -> Attempt {
        let mut attempt = Attempt {
            gateway: manner.gateway,
            other_body: manner.other_body.clone(),
            after: manner.after,
            sent: now(),
            ..Attempt::default()
        };
        attempt.ending = match self.converse(chat, manner, &mut attempt).await {
            Ok(ending) => ending,
            Err(error) if error.is::<Elapsed>() => Ending::Silent,
            Err(error) => Ending::Broken(format!("{error:#}")),
        };
        attempt.ended = now();
        attempt
    }

    /// Asks for the chat's stream to be erased, and returns whether that was acknowledged.
    pub(super) async fn erase(&self, chat: &Chat, manner: &Manner) -> bool {
        let sent = self.send(Method::DELETE, String::new(), chat, manner).await;
        sent.is_ok_and(|(response, _)| response.status() == 204)
    }

    async fn converse(&self, chat: &Chat, manner: &Manner, seen: &mut Attempt) -> Result<Ending> {
        let body = manner.other_body.as_ref().unwrap_or(&chat.body).to_string();
        let (response, _connection) = self.send(Method::POST, body, chat, manner).await?;
        let number = |name| response.headers().get(name)?.to_str().ok()?.parse::<u64>().ok();
        seen.answer = Some(Answer {
            at: now(),
            status: response.status().as_u16(),
            retry_after: number("retry-after"),
            anchor: number("x-draftmesh-anchor").map(|id| id as u32),
        });
        let accepted = response.status() == 200;
        if accepted && chat.body["stream"] == true {
            return follow(response, manner, seen).await;
        }
        let body = timeout(manner.patience, response.collect()).await??.to_bytes();
        if !accepted {
            return Ok(Ending::Refused(String::from_utf8_lossy(&body).into()));
        }
        seen.whole = whole_reply(&body);
        Ok(match seen.whole {
            Some(_) => Ending::Done,
            None => Ending::Malformed(String::from_utf8_lossy(&body).into()),
        })
    }

    /// The response can be read for as long as the handle is kept.
    async fn send(
        &self,
        method: Method,
        body: String,
        chat: &Chat,
        manner: &Manner,
    ) -> Result<(Response<Incoming>, AbortOnDropHandle<hyper::Result<()>>)> {
        let url: Uri = self.urls[manner.gateway].parse()?;
        let host = url.authority().context("the gateway's URL has no host")?;
        let io = timeout(manner.patience, self.dial(host, manner.stall.is_some())).await??;
        let (mut sender, connection) = http1::handshake(TokioIo::new(io)).await?;
        let connection = AbortOnDropHandle::new(tokio::spawn(connection));
        let head = self.head(host.as_str(), chat, manner).method(method);
        let request = head.body(Full::<Bytes>::from(body))?;
        Ok((timeout(manner.patience, sender.send_request(request)).await??, connection))
    }

    async fn dial(&self, host: &Authority, slow: bool) -> Result<Box<dyn Io>> {
        let socket = connect(host.as_str(), slow).await?;
        Ok(match &self.tls {
            Some(tls) => tls.connect(host.host(), socket).await?,
            None => Box::new(socket),
        })
    }

    fn head(&self, host: &str, chat: &Chat, manner: &Manner) -> request::Builder {
        let api_key = &self.api_keys[chat.caller % self.api_keys.len()];
        let mut request = Request::builder()
            .uri("/v1/chat/completions")
            .header("host", host)
            .header("authorization", format!("Bearer {api_key}"))
            .header("content-type", "application/json");
        if let Some(key) = &chat.key {
            request = request.header("idempotency-key", key);
        }
        if let Some(after) = manner.after {
            request = request.header("last-event-id", after);
        }
        request
    }
}

async fn connect(host: &str, slow: bool) -> Result<TcpStream> {
    let address = lookup_host(host).await?.next().context("the gateway has no address")?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    if slow {
        socket.set_recv_buffer_size(SLOW_BUFFER_BYTES)?;
    }
    Ok(socket.connect(address).await?)
}

/// Reads events until the stream ends or the client leaves.
async fn follow(
    mut response: Response<Incoming>,
    manner: &Manner,
    seen: &mut Attempt,
) -> Result<Ending> {
    if let Some(stall) = manner.stall {
        sleep(stall).await;
    }
    let mut unread = Vec::new();
    loop {
        let block = timeout(manner.patience, next_block(&mut response, &mut unread)).await??;
        let event = match parse(&block) {
            Ok(Block::Token(event)) => event,
            Ok(Block::End(ending)) => return Ok(ending),
            Ok(Block::Other) => continue,
            Err(error) => {
                let block = String::from_utf8_lossy(&block);
                return Ok(Ending::Malformed(format!("{error:#}: {block}")));
            }
        };
        let held_back = event.text.is_empty();
        seen.events.push(event);
        if manner.leave_after == Some(seen.events.len()) || manner.leave_inside_text && held_back {
            return Ok(Ending::HungUp);
        }
    }
}

/// The lines up to the next blank one. Half an event is no event.
async fn next_block(response: &mut Response<Incoming>, unread: &mut Vec<u8>) -> Result<Vec<u8>> {
    loop {
        if let Some(end) = unread.windows(2).position(|pair| pair == b"\n\n") {
            return Ok(unread.drain(..end + 2).collect());
        }
        let frame = response.frame().await.context("the stream closed without [DONE]")??;
        unread.extend_from_slice(frame.data_ref().map_or(&[], |bytes| bytes));
    }
}

enum Block {
    Token(Event),
    End(Ending),
    Other,
}

fn parse(block: &[u8]) -> Result<Block> {
    let block = str::from_utf8(block)?;
    let field = |name| block.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    let chunk: Value = match field("data:") {
        None => return Ok(Block::Other),
        Some("[DONE]") => return Ok(Block::End(Ending::Done)),
        Some(data) => serde_json::from_str(data)?,
    };
    if let Some(error) = chunk.get("error") {
        return Ok(Block::End(Ending::Broken(error.to_string())));
    }
    let Some(choice) = chunk["choices"].get(0) else {
        ensure!(field("id:").is_none(), "an id with no token");
        return Ok(Block::Other);
    };
    let [token] = serde_json::from_value::<Vec<u32>>(choice["token_ids"].clone())?[..] else {
        bail!("not one token");
    };
    Ok(Block::Token(Event {
        at: now(),
        id: field("id:").context("a token with no id")?.parse()?,
        token,
        text: choice["delta"]["content"].as_str().unwrap_or_default().into(),
        finish: choice["finish_reason"].as_str().map(Into::into),
    }))
}

fn whole_reply(body: &[u8]) -> Option<Reply> {
    let completion: Value = serde_json::from_slice(body).ok()?;
    let choice = &completion["choices"][0];
    Some(Reply {
        token_ids: serde_json::from_value(choice["token_ids"].clone()).ok()?,
        text: choice["message"]["content"].as_str()?.into(),
        finish_reason: choice["finish_reason"].as_str()?.into(),
    })
}
