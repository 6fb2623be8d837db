//! What an anchor serves after it has restarted, in a change of its model or of the model's settings.

use std::fs;
use std::process::Command;

use gguf_rs_lib::format::GGUFTensorType::Q8_0;
use gguf_rs_lib::format::MetadataValue;
use nix::sys::signal::Signal;
use serde_json::json;
use tokio::net::unix::pipe;
use tokio::time::timeout;

use super::held_reply::HeldReply;
use super::models::{add_setting, pilot_with, slow_pilot, waiting_order};
use super::offers::random_models::{Recipe, array};
use super::rig::{Server, TIMEOUT, signal, until};

/// Writes a tiny model to `folder` as `NAME.gguf`, and returns its path. All have the same weights.
pub(super) fn tiny_model(folder: &Server, name: &str) -> String {
    let file = folder.path(&format!("/{name}.gguf"));
    Recipe::new("llama", &[Q8_0]).write_part(&file, 0, 1);
    file.display().to_string()
}

/// The status of a short chat with `model`, once that is not a request to try again.
async fn status_of_chat(server: &Server, key: &str, model: &str) -> u16 {
    let messages = [json!({"role": "user", "content": "Hello."})];
    let chat = json!({"model": model, "max_tokens": 1, "messages": messages}).to_string();
    let mut status = 0;
    until(async || {
        status = server.http("POST /v1/chat/completions", key, &chat).await.0;
        ![0, 429, 503].contains(&status)
    })
    .await;
    status
}

/// Bug 2026.
#[tokio::test]
#[should_panic(expected = "the model has lost its name")]
async fn a_change_of_settings_keeps_the_models_name_whatever_the_copy_is_called() {
    let files = Server::bare();
    let (pilot, key) = pilot_with(&format!("--model {}", tiny_model(&files, "atlas"))).await;
    assert_eq!(status_of_chat(&pilot, &key, "atlas").await, 200, "it was never served");

    add_setting(&pilot, "context-tokens = 2048");
    pilot.run(&format!("model {}", tiny_model(&files, "spare"))).await;
    assert_eq!(status_of_chat(&pilot, &key, "default").await, 200, "nothing is served");
    assert_eq!(status_of_chat(&pilot, &key, "atlas").await, 200, "the model has lost its name");
}

/// Bug 1640.
#[tokio::test]
#[should_panic(expected = "an edited setting kept the anchor out")]
async fn an_anchor_that_restarts_between_the_edit_of_a_setting_and_its_change_serves_on() {
    let files = Server::bare();
    let (mut pilot, key) = pilot_with(&format!("--model {}", tiny_model(&files, "atlas"))).await;
    assert_eq!(status_of_chat(&pilot, &key, "atlas").await, 200, "it was never served");

    let template = files.path("/chat.jinja");
    fs::write(&template, "{% for it in messages %}{{ it.role }}: {{ it.content }}{% endfor %}")
        .unwrap();
    add_setting(&pilot, &format!("chat-template = '{}'", template.display()));
    pilot.anchor.take().unwrap().kill().await.unwrap();
    let mut anchor = pilot.command("anchor");
    tokio::select! {
           status = status_of_chat(&pilot, &key, "atlas") => assert_eq!(status, 200),
           output = anchor.output() => {
               let log = String::from_utf8(output.unwrap().stderr).unwrap();
               let is_refused = log.contains("a model with another fingerprint");
    assert!(!is_refused, "an edited setting kept the anchor out: {log}");
               panic!("the anchor has exited: {log}");
           }
       }
}

/// Bug 1788.
#[tokio::test]
#[should_panic(expected = "the anchor serves on after SIGTERM")]
async fn an_anchor_that_gets_sigterm_between_two_models_exits() {
    let (mut pilot, key) = slow_pilot().await;
    let reply = HeldReply::at(&pilot, &key).await;
    let mut change = waiting_order(&pilot, &tiny_model(&pilot, "atlas")).await;

    // The anchor reads this note just before it restarts. As a pipe, it holds the anchor there.
    let note = pilot.path("/var/lib/draftmesh-models/changing");
    assert!(Command::new("mkfifo").arg(&note).status().unwrap().success());
    reply.cancel(&pilot, &key).await;
    let mut hold = None;
    until(async || {
        hold = pipe::OpenOptions::new().open_sender(&note).ok();
        hold.is_some()
    })
    .await;
    let anchor = pilot.anchor.as_mut().unwrap();
    signal(anchor, Signal::SIGTERM);
    fs::remove_file(&note).unwrap();
    drop(hold);

    tokio::select! {
        biased;
        _ = anchor.wait() => {}
        status = timeout(TIMEOUT, change.wait()) => {
            assert!(!status.unwrap().unwrap().success(), "the anchor serves on after SIGTERM");
        }
    }
}

/// Bug 1625.
#[tokio::test]
#[should_panic(expected = "nothing says that replies end at ordinary text")]
async fn a_cluster_that_release_0_3_gave_a_false_end_token_is_corrected_or_reported() {
    // As in Gemma, the last token is ordinary text that is spelt like an end token.
    let mut recipe = Recipe::new("llama", &[Q8_0]);
    let (spelling, user_defined) = (MetadataValue::String("<eos>".into()), MetadataValue::I32(4));
    for (list, last) in [("tokens", spelling), ("token_type", user_defined)] {
        let list = recipe.metadata.get_mut(&format!("tokenizer.ggml.{list}")).unwrap();
        let MetadataValue::Array(entries) = &*list else { unreachable!() };
        let mut entries = entries.values.clone();
        *entries.last_mut().unwrap() = last;
        *list = array(entries);
    }
    let (model, mut pilot) = (recipe.write(), Server::bare());
    let (name, root) = (pilot.name.clone(), pilot.root.path().display().to_string());
    let (model, listen) = (model.path().display(), format!("--listen {name}:7404"));
    let init = format!("init {name} --no-standby --model {model} --root {root} {listen}");
    let mut init = pilot.command(&init).spawn().unwrap();
    let settings = pilot.path("/etc/draftmesh/draftmesh.toml");
    until(async || settings.exists()).await;
    let usual_settings = pilot.read("draftmesh.toml");
    pilot.add_setting("anchor", "guess-end-tokens = true");
    pilot.start();
    assert!(timeout(TIMEOUT, init.wait()).await.unwrap().unwrap().success());

    fs::write(settings, usual_settings).unwrap();
    pilot.restart().await;
    until(async || pilot.http("GET /health", "", "").await.0 == 200).await;
    let process = pilot.anchor.as_ref().unwrap().id().unwrap();
    let arguments = fs::read_to_string(format!("/proc/{process}/cmdline")).unwrap();
    let report = String::from_utf8(pilot.try_run("doctor").await.stdout).unwrap();
    assert!(report.contains("is serving"), "{report}");
    assert!(
        !arguments.contains("--guess-end-tokens") || report.contains("end token"),
        "nothing says that replies end at ordinary text:\n{report}"
    );
}
