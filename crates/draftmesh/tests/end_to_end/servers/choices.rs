//! What `anchors choose` and `anchors recover` list, and what they keep in force.

use std::process::Stdio;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};

use super::restored_pilots::{WHOLE, grow, serving};
use super::rig::{Server, cluster, copy, pilot, signal, sum, until};
use super::service::set_up;

/// Stores a response, and returns its path.
pub(crate) async fn store(server: &Server, key: &str) -> String {
    let request = json!({"model": "default", "input": "Hello", "max_output_tokens": 16});
    let response = server.set_up("POST /v1/responses", key, &request.to_string()).await;
    format!("/v1/responses/{}", response["id"].as_str().unwrap())
}

/// The first status of a fetch that does not ask the client to try again.
pub(crate) async fn fetch(server: &Server, path: &str, key: &str) -> u16 {
    let mut status = 0;
    until(async || {
        status = server.http(&format!("GET {path}"), key, "").await.0;
        ![0, 503].contains(&status)
    })
    .await;
    status
}

/// How many writes the gateway that uses this machine's folder has recorded.
pub(crate) fn recorded_writes(machine: &Server) -> Option<u64> {
    let file = std::fs::read(machine.path("/etc/draftmesh/secrets/gateway-history.json")).ok()?;
    serde_json::from_slice::<Value>(&file).ok()?.pointer("/1/0/1/writes")?.as_u64()
}

/// Returns the [`recorded_writes`], once there are any.
async fn until_a_write_is_recorded(machine: &Server) -> Option<u64> {
    until(async || recorded_writes(machine) > Some(0)).await;
    recorded_writes(machine)
}

/// Restarts every anchor, and does `work` with each server meanwhile. The gateways keep running.
pub(crate) async fn while_anchors_are_off(servers: &mut [Server], work: impl Fn(usize, &Server)) {
    for server in &mut *servers {
        server.anchor.take().unwrap().kill().await.unwrap();
    }
    servers.iter().enumerate().for_each(|(number, server)| work(number, server));
    for server in &mut *servers {
        server.anchor = server.command("anchor").spawn().ok();
    }
}

/// Takes images, and then makes a response, adds one key and revokes `leaked`. Returns the images, the
/// response's path and the new key.
async fn write_after_images(servers: &mut [Server]) -> (Vec<TempDir>, String, String) {
    let images = Vec::from_iter(servers.iter().map(|_| tempfile::tempdir().unwrap()));
    let leaked = servers[0].run("secrets add DIR api-key leaked").await;
    while_anchors_are_off(servers, |n, it| copy(WHOLE, it.root.path(), images[n].path())).await;
    until(async || servers[0].metric("draftmesh_serving").await == 1.0).await;
    servers[0].run("secrets revoke DIR leaked").await;
    let added = servers[0].run("secrets add DIR api-key added").await;
    let path = store(&servers[0], &added).await;
    assert_eq!(fetch(&servers[0], &path, &leaked).await, 401);
    (images, path, added)
}

async fn a_rollback_must_be_accepted(servers: &mut [Server]) {
    until(async || servers[0].metric("draftmesh_serving").await == 1.0).await;
    let key = servers[0].run("secrets add DIR api-key old").await;
    let (images, path, added) = write_after_images(servers).await;
    while_anchors_are_off(servers, |n, it| copy(WHOLE, images[n].path(), it.root.path())).await;
    let server = &servers[0];
    server.until_status_says("accept the loss by running `draftmesh anchors choose`").await;
    for key in [&key, &added] {
        assert_eq!(server.http(&format!("GET {path}"), key, "").await.0, 503);
    }
    assert!(server.refusal("anchors choose 0").await.contains("nothing was changed"));

    let said = server.run("anchors choose 0 --yes").await;
    assert!(said.contains("leaked") && said.contains("repeat their latest erasures"), "{said}");
    assert!(!server.run("secrets list DIR").await.contains("leaked"));
    assert_eq!([fetch(server, &path, &key).await, fetch(server, &path, &added).await], [404, 401]);
}

