//! A reply whose erasure a rollback has lost comes back only if the operator says so.

use std::process::Stdio;

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::choices::{fetch, recorded_writes, store, while_anchors_are_off};
use super::restored_pilots::{WHOLE, serving};
use super::rig::{Server, cluster, copy, pilot, sum, until};

const RECOVER: &str = "anchors recover --yes --never-a-cell";

/// Stores a response and erases it. The `survivors` then go back to images of in between, and the other
/// servers stop. Returns the response's path and its key.
async fn lose_an_erasure(servers: &mut [Server], survivors: usize) -> (String, String) {
    let key = servers[0].run("secrets add DIR api-key catalogue").await;
    let path = store(&servers[0], &key).await;
    let images = Vec::from_iter(servers.iter().map(|_| tempfile::tempdir().unwrap()));
    // Each log has the reply once it has this later key.
    let later = servers[0].run("secrets add DIR api-key later").await;
    until(async || servers.iter().all(|it| it.secrets().export().unwrap().keys.knows(&later)))
        .await;
    while_anchors_are_off(servers, |n, it| copy(WHOLE, it.root.path(), images[n].path())).await;
    until(async || sum(servers, "draftmesh_serving").await == servers.len() as f64).await;
    let before = recorded_writes(&servers[0]);
    servers[0].set_up(&format!("DELETE {path}"), &key, "").await;
    until(async || recorded_writes(&servers[0]) > before).await;
    for server in &mut servers[survivors..] {
        server.stop().await;
    }
    let roll_back = |n: usize, it: &Server| copy(&["var"], images[n].path(), it.root.path());
    while_anchors_are_off(&mut servers[..survivors], roll_back).await;
    (path, key)
}

async fn until_an_answer_is_demanded(server: &Server, order: &str) {
    until(async || {
        server.refusal_unanswered(order).await.contains("give --replies keep or --replies erase")
    })
    .await;
}

#[tokio::test]
async fn a_choice_after_a_rollback_keeps_or_erases_the_replies_as_the_operator_says() {
    for (answer, status) in [("erase", 404), ("keep", 200)] {
        let mut servers = [pilot().await];
        let ((path, key), [server]) = (lose_an_erasure(&mut servers, 1).await, &servers);
        server.until_status_says("accept the loss").await;
        until_an_answer_is_demanded(server, "anchors choose 0 --yes").await;
        assert_eq!(server.http(&format!("GET {path}"), &key, "").await.0, 503);
        server.run(&format!("anchors choose 0 --yes --replies {answer}")).await;
        assert_eq!(fetch(server, &path, &key).await, status);
    }
}

/// Waits until the first of the `survivors` can reach them all.
async fn until_reachable(survivors: &[Server]) {
    for survivor in survivors {
        until(async || survivors[0].is_accepted_by(survivor).await).await;
    }
}

#[tokio::test]
async fn a_recovery_of_one_old_image_or_of_two_revives_no_erased_reply_unasked() {
    for survivors in [1, 2] {
        let mut servers = cluster("--stand-in").await;
        let (path, key) = lose_an_erasure(&mut servers, survivors).await;
        until_reachable(&servers[..survivors]).await;
        until_an_answer_is_demanded(&servers[0], RECOVER).await;
        servers[0].run(&format!("{RECOVER} --replies erase")).await;
        assert_eq!(fetch(&servers[0], &path, &key).await, 404);
    }
}

#[tokio::test]
async fn a_recovered_ledger_has_no_reply_although_the_command_ends_before_that_ledger_serves() {
    let mut servers = cluster("--stand-in").await;
    let (path, key) = lose_an_erasure(&mut servers, 1).await;
    until_reachable(&servers[..1]).await;
    until_an_answer_is_demanded(&servers[0], RECOVER).await;
    // With no time to wait, the command gives the order and fails, so it commits nothing afterwards.
    let order = format!("{RECOVER} --replies erase --wait 0s");
    until(async || !servers[0].refusal(&order).await.contains("no ledger was founded")).await;
    assert_eq!(fetch(&servers[0], &path, &key).await, 404);
}

#[tokio::test]
async fn a_recovery_that_has_failed_does_not_answer_for_the_next_one() {
    let mut servers = cluster("--stand-in").await;
    let key = servers[0].run("secrets add DIR api-key catalogue").await;
    let path = store(&servers[0], &key).await;
    futures::future::join_all(servers.iter_mut().map(Server::stop)).await;
    servers[..2].iter_mut().for_each(Server::start);
    until_reachable(&servers[..2]).await;

    let mut first = servers[0].command("anchors recover --never-a-cell --replies erase --wait 0s");
    let mut first = first.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut output, mut said) = (first.stdout.take().unwrap(), Vec::new());
    while !said.ends_with(b"Type yes to resume: ") {
        said.push(output.read_u8().await.unwrap());
    }
    servers[1].stop().await;
    first.stdin.take().unwrap().write_all(b"yes\n").await.unwrap();
    assert!(!first.wait().await.unwrap().success());

    servers[1].start();
    until_reachable(&servers[..2]).await;
    servers[0].run(&format!("{RECOVER} --replies keep")).await;
    assert_eq!(fetch(&servers[0], &path, &key).await, 200);
}

#[tokio::test]
async fn a_recovery_of_two_of_three_disks_keeps_every_reply_if_the_operator_says_so() {
    let mut servers = cluster("--stand-in").await;
    let key = servers[0].run("secrets add DIR api-key catalogue").await;
    let path = store(&servers[0], &key).await;
    futures::future::join_all(servers.iter_mut().map(Server::stop)).await;
    servers[..2].iter_mut().for_each(Server::start);
    let server = &servers[0];
    until_reachable(&servers[..2]).await;
    server.run_unanswered(&format!("{RECOVER} --replies keep")).await;
    until(async || serving(server).await == Some(2)).await;
    assert_eq!(fetch(server, &path, &key).await, 200);
}
