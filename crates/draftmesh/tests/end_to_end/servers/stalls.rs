//! Commands and requests that meet anchors, or their workers, which have stalled for a moment.

use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::timeout;

use super::rig::{Server, TIMEOUT, cluster, signal, small_model, until};
use super::stolen::{REVOKE, recover_alone};
use crate::workers::workers_of;

fn signal_anchors(servers: &[Server], sent: Signal) {
    for anchor in servers.iter().flat_map(|server| &server.anchor) {
        signal(anchor, sent);
    }
}

/// Runs a command on `server`. The `stalled` anchors go on once it has noticed that they are away.
/// If it fails, the error is what it said.
async fn run_in_a_stall(
    server: &Server,
    stalled: &[Server],
    arguments: &str,
) -> Result<(), String> {
    let mut command = server.command(arguments).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(command.stderr.take().unwrap()).lines();
    let mut said = Vec::new();
    while let Some(line) = timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap() {
        signal_anchors(stalled, Signal::SIGCONT);
        said.push(line);
    }
    let is_done = command.wait().await.unwrap().success();
    is_done.then_some(()).ok_or(format!("{arguments}: {said:?}"))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotation_of_certificates_outlasts_a_stall_of_one_anchor_or_of_a_quorum() {
    let servers = cluster("--stand-in").await;
    for rotate in ["secrets rotate DIR", "secrets rotate DIR --revoke-old"] {
        for stalled in [&servers[1..], &servers[2..]] {
            let serving =
                async || servers[0].http("GET /health", "", "").await.1["anchors_serving"].as_u64();
            until(async || serving().await == Some(3)).await;
            signal_anchors(stalled, Signal::SIGSTOP);
            until(async || {
                stalled.len() == 1 || servers[0].metric("draftmesh_serving").await == 0.0
            })
            .await;
            run_in_a_stall(&servers[0], stalled, rotate).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thief_gets_no_certificates_because_the_anchors_that_know_of_the_removal_were_stalled() {
    let mut servers = cluster("--stand-in").await;
    let (honest, [stolen]) = servers.split_at_mut(2) else { unreachable!() };
    let (first, certificate) = (&honest[0], stolen.read("secrets/anchor.pem"));
    until(async || first.secrets().pins().unwrap().servers.len() == 3).await;
    // This copy holds no record of the removal, so only the anchors can tell.
    let copy = first.copy_of_secrets();
    stolen.stop().await;
    first.run("anchors remove 2").await;
    for server in &*honest {
        until(async || server.secrets().survivors().is_some()).await;
    }

    signal_anchors(honest, Signal::SIGSTOP);
    stolen.start();
    recover_alone(stolen).await;
    let revoke = format!("{REVOKE} --authority-key {}", first.secrets().authority_path().display());
    let outcome = run_in_a_stall(&copy, honest, &revoke).await;
    assert!(stolen.read("secrets/anchor.pem") == certificate, "the thief got one: {outcome:?}");
    assert!(outcome.unwrap_err().contains("nothing was changed"));
}

/// Every anchor's workers are stopped, so the request meets one whichever anchor is asked first.
#[tokio::test(flavor = "multi_thread")]
async fn a_request_is_served_although_its_anchors_template_workers_hang() {
    let servers = cluster(&format!("--model {} --share-model none", small_model())).await;
    let key = servers[0].run("secrets add DIR api-key catalogue").await;
    until(async || servers[0].answers(&key).await == 200).await;
    let chat = |question: &str| {
        let messages = [json!({"role": "user", "content": question})];
        json!({"model": "default", "max_tokens": 1, "messages": messages}).to_string()
    };
    servers[0].set_up("POST /v1/chat/completions", &key, &chat("Hours?")).await;

    let workers = servers.each_ref().map(|server| {
        let anchor = server.anchor.as_ref().unwrap().id().unwrap();
        workers_of(anchor, "chat template")
    });
    assert!(workers.iter().all(|it| !it.is_empty()), "an anchor has no worker: {workers:?}");
    let workers = workers.concat();
    workers.iter().for_each(|&worker| kill(worker, Signal::SIGSTOP).unwrap());
    let (status, reply) = servers[0].http("POST /v1/chat/completions", &key, &chat("Fines?")).await;
    workers.iter().for_each(|&worker| _ = kill(worker, Signal::SIGCONT));
    assert_eq!(status, 200, "{reply}");
}
