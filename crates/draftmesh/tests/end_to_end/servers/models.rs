//! `draftmesh model`.

use std::cell::Cell;
use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;

use lab::client::{Client, Outcome};
use lab::load::{Load, Traffic};
use lab::oracle::Oracle;
use lab::workload::Workload;
use link::{Links, Purpose, Tcp};
use protocol::maintenance::{Reply, Request};
use secrets::Role;
use serde_json::json;
use stand_in::Weights;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;
use tokio::time::timeout;

use super::held_reply::HeldReply;
use super::rig::{PROGRAM, Server, TIMEOUT, cluster, small_model, sum, until, write_foreign_model};

#[tokio::test(flavor = "multi_thread")]
async fn the_model_changes_under_load_although_an_anchor_crashes_in_the_middle() {
    let (mut servers, model) = (cluster("--stand-in").await, small_model());
    let key = servers[0].run("secrets add DIR api-key load").await;
    let _terminal =
        servers[0].terminal(&servers[0].read("join-token"), "--threads 1 --check-every 1s");
    until(async || {
        servers[1].answers(&key).await == 200 && sum(&servers, "draftmesh_peers").await == 1.0
    })
    .await;
    let client =
        Client::new(&[format!("http://{}:8443", servers[1].name)], std::slice::from_ref(&key));
    let traffic = Traffic::Closed { clients: 9, turns: 1 };
    let mut load = Load::start(client, Workload::new(Weights::built_in(), 1), traffic);

    let damaged = servers[1].path("/damaged.gguf");
    fs::write(&damaged, &fs::read(&model).unwrap()[..3 << 20]).unwrap();
    let refusal = servers[1].try_run(&format!("model {}", damaged.display())).await;
    assert!(String::from_utf8(refusal.stderr).unwrap().contains("the model did not load"));
    let mut exchanges = vec![load.next().await];

    let change = format!("model {model} --draft-model {model}");
    let mut command = servers[1].command(&change).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(command.stdout.take().unwrap()).lines();
    while !lines.next_line().await.unwrap().unwrap().contains("has yet to finish") {}
    command.kill().await.unwrap();
    servers[2].stop().await;

    let is_new = async |server: usize| {
        let (_, models) = servers[server].http("GET /v1/models", &key, "").await;
        models.to_string().contains("SmolLM2")
    };
    until(async || servers[1].metric("draftmesh_ledger_running_streams").await == 0.0).await;
    exchanges.extend(load.stop().await);
    let is_fine =
        |it: &Outcome| matches!(it, Outcome::Finished(_) | Outcome::Cut | Outcome::Refused(429));
    assert!(exchanges.iter().all(|it| is_fine(&it.outcome)), "{exchanges:?}");
    assert_eq!(Oracle::new(PROGRAM).mismatches(&exchanges).await.unwrap(), [""; 0]);
    until(async || is_new(0).await && is_new(1).await).await;

    servers[2].start();
    until(async || {
        sum(&servers, "draftmesh_serving").await == 3.0
            && sum(&servers, "draftmesh_peers").await == 1.0
    })
    .await;
    let question = json!({"model": "default", "temperature": 0, "max_tokens": 16,
        "messages": [{"role": "user", "content": "Which city is the capital of Japan?"}]});
    let (_, reply) =
        servers[2].http("POST /v1/chat/completions", &key, &question.to_string()).await;
    assert!(reply["choices"].to_string().contains("Tokyo"), "{reply}");
    assert_eq!(servers[2].path("/var/lib/draftmesh-models").read_dir().unwrap().count(), 2);
}

