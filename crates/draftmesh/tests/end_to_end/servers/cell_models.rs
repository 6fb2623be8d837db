//! Which model a cell serves, after it was changed by hand or has left the service.

use std::fs;

use futures::future::join_all;
use gguf_rs_lib::format::GGUFTensorType::{F16, Q4_0, Q8_0};

use super::model_restarts::tiny_model;
use super::offers::random_models::Recipe;
use super::rig::{Server, cluster, small_model, until};
use super::service::{Service, ask, names, set_up};
use super::setting_up::SettingUp;

/// Restarts `cell` with a stand-in that has learnt only `sentence`.
async fn restart_with_other_weights(cell: &mut [Server], sentence: &str) {
    join_all(cell.iter_mut().map(Server::stop)).await;
    for server in cell {
        let corpus = String::from_iter((0..3000).map(|n| format!("{sentence} {n}.\n\n")));
        fs::write(server.path("/etc/draftmesh/corpus"), corpus).unwrap();
        let settings = server.read("draftmesh.toml").replace("\nmodel = ", "\n# model = ");
        fs::write(server.path("/etc/draftmesh/draftmesh.toml"), settings).unwrap();
        server.add_setting("anchor", "corpus = \"/etc/draftmesh/corpus\"");
        server.start();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_cell_does_not_serve_other_weights_under_another_cells_name() {
    let Service { first, mut second, key, directory: _directory } = Service::start().await;
    let reply = async || {
        let mut answer = Default::default();
        until(async || {
            answer = ask(&first[0], &key).await;
            answer.0 == 200
        })
        .await;
        answer
    };
    let before = reply().await;
    restart_with_other_weights(&mut second, "The atlas is on shelf").await;
    until(async || {
        assert_eq!(reply().await, before, "one model's name gave two texts");
        let said = first[0].try_run("cells resume 1").await.stderr;
        String::from_utf8(said).unwrap().contains("cell-0 serves another model under the same name")
    })
    .await;
    assert!(!first[0].try_run("cells default 1").await.status.success());
    assert_eq!(reply().await, before, "one model's name gave two texts");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_cell_that_is_invited_with_another_model_serves_that_or_is_refused() {
    let Service { first, second, directory: _directory, .. } = Service::start().await;
    first[0].run("cells remove 1").await;
    let invite = format!("cells invite {} --model {}", names(&second, [""; 3]), small_model());
    if SettingUp::begin(&first[0], &invite).outcome().await.is_ok() {
        let list = first[0].run("cells list").await;
        assert!(list.contains("SmolLM2"), "the cell was added with its old model:\n{list}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_invitation_can_be_repeated_with_the_same_models_and_with_no_others() {
    let [target, draft, other] = [Q8_0, Q4_0, F16].map(|it| Recipe::new("llama", &[it]).write());
    let [target, draft, other] = [&target, &draft, &other].map(|it| it.path().display());
    let mut first = cluster("--stand-in").await;
    let _directory = set_up(&mut first[0], "cells init", [""; 3]).await;
    let invite = |target, draft| format!("cells invite --model {target} --draft-model {draft}");
    let second = set_up(&mut first[0], &invite(&target, &draft), [""; 3]).await;
    for (target, draft, is_same) in
        [(&target, &draft, true), (&other, &draft, false), (&target, &other, false)]
    {
        let again = format!("{} {}", invite(target, draft), names(&second, [""; 3]));
        let outcome = SettingUp::begin(&first[0], &again).outcome().await;
        assert_eq!(outcome.is_ok(), is_same, "{outcome:?}");
    }
}

/// Bug 2025.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the same file became another model")]
async fn a_cell_that_is_invited_with_the_first_cells_model_file_serves_the_same_model() {
    let files = Server::bare();
    // Its own limit is longer than the context of a cluster that has no setting for it.
    let model = tiny_model(&files, "atlas");
    let mut first = cluster(&format!("--model {model}")).await;
    let _directory = set_up(&mut first[0], "cells init", [""; 3]).await;

    let mut second = [(); 3].map(|()| Server::bare());
    let invite = format!("cells invite {} --model {model}", names(&second, [""; 3]));
    let mut inviting = SettingUp::begin(&first[0], &invite);
    for server in &mut second {
        server.join(&inviting.next_join().await.unwrap()).await.unwrap();
    }
    if let Err(said) = inviting.outcome().await {
        let differs = said.contains("serves another model under the same name");
        assert!(!differs, "the same file became another model: {said}");
        panic!("the invitation failed: {said}");
    }
}
