//! An operator grows a cluster into a service of several cells, and looks after it.

use std::fs;
use std::process::Stdio;

use serde_json::Value;

use super::held_reply::HeldReply;
use super::rig::{Server, cluster, small_model, sum, until};
use super::service::{Service, add_cell, ask, names, set_up, under_load, under_load_with};

#[tokio::test(flavor = "multi_thread")]
async fn a_running_cluster_becomes_the_first_cell_and_loses_nothing() {
    let mut first = cluster("--stand-in").await;
    for command in ["status", "status --json", "doctor", "anchors --help", "model --help"] {
        assert!(!first[0].run(command).await.contains("cell"), "{command}");
    }
    assert!(first[0].refusal("cells list").await.contains("on its own"));
    let key = first[0].run("secrets add DIR api-key catalogue --per-minute 0").await;
    let question = r#"{"model": "default", "input": "Hours?", "max_output_tokens": 16}"#;
    let stored = first[1].set_up("POST /v1/responses", &key, question).await;
    let token = first[0].read("join-token");

    let [inviter, other, third] = &mut first;
    let mut directory = [(); 3].map(|()| Server::bare());
    let init = format!("cells init {}", names(&directory, ["@north", "@south", "@east"]));
    let growth = async {
        let (mut interrupted, join) = inviter.begin(&init).await;
        directory[0].run(&format!("{join} --root {}", directory[0].root.path().display())).await;
        interrupted.kill().await.unwrap();
        inviter.invite(&init, &mut directory).await;
        add_cell(inviter, "@east").await
    };
    let (second, _) = under_load(&[other, third], &key, growth).await;
    first[0].invite(&init, &mut []).await;
    first[1].invite(&format!("cells invite {}", names(&second, ["@east"; 3])), &mut []).await;

    let request = format!("GET /v1/responses/{}", stored["id"].as_str().unwrap());
    assert_eq!(second[2].set_up(&request, &key, "").await["output"], stored["output"]);
    let _terminal = second[0].terminal(&token, "");
    let peers = async |cell| sum(cell, "draftmesh_peers").await;
    until(async || peers(&first).await + peers(&second).await == 1.0).await;
    for machine in [&first[2], &directory[1], &second[1]] {
        assert_eq!(machine.run("cells list").await.matches("serving").count(), 2);
        machine.until_status_says("Both cells are serving.\n").await;
        let findings = machine.run("doctor").await;
        assert!(
            findings.contains("the directory keeps a quorum if any one of its 3 sites"),
            "{findings}"
        );
        assert!(machine.run("anchors list --cell 1").await.contains(&second[0].name));
        assert!(machine.run("anchors list --directory").await.contains(&directory[0].name));
    }
    let of_second = first[0].run("status --cell 1").await;
    for verb in ["drain", "resume"] {
        first[0].run(&format!("anchors {verb} 1 --directory")).await;
        let refusal = first[0].refusal(&format!("anchors {verb} 7 --directory")).await;
        assert!(refusal.contains("is not in the cluster"), "{refusal}");
    }
    assert!(of_second.contains(&format!("{} at east", second[0].address())), "{of_second}");
    let targets = first[0].run("cells targets anchors").await;
    let targets: Value = serde_json::from_str(&targets).unwrap();
    assert_eq!(targets[8]["targets"][0], format!("{}:7402", second[2].name));
    assert_eq!(targets[8]["labels"].to_string(), r#"{"cell":"1","site":"east"}"#);

    let settings = first[0].root.path().join("here.toml");
    fs::write(&settings, fs::read_to_string(&settings).unwrap().replace(":7403", ":9403")).unwrap();
    let targets = first[0].run("cells targets gateways").await;
    assert!(targets.contains(&format!("{}:9403", second[2].name)), "{targets}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_is_drained_resumed_and_removed_and_no_request_is_refused() {
    let mut first = cluster("--stand-in").await;
    let key = first[0].run("secrets add DIR api-key catalogue --per-minute 0").await;
    let directory = set_up(&mut first[0], "cells init", [""; 3]).await;
    let settings =
        first[0].read("draftmesh.toml").replace("[anchor]\n", "[anchor]\nretention = '2s'\n");
    fs::write(first[0].path("/etc/draftmesh/draftmesh.toml"), settings).unwrap();
    let second = add_cell(&mut first[0], "").await;

    let root = format!("--root {}", first[1].root.path().display());
    let bare = [(); 3].map(|()| Server::bare());
    for (mistake, words) in [
        (format!("init {} {root}", names(&bare, [""; 3])), "has a directory"),
        (format!("invite {} {root}", names(&directory, [""; 3])), "in another cluster"),
        (
            format!("invite {} {} {root}", names(&bare, [""; 3]), second[0].name),
            "in another cluster",
        ),
        (format!("invite {} {root}", names(&bare, ["@east", "", ""])), "to every machine"),
        ("forget 1 --yes".into(), "it is not lost"),
        ("default 1 7".into(), "cell-7 is not in the service"),
    ] {
        let refusal = first[1].refusal(&format!("cells {mistake}")).await;
        assert!(refusal.contains(words), "{mistake}: {refusal}");
    }

    let operator = &directory[2];
    let changes = async {
        operator.run("cells default 1").await;
        assert!(operator.refusal("cells drain 1").await.contains("no other cell takes requests"));
        let held = HeldReply::at(&second[0], &key).await;
        operator.run("cells default 0 1").await;
        assert!(
            operator.refusal("cells drain 1 --wait 2s").await.contains("not done after --wait")
        );
        held.cancel(&first[0], &key).await;
        assert!(operator.run("cells drain 1").await.contains("drained"));
        assert!(!operator.run("cells resume 1").await.contains("drain"));
        operator.refusal("cells remove 1 --wait 0s").await;
        for _ in 0..2 {
            assert!(!operator.run("cells remove 1").await.contains("cell-1"));
        }
    };
    under_load(&[&first[1], &second[1]], &key, changes).await;
    first[0].until_status_says("The one cell is serving.\n").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_model_is_changed_cell_by_cell_and_no_request_is_refused() {
    let (Service { first, second, key, directory }, model) =
        (Service::start().await, small_model());
    let change = format!("model {model}");
    let changing = async {
        let mut interrupted = first[1].command(&change).stdout(Stdio::null()).spawn().unwrap();
        tokio::select! {
            () = until(async || first[0].run("cells list").await.contains("drain")) => {}
            status = interrupted.wait() => panic!("it ended before it was interrupted: {status:?}"),
        }
        interrupted.kill().await.unwrap();
        directory[0].run(&change).await
    };
    let (_, replies) = under_load(&[&first[0], &second[0]], &key, changing).await;
    assert_eq!(replies.len(), 2, "{replies:?}");
    let list = second[2].run("cells list").await;
    assert_eq!(
        (list.matches("serving").count(), list.matches("SmolLM2").count()),
        (2, 2),
        "{list}"
    );

    first[0].run(&format!("draft-model {model} --cell 1")).await;
    let has_draft = |it: &Server| it.path("/var/lib/draftmesh-models/current/draft.gguf").exists();
    assert!(second.iter().all(has_draft) && !first.iter().any(has_draft));
}

#[tokio::test(flavor = "multi_thread")]
async fn doctor_asks_each_model_of_a_service_for_a_reply() {
    let service = Service::start().await;
    service.first[0].run(&format!("model {} --cell 1", small_model())).await;
    let findings = service.first[0].run("doctor").await;
    for model in ["stand-in", "SmolLM2"] {
        assert!(findings.contains(&format!("the model {model}")), "{findings}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_cell_is_not_given_a_model_that_has_the_name_of_anothers() {
    let service = Service::start().await;
    let namesake = service.first[0].root.path().join("stand-in.gguf");
    fs::copy(small_model(), &namesake).unwrap();
    let refusal = service.first[0].refusal(&format!("model {} --cell 1", namesake.display())).await;
    assert!(refusal.contains("cell-0 serves another model"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_choice_of_default_cells_fails_until_every_cell_has_heard_of_it() {
    let Service { first, mut second, directory: _directory, .. } = Service::start().await;
    futures::future::join_all(second.iter_mut().map(Server::stop)).await;
    let refusal = first[0].refusal("cells default 0 --wait 1s").await;
    assert!(refusal.contains("cell-1 does not answer"), "{refusal}");
    second.iter_mut().for_each(Server::start);
    until(async || first[0].try_run("cells default 0").await.status.success()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn certificates_are_revoked_in_the_whole_service_or_nowhere() {
    let mut service = Service::start().await;
    let thief = service.second[1].copy_of_secrets();
    let revoke = "secrets rotate DIR --revoke-old";
    let own = futures::future::join_all(service.first.iter().map(Server::recipient)).await;
    let refusal =
        service.first[0].refusal(&format!("{revoke} --recipients {}", own.join(","))).await;
    assert!(
        refusal.contains("would cut off the directory") && refusal.contains("cell-1"),
        "{refusal}"
    );
    service.second[1].stop().await;
    for command in ["secrets rotate DIR", revoke] {
        let refusal = service.first[0].refusal(command).await;
        assert!(refusal.contains("cell-1") && refusal.contains("nothing was changed"), "{refusal}");
    }
    assert!(thief.is_accepted_by(&service.first[0]).await);

    let Service { first, second, key, .. } = &service;
    first[0].run("anchors remove 1 --cell 1").await;
    // Clients trust no one authority throughout, since theirs is replaced too.
    under_load_with(&["--insecure"], &[&first[1], &second[2]], key, first[0].run(revoke)).await;
    for server in [&first[1], &second[2]] {
        until(async || ask(server, key).await.0 == 200).await;
    }
    for machine in service.machines().filter(|machine| machine.anchor.is_some()) {
        until(async || !thief.is_accepted_by(machine).await).await;
        assert!(machine.is_accepted_by(&first[0]).await);
    }
    second[0].run("secrets revoke DIR catalogue").await;
    assert_eq!(ask(&first[2], key).await.0, 401);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_model_that_says_that_nothing_was_changed_has_changed_no_cell() {
    let mut service = Service::start().await;
    service.second[2].stop().await;
    let operator = &service.first[0];
    let refusal = operator.refusal(&format!("model {}", small_model())).await;
    assert!(refusal.contains(&service.second[2].name), "{refusal}");
    let has_changed = operator.run("cells list").await.contains("SmolLM2");
    assert!(
        !(has_changed && refusal.contains("nothing was changed")),
        "it changed a cell, and said that it had not"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn status_works_on_a_machine_of_the_directory_while_its_inviter_is_off() {
    let mut first = cluster("--stand-in").await;
    let directory = set_up(&mut first[0], "cells init", [""; 3]).await;
    directory[0].until_status_says("The one cell is serving.\n").await;
    first[0].stop().await;
    until(async || first[1].http("GET /health", "", "").await.1["anchors_serving"] == 2).await;
    let output = directory[0].try_run("status").await;
    let error = String::from_utf8(output.stderr).unwrap();
    let of_inviter = format!("no answer from https://{}:", first[0].name);
    assert!(!error.contains(&of_inviter), "it asked only the server that invited it");
    assert!(!output.stdout.is_empty(), "{error}");
}
