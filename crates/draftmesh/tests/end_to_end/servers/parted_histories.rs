//! A revision orders only its own history, and an answer binds only the restore for which it was given.

use serde_json::{Value, json};

use super::restored_pilots::serving;
use super::restores::{Safe, complete, other_two};
use super::rig::{Server, pilot, until};

async fn page(server: &Server) -> Value {
    server.set_up("GET /operator/page", &server.read("operator-key"), "").await
}

async fn save(server: &Server, page: Value) {
    let (key, page) = (server.read("operator-key"), page.to_string());
    until(async || server.http("PUT /operator/page", &key, &page).await.0 == 204).await;
}

async fn lose_ledger(server: &mut Server) {
    server.stop().await;
    let data = server.path("/var/lib/draftmesh");
    std::fs::remove_dir_all(&data).and_then(|()| std::fs::create_dir(&data)).unwrap();
}

/// A pilot that has saved terms of use in the backup that is returned. It was then restored from an earlier one,
/// and has changed its page more often since. Also returns a form that was opened before the restore.
async fn restored_by_mistake() -> (Server, Safe, Value) {
    let mut server = pilot().await;
    let weekly = Safe::of(&server).await;
    save(&server, json!({"terms": {"": "Be kind."}})).await;
    let (nightly, form) = (Safe::of(&server).await, page(&server).await);
    server.erase().await;
    weekly.restore_as_pilot(&mut server).await;
    save(&server, json!({"system_prompt": "One."})).await;
    (server, nightly, form)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_page_of_a_mistaken_restore_replaces_neither_a_backups_nor_an_open_forms_unasked() {
    let (mut server, nightly, form) = restored_by_mistake().await;
    let operator = server.read("operator-key");
    assert_eq!(server.http("PUT /operator/page", &operator, &form.to_string()).await.0, 409);
    save(&server, json!({"system_prompt": "Two."})).await;
    let refusal = server.refusal(&format!("backup {}", nightly.file())).await;
    assert!(refusal.contains("page settings that this server lacks"), "{refusal}");

    lose_ledger(&mut server).await;
    let refusal = nightly.restore(&server, "--no-standby").refusal().await;
    assert!(refusal.contains("--page backup or --page folder"), "{refusal}");
    nightly.restore_as_pilot_with(&mut server, "--stand-in --page backup").await;
    assert_eq!(page(&server).await["terms"][""], "Be kind.");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_asks_about_a_page_that_has_parted_on_another_server() {
    let (mut survivor, nightly, _) = restored_by_mistake().await;
    lose_ledger(&mut survivor).await;
    let mut servers = [Server::bare(), survivor, Server::bare()];
    let flags = format!("{} --page folder", other_two(&servers));
    let said = complete(nightly.restore(&servers[0], &flags), &mut servers).await;
    assert!(said.contains("have parted"), "{said}");
    until(async || serving(&servers[1]).await == Some(3)).await;
    assert_eq!(page(&servers[1]).await["system_prompt"], "One.");
}

#[tokio::test]
async fn a_backup_takes_a_pilots_later_page_after_a_restart_and_keeps_its_terminals_after_a_lost_disk()
 {
    let mut server = pilot().await;
    save(&server, json!({"system_prompt": "One."})).await;
    let (safe, terminal) =
        (Safe::of(&server).await, server.terminal(&server.read("join-token"), "--name desk-7"));
    let has_terminal = async |server: &Server| {
        server.run(&format!("backup {}", safe.file())).await;
        std::fs::read_to_string(safe.file()).unwrap().contains("desk-7")
    };
    server.restart().await;
    save(&server, json!({"system_prompt": "Two."})).await;
    until(async || has_terminal(&server).await).await;
    drop(terminal);

    lose_ledger(&mut server).await;
    server.start();
    until(async || server.try_run("anchors choose 0 --yes").await.status.success()).await;
    for _night in 0..2 {
        assert!(has_terminal(&server).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_is_run_again_keeps_the_keys_that_the_first_run_did_not() {
    let mut servers = [pilot().await, Server::bare(), Server::bare()];
    let key = servers[0].run("secrets add DIR api-key catalogue").await;
    let safe = Safe::of(&servers[0]).await;
    servers[0].erase().await;
    let others = other_two(&servers);
    let mut mistaken = safe.restore(&servers[0], &format!("{others} --keep operator"));
    servers[1].join(&mistaken.next_join().await.unwrap()).await.unwrap();
    mistaken.kill().await;

    let flags = format!("{others} --keep operator,catalogue");
    complete(safe.restore(&servers[0], &flags), &mut servers).await;
    assert!(!servers[0].run("secrets list DIR").await.contains("terminals"));
    until(async || servers[0].answers(&key).await == 200).await;
}
