//! Who gets certificates from `join` and `secrets rotate`, and whose stop working.

use std::fs;

use link::{Connector, Network, Tcp};
use secrets::Role;
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;

use super::rig::{Server, cluster, pilot, until};
use super::stolen::revoke_for;

#[tokio::test]
async fn join_says_nothing_to_another_holder_of_the_anchors_certificate() {
    let (first, second) = (Server::bare(), Server::bare());
    let (_init, join) = first.begin(&format!("init {} mesh1 --stand-in", first.name)).await;
    let join = format!("{join} --root {}", second.root.path().display());
    let mut listener = Tcp.listen(&"127.0.0.1:0".into()).await.unwrap();
    let diverted = join.replace(&format!("{}:7404", first.name), &listener.address().unwrap());
    let stolen = first.secrets().identity(Role::Anchor).unwrap().acceptor();

    let overhear = async { stolen.accept(listener.accept().await?).await?.read_u8().await };
    let (overheard, _) = tokio::join!(overhear, second.refusal(&diverted));
    assert!(overheard.is_err(), "it sent its invitation to the thief");
    second.run(&join).await;
}

/// Whether a client that trusts the `authority` would send its key to whoever has the gateway's certificate in `copy`.
async fn is_trusted(copy: &Server, authority: &str) -> bool {
    let tls = copy.secrets().identity(Role::Gateway).unwrap().clients_acceptor();
    let (near, far) = tokio::io::duplex(1 << 16);
    let client = Connector::new(authority).unwrap();
    tokio::join!(client.connect("localhost", near), tls.accept(far)).0.is_ok()
}

#[tokio::test]
async fn each_revocation_gives_clients_an_authority_that_has_signed_no_revoked_certificate() {
    let server = pilot().await;
    let (key, token) = (server.read("operator-key"), server.read("join-token"));
    for _ in 0..2 {
        let (thief, earlier) = (server.copy_of_secrets(), server.read("secrets/authority.pem"));
        server.run("secrets rotate DIR").await;
        assert!(is_trusted(&server, &earlier).await && is_trusted(&thief, &earlier).await);

        server.run(&revoke_for(&[&server]).await).await;
        let authority = server.read("secrets/authority.pem");
        assert!(is_trusted(&server, &authority).await && !is_trusted(&thief, &authority).await);
        until(async || server.http("GET /operator/keys", &key, "").await.0 == 200).await;
    }
    let _terminal = server.terminal(&token, "");
    until(async || server.metric("draftmesh_peers").await > 0.0).await;
}

#[tokio::test]
async fn doctor_fails_while_a_join_token_is_older_than_a_revocation_of_certificates() {
    let server = pilot().await;
    let findings = async || String::from_utf8(server.try_run("doctor").await.stdout).unwrap();
    server.run(&revoke_for(&[&server]).await).await;
    server.run("secrets rotate DIR").await;
    server.run("secrets add DIR join-token later").await;
    assert!(findings().await.contains("one of these join tokens: terminals\n"));
    server.run("secrets revoke DIR terminals").await;
    assert!(!findings().await.contains("one of these join tokens"));
}

#[tokio::test]
async fn no_command_gives_an_order_to_anchors_whose_members_have_been_replaced_since() {
    let servers = cluster("--stand-in").await;
    until(async || servers[0].secrets().membership().is_some()).await;
    // To a folder that records a later membership, these are retired anchors that have booted again.
    let (successor, mut later) =
        (servers[0].copy_of_secrets(), servers[0].secrets().membership().unwrap());
    later.term += 1000;
    successor.secrets().set_membership(later).unwrap();
    let order = format!("anchors drain 1 --secrets DIR --anchors {}", servers[0].address());
    let refusal = successor.refusal(&order).await;
    assert!(refusal.contains("serves an old copy of this cluster"), "{refusal}");
    servers[0].run(&order).await;
}

#[tokio::test]
async fn join_leaves_a_server_of_another_cluster_as_it_is() {
    let (first, foreign) = (Server::bare(), Server::bare());
    foreign.run("secrets init DIR").await;
    let before = foreign.secrets().files().unwrap();
    let (_init, join) = first.begin(&format!("init {} mesh1 --stand-in", first.name)).await;
    let refusal =
        foreign.refusal(&format!("{join} --root {}", foreign.root.path().display())).await;
    assert!(refusal.contains("in another cluster"), "{refusal}");
    assert_eq!(foreign.secrets().files().unwrap(), before);
}

