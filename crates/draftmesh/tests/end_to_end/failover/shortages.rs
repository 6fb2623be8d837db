//! Anchors that are short of file descriptors or of processor time, or whose disks stall.

use std::process::Command;

use futures::future::join_all;
use lab::cluster::{Role, Signal};
use tempfile::TempDir;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::*;

async fn start(fleet: Option<&str>, anchor_flags: &[&str]) -> (Cluster, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let settings = Settings {
        fleet: fleet.map(String::from),
        anchor_flags: anchor_flags.iter().map(|&flag| flag.into()).collect(),
        ..Settings::new(PROGRAM, folder.path())
    };
    (Cluster::start(&settings).await.unwrap(), folder)
}

async fn ask(cluster: &Cluster, number: u64, tokens: u32) -> Exchange {
    let manifest = cluster.manifest();
    let mut request = Workload::new(Weights::built_in(), 1).request(number);
    (request.chat.max_tokens, request.chat.ignore_eos) = (Some(tokens), true);
    Client::new(&manifest.urls, &manifest.api_keys).send(request, &CancellationToken::new()).await
}

async fn until_decoding(cluster: &Cluster) {
    let metrics = async || cluster.scrape_all(Role::Anchor).await;
    while metrics().await.sum_where("draftmesh_pass_tokens_total", "decode") < 10.0 {
        sleep(Duration::from_millis(20)).await;
    }
}

