//! Real gateways beside the service, and a client of their API.

use std::collections::BTreeMap;
use std::sync::Arc;

use link::{Identity, Io, Network, Simulated};
use prometheus_client::registry::Registry;
use protocol::keys::Grant;
use secrets::Keyring;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::sync::watch;

use crate::service::{DIRECTORY, Service, add, addresses, eventually};

pub(crate) const CHAT: &str = "POST /v1/chat/completions";
pub(crate) const ERASE: &str = "DELETE /v1/chat/completions";
pub(crate) const OFFER: &str = "x-draftmesh-key-prefix";
pub(crate) const RESPOND: &str = "POST /v1/responses";

/// Starts a gateway for each group of nodes, which is told of no others. It keeps its layout over a restart.
pub(crate) fn start_gateways(service: &mut Service) {
    (0..=DIRECTORY).for_each(|group| start_gateway(service, group, group));
}

/// Starts the gateway that has this `number`, and tells it only of the nodes of `group`.
pub(crate) fn start_gateway(service: &mut Service, number: u16, group: u16) {
    start_gateway_with_keys(service, number, group, Vec::new());
}

/// The same, for a gateway whose secrets folder has these `keys`.
pub(crate) fn start_gateway_with_keys(
    service: &mut Service,
    number: u16,
    group: u16,
    keys: Vec<Grant>,
) {
    let layout = watch::Sender::default();
    service.sim.host(gateway(number), move || {
        let (layout, keys) = (layout.clone(), Keyring::of(keys.clone()));
        async move {
            let seed = turmoil::sim_elapsed().unwrap().as_micros() as u64 + u64::from(number);
            let listen = format!("{}:80", gateway(number));
            let usual = gateway::Settings::new(listen, addresses(group), keys, seed);
            let (settings, never) = (gateway::Settings { layout, ..usual }, std::future::pending());
            let (network, mut registry) = (Arc::new(Simulated), Registry::default());
            Ok(gateway::run(settings, network, Identity::unchecked(), &mut registry, never).await?)
        }
    });
}

/// Adds both cells, and returns once every gateway is linked to them.
pub(crate) fn with_gateways(mut service: Service) -> Service {
    (0..2).for_each(|cell| service.run(add(cell)));
    start_gateways(&mut service);
    (0..3).for_each(|gateway| service.run(until_linked(gateway, 6)));
    service
}

pub(crate) fn gateway(group: u16) -> String {
    format!("gateway-{group}")
}

pub(crate) async fn until_linked(gateway: u16, anchors: u32) {
    eventually(async || {
        let health = Request::new("GET /health").try_send(gateway).await?.json().await;
        (health["anchors_serving"] == anchors).then_some(())
    })
    .await;
}

#[derive(Clone)]
pub(crate) struct Request {
    head: String,
    body: Value,
}

pub(crate) struct Answer {
    pub status: u16,
    pub headers: BTreeMap<String, String>,
    body: BufReader<Box<dyn Io>>,
}

impl Request {
    pub(crate) fn new(method_and_path: &str) -> Self {
        Self::by("key", method_and_path)
    }

    pub(crate) fn by(secret: &str, method_and_path: &str) -> Self {
        let head = format!(
            "{method_and_path} HTTP/1.1\r\nconnection: close\r\nauthorization: Bearer {secret}\r\n"
        );
        Self { head, body: json!({}) }
    }

    /// The first turn of the chat that has this number.
    pub(crate) fn chat(number: usize) -> Self {
        let messages = json!([{"role": "user", "content": format!("Where is shelf {number}?")}]);
        Self::new(CHAT).with(json!({"model": "default", "messages": messages, "max_tokens": 4}))
    }

    pub(crate) fn response(number: usize) -> Self {
        let input = format!("Where is shelf {number}?");
        Self::new(RESPOND).with(json!({"model": "default", "input": input, "max_output_tokens": 4}))
    }

    /// Makes it a streamed reply of so many tokens.
    pub(crate) fn lasting(self, tokens: u32) -> Self {
        self.with(json!({"stream": true, "ignore_eos": true, "max_tokens": tokens}))
    }

    pub(crate) fn with(mut self, fields: Value) -> Self {
        self.body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        self
    }

    pub(crate) fn keyed(self, key: impl std::fmt::Display) -> Self {
        self.with_header("idempotency-key", key)
    }

    /// Vouches for a history that the test has made up, so that only the chat's record can make it private.
    pub(crate) fn vouching(self) -> Self {
        self.with_header("x-draftmesh-repeats-privacy", 1)
    }

    pub(crate) fn with_header(self, name: &str, value: impl std::fmt::Display) -> Self {
        Self { head: format!("{}{name}: {value}\r\n", self.head), ..self }
    }

    pub(crate) async fn send(&self, gateway: u16) -> Answer {
        self.try_send(gateway).await.unwrap()
    }

    /// Sends it until the answer is not 503.
    pub(crate) async fn insist(&self, gateway: u16) -> Answer {
        eventually(async || self.try_send(gateway).await.filter(|it| it.status != 503)).await
    }

    async fn try_send(&self, group: u16) -> Option<Answer> {
        let mut io = Simulated.connect(&format!("{}:80", gateway(group))).await.ok()?;
        let has_body = ["POST", "PUT"].iter().any(|method| self.head.starts_with(method));
        let body = if has_body { self.body.to_string() } else { String::new() };
        let request = format!("{}content-length: {}\r\n\r\n{body}", self.head, body.len());
        io.write_all(request.as_bytes()).await.ok()?;
        let mut lines = BufReader::new(io).lines();
        let status = lines.next_line().await.ok()??.split(' ').nth(1)?.parse().ok()?;
        let mut headers = BTreeMap::new();
        while let Some((name, value)) = lines.next_line().await.ok()??.split_once(": ") {
            headers.insert(name.to_owned(), value.to_owned());
        }
        Some(Answer { status, headers, body: lines.into_inner() })
    }
}

impl Answer {
    /// The cell that serves it.
    #[track_caller]
    pub(crate) fn cell(&self) -> u16 {
        assert_eq!(self.status, 200);
        self.headers["x-draftmesh-cell"].parse().unwrap()
    }

    #[track_caller]
    pub(crate) fn privacy(&self) -> &str {
        assert_eq!(self.status, 200);
        &self.headers["x-draftmesh-privacy"]
    }

    pub(crate) async fn text(mut self) -> String {
        let (mut bytes, mut line) = (Vec::new(), String::new());
        if !self.headers.contains_key("transfer-encoding") {
            self.body.read_to_end(&mut bytes).await.unwrap();
        }
        while self.body.read_line(&mut line).await.unwrap() > 0 {
            // A chunk's length is on the line before it, and an empty line follows it.
            let length = u64::from_str_radix(line.trim(), 16).unwrap_or(0);
            (&mut self.body).take(length).read_to_end(&mut bytes).await.unwrap();
            line.clear();
        }
        String::from_utf8(bytes).unwrap()
    }

    pub(crate) async fn json(self) -> Value {
        serde_json::from_str(&self.text().await).unwrap()
    }

    /// The id of a response.
    pub(crate) async fn id(self) -> String {
        let response = self.json().await;
        response["id"].as_str().unwrap_or_else(|| panic!("{response}")).to_owned()
    }
}