#[tokio::test]
async fn a_command_that_cannot_have_its_effect_does_not_report_success() {
    let (mut pilot, model) = (Server::bare(), small_model());
    let init = format!("init {} --no-standby --model {model}", pilot.name);
    let part = pilot.path("/small-00001-of-00002.gguf");
    for name in [&part, &pilot.path("/small-00002-of-00002.gguf")] {
        std::os::unix::fs::symlink(&model, name).unwrap();
    }
    let (part, root) = (part.display(), pilot.root.path().display().to_string());
    let refusal = pilot.refusal(&format!("{init} --draft-model {part} --root {root}")).await;
    assert!(refusal.contains("must be one file"), "{refusal}");
    pilot.invite(&init, &mut []).await;
    for command in [format!("draft-model {part}"), format!("model {model} --draft-model {part}")] {
        assert!(pilot.refusal(&command).await.contains("must be one file"));
    }

    pilot.run(&format!("model {model} --draft-model {model}")).await;
    assert!(pilot.path("/var/lib/draftmesh-models/current/draft.gguf").exists());

    // A long reply holds up a change to a model in which one weight differs.
    let key = pilot.run("secrets add DIR api-key long").await;
    until(async || pilot.answers(&key).await == 200).await;
    let (other, mut bytes) = (pilot.path("/other.gguf"), fs::read(&model).unwrap());
    bytes[90_000_000] ^= 1;
    fs::write(&other, bytes).unwrap();
    let question = json!({"model": "default", "max_tokens": 8000, "ignore_eos": true,
        "messages": [{"role": "user", "content": "Hello."}]})
    .to_string();
    let going_back = async {
        until(async || pilot.metric("draftmesh_ledger_running_streams").await == 1.0).await;
        let mut change = pilot.command(&format!("model {}", other.display()));
        let mut change = change.stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(change.stdout.take().unwrap()).lines();
        while !lines.next_line().await.unwrap().unwrap().contains("has yet to finish") {}
        pilot.refusal(&format!("model {model}")).await
    };
    tokio::select! {
        refusal = going_back => assert!(refusal.contains("is under way"), "{refusal}"),
        reply = pilot.http("POST /v1/chat/completions", &key, &question) => panic!("{reply:?}"),
    }
}

/// One server with the stand-in, and an API key that it accepts.
async fn pilot() -> (Server, String) {
    pilot_with("--stand-in").await
}

/// The same, for a [`HeldReply`]. The stand-in is no slower on a busy machine, but the commands are.
pub(super) async fn slow_pilot() -> (Server, String) {
    set_up(Server::slow(), "--stand-in").await
}

pub(super) async fn pilot_with(flags: &str) -> (Server, String) {
    set_up(Server::bare(), flags).await
}

async fn set_up(mut pilot: Server, flags: &str) -> (Server, String) {
    pilot.invite(&format!("init {} --no-standby {flags}", pilot.name), &mut []).await;
    let key = pilot.run("secrets add DIR api-key catalogue").await;
    until(async || pilot.answers(&key).await == 200).await;
    (pilot, key)
}

#[tokio::test]
async fn a_model_that_does_not_fit_on_the_disk_is_refused_before_any_of_it_is_sent() {
    let (pilot, _) = pilot().await;
    let huge = pilot.path("/huge.gguf");
    // The file has no blocks, so it takes no room here.
    fs::File::create(&huge).unwrap().set_len(15 << 40).unwrap();
    let output = pilot.try_run(&format!("model {}", huge.display())).await;
    let [said, refusal] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(refusal.contains("there is no room") && !said.contains("Sending"), "{said}{refusal}");
}

