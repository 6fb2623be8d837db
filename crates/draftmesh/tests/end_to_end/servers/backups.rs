//! `draftmesh backup` and `restore`, after the loss of a pilot or of all three servers.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::json;
use tempfile::TempDir;
use tokio::time::sleep;

use super::rig::{Server, cluster, pilot, signal, until};
use super::setting_up::{SettingUp, listed_keys};

const PROMPT: &str = "You are the assistant of Tallwater Library. We close at six.";
/// A PNG image's first bytes, in base64.
const LOGO: &str = "iVBORw0KGgo=";

/// A backup that is kept off the servers, and the secrets that were given out before it was made.
struct Saved {
    folder: TempDir,
    operator: String,
    key: String,
    revoked: String,
    token: String,
}

impl Saved {
    async fn from(server: &Server) -> Self {
        let operator = server.read("operator-key");
        let page = json!({"name": {"": "Ask Tallwater"}, "system_prompt": PROMPT, "logo": LOGO});
        assert_eq!(server.http("PUT /operator/page", &operator, &page.to_string()).await.0, 204);
        let key = server.run("secrets add DIR api-key catalogue").await;
        let revoked = server.run("secrets add DIR api-key leaked").await;
        let token = server.run("secrets add DIR join-token east").await;
        server.run("secrets revoke DIR leaked").await;
        let saved = Self { folder: tempfile::tempdir().unwrap(), operator, key, revoked, token };
        server.run(&format!("backup {}", saved.file())).await;
        saved
    }

    fn file(&self) -> String {
        self.folder.path().join("mesh.backup").display().to_string()
    }

    /// The command that restores it as a pilot on `server`, less `--root`.
    fn as_pilot(&self, server: &Server) -> String {
        format!("restore {} {} --no-standby --stand-in", self.file(), server.name)
    }

    /// Checks all that patrons, applications, terminals and the operator had before.
    async fn check(&self, server: &Server) {
        until(async || server.answers(&self.key).await == 200).await;
        assert_eq!(server.answers(&self.revoked).await, 401);
        let page = server.set_up("GET /operator/page", &self.operator, "").await;
        assert_eq!([&page["system_prompt"], &page["logo"]], [PROMPT, LOGO]);
        assert_eq!(page["name"][""], "Ask Tallwater");
        let _terminal = server.terminal(&self.token, "");
        until(async || server.metric("draftmesh_peers").await > 0.0).await;
    }
}

/// A new machine with the name of one that is lost.
pub(crate) async fn replacement(mut lost: Server) -> Server {
    lost.stop().await;
    let mut new = Server::bare();
    new.name = lost.name;
    new
}

fn rooted(command: String, server: &Server) -> String {
    format!("{command} --root {}", server.root.path().display())
}

async fn patrons_reply(server: &Server) -> serde_json::Value {
    let messages = [json!({"role": "user", "content": "My card number is 29001."})];
    let chat = json!({"model": "default", "messages": messages, "seed": 1, "max_tokens": 20});
    let patron = format!("patron-{:032x}", 7);
    let reply = server.set_up("POST /v1/chat/completions", &patron, &chat.to_string()).await;
    json!([reply["choices"], reply["usage"]["prompt_tokens"]])
}

#[tokio::test]
async fn a_restored_pilot_has_its_keys_settings_and_system_prompt_and_the_backup_no_patrons_text() {
    let lost = pilot().await;
    let without_prompt = patrons_reply(&lost).await;
    let settings = lost.read("draftmesh.toml").replace("[anchor]\n", "[anchor]\nmax-peers = 77\n");
    let settings =
        settings.replace("[gateway]\n", "[gateway]\nlanguage = [\"/etc/draftmesh/fr.json\"]\n");
    fs::write(lost.path("/etc/draftmesh/draftmesh.toml"), settings).unwrap();
    fs::write(lost.path("/etc/draftmesh/fr.json"), "{}").unwrap();
    let saved = Saved::from(&lost).await;
    let before = patrons_reply(&lost).await;
    assert_ne!(before, without_prompt);
    assert!(!fs::read_to_string(saved.file()).unwrap().contains("card number"));
    assert_eq!(fs::metadata(saved.file()).unwrap().permissions().mode() & 0o777, 0o600);

    let mut new = replacement(lost).await;
    new.invite(&(saved.as_pilot(&new) + " --yes"), &mut []).await;
    saved.check(&new).await;
    assert_eq!(patrons_reply(&new).await, before);
    assert!(new.read("draftmesh.toml").contains("max-peers = 77"));
    new.run("status").await;
    new.run("secrets rotate DIR").await;
}