#[tokio::test]
async fn a_gateway_serves_nothing_from_servers_that_were_rolled_back_until_the_loss_is_accepted() {
    a_rollback_must_be_accepted(&mut cluster("--stand-in").await).await;
}

#[tokio::test]
async fn nor_does_it_from_a_pilot_that_was_rolled_back() {
    a_rollback_must_be_accepted(&mut [pilot().await]).await;
}

#[tokio::test]
async fn a_gateway_that_has_restarted_notices_that_the_data_folders_were_rolled_back() {
    let mut servers = cluster("--stand-in").await;
    let key = servers[0].run("secrets add DIR api-key old").await;
    // That key is the only write that the images have.
    let before = until_a_write_is_recorded(&servers[0]).await;
    let images = [(); 3].map(|()| tempfile::tempdir().unwrap());
    while_anchors_are_off(&mut servers, |n, it| copy(&["var"], it.root.path(), images[n].path()))
        .await;
    let path = store(&servers[0], &key).await;
    until(async || recorded_writes(&servers[0]) > before).await;
    for (server, image) in servers.iter_mut().zip(&images) {
        server.stop().await;
        copy(&["var"], image.path(), server.root.path());
    }
    servers.iter_mut().for_each(Server::start);
    servers[0].until_status_says("accept the loss by running `draftmesh anchors choose`").await;
    assert_eq!(servers[0].http(&format!("GET {path}"), &key, "").await.0, 503);
    servers[0].run("anchors choose 0 --yes").await;
    assert_eq!(fetch(&servers[0], &path, &key).await, 404);
}

#[tokio::test]
async fn a_recovery_keeps_a_revocation_that_only_a_running_gateway_knows_of() {
    let mut servers = cluster("--stand-in").await;
    let (images, path, added) = write_after_images(&mut servers).await;
    let [survivor, lost @ ..] = &mut servers;
    for server in lost {
        server.stop().await;
    }
    let restore = |_, it: &Server| copy(WHOLE, images[0].path(), it.root.path());
    while_anchors_are_off(std::slice::from_mut(survivor), restore).await;
    let plan =
        async || String::from_utf8(survivor.try_run("anchors recover").await.stdout).unwrap();
    until(async || plan().await.contains("Revoked elsewhere")).await;
    survivor.run("anchors recover --yes --never-a-cell").await;
    assert!(!survivor.run("secrets list DIR").await.contains("leaked"));
    assert_eq!(fetch(survivor, &path, &added).await, 401);
}

/// Stops every server, and starts the first again from its `image`.
async fn restore_alone(pilot: &mut Server, image: &TempDir, others: &mut [Server]) {
    for server in others.iter_mut().chain([&mut *pilot]) {
        server.stop().await;
    }
    copy(WHOLE, image.path(), pilot.root.path());
    pilot.start();
    until(async || serving(pilot).await == Some(1)).await;
}

/// Returns the list that `anchors choose 1` prints before it asks, once that has these `words`.
async fn until_a_choice_lists(server: &Server, words: &str) -> String {
    let mut listed = String::new();
    until(async || {
        listed = String::from_utf8(server.try_run("anchors choose 1").await.stdout).unwrap();
        listed.contains(words) && listed.contains("Type yes")
    })
    .await;
    listed
}

#[tokio::test]
async fn a_choice_lists_the_replies_that_it_loses_and_repeats_the_revocations_and_erasures() {
    let mut pilot = pilot().await;
    let key = pilot.run("secrets add DIR api-key catalogue").await;
    let leaked = pilot.run("secrets add DIR api-key leaked").await;
    let (erased, kept) = (store(&pilot, &key).await, store(&pilot, &key).await);
    let (image, mut others) = grow(&mut pilot).await;
    restore_alone(&mut pilot, &image, &mut others).await;
    pilot.run("secrets revoke DIR leaked").await;
    pilot.set_up(&format!("DELETE {erased}"), &key, "").await;
    let lost = store(&pilot, &key).await;

    others.iter_mut().for_each(Server::start);
    pilot.until_status_says("the ledger has split").await;
    let listed = until_a_choice_lists(&others[0], "Replies held only there: 1 (").await;
    assert!(listed.contains("Replies erased or expired only there: 1 ("), "{listed}");
    others[0].run("anchors choose 1 --yes").await;
    for server in others.iter().chain([&pilot]) {
        for (path, key, status) in
            [(&kept, &key, 200), (&erased, &key, 404), (&lost, &key, 404), (&kept, &leaked, 401)]
        {
            assert_eq!(fetch(server, path, key).await, status);
        }
    }
}

