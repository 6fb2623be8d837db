//! Clients that speak HTTP to the gateways, and judge each event as it arrives.

mod reading;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use link::{Network, Simulated};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use stand_in::Weights;
use tokio::time::{sleep, timeout};

use self::reading::Reading;
use super::terms::{GATEWAYS, Node, Terms};
use super::wiring::API_KEYS;
use super::witness::{Check, Debt, Witness};

/// Short, so that a resume reaches a recovering ledger before a lost token is made again.
const RETRY: Duration = Duration::from_millis(20);
/// How long a client that can resume waits in silence before it tries another connection.
const RESTLESSNESS: Duration = Duration::from_millis(1_500);

const TEMPERATURES: [f64; 4] = [0.0, 0.7, 0.7, 2.0];

/// How a client behaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Habit {
    /// Asks once, with no key, and waits for as long as it takes.
    Stock,
    /// Asks until it is accepted, and resumes whenever it is cut off.
    Resumer,
    /// Resumes, and hangs up every few tokens in order to.
    Hopper,
    /// Two resumers with one key, which must make one stream.
    Twins,
    /// A resumer that erases its stream while it reads, which is how a stream comes to break.
    Eraser,
}

/// What all the clients share.
pub(super) struct Crowd {
    terms: Terms,
    witness: Witness,
    chats: Cell<u64>,
    /// A stock client's stream may break only if this has grown for its gateway.
    pub(super) gateway_kills: RefCell<[u32; GATEWAYS]>,
    /// By chat, since when each stock client has been waiting for its answer or its next token.
    waiting: RefCell<BTreeMap<u64, Duration>>,
    longest_wait: Cell<Duration>,
}

/// One request.
#[derive(Debug)]
struct Chat {
    number: u64,
    habit: Habit,
    api_key: &'static str,
    body: Value,
    asked: Duration,
    /// Its stream cannot have been erased before this.
    kept_until: Duration,
}

/// How one connection ended.
#[derive(Debug, Hash)]
enum Attempt {
    Done,
    Refused { status: u16, says_when: bool },
    Left,
}

impl Crowd {
    pub(super) fn new(terms: Terms, witness: Witness) -> Rc<Self> {
        let (chats, gateway_kills, waiting, longest_wait) = Default::default();
        Rc::new(Self { terms, witness, chats, gateway_kills, waiting, longest_wait })
    }

    /// The longest that a stock client has yet waited, or is still waiting.
    pub(super) fn longest_wait(&self) -> Duration {
        let oldest = self.waiting.borrow().values().min().copied();
        self.longest_wait.get().max(oldest.map_or(Duration::ZERO, |then| self.witness.now() - then))
    }

    /// Makes up a request, and pursues it to its end.
    pub(super) async fn ask(&self, habit: Habit, random: &mut SmallRng) {
        let number = self.chats.replace(self.chats.get() + 1);
        let api_key = API_KEYS.choose(random).expect("there are some");
        let asked = self.witness.now();
        let kept_until = if habit == Habit::Eraser { asked } else { asked + self.terms.retention };
        let chat = Chat { number, habit, api_key, body: body(random), asked, kept_until };
        let mut other = SmallRng::from_rng(random);
        match habit {
            Habit::Stock => self.ask_once(&chat, random.random_range(0..GATEWAYS)).await,
            Habit::Resumer | Habit::Hopper => self.persist(&chat, random).await,
            Habit::Twins => {
                futures::join!(self.persist(&chat, random), self.persist(&chat, &mut other));
            }
            Habit::Eraser => {
                futures::join!(self.persist(&chat, random), self.erase(&chat, &mut other));
            }
        }
    }

