//! A pilot that has grown, and whose first server is restored from an image of its time alone.

use serde_json::json;
use tempfile::TempDir;

use super::rig::{Server, copy, pilot, until};
use super::stolen::{REVOKE, revoke_for};

/// A server's settings and secrets, and its data.
pub(crate) const WHOLE: &[&str] = &["etc", "var"];

pub(crate) async fn serving(server: &Server) -> Option<u64> {
    server.http("GET /health", "", "").await.1["anchors_serving"].as_u64()
}

/// Takes an image of the pilot, and then adds two servers to it.
pub(crate) async fn grow(pilot: &mut Server) -> (TempDir, [Server; 2]) {
    let (image, mut others) = (tempfile::tempdir().unwrap(), [(); 2].map(|()| Server::bare()));
    pilot.stop().await;
    copy(WHOLE, pilot.root.path(), image.path());
    pilot.start();
    until(async || serving(pilot).await == Some(1)).await;
    for other in &mut others {
        pilot.invite(&format!("invite {}", other.name), std::slice::from_mut(other)).await;
        pilot.run(&format!("secrets rotate DIR --host {}", other.name)).await;
    }
    until(async || !pilot.run("anchors list").await.contains("learner")).await;
    for other in &others {
        until(async || serving(other).await == Some(3)).await;
        until(async || other.secrets().membership().is_some()).await;
    }
    (image, others)
}

#[tokio::test]
async fn the_other_servers_gateways_use_their_own_anchors_and_never_a_restored_pilot() {
    let mut pilot = pilot().await;
    let operator = pilot.read("operator-key");
    let (image, mut others) = grow(&mut pilot).await;

    // One gateway runs throughout, and the other starts while only the pilot serves.
    pilot.stop().await;
    others[0].anchor.take().unwrap().kill().await.unwrap();
    others[1].stop().await;
    copy(WHOLE, image.path(), pilot.root.path());
    pilot.start();
    others[1].gateway = others[1].command("gateway").spawn().ok();
    let page = json!({"name": {"": "Ask Tallwater"}}).to_string();
    until(async || pilot.http("PUT /operator/page", &operator, &page).await.0 == 204).await;
    for other in &mut others {
        until(async || other.http("GET /health", "", "").await.0 != 0).await;
        assert_eq!(other.http("GET /operator/page", &operator, "").await.0, 503);
    }
    for other in &mut others {
        other.anchor = other.command("anchor").spawn().ok();
    }
    for other in &others {
        until(async || serving(other).await == Some(2)).await;
    }
}

#[tokio::test]
async fn a_restored_pilot_keeps_a_revocation_that_never_reached_its_secrets_folder() {
    let mut pilot = pilot().await;
    let operator = pilot.read("operator-key");
    let key = pilot.run("secrets add DIR api-key leaked").await;
    let (image, mut others) = grow(&mut pilot).await;
    for server in others.iter_mut().chain([&mut pilot]) {
        server.stop().await;
    }
    copy(WHOLE, image.path(), pilot.root.path());
    pilot.start();
    until(async || pilot.answers(&key).await == 200).await;
    assert_eq!(pilot.http("DELETE /operator/keys/leaked", &operator, "").await.0, 204);
    pilot.stop().await;
    // The server may die before it has written its folder.
    copy(&["etc"], image.path(), pilot.root.path());

    others.iter_mut().chain([&mut pilot]).for_each(Server::start);
    until(async || {
        let health = pilot.http("GET /health", "", "").await.1;
        let has_rejoined = health["anchors_serving"] == 3;
        assert!(!has_rejoined || pilot.answers(&key).await == 401, "the revocation was lost");
        has_rejoined || health.to_string().contains("split")
    })
    .await;
}

#[tokio::test]
async fn a_restored_pilot_reports_no_revocation_that_the_other_servers_never_hear_of() {
    let mut pilot = pilot().await;
    let (image, mut others) = grow(&mut pilot).await;
    let thief = pilot.copy_of_secrets();
    for server in others.iter_mut().chain([&mut pilot]) {
        server.stop().await;
    }
    copy(WHOLE, image.path(), pilot.root.path());
    pilot.start();
    until(async || serving(&pilot).await == Some(1)).await;
    let refusal = pilot.refusal(REVOKE).await;
    assert!(refusal.contains("may have grown"), "{refusal}");

    // The image's folder is unchanged, so it can still reach the servers that the operator names.
    pilot.stop().await;
    for other in &mut others {
        other.start();
        until(async || thief.is_accepted_by(other).await).await;
    }
    pilot.run(&revoke_for(&others.each_ref()).await).await;
    for other in &others {
        until(async || !thief.is_accepted_by(other).await).await;
    }
}
