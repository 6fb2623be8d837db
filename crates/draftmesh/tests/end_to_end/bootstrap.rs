//! With real processes: a cluster is founded only once, and is forced to resume only on an
//! operator's order.

use std::process::Stdio;
use std::time::Duration;

use lab::cluster::{Cluster, Node, Pacing, Role, Settings};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

const PROGRAM: &str = env!("CARGO_BIN_EXE_draftmesh");
/// A limit that is reached only if something hangs.
const TIMEOUT: Duration = Duration::from_secs(120);

fn flag<'a>(node: &'a Node, name: &str) -> &'a str {
    node.flag(name).unwrap()
}

fn settings(folder: &tempfile::TempDir, anchors: usize) -> Settings {
    Settings {
        anchors,
        fleet: None,
        cost: "free".into(),
        pacing: Pacing::Spin,
        ..Settings::new(PROGRAM, folder.path())
    }
}

/// Runs `draftmesh anchors` through one anchor, with `input` typed, and returns what it said.
async fn operate(through: &Node, words: &[&str], input: &str) -> Result<String, String> {
    let mut command = Command::new(PROGRAM);
    command.arg("anchors").args(words).args(["--anchors", flag(through, "--listen")]);
    command.args(["--secrets", flag(through, "--secrets")]);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    _ = child.stdin.take().unwrap().write_all(input.as_bytes()).await;
    let output = child.wait_with_output().await.unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(said) } else { Err(said) }
}

async fn until_health_says(cluster: &Cluster, words: &str) {
    let address = cluster.manifest().url.replace("http://", "");
    let ask = async || {
        let (mut socket, mut answer) = (TcpStream::connect(&address).await?, String::new());
        socket.write_all(b"GET /health HTTP/1.1\r\nhost: x\r\nconnection: close\r\n\r\n").await?;
        socket.read_to_string(&mut answer).await.map(|_| answer)
    };
    let waiting = async {
        while !ask().await.is_ok_and(|answer| answer.contains(words)) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    if timeout(TIMEOUT, waiting).await.is_err() {
        panic!("/health never said {words}: {:?}", ask().await);
    }
}

async fn kill_all(cluster: &Cluster) {
    for anchor in 0..3 {
        cluster.kill(&format!("anchor-{anchor}")).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn erased_founders_found_nothing_by_themselves_and_a_gateway_never_changes_cluster() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(&settings(&folder, 3)).await.unwrap();
    let nodes = cluster.manifest().nodes;
    let restart_erased = async || {
        kill_all(&cluster).await;
        for node in nodes.iter().filter(|node| node.role == Role::Anchor) {
            std::fs::remove_dir_all(node.data.as_ref().unwrap()).unwrap();
            cluster.restart(&node.name).unwrap();
        }
        until_health_says(&cluster, "draftmesh anchors found").await;
    };
    restart_erased().await;
    assert!(operate(&nodes[0], &["found"], "").await.unwrap_err().contains("founded already"));
    // Delete the cluster's id, as if the secrets had been copied before the founding.
    std::fs::remove_file(folder.path().join("secrets/cluster-id")).unwrap();
    // The refusal names the first anchor that answers, and anchor 0 may be the last to start.
    let until_the_first_refuses = async {
        loop {
            let refusal = operate(&nodes[0], &["found"], "").await.unwrap_err();
            assert!(refusal.contains("belongs to cluster"), "{refusal}");
            if refusal.contains("anchor-0 belongs to") {
                return;
            }
        }
    };
    timeout(TIMEOUT, until_the_first_refuses).await.unwrap();

    restart_erased().await;
    operate(&nodes[0], &["found"], "").await.unwrap();
    until_health_says(&cluster, "another cluster").await;
    cluster.kill("gateway-0").await.unwrap();
    cluster.restart("gateway-0").unwrap();
    until_health_says(&cluster, r#""anchors_serving":3"#).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn health_names_the_anchor_that_is_awaited_and_recover_asks_before_it_resumes() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(&settings(&folder, 3)).await.unwrap();
    let nodes = cluster.manifest().nodes;
    assert!(
        operate(&nodes[0], &["recover", "--yes"], "").await.unwrap_err().contains("is serving")
    );
    kill_all(&cluster).await;
    cluster.restart("anchor-0").unwrap();
    cluster.restart("anchor-1").unwrap();
    until_health_says(&cluster, "waiting to hear from anchor-2,").await;
    let declined = operate(&nodes[0], &["recover", "--replies=keep"], "no\n").await.unwrap_err();
    assert!(
        declined.contains("No answer from anchor-2") && declined.contains("nothing was changed")
    );
    operate(&nodes[0], &["recover", "--replies=keep"], "yes\n").await.unwrap();
    until_health_says(&cluster, r#""anchors_serving":2"#).await;

    // This time the survivor is running, and restarts itself. So may the others, when they return.
    cluster.kill("anchor-1").await.unwrap();
    until_health_says(&cluster, "waiting for 2 of the voters").await;
    let refusal =
        operate(&nodes[0], &["recover", "--yes", "--replies=keep"], "").await.unwrap_err();
    assert!(refusal.contains("--never-a-cell") && refusal.contains("layout.json"), "{refusal}");
    let order = ["recover", "--yes", "--never-a-cell", "--replies=keep"];
    assert!(operate(&nodes[0], &order, "").await.unwrap().contains("no standby"));
    cluster.restart("anchor-1").unwrap();
    cluster.restart("anchor-2").unwrap();
    until_health_says(&cluster, r#""anchors_serving":3"#).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn anchors_and_gateways_reach_an_anchor_that_is_added_again_at_a_new_address() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(&settings(&folder, 3)).await.unwrap();
    let nodes = cluster.manifest().nodes;
    operate(&nodes[0], &["remove", "2"], "").await.unwrap();
    cluster.until_exited("anchor-2").await.unwrap();
    until_health_says(&cluster, r#""anchors_serving":2"#).await;

    // Its old ports are still reserved for this cluster, so it only swaps two of them.
    let (old, data) = (&nodes[2], folder.path().join("again"));
    let (link, peers) = (flag(old, "--peer-listen"), flag(old, "--listen"));
    let mut again = Command::new(PROGRAM);
    again.args(["anchor", "--id=2", "--cost=free", "--join", flag(&nodes[0], "--listen")]);
    again.args(["--address", link, "--listen", link, "--peer-listen", peers]);
    let memory = tempfile::tempdir_in(cli::shared_memory::USUAL_FOLDER).unwrap();
    again.arg("--shared-memory").arg(memory.path());
    again.args(["--metrics-listen=127.0.0.1:0", "--secrets", flag(old, "--secrets"), "--data"]);
    let _again = again.arg(data).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    until_health_says(&cluster, r#""anchors_serving":3"#).await;
}