#[tokio::test]
async fn three_servers_are_restored_from_a_backup_of_any_of_them_but_not_while_one_is_left() {
    let [first, second, mut third] = cluster("--stand-in").await;
    let saved = Saved::from(&second).await;
    third.run("secrets revoke DIR terminals").await;
    let names = [&first, &second, &third].map(|server| &*server.name).join(" ");
    let restore = format!("restore {} {names} --stand-in --yes", saved.file());
    let (mut first, second) = (replacement(first).await, replacement(second).await);
    let refusal = first.refusal(&rooted(restore.clone(), &first)).await;
    assert!(refusal.contains("still has the ledger"), "{refusal}");

    // The third server loses only its data, so its secrets folder still has the later revocation.
    third.stop().await;
    fs::remove_dir_all(third.path("/var/lib/draftmesh")).unwrap();
    fs::remove_file(third.path("/etc/draftmesh/secrets/cluster-id")).unwrap();
    let mut others = [second, third];
    first.invite(&restore, &mut others).await;
    for server in others.iter().chain([&first]) {
        until(async || server.http("GET /health", "", "").await.1["anchors_serving"] == 3).await;
        assert_eq!(server.answers(&saved.key).await, 200);
    }
    saved.check(&others[0]).await;
    assert!(!first.run("secrets list DIR").await.contains("terminals"));
}

#[tokio::test]
async fn a_restore_names_its_age_and_its_keys_and_changes_nothing_until_the_operator_agrees() {
    let lost = pilot().await;
    let saved = Saved::from(&lost).await;
    let mut new = replacement(lost).await;
    let mut asking = new.command(&rooted(saved.as_pilot(&new), &new));
    let output = asking.stdin(Stdio::null()).output().await.unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(!output.status.success() && !new.path("/etc").exists());
    assert!(
        said.contains(" ago.") && said.contains("catalogue") && said.contains("east"),
        "{said}"
    );
    assert!(!said.contains("leaked"), "{said}");

    let mistyped = saved.as_pilot(&new) + " --yes --revoke catalog";
    assert!(new.refusal(&rooted(mistyped, &new)).await.contains("no key or token is named"));
    new.invite(&(saved.as_pilot(&new) + " --yes --revoke catalogue"), &mut []).await;
    until(async || new.answers(&saved.key).await == 401).await;
}

#[tokio::test]
async fn a_restore_leaves_a_ledger_alone_and_keeps_what_a_surviving_secrets_folder_knows() {
    let mut pilot = pilot().await;
    let saved = Saved::from(&pilot).await;
    pilot.run("secrets revoke DIR catalogue").await;
    let later = pilot.run("secrets add DIR api-key later").await;
    pilot.stop().await;
    let restore = saved.as_pilot(&pilot) + " --yes";
    let refusal = pilot.refusal(&rooted(restore.clone(), &pilot)).await;
    assert!(refusal.contains("may hold a ledger"), "{refusal}");

    fs::rename(pilot.path("/var/lib/draftmesh"), pilot.path("/var/lib/set-aside")).unwrap();
    fs::remove_file(pilot.path("/etc/draftmesh/draftmesh.toml")).unwrap();
    pilot.invite(&restore, &mut []).await;
    until(async || pilot.answers(&later).await == 200).await;
    assert_eq!(pilot.answers(&saved.key).await, 401);
}

#[tokio::test]
async fn a_restore_that_is_interrupted_can_be_repeated_and_undoes_no_later_change() {
    let lost = pilot().await;
    let saved = Saved::from(&lost).await;
    let mut new = replacement(lost).await;
    let restore = rooted(saved.as_pilot(&new) + " --yes", &new);
    for file in ["secrets", "secrets/keys.json", "secrets/authority.pem", "draftmesh.toml"] {
        let (mut run, file) =
            (new.command(&restore).spawn().unwrap(), Path::new("/etc/draftmesh").join(file));
        while !new.path(file.to_str().unwrap()).exists() {
            assert!(run.try_wait().unwrap().is_none(), "the restore has failed");
            tokio::task::yield_now().await;
        }
        run.kill().await.unwrap();
    }
    new.start();
    saved.check(&new).await;
    new.run("secrets revoke DIR catalogue").await;
    new.run(&restore).await;
    assert_eq!(new.answers(&saved.key).await, 401);
    assert!(new.refusal(&restore).await.contains("may hold a ledger"));
}