    async fn ask_once(&self, chat: &Chat, gateway: usize) {
        let kills = || self.gateway_kills.borrow()[gateway];
        let (kills_before, mut reading) = (kills(), None);
        self.waiting.borrow_mut().insert(chat.number, chat.asked);
        let attempt = self.attempt(chat, gateway, &mut reading, usize::MAX).await;
        self.end_wait(chat);
        self.waiting.borrow_mut().remove(&chat.number);
        match attempt {
            Ok(Attempt::Done) => self.witness.count("replies finished for stock clients", 1),
            Ok(refusal) => {
                self.judge_refusal(chat, &refusal, false);
                sleep(5 * RETRY).await;
            }
            Err(_) if reading.as_ref().is_some_and(Reading::was_erased) => {}
            Err(error) if reading.is_some() && kills() == kills_before => {
                let seen = format!("chat {} broke, with its gateway well: {error:#}", chat.number);
                self.witness.object(Check::Finishes, seen);
            }
            Err(_) if reading.is_some() => self.witness.count("replies seen to break", 1),
            Err(_) => sleep(RETRY).await,
        }
    }

    async fn persist(&self, chat: &Chat, random: &mut SmallRng) {
        let mut reading = None;
        loop {
            let hops = chat.habit == Habit::Hopper;
            let events = if hops { random.random_range(1..12) } else { usize::MAX };
            let (gateway, resumes) = (random.random_range(0..GATEWAYS), reading.is_some());
            match self.attempt(chat, gateway, &mut reading, events).await {
                Ok(Attempt::Done) => return self.witness.count("replies finished under a key", 1),
                Ok(Attempt::Left) => {}
                Ok(Attempt::Refused { status: 410, .. })
                    if self.witness.now() >= chat.kept_until =>
                {
                    let was_told = reading.as_ref().is_some_and(Reading::was_erased);
                    return self.witness.count("replies seen to break", was_told.into());
                }
                Ok(refusal) => {
                    self.judge_refusal(chat, &refusal, resumes);
                    sleep(5 * RETRY).await;
                }
                Err(_) => sleep(RETRY).await,
            }
        }
    }

    /// Erases a chat after a while, and then asks for it again.
    async fn erase(&self, chat: &Chat, random: &mut SmallRng) {
        sleep(Duration::from_millis(random.random_range(0..1_500))).await;
        let mut status = async |method| loop {
            let sending = send(method, chat, random.random_range(0..GATEWAYS), 0);
            match timeout(RESTLESSNESS, sending).await {
                Ok(Ok(response)) if response.status() != 503 => return response.status().as_u16(),
                _ => sleep(RETRY).await,
            }
        };
        match [status("DELETE").await, status("POST").await] {
            [204, 410] => self.witness.count("erasures", 1),
            other => self.witness.object(Check::Durable, format!("erasing {chat:?}: {other:?}")),
        }
    }

    fn judge_refusal(&self, chat: &Chat, refusal: &Attempt, resumes: bool) {
        let seen = format!("chat {} got {refusal:?}", chat.number);
        match refusal {
            Attempt::Refused { status: 503, says_when: true } => self.witness.count("503s", 1),
            _ if resumes => self.witness.object(Check::Durable, seen + " when it resumed"),
            Attempt::Refused { status: 429, says_when: true } => self.witness.count("429s", 1),
            _ => self.witness.object(Check::Admission, seen),
        }
    }

    /// One connection, which goes on from wherever `reading` has got to, for at most `events`.
    async fn attempt(
        &self,
        chat: &Chat,
        gateway: usize,
        reading: &mut Option<Reading>,
        events: usize,
    ) -> Result<Attempt> {
        let patience = if chat.habit == Habit::Stock { Duration::MAX } else { RESTLESSNESS };
        let had = reading.as_ref().map_or(0, Reading::tokens);
        let mut response = timeout(patience, send("POST", chat, gateway, had)).await??;
        let status = response.status().as_u16();
        self.witness.note(("chat", chat.number, chat.habit, "after", had, "answered", status));
        if status != 200 {
            let says_when = response.headers().contains_key("retry-after");
            return Ok(Attempt::Refused { status, says_when });
        }
        self.witness.count("resumes", (had > 0).into());
        let seed = response.headers()["x-draftmesh-seed"].to_str()?.parse()?;
        let reading = reading.get_or_insert_with(|| Reading::new(&chat.body, seed));
        let mut unread = Vec::new();
        while reading.tokens() - had < events {
            let block = timeout(patience, next_block(&mut response, &mut unread)).await??;
            if self.read(chat, reading, block.as_deref()) {
                return Ok(Attempt::Done);
            }
            self.end_wait(chat);
        }
        Ok(Attempt::Left)
    }

