//! No client is served in the middle of `anchors choose`.

use std::process::Stdio;

use nix::sys::signal::Signal;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use super::choices::{fetch, store, while_anchors_are_off};
use super::restored_pilots::serving;
use super::rig::{Server, cluster, signal, until};

const ADVICE: &str = "if it was interrupted, run it again";

/// A cluster with `count` stored responses, whose paths are returned with their key. Its first server has been
/// recovered alone and serves, and the other two have stopped for it.
async fn split(count: usize) -> ([Server; 3], Vec<String>, String) {
    let mut servers = cluster("--stand-in").await;
    let key = servers[0].run("secrets add DIR api-key catalogue").await;
    let mut paths = Vec::new();
    for _ in 0..count {
        paths.push(store(&servers[0], &key).await);
    }
    let later = servers[0].run("secrets add DIR api-key later").await;
    until(async || servers.iter().all(|it| it.secrets().export().unwrap().keys.knows(&later)))
        .await;
    let [first, others @ ..] = &mut servers;
    first.stop().await;
    store(&others[0], &key).await;
    futures::future::join_all(others.iter_mut().map(Server::stop)).await;
    first.start();
    let recover = "anchors recover --yes --never-a-cell";
    until(async || first.try_run(recover).await.status.success()).await;
    others.iter_mut().for_each(Server::start);
    for other in &*others {
        let reasons = async || String::from_utf8(other.try_run("anchors choose 1").await.stdout);
        until(async || reasons().await.unwrap().contains("on anchor-0 IS SERVING")).await;
    }
    (servers, paths, key)
}

#[tokio::test]
async fn an_interrupted_choice_serves_from_neither_ledger_until_it_is_finished() {
    let (mut servers, paths, key) = split(2).await;
    servers[0].set_up(&format!("DELETE {}", paths[0]), &key, "").await;
    // With no time to wait, the command gives the order and fails, so it commits nothing afterwards.
    let order = "anchors choose 1 --yes --replies keep";
    let hasty = format!("{order} --wait 0s");
    until(async || servers[0].refusal(&hasty).await.contains("do not serve yet")).await;
    for _ in 0..2 {
        for server in &servers {
            let health = async || server.http("GET /health", "", "").await.1.to_string();
            until(async || health().await.contains(ADVICE)).await;
            assert_eq!(server.http(&format!("GET {}", paths[0]), &key, "").await.0, 503);
        }
        let reasons = async || String::from_utf8(servers[0].try_run("anchors list").await.stderr);
        until(async || reasons().await.unwrap().matches(ADVICE).count() == 3).await;
        while_anchors_are_off(&mut servers, |_, _| {}).await;
    }
    until(async || servers[0].try_run(order).await.status.success()).await;
    until(async || serving(&servers[0]).await == Some(3)).await;
    for server in &servers {
        assert_eq!(fetch(server, &paths[0], &key).await, 404);
        assert_eq!(fetch(server, &paths[1], &key).await, 200);
    }
}

#[tokio::test]
async fn every_erasure_that_is_confirmed_during_a_choice_stays_in_force() {
    let (servers, paths, key) = split(30).await;
    let [first, others @ ..] = &servers;
    let mut choosing = first.command("anchors choose 1 --replies keep");
    let mut choosing = choosing.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut list = BufReader::new(choosing.stdout.take().unwrap()).lines();
    while !list.next_line().await.unwrap().unwrap().contains("for a day") {}

    // While the anchors that are chosen stall, the first of these erasures come after the operator's answer.
    let tell = |what| others.iter().for_each(|it| signal(it.anchor.as_ref().unwrap(), what));
    tell(Signal::SIGSTOP);
    choosing.stdin.take().unwrap().write_all(b"yes\n").await.unwrap();
    let mut erased = Vec::new();
    for (number, path) in paths.iter().enumerate() {
        if number == paths.len() / 2 {
            tell(Signal::SIGCONT);
        }
        let is_confirmed = first.http(&format!("DELETE {path}"), &key, "").await.0 == 200;
        erased.extend(is_confirmed.then_some(path));
    }
    assert!(choosing.wait().await.unwrap().success());
    assert!(!erased.is_empty());
    for path in erased {
        assert_eq!(fetch(&others[0], path, &key).await, 404);
    }
}
