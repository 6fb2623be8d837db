//! `draftmesh documents`, and what patrons get from the documents through changes, losses and restores.

use std::fs;

use protocol::documents::Document;
use serde_json::{Value, json};

use super::backups::replacement;
use super::restores::Safe;
use super::rig::{Server, cluster, pilot, until};

async fn add(server: &Server, name: &str, text: &str) {
    let file = server.root.path().join(name);
    fs::write(&file, text).unwrap();
    // Servers that have only just started may yet have to answer, and to record their releases.
    let command = format!("documents add {}", file.display());
    until(async || server.try_run(&command).await.status.success()).await;
}

async fn ask(server: &Server, patron: u8, fields: Value) -> Value {
    let messages = [json!({"role": "user", "content": "When do you close on Saturday?"})];
    let mut chat = json!({"model": "default", "messages": messages, "seed": 1, "max_tokens": 20});
    chat.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    let patron = format!("patron-{patron:032x}");
    server.set_up("POST /v1/chat/completions", &patron, &chat.to_string()).await
}

async fn passages(server: &Server) -> Value {
    let reply = ask(server, 1, json!({})).await;
    let passages = reply["sources"]["passages"].as_array().into_iter().flatten();
    passages.map(|it| it["text"].clone()).collect()
}

#[tokio::test]
async fn documents_are_restored_from_a_backup_and_a_removed_one_is_in_no_file_of_keys() {
    let lost = pilot().await;
    add(&lost, "hours.md", "# Hours\nWe *close* at four.").await;
    add(&lost, "draft.txt", &"We may close for good. ".repeat(5000)).await;
    assert_eq!(lost.run("documents show hours.md").await, "# Hours\n\nWe close at four.");
    lost.run("documents remove draft.txt").await;
    assert!(lost.refusal("documents remove draft.txt").await.contains("no document of that name"));
    assert!(!lost.read("secrets/keys.json").contains("for good"));
    let saved = Safe::of(&lost).await;

    let mut new = replacement(lost).await;
    saved.restore_as_pilot(&mut new).await;
    assert_eq!(passages(&new).await, json!(["Hours\nWe close at four."]));
    let listed = new.run("documents list").await;
    assert!(listed.contains("hours.md") && !listed.contains("draft.txt"), "{listed}");
}

#[tokio::test]
async fn the_operator_is_told_what_a_file_lost_and_which_files_an_earlier_release_read() {
    let server = pilot().await;
    add(&server, "new.html", "Open.").await;
    fs::write(server.root.path().join("new.html"), "Open.<p hidden>Snow").unwrap();
    let added = server
        .try_run(&format!("documents add {}", server.root.path().join("new.html").display()))
        .await;
    assert_eq!(
        String::from_utf8(added.stderr).unwrap(),
        "new.html: Hidden text was left out: “Snow”.\n"
    );
    assert!(!server.run("documents list").await.contains("again"));

    let mut export = server.secrets().export().unwrap();
    export.page.documents.set("old.pdf".into(), Some(Document::new("As 0.4.0 stored it.")));
    export.page.revision += 1;
    server.secrets().set_export(export).unwrap();
    let findings = String::from_utf8(server.try_run("doctor").await.stdout).unwrap();
    assert!(findings.contains("may have lost or misread words in old.pdf\n"), "{findings}");
}

#[tokio::test]
async fn documents_outlast_a_recovery_on_one_server() {
    let mut servers = cluster("--stand-in").await;
    add(&servers[0], "hours.txt", "We close at four.").await;
    for server in &mut servers[1..] {
        server.stop().await;
    }
    let order = "anchors recover --yes --never-a-cell";
    until(async || servers[0].try_run(order).await.status.success()).await;
    assert_eq!(passages(&servers[0]).await, json!(["We close at four."]));
}

#[tokio::test]
async fn passages_are_cached_for_their_own_chat_only_and_can_be_reused_after_a_change() {
    let server = pilot().await;
    let page = json!({"system_prompt": "You work at a library. ".repeat(20)}).to_string();
    assert_eq!(server.http("PUT /operator/page", &server.read("operator-key"), &page).await.0, 204);
    let without = ask(&server, 1, json!({})).await["usage"]["prompt_tokens"].as_u64().unwrap();
    add(&server, "hours.txt", &"On Saturday we close at four. ".repeat(80)).await;
    let first = ask(&server, 1, json!({})).await;
    let cached = async |patron| {
        let reply = ask(&server, patron, json!({})).await;
        reply["usage"]["prompt_tokens_details"]["cached_tokens"].as_u64().unwrap()
    };
    assert!(cached(1).await > 2 * without);
    assert!((1..without).contains(&cached(2).await));

    server.run("documents remove hours.txt").await;
    let again = ask(&server, 1, json!({"reuse_sources": first["sources"], "private": true})).await;
    assert_eq!([&again["choices"], &again["sources"]], [&first["choices"], &first["sources"]]);
    assert_eq!(ask(&server, 1, json!({})).await["usage"]["prompt_tokens"], without);
}
