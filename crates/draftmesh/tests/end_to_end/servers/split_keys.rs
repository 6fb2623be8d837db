//! Keys that are changed on an old copy of a cluster, which later meets the cluster itself.

use serde_json::json;

use super::restored_pilots::{WHOLE, grow, serving};
use super::rig::{Server, copy, pilot, until};

/// Has the holder of `author` make an operator key.
async fn add(server: &Server, author: &str, name: &str) -> String {
    let new = json!({"name": name, "kind": "operator-key"}).to_string();
    let (status, answer) = server.http("POST /operator/keys", author, &new).await;
    assert_eq!(status, 201, "{answer}");
    answer["secret"].as_str().unwrap().into()
}

async fn status(server: &Server, operator: &str) -> u16 {
    let mut status = 0;
    until(async || {
        status = server.http("GET /operator/keys", operator, "").await.0;
        ![0, 503].contains(&status)
    })
    .await;
    status
}

/// Bob's key is revoked once the pilot has grown. The pilot is then restored and cut off, and `newcomers`
/// join it. There Bob adds a key and revokes Ann's. At last Ann chooses the other servers' ledger.
async fn bob_gains_nothing_on_a_copy_with(newcomers: &mut [Server]) {
    let mut pilot = pilot().await;
    let ann = pilot.read("operator-key");
    let bob = add(&pilot, &ann, "bob").await;
    let (image, mut others) = grow(&mut pilot).await;
    others[0].run("secrets revoke DIR bob").await;
    let honest = add(&others[0], &ann, "cy").await;
    for server in others.iter_mut().chain([&mut pilot]) {
        server.stop().await;
    }
    copy(WHOLE, image.path(), pilot.root.path());
    pilot.start();
    until(async || serving(&pilot).await == Some(1)).await;
    for newcomer in &mut *newcomers {
        pilot.invite(&format!("invite {}", newcomer.name), std::slice::from_mut(newcomer)).await;
    }
    let back_door = add(&pilot, &bob, "back door").await;
    assert_eq!(pilot.http("DELETE /operator/keys/operator", &bob, "").await.0, 204);

    others.iter_mut().for_each(Server::start);
    // With no answer to its question, the command only lists what would be lost.
    until(async || {
        let listed = String::from_utf8(others[0].try_run("anchors choose 1").await.stdout).unwrap();
        let has = |change, name| listed.lines().any(|it| it.contains(change) && it.ends_with(name));
        has("Added only there", "back door") && has("Revoked only there", "operator")
    })
    .await;
    // Bob's key could have made that revocation, so the command does not repeat it unasked.
    until(async || {
        let output = others[0].try_run("anchors choose 1").await;
        String::from_utf8(output.stdout).unwrap().contains("Which are to be repeated?")
    })
    .await;
    let refusal = others[0].refusal("anchors choose 1 --yes").await;
    assert!(refusal.contains("give --repeat"), "{refusal}");
    // The order reaches only the anchors that answer, and the pilot restarts when it meets the others.
    until(async || {
        let output = others[0].try_run("anchors choose 1 --yes --repeat none --wait 10s").await;
        output.status.success() && serving(&others[0]).await == Some(3)
    })
    .await;
    for server in others.iter().chain([&pilot]) {
        until(async || status(server, &honest).await == 200).await;
        assert_eq!(status(server, &ann).await, 200, "an honest key is lost");
        assert_eq!([status(server, &bob).await, status(server, &back_door).await], [401; 2]);
    }
    // Nor is anything left in the pilot's folder for a later founding to import.
    until(async || {
        let keys = pilot.secrets().export_with_all_revocations().unwrap().keys;
        keys.find(&ann).is_some() && !keys.knows(&back_door)
    })
    .await;
}

/// Bugs 205 and 232.
#[tokio::test]
async fn what_a_revoked_operator_does_on_a_restored_pilot_never_reaches_the_other_servers() {
    bob_gains_nothing_on_a_copy_with(&mut []).await;
}

/// Bug 235.
#[tokio::test]
async fn what_a_revoked_operator_does_on_a_pilot_that_has_grown_again_never_reaches_the_other_servers()
 {
    bob_gains_nothing_on_a_copy_with(&mut [Server::bare()]).await;
}

/// Bug 234.
#[tokio::test]
async fn a_key_that_only_a_folder_has_outlasts_the_revocation_of_whoever_added_it() {
    let mut pilot = pilot().await;
    let [early, late] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let bob = add(&pilot, &pilot.read("operator-key"), "bob").await;
    pilot.while_paused(|| copy(WHOLE, pilot.root.path(), early.path()));
    let honest = add(&pilot, &bob, "cy").await;
    pilot.stop().await;
    copy(&["etc"], pilot.root.path(), late.path());

    copy(WHOLE, early.path(), pilot.root.path());
    pilot.start();
    pilot.run("secrets revoke DIR bob").await;
    pilot.stop().await;
    copy(&["etc"], late.path(), pilot.root.path());
    pilot.start();
    until(async || pilot.awaits_recovery().await).await;
    pilot.run("anchors recover --yes --never-a-cell").await;
    assert_eq!([status(&pilot, &honest).await, status(&pilot, &bob).await], [200, 401]);
}

#[tokio::test]
async fn a_restored_pilot_does_not_confirm_a_revocation_for_the_other_servers() {
    let mut pilot = pilot().await;
    pilot.run("secrets add DIR api-key leaked").await;
    let (image, mut others) = grow(&mut pilot).await;
    for server in others.iter_mut().chain([&mut pilot]) {
        server.stop().await;
    }
    copy(WHOLE, image.path(), pilot.root.path());
    pilot.start();
    until(async || serving(&pilot).await == Some(1)).await;
    let refusal = others[0].refusal("secrets revoke DIR leaked").await;
    assert!(refusal.contains("nothing was changed"), "{refusal}");
}
