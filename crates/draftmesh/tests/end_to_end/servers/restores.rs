//! `draftmesh restore`, when something of the old cluster is left.

use std::fs;

use tempfile::TempDir;

use super::restored_pilots::{grow, serving};
use super::rig::{Server, cluster, copy, pilot, signal, until};
use super::setting_up::{SettingUp, listed_keys};
use super::stolen::revoke_for;

/// A backup that is kept off the servers.
pub(crate) struct Safe(TempDir);

impl Safe {
    pub(crate) async fn of(server: &Server) -> Self {
        let folder = tempfile::tempdir().unwrap();
        server.run(&format!("backup {}/backup", folder.path().display())).await;
        Self(folder)
    }

    pub(crate) fn file(&self) -> String {
        format!("{}/backup", self.0.path().display())
    }

    pub(crate) fn restore(&self, server: &Server, flags: &str) -> SettingUp {
        self.begin_restoring(server, &format!("{flags} --stand-in"))
    }

    fn begin_restoring(&self, server: &Server, flags: &str) -> SettingUp {
        let (folder, name) = (self.0.path().display(), &server.name);
        SettingUp::begin(server, &format!("restore {folder}/backup {name} {flags} --yes"))
    }

    pub(crate) async fn restore_as_pilot(&self, server: &mut Server) -> String {
        self.restore_as_pilot_with(server, "--stand-in").await
    }

    /// `model` is the flag that gives the model.
    pub(crate) async fn restore_as_pilot_with(&self, server: &mut Server, model: &str) -> String {
        let mut restoring = self.begin_restoring(server, &format!("--no-standby {model}"));
        if restoring.line_with("Waiting for").await.is_some() {
            server.start();
        }
        restoring.outcome().await.unwrap()
    }
}

/// Has all but the first of `machines` join, and starts them all.
pub(crate) async fn complete(mut command: SettingUp, machines: &mut [Server]) -> String {
    for other in &mut machines[1..] {
        let Some(join) = command.next_join().await else { panic!("{:?}", command.outcome().await) };
        other.join(&join).await.unwrap();
    }
    machines[0].restart().await;
    command.outcome().await.unwrap()
}

pub(crate) fn other_two(servers: &[Server]) -> String {
    format!("{} {}", servers[1].name, servers[2].name)
}

