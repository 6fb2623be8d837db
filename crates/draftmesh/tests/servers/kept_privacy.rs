//! A private service must stay private when the servers that made it so are lost.

use futures::future::join_all;
use serde_json::json;

use crate::rig::{Server, cluster, sum, until};
use crate::service::{names, set_up};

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
#[should_panic(expected = "the remaining cell is open")]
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
#[should_panic(expected = "the restored cluster is open")]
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
