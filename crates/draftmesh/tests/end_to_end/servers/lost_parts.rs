//! The runbooks for a service that has lost a cell, its directory, or everything.

use std::fs;

use super::restores::Safe;
use super::rig::{Server, answer_to, cluster, copy, until};
use super::service::{Service, ask, names, set_up};

/// The folders in an image of a whole server.
const FOLDERS: [&str; 2] = ["etc", "var"];
const LAYOUT: &str = "/etc/draftmesh/secrets/layout.json";

async fn stop(machines: &mut [Server]) {
    for machine in machines {
        machine.stop().await;
    }
}

/// Replaces each machine by a bare one of the same name.
async fn lose(machines: &mut [Server]) {
    stop(machines).await;
    for machine in machines {
        machine.name = std::mem::replace(machine, Server::bare()).name;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_names_the_cell_that_lacks_it_until_that_returns_or_is_forgotten() {
    let Service { mut first, directory, mut second, key } = Service::start().await;
    let other = second[1].run("secrets add DIR api-key other").await;
    assert_eq!(first[2].answers(&other).await, 200);
    let through_a_cell = format!("secrets list DIR --anchors {}", second[0].address());
    assert!(directory[0].run(&through_a_cell).await.contains("other"));

    stop(&mut second).await;
    let revoke = "secrets revoke DIR other";
    for machine in [&first[1], &directory[1]] {
        assert!(machine.refusal(revoke).await.contains("may still work in cell-1"));
    }
    assert_eq!(first[2].answers(&other).await, 401);
    first[0].until_status_says("1 of 2 cells are serving. In cell-1: No anchor answers").await;
    let findings = String::from_utf8(first[0].try_run("doctor").await.stdout).unwrap();
    assert!(findings.contains("draftmesh cells forget 1"), "{findings}");
    second.iter_mut().for_each(Server::start);
    until(async || first[1].try_run(revoke).await.status.success()).await;

    stop(&mut second).await;
    first[1].refusal("secrets revoke DIR terminals").await;
    let invite = format!("cells invite {}", names(&second, [""; 3]));
    let too_soon = format!("{invite} --root {}", first[0].root.path().display());
    assert!(first[0].refusal(&too_soon).await.contains("belongs to cell-1"));
    assert!(first[0].refusal("cells forget 1").await.contains("nothing was changed"));
    for _ in 0..2 {
        first[0].run("cells forget 1 --yes").await;
    }
    first[1].run("secrets revoke DIR terminals").await;

    let (mut inviting, join) = first[0].begin(&invite).await;
    let join = format!("{join} --root {}", second[0].root.path().display());
    assert!(second[0].refusal(&join).await.contains("has been in another cluster"));
    inviting.kill().await.unwrap();
    lose(&mut second).await;
    first[0].invite(&invite, &mut second).await;
    first[0].run("cells default 2").await;
    assert_eq!(ask(&first[0], &key).await.0, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_directory_is_repaired_recovered_and_replaced_and_keeps_every_key_and_reply() {
    let Service { first, mut directory, mut second, key } = Service::start().await;
    let keyed = async |server: &Server| {
        let question = r#"{"model": "default", "input": "Hours?", "max_output_tokens": 16}"#;
        let mut curl = server.curl("POST /v1/responses", &key, question);
        curl.args(["-H", "Idempotency-Key: before-the-loss"]);
        answer_to(curl).await
    };
    let (status, reply) = keyed(&first[0]).await;
    assert_eq!(status, 200);
    first[0].run("secrets revoke DIR terminals").await;

    let [inviter, replaced @ .., _] = &mut directory;
    lose(replaced).await;
    inviter.invite(&format!("invite {}", replaced[0].name), replaced).await;
    first[0].until_status_says("Both cells are serving.\n").await;

    stop(&mut directory).await;
    directory[1].start();
    second[0].until_status_says("In the directory: No node is serving").await;
    second[0].run_unanswered("anchors recover --directory --yes").await;
    until(async || ask(&first[1], &key).await.0 == 200).await;
    assert_eq!(keyed(&first[1]).await.1["output"], reply["output"]);

    directory[1].stop().await;
    assert!(first[1].refusal("secrets add DIR api-key late").await.contains("nothing was changed"));
    let _replacement = set_up(&mut second[1], "cells init --yes", [""; 3]).await;
    for server in first.iter().chain(&second) {
        until(async || ask(server, &key).await.0 == 200).await;
        assert_eq!(keyed(server).await.1["output"], reply["output"]);
    }
    let keys = first[2].run("secrets list DIR").await;
    assert!(keys.contains("catalogue") && !keys.contains("terminals"), "{keys}");
    assert_eq!(first[2].run("cells list").await.matches("serving").count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_services_backup_is_restored_only_once_every_part_is_lost() {
    let Service { mut first, mut directory, mut second, .. } = Service::start().await;
    let key = second[0].run("secrets add DIR api-key later").await;
    let safe = tempfile::tempdir().unwrap();
    let file = safe.path().join("backup").display().to_string();
    directory[0].run(&format!("backup {file}")).await;

    lose(&mut first).await;
    lose(&mut directory).await;
    let restore = format!("restore {file} {} --stand-in --yes", names(&first, [""; 3]));
    let too_soon = format!("{restore} --root {}", first[0].root.path().display());
    assert!(first[0].refusal(&too_soon).await.contains("still has the service's keys"));

    lose(&mut second).await;
    let [restorer, others @ ..] = &mut first;
    restorer.invite(&restore, others).await;
    first[1].until_status_says("All 3 anchors are serving.\n").await;
    assert_eq!(ask(&first[1], &key).await.0, 200);
    first[2].run("secrets revoke DIR later").await;
}

async fn service_whose_second_cell_has_a_witness() -> (Service, [Server; 1]) {
    let (mut service, mut witness) = (Service::start().await, [Server::bare()]);
    service.second[0].invite(&format!("invite --witness {}", witness[0].name), &mut witness).await;
    for server in &service.second {
        until(async || server.secrets().anchors().contains(&witness[0].address())).await;
    }
    (service, witness)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_is_not_restored_beside_another_cells_witness() {
    let (Service { mut first, mut directory, mut second, .. }, _witness) =
        service_whose_second_cell_has_a_witness().await;
    let safe = Safe::of(&first[0]).await;
    for machines in [&mut first, &mut directory, &mut second] {
        lose(machines).await;
    }
    let refusal = safe.restore(&first[0], "--no-standby").refusal().await;
    assert!(refusal.contains("still has the service's keys"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_is_recovered_from_its_witness_by_a_command_in_another_cell() {
    let (Service { first, directory: _directory, mut second, .. }, _witness) =
        service_whose_second_cell_has_a_witness().await;
    stop(&mut second).await;
    for server in &mut second {
        server.lose_data().await;
        server.start();
        until(async || first[0].is_accepted_by(server).await).await;
    }
    first[0].run("anchors recover --cell 1 --yes").await;
    until(async || first[0].http("GET /health", "", "").await.1["anchors_serving"] == 6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_image_from_before_the_service_is_recovered_only_as_a_cell() {
    let (mut first, image) = (cluster("--stand-in").await, tempfile::tempdir().unwrap());
    let key = first[0].run("secrets add DIR api-key app").await;
    let root = first[0].path("/");
    first[0].while_paused(|| copy(&FOLDERS, &root, image.path()));
    let mut directory = set_up(&mut first[0], "cells init", [""; 3]).await;
    stop(&mut directory).await;
    stop(&mut first).await;
    copy(&FOLDERS, image.path(), &root);
    first[0].start();
    until(async || first[0].refusal("anchors recover --yes").await.contains("copy layout.json"))
        .await;
    // Any other server knows better than an operator who denies it.
    let denial = format!("anchors recover --yes --never-a-cell --anchors {}", first[0].address());
    let refusal = first[1].refusal(&denial).await;
    assert!(refusal.contains("would serve on its own"), "{refusal}");

    first[0].stop().await;
    fs::copy(first[1].path(LAYOUT), first[0].path(LAYOUT)).unwrap();
    first[0].start();
    until(async || first[0].try_run("anchors recover --yes").await.status.success()).await;
    assert_eq!(first[0].answers(&key).await, 503);
    directory.iter_mut().for_each(Server::start);
    until(async || first[0].answers(&key).await == 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn whole_images_from_before_the_service_wait_for_the_directory_if_one_server_knows_of_it() {
    let mut first = cluster("--stand-in").await;
    let key = first[0].run("secrets add DIR api-key app").await;
    let images = [(); 3].map(|()| tempfile::tempdir().unwrap());
    stop(&mut first).await;
    for (server, image) in first.iter_mut().zip(&images) {
        copy(&FOLDERS, &server.path("/"), image.path());
        server.start();
    }
    until(async || first[0].answers(&key).await == 200).await;
    let mut directory = set_up(&mut first[0], "cells init", [""; 3]).await;
    until(async || first[0].path(LAYOUT).exists()).await;
    stop(&mut directory).await;
    stop(&mut first).await;
    let layout = fs::read(first[0].path(LAYOUT)).unwrap();
    for (server, image) in first.iter().zip(&images) {
        copy(&FOLDERS, image.path(), &server.path("/"));
    }
    fs::write(first[0].path(LAYOUT), layout).unwrap();
    first.iter_mut().for_each(Server::start);
    for server in &first {
        until(async || server.metric("draftmesh_serving").await == 1.0).await;
    }
    for server in &first {
        assert_eq!(server.answers(&key).await, 503);
    }
    directory.iter_mut().for_each(Server::start);
    until(async || first[1].answers(&key).await == 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_image_that_rejoins_a_recovered_cell_serves_only_once_the_cell_is_enrolled() {
    let mut first = cluster("--stand-in").await;
    let key = first[0].run("secrets add DIR api-key app").await;
    let images = [(); 3].map(|()| tempfile::tempdir().unwrap());
    for (server, image) in first.iter().zip(&images) {
        until(async || server.answers(&key).await == 200).await;
        server.while_paused(|| copy(&FOLDERS, &server.path("/"), image.path()));
    }
    let mut directory = set_up(&mut first[0], "cells init", [""; 3]).await;
    until(async || first[0].path(LAYOUT).exists()).await;
    stop(&mut directory).await;
    stop(&mut first).await;
    let layout = fs::read(first[0].path(LAYOUT)).unwrap();
    for (server, image) in first.iter().zip(&images) {
        copy(&FOLDERS, image.path(), &server.path("/"));
    }
    for survivor in &mut first[1..] {
        fs::write(survivor.path(LAYOUT), &layout).unwrap();
        survivor.start();
    }
    for survivor in &first[1..] {
        until(async || first[1].is_accepted_by(survivor).await).await;
    }
    first[1].run("anchors recover --yes --replies keep").await;

    let late = &mut first[0];
    assert!(!late.path(LAYOUT).exists());
    late.start();
    until(async || late.metric("draftmesh_serving").await == 1.0).await;
    // A gateway waits for an anchor that serves before it refuses a request.
    let mut status = 0;
    until(async || {
        status = late.answers(&key).await;
        status != 0
    })
    .await;
    assert_eq!(status, 503);
    directory.iter_mut().for_each(Server::start);
    until(async || first[0].answers(&key).await == 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_in_a_removed_cell_covers_the_cells_that_were_added_later() {
    let mut service = Service::start().await;
    service.first[0].run("cells remove 1").await;
    let mut later = set_up(&mut service.first[0], "cells invite", [""; 3]).await;
    stop(&mut later).await;
    let output = service.second[0].try_run("backup -").await;
    let [backup, said] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(said.contains("cell-2 did not answer"), "{said}");
    assert!(backup.contains(&later[0].address()));
}
