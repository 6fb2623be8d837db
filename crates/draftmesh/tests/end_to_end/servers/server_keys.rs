//! A revocation, when a thief has a server's own key or has been taken for a server.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use link::{Links, Purpose, SERVER_NAME, Tcp};
use protocol::maintenance::{Reply, Request};
use secrets::{Role, ServerFingerprint};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use super::rig::{Server, cluster, until};
use super::stolen::{REVOKE, join_as, pose, revoke_for};

/// A machine that has a copy of a server's secrets folder, and of its own key.
fn image_of(server: &Server) -> Server {
    let (image, key) = (server.copy_of_secrets(), "/var/lib/draftmesh/server.pem");
    fs::create_dir_all(image.path("/var/lib/draftmesh")).unwrap();
    fs::copy(server.path(key), image.path(key)).unwrap();
    image
}

fn links_of(server: &Server) -> Links {
    let identity = server.secrets().identity(Role::Anchor).unwrap();
    secrets::load_server_key(&server.path("/var/lib/draftmesh"), &identity).unwrap();
    Links::new(Arc::new(Tcp), identity)
}

async fn description_of(server: &Server) -> Reply {
    let link = links_of(server).dial(&server.address(), Purpose::Maintenance).await.unwrap();
    let (mut requests, mut replies) = link.split::<Request, Reply>();
    requests.send(&Request::Inspect).await.unwrap();
    replies.recv().await.unwrap()
}

/// Runs `command`, while `thief` gives this `answer` at `address`. Panics if it is sent certificates.
async fn while_posing<T>(
    (thief, address, answer): (&Server, &String, Reply),
    command: impl Future<Output = T>,
) -> T {
    let mut incoming = links_of(thief).listen(address).await.unwrap();
    let (mut sessions, mut command) = (JoinSet::new(), std::pin::pin!(command));
    loop {
        tokio::select! {
            biased;
            Some(ended) = sessions.join_next() => ended.unwrap(),
            (purpose, link) = incoming.next() => if purpose == Purpose::Maintenance {
                sessions.spawn(pose(link, answer.clone()));
            },
            outcome = &mut command => return outcome,
        }
    }
}

/// Repeats a revocation that names no recipients, until it succeeds or is refused with this `doubt`.
async fn revoke_unless(server: &Server, doubt: &str) {
    until(async || {
        let output = server.try_run(REVOKE).await;
        output.status.success() || String::from_utf8_lossy(&output.stderr).contains(doubt)
    })
    .await;
}

