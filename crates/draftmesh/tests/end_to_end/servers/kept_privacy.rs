//! A private service must stay private when the servers that made it so are lost.

use futures::future::join_all;
use serde_json::json;

use super::restores::{Safe, complete};
use super::rig::{Server, cluster, pilot, sum, until};
use super::service::{names, set_up};
use super::setting_up::SettingUp;

const PRIVATE: &str = "privacy = \"private\"";
/// Even on a busy machine, a terminal that may draft has started to do so within this many chats.
const MANY_CHATS: usize = 150;

/// Whether any of this many new `chats` has a token from a terminal.
async fn is_any_drafted(server: &Server, key: &str, chats: usize) -> bool {
    for _ in 0..chats {
        let question = format!("Where is book {}?", rand::random::<u32>());
        let body = json!({"model": "default", "max_tokens": 48, "return_token_origins": true,
            "messages": [{"role": "user", "content": question}]});
        let reply = server.set_up("POST /v1/chat/completions", key, &body.to_string()).await;
        if reply.to_string().contains("\"peer\"") {
            return true;
        }
    }
    false
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_invited_from_the_directory_stays_private_once_the_first_cell_is_forgotten() {
    let mut first = cluster("--stand-in").await;
    let key = first[0].run("secrets add DIR api-key catalogue --per-minute 0").await;
    let mut second = [(); 3].map(|()| Server::bare());
    let (hosts, token) = (names(&second, [""; 3]), first[0].read("join-token"));
    first[0].run(&format!("secrets rotate DIR --host {}", hosts.replace(' ', ","))).await;
    let mut directory = set_up(&mut first[0], "cells init", [""; 3]).await;
    for server in &mut first {
        server.add_setting("anchor", PRIVATE);
        server.restart().await;
    }
    until(async || sum(&first, "draftmesh_serving").await == 3.0).await;
    directory[0].invite(&format!("cells invite {hosts} --stand-in"), &mut second).await;
    let _terminals = second.each_ref().map(|server| server.terminal(&token, ""));
    until(async || second[0].answers(&key).await == 200).await;
    assert!(!is_any_drafted(&second[0], &key, 8).await, "it was never private");

    join_all(first.iter_mut().map(Server::stop)).await;
    directory[0].run("cells forget 0 --yes").await;
    assert!(!is_any_drafted(&second[0], &key, MANY_CHATS).await, "the remaining cell is open");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_keeps_the_privacy_that_another_server_imposes() {
    let (mut servers, safe) = (cluster("--stand-in").await, tempfile::tempdir().unwrap());
    let key = servers[0].run("secrets add DIR api-key catalogue --per-minute 0").await;
    servers[1].add_setting("anchor", PRIVATE);
    servers[1].restart().await;
    until(async || sum(&servers, "draftmesh_serving").await == 3.0).await;
    let token = servers[0].read("join-token");
    let terminals = servers.each_ref().map(|server| server.terminal(&token, ""));
    assert!(!is_any_drafted(&servers[0], &key, 8).await, "it was never private");
    let file = safe.path().join("backup").display().to_string();
    servers[0].run(&format!("backup {file}")).await;

    drop(terminals);
    join_all(servers.iter_mut().map(Server::erase)).await;
    let restore = format!("restore {file} {} --stand-in --yes", names(&servers, [""; 3]));
    let [restorer, others @ ..] = &mut servers;
    restorer.invite(&restore, others).await;
    let _terminals = servers.each_ref().map(|server| server.terminal(&token, ""));
    until(async || servers[0].answers(&key).await == 200).await;
    assert!(!is_any_drafted(&servers[0], &key, MANY_CHATS).await, "the restored cluster is open");
}

/// Three servers, of which only the last has been made private, and an API key.
async fn private_by_one_server() -> ([Server; 3], String) {
    let mut servers = cluster("--stand-in").await;
    let key = servers[0].run("secrets add DIR api-key catalogue --per-minute 0").await;
    servers[2].add_setting("anchor", PRIVATE);
    servers[2].restart().await;
    until(async || servers[2].http("GET /health", "", "").await.1["anchors_serving"] == 3).await;
    until(async || sum(&servers, "draftmesh_serving").await == 3.0).await;
    (servers, key)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_private_server_is_private_again_when_it_is_invited_after_losing_its_disk() {
    let (mut servers, _) = private_by_one_server().await;
    servers[2].erase().await;
    let mut inviting = SettingUp::begin(&servers[0], &format!("invite {}", servers[2].name));
    servers[2].join(&inviting.next_join().await.unwrap()).await.unwrap();
    assert!(servers[2].read("draftmesh.toml").contains(PRIVATE));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_servers_privacy_outlives_it_and_then_the_ledger() {
    let ([first, second, mut strict], key) = private_by_one_server().await;
    first.run("anchors remove 2").await;
    strict.stop().await;
    let (token, mut servers) = (first.read("join-token"), [first, second]);
    let _terminals = servers.each_ref().map(|server| server.terminal(&token, ""));
    assert!(!is_any_drafted(&servers[0], &key, MANY_CHATS / 5).await, "the removal opened it");

    for server in &mut servers {
        server.stop().await;
    }
    for server in &mut servers {
        server.lose_data().await;
        server.secrets().forget_cluster();
        server.start();
    }
    servers[0].run("anchors found").await;
    assert!(!is_any_drafted(&servers[0], &key, MANY_CHATS / 5).await, "the new ledger is open");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_privacy_that_has_survived_only_on_a_witness_binds_the_restored_cluster() {
    let mut machines = [Server::bare(), Server::bare(), pilot().await];
    let key = machines[2].run("secrets add DIR api-key catalogue --per-minute 0").await;
    machines[2].run(&format!("secrets rotate DIR --host {}", machines[0].name)).await;
    let (safe, token) = (Safe::of(&machines[2]).await, machines[2].read("join-token"));
    machines[2].add_setting("anchor", PRIVATE);
    machines[2].lose_data().await;
    let flags = format!("{} --witness {}", machines[1].name, machines[2].name);
    complete(safe.restore(&machines[0], &flags), &mut machines).await;
    let _terminals = [0, 1].map(|at| machines[at].terminal(&token, ""));
    until(async || machines[0].answers(&key).await == 200).await;
    assert!(!is_any_drafted(&machines[0], &key, MANY_CHATS / 5).await, "the cluster is open");
}