#[tokio::test]
async fn a_change_of_model_lets_the_replies_that_are_running_reach_their_end() {
    let (pilot, key) = pilot().await;
    let is_ordered = Cell::new(false);
    // Each client asks again at once, so replies are running however late the order comes.
    let client = async |tokens: u32| {
        let long = json!({"model": "default", "stream": true, "max_tokens": tokens,
            "ignore_eos": true, "messages": [{"role": "user", "content": "Hello."}]});
        while !is_ordered.get() {
            let mut curl = pilot.curl("POST /v1/chat/completions", &key, &long.to_string());
            let reply = timeout(TIMEOUT, curl.output()).await.unwrap().unwrap().stdout;
            let reply = String::from_utf8(reply).unwrap();
            let is_refused = reply.ends_with("429") || reply.ends_with("503");
            let is_whole = reply.contains(r#""finish_reason":"length""#);
            assert!(is_refused || is_whole, "{:?}", Vec::from_iter(reply.lines().rev().take(5)));
        }
    };
    let changing = async {
        let mut change = pilot.command(&format!("model {}", small_model()));
        let mut change = change.stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(change.stdout.as_mut().unwrap()).lines();
        while !lines.next_line().await.unwrap().unwrap().contains("refused until") {}
        is_ordered.set(true);
        assert!(timeout(TIMEOUT, change.wait()).await.unwrap().unwrap().success());
    };
    tokio::join!(client(1000), client(1500), changing);
}

#[tokio::test]
async fn every_refusal_during_a_change_of_model_names_that_change() {
    let (mut pilot, key) = pilot().await;
    let mut change = pilot.command(&format!("model {}", small_model())).spawn().unwrap();
    let hello = json!({"model": "default", "max_tokens": 1, "messages": [{"role": "user", "content": "Hello."}]});
    let ask = async |pilot: &Server| {
        pilot.http("POST /v1/chat/completions", &key, &hello.to_string()).await
    };
    let mut statuses = std::collections::BTreeSet::new();
    while change.try_wait().unwrap().is_none() {
        let (status, answer) = ask(&pilot).await;
        assert!(status == 200 || answer.to_string().contains("model is being changed"), "{answer}");
        statuses.insert(status);
    }
    assert!(statuses.contains(&429), "{statuses:?}");

    until(async || ask(&pilot).await.0 == 200).await;
    pilot.anchor.take().unwrap().kill().await.unwrap();
    let (status, answer) = ask(&pilot).await;
    assert!(status == 503 && !answer.to_string().contains("being changed"), "{answer}");
}

/// Orders a change to the small model, which waits for a reply. Returns the command and the reply.
async fn waiting_change(pilot: &Server, key: &str) -> (Child, HeldReply) {
    let reply = HeldReply::at(pilot, key).await;
    (waiting_order(pilot, &small_model()).await, reply)
}

/// Starts `draftmesh model ARGUMENTS`, and returns it once it waits for a reply.
pub(super) async fn waiting_order(server: &Server, arguments: &str) -> Child {
    let mut change = server.command(&format!("model {arguments}"));
    let mut change = change.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(change.stdout.as_mut().unwrap()).lines();
    while !lines.next_line().await.unwrap().unwrap().contains("has yet to finish") {}
    change
}

#[tokio::test]
async fn no_server_is_invited_while_the_model_is_being_changed() {
    let (pilot, key) = slow_pilot().await;
    let _change = waiting_change(&pilot, &key).await;
    let (name, root) = (&pilot.name, pilot.root.path().display());
    let invite = format!("invite {} --root {root} --listen {name}:7404", Server::bare().name);
    let refusal = pilot.refusal(&invite).await;
    assert!(refusal.contains("the model is being changed"), "{refusal}");
}

/// Adds a setting, which the running anchor does not read.
pub(super) fn add_setting(server: &Server, line: &str) {
    let file = server.path("/here.toml");
    let settings = fs::read_to_string(&file).unwrap();
    fs::write(&file, settings.replace("[anchor]\n", &format!("[anchor]\n{line}\n"))).unwrap();
}

/// Bug 547.
#[tokio::test]
async fn no_draft_model_is_installed_while_a_change_of_model_would_undo_it() {
    let model = small_model();
    let (pilot, key) = pilot_with(&format!("--model {model} --draft-model {model}")).await;
    add_setting(&pilot, "context-tokens = 4096");
    let (mut change, reply) = waiting_change(&pilot, &key).await;
    let install = format!("draft-model {model}");
    let refusal = pilot.refusal(&install).await;
    assert!(refusal.contains("the model is being changed"), "{refusal}");

    reply.cancel(&pilot, &key).await;
    assert!(timeout(TIMEOUT, change.wait()).await.unwrap().unwrap().success());
    pilot.run(&install).await;
}

/// Has the anchor try the small model, and returns the link on which an order could follow.
async fn trial_without_order(pilot: &Server) -> impl Sized + use<> {
    let bytes = fs::read(small_model()).unwrap();
    let stage = Request::StageFile("new.gguf".into(), blake3::hash(&bytes).into());
    let links = Links::new(Arc::new(Tcp), pilot.secrets().identity(Role::Anchor).unwrap());
    let link = links.dial(&pilot.address(), Purpose::Maintenance).await.unwrap();
    let (mut requests, mut replies) = link.split::<Request, Reply>();
    let parts = bytes.chunks(1 << 20).map(|part| Request::FilePart(part.into()));
    for request in parts.chain([stage, Request::TryModel]) {
        requests.send(&request).await.unwrap();
        replies.recv().await.unwrap().unwrap();
    }
    (requests, replies)
}

/// Bug 547.
#[tokio::test(flavor = "multi_thread")]
async fn no_draft_model_is_installed_between_the_trial_of_a_model_and_its_order() {
    let model = small_model();
    let (pilot, _) = pilot_with(&format!("--model {model} --draft-model {model}")).await;
    add_setting(&pilot, "context-tokens = 4096");
    let link = trial_without_order(&pilot).await;
    let install = format!("draft-model {model}");
    let refusal = pilot.refusal(&install).await;
    assert!(refusal.contains("the model is being changed"), "{refusal}");

    // No order follows, as when `draftmesh model` is interrupted.
    drop(link);
    until(async || pilot.try_run(&install).await.status.success()).await;
}

#[tokio::test]
async fn a_server_that_starts_with_the_old_model_after_a_change_gets_no_vote() {
    let ((pilot, _), mut late) = (pilot().await, Server::bare());
    let (name, root) = (&pilot.name, pilot.root.path().display());
    let invite = format!("invite {} --root {root} --listen {name}:7404", late.name);
    let mut inviting = pilot.command(&invite).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(inviting.stdout.as_mut().unwrap()).lines();
    let join = loop {
        let line = lines.next_line().await.unwrap().unwrap();
        if let Some(join) = line.strip_prefix("  draftmesh ") {
            break format!("{join} --root {}", late.root.path().display());
        }
    };
    late.run(&join).await;
    pilot.run(&format!("model {}", small_model())).await;
    assert!(!timeout(TIMEOUT, inviting.wait()).await.unwrap().unwrap().success());

    // Each start gives the leader another chance to promote it.
    for _ in 0..5 {
        late.start();
        timeout(TIMEOUT, late.anchor.as_mut().unwrap().wait()).await.unwrap().unwrap();
        late.gateway.take().unwrap().kill().await.unwrap();
    }
    let list = pilot.run("anchors list").await;
    assert!(list.contains("learner"), "{list}");
}

#[tokio::test]
async fn a_model_on_which_peers_cannot_be_probed_fails_its_trial() {
    let (pilot, _) = pilot().await;
    let template = "{% for it in messages %}{% if 'join the library' in it.content %}\
        {{ raise_exception('no') }}{% endif %}<|im_start|>{{ it.role }}\n{{ it.content }}<|im_end|>\n\
        {% endfor %}<|im_start|>assistant\n";
    let file = pilot.path("/chat.jinja");
    fs::write(&file, template).unwrap();
    add_setting(&pilot, &format!("chat-template = '{}'", file.display()));
    let refusal = pilot.refusal(&format!("model {}", small_model())).await;
    assert!(refusal.contains("the model did not load") && refusal.contains("probe"), "{refusal}");
}

#[tokio::test]
async fn the_old_model_comes_back_if_the_new_one_will_not_start_after_all() {
    let (mut pilot, key) = slow_pilot().await;
    let (mut change, reply) = waiting_change(&pilot, &key).await;
    let name = Path::new(&small_model()).file_name().unwrap().to_owned();
    let folders = pilot.path("/var/lib/draftmesh-models").read_dir().unwrap();
    let tried = folders.map(|it| it.unwrap().path().join(&name)).find(|it| it.exists()).unwrap();
    fs::write(&tried, "damaged").unwrap();
    reply.cancel(&pilot, &key).await;

    let mut restarts = 0;
    until(async || {
        if pilot.anchor.as_mut().unwrap().try_wait().unwrap().is_some() {
            restarts += 1;
            assert!(restarts < 10, "it never starts");
            pilot.anchor = pilot.command("anchor").spawn().ok();
        }
        change.try_wait().unwrap().is_some()
    })
    .await;
    let refusal = String::from_utf8(change.wait_with_output().await.unwrap().stderr).unwrap();
    assert!(refusal.contains("called off"), "{refusal}");
    let question = json!({"model": "stand-in", "input": "Hello.", "max_output_tokens": 16});
    assert_eq!(pilot.http("POST /v1/responses", &key, &question.to_string()).await.0, 200);
    until(async || !tried.exists()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_old_model_comes_back_if_only_one_anchor_of_three_can_start_the_new_one() {
    let mut servers = cluster("--stand-in").await;
    let key = servers[0].run("secrets add DIR api-key catalogue").await;
    until(async || servers[0].answers(&key).await == 200).await;
    let (_change, reply) = waiting_change(&servers[0], &key).await;
    let name = Path::new(&small_model()).file_name().unwrap().to_owned();
    for server in &servers[..2] {
        let folders = server.path("/var/lib/draftmesh-models").read_dir().unwrap();
        let mut files = folders.map(|it| it.unwrap().path().join(&name));
        fs::write(files.find(|it| it.exists()).unwrap(), "damaged").unwrap();
    }
    reply.cancel(&servers[0], &key).await;

    let mut failures = 0;
    until(async || {
        for server in &mut servers {
            if server.anchor.as_mut().unwrap().try_wait().unwrap().is_some() {
                failures += 1;
                assert!(failures < 60, "they never go back");
                server.anchor = server.command("anchor").spawn().ok();
            }
        }
        let has_gone_back = |server: &Server| {
            let models = server.path("/var/lib/draftmesh-models");
            !models.join("changing").exists() && !models.join("current").join(&name).exists()
        };
        failures > 0
            && servers.iter().all(has_gone_back)
            && servers[0].http("GET /health", "", "").await.1["anchors_serving"] == 3
    })
    .await;
    let question = json!({"model": "stand-in", "input": "Hello.", "max_output_tokens": 16});
    assert_eq!(servers[0].http("POST /v1/responses", &key, &question.to_string()).await.0, 200);
}

/// Bug 548.
#[tokio::test]
async fn a_change_of_settings_carries_on_although_the_anchor_crashes_while_it_waits() {
    let (mut pilot, key) = pilot_with(&format!("--model {}", small_model())).await;
    let template = "{% for it in messages %}<|im_start|>{{ it.role }}\n{{ it.content }}<|im_end|>\n\
        {% endfor %}<|im_start|>assistant\n";
    let file = pilot.path("/chat.jinja");
    fs::write(&file, template).unwrap();
    add_setting(&pilot, &format!("chat-template = '{}'", file.display()));
    add_setting(&pilot, "context-tokens = 4096");
    let (mut change, reply) = waiting_change(&pilot, &key).await;

    pilot.anchor.take().unwrap().kill().await.unwrap();
    let mut anchor = pilot.command("anchor").spawn().unwrap();
    let finishing = async {
        // Only an anchor with the old settings may join while this reply is unfinished.
        reply.cancel(&pilot, &key).await;
        timeout(TIMEOUT, change.wait()).await.unwrap().unwrap()
    };
    tokio::select! {
        status = finishing => assert!(status.success()),
        status = anchor.wait() => panic!("the anchor has exited: {status:?}"),
    }
    let models = pilot.path("/var/lib/draftmesh-models");
    until(async || models.read_dir().unwrap().count() == 2).await;
}

/// Bug 572.
#[tokio::test]
async fn the_old_model_comes_back_with_its_settings_if_the_new_one_will_not_start() {
    let (mut pilot, key) = pilot_with(&format!("--model {}", small_model())).await;
    let (other, mut bytes) = (pilot.path("/other.gguf"), fs::read(small_model()).unwrap());
    bytes[90_000_000] ^= 1;
    fs::write(&other, bytes).unwrap();
    add_setting(&pilot, "context-tokens = 4096");
    let reply = HeldReply::at(&pilot, &key).await;
    let mut change = waiting_order(&pilot, other.to_str().unwrap()).await;
    let folders = pilot.path("/var/lib/draftmesh-models").read_dir().unwrap();
    let mut files = folders.map(|it| it.unwrap().path().join("other.gguf"));
    let tried = files.find(|it| it.exists()).unwrap();
    fs::write(&tried, "damaged").unwrap();
    reply.cancel(&pilot, &key).await;

    let mut failures = 0;
    until(async || {
        if pilot.anchor.as_mut().unwrap().try_wait().unwrap().is_some() {
            failures += 1;
            assert!(failures < 6, "it never goes back");
            pilot.anchor = pilot.command("anchor").spawn().ok();
        }
        change.try_wait().unwrap().is_some()
    })
    .await;
    let refusal = String::from_utf8(change.wait_with_output().await.unwrap().stderr).unwrap();
    assert!(refusal.contains("called off"), "{refusal}");
    until(async || !tried.exists()).await;

    // The setting is still edited, and that must not keep the anchor out after a crash.
    pilot.anchor.take().unwrap().kill().await.unwrap();
    let mut anchor = pilot.command("anchor").spawn().unwrap();
    tokio::select! {
        () = until(async || pilot.metric("draftmesh_serving").await == 1.0) => {}
        status = anchor.wait() => panic!("the anchor has exited: {status:?}"),
    }
}

const CURRENT_DRAFT_MODEL: &str = "/var/lib/draftmesh-models/current/draft.gguf";

/// Bug 573.
#[tokio::test(flavor = "multi_thread")]
async fn an_anchor_that_was_down_during_a_change_of_settings_takes_the_files_that_came_with_it() {
    let model = small_model();
    let mut servers = cluster(&format!("--model {model}")).await;
    let key = servers[0].run("secrets add DIR api-key catalogue").await;
    until(async || servers[0].answers(&key).await == 200).await;
    servers.iter().for_each(|server| add_setting(server, "context-tokens = 4096"));
    let reply = HeldReply::at(&servers[0], &key).await;
    let mut change = waiting_order(&servers[0], &format!("{model} --draft-model {model}")).await;
    servers[2].anchor.take().unwrap().kill().await.unwrap();
    reply.cancel(&servers[0], &key).await;
    until(async || servers[0].path(CURRENT_DRAFT_MODEL).exists()).await;

    servers[2].anchor = servers[2].command("anchor").spawn().ok();
    assert!(timeout(TIMEOUT, change.wait()).await.unwrap().unwrap().success());
    assert!(servers[2].path(CURRENT_DRAFT_MODEL).exists(), "it has kept the old files");
}

/// Bug 574.
#[tokio::test]
async fn repeating_an_order_keeps_the_draft_model_that_came_with_it() {
    let ((pilot, key), model) = (slow_pilot().await, small_model());
    let reply = HeldReply::at(&pilot, &key).await;
    let first = waiting_order(&pilot, &format!("{model} --draft-model {model}")).await;
    let second = waiting_order(&pilot, &model).await;
    reply.cancel(&pilot, &key).await;
    for mut change in [first, second] {
        assert!(timeout(TIMEOUT, change.wait()).await.unwrap().unwrap().success());
    }
    assert!(pilot.path(CURRENT_DRAFT_MODEL).exists(), "the draft model is lost");
}

/// Bug 584.
#[tokio::test]
async fn a_repeat_that_is_refused_for_its_draft_model_leaves_the_waiting_order_alone() {
    let ((pilot, key), model) = (slow_pilot().await, small_model());
    let other = pilot.path("/other.gguf");
    write_foreign_model(&other, ["Hello", "World"]);
    let foreign =
        cli::drafters::translated(model.as_ref(), &other, Some(pilot.path("/copies"))).unwrap();

    let (mut change, reply) = waiting_change(&pilot, &key).await;
    let repeat = format!("model {model} --draft-model {}", foreign.display());
    let refusal = pilot.refusal(&repeat).await;
    assert!(refusal.contains("has another vocabulary"), "{refusal}");
    reply.cancel(&pilot, &key).await;
    assert!(timeout(TIMEOUT, change.wait()).await.unwrap().unwrap().success());
    assert!(!pilot.path(CURRENT_DRAFT_MODEL).exists(), "the refused draft model is installed");
}

/// Bug 589.
#[tokio::test(flavor = "multi_thread")]
async fn a_change_installs_the_draft_model_of_its_order_whatever_other_commands_have_tried() {
    let ((pilot, key), model) = (slow_pilot().await, small_model());
    let [first, second] = ["first", "second"].map(|name| {
        // Bytes after the last tensor are never read.
        let file = pilot.path(&format!("/{name}.gguf"));
        fs::write(&file, [fs::read(&model).unwrap(), name.into()].concat()).unwrap();
        format!("{model} --draft-model {}", file.display())
    });
    let reply = HeldReply::at(&pilot, &key).await;
    let mut change = waiting_order(&pilot, &first).await;
    drop(trial_without_order(&pilot).await);
    let refusal = pilot.refusal(&format!("model {second}")).await;
    assert!(refusal.contains("with another draft model"), "{refusal}");
    reply.cancel(&pilot, &key).await;
    assert!(timeout(TIMEOUT, change.wait()).await.unwrap().unwrap().success());
    let installed = fs::read(pilot.path(CURRENT_DRAFT_MODEL)).unwrap();
    assert!(installed.ends_with(b"first"), "the first command's draft model is gone");
}

/// Bug 586.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_is_invited_after_an_unfinished_change_gets_the_former_settings() {
    let (pilot, _) = pilot_with(&format!("--model {}", small_model())).await;
    add_setting(&pilot, "context-tokens = 4096");
    let edited =
        pilot.read("draftmesh.toml").replace("[anchor]\n", "[anchor]\ncontext-tokens = 4096\n");
    fs::write(pilot.path("/etc/draftmesh/draftmesh.toml"), edited).unwrap();
    drop(trial_without_order(&pilot).await);

    let mut late = Server::bare();
    let (mut inviting, join) = pilot.begin(&format!("invite {}", late.name)).await;
    late.run(&format!("{join} --root {}", late.root.path().display())).await;
    assert!(late.read("draftmesh.toml").contains("context-tokens = 4096"));
    late.start();
    tokio::select! {
        status = timeout(TIMEOUT, inviting.wait()) => assert!(status.unwrap().unwrap().success()),
        status = late.anchor.as_mut().unwrap().wait() => panic!("the anchor has exited: {status:?}"),
    }
}
