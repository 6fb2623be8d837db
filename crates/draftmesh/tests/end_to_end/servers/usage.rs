//! The daily totals equal what clients were given, through crashes, backups and changes of cells.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use super::backups::replacement;
use super::choices::store;
use super::restored_pilots::WHOLE;
use super::rig::{Server, answer_to, cluster, copy, pilot, signal, until};
use super::service::{add_cell, ask, set_up, under_load};

async fn report(server: &Server, flags: &str) -> Value {
    let mut report = Value::Null;
    until(async || {
        let output = server.try_run(&format!("usage --json --per all {flags}")).await;
        report = serde_json::from_slice(&output.stdout).unwrap_or_default();
        output.status.success()
    })
    .await;
    report
}

/// The chats, the prompts' tokens and the replies' tokens.
async fn totals(server: &Server) -> [u64; 3] {
    let total = &report(server, "").await["total"];
    ["chats", "prompt_tokens", "reply_tokens"].map(|name| total[name].as_u64().unwrap())
}

/// Asks for two choices or for a Message, and repeats that until it has had the whole answer twice. Returns
/// what [`totals`] must grow by.
async fn chat(server: &Server, key: &str, is_message: bool) -> [u64; 3] {
    let mut body = json!({"model": "default", "max_tokens": 150,
        "messages": [{"role": "user", "content": "Tell me a story."}]});
    let (mut request, mut fields) = ("POST /v1/messages", ["input_tokens", "output_tokens"]);
    if !is_message {
        (request, fields) = ("POST /v1/chat/completions", ["prompt_tokens", "completion_tokens"]);
        (body["n"], body["ignore_eos"]) = (2.into(), true.into());
    }
    let (header, mut answers) =
        (format!("Idempotency-Key: {}", rand::random::<u128>()), Vec::new());
    until(async || {
        let mut curl = server.curl(request, key, &body.to_string());
        curl.args(["-H", &header]);
        let (status, answer) = answer_to(curl).await;
        assert!([0, 200, 503].contains(&status), "{answer}");
        answers.extend(answer.get("usage").cloned());
        answers.len() == 2
    })
    .await;
    let [prompt, reply] = fields.map(|field| answers[0][field].as_u64().unwrap());
    [1, prompt, reply]
}

/// A new server, whose ledger has committed the totals in `backup`.
async fn restored(backup: &str, lost: Server) -> Server {
    let mut new = replacement(lost).await;
    new.invite(&format!("restore {backup} {} --no-standby --stand-in --yes", new.name), &mut [])
        .await;
    until(async || new.secrets().restored_usage().unwrap().is_empty()).await;
    new
}

#[tokio::test(flavor = "multi_thread")]
async fn each_reply_counts_once_through_a_failover_a_restart_of_everything_and_a_restore() {
    let mut servers = cluster("--stand-in").await;
    let key = servers[0].run("secrets add DIR api-key catalogue").await;
    let (mut gateway, is_done) = (servers[0].copy_of_secrets(), AtomicBool::new(false));
    gateway.name = servers[0].name.clone();
    let client = async |number: u32| {
        let mut received = Vec::new();
        while !is_done.load(Ordering::Relaxed) {
            received.push(chat(&gateway, &key, number < 2).await);
        }
        received
    };
    let faults = async {
        let until_more_have_ended = async |server: &Server| {
            let before = totals(server).await[0];
            until(async || totals(server).await[0] > before + 8).await;
        };
        until_more_have_ended(&servers[0]).await;
        until(async || servers[1].metric("vllm:num_requests_running").await > 0.0).await;
        servers[1].stop().await;
        until_more_have_ended(&servers[0]).await;
        join_all(servers.iter_mut().map(Server::stop)).await;
        servers.iter_mut().for_each(Server::start);
        until_more_have_ended(&servers[0]).await;
        is_done.store(true, Ordering::Relaxed);
    };
    let ((), received) = tokio::join!(faults, join_all((0..8).map(client)));
    let expected =
        [0, 1, 2].map(|figure| received.iter().flatten().map(|it| it[figure]).sum::<u64>());
    assert_eq!(totals(&servers[1]).await, expected);

    let backup = gateway.path("/mesh.backup").display().to_string();
    servers[2].run("secrets revoke DIR catalogue").await;
    servers[2].run(&format!("backup {backup}")).await;
    join_all(servers.iter_mut().map(Server::stop)).await;
    let in_outage = servers[2].try_run(&format!("backup {backup}")).await;
    assert!(
        in_outage.status.success() && format!("{in_outage:?}").contains("may lack some"),
        "{in_outage:?}"
    );
    let [lost, ..] = servers;
    let new = restored(&backup, lost).await;
    assert_eq!(totals(&new).await, expected);
    assert_eq!(report(&new, "--by key").await["rows"][0]["name"], "catalogue");
    new.run(&format!("restore {backup} --only-usage --secrets DIR")).await;
    assert_eq!(totals(&new).await, expected);
}

