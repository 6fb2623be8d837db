//! A service of two cells and a directory, set up by an operator's commands.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use serde_json::json;

use super::rig::{Server, answer_to, cluster, until};

pub(crate) struct Service {
    pub(crate) first: [Server; 3],
    pub(crate) directory: [Server; 3],
    pub(crate) second: [Server; 3],
    /// An API key from before the cluster became a cell.
    pub(crate) key: String,
}

impl Service {
    pub(crate) async fn start() -> Self {
        let mut first = cluster("--stand-in").await;
        let key = first[0].run("secrets add DIR api-key catalogue --per-minute 0").await;
        let directory = set_up(&mut first[0], "cells init", ["", "", ""]).await;
        let second = add_cell(&mut first[0], "").await;
        Self { first, directory, second, key }
    }

    pub(crate) fn machines(&self) -> impl Iterator<Item = &Server> {
        self.first.iter().chain(&self.directory).chain(&self.second)
    }
}

/// The names of `machines`, each followed by its suffix.
pub(crate) fn names(machines: &[Server; 3], suffixes: [&str; 3]) -> String {
    Vec::from_iter(machines.iter().zip(suffixes).map(|(it, suffix)| format!("{}{suffix}", it.name)))
        .join(" ")
}

/// Three new machines, after `command` has set them up on these `sites`.
pub(crate) async fn set_up(inviter: &mut Server, command: &str, sites: [&str; 3]) -> [Server; 3] {
    let mut machines = [(); 3].map(|()| Server::bare());
    inviter.invite(&format!("{command} {}", names(&machines, sites)), &mut machines).await;
    machines
}

/// One more cell, whose servers' addresses are added to the gateways' certificate.
pub(crate) async fn add_cell(inviter: &mut Server, site: &str) -> [Server; 3] {
    let cell = set_up(inviter, "cells invite", [site; 3]).await;
    inviter
        .run(&format!("secrets rotate DIR --host {}", names(&cell, [""; 3]).replace(' ', ",")))
        .await;
    for server in &cell {
        until(async || server.http("GET /health", "", "").await.1["anchors_serving"] == 6).await;
    }
    cell
}

/// Sends a new request that needs a claim, and returns the status, the model and the reply.
pub(crate) async fn ask(server: &Server, key: &str) -> (u16, String, String) {
    ask_with(&[], server, key).await
}

async fn ask_with(curl_flags: &[&str], server: &Server, key: &str) -> (u16, String, String) {
    let question = json!({"model": "default", "temperature": 0, "max_tokens": 6,
        "messages": [{"role": "user", "content": "Which city is the capital of Japan?"}]});
    let mut curl = server.curl("POST /v1/chat/completions", key, &question.to_string());
    curl.args(curl_flags).args(["-H", &format!("Idempotency-Key: {}", rand::random::<u128>())]);
    let (status, body) = answer_to(curl).await;
    let text =
        body["choices"][0]["message"]["content"].as_str().map_or(body.to_string(), Into::into);
    (status, body["model"].as_str().unwrap_or_default().into(), text)
}

/// Does `work` while clients ask each of `servers` without a pause. Every request must succeed at its first
/// attempt, with the same reply as all others from its model. Also returns how many replies each model gave.
pub(crate) async fn under_load<T>(
    servers: &[&Server],
    key: &str,
    work: impl Future<Output = T>,
) -> (T, BTreeMap<String, usize>) {
    under_load_with(&[], servers, key, work).await
}

pub(crate) async fn under_load_with<T>(
    curl_flags: &[&str],
    servers: &[&Server],
    key: &str,
    work: impl Future<Output = T>,
) -> (T, BTreeMap<String, usize>) {
    let (replies, is_done) = (Mutex::new(BTreeMap::new()), AtomicBool::new(false));
    let client = async |server| {
        // Each client asks once more after the work has ended.
        let mut is_last = false;
        while !std::mem::replace(&mut is_last, is_done.load(Ordering::Relaxed)) {
            let (status, model, text) = ask_with(curl_flags, server, key).await;
            assert_eq!(status, 200, "{text}");
            let mut replies = replies.lock().unwrap();
            let (first, count) = replies.entry(model).or_insert((text.clone(), 0));
            assert_eq!(*first, text);
            *count += 1;
        }
    };
    let working = async {
        let outcome = work.await;
        is_done.store(true, Ordering::Relaxed);
        outcome
    };
    let (outcome, _) = tokio::join!(working, join_all(servers.repeat(3).into_iter().map(client)));
    let counts =
        replies.into_inner().unwrap().into_iter().map(|(model, (_, count))| (model, count));
    (outcome, counts.collect())
}
