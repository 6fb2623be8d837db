//! Servers whose `keys.json` is corrupt.

use std::fs;

use super::restores::Safe;
use super::rig::{Server, cluster, copy, pilot, until};

const KEYS: &str = "/etc/draftmesh/secrets/keys.json";
const CUT_SHORT: &str = r#"{"is_closed":tr"#;

async fn stop_and_corrupt(server: &mut Server) {
    server.stop().await;
    fs::write(server.path(KEYS), CUT_SHORT).unwrap();
}

/// Waits until the anchor has either exited or written a ledger's keys over the corrupt ones, and says which.
async fn replaces_its_keys(server: &mut Server) -> bool {
    until(async || {
        let has_exited = server.anchor.as_mut().unwrap().try_wait().unwrap().is_some();
        has_exited || server.secrets().export().is_ok()
    })
    .await;
    server.secrets().export().is_ok()
}

/// Deletes the file, as the anchor's error advises, and waits until the server has `key` again.
async fn delete_and_get_back(server: &mut Server, key: &str) {
    server.stop().await;
    fs::remove_file(server.path(KEYS)).unwrap();
    server.start();
    until(async || server.secrets().export().is_ok_and(|it| it.keys.find(key).is_some())).await;
    until(async || server.answers(key).await == 200).await;
}

#[tokio::test]
async fn an_anchor_with_corrupt_keys_does_not_accept_a_ledger_that_was_rolled_back() {
    let mut servers = cluster("--stand-in").await;
    let key = servers[0].run("secrets add DIR api-key leaked").await;
    let images = [(); 3].map(|()| tempfile::tempdir().unwrap());
    for (server, image) in servers.iter().zip(&images) {
        server.while_paused(|| copy(&["var"], server.root.path(), image.path()));
    }
    // The pauses may have begun an election, during which the command fails.
    until(async || {
        servers[0].try_run("secrets revoke DIR leaked").await;
        servers.iter().all(|it| it.secrets().export().unwrap().keys.find(&key).is_none())
    })
    .await;
    for (server, image) in servers.iter_mut().zip(&images) {
        server.stop().await;
        copy(&["var"], image.path(), server.root.path());
    }
    stop_and_corrupt(&mut servers[0]).await;

    servers.iter_mut().for_each(Server::start);
    assert!(!replaces_its_keys(&mut servers[0]).await, "it took the keys of an old ledger");
    assert!(servers[0].refusal("backup -").await.contains("keys.json"));
}

#[tokio::test]
#[should_panic(expected = "it stopped for a copy of the ledger's keys")]
async fn an_anchor_replaces_corrupt_keys_while_the_others_serve() {
    let [mut first, _second, _third] = cluster("--stand-in").await;
    stop_and_corrupt(&mut first).await;
    first.start();
    assert!(replaces_its_keys(&mut first).await, "it stopped for a copy of the ledger's keys");
}

#[tokio::test]
async fn beside_corrupt_keys_the_gateway_serves_and_the_anchor_returns_once_they_are_deleted() {
    let [mut first, _second, _third] = cluster("--stand-in").await;
    let key = first.run("secrets add DIR api-key catalogue").await;
    stop_and_corrupt(&mut first).await;
    first.start();
    until(async || first.answers(&key).await == 200).await;
    delete_and_get_back(&mut first, &key).await;
}

#[tokio::test]
async fn a_pilot_with_corrupt_keys_founds_no_ledger_and_both_ways_out_that_it_names_work() {
    let mut pilot = pilot().await;
    let key = pilot.run("secrets add DIR api-key catalogue").await;
    let (data, aside) = (pilot.path("/var/lib/draftmesh"), pilot.path("/var/lib/aside"));
    let safe = Safe::of(&pilot).await;
    stop_and_corrupt(&mut pilot).await;
    assert!(pilot.refusal("anchor").await.contains("delete keys.json and start them"));
    delete_and_get_back(&mut pilot, &key).await;

    stop_and_corrupt(&mut pilot).await;
    fs::remove_dir_all(&data).unwrap();
    fs::create_dir(&data).unwrap();
    // The second start would serve if the first had left a ledger or a usable file.
    for _ in 0..2 {
        let refusal = pilot.refusal("anchor").await;
        assert!(refusal.contains("move the data folder away, delete keys.json"), "{refusal}");
    }
    fs::rename(&data, &aside).unwrap();
    fs::remove_file(pilot.path(KEYS)).unwrap();
    safe.restore_as_pilot(&mut pilot).await;
    until(async || pilot.answers(&key).await == 200).await;
}