#[tokio::test]
async fn a_choice_waits_for_a_restarting_anchor_and_repeats_its_revocation() {
    let mut pilot = pilot().await;
    pilot.run("secrets add DIR api-key leaked").await;
    let (image, mut others) = grow(&mut pilot).await;
    restore_alone(&mut pilot, &image, &mut others).await;
    pilot.run("secrets revoke DIR leaked").await;
    pilot.stop().await;
    others.iter_mut().for_each(Server::start);
    for other in &others {
        until(async || other.is_accepted_by(other).await).await;
    }

    let mut choosing = others[0].command("anchors choose 1 --yes");
    let mut choosing = choosing.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut complaints = BufReader::new(choosing.stderr.take().unwrap()).lines();
    let first = complaints.next_line().await.unwrap().unwrap_or_default();
    assert!(first.contains("Still waiting"), "the command did not wait: {first}");
    // The command waits for only 10 s, and on a busy machine the pilot may take longer to start.
    signal(&choosing, Signal::SIGSTOP);
    pilot.start();
    pilot.until_status_says("the ledger has split").await;
    let pilots_ledger = "on anchor-0 does not serve";
    until_a_choice_lists(&others[0], pilots_ledger).await;
    signal(&choosing, Signal::SIGCONT);

    let output = choosing.wait_with_output().await.unwrap();
    assert!(output.status.success(), "{:?}", complaints.next_line().await);
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(said.contains(pilots_ledger), "the command did not ask again: {said}");
    assert!(!others[0].run("secrets list DIR").await.contains("leaked"));
}

#[tokio::test]
async fn a_choice_reaches_an_anchor_that_has_the_same_number_as_one_of_the_ledger_that_is_kept() {
    let (mut pilot, mut namesake) = (pilot().await, [Server::bare()]);
    let (image, mut others) = grow(&mut pilot).await;
    restore_alone(&mut pilot, &image, &mut others).await;
    pilot.invite(&format!("invite {}", namesake[0].name), &mut namesake).await;

    others.iter_mut().for_each(Server::start);
    pilot.until_status_says("the ledger has split").await;
    until_a_choice_lists(&others[0], "on anchor-0, anchor-1 does not serve").await;
    let both = format!("--anchors {},{}", others[0].address(), namesake[0].address());
    until(async || {
        others[0].refusal(&format!("anchors choose 1 {both}")).await.contains("each have their own")
    })
    .await;
    // The order reaches only the anchors that answer, and each restarts when it learns of the split.
    until(async || others[0].run("anchors choose 1 --yes").await.contains(&namesake[0].address()))
        .await;
    until(async || namesake[0].anchor.as_mut().unwrap().try_wait().unwrap().is_some()).await;
    until(async || serving(&others[0]).await == Some(3)).await;
}

