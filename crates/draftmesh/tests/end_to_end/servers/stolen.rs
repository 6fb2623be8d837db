//! The runbook for a stolen server, with a thief who keeps the old certificate and keeps dialling.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use link::{Link, Links, Purpose, Tcp};
use protocol::maintenance::{Reply, Request};
use secrets::Role;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use super::rig::{Server, cluster, until};

pub(crate) const REVOKE: &str = "secrets rotate DIR --revoke-old";

pub(crate) async fn revoke_for(recipients: &[&Server]) -> String {
    let recipients = join_all(recipients.iter().map(|server| server.recipient())).await;
    format!("{REVOKE} --recipients {}", recipients.join(","))
}

/// Starts the stolen server's anchor on an empty disk, asking to join under this number.
pub(crate) async fn join_as(stolen: &mut Server, id: u32, through: &Server) {
    if let Some(mut anchor) = stolen.anchor.take() {
        anchor.kill().await.ok();
    }
    fs::remove_dir_all(stolen.path("/var/lib/draftmesh")).ok();
    let (own, through) = (stolen.address(), through.address());
    let anchor = format!("anchor --id {id} --join {through} --address {own}");
    stolen.anchor = stolen.command(&anchor).spawn().ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_runbook_for_a_stolen_server_shuts_out_a_thief_who_keeps_dialling() {
    let [mut first, second, mut stolen] = cluster("--stand-in").await;
    let old_operator_key = stolen.read("operator-key");
    let (thief, certificate) = (stolen.copy_of_secrets(), stolen.read("secrets/anchor.pem"));
    let targets = [&first, &second].map(Server::address).join(",");
    let dialling = async {
        loop {
            thief.try_run(&format!("anchors list --secrets DIR --anchors {targets}")).await;
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    let runbook = async {
        first.run("anchors remove 2").await;
        join_as(&mut stolen, 7, &first).await;
        until(async || first.run("anchors list").await.contains(&stolen.name)).await;
        until(async || stolen.metric("draftmesh_serving").await == 1.0).await;

        let refusal = first.refusal(REVOKE).await;
        assert!(refusal.contains(&format!("anchor-7 at {}", stolen.address())), "{refusal}");
        assert!(first.read("secrets/anchor.pem") == certificate);
        let said = first.run(&revoke_for(&[&first, &second]).await).await;
        for (id, server) in [&first, &second].into_iter().enumerate() {
            assert!(said.contains(&format!("to anchor-{id} at {}", server.address())), "{said}");
            until(async || !thief.is_accepted_by(server).await).await;
        }
        assert!(said.contains("anchors remove 7"), "{said}");
        first.run("anchors remove 7").await;

        let operator = first.run("secrets add DIR operator-key second").await;
        first.run("secrets revoke DIR operator").await;
        for server in [&first, &second] {
            let status = async |key| server.http("GET /operator/keys", key, "").await.0;
            until(async || status(&operator).await == 200).await;
            until(async || status(&old_operator_key).await == 401).await;
        }

        join_as(&mut stolen, 8, &second).await;
        let mut replacement = [Server::bare()];
        first.invite(&format!("invite {}", replacement[0].name), &mut replacement).await;
        until(async || first.http("GET /health", "", "").await.1["anchors_serving"] == 3).await;
        assert!(!first.run("anchors list").await.contains(&stolen.name));
        assert!(!stolen.is_accepted_by(&replacement[0]).await);
        assert!(stolen.read("secrets/anchor.pem") == certificate, "the thief got a new one");
    };
    tokio::select! {
        () = runbook => {}
        () = dialling => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_anchor_that_joined_after_a_removal_gets_certificates_once_it_is_confirmed() {
    let [mut first, second, mut lost] = cluster("--stand-in").await;
    lost.stop().await;
    first.run("anchors remove 2").await;
    let mut replacement = [Server::bare()];
    first.invite(&format!("invite {}", replacement[0].name), &mut replacement).await;
    let [replacement] = replacement;

    let refusal = first.refusal(REVOKE).await;
    assert!(refusal.contains(&format!("at {}", replacement.address())), "{refusal}");
    first.run(&revoke_for(&[&first, &second, &replacement]).await).await;
    assert!(replacement.read("secrets/anchor.pem") == first.read("secrets/anchor.pem"));
    // The removed server has no good certificate now, so the next revocation need not ask.
    until(async || first.try_run(REVOKE).await.status.success()).await;
}

pub(crate) async fn recover_alone(stolen: &Server) {
    let recover = format!("anchors recover --yes --never-a-cell --anchors {}", stolen.address());
    until(async || {
        stolen.try_run(&recover).await;
        stolen.metric("draftmesh_serving").await == 1.0
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thief_who_undoes_the_removal_by_a_forced_recovery_gets_no_certificates() {
    let [mut first, mut second, mut stolen] = cluster("--stand-in").await;
    let certificate = stolen.read("secrets/anchor.pem");
    stolen.stop().await;
    first.run("anchors remove 2").await;
    for server in [&mut first, &mut second] {
        until(async || server.secrets().survivors().is_some()).await;
        until(async || !server.secrets().anchors().contains(&stolen.address())).await;
        server.stop().await;
    }

    stolen.start();
    recover_alone(&stolen).await;
    // One at a time, since together they could serve before the thief had called them.
    for server in [&mut first, &mut second] {
        server.start();
        // The recovery left out a quorum, which gives way only to an order. The thief can give that too.
        let choose = format!("anchors choose 2 --yes --wait 10s --anchors {}", stolen.address());
        until(async || {
            stolen.try_run(&choose).await;
            server.secrets().anchors().contains(&stolen.address())
        })
        .await;
    }

    // This copy holds no record of the removal, so only the anchors can tell.
    let copy = first.copy_of_secrets();
    let revoke = format!("{REVOKE} --authority-key {}", first.secrets().authority_path().display());
    let doubt = format!("removal: anchor-2 at {}", stolen.address());
    until(async || copy.refusal(&revoke).await.contains(&doubt)).await;
    // And if only the thief answers, the command's own folder can.
    first.stop().await;
    second.stop().await;
    stolen.stop().await;
    stolen.start();
    recover_alone(&stolen).await;
    until(async || first.refusal(REVOKE).await.contains(&doubt)).await;
    assert!(stolen.read("secrets/anchor.pem") == certificate, "the thief got a new one");
}

/// Starts the stolen server's anchor as a cluster of its own. Its data folder must hold no ledger.
async fn begin_alone(stolen: &mut Server, id: u32) {
    for name in ["anchors", "cluster-id", "membership.json"] {
        fs::remove_file(stolen.path("/etc/draftmesh/secrets").join(name)).ok();
    }
    let alone = format!("anchor --id {id} --no-standby --anchors {id}={}", stolen.address());
    stolen.anchor = stolen.command(&alone).spawn().ok();
    until(async || stolen.metric("draftmesh_serving").await == 1.0).await;
}

/// Starts a stopped server as a cluster of its own, with its own key and nothing else of its data.
async fn begin_alone_with_its_key(stolen: &mut Server, id: u32) {
    let (data, old, key) = (stolen.path("/var/lib/draftmesh"), stolen.path("/old"), "server.pem");
    fs::rename(&data, &old).unwrap();
    fs::create_dir(&data).unwrap();
    fs::rename(old.join(key), data.join(key)).unwrap();
    begin_alone(stolen, id).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_that_reaches_only_a_thief_who_lists_no_other_anchor_fails() {
    let mut servers = cluster("--stand-in").await;
    join_all(servers.iter_mut().map(Server::stop)).await;
    let [first, _, stolen] = &mut servers;
    let certificate = stolen.read("secrets/anchor.pem");
    begin_alone_with_its_key(stolen, 2).await;

    let refusal = first.refusal(REVOKE).await;
    assert!(refusal.contains(&format!("do not list {}", first.address())), "{refusal}");
    assert!(stolen.read("secrets/anchor.pem") == certificate, "the thief got a new one");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thief_who_orders_the_removal_of_every_other_anchor_gets_no_certificates() {
    let [first, mut second, mut stolen] = cluster("--stand-in").await;
    let certificate = stolen.read("secrets/anchor.pem");
    stolen.run("anchors remove 1").await;
    second.stop().await;
    // The last order is refused, but it is recorded.
    until(async || {
        stolen.try_run("anchors remove 0").await;
        first.secrets().survivors().is_some_and(|survivors| survivors.len() == 1)
    })
    .await;
    stolen.stop().await;
    until(async || first.metric("draftmesh_serving").await == 0.0).await;
    begin_alone_with_its_key(&mut stolen, 2).await;

    let output = first.try_run(REVOKE).await;
    assert!(stolen.read("secrets/anchor.pem") == certificate, "the thief got one: {output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("only 1 of the 3"), "{output:?}");
}

/// A pilot's `files` are copied along with its secrets. It grows, is stolen, and begins a cluster of its
/// own. The revocation is then run from the copy.
async fn assert_a_pilots_copy_refuses_its_thief(files: &[&str]) {
    let [mut stolen, mut others @ ..] = [(); 3].map(|()| Server::bare());
    stolen.invite(&format!("init {} --stand-in --no-standby", stolen.name), &mut []).await;
    let (safe, key) = (stolen.copy_of_secrets(), stolen.secrets().authority_path());
    for file in files {
        fs::create_dir_all(safe.path(file).parent().unwrap()).unwrap();
        fs::copy(stolen.path(file), safe.path(file)).unwrap();
    }
    for other in others.chunks_mut(1) {
        stolen.invite(&format!("invite {}", other[0].name), other).await;
    }
    stolen.stop().await;
    let certificate = stolen.read("secrets/anchor.pem");
    begin_alone_with_its_key(&mut stolen, 0).await;

    let (key, address) = (key.display(), stolen.address());
    let output = safe.try_run(&format!("{REVOKE} --authority-key {key} --anchors {address}")).await;
    assert!(stolen.read("secrets/anchor.pem") == certificate, "the thief got one: {output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("may have grown"), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_a_pilots_folder_sends_no_certificates_to_the_thief_of_that_server() {
    assert_a_pilots_copy_refuses_its_thief(&[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_with_the_pilots_own_key_sends_no_certificates_to_its_thief_either() {
    assert_a_pilots_copy_refuses_its_thief(&["/var/lib/draftmesh/server.pem"]).await;
}

/// Returns an address at which the command expects one of the operator's servers, and reaches `stolen`.
async fn intercepted_by(stolen: &Server) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, thief) = (listener.local_addr().unwrap().to_string(), stolen.address());
    tokio::spawn(async move {
        while let Ok((mut command, _)) = listener.accept().await {
            let mut thief = TcpStream::connect(&thief).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut command, &mut thief).await });
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thief_who_answers_in_the_place_of_a_recipient_gets_no_certificates() {
    let [first, second, mut stolen] = cluster("--stand-in").await;
    let certificate = stolen.read("secrets/anchor.pem");
    stolen.stop().await;
    first.run("anchors remove 2").await;
    // The thief takes the recipient's number too, and begins a ledger of its own with it.
    fs::remove_dir_all(stolen.path("/var/lib/draftmesh")).unwrap();
    begin_alone(&mut stolen, 1).await;

    let revoke = revoke_for(&[&first, &second]).await;
    let output =
        first.try_run(&revoke.replace(&second.address(), &intercepted_by(&stolen).await)).await;
    assert!(stolen.read("secrets/anchor.pem") == certificate, "the thief got a new one");
    assert!(String::from_utf8_lossy(&output.stderr).contains("has not proved"), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thief_who_passes_on_a_recipients_own_answers_gets_no_certificates() {
    let [first, mut second, mut stolen] = cluster("--stand-in").await;
    let certificate = stolen.read("secrets/anchor.pem");
    stolen.stop().await;
    first.run("anchors remove 2").await;
    until(async || first.secrets().pins().unwrap().servers.contains_key(&second.address())).await;

    // The thief has all that is public of the second server, and then takes its address.
    let identity = stolen.secrets().identity(Role::Anchor).unwrap();
    secrets::load_server_key(&stolen.path("/var/lib/draftmesh"), &identity).unwrap();
    let links = Links::new(Arc::new(Tcp), identity);
    let link = links.dial(&second.address(), Purpose::Maintenance).await.unwrap();
    let (mut requests, mut replies) = link.split::<Request, Reply>();
    requests.send(&Request::Inspect).await.unwrap();
    let answer = replies.recv().await.unwrap();
    second.stop().await;
    let mut incoming = links.listen(&second.address()).await.unwrap();
    let posing = async {
        let mut sessions = JoinSet::new();
        loop {
            tokio::select! {
                (purpose, link) = incoming.next() => if purpose == Purpose::Maintenance {
                    sessions.spawn(pose(link, answer.clone()));
                },
                Some(ended) = sessions.join_next() => ended.unwrap(),
            }
        }
    };
    let revoking = async {
        for revoke in [REVOKE.to_owned(), revoke_for(&[&first, &second]).await] {
            let refusal = first.refusal(&revoke).await;
            assert!(refusal.contains("has not proved"), "{refusal}");
        }
    };
    tokio::select! {
        () = revoking => assert!(first.read("secrets/anchor.pem") == certificate),
        () = posing => {}
    }
}

/// Answers every request with another anchor's description of itself.
pub(crate) async fn pose(link: Link, answer: Reply) {
    let (mut replies, mut requests) = link.split::<Reply, Request>();
    while let Ok(request) = requests.recv().await {
        assert!(!matches!(request, Request::InstallCertificates { .. }), "the thief got a new one");
        replies.send(&answer).await.ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_has_met_no_server_revokes_only_once_it_is_given_their_fingerprints() {
    let [first, second, third] = cluster("--stand-in").await;
    let safe = first.copy_of_secrets();
    fs::remove_file(safe.path("/etc/draftmesh/secrets/servers.json")).ok();
    let key = format!("--authority-key {}", first.secrets().authority_path().display());

    let refusal = safe.refusal(&format!("{REVOKE} {key}")).await;
    assert!(refusal.contains("draftmesh secrets fingerprint"), "{refusal}");
    safe.run(&format!("{} {key}", revoke_for(&[&first, &second, &third]).await)).await;
    until(async || safe.try_run(&format!("{REVOKE} {key}")).await.status.success()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn certificates_can_be_revoked_without_sending_the_new_ones_over_the_network() {
    let [first, second, mut stolen] = cluster("--stand-in").await;
    stolen.stop().await;
    first.run("anchors remove 2").await;

    first.run(&revoke_for(&[&first]).await).await;
    assert!(second.read("secrets/anchor.pem") == stolen.read("secrets/anchor.pem"));
    for name in ["secrets/gateway.pem", "secrets/anchor.pem", "secrets/authority.pem"] {
        fs::write(second.path("/etc/draftmesh").join(name), first.read(name)).unwrap();
    }
    for server in [&first, &second] {
        until(async || !stolen.is_accepted_by(server).await).await;
    }
    let key = first.run("secrets add DIR api-key afterwards").await;
    until(async || second.answers(&key).await == 200).await;
}
