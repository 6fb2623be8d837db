//! Which model a cell serves, after it was changed by hand or has left the service.

use std::fs;

use futures::future::join_all;

use crate::rig::{Server, small_model, sum, until};
use crate::service::{Service, ask, names, set_up};
use crate::setting_up::SettingUp;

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
#[should_panic(expected = "one model's name gave two texts")]
async fn a_restarted_cell_does_not_serve_other_weights_under_another_cells_name() {
    let Service { first, mut second, key, directory: _directory } = Service::start().await;
    restart_with_other_weights(&mut second, "The atlas is on shelf").await;
    let reply_of = async |cell| {
        let choice = format!("cells default {cell}");
        until(async || first[0].try_run(&choice).await.status.success()).await;
        let mut answer = Default::default();
        until(async || {
            answer = ask(&first[0], &key).await;
            answer.0 == 200
        })
        .await;
        answer
    };
    let ((_, name, text), (_, other_name, other_text)) = (reply_of(0).await, reply_of(1).await);
    assert!(name != other_name || text == other_text, "one model's name gave two texts");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the cell was added with its old model")]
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
#[should_panic(expected = "two models were added under one name")]
async fn of_two_cells_that_are_added_together_only_one_gets_a_new_name() {
    let Service { mut first, mut second, directory: _directory, .. } = Service::start().await;
    let mut third = set_up(&mut first[0], "cells invite", [""; 3]).await;
    let operator = &first[0];
    for (id, cell, sentence) in [(1, &mut second, "We open at"), (2, &mut third, "Go to room")] {
        operator.run(&format!("cells remove {id}")).await;
        cell.iter().for_each(|server| server.add_setting("anchor", "model-name = \"guide\""));
        restart_with_other_weights(cell, sentence).await;
        until(async || sum(cell, "draftmesh_serving").await == 3.0).await;
    }
    let additions = [&second, &third].map(|cell| format!("cells add {}", cell[0].address()));
    // One addition may be over before the other begins, so there are several rounds.
    for _ in 0..10 {
        let outputs = join_all(additions.iter().map(|it| operator.try_run(it))).await;
        let added = outputs.iter().filter(|output| output.status.success()).count();
        assert!(added > 0, "{outputs:?}");
        assert!(added < 2, "two models were added under one name");
        let list = operator.run("cells list").await;
        let ids = list.split_whitespace().filter_map(|word| word.strip_prefix("cell-"));
        for id in ids.filter_map(|id| id.parse::<u32>().ok()).filter(|&id| id != 0) {
            operator.run(&format!("cells remove {id}")).await;
        }
    }
}