/// Returns an address that leads to `server`, except for connections that ask for its own key.
async fn diverting_to(thief: &Server, server: &Server) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (thief, server) = (thief.address(), server.address());
    tokio::spawn(async move {
        while let Ok((mut command, _)) = listener.accept().await {
            let mut hello = [0; 4096];
            command.peek(&mut hello).await.unwrap();
            let asks = String::from_utf8_lossy(&hello).contains(SERVER_NAME);
            let mut other = TcpStream::connect(if asks { &thief } else { &server }).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut command, &mut other).await });
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread")]
async fn an_image_whose_certificate_was_revoked_gets_none_at_the_next_revocation() {
    let [first, second, third] = cluster("--stand-in").await;
    let (thief, revoke) = (image_of(&second), revoke_for(&[&first, &second, &third]).await);
    first.run(&revoke).await;
    until(async || !thief.is_accepted_by(&second).await).await;

    let revoke = revoke.replace(&second.address(), &diverting_to(&thief, &second).await);
    let posing = (&thief, &thief.address(), description_of(&second).await);
    let refusal = while_posing(posing, first.refusal(&revoke)).await;
    assert!(refusal.contains("has not proved"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_disk_of_a_server_that_was_replaced_under_its_name_gets_no_certificates() {
    let [first, second, mut third] = cluster("--stand-in").await;
    let address = third.address();
    until(async || first.secrets().pins().unwrap().servers.len() == 3).await;
    let (thief, safe) = (image_of(&third), first.copy_of_secrets());
    let answer = description_of(&third).await;
    third.stop().await;
    fs::remove_dir_all(third.path("/var/lib/draftmesh")).unwrap();
    third.start();
    until(async || first.secrets().pins().unwrap().changed.contains(&address)).await;

    // The thief takes the address. The copy in the safe has not heard of the replacement.
    third.stop().await;
    let revoke = format!("{REVOKE} --authority-key {}", first.secrets().authority_path().display());
    let doubt = format!("more than one server has been at {address}");
    let revoking = async {
        for server in [&first, &safe] {
            until(async || server.refusal(&revoke).await.contains(&doubt)).await;
        }
    };
    while_posing((&thief, &address, answer), revoking).await;

    third.start();
    let named = revoke_for(&[&first, &second, &third]).await;
    until(async || first.try_run(&named).await.status.success()).await;
    until(async || first.try_run(REVOKE).await.status.success()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thief_who_joined_before_the_removal_gets_no_certificates_though_none_are_named() {
    let [first, _second, mut stolen] = cluster("--stand-in").await;
    let certificate = stolen.read("secrets/anchor.pem");
    let mut thief = stolen.copy_of_secrets();
    fs::write(thief.path("/etc/draftmesh/draftmesh.toml"), stolen.read("draftmesh.toml")).unwrap();
    let models = "/var/lib/draftmesh-models";
    fs::create_dir_all(thief.path("/var/lib")).unwrap();
    std::os::unix::fs::symlink(stolen.path(models), thief.path(models)).unwrap();
    thief.start();
    thief.stop().await;
    join_as(&mut thief, 7, &first).await;
    until(async || thief.metric("draftmesh_serving").await == 1.0).await;
    stolen.stop().await;
    first.run("anchors remove 2").await;

    let doubt = format!("does not know which server is at {}", thief.address());
    revoke_unless(&first, &doubt).await;
    assert!(thief.read("secrets/anchor.pem") == certificate, "the thief got a new one");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thief_who_is_met_in_a_servers_place_gets_no_certificates_though_none_are_named() {
    let [first, second, mut third] = cluster("--stand-in").await;
    let (thief, mut answer) = (second.copy_of_secrets(), description_of(&third).await);
    let identity = thief.secrets().identity(Role::Anchor).unwrap();
    secrets::load_server_key(&thief.path("/var/lib/draftmesh"), &identity).unwrap();
    answer.as_mut().unwrap().as_mut().unwrap().server_certificate = identity.server_certificate();
    third.stop().await;

    let posing = async {
        // The folders of an earlier release have no record of the servers.
        for server in [&first, &second] {
            fs::remove_file(server.path("/etc/draftmesh/secrets/servers.json")).ok();
        }
        // Each attempt gives the anchors more time to meet the thief.
        for _ in 0..5 {
            until(async || first.refusal(REVOKE).await.contains("secrets fingerprint")).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    while_posing((&thief, &third.address(), answer), posing).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thief_who_takes_an_invited_servers_address_before_it_starts_gets_no_certificates() {
    let [first, second, _third] = cluster("--stand-in").await;
    let (mut thief, invited) = (second.copy_of_secrets(), Server::bare());
    let certificate = thief.read("secrets/anchor.pem");
    let (_invite, join) = first.begin(&format!("invite {}", invited.name)).await;
    invited.run(&format!("{join} --root {}", invited.root.path().display())).await;

    thief.name = invited.name.clone();
    fs::write(thief.path("/etc/draftmesh/draftmesh.toml"), invited.read("draftmesh.toml")).unwrap();
    let models = "/var/lib/draftmesh-models";
    fs::create_dir_all(thief.path("/var/lib")).unwrap();
    std::os::unix::fs::symlink(second.path(models), thief.path(models)).unwrap();
    thief.start();
    until(async || thief.metric("draftmesh_serving").await == 1.0).await;

    let doubt = format!("more than one server has been at {}", thief.address());
    revoke_unless(&first, &doubt).await;
    assert!(thief.read("secrets/anchor.pem") == certificate, "the thief got a new one");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_founder_can_revoke_and_so_can_every_recipient_of_a_revocation() {
    let [mut first, second, third] = cluster("--stand-in").await;
    let revoke = format!("{REVOKE} --authority-key {}", first.secrets().authority_path().display());
    until(async || third.try_run(&revoke).await.status.success()).await;

    let mut fourth = [Server::bare()];
    first.invite(&format!("invite {}", fourth[0].name), &mut fourth).await;
    for server in [&fourth[0], &second] {
        until(async || server.try_run(&revoke).await.status.success()).await;
    }
}

#[tokio::test]
async fn a_thief_who_breaks_off_a_join_does_not_have_the_key_of_the_server_that_joins_next() {
    let [first, invited, thief] = [(); 3].map(|()| Server::bare());
    let (_init, join) =
        first.begin(&format!("init {} {} --stand-in", first.name, invited.name)).await;
    let join_at = |server: &Server| format!("{join} --root {}", server.root.path().display());
    // This stops `join` after it has saved the key.
    fs::create_dir_all(thief.path("/etc/draftmesh/draftmesh.toml")).unwrap();
    thief.refusal(&join_at(&thief)).await;
    until(async || invited.try_run(&join_at(&invited)).await.status.success()).await;

    let [stolen, own] = [&thief, &invited]
        .map(|server| ServerFingerprint::read(&server.path("/var/lib/draftmesh")).unwrap());
    assert_ne!(stolen, own, "the thief has the server's key");
    for server in [&first, &invited] {
        assert_eq!(server.secrets().pins().unwrap().servers[&invited.address()], own);
    }
}

#[tokio::test]
async fn an_inviter_cannot_choose_the_folder_in_which_join_writes_the_key() {
    let (mut pilot, invited) = (Server::bare(), Server::bare());
    pilot.invite(&format!("init {} --stand-in --no-standby", pilot.name), &mut []).await;
    let settings = pilot.read("draftmesh.toml").replace("/var/lib/draftmesh\"", "/etc/other\"");
    assert!(settings.contains("data = \"/etc/other\""));
    fs::write(pilot.path("/etc/draftmesh/draftmesh.toml"), settings).unwrap();
    let (_invite, join) = pilot.begin(&format!("invite {}", invited.name)).await;
    invited.run(&format!("{join} --root {}", invited.root.path().display())).await;
    assert!(!invited.path("/etc/other").exists(), "it wrote where the inviter chose");
}