#[tokio::test]
async fn the_list_of_anchors_says_why_one_refuses_an_old_data_folder() {
    let (mut servers, image) =
        (cluster("--stand-in").await, [(); 3].map(|()| tempfile::tempdir().unwrap()));
    while_anchors_are_off(&mut servers, |n, it| copy(&["var"], it.root.path(), image[n].path()))
        .await;
    until(async || servers[0].metric("draftmesh_serving").await == 1.0).await;
    let key = servers[0].run("secrets add DIR api-key later").await;
    until(async || servers.iter().all(|it| it.secrets().export().unwrap().keys.knows(&key))).await;
    while_anchors_are_off(&mut servers, |n, it| copy(&["var"], image[n].path(), it.root.path()))
        .await;
    until(async || {
        let output = servers[0].try_run("anchors list").await;
        let [table, reasons] =
            [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        reasons.matches("so the ledger is an old copy").count() == 3
            && table.lines().count() == 4
            && !table.contains("down")
    })
    .await;
}

#[tokio::test]
async fn the_list_of_a_directorys_nodes_shows_those_that_refuse_an_old_data_folder_as_waiting() {
    let mut cell = cluster("--stand-in").await;
    let mut nodes = set_up(&mut cell[0], "cells init", [""; 3]).await;
    let image = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let until_all_are = async |state: &str| {
        let list = async || cell[0].try_run("anchors list --directory").await.stdout;
        until(async || String::from_utf8(list().await).unwrap().matches(state).count() == 3).await
    };
    while_anchors_are_off(&mut nodes, |n, it| copy(&["var"], it.root.path(), image[n].path()))
        .await;
    until_all_are("serving").await;
    let key = cell[0].run("secrets add DIR api-key later").await;
    until(async || nodes.iter().all(|it| it.secrets().export().unwrap().keys.knows(&key))).await;
    while_anchors_are_off(&mut nodes, |n, it| copy(&["var"], image[n].path(), it.root.path()))
        .await;
    until_all_are("waiting").await;
}

#[tokio::test]
async fn the_list_of_anchors_gives_up_after_its_wait_if_its_certificate_is_refused() {
    let (pilot, stranger) = (pilot().await, Server::bare());
    stranger.run("secrets init DIR").await;
    let list = format!("anchors list --secrets DIR --anchors {} --wait", pilot.address());
    assert!(stranger.refusal(&format!("{list} 5s")).await.contains("Still waiting"));
    // A busy machine may delay any one run.
    until(async || {
        let started = Instant::now();
        stranger.refusal(&format!("{list} 1s")).await;
        started.elapsed() < Duration::from_secs(5)
    })
    .await;
}

#[tokio::test]
async fn a_choice_repeats_a_revocation_that_only_a_restarted_gateways_folder_holds() {
    let mut servers = cluster("--stand-in").await;
    let leaked = servers[0].run("secrets add DIR api-key leaked").await;
    for server in &mut servers {
        server.gateway.take().unwrap().kill().await.unwrap();
    }
    let images = [(); 3].map(|()| tempfile::tempdir().unwrap());
    while_anchors_are_off(&mut servers, |n, it| copy(WHOLE, it.root.path(), images[n].path()))
        .await;
    until(async || sum(&servers, "draftmesh_serving").await == 3.0).await;

    // The only gateway has a folder of its own, which is not rolled back.
    let machine = servers[0].copy_of_secrets();
    let start = format!("gateway --secrets {}", machine.path("/etc/draftmesh/secrets").display());
    let (mut gateway, folder) = (servers[0].command(&start).spawn().unwrap(), machine.secrets());
    until(async || serving(&servers[0]).await == Some(3)).await;
    let before = until_a_write_is_recorded(&machine).await;
    servers[0].run("secrets revoke DIR leaked").await;
    let revocations = || folder.export_with_all_revocations().unwrap().revocations().keys;
    until(async || recorded_writes(&machine) > before && !Vec::from(revocations()).is_empty())
        .await;

    gateway.kill().await.unwrap();
    while_anchors_are_off(&mut servers, |n, it| copy(WHOLE, images[n].path(), it.root.path()))
        .await;
    let server = &servers[0];
    let _gateway = server.command(&start).spawn().unwrap();
    let health = async || server.http("GET /health", "", "").await.1.to_string();
    until(async || health().await.contains("anchors choose")).await;
    until(async || server.try_run("anchors choose 0 --yes").await.status.success()).await;
    until(async || serving(server).await == Some(3)).await;
    let keys = server.run("secrets list DIR").await;
    assert!(!keys.contains("leaked"), "the revoked key is in force again");
    assert_eq!(fetch(server, "/v1/models", &leaked).await, 401);
}
