//! Commands that are killed part of the way through, and are then run again or undone.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Stdio;
use std::time::Duration;

use lab::client::{Client, Exchange, Outcome};
use lab::load::{Load, Traffic};
use lab::oracle::Oracle;
use lab::workload::Workload;
use serde_json::json;
use stand_in::Weights;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::RwLock;
use tokio::time::{sleep, timeout};

use super::held_reply::HeldReply;
use super::rig::{PROGRAM, Server, TIMEOUT, cluster, small_model, until};

/// The test of `model` takes this for itself. Its three trials keep a core busy each, and with four more
/// clusters on the same cores no leader could keep its lease, whatever the command did.
static CORES: RwLock<()> = RwLock::const_new(());

/// Clients that chat through one gateway without a pause.
struct Patrons {
    key: String,
    load: Load,
    exchanges: Vec<Exchange>,
}

impl Patrons {
    async fn of(server: &Server) -> Self {
        let key = server.run("secrets add DIR api-key load").await;
        until(async || server.answers(&key).await == 200).await;
        let url = format!("http://{}:8443", server.name);
        let client = Client::new(&[url], std::slice::from_ref(&key));
        let traffic = Traffic::Closed { clients: 6, turns: 1 };
        let load = Load::start(client, Workload::new(Weights::built_in(), 1), traffic);
        Self { key, load, exchanges: Vec::new() }
    }

    /// Waits for the end of a chat that has yet to begin.
    async fn until_served(&mut self) {
        let begun = self.load.chats_begun();
        let serving = async {
            while self.exchanges.push_mut(self.load.next().await).request.number < begun {}
        };
        timeout(TIMEOUT, serving).await.unwrap();
    }

    /// Checks that no request was refused or harmed, and that every reply is the oracle's.
    async fn leave_unharmed(mut self) {
        self.until_served().await;
        self.exchanges.extend(self.load.stop().await);
        let outcomes = Vec::from_iter(self.exchanges.iter().map(|it| &it.outcome));
        let is_fine = |it: &&Outcome| matches!(it, Outcome::Finished(_) | Outcome::Cut);
        assert!(outcomes.iter().all(is_fine), "{outcomes:?}");
        assert_eq!(Oracle::new(PROGRAM).mismatches(&self.exchanges).await.unwrap(), [""; 0]);
    }
}

/// Starts a command, and returns it once it has printed `words`.
async fn run_until(server: &Server, arguments: &str, words: &str) -> Child {
    let mut command = server.command(arguments);
    let mut command = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(command.stdout.as_mut().unwrap()).lines();
    while let Some(line) = timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap() {
        if line.contains(words) {
            return command;
        }
    }
    panic!("`{arguments}` ended, and had not said: {words}");
}

