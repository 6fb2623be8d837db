//! The operator's commands, where a fourth machine is a witness.

use std::process::Stdio;
use std::slice::from_mut;

use tokio::io::{AsyncBufReadExt, BufReader};

use super::rig::{Server, cluster, pilot, small_model, until};
use super::setting_up::SettingUp;

async fn until_serving(server: &Server, anchors: u32) {
    until(async || server.http("GET /health", "", "").await.1["anchors_serving"] == anchors).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_invited_witness_lets_two_servers_return_from_a_power_cut_and_can_be_removed() {
    let (mut servers, mut witness) = (cluster("--stand-in").await, [Server::bare()]);
    assert!(servers[0].run("doctor").await.contains("invite --witness"));
    let mistake =
        format!("invite --witness {} --root {}", servers[1].name, servers[0].root.path().display());
    assert!(servers[0].refusal(&mistake).await.contains("is an anchor"));
    servers[0].invite(&format!("invite --witness {}", witness[0].name), &mut witness).await;
    let [mut witness] = witness;
    for machine in [&servers[0], &witness] {
        assert!(machine.run("doctor").await.contains("with a witness, one machine may stay down"));
    }
    witness.until_status_says("All 3 anchors are serving.\n").await;
    let key = witness.run("secrets add DIR api-key catalogue").await;

    for machine in servers.iter_mut().chain([&mut witness]) {
        machine.stop().await;
    }
    servers[1..].iter_mut().chain([&mut witness]).for_each(Server::start);
    until_serving(&servers[1], 2).await;
    until(async || servers[2].answers(&key).await == 200).await;
    servers[0].start();
    until_serving(&servers[1], 3).await;

    witness.stop().await;
    servers[1].until_status_says("does not answer. One more failure would stop").await;
    assert_eq!(servers[1].run("anchors remove 3").await.lines().count(), 4);
    servers[0].stop().await;
    servers[1].until_status_says("2 of 3 anchors are serving.").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_witness_follows_changes_of_model_keys_and_certificates_and_has_all_that_a_recovery_needs()
 {
    let mut machines = [(); 4].map(|()| Server::bare());
    let [a, b, c, witness] = machines.each_ref().map(|machine| machine.name.clone());
    let [first, others @ ..] = &mut machines;
    first.invite(&format!("init {a} {b} {c} --witness {witness} --stand-in"), others).await;
    until_serving(&machines[0], 3).await;
    machines[0].run("secrets rotate DIR --revoke-old").await;
    let key = machines[1].run("secrets add DIR api-key catalogue").await;
    let question = r#"{"model": "default", "input": "Hours?", "max_output_tokens": 16}"#;
    until(async || machines[1].answers(&key).await == 200).await;
    let reply = machines[1].set_up("POST /v1/responses", &key, question).await;
    machines[1].run(&format!("model {}", small_model())).await;

    let [servers @ .., witness] = &mut machines;
    let models =
        |it: &Server| it.path("/var/lib/draftmesh-models/current").read_dir().unwrap().count();
    assert!(models(witness) == 0 && models(&servers[0]) > 0);
    let backup = witness.try_run(&format!("backup {}", witness.path("/backup").display())).await;
    assert!(String::from_utf8_lossy(&backup.stderr).contains("3 in force"), "{backup:?}");

    for server in servers.iter_mut() {
        server.stop().await;
        std::fs::remove_dir_all(server.path("/var/lib/draftmesh")).unwrap();
    }
    servers.iter_mut().for_each(Server::start);
    servers[0].until_status_says("too many voters have lost their disks").await;
    servers[0].run("anchors recover --yes --never-a-cell").await;
    until_serving(&servers[2], 3).await;
    let request = format!("GET /v1/responses/{}", reply["id"].as_str().unwrap());
    assert_eq!(servers[2].set_up(&request, &key, "").await["output"], reply["output"]);
}

#[tokio::test]
async fn a_recovery_on_the_witness_alone_does_not_claim_that_anything_is_served() {
    let mut machines = [(); 4].map(|()| Server::bare());
    let [a, b, c, witness] = machines.each_ref().map(|machine| machine.name.clone());
    let [first, others @ ..] = &mut machines;
    first.invite(&format!("init {a} {b} {c} --witness {witness} --stand-in"), others).await;
    let [anchors @ .., witness] = &mut machines;
    until(async || witness.secrets().membership().is_some()).await;
    for anchor in &mut *anchors {
        anchor.stop().await;
    }
    let mut said = String::new();
    until(async || {
        let output = witness.try_run("anchors recover --yes --never-a-cell").await;
        said = String::from_utf8(output.stdout).unwrap();
        output.status.success()
    })
    .await;
    assert!(said.contains("nothing is served") && !said.contains("is serving"), "{said}");
}

/// Bug 2028.
#[tokio::test]
#[should_panic(expected = "restore advises an invitation that is refused")]
async fn a_server_can_be_replaced_when_only_the_witness_survives() {
    let mut machines = [(); 4].map(|()| Server::bare());
    let [a, b, c, d] = machines.each_ref().map(|machine| machine.name.clone());
    let [first, others @ ..] = &mut machines;
    let cluster = format!("{a} {b} {c} --witness {d} --stand-in");
    first.invite(&format!("init {cluster}"), others).await;
    let [servers @ .., witness] = &mut machines;
    until(async || witness.secrets().membership().is_some()).await;
    let backup = witness.path("/mesh.backup").display().to_string();
    until(async || servers[0].try_run(&format!("backup {backup}")).await.status.success()).await;
    for server in &mut *servers {
        server.erase().await;
    }
    until(async || witness.try_run("anchors recover --yes --never-a-cell").await.status.success())
        .await;
    until(async || witness.is_accepted_by(witness).await).await;

    let mut inviting = SettingUp::begin(witness, &format!("invite {a}"));
    if inviting.next_join().await.is_some() {
        return;
    }
    let invite = inviting.outcome().await.unwrap_err();
    let mut restoring = SettingUp::begin(&servers[0], &format!("restore {backup} {cluster} --yes"));
    if restoring.next_join().await.is_some() {
        return;
    }
    let restore = restoring.outcome().await.unwrap_err();
    assert!(
        !(invite.contains("run this on a server") && restore.contains("`draftmesh invite`")),
        "restore advises an invitation that is refused:\n{invite}{restore}"
    );
}

/// Bug 1407.
#[tokio::test]
#[should_panic(expected = "the recovery did not ask the witness")]
async fn a_witness_that_was_stopped_just_after_it_joined_can_run_a_recovery() {
    let mut machines = [(); 4].map(|()| Server::bare());
    let [a, b, c, witness] = machines.each_ref().map(|machine| machine.name.clone());
    let [first, others @ ..] = &mut machines;
    first.invite(&format!("init {a} {b} {c} --witness {witness} --stand-in"), others).await;
    until(async || machines[3].secrets().membership().is_some()).await;
    for machine in &mut machines {
        machine.stop().await;
    }
    // This is the folder's list until the witness has seen that it votes.
    let [anchors @ .., witness] = &mut machines;
    witness.secrets().set_anchors(&anchors.each_ref().map(Server::address)).unwrap();
    witness.start();
    until(async || witness.is_accepted_by(witness).await).await;

    let output = witness.try_run("anchors recover --yes --never-a-cell --replies keep").await;
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!complaint.contains("no answer"), "the recovery did not ask the witness: {complaint}");
}

#[tokio::test(flavor = "multi_thread")]
async fn sites_on_which_a_witness_gets_no_fourth_vote_need_consent_and_doctor_reports_them() {
    let mut machines = [(); 4].map(|()| Server::bare());
    let [a, b, c, witness] = machines.each_ref().map(|machine| machine.name.clone());
    let [first, others @ ..] = &mut machines;
    let root = format!("--root {}", first.root.path().display());
    let init = format!("init {a}@north {b}@north {c}@south --stand-in");
    let refusal = first.refusal(&format!("{init} --witness {witness}@east {root}")).await;
    assert!(refusal.contains("--sites-first"), "{refusal}");
    first.invite(&init, &mut others[..2]).await;

    let invite = format!("invite --witness {witness}@east");
    assert!(first.refusal(&format!("{invite} {root}")).await.contains("--sites-first"));
    first.invite(&format!("{invite} --sites-first"), &mut others[2..]).await;
    let report = first.run("doctor").await;
    assert!(report.contains("despite the witness"), "{report}");
}

#[tokio::test]
async fn three_servers_are_not_set_up_without_a_witness_unless_the_operator_declines_one() {
    let mut first = pilot().await;
    let [mut second, mut witness, third, bare] = [(); 4].map(|()| Server::bare());
    let backup = first.path("/mesh.backup").display().to_string();
    first.run(&format!("backup {backup}")).await;
    let (root, names) = (bare.root.path().display(), format!("{} mesh1 mesh2", bare.name));
    for command in ["init".into(), format!("restore {backup} --yes --keep all")] {
        let refusal =
            bare.refusal_unanswered(&format!("{command} {names} --stand-in --root {root}")).await;
        assert!(refusal.contains("--no-witness") && !bare.path("/etc").exists(), "{refusal}");
    }

    first.invite(&format!("invite {}", second.name), from_mut(&mut second)).await;
    let (root, name) = (first.root.path().display(), &first.name);
    let invite = format!("invite {} --root {root} --listen {name}:7404", third.name);
    assert!(first.refusal_unanswered(&invite).await.contains("invite --witness"));
    first.invite(&format!("invite --witness {}", witness.name), from_mut(&mut witness)).await;
    let mut inviting = first.unanswered(&invite).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(inviting.stdout.take().unwrap()).lines();
    while !lines.next_line().await.unwrap().expect("it refused").contains("draftmesh join") {}
}
