//! Real processes under load, while the cluster is rebuilt around them.

use std::time::Duration;

use lab::client::{Client, Outcome};
use lab::cluster::{Cluster, Node, Role, Settings, Signal};
use lab::load::{Load, Traffic};
use lab::oracle::Oracle;
use lab::workload::Workload;
use stand_in::Weights;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

const PROGRAM: &str = env!("CARGO_BIN_EXE_draftmesh");
/// A limit that is reached only if something hangs.
const TIMEOUT: Duration = Duration::from_secs(300);

fn flag<'a>(node: &'a mut Node, name: &str) -> &'a mut String {
    node.flag_mut(name).unwrap()
}

/// Anchors 0 to 2 found the cluster and the rest join it. Gateways and peers know anchor 0 alone.
fn with_one_address(nodes: &mut [Node]) -> anyhow::Result<()> {
    let keep = |list: &mut String, count| {
        *list = list.split(',').take(count).collect::<Vec<_>>().join(",");
    };
    let founder = flag(&mut nodes[1], "--listen").clone();
    for (number, node) in nodes.iter_mut().enumerate() {
        match node.role {
            Role::Anchor if number < 3 => keep(flag(node, "--anchors"), 3),
            Role::Anchor | Role::Witness | Role::Directory => {
                let address = flag(node, "--listen").clone();
                let at = node.command.iter().position(|word| word == "--anchors").unwrap();
                let joining = ["--join".into(), founder.clone(), "--address".into(), address];
                node.command.splice(at..at + 2, joining);
            }
            Role::Gateway => keep(flag(node, "--anchors"), 1),
            Role::Fleet | Role::Peer => keep(flag(node, "--join"), 1),
        }
    }
    Ok(())
}

/// Runs `draftmesh anchors` through the last anchor, and returns what it said.
async fn order(cluster: &Cluster, words: &[&str]) -> Result<String, String> {
    order_through(cluster, 4, words).await
}

async fn order_through(cluster: &Cluster, anchor: usize, words: &[&str]) -> Result<String, String> {
    let mut node = cluster.manifest().nodes.swap_remove(anchor);
    let mut command = Command::new(PROGRAM);
    command.arg("anchors").args(words).args(["--anchors", flag(&mut node, "--listen")]);
    let output = command.args(["--secrets", flag(&mut node, "--secrets")]).output().await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

async fn until(cluster: &Cluster, anchor: u32, metric: &str, holds: fn(f64) -> bool) {
    let name = format!("anchor-{anchor}");
    while !cluster.scrape(&name).await.is_ok_and(|metrics| holds(metrics.sum(metric))) {
        sleep(Duration::from_millis(20)).await;
    }
}

async fn rebuild(cluster: &Cluster) {
    for anchor in 0..5 {
        until(cluster, anchor, "vllm:num_requests_running", |streams| streams > 0.0).await;
        let (id, name) = (anchor.to_string(), format!("anchor-{anchor}"));
        assert!(order(cluster, &["drain", &id]).await.unwrap().contains("drained"));
        until(cluster, anchor, "draftmesh_peers", |peers| peers == 0.0).await;
        cluster.signal(&name, Signal::SIGTERM).unwrap();
        cluster.until_exited(&name).await.unwrap();
        cluster.restart(&name).unwrap();
        order(cluster, &["resume", &id]).await.unwrap();
        cluster.until_serving().await;
    }
    order(cluster, &["remove", "0"]).await.unwrap();
    cluster.until_exited("anchor-0").await.unwrap();
    cluster.kill("anchor-1").await.unwrap();
    order(cluster, &["remove", "1"]).await.unwrap();
    let roll = order(cluster, &["remove", "2"]).await.unwrap();
    assert_eq!(roll.matches("anchor-").count(), 2, "{roll}");
    assert!(order(cluster, &["remove", "3"]).await.unwrap_err().contains("at least two"));
    for anchor in [3, 4] {
        until(cluster, anchor, "draftmesh_peers", |peers| peers > 0.0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_stream_is_harmed_as_anchors_join_restart_in_turn_and_replace_all_the_founders() {
    let folder = tempfile::tempdir().unwrap();
    let settings =
        Settings { anchors: 5, cost: "fast".into(), ..Settings::new(PROGRAM, folder.path()) };
    let cluster = Cluster::start_rewired(&settings, with_one_address).await.unwrap();
    let manifest = cluster.manifest();
    let client = Client::new(&manifest.urls, &manifest.api_keys);
    let traffic = Traffic::Closed { clients: 24, turns: 1 };
    let mut load = Load::start(client, Workload::new(Weights::built_in(), 2), traffic);

    let mut exchanges = Vec::new();
    let story = async {
        rebuild(&cluster).await;
        let chats = load.chats_begun() + 24;
        let mut left = chats;
        while left > 0 {
            left -= u64::from(exchanges.push_mut(load.next().await).request.number < chats);
        }
    };
    timeout(TIMEOUT, story).await.unwrap();
    exchanges.extend(load.stop().await);
    let harmed = exchanges.iter().find(|it| !it.is_finished() && it.outcome != Outcome::Cut);
    assert_eq!(harmed.map(|it| &it.outcome), None);
    assert_eq!(Oracle::new(PROGRAM).mismatches(&exchanges).await.unwrap(), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn resuming_an_anchor_calls_off_a_removal_that_could_not_finish() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(&Settings::new(PROGRAM, folder.path())).await.unwrap();
    let order = async |words: &[&str]| order_through(&cluster, 0, words).await;
    let story = async {
        assert!(order(&["remove", "9"]).await.unwrap_err().contains("not in the cluster"));
        cluster.kill("anchor-2").await.unwrap();
        while !order(&["list"]).await.is_ok_and(|list| list.contains("learner")) {
            sleep(Duration::from_millis(100)).await;
        }
        // The first request drains the anchor, and the second marks it as leaving.
        for _ in 0..2 {
            assert!(order(&["remove", "1", "--wait=0s"]).await.unwrap_err().contains("not done"));
        }
        order(&["resume", "1"]).await.unwrap();
        // This is refused if anchor 1 is still leaving. It can be repeated once it has succeeded.
        for _ in 0..2 {
            assert!(order(&["remove", "2"]).await.unwrap().contains("anchor-1"));
        }
    };
    timeout(TIMEOUT, story).await.unwrap();
}
