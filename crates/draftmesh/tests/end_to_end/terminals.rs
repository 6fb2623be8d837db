//! Real peers, and the one in `examples/`, as processes that join a real cluster.

mod list;
#[cfg(target_os = "linux")]
mod neighbours;

use std::cell::Cell;
use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use lab::client::Client;
use lab::cluster::{Cluster, Role, Settings, Topology};
use lab::load::{Load, Traffic};
use lab::oracle::Oracle;
use lab::scrape::Metrics;
use lab::workload::Workload;
use serde_json::json;
use stand_in::Weights;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout};

const PROGRAM: &str = env!("CARGO_BIN_EXE_draftmesh");
const NO_OWN_DRAFTS: &str = r#"--policy={"self_draft": false}"#;
const ACCEPTED: &str = "vllm:spec_decode_num_accepted_tokens_total";

/// A limit that is reached only if something hangs.
const TIMEOUT: Duration = Duration::from_secs(300);

/// A cluster with no peers but those that a test starts.
struct Library {
    cluster: Cluster,
    folder: TempDir,
    /// One anchor's peer address.
    anchor: String,
    /// An empty folder in which peers run.
    home: TempDir,
}

impl Library {
    async fn open(anchors: usize) -> Self {
        Self::open_with(|usual| Settings { anchors, ..usual }).await
    }

    /// A cluster in which every accepted draft token comes from a peer.
    async fn relying_on_peers(anchors: usize, topology: Topology) -> Self {
        let anchor_flags = vec![NO_OWN_DRAFTS.into()];
        Self::open_with(|usual| Settings { anchors, topology, anchor_flags, ..usual }).await
    }

    async fn open_with(change: impl FnOnce(Settings) -> Settings) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let settings = change(Settings { fleet: None, ..Settings::new(PROGRAM, folder.path()) });
        let cluster = Cluster::start(&settings).await.unwrap();
        let nodes = cluster.manifest().nodes;
        let anchor = nodes.iter().find(|node| node.role == Role::Anchor).unwrap();
        let anchor = anchor.flag("--peer-listen").unwrap().into();
        Self { cluster, folder, anchor, home: tempfile::tempdir().unwrap() }
    }

    fn command(&self, program: impl AsRef<Path>) -> Command {
        let mut command = Command::new(program.as_ref());
        command.env_clear().env("DRAFTMESH_JOIN_TOKEN", self.cluster.manifest().join_token);
        command.current_dir(&self.home).envs(["HOME", "TMPDIR"].map(|it| (it, self.home.path())));
        command.kill_on_drop(true);
        command
    }

    fn peer(&self) -> Command {
        let mut command = self.command(PROGRAM);
        command.arg("peer").env("DRAFTMESH_PEER_JOIN", &self.anchor);
        command
    }

    fn python(&self, vocabulary: &str, samples: &Path) -> Command {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        assert!(root.join(".venv").exists(), "run scripts/test, which makes .venv");
        let mut python = self.command(root.join(".venv/bin/python"));
        python.arg(root.join("examples/peer.py")).args([&self.anchor, vocabulary]).arg(samples);
        python
    }

    fn load(&self) -> Load {
        let manifest = self.cluster.manifest();
        let client = Client::new(&manifest.urls, &manifest.api_keys);
        let traffic = Traffic::Closed { clients: 6, turns: 1 };
        Load::start(client, Workload::new(Weights::built_in(), 1), traffic)
    }

    async fn until(&self, what: &str, holds: impl Fn(&Metrics) -> bool) -> Metrics {
        let began = Instant::now();
        loop {
            let metrics = self.cluster.scrape_all(Role::Anchor).await;
            if holds(&metrics) {
                return metrics;
            }
            assert!(began.elapsed() < TIMEOUT, "never saw {what}");
            sleep(Duration::from_millis(20)).await;
        }
    }
}

async fn assert_exact(mut load: Load) {
    let mut exchanges = vec![timeout(TIMEOUT, load.next()).await.unwrap()];
    assert!(exchanges[0].is_finished());
    exchanges.extend(load.stop().await);
    assert_eq!(Oracle::new(PROGRAM).mismatches(&exchanges).await.unwrap(), [""; 0]);
}

/// The first line that a peer logs.
async fn first_log_line(peer: &mut Command) -> String {
    let mut peer = peer.stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(peer.stderr.take().unwrap()).lines();
    timeout(TIMEOUT, log.next_line()).await.unwrap().unwrap().unwrap()
}