#[tokio::test]
async fn a_cut_or_foreign_file_is_neither_restored_nor_overwritten() {
    let (server, other) = (pilot().await, pilot().await);
    let (saved, new) = (Saved::from(&server).await, Server::bare());
    let (backup, whole) = (format!("backup {}", saved.file()), fs::read(saved.file()).unwrap());
    assert!(other.refusal(&backup).await.contains("a backup of another cluster"));
    server.run(&backup).await;
    for (bytes, reason) in
        [(&whole[..whole.len() / 2], "cut short"), (b"root:x:0", "not a file that")]
    {
        fs::write(saved.file(), bytes).unwrap();
        let refusal = new.refusal(&rooted(saved.as_pilot(&new) + " --yes", &new)).await;
        assert!(refusal.contains(reason) && !new.path("/etc").exists(), "{refusal}");
        assert!(server.refusal(&backup).await.contains("was not replaced"));
        assert_eq!(fs::read(saved.file()).unwrap(), bytes);
    }
}

#[tokio::test]
async fn a_server_that_lacks_what_a_backup_holds_does_not_replace_it() {
    let lost = pilot().await;
    let saved = Saved::from(&lost).await;
    lost.run("secrets revoke DIR catalogue").await;
    let later = saved.file() + ".later";
    lost.run(&format!("backup {later}")).await;
    let bytes = fs::read(&later).unwrap();

    let mut behind = replacement(lost).await;
    behind.invite(&(saved.as_pilot(&behind) + " --yes"), &mut []).await;
    let refusal = behind.refusal(&format!("backup {later}")).await;
    assert!(refusal.contains("that this server lacks"), "{refusal}");
    assert_eq!(fs::read(&later).unwrap(), bytes);
    behind.run("secrets revoke DIR catalogue").await;
    behind.run(&format!("backup {later}")).await;

    fs::remove_file(behind.secrets().authority_path()).unwrap();
    let refusal = behind.refusal(&format!("backup {later}")).await;
    assert!(refusal.contains("it has the authority's key"), "{refusal}");
}

#[tokio::test]
async fn a_backup_from_an_outage_says_so_and_can_be_restored_as_a_secrets_folder() {
    let mut pilot = pilot().await;
    let saved = Saved::from(&pilot).await;
    pilot.stop().await;
    fs::write(saved.file(), pilot.run("backup -").await + "\n").unwrap();
    let by_hand = Server::bare();
    let said = by_hand.run(&format!("restore {} --secrets DIR --yes", saved.file())).await;
    assert!(said.contains("was not serving then"), "{said}");
    let export = by_hand.secrets().export().unwrap();
    assert_eq!(export.page.system_prompt, PROMPT);
    assert!(export.keys.find(&saved.key).is_some() && export.keys.find(&saved.revoked).is_none());
    let in_use = pilot.refusal(&format!("restore {} --secrets DIR --yes", saved.file())).await;
    assert!(in_use.contains("name a new folder"), "{in_use}");
}

/// Revokes `catalogue` at `server`, and returns a machine whose running gateway has heard of that. It dials only `server`.
async fn gateway_that_saw_a_revocation(server: &Server) -> Server {
    let mut machine = server.copy_of_secrets();
    let (anchor, name) = (server.address(), &machine.name);
    let start = format!("gateway --secrets DIR --anchors {anchor} --listen {name}:8443");
    machine.gateway = machine.command(&start).spawn().ok();
    server.run("secrets revoke DIR catalogue").await;
    let revoked = || machine.secrets().gateway_keys().export.revocations().keys;
    until(async || revoked().iter().any(|it| it.name == "catalogue")).await;
    machine
}

#[tokio::test]
async fn a_restore_keeps_a_revocation_that_only_a_running_gateway_holds_and_does_not_list_that_key()
{
    let lost = pilot().await;
    let saved = Saved::from(&lost).await;
    let _gateway = gateway_that_saw_a_revocation(&lost).await;
    let (mut new, by_hand) = (replacement(lost).await, Server::bare());
    let said = by_hand.run(&format!("restore {} --secrets DIR --yes", saved.file())).await;
    let (revoked, working) = said.split_once("These will work").unwrap();
    assert!(revoked.contains("catalogue") && !working.contains("catalogue"), "{said}");
    assert!(by_hand.secrets().export().unwrap().keys.find(&saved.key).is_none());

    new.invite(&(saved.as_pilot(&new) + " --yes"), &mut []).await;
    let keys = new.run("secrets list DIR").await;
    assert!(keys.contains("east") && !keys.contains("catalogue"), "{keys}");
}

