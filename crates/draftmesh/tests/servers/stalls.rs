//! Commands that meet anchors which have stalled for a moment.

use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::timeout;

use crate::rig::{Server, TIMEOUT, cluster, until};

fn signal_anchors(servers: &[Server], signal: Signal) {
    for anchor in servers.iter().flat_map(|server| &server.anchor) {
        kill(Pid::from_raw(anchor.id().unwrap() as i32), signal).unwrap();
    }
}

/// Runs a command on `server`. The `stalled` anchors go on once it has noticed that they are away.
async fn outlasts_a_stall(server: &Server, stalled: &[Server], arguments: &str) {
    let mut command = server.command(arguments).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(command.stderr.take().unwrap()).lines();
    let mut said = Vec::new();
    while let Some(line) = timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap() {
        signal_anchors(stalled, Signal::SIGCONT);
        said.push(line);
    }
    assert!(command.wait().await.unwrap().success(), "{arguments}: {said:?}");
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
            outlasts_a_stall(&servers[0], stalled, rotate).await;
        }
    }
}
