//! Only the ledger changes keys, and no old folder brings a revoked one back.

use std::fs;

use serde_json::json;

use super::rig::{Server, cluster, copy, pilot, until};

const DATA: &[&str] = &["var"];

#[tokio::test]
async fn a_change_on_any_server_holds_on_all_as_soon_as_it_is_confirmed() {
    let servers = cluster("--stand-in").await;
    let key = servers[1].run("secrets add DIR api-key catalogue --at-once 7").await;
    assert_eq!(servers[2].answers(&key).await, 200);
    assert!(servers[0].run("secrets list DIR").await.contains("7 at once"));
    assert!(servers[0].refusal("secrets add DIR join-token catalogue").await.contains("already"));
    assert!(servers[0].refusal("secrets add DIR api-key ..").await.contains("give a name"));
    servers[2].run("secrets revoke DIR catalogue").await;
    assert_eq!(servers[0].answers(&key).await, 401);
    assert!(servers[1].refusal("secrets revoke DIR catalogue").await.contains("no key or token"));
}

#[tokio::test]
async fn a_revocation_in_an_old_folder_withdraws_the_key_that_has_the_name_by_now() {
    let pilot = pilot().await;
    pilot.run("secrets add DIR api-key catalogue").await;
    let old = pilot.copy_of_secrets();
    pilot.run("secrets revoke DIR catalogue").await;
    let successor = pilot.run("secrets add DIR api-key catalogue").await;
    old.run("secrets revoke DIR catalogue").await;
    until(async || pilot.answers(&successor).await == 401).await;
}

#[tokio::test]
async fn in_an_outage_the_commands_fail_and_leave_no_change_behind() {
    let [mut first, mut second, third] = cluster("--stand-in").await;
    let key = third.run("secrets add DIR api-key catalogue").await;
    until(async || third.secrets().export().unwrap().keys.find(&key).is_some()).await;
    tokio::join!(first.stop(), second.stop());
    let (added, revoked, listed) = tokio::join!(
        third.try_run("secrets add DIR api-key new"),
        third.refusal("secrets revoke DIR catalogue"),
        third.try_run("secrets list DIR"),
    );
    assert!(!added.status.success() && added.stdout.is_empty());
    assert!(revoked.contains("nothing was changed"), "{revoked}");
    assert!(
        !listed.status.success() && String::from_utf8(listed.stdout).unwrap().contains("catalogue")
    );
    [&mut first, &mut second].into_iter().for_each(Server::start);
    until(async || third.answers(&key).await == 200).await;
    assert!(!third.run("secrets list DIR").await.contains("new"));
}

#[tokio::test]
async fn an_old_data_folder_on_a_pilot_revives_no_key_and_a_recovery_brings_the_changes_back() {
    let (mut pilot, image) = (pilot().await, tempfile::tempdir().unwrap());
    let operator = pilot.read("operator-key");
    let leaked = pilot.run("secrets add DIR api-key leaked").await;
    // The copy is taken while the anchor runs, so the later changes are of the very same ledger.
    pilot.while_paused(|| copy(DATA, pilot.root.path(), image.path()));
    let later = pilot.run("secrets add DIR api-key later").await;
    let page = json!({"system_prompt": "We close at six."}).to_string();
    assert_eq!(pilot.http("PUT /operator/page", &operator, &page).await.0, 204);
    assert_eq!(pilot.http("DELETE /operator/keys/leaked", &operator, "").await.0, 204);
    pilot.stop().await;
    copy(DATA, image.path(), pilot.root.path());

    for _restart in 0..2 {
        pilot.start();
        until(async || {
            assert_ne!(pilot.answers(&leaked).await, 200);
            pilot.awaits_recovery().await
        })
        .await;
        pilot.stop().await;
    }
    pilot.start();
    until(async || pilot.awaits_recovery().await).await;
    pilot.run("anchors recover --yes --never-a-cell").await;
    until(async || pilot.answers(&later).await == 200).await;
    assert_eq!(pilot.answers(&leaked).await, 401);
    let page = pilot.set_up("GET /operator/page", &operator, "").await;
    assert_eq!(page["system_prompt"], "We close at six.");
}

#[tokio::test]
async fn a_pilot_that_loses_its_data_folder_keeps_its_keys_and_its_page() {
    let mut pilot = pilot().await;
    let operator = pilot.read("operator-key");
    let page = json!({"system_prompt": "We close at six."}).to_string();
    assert_eq!(pilot.http("PUT /operator/page", &operator, &page).await.0, 204);
    until(async || super::choices::recorded_writes(&pilot) > Some(0)).await;
    pilot.lose_data().await;
    pilot.start();
    pilot.until_status_says("accept the loss by running `draftmesh anchors choose`").await;
    pilot.run("anchors choose 0 --yes").await;
    until(async || pilot.http("GET /health", "", "").await.0 == 200).await;
    let page = pilot.set_up("GET /operator/page", &operator, "").await;
    assert_eq!(page["system_prompt"], "We close at six.");
}

#[tokio::test]
async fn a_recovery_from_an_old_log_revives_no_key_that_a_surviving_folder_has_as_revoked() {
    let (mut servers, image) = (cluster("--stand-in").await, tempfile::tempdir().unwrap());
    let kept = servers[0].run("secrets add DIR api-key kept").await;
    let leaked = servers[0].run("secrets add DIR api-key leaked").await;
    until(async || servers[0].secrets().export().unwrap().keys.find(&leaked).is_some()).await;
    servers[0].while_paused(|| copy(&["etc", "var"], servers[0].root.path(), image.path()));
    servers[1].run("secrets revoke DIR leaked").await;
    until(async || servers[1].secrets().export().unwrap().keys.find(&leaked).is_none()).await;
    for server in &mut servers {
        server.stop().await;
    }
    // Only the second server's secrets folder knows of the revocation, and the command runs on the first.
    let [first, second, _] = &mut servers;
    copy(&["etc", "var"], image.path(), first.root.path());
    fs::remove_dir_all(second.path("/var/lib/draftmesh")).unwrap();
    [&mut *first, &mut *second].into_iter().for_each(Server::start);
    until(async || first.is_accepted_by(first).await && first.is_accepted_by(second).await).await;
    first.run("anchors recover --yes --never-a-cell").await;
    until(async || first.answers(&kept).await == 200).await;
    assert_eq!(first.answers(&leaked).await, 401);
}

#[tokio::test]
async fn an_operator_key_in_a_flag_overrides_the_environment_and_that_overrides_the_settings() {
    let server = super::rig::pilot().await;
    let (good, file) = (server.run("secrets add DIR operator-key ann").await, server.path("/key"));
    std::fs::write(&file, &good).unwrap();
    server.run("secrets revoke DIR operator").await;
    until(async || !server.try_run("status").await.status.success()).await;
    let revoked = server.path("/etc/draftmesh/operator-key").display().to_string();
    for (flag, variable, value) in [
        (format!("--operator-key {good}"), "DRAFTMESH_OPERATOR_KEY", "wrong"),
        (format!("--operator-key {good}"), "DRAFTMESH_STATUS_OPERATOR_KEY_FILE", &revoked),
        (format!("--operator-key-file {}", file.display()), "DRAFTMESH_OPERATOR_KEY", "wrong"),
        (String::new(), "DRAFTMESH_OPERATOR_KEY", &good),
    ] {
        let output = server.command(&format!("status {flag}")).env(variable, value).output().await;
        assert!(output.as_ref().unwrap().status.success(), "{flag} {variable}: {output:?}");
    }
}
