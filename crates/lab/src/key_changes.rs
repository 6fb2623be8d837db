//! An operator who adds and revokes API keys during a fault test, and the holders who use them.
//!
//! A key whose addition was confirmed must never get 401 until its revocation has been asked for. Once
//! that is confirmed, no request that is sent afterwards may succeed. Any request may go unanswered or
//! get 503, so no limit here depends on the machine's speed.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use http_body_util::BodyExt;
use hyper::Request;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::check::Evidence;
use crate::client::Http;

/// How many keys are added and revoked side by side.
const NAMES: u64 = 4;
/// Longer than a gateway waits for a quorum.
const TIMEOUT: Duration = Duration::from_secs(6);
const RETRY: Duration = Duration::from_millis(50);

/// What holders ask. The chats have one `Idempotency-Key`, so all but the first are resumes.
const USES: [&str; 4] = [
    "POST /v1/chat/completions",
    "DELETE /v1/chat/completions",
    "GET /v1/models",
    "POST /tokenize",
];

/// The changes of keys in one run.
pub struct KeyChanges {
    http: Http,
    urls: Vec<String>,
    operator_key: String,
    rng: RefCell<StdRng>,
    findings: RefCell<Findings>,
}

/// What a run showed.
#[derive(Default)]
pub struct Findings {
    /// Each answer that broke a promise.
    pub violations: Vec<String>,
    /// How many answers of each kind were checked.
    pub evidence: Evidence,
}

/// A key whose addition has been confirmed.
struct Key {
    name: String,
    secret: String,
    standing: Cell<Standing>,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    InForce,
    BeingRevoked,
    Revoked,
}

impl KeyChanges {
    /// Every request goes to one of the gateways at `urls`.
    pub fn new(http: Http, urls: &[String], operator_key: &str, seed: u64) -> Self {
        let (urls, rng) = (urls.to_vec(), StdRng::seed_from_u64(seed).into());
        Self { http, urls, operator_key: operator_key.into(), rng, findings: RefCell::default() }
    }

    /// How many revocations have been confirmed so far.
    pub fn revocations(&self) -> u64 {
        self.findings.borrow().evidence.get("keys revoked").copied().unwrap_or(0)
    }

    /// Changes keys until `stop`, and returns when the last request has ended.
    pub async fn run(&self, stop: CancellationToken) -> Findings {
        let (changed, mut changes) = mpsc::unbounded_channel();
        let operators = (0..NAMES).map(|place| self.keep_changing(place, changed.clone(), &stop));
        let operators = join_all(operators).map(|_| drop(changed));
        // The operator does not wait for the holders, whose requests may be stuck at a gateway.
        let holders = async {
            let mut uses = FuturesUnordered::new();
            loop {
                tokio::select! {
                    biased;
                    Some(key) = changes.recv() => uses.push(self.use_everywhere(key)),
                    Some(()) = uses.next() => {}
                    else => break,
                }
            }
        };
        join(operators, holders).await;
        self.findings.take()
    }

    /// Gives one name to key after key. A change that got no clear answer may still be made at any
    /// time, so after one the name is not used again.
    async fn keep_changing(
        &self,
        place: u64,
        changed: mpsc::UnboundedSender<Rc<Key>>,
        stop: &CancellationToken,
    ) {
        let mut number = place;
        while !stop.is_cancelled() {
            let Some(key) = self.add(format!("key-{number}")).await else {
                number += NAMES;
                sleep(RETRY).await;
                continue;
            };
            _ = changed.send(key.clone());
            self.pause().await;
            // A key that stays in force shows a 401 that a gateway gives however much later.
            if self.rng.borrow_mut().random_ratio(1, 4) {
                number += NAMES;
                continue;
            } else if !self.revoke(&key).await {
                number += NAMES;
            }
            _ = changed.send(key);
            self.pause().await;
        }
    }

    async fn add(&self, name: String) -> Option<Rc<Key>> {
        let body = json!({"name": name, "kind": "api-key"}).to_string();
        let (status, answer) = self.operate("POST /operator/keys", body).await?;
        if matches!(status, 400 | 401 | 409) {
            self.broken(format!("adding {name} got {status}: {answer}"));
        }
        let secret = answer["secret"].as_str()?.into();
        Some(Rc::new(Key { name, secret, standing: Standing::InForce.into() }))
    }

    /// Asks until the answer is clear, and says whether the first one was.
    async fn revoke(&self, key: &Key) -> bool {
        let route = format!("DELETE /operator/keys/{}", key.name);
        key.standing.set(Standing::BeingRevoked);
        let mut is_first = true;
        loop {
            match self.operate(&route, String::new()).await {
                Some((404, _)) if is_first => self.broken(format!("{} was not found", key.name)),
                Some((204 | 404, _)) => break,
                _ => sleep(RETRY).await,
            }
            is_first = false;
        }
        key.standing.set(Standing::Revoked);
        self.count("keys revoked");
        is_first
    }

    async fn use_everywhere(&self, key: Rc<Key>) {
        join_all(self.urls.iter().map(|url| self.use_at(url, &key))).await;
    }

    async fn use_at(&self, url: &str, key: &Key) {
        let route = USES[self.rng.borrow_mut().random_range(0..USES.len())];
        let messages = json!([{"role": "user", "content": "Are you open?"}]);
        let body = match route {
            "POST /tokenize" => json!({"model": "default", "messages": messages}),
            _ => json!({"model": "default", "messages": messages, "max_tokens": 2}),
        };
        let when_sent = key.standing.get();
        let Some((status, _)) = self.send(url, route, &key.secret, body.to_string()).await else {
            return;
        };
        let seen = format!("{} got {status} for {route} at {url}", key.name);
        match (when_sent, key.standing.get(), status) {
            (_, Standing::InForce, 401) => self.broken(format!("{seen} while it was in force")),
            (Standing::Revoked, _, 200..300) => self.broken(format!("{seen} once it was revoked")),
            (Standing::Revoked, _, 401) => self.count("revoked keys refused"),
            (_, _, 200..300) => self.count("new keys served"),
            (_, _, 503) => self.count("uses of keys that got 503"),
            _ => {}
        }
    }

    async fn operate(&self, route: &str, body: String) -> Option<(u16, Value)> {
        let url = &self.urls[self.rng.borrow_mut().random_range(0..self.urls.len())];
        self.send(url, route, &self.operator_key, body).await
    }

    /// The status and the body of the answer, if a whole one came.
    async fn send(&self, url: &str, route: &str, key: &str, body: String) -> Option<(u16, Value)> {
        let (method, path) = route.split_once(' ').expect("a route has a method and a path");
        let request = Request::builder()
            .method(method)
            .uri(format!("{url}{path}"))
            .header("authorization", format!("Bearer {key}"))
            .header("content-type", "application/json")
            .header("idempotency-key", "first")
            .body(if method == "POST" { body } else { String::new() });
        let exchange = async {
            let response = self.http.send(request.expect("its parts are valid")).await.ok()?;
            let (status, body) = (response.status().as_u16(), response.collect().await.ok()?);
            Some((status, serde_json::from_slice(&body.to_bytes()).unwrap_or_default()))
        };
        timeout(TIMEOUT, exchange).await.ok()?
    }

    async fn pause(&self) {
        let millis = self.rng.borrow_mut().random_range(10..300);
        sleep(Duration::from_millis(millis)).await;
    }

    fn count(&self, what: &str) {
        *self.findings.borrow_mut().evidence.entry(what.into()).or_default() += 1;
    }

    fn broken(&self, seen: String) {
        self.findings.borrow_mut().violations.push(seen);
    }
}