#[cfg(target_os = "linux")]
fn assert_low_priority(peer: &Child) {
    let threads = fs::read_dir(format!("/proc/{}/task", peer.id().unwrap())).unwrap();
    let niceness = |status: String| status.rsplit(") ").next()?.split(' ').nth(16)?.parse().ok();
    let threads: Vec<Option<i32>> = threads
        .filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("stat")).ok())
        .map(niceness)
        .collect();
    assert!((1..=3).contains(&threads.len()), "{threads:?}");
    assert!(threads.iter().all(|&niceness| niceness == Some(19)), "{threads:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn cloned_terminals_draft_at_low_priority_pause_in_mid_reply_and_leave_nothing_behind() {
    let library = Library::open(3).await;
    let pause_file = library.folder.path().join("pause");
    let clone = |_| library.peer().arg("--pause-file").arg(&pause_file).spawn().unwrap();
    let clones: Vec<Child> = (0..6).map(clone).collect();
    let load = library.load();
    library.until("six clones", |seen| seen.sum("draftmesh_peers") == 6.0).await;
    library.until("their help", |seen| seen.sum(ACCEPTED) >= 50.0).await;
    #[cfg(target_os = "linux")]
    clones.iter().for_each(assert_low_priority);

    fs::write(&pause_file, "").unwrap();
    let paused = library.until("them leave", |seen| seen.sum("draftmesh_peers") == 0.0).await;
    fs::remove_file(&pause_file).unwrap();
    library
        .until("them help again", |seen| seen.sum(ACCEPTED) >= paused.sum(ACCEPTED) + 50.0)
        .await;

    assert_exact(load).await;
    drop(clones);
    assert_eq!(fs::read_dir(&library.home).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_leaves_at_a_key_press_and_returns_once_the_machine_is_idle() {
    let library = Library::open(1).await;
    let (devices, activity) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let keyboard = devices.path().join("event0");
    // The kernel's event is a time of two words, and then its type, which is 1 for a key.
    let key = [&[0; 2 * size_of::<usize>()][..], &1_u16.to_ne_bytes(), &[0; 6]].concat();
    fs::write(&keyboard, "").unwrap();
    let mut watcher = library.command(env!("CARGO_BIN_EXE_draftmesh-peer"));
    watcher.arg("watch-input").arg(activity.path()).arg("--devices").arg(devices.path());
    let mut watcher = watcher.spawn().unwrap();
    let _usual = library.peer().arg("--activity").arg(activity.path()).spawn().unwrap();
    library.until("it join", |seen| seen.sum("draftmesh_peers") == 1.0).await;
    fs::write(&keyboard, &key).unwrap();
    library.until("it leave at one press", |seen| seen.sum("draftmesh_peers") == 0.0).await;

    // That peer stays away for five minutes, so another shows the return.
    let _peer = library
        .peer()
        .args(["--idle-after=5s", "--activity"])
        .arg(activity.path())
        .spawn()
        .unwrap();
    library.until("it join", |seen| seen.sum("draftmesh_peers") == 1.0).await;

    let (keys, last_key) =
        (fs::File::options().append(true).open(&keyboard).unwrap(), Cell::new(Instant::now()));
    let type_until_gone = |seen: &Metrics| {
        last_key.set(Instant::now());
        (&keys).write_all(&key).unwrap();
        seen.sum("draftmesh_peers") == 0.0
    };
    library.until("it leave", type_until_gone).await;
    let record = fs::File::open(activity.path().join("input")).unwrap();
    assert_eq!(record.metadata().unwrap().len(), 0);
    library.until("it return", |seen| seen.sum("draftmesh_peers") == 1.0).await;
    assert!(last_key.get().elapsed() >= Duration::from_secs(5));
    watcher.kill().await.unwrap();
    library.until("it leave unwatched", |seen| seen.sum("draftmesh_peers") == 0.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_keeps_its_hours_by_the_local_clock() {
    let library = Library::open(1).await;
    let hour = jiff::Timestamp::now().as_second() / 3600 % 24;
    let hours = format!("--hours={hour}:00-{}:00", (hour + 2) % 24);
    let here = first_log_line(library.peer().arg(&hours).env("TZ", "UTC0")).await;
    assert!(here.contains("joined"), "{here}");
    let far_away = first_log_line(library.peer().arg(&hours).env("TZ", "FAR-12")).await;
    assert!(far_away.contains("FAR is outside this peer's hours"), "{far_away}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_that_cannot_join_says_why() {
    let library = Library::open(1).await;
    let manifest = library.cluster.manifest();
    let mute = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mute = mute.local_addr().unwrap().to_string();
    let wrong_port = manifest.nodes[0].metrics.split('/').nth(2).unwrap();
    let wrong_token = manifest.join_token.replacen("join-", "join-0", 1);
    let foreign_token = Library::open(1).await.cluster.manifest().join_token;
    let corpus = concat!(env!("CARGO_MANIFEST_DIR"), "/../../LICENSE");
    for (variable, value, reason) in [
        ("DRAFTMESH_PEER_JOIN", "127.0.0.1:1", "check that the anchor is running"),
        ("DRAFTMESH_PEER_JOIN", "https://mesh0:7401", "HOST:PORT"),
        ("DRAFTMESH_PEER_JOIN", &mute, "firewall"),
        ("DRAFTMESH_PEER_JOIN", wrong_port, "--peer-listen port"),
        ("DRAFTMESH_JOIN_TOKEN", &wrong_token, "the join token is wrong"),
        ("DRAFTMESH_JOIN_TOKEN", &foreign_token, "no anchor of the join token's cluster"),
        ("DRAFTMESH_JOIN_TOKEN", &manifest.join_token[..80], "copy the whole of it"),
        ("DRAFTMESH_PEER_CORPUS", corpus, "vocabulary"),
        ("HTTPS_PROXY", "http://127.0.0.1:1", "the proxy at 127.0.0.1:1"),
        ("https_proxy", "http://127.0.0.1:1", "the proxy at 127.0.0.1:1"),
    ] {
        let said = first_log_line(library.peer().env(variable, value)).await;
        assert!(said.contains(reason), "{variable}={value}: {said}");
    }
}

/// Bug 255.
#[tokio::test(flavor = "multi_thread")]
async fn a_peer_follows_an_anchor_to_the_wrong_model_and_back_to_one_with_no_draft_model() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/small-model");
    let model = String::from_utf8(Command::new(script).output().await.unwrap().stdout).unwrap();
    let library = Library::open(1).await;
    let anchor = library.cluster.manifest().nodes.remove(0);
    let until_joined = || library.until("the peer", |seen| seen.sum("draftmesh_peers") == 1.0);
    let mut peer = library.peer().args(["--threads", "1", "--check-every", "1h"]).spawn().unwrap();
    until_joined().await;

    library.cluster.kill(&anchor.name).await.unwrap();
    let mut mistaken = library.command(&anchor.command[0]);
    mistaken.args(&anchor.command[1..]).args(["--threads", "1", "--cache-mib", "512"]);
    mistaken.args(["--model", model.trim(), "--draft-model", model.trim()]);
    let mut mistaken = mistaken.spawn().unwrap();
    until_joined().await;

    mistaken.kill().await.unwrap();
    library.cluster.restart(&anchor.name).unwrap();
    until_joined().await;
    assert!(peer.try_wait().unwrap().is_none());
}

/// Bug 252.
#[tokio::test(flavor = "multi_thread")]
async fn a_python_peer_that_is_refused_for_now_keeps_asking_and_says_so_once() {
    const CLOSED: &str = "draftmesh_peer_connections_closed_total";
    let library = Library::open(1).await;
    let samples = library.folder.path().join("samples");
    fs::write(&samples, json!({"token_ids": [1, 2, 3]}).to_string()).unwrap();
    let mut peer = library.python(&"0".repeat(32), &samples);
    let mut peer = peer.stderr(Stdio::piped()).spawn().unwrap();
    library.until("four refusals", |seen| seen.sum_where(CLOSED, "refused") >= 4.0).await;
    peer.kill().await.unwrap();
    let log = String::from_utf8(peer.wait_with_output().await.unwrap().stderr).unwrap();
    assert_eq!(log.matches("vocabulary is not").count(), 1, "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_python_peer_passes_its_probe_and_has_its_drafts_accepted() {
    let library = Library::relying_on_peers(1, Topology::default()).await;
    let question = |seed| json!({"messages": [{"role": "user", "content": "Hello"}], "seed": seed});
    let questions: Vec<_> = (0..2000).map(question).collect();
    let replies = Oracle::new(PROGRAM).replies(&questions).await.unwrap();
    let lines = replies.iter().map(|reply| json!({"token_ids": reply.token_ids}).to_string());
    let samples = library.folder.path().join("samples");
    fs::write(&samples, lines.collect::<Vec<_>>().join("\n")).unwrap();

    let python = |vocabulary: &str| library.python(vocabulary, &samples);
    let refusal = first_log_line(&mut python(&"0".repeat(32))).await;
    let vocabulary = refusal.split([' ', ';']).find(|word| word.len() == 32).expect(&refusal);

    let _peer = python(vocabulary).spawn().unwrap();
    let load = library.load();
    library.until("its drafts accepted", |seen| seen.sum(ACCEPTED) >= 50.0).await;
    assert_exact(load).await;
    let listed = library.until_row("python", |it| it.tokens_supplied > 0).await;
    assert_eq!(listed.version, "protocol 2");
}
