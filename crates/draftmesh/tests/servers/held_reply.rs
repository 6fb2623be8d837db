//! A reply that stays unfinished for as long as a test needs, and so holds up a change of model.

use std::process::Stdio;

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;
use tokio::time::timeout;

use crate::rig::{Server, TIMEOUT, signal};

/// A reply whose gateway is paused. The anchors stop it after `--grace`, long before its end, and
/// then wait for the gateway to say whether its client is still there.
pub(crate) struct HeldReply {
    id: String,
    _client: Child,
}

impl HeldReply {
    /// Begins a reply through the gateway of `server`, and pauses that gateway.
    pub(crate) async fn at(server: &Server, key: &str) -> Self {
        let opening = async {
            loop {
                if let Some(reply) = Self::try_to_open(server, key).await {
                    return reply;
                }
            }
        };
        let reply = timeout(TIMEOUT, opening).await.unwrap();
        signal(server.gateway.as_ref().unwrap(), Signal::SIGSTOP);
        reply
    }

    /// `None` if the gateway answers 503.
    async fn try_to_open(server: &Server, key: &str) -> Option<Self> {
        let long = json!({"model": "default", "input": "Hello.", "stream": true,
            "max_output_tokens": 8000, "ignore_eos": true});
        let mut curl = server.curl("POST /v1/responses", key, &long.to_string());
        let mut client = curl.arg("--no-buffer").stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(client.stdout.as_mut().unwrap()).lines();
        let mut refusal = String::new();
        while let Some(line) = lines.next_line().await.unwrap() {
            if let Some(event) = line.strip_prefix("data: ") {
                let event: Value = serde_json::from_str(event).unwrap();
                let id = event["response"]["id"].as_str().unwrap().into();
                return Some(Self { id, _client: client });
            }
            refusal += &line;
        }
        assert!(refusal.ends_with("503"), "{refusal}");
        None
    }

    /// Lets the gateway go on, and cancels the reply, which must not have ended by itself.
    pub(crate) async fn cancel(self, server: &Server, key: &str) {
        signal(server.gateway.as_ref().unwrap(), Signal::SIGCONT);
        let cancel = format!("POST /v1/responses/{}/cancel", self.id);
        assert_eq!(server.set_up(&cancel, key, "").await["status"], "cancelled");
    }
}