#[tokio::test]
async fn the_backups_revocation_and_privacy_hold_against_an_older_folder() {
    let (mut server, image) = (pilot().await, tempfile::tempdir().unwrap());
    let thief = server.copy_of_secrets();
    server.while_paused(|| copy(&["etc"], server.root.path(), image.path()));
    server.run(&revoke_for(&[&server]).await).await;
    server.add_setting("anchor", "privacy = \"private\"");
    let safe = Safe::of(&server).await;

    server.erase().await;
    copy(&["etc"], image.path(), server.root.path());
    let said = safe.restore_as_pilot(&mut server).await;
    assert!(!thief.is_accepted_by(&server).await);
    assert!(server.read("draftmesh.toml").contains("privacy = \"private\""));
    assert!(said.contains("draftmesh.toml, which differs"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn what_only_a_witness_knows_is_kept_and_listed_and_can_be_revoked() {
    let mut machines = [(); 4].map(|()| Server::bare());
    let others = format!("{} --witness {}", other_two(&machines), machines[3].name);
    let init = format!("init {} {others} --stand-in", machines[0].name);
    complete(SettingUp::begin(&machines[0], &init), &mut machines).await;
    let add = async |name| machines[0].run(&format!("secrets add DIR api-key {name}")).await;
    let (leaked, _) = (add("leaked").await, add("renewed").await);
    let safe = Safe::of(&machines[0]).await;
    for name in ["leaked", "renewed"] {
        machines[0].run(&format!("secrets revoke DIR {name}")).await;
    }
    let (renewed, later) = (add("renewed").await, add("later").await);
    until(async || machines[3].secrets().export().unwrap().keys.knows(&later)).await;
    machines[3].add_setting("anchor", "privacy = \"private\"");

    machines[3].lose_data().await;
    for server in &mut machines[..3] {
        server.erase().await;
    }
    let restoring = safe.restore(&machines[0], &format!("{others} --revoke renewed"));
    assert_eq!(listed_keys(&complete(restoring, &mut machines).await), ["later"]);
    for (key, works) in [(leaked, false), (renewed, false), (later, true)] {
        assert_eq!(machines[0].accepts(&key).await, works);
    }
    assert!(machines[3].read("draftmesh.toml").contains("privacy = \"private\""));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pilots_backup_is_not_restored_beside_the_servers_that_joined_later() {
    let mut first = pilot().await;
    let safe = Safe::of(&first).await;
    let (_image, others) = grow(&mut first).await;
    first.lose_data().await;
    let refusal = safe.restore(&first, "--no-standby").refusal().await;
    assert!(refusal.contains("still has the ledger"), "{refusal}");

    first.erase().await;
    let refusal = safe.restore(&first, &others[0].name).refusal().await;
    assert!(refusal.contains("still has the ledger"), "{refusal}");
    let refusal = safe.restore(&first, "--no-standby").refusal().await;
    assert!(
        refusal.contains("is calling this server") && !first.path("/etc").exists(),
        "{refusal}"
    );
}

/// No message can pass between the two clusters, so the live one looks like one that is lost.
#[tokio::test(flavor = "multi_thread")]
async fn a_restore_beside_a_live_cluster_that_it_cannot_find_revives_no_key_unasked_and_harms_nothing()
 {
    let (mut first, mut new) = (pilot().await, Server::bare());
    let [leaked, kept] = [
        first.run("secrets add DIR api-key leaked").await,
        first.run("secrets add DIR api-key kept").await,
    ];
    let safe = Safe::of(&first).await;
    first.run("secrets revoke DIR leaked").await;
    let (_image, others) = grow(&mut first).await;
    first.erase().await;
    until(async || serving(&others[0]).await == Some(2)).await;
    others[0].run("anchors remove 0").await;

    let (folder, root) = (safe.0.path().display(), new.root.path().display());
    let restore = format!("restore {folder}/backup {} --no-standby --stand-in --yes", new.name);
    assert!(new.refusal_unanswered(&format!("{restore} --root {root}")).await.contains("--keep"));
    new.invite(&format!("{restore} --keep operator"), &mut []).await;
    assert!(new.secrets().export().unwrap().keys.find(&leaked).is_none());
    assert!(!others[0].accepts(&leaked).await);
    assert!(others[0].accepts(&kept).await);
    assert_ne!(new.secrets().cluster().unwrap(), others[0].secrets().cluster().unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_is_not_restored_beside_a_live_cluster_to_which_only_the_patrons_name_leads() {
    let (mut first, mut later) = (Server::bare(), [Server::bare(), Server::bare()]);
    let init = format!("init {} --stand-in --no-standby --host {}", first.name, later[0].name);
    first.invite(&init, &mut []).await;
    let safe = Safe::of(&first).await;
    for server in &mut later {
        first.invite(&format!("invite {}", server.name), std::slice::from_mut(server)).await;
    }
    first.erase().await;
    let refusal = safe.restore(&Server::bare(), "--no-standby").refusal().await;
    assert!(refusal.contains("still has the ledger"), "{refusal}");
}

#[tokio::test]
async fn no_secrets_folder_is_restored_on_a_server_that_unlisted_anchors_are_calling() {
    let mut first = pilot().await;
    let safe = Safe::of(&first).await;
    let (_image, mut others) = grow(&mut first).await;
    first.erase().await;
    let restore = format!("restore {}/backup --secrets DIR --yes", safe.0.path().display());
    let refusal = first.refusal(&restore).await;
    assert!(refusal.contains("is calling this server") && !first.secrets().exists(), "{refusal}");
    for other in &mut others {
        other.stop().await;
    }
    first.run(&restore).await;
}

#[tokio::test]
async fn an_anchor_that_refuses_the_backups_certificate_or_is_paused_counts_as_alive() {
    let (alive, new) = (pilot().await, Server::bare());
    let (before, thief) = (Safe::of(&alive).await, alive.copy_of_secrets());
    alive.run(&revoke_for(&[&alive]).await).await;
    until(async || !thief.is_accepted_by(&alive).await).await;
    let refusal = before.restore(&new, "--no-standby").refusal().await;
    assert!(refusal.contains("something is running at"), "{refusal}");

    let after = Safe::of(&alive).await;
    signal(alive.anchor.as_ref().unwrap(), nix::sys::signal::Signal::SIGSTOP);
    let refusal = after.restore(&new, "--no-standby").refusal().await;
    assert!(refusal.contains("something is running at") && !new.path("/etc").exists(), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_restore_can_be_repeated_with_other_servers() {
    let mut servers = [pilot().await, Server::bare(), Server::bare()];
    let safe = Safe::of(&servers[0]).await;
    servers[0].erase().await;
    let mut mistaken = safe.restore(&servers[0], "--no-standby");
    mistaken.line_with("Waiting for").await.unwrap();
    mistaken.kill().await;
    // This time its anchor starts, and makes its files.
    let mut mistaken = safe.restore(&servers[0], &Server::bare().name);
    mistaken.line_with("Waiting for").await.unwrap();
    servers[0].start();
    until(async || servers[0].is_accepted_by(&servers[0]).await).await;
    mistaken.kill().await;

    complete(safe.restore(&servers[0], &other_two(&servers)), &mut servers).await;
    until(async || serving(&servers[0]).await == Some(3)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_was_never_finished_does_not_undo_a_pilots_growth() {
    let mut first = pilot().await;
    let safe = Safe::of(&first).await;
    first.erase().await;
    let mut unfinished = safe.restore(&first, "--no-standby");
    unfinished.line_with("Waiting for").await.unwrap();
    unfinished.kill().await;
    first.start();
    let _grown = grow(&mut first).await;
    let refusal = safe.restore(&first, "--no-standby").refusal().await;
    assert!(refusal.contains("may hold a ledger"), "{refusal}");
    assert_eq!(first.secrets().anchors().len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_server_that_still_has_its_ledger_does_not_join_a_restore() {
    let mut servers = cluster("--stand-in").await;
    let safe = Safe::of(&servers[0]).await;
    servers[0].erase().await;
    servers[1].stop().await;
    servers[2].erase().await;
    let mut restoring = safe.restore(&servers[0], &other_two(&servers));
    let join = restoring.next_join().await.unwrap();
    let refusal = servers[1].join(&join).await.unwrap_err();
    assert!(refusal.contains("anchors recover"), "{refusal}");

    servers[1].lose_data().await;
    servers[1].join(&join).await.unwrap();
    servers.swap(1, 2);
    complete(restoring, &mut servers[..2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_is_invited_after_a_restore_does_not_lose_its_later_revocation() {
    let [mut first, mut survivor, mut third] = cluster("--stand-in").await;
    first.run("secrets add DIR api-key leaked").await;
    let safe = Safe::of(&first).await;
    first.run("secrets revoke DIR leaked").await;
    until(async || survivor.secrets().export().unwrap().revocations().revision() > 0).await;
    survivor.lose_data().await;
    first.erase().await;
    third.erase().await;
    safe.restore_as_pilot(&mut first).await;

    let mut inviting = SettingUp::begin(&first, &format!("invite {}", survivor.name));
    let join = inviting.next_join().await.unwrap();
    let refusal = survivor.join(&join).await.unwrap_err();
    assert!(refusal.contains("has them as revoked: leaked"), "{refusal}");
    first.run("secrets revoke DIR leaked").await;
    survivor.join(&join).await.unwrap();
    inviting.outcome().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn every_restored_server_gets_the_files_that_the_settings_name() {
    let mut servers = [pilot().await, Server::bare(), Server::bare()];
    servers[0].add_setting("gateway", "language = [\"/etc/draftmesh/fr.json\"]");
    fs::write(servers[0].path("/etc/draftmesh/fr.json"), "{}").unwrap();
    let safe = Safe::of(&servers[0]).await;
    servers[0].erase().await;
    complete(safe.restore(&servers[0], &other_two(&servers)), &mut servers).await;
    assert_eq!(servers.each_ref().map(|server| server.read("fr.json")), ["{}"; 3]);
}

#[tokio::test]
async fn settings_in_utf_16_are_backed_up_and_restored() {
    let mut server = pilot().await;
    server.add_setting("anchor", "max-peers = 77");
    let marked = format!("\u{feff}{}", server.read("draftmesh.toml"));
    let bytes = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
    fs::write(server.path("/etc/draftmesh/draftmesh.toml"), bytes).unwrap();
    let safe = Safe::of(&server).await;
    server.erase().await;
    safe.restore_as_pilot(&mut server).await;
    assert!(server.read("draftmesh.toml").contains("max-peers = 77"));
}

/// A shell empties a file before the command that is to fill it has even started.
#[test]
fn in_a_container_the_backup_command_writes_its_own_file() {
    let guide = include_str!("../../../../../docs/containers.md");
    assert!(guide.contains("`docker compose run --rm draftmesh backup FILE`"));
    assert!(include_str!("../../../../../deploy/container/compose.yml").contains("- .:/here\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_surviving_server_keeps_the_operator_key_that_has_replaced_the_backups() {
    let mut servers = cluster("--stand-in").await;
    let safe = Safe::of(&servers[0]).await;
    let key = servers[1].run("secrets add DIR operator-key ann").await;
    fs::write(servers[1].path("/etc/draftmesh/operator-key"), &key).unwrap();
    servers[1].run("secrets revoke DIR operator").await;
    let revoked = servers[0].read("operator-key");
    until(async || servers[1].secrets().export().unwrap().keys.find(&revoked).is_none()).await;
    futures::future::join_all(servers.iter_mut().map(Server::lose_data)).await;
    servers[0].erase().await;
    let said = complete(safe.restore(&servers[0], &other_two(&servers)), &mut servers).await;
    assert_eq!(servers[1].read("operator-key"), key);
    assert!(said.contains("operator-key is revoked"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn unlisted_anchors_are_noticed_beside_an_empty_one_and_after_a_revocation() {
    let mut first = pilot().await;
    let safe = Safe::of(&first).await;
    let (_image, others) = grow(&mut first).await;
    let mut stranger = Server::bare();
    let mut replacement = Server::bare();
    replacement.name.clone_from(&first.name);

    // The old cluster calls only the second server of this restore, as does the first server's new anchor.
    first.stop().await;
    let mut restoring = safe.restore(&stranger, &first.name);
    let join = restoring.next_join().await.unwrap();
    stranger.start();
    until(async || stranger.is_accepted_by(&stranger).await).await;
    let refusal = replacement.join(&join).await.expect_err("it joined a second cluster");
    assert!(refusal.contains("is calling this server"), "{refusal}");
    restoring.kill().await;
    let refusal = safe.restore(&replacement, &stranger.name).refusal().await;
    assert!(refusal.contains("is calling this server"), "{refusal}");
    stranger.stop().await;

    first.start();
    until(async || serving(&first).await == Some(3)).await;
    first.run(&revoke_for(&[&first, &others[0], &others[1]]).await).await;
    first.stop().await;
    let refusal = safe.restore(&replacement, "--no-standby").refusal().await;
    assert!(refusal.contains("has revoked these certificates"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_anchor_that_starts_while_a_restore_listens_is_not_taken_for_the_old_cluster() {
    let (mut first, second) = (pilot().await, Server::bare());
    let safe = Safe::of(&first).await;
    first.erase().await;
    let mut abandoned = safe.restore(&first, &second.name);
    abandoned.next_join().await.unwrap();
    abandoned.kill().await;
    let mut restoring = safe.restore(&second, &first.name);
    let calling = async {
        until(async || tokio::net::TcpStream::connect(second.address()).await.is_ok()).await;
        first.start();
        std::future::pending().await
    };
    let join = tokio::select! { join = restoring.next_join() => join, never = calling => never };
    assert!(join.is_some(), "{:?}", restoring.outcome().await);
}