#[tokio::test]
async fn a_mistyped_host_is_refused_and_changes_nothing() {
    let (server, bare) = (Server::bare(), Server::bare());
    server
        .run("secrets init DIR --host Chat.example,*.branch.example,10.0.0.1,fd00::1,mesh_0")
        .await;
    let state = || (server.secrets().files().unwrap(), server.read("secrets.authority-key"));
    let (before, too_long) = (state(), "a".repeat(64));
    let init = format!("init {} mesh1 --stand-in --root {}", bare.name, bare.root.path().display());
    let mistakes = "a.example:8443 https://a.example a.example. a.example, .example a..example \
        bücher.example 10.0.0.256 10.0.0.0/8 [::1] a-.example * *.example a.*.example";
    for host in mistakes.split_whitespace().chain([&*too_long]) {
        for (machine, command) in
            [(&server, "secrets rotate DIR"), (&bare, "secrets init DIR"), (&bare, &init)]
        {
            let refusal = machine.refusal(&format!("{command} --host {host}")).await;
            assert!(refusal.contains("is not a DNS name or an IP address"), "{host}: {refusal}");
        }
    }
    assert_eq!(state(), before);
    assert!(!bare.path("/etc").exists());
}

#[tokio::test]
async fn a_rotation_drops_the_mistyped_hosts_that_an_earlier_release_accepted() {
    let server = Server::bare();
    server.run("secrets init DIR").await;
    let mut key: Value = serde_json::from_str(&server.read("secrets.authority-key")).unwrap();
    key["hosts"] = json!(["", "chat.example", "chat.example:8443"]);
    fs::write(server.secrets().authority_path(), key.to_string()).unwrap();
    let said = server.run("secrets rotate DIR").await;
    assert!(said.contains("names: chat.example\n"), "{said}");
}

/// The flag that names the authority's key where `init` left it.
fn authority_key_of(first: &Server) -> String {
    format!("--authority-key {}", first.secrets().authority_path().display())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_from_an_old_folder_covers_the_certificates_that_it_has_not_seen() {
    let servers = cluster("--stand-in").await;
    until(async || servers[0].secrets().pins().unwrap().servers.len() == 3).await;
    let (key, safe) = (authority_key_of(&servers[0]), servers[0].copy_of_secrets());
    servers[0].run("secrets rotate DIR").await;
    let thief = servers[2].copy_of_secrets();
    // This one has certificates that no anchor has seen, as if a rotation had been cut short.
    let luckier_thief = servers[2].copy_of_secrets();
    fs::remove_file(luckier_thief.path("/etc/draftmesh/secrets/anchors")).unwrap();
    for _ in 0..3 {
        luckier_thief.run(&format!("secrets rotate DIR {key}")).await;
    }

    safe.run(&format!("secrets rotate DIR --revoke-old {key}")).await;
    for server in &servers {
        let oldest_valid = server.secrets().generation().unwrap().oldest_valid;
        for thief in [&thief, &luckier_thief] {
            assert!(thief.secrets().generation().unwrap().number < oldest_valid);
            until(async || !thief.is_accepted_by(server).await).await;
        }
        until(async || safe.is_accepted_by(server).await).await;
    }
}

#[tokio::test]
async fn a_revocation_that_reaches_no_anchor_fails() {
    let server = Server::bare();
    server.run("secrets init DIR").await;
    let refusal = server.refusal("secrets rotate DIR --revoke-old").await;
    assert!(refusal.contains("nothing was revoked"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_authoritys_key_that_cannot_be_written_revokes_but_adds_no_name() {
    let mut pilot = Server::bare();
    pilot.invite(&format!("init {} --stand-in --no-standby", pilot.name), &mut []).await;
    // A folder in the place of the temporary file stops even root from replacing the key's file.
    fs::create_dir(pilot.secrets().authority_path().with_extension("new")).unwrap();
    let (thief, before) = (pilot.copy_of_secrets(), pilot.read("secrets/gateway.pem"));

    pilot.refusal("secrets rotate DIR --host chat.example").await;
    assert!(pilot.read("secrets/gateway.pem") == before, "it issued a name that it will forget");
    pilot.run(&revoke_for(&[&pilot]).await).await;
    until(async || !thief.is_accepted_by(&pilot).await).await;
}

#[tokio::test]
async fn a_rotation_with_an_old_copy_of_the_authoritys_key_keeps_every_name() {
    let server = Server::bare();
    server.run("secrets init DIR --host chat.example").await;
    let old_key = server.read("secrets.authority-key");
    server.run("secrets rotate DIR --host *.branch.example,10.0.0.1,fd00::1").await;
    fs::write(server.secrets().authority_path(), old_key).unwrap();
    let said = server.run("secrets rotate DIR").await;
    assert!(said.contains("names: *.branch.example, 10.0.0.1, chat.example, fd00::1\n"), "{said}");
    assert!(!said.contains("Browsers need"), "{said}");
}

#[tokio::test]
async fn a_rotation_from_an_old_folder_with_an_old_key_keeps_the_names_that_the_servers_have() {
    let server = super::rig::pilot().await;
    let safe = server.copy_of_secrets();
    fs::copy(server.secrets().authority_path(), safe.secrets().authority_path()).unwrap();
    server.run("secrets rotate DIR --host chat.example").await;
    safe.run("secrets rotate DIR").await;
    assert!(server.secrets().hosts().unwrap().contains("chat.example"));
}