async fn until_serving(server: &Server, anchors: usize) {
    until(async || server.http("GET /health", "", "").await.1["anchors_serving"] == anchors).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_model_that_is_killed_at_each_step_can_be_run_again() {
    let _cores = CORES.write().await;
    let (servers, change) = (cluster("--stand-in").await, format!("model {}", small_model()));
    let mut patrons = Patrons::of(&servers[0]).await;
    let models = |server: &Server| server.path("/var/lib/draftmesh-models").read_dir().unwrap();

    let mut uploading = run_until(&servers[1], &change, "Sending").await;
    until(async || models(&servers[2]).count() > 2).await;
    uploading.kill().await.unwrap();
    patrons.until_served().await;
    run_until(&servers[1], &change, "is loading it").await.kill().await.unwrap();
    let key = patrons.key.clone();
    patrons.leave_unharmed().await;

    // This reply holds the change up, and the clients would now be refused.
    let reply = HeldReply::at(&servers[0], &key).await;
    run_until(&servers[1], &change, "has yet to finish").await.kill().await.unwrap();
    let mut again = run_until(&servers[2], &change, "has yet to finish").await;
    reply.cancel(&servers[0], &key).await;
    assert!(timeout(TIMEOUT, again.wait()).await.unwrap().unwrap().success());

    let question = json!({"model": "default", "input": "Hello.", "max_output_tokens": 16});
    let (status, reply) = servers[0].http("POST /v1/responses", &key, &question.to_string()).await;
    assert!(status == 200 && reply["model"].to_string().contains("SmolLM2"), "{reply}");
    until(async || servers.iter().all(|server| models(server).count() == 2)).await;
}

/// Runs `join` on `new`, and has a signal end it in the middle of fetching a model from `inviter`.
async fn kill_while_fetching(join: &str, new: &Server, inviter: &Server) {
    let large = inviter.path("/var/lib/draftmesh-models/current/large.gguf");
    fs::write(&large, vec![0; 8 << 20]).unwrap();
    let script = format!("ulimit -c 0; ulimit -f 1024; exec {PROGRAM} {join} --no-systemd");
    assert!(!Command::new("sh").args(["-c", &script]).status().await.unwrap().success());
    assert!(!new.path("/etc/draftmesh/draftmesh.toml").exists());
    fs::remove_file(large).unwrap();
}

/// Runs `join` on `new`, and kills it between writing the files and starting the services.
async fn kill_before_starting(join: &str, new: &Server) {
    let systemctl = new.path("/systemctl");
    fs::remove_file(&systemctl).unwrap();
    fs::write(&systemctl, "#!/bin/sh\n[ $1 != enable ] || kill -9 $PPID\n").unwrap();
    fs::set_permissions(&systemctl, fs::Permissions::from_mode(0o755)).unwrap();
    // The invitation is good again only once the inviter has noticed the last failure.
    until(async || new.try_run(join).await.status.code().is_none()).await;
    fs::remove_file(&systemctl).unwrap();
    symlink("/bin/true", systemctl).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_invitation_that_is_killed_on_either_side_can_be_run_again_and_undone() {
    let _cores = CORES.read().await;
    let (servers, mut new) = (cluster("--stand-in").await, Server::bare());
    let (first, mut patrons) = (&servers[0], Patrons::of(&servers[1]).await);
    let (invite, root) = (format!("invite {}", new.name), new.root.path().display().to_string());

    let (mut inviting, join) = first.begin(&invite).await;
    inviting.kill().await.unwrap();
    assert!(new.refusal(&format!("{join} --root {root}")).await.contains("is it still waiting"));

    let (mut inviting, join) = first.begin(&invite).await;
    let join = format!("{join} --root {root}");
    kill_while_fetching(&join, &new, first).await;
    kill_before_starting(&join, &new).await;
    patrons.until_served().await;
    until(async || new.try_run(&join).await.status.success()).await;
    assert_eq!(new.path("/var/lib/draftmesh-models").read_dir().unwrap().count(), 2);
    inviting.kill().await.unwrap();

    let (mut inviting, join) = first.begin(&invite).await;
    new.run(&format!("{join} --root {root}")).await;
    new.start();
    assert!(timeout(TIMEOUT, inviting.wait()).await.unwrap().unwrap().success());
    until_serving(first, 4).await;
    assert!(!first.run("anchors remove 3").await.contains(&new.name));
    patrons.leave_unharmed().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_that_is_interrupted_can_be_undone_or_run_again() {
    let _cores = CORES.read().await;
    let servers = cluster("--stand-in").await;
    let (first, mut patrons) = (&servers[0], Patrons::of(&servers[0]).await);
    until(async || servers[2].metric("vllm:num_requests_running").await > 0.0).await;

    // With no time to wait, the command ends after its first step.
    assert!(first.refusal("anchors remove 2 --wait 0s").await.contains("not done"));
    patrons.until_served().await;
    first.run("anchors resume 2").await;
    until(async || servers[2].metric("draftmesh_serving").await == 1.0).await;
    until_serving(first, 3).await;

    for state in ["anchor-2    voter    serving", "anchor-2    voter "] {
        let mut removing = first.command("anchors remove 2").spawn().unwrap();
        until(async || !first.run("anchors list").await.contains(state)).await;
        removing.kill().await.unwrap();
        patrons.until_served().await;
    }
    assert!(!first.run("anchors remove 2").await.contains("anchor-2"));
    patrons.leave_unharmed().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_that_is_killed_before_or_after_its_order_can_be_run_again_and_loses_nothing() {
    let _cores = CORES.read().await;
    let mut servers = cluster("--stand-in").await;
    let key = servers[0].run("secrets add DIR api-key catalogue").await;
    until(async || servers[0].answers(&key).await == 200).await;
    let question = json!({"model": "default", "input": "Hello.", "max_output_tokens": 16});
    for delay_ms in [0, 10, 100] {
        let stored = servers[0].set_up("POST /v1/responses", &key, &question.to_string()).await;
        let fetch = format!("GET /v1/responses/{}", stored["id"].as_str().unwrap());
        until(async || !servers[0].run("anchors list").await.contains("learner")).await;
        futures::future::join_all(servers.iter_mut().map(Server::stop)).await;
        servers[..2].iter_mut().for_each(Server::start);
        let first = &servers[0];
        let is_planned = async || {
            let plan = first.try_run("anchors recover").await.stdout;
            String::from_utf8(plan).unwrap().contains("No answer from anchor-2.")
        };
        until(is_planned).await;

        run_until(first, "anchors recover", "No answer from").await.kill().await.unwrap();
        let mut recovering =
            run_until(first, "anchors recover --yes --never-a-cell", "No answer from").await;
        sleep(Duration::from_millis(delay_ms)).await;
        recovering.kill().await.unwrap();
        until(async || {
            first.http("GET /health", "", "").await.1["anchors_serving"] == 2
                || is_planned().await
                    && first.try_run("anchors recover --yes --never-a-cell").await.status.success()
        })
        .await;
        servers[2].start();
        until_serving(&servers[0], 3).await;
        assert_eq!(servers[0].http(&fetch, &key, "").await.1["output"], stored["output"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_that_is_killed_between_two_servers_can_be_run_again() {
    let _cores = CORES.read().await;
    let servers = cluster("--stand-in").await;
    let (thief, mut patrons) = (servers[2].copy_of_secrets(), Patrons::of(&servers[2]).await);
    let rotate = "secrets rotate DIR --revoke-old";
    // Each server is sent new certificates, and then the revocation of the old ones.
    for (server, is_revoking) in [(0, false), (1, false), (2, false), (0, true), (1, true)] {
        let progress = || {
            let generation = servers[server].secrets().generation().unwrap();
            if is_revoking { generation.oldest_valid } else { generation.number }
        };
        let before = progress();
        let mut rotating = servers[0].command(rotate).spawn().unwrap();
        while rotating.try_wait().unwrap().is_none() && progress() == before {
            sleep(Duration::from_millis(1)).await;
        }
        assert_ne!(progress(), before, "the command failed");
        rotating.start_kill().ok();
        rotating.wait().await.unwrap();
        patrons.until_served().await;
        until_serving(&servers[0], 3).await;
    }
    servers[0].run(rotate).await;
    for server in &servers {
        until(async || !thief.is_accepted_by(server).await).await;
        assert!(servers[1].is_accepted_by(server).await);
    }
    patrons.leave_unharmed().await;
}