#[tokio::test]
async fn a_gateway_reports_its_refusals_before_it_stops_and_bad_flags_are_named() {
    let mut server = pilot().await;
    assert_eq!(server.run("usage").await, "Nothing was counted on those days.");
    let key = server.run("secrets add DIR api-key kiosk --per-minute 1").await;
    let (status, model, _) = ask(&server, &key).await;
    assert_eq!(status, 200);
    let mut refusals = 0;
    let mut be_refused = async |server: &Server| {
        assert_eq!(ask(server, "no key").await.0, 401);
        until(async || ask(server, &key).await.0 == 429).await;
        refusals += 1;
        refusals
    };
    let so_far = be_refused(&server).await;
    until(async || report(&server, "").await["total"]["refusals"] == so_far).await;
    let so_far = be_refused(&server).await;
    let gateway = server.gateway.as_mut().unwrap();
    signal(gateway, Signal::SIGTERM);
    gateway.wait().await.unwrap();
    server.stop().await;
    server.start();
    let row = &report(&server, "--by key").await["rows"][0];
    assert_eq!(json!([row["name"], row["refusals"]]), json!(["kiosk", so_far]));
    assert!(server.run("usage --by model").await.contains(&model));
    assert_eq!(report(&server, "--to 2001").await["rows"], json!([]));

    for flags in ["--from 2027-02-30", "--to 2026 --from 2027", "--per week", "--by patron"] {
        let (refusal, flag) =
            (server.refusal(&format!("usage {flags}")).await, flags.split(' ').next());
        assert!(refusal.contains(&format!("{}: give ", flag.unwrap())), "{refusal}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_totals_outlive_a_cell_and_one_that_does_not_answer_is_named() {
    let mut first = cluster("--stand-in").await;
    let key = first[0].run("secrets add DIR api-key catalogue --per-minute 0").await;
    let settings =
        first[0].read("draftmesh.toml").replace("[anchor]\n", "[anchor]\nretention = '2s'\n");
    fs::write(first[0].path("/etc/draftmesh/draftmesh.toml"), settings).unwrap();
    let [operator, gateway, _] = &mut first;
    let growth =
        async { (set_up(operator, "cells init", [""; 3]).await, add_cell(operator, "").await) };
    let ((directory, mut second), mut chats) = counting(gateway, &key, growth).await;
    for command in ["cells default 1", "cells list", "cells default 0 1", "cells remove 1"] {
        chats += counting(gateway, &key, operator.run(command)).await.1;
        assert_eq!(totals(operator).await[0], chats, "{command}");
    }
    join_all(second.iter_mut().map(Server::stop)).await;
    assert_eq!(totals(gateway).await[0], chats);

    let mut third = add_cell(operator, "").await;
    let before_third = chats;
    for command in ["cells default 2", "cells list", "cells default 0"] {
        chats += counting(gateway, &key, operator.run(command)).await.1;
    }
    let backup = operator.path("/mesh.backup").display().to_string();
    directory[0].run(&format!("backup {backup}")).await;
    join_all(third.iter_mut().map(Server::stop)).await;
    let partial = operator.try_run("usage --csv").await;
    assert!(!partial.status.success());
    for output in [partial.stdout, partial.stderr] {
        assert!(String::from_utf8(output).unwrap().contains("no answer came from cell-2"));
    }
    operator.run("cells forget 2 --yes").await;
    // The directory copies the totals every 20 s, so it may have all of that cell's chats, some or none.
    let kept = totals(operator).await[0];
    assert!((before_third..=chats).contains(&kept), "{kept} is not {before_third} to {chats}");
    let forgotten = report(operator, "").await["forgotten"].to_string();
    assert!(forgotten.contains("cell-2"), "the report does not say that it may be short");
    restore_usage_replacing(operator, &backup).await;
    assert_eq!(totals(operator).await[0], chats);
}

/// Restores the totals in `backup`, and agrees to replace those of any day that the command names.
async fn restore_usage_replacing(server: &Server, backup: &str) {
    let restore = format!("restore {backup} --only-usage --secrets DIR");
    let refusal = String::from_utf8(server.try_run(&restore).await.stderr).unwrap();
    let days = refusal.find("--replace-day").map_or("", |at| &refusal[at..]);
    server.run(&format!("{restore} {days}")).await;
}

#[tokio::test]
async fn a_backup_replaces_totals_that_the_service_has_only_on_a_day_that_the_operator_names() {
    let server = &mut pilot().await;
    let (image, key) =
        (tempfile::tempdir().unwrap(), server.run("secrets add DIR api-key k").await);
    store(server, &key).await;
    server.while_paused(|| copy(WHOLE, server.root.path(), image.path()));
    store(server, &key).await;
    let backup = image.path().join("mesh.backup").display().to_string();
    server.run(&format!("backup {backup}")).await;
    server.stop().await;
    copy(WHOLE, image.path(), server.root.path());
    server.start();
    until(async || server.try_run("anchors choose 0 --yes --replies keep").await.status.success())
        .await;
    until(async || server.try_run("usage").await.status.success()).await;

    let output = server.try_run(&format!("restore {backup} --only-usage --secrets DIR")).await;
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(!output.status.success() && said.contains("chats 2 in the backup and 1 in"), "{said}");
    assert_eq!(totals(server).await[0], 1);
    restore_usage_replacing(server, &backup).await;
    assert_eq!(totals(server).await[0], 2);
}

/// Does `work` under load, and also returns how many replies the clients had.
async fn counting<T>(gateway: &Server, key: &str, work: impl Future<Output = T>) -> (T, u64) {
    let (outcome, replies) = under_load(&[gateway], key, work).await;
    (outcome, replies.values().sum::<usize>() as u64)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_list_of_terminals_is_restored_with_the_totals() {
    let lost = pilot().await;
    let mut terminal = lost.terminal(&lost.read("join-token"), "--name front-desk");
    let shown = async || String::from_utf8(lost.try_run("terminals --json").await.stdout).unwrap();
    until(async || shown().await.contains("front-desk")).await;
    // The list shows a terminal before the ledger has saved it.
    let mut search = tokio::process::Command::new("grep");
    search.args(["-rq", "front-desk"]).arg(lost.path("/var/lib/draftmesh"));
    until(async || search.status().await.unwrap().success()).await;
    terminal.kill().await.unwrap();

    let safe = tempfile::tempdir().unwrap();
    let backup = safe.path().join("mesh.backup").display().to_string();
    lost.run(&format!("backup {backup}")).await;
    let new = restored(&backup, lost).await;
    let mut list = Value::Null;
    until(async || {
        list = serde_json::from_slice(&new.try_run("terminals --json").await.stdout)
            .unwrap_or_default();
        list["is_complete"] == true
    })
    .await;
    assert!(list.to_string().contains("front-desk"), "the backup lacked the list of terminals");
}
