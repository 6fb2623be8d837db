//! What servers offer to terminals.

#[path = "../../../../runtime/tests/backend/files.rs"]
#[expect(dead_code, reason = "the backend's own tests use the rest")]
pub(crate) mod random_models;

use std::fs;

use gguf_rs_lib::format::GGUFTensorType::Q8_0;

use self::random_models::Recipe;
use super::rig::{PROGRAM, Server, cluster, small_model, sum, until};

/// A copy of the small model that has this many megabytes. Bytes after the last tensor are never read.
fn padded(server: &Server, megabytes: u64) -> String {
    let file = server.path(&format!("/{megabytes}.gguf"));
    fs::copy(small_model(), &file).unwrap();
    fs::File::options().write(true).open(&file).unwrap().set_len(megabytes * 1_000_000).unwrap();
    file.display().to_string()
}

/// Waits until `draftmesh doctor` says `finding`, whether or not it finds a fault.
async fn until_doctor_says(server: &Server, finding: &str) {
    let report = async || String::from_utf8(server.try_run("doctor").await.stdout).unwrap();
    until(async || report().await.contains(finding)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_server_offers_the_draft_models_that_were_last_given_and_the_target() {
    let scratch = Server::bare();
    let [a, b, c, target, next] = [101, 102, 103, 110, 111].map(|size| padded(&scratch, size));
    let servers =
        cluster(&format!("--model {target} --draft-model {b} --draft-model {a} --share-model all"))
            .await;
    until_doctor_says(&servers[2], "offered models of 101, 102, 110 MB").await;

    let refusal = servers[1].refusal(&format!("draft-model {a} {b} {c} {a} {b}")).await;
    assert!(refusal.contains("at most 4"), "{refusal}");
    let refusal = servers[1].refusal(&format!("draft-model {c} {PROGRAM}")).await;
    assert!(refusal.contains("not a GGUF file"), "{refusal}");
    servers[1].run(&format!("draft-model {c}")).await;
    until_doctor_says(&servers[2], "offered models of 103, 110 MB").await;

    servers[0].run(&format!("model {next} --draft-model {a} --draft-model {c}")).await;
    until_doctor_says(&servers[2], "offered models of 101, 103, 111 MB").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_whose_settings_are_from_an_earlier_release_does_not_share_its_target() {
    let scratch = Server::bare();
    let [draft, target] = [101, 110].map(|size| padded(&scratch, size));
    let mut servers =
        cluster(&format!("--model {target} --draft-model {draft} --share-model all")).await;
    for index in 0..servers.len() {
        let file = servers[index].path("/here.toml");
        let settings = fs::read_to_string(&file).unwrap();
        fs::write(&file, settings.replace("share-model = \"all\"\n", "")).unwrap();
        servers[index].anchor.take().unwrap().kill().await.unwrap();
        servers[index].anchor = servers[index].command("anchor").spawn().ok();
        until(async || servers[index].metric("draftmesh_serving").await == 1.0).await;
        if index == 0 {
            until_doctor_says(&servers[1], "the anchors offer different draft models").await;
        }
    }
    until_doctor_says(&servers[1], "offered models of 101 MB").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn init_does_not_share_a_target_from_a_local_file() {
    let scratch = Server::bare();
    let [draft, target] = [101, 110].map(|size| padded(&scratch, size));
    let servers = cluster(&format!("--model {target} --draft-model {draft}")).await;
    assert!(!fs::read_to_string(servers[0].path("/here.toml")).unwrap().contains("share-model"));
    until_doctor_says(&servers[1], "offered models of 101 MB").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_terminal_gets_a_smaller_copy_of_each_new_target_and_the_old_copy_is_deleted() {
    let [old, new] = ["llama", "qwen2"].map(|family| Recipe::new(family, &[Q8_0]).write());
    let servers = cluster(&format!("--model {} --share-model copy", old.path().display())).await;
    let token = servers[0].read("join-token");
    let _terminal = servers[0].terminal(&token, "--threads 1 --check-every 1s");
    for target in [old.path(), new.path()] {
        servers[1].run(&format!("model {}", target.display())).await;
        let bytes = target.metadata().unwrap().len();
        let has_only_the_copy = || {
            let files = servers[0].path("/cache").read_dir().into_iter().flatten().flatten();
            let models = files.filter(|file| file.file_name() != "anchors");
            let sizes = Vec::from_iter(models.flat_map(|file| file.metadata()).map(|it| it.len()));
            matches!(sizes[..], [size] if (bytes * 2 / 5..bytes * 2 / 3).contains(&size))
        };
        until(async || has_only_the_copy() && sum(&servers, "draftmesh_peers").await == 1.0).await;
        until_doctor_says(&servers[2], "terminals are offered").await;
        let copies = servers[2].path("/var/lib/draftmesh-models/model-copy");
        until(async || copies.read_dir().is_ok_and(|copies| copies.count() == 1)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_terminal_fetches_a_draft_model_of_another_vocabulary_and_joins() {
    let target = Recipe::new("llama", &[Q8_0]).write();
    let (target, draft) = (target.path().display(), small_model());
    let servers = cluster(&format!("--model {target} --draft-model {draft}")).await;
    let _terminal =
        servers[0].terminal(&servers[0].read("join-token"), "--threads 1 --check-every 1s");
    until(async || sum(&servers, "draftmesh_peers").await == 1.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_server_shares_the_target_once_one_is_told_not_to() {
    let target = Recipe::new("llama", &[Q8_0]).write();
    let mut servers =
        cluster(&format!("--model {} --share-model all", target.path().display())).await;
    let token = servers[0].read("join-token");
    let _terminal = servers[0].terminal(&token, "--threads 1 --check-every 1s --disk-mib 100");
    let cache = servers[0].path("/cache");
    let models = || {
        let files = cache.read_dir().into_iter().flatten().flatten();
        files.filter(|file| file.path().extension().is_some_and(|it| it == "gguf")).count()
    };
    until(async || models() == 2).await;
    for (choice, left) in [("copy", 1), ("none", 0)] {
        servers[2].anchor.take().unwrap().kill().await.unwrap();
        servers[2].anchor =
            servers[2].command(&format!("anchor --share-model {choice}")).spawn().ok();
        until(async || models() == left).await;
    }
}
