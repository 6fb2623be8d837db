//! Commands that succeed must not leave a directory, a ledger or a backup out of date.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tokio::time::timeout;

use super::restored_pilots::WHOLE;
use super::rig::{Server, copy, pilot, until};
use super::service::Service;

/// Nodes that are in touch pass on a change of keys well within this.
const CATCHING_UP: Duration = Duration::from_secs(15);

#[tokio::test(flavor = "multi_thread")]
async fn a_rolled_back_directory_that_is_chosen_lists_every_key_that_works_and_opens_no_chat() {
    let Service { first, mut directory, second: _second, .. } = Service::start().await;
    let images = [(); 3].map(|()| tempfile::tempdir().unwrap());
    for (node, image) in directory.iter().zip(&images) {
        node.while_paused(|| copy(WHOLE, node.root.path(), image.path()));
    }
    let key = directory[0].run("secrets add DIR api-key kiosk").await;
    until(async || first[0].answers(&key).await == 200).await;

    join_all(directory.iter_mut().map(Server::stop)).await;
    for (node, image) in directory.iter_mut().zip(&images) {
        copy(WHOLE, image.path(), node.root.path());
        node.start();
    }
    let choice = "anchors choose 0 --directory --yes";
    until(async || directory[0].try_run(choice).await.status.success()).await;
    let agreement = until(async || {
        let list = directory[0].try_run("secrets list DIR").await.stdout;
        String::from_utf8(list).unwrap().contains("kiosk") || first[0].answers(&key).await == 401
    });
    _ = timeout(CATCHING_UP, agreement).await;
    let is_listed = directory[0].run("secrets list DIR").await.contains("kiosk");
    assert!(is_listed || !first[0].accepts(&key).await, "a key works that is not listed");

    // The cells that it has read might have been rolled back with it.
    let key = directory[0].run("secrets add DIR api-key desk").await;
    let messages = [("user", "My fines?"), ("assistant", "Two."), ("user", "Why?")]
        .map(|(role, text)| json!({"role": role, "content": text}));
    let turn = json!({"model": "default", "max_tokens": 1, "messages": messages}).to_string();
    let mut answer = String::new();
    until(async || {
        let mut curl = first[0].curl("POST /v1/chat/completions", &key, &turn);
        // Without this header, the turn would also be private if the directory were slow to answer.
        curl.args(["-H", "Idempotency-Key: next"]);
        // Without this one, it would be private because no gateway has served its history.
        curl.args(["-H", "X-Draftmesh-Repeats-Privacy: 1"]);
        answer = String::from_utf8(curl.arg("-i").output().await.unwrap().stdout).unwrap();
        answer.ends_with("200")
    })
    .await;
    assert!(answer.contains("x-draftmesh-privacy: private"), "{answer}");
}

#[tokio::test]
async fn a_backup_to_a_link_replaces_the_links_target() {
    let (server, safe) = (pilot().await, tempfile::tempdir().unwrap());
    let (target, link) = (safe.path().join("backup"), server.path("/backup"));
    server.run(&format!("backup {}", target.display())).await;
    let old = fs::read(&target).unwrap();
    symlink(&target, &link).unwrap();
    server.run("secrets add DIR api-key later").await;
    server.run(&format!("backup {}", link.display())).await;
    assert!(fs::read(&target).unwrap() != old, "the link's target is still the old backup");
}
