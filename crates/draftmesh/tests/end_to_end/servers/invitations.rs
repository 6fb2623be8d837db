//! What `invite` and `join` send, keep and say, when things change or go wrong while they wait.

use std::fs;

use super::rig::{Server, cluster, pilot, until};
use super::setting_up::SettingUp;
use super::stolen::{REVOKE, revoke_for};

async fn invite(inviter: &Server, new: &Server) -> (SettingUp, String) {
    let mut inviting = SettingUp::begin(inviter, &format!("invite {}", new.name));
    let join = inviting.next_join().await.unwrap();
    (inviting, join)
}

#[tokio::test]
async fn a_new_server_gets_the_settings_and_their_files_as_they_are_when_it_joins() {
    let (first, mut new) = (pilot().await, Server::bare());
    let (mut inviting, join) = invite(&first, &new).await;
    first.add_setting("anchor", "privacy = \"private\"");
    first.add_setting("gateway", "language = [\"/etc/draftmesh/fr.json\"]");
    fs::write(first.path("/etc/draftmesh/fr.json"), "{}").unwrap();
    new.run(&format!("{join} --root {}", new.root.path().display())).await;
    assert!(new.read("draftmesh.toml").contains("privacy = \"private\""));
    assert_eq!(new.read("fr.json"), "{}");

    let reason = inviting.line_with("Still waiting for").await.unwrap();
    assert!(reason.contains(&new.name) && reason.contains("does not answer"), "{reason}");
    new.start();
    inviting.outcome().await.unwrap();
}

#[tokio::test]
async fn a_revocation_of_certificates_ends_a_waiting_invitation() {
    let (first, mut new) = (pilot().await, Server::bare());
    let (inviting, join) = invite(&first, &new).await;
    first.run(&revoke_for(&[&first]).await).await;
    assert!(new.join(&join).await.is_err() && !new.secrets().exists());
    assert!(inviting.outcome().await.unwrap_err().contains("revoked meanwhile"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_invitation_that_is_unused_or_refused_leaves_a_working_server_trusted() {
    let [first, second, mut third] = cluster("--stand-in").await;
    let (mut inviting, join) = invite(&first, &second).await;
    third.join(&join).await.unwrap_err();
    inviting.line_with("failed").await.unwrap();
    inviting.kill().await;
    invite(&first, &second).await.0.kill().await;
    first.run(REVOKE).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_server_is_told_to_give_up_its_ledger_before_it_joins_again() {
    let [first, _second, mut third] = cluster("--stand-in").await;
    until(async || third.secrets().membership().is_some()).await;
    third.stop().await;
    first.run("anchors remove 2").await;
    let (inviting, join) = invite(&first, &third).await;
    let refusal = third.join(&join).await.unwrap_err();
    assert!(refusal.contains("before this server was removed"), "{refusal}");
    third.lose_data().await;
    third.join(&join).await.unwrap();
    inviting.outcome().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_server_that_has_erased_its_ledger_joins_again_as_it_is() {
    let [first, _second, mut third] = cluster("--stand-in").await;
    until(async || third.secrets().membership().is_some()).await;
    first.run("anchors remove 2").await;
    third.anchor.take().unwrap().wait().await.unwrap();
    third.stop().await;
    let (inviting, join) = invite(&first, &third).await;
    third.join(&join).await.unwrap();
    inviting.outcome().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn init_says_so_if_two_servers_have_run_each_others_commands() {
    let mut servers = [(); 3].map(|()| Server::bare());
    let names = servers.each_ref().map(|server| server.name.clone()).join(" ");
    for (order, is_right) in [([2, 1], false), ([1, 2], true)] {
        let mut init = SettingUp::begin(&servers[0], &format!("init {names} --stand-in"));
        for index in order {
            servers[index].join(&init.next_join().await.unwrap()).await.unwrap();
        }
        servers[0].restart().await;
        match init.outcome().await {
            Ok(said) => assert!(is_right, "{said}"),
            Err(said) => assert!(!is_right && said.contains("command that was for"), "{said}"),
        }
    }
}