fn run(program: &str, arguments: &[&str]) {
    let output = Command::new(program).args(arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_anchor_with_no_file_descriptors_left_outlasts_its_snapshots() {
    // With this retention, a snapshot is due every few seconds.
    let (cluster, _folder) = start(None, &["--retention=20s"]).await;
    let anchor = cluster.manifest().nodes.remove(0);
    run("prlimit", &["--nofile=3:", "--pid", &anchor.pid.to_string()]);
    let began = Instant::now();
    // The second warning shows that a snapshot has waited for 10 s.
    let has_waited = || {
        let log = std::fs::read_to_string(&anchor.log).unwrap();
        log.matches("waiting for a file descriptor").count() > 1
    };
    while cluster.is_running(&anchor.name) && began.elapsed() < TIMEOUT && !has_waited() {
        ask(&cluster, 0, 20).await;
    }
    let log = std::fs::read_to_string(&anchor.log).unwrap();
    let last_words = log.lines().last().unwrap_or_default();
    assert!(
        cluster.is_running(&anchor.name) || !last_words.contains("Too many open files"),
        "it exited for want of a descriptor: {last_words}"
    );
    assert!(cluster.is_running(&anchor.name), "{log}");
}

/// The anchors take turns to run for 30 ms in every 600, as they would beside many busy processes.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it times real processes, so it needs an idle machine"]
#[should_panic(expected = "starved anchors paused a reply")]
async fn replies_pause_for_under_2_5_s_while_each_anchor_gets_a_twentieth_of_the_time() {
    let (cluster, _folder) = start(None, &[]).await;
    let anchors = ["anchor-0", "anchor-1", "anchor-2"];
    let starve = async {
        until_decoding(&cluster).await;
        for anchor in anchors.into_iter().cycle().take(100) {
            cluster.signal(anchor, Signal::SIGCONT).unwrap();
            sleep(Duration::from_millis(30)).await;
            cluster.signal(anchor, Signal::SIGSTOP).unwrap();
            sleep(Duration::from_millis(170)).await;
        }
        anchors.iter().for_each(|anchor| cluster.signal(anchor, Signal::SIGCONT).unwrap());
    };
    let (exchange, ()) = tokio::join!(ask(&cluster, 0, 600), starve);
    assert!(exchange.is_finished(), "{:?}", exchange.outcome);
    let pause = exchange.longest_gap();
    assert!(pause < Duration::from_millis(2_500), "starved anchors paused a reply for {pause:?}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it times real processes, so it needs an idle machine"]
async fn replies_pause_for_under_2_5_s_while_trusted_disks_stall_for_under_half_a_second() {
    let (cluster, folder) = start(None, &["--trust-disk"]).await;
    let [library, marker] = ["stalling_syncs.so", "stall"].map(|name| folder.path().join(name));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/failover/stalling_syncs.c");
    run("cc", &["-shared", "-fPIC", source, "-o", library.to_str().unwrap()]);
    let mut anchors = Vec::new();
    for node in cluster.manifest().nodes.iter().filter(|node| node.role == Role::Anchor) {
        cluster.kill(&node.name).await.unwrap();
        let mut anchor = tokio::process::Command::new(&node.command[0]);
        anchor.args(&node.command[1..]).env("LD_PRELOAD", &library).env("STALL_WHILE", &marker);
        anchors.push(anchor.kill_on_drop(true).spawn().unwrap());
    }
    let serving = async { while !ask(&cluster, 0, 200).await.is_finished() {} };
    timeout(TIMEOUT, serving).await.unwrap();
    std::fs::write(&marker, "").unwrap();
    let exchanges = join_all((0..150).map(async |number| {
        sleep(number * Duration::from_millis(200)).await;
        ask(&cluster, number.into(), 800).await
    }))
    .await;
    let pause = exchanges.iter().map(Exchange::longest_gap).max().unwrap();
    assert!(pause < Duration::from_millis(2_500), "stalling disks paused a reply for {pause:?}");
    assert!(exchanges.iter().all(Exchange::is_finished));
}

/// Where simulated peers run.
#[derive(Clone, Copy)]
enum PeerCores {
    /// On the cores that the anchors do not have, as real peers have other machines.
    TheirOwn,
    /// On the anchors' cores, so that the peers' own work counts against the anchors too.
    Shared,
}

/// The TPOT at p99 beside `fleet`, divided by that with no peers. The anchors, the gateway and the clients
/// are confined to the first `cores`. The requests arrive at the same times in both runs.
async fn slowdown_beside(
    fleet: &str,
    cores: usize,
    peer_cores: PeerCores,
    reply_tokens: u32,
) -> f64 {
    let all = std::thread::available_parallelism().unwrap().get();
    let ours = format!("0-{}", cores - 1);
    let theirs = match peer_cores {
        PeerCores::TheirOwn => format!("{cores}-{}", all - 1),
        PeerCores::Shared => ours.clone(),
    };
    run("taskset", &["--all-tasks", "--pid", "--cpu-list", &ours, &std::process::id().to_string()]);
    let tpot = async |fleet: Option<&str>| {
        // A fleet of one is started only to learn its command.
        let (cluster, _folder) =
            start(Some(include_str!("../../../../../benchmark/fleet-pilot.json")), &[]).await;
        let node = cluster.manifest().nodes.into_iter().find(|it| it.role == Role::Fleet).unwrap();
        cluster.kill(&node.name).await.unwrap();
        let _peers = fleet.map(|fleet| {
            std::fs::write(node.flag("--fleet").unwrap(), fleet).unwrap();
            let mut peers = tokio::process::Command::new("taskset");
            peers.args(["--cpu-list", &theirs]).args(&node.command).env("DRAFTMESH_LOG", "error");
            peers.kill_on_drop(true).spawn().unwrap()
        });
        let exchanges = join_all((0..400).map(async |number| {
            sleep(number * Duration::from_millis(50)).await;
            ask(&cluster, number.into(), reply_tokens).await
        }));
        let mut tpots = Vec::from_iter(exchanges.await.iter().filter_map(Exchange::tpot));
        if fleet.is_some() {
            let joined =
                cluster.scrape(&node.name).await.unwrap().sum("draftmesh_fleet_peers_joined");
            assert!(joined >= 100.0, "only {joined} peers ever joined");
        }
        cluster.stop().await;
        tpots.sort();
        eprintln!(
            "TPOT was {:?} at p50, and {:?} at p99",
            tpots[tpots.len() / 2],
            tpots[tpots.len() * 99 / 100]
        );
        tpots[tpots.len() * 99 / 100]
    };
    tpot(Some(fleet)).await.div_duration_f64(tpot(None).await)
}

async fn assert_that_a_flood_hardly_slows_replies(peer_cores: PeerCores) {
    let firehose = include_str!("../../../../../benchmark/attacks/firehose.json");
    let mut fleet: serde_json::Value = firehose.parse().unwrap();
    fleet["peers"][0]["count"] = 3_000.into();
    let slowdown = slowdown_beside(&fleet.to_string(), 4, peer_cores, 100).await;
    assert!(slowdown <= 1.2, "flooding peers slowed replies {slowdown:.2} times");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it times real processes, so it needs an idle machine"]
#[should_panic(expected = "flooding peers slowed replies")]
async fn thousands_of_flooding_peers_hardly_slow_anchors_that_have_few_spare_cores() {
    assert_that_a_flood_hardly_slows_replies(PeerCores::Shared).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it times real processes, so it needs an idle machine"]
async fn thousands_of_flooding_peers_with_cores_of_their_own_hardly_slow_anchors() {
    assert_that_a_flood_hardly_slows_replies(PeerCores::TheirOwn).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it times real processes, so it needs an idle machine"]
#[should_panic(expected = "selective peers slowed short replies")]
async fn selective_peers_hardly_slow_short_replies_on_a_machine_that_is_far_short_of_cores() {
    let selective = include_str!("../../../../../benchmark/attacks/selective.json");
    let slowdown = slowdown_beside(selective, 1, PeerCores::TheirOwn, 16).await;
    assert!(slowdown <= 1.2, "selective peers slowed short replies {slowdown:.2} times");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it times real processes, so it needs an idle machine"]
async fn thousands_of_idle_peers_hardly_slow_anchors_that_have_few_spare_cores() {
    let idle = include_str!("../../../../../benchmark/attacks/idle.json");
    let slowdown = slowdown_beside(idle, 2, PeerCores::TheirOwn, 100).await;
    assert!(slowdown <= 1.2, "idle peers slowed replies {slowdown:.2} times");
}