/// Restores a pilot while the one gateway that has seen `catalogue` revoked is stalled. Returns the pilot, that key
/// and the gateway's machine, once the gateway has resumed and `doctor` names the key.
async fn restore_that_misses_a_gateway() -> (Server, String, Server) {
    let lost = pilot().await;
    let saved = Saved::from(&lost).await;
    let machine = gateway_that_saw_a_revocation(&lost).await;
    let gateway = machine.gateway.as_ref().unwrap();
    signal(gateway, Signal::SIGSTOP);
    let mut new = replacement(lost).await;
    new.invite(&(saved.as_pilot(&new) + " --yes"), &mut []).await;
    signal(gateway, Signal::SIGCONT);
    let findings = async || String::from_utf8(new.try_run("doctor").await.stdout).unwrap();
    until(async || findings().await.contains("a gateway has seen them revoked: catalogue")).await;
    (new, saved.key, machine)
}

#[tokio::test]
async fn doctor_names_a_key_that_only_a_gateway_which_missed_the_restore_knows_to_be_revoked() {
    let (server, _, _gateway) = restore_that_misses_a_gateway().await;
    server.run("secrets revoke DIR catalogue").await;
    let findings = String::from_utf8(server.try_run("doctor").await.stdout).unwrap();
    assert!(!findings.contains("a gateway has seen them revoked"), "{findings}");
}

#[tokio::test]
#[should_panic(expected = "the revoked key still works")]
async fn a_restored_cluster_refuses_a_key_once_a_gateway_that_saw_its_revocation_has_returned() {
    let (server, key, _gateway) = restore_that_misses_a_gateway().await;
    assert_eq!(server.answers(&key).await, 401, "the revoked key still works");
}

#[tokio::test]
async fn a_restore_hears_a_gateway_that_dials_only_another_server() {
    let [first, second, third] = cluster("--stand-in").await;
    let saved = Saved::from(&first).await;
    let _gateway = gateway_that_saw_a_revocation(&third).await;
    let names = [&first, &second, &third].map(|server| &*server.name).join(" ");
    let mut first = replacement(first).await;
    let mut others = [replacement(second).await, replacement(third).await];
    first.invite(&format!("restore {} {names} --stand-in --yes", saved.file()), &mut others).await;
    let keys = first.run("secrets list DIR").await;
    assert!(keys.contains("east") && !keys.contains("catalogue"), "{keys}");
}

#[tokio::test]
async fn a_restore_hears_a_gateway_that_stalls_for_some_seconds() {
    const STALL: Duration = Duration::from_secs(4);
    let lost = pilot().await;
    let saved = Saved::from(&lost).await;
    let machine = gateway_that_saw_a_revocation(&lost).await;
    let (gateway, new) = (machine.gateway.as_ref().unwrap(), replacement(lost).await);
    signal(gateway, Signal::SIGSTOP);
    let mut restoring = SettingUp::begin(&new, &(saved.as_pilot(&new) + " --yes"));
    restoring.line_with("Listening for").await.unwrap();
    sleep(STALL).await;
    signal(gateway, Signal::SIGCONT);
    restoring.line_with("Waiting for").await.unwrap();
    assert_eq!(listed_keys(restoring.said()), [""; 0]);
}

#[tokio::test]
async fn a_key_works_after_a_restore_only_if_the_operator_has_said_so() {
    let lost = pilot().await;
    let saved = Saved::from(&lost).await;
    lost.run("secrets revoke DIR catalogue").await;
    let mut new = replacement(lost).await;
    let restore = saved.as_pilot(&new) + " --yes";
    let refusal = new.refusal_unanswered(&rooted(restore.clone(), &new)).await;
    assert!(refusal.contains("--keep") && !new.path("/etc").exists(), "{refusal}");

    new.invite(&format!("{restore} --keep operator,east"), &mut []).await;
    assert!(!new.accepts(&saved.key).await);
    let keys = new.run("secrets list DIR").await;
    assert!(keys.contains("east") && !keys.contains("terminals"), "{keys}");
    new.run("status").await;
}

#[tokio::test]
async fn a_backup_does_not_count_the_doctors_own_keys_as_revoked() {
    let pilot = pilot().await;
    pilot.try_run("doctor").await;
    until(async || pilot.secrets().export().unwrap().revocations().keys.revision() > 0).await;
    let said = String::from_utf8(pilot.try_run("backup -").await.stderr).unwrap();
    assert!(said.contains("2 in force and 0 revoked"), "{said}");
}