    /// Returns whether there is nothing more to read.
    fn read(&self, chat: &Chat, reading: &mut Reading, block: Option<&str>) -> bool {
        self.witness.absorb(&block);
        let had = reading.tokens();
        if let Err((check, seen)) = reading.read(block, self.witness.now() >= chat.kept_until) {
            self.witness.object(check, format!("chat {}, after {had}: {seen}", chat.number));
            return true;
        }
        let (tokens, until) = (reading.tokens(), chat.kept_until);
        reading.stream().inspect(|&stream| self.witness.owe(Debt { stream, tokens, until }));
        self.witness.count("tokens compared with the oracle's", (tokens - had) as u64);
        reading.is_done()
    }

    fn end_wait(&self, chat: &Chat) {
        if let Some(since) = self.waiting.borrow_mut().get_mut(&chat.number) {
            let now = self.witness.now();
            self.longest_wait.update(|longest| longest.max(now - std::mem::replace(since, now)));
        }
    }
}

/// Some name no seed, some have stop strings, and some are hot enough to split characters.
fn body(random: &mut SmallRng) -> Value {
    let weights = Weights::built_in();
    let question = weights.prose(random.random(), random.random_range(4..40));
    let mut body = json!({
        "model": "default",
        "messages": [{"role": "user", "content": question}],
        "stream": true,
        "return_token_ids": true,
        "max_tokens": random.random_range(1..100),
        "temperature": TEMPERATURES.choose(random),
        "ignore_eos": random.random::<bool>(),
        "private": random.random_ratio(1, 8),
    });
    if random.random_ratio(2, 3) {
        body["seed"] = random.random::<i32>().into();
    }
    if random.random_ratio(1, 4) {
        let scrap = |_| weights.prose(random.random(), 12).chars().skip(3).take(7).collect();
        body["stop"] = (0..4).map(scrap).collect::<Vec<String>>().into();
    }
    body
}

async fn send(method: &str, chat: &Chat, gateway: usize, had: usize) -> Result<Response<Incoming>> {
    let address = Node::Gateway(gateway).address();
    let mut request = Request::builder()
        .method(method)
        .uri("/v1/chat/completions")
        .header("host", &address)
        .header("authorization", format!("Bearer {}", chat.api_key));
    if chat.habit != Habit::Stock {
        request = request.header("idempotency-key", chat.number).header("last-event-id", had);
    }
    let socket = TokioIo::new(Simulated.connect(&address).await?);
    let (mut sender, connection) = hyper::client::conn::http1::handshake(socket).await?;
    // It ends by itself when the response is dropped.
    tokio::spawn(connection);
    let body = if method == "POST" { chat.body.to_string() } else { String::new() };
    Ok(sender.send_request(request.body(Full::<Bytes>::from(body))?).await?)
}

/// The lines up to the next blank one, or `None` if the body has ended cleanly.
async fn next_block(
    response: &mut Response<Incoming>,
    unread: &mut Vec<u8>,
) -> Result<Option<String>> {
    loop {
        if let Some(end) = unread.windows(2).position(|pair| pair == b"\n\n") {
            return Ok(Some(String::from_utf8_lossy(unread.drain(..end + 2).as_slice()).into()));
        }
        let Some(frame) = response.frame().await else { return Ok(None) };
        unread.extend_from_slice(frame?.data_ref().context("a trailer")?);
    }
}
