//! Nodes whose logs cannot be written, or that a stranger tries to fill.

use std::time::Duration;

use lab::cluster::{Cluster, Settings};
use nix::sys::signal::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

const PROGRAM: &str = env!("CARGO_BIN_EXE_draftmesh");
/// A limit that is reached only if something hangs.
const TIMEOUT: Duration = Duration::from_secs(300);

async fn start(folder: &tempfile::TempDir) -> Cluster {
    let settings = Settings { fleet: None, ..Settings::new(PROGRAM, folder.path()) };
    Cluster::start(&settings).await.unwrap()
}

#[tokio::test]
async fn nodes_serve_although_their_log_is_full() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = start(&folder).await;
    for node in cluster.manifest().nodes {
        cluster.kill(&node.name).await.unwrap();
        std::fs::remove_file(&node.log).unwrap();
        std::os::unix::fs::symlink("/dev/full", &node.log).unwrap();
        cluster.restart(&node.name).unwrap();
        tokio::select! {
            served = timeout(TIMEOUT, cluster.until_serving()) => served.unwrap(),
            _ = cluster.until_exited(&node.name) => panic!("{} exited", node.name),
        }
    }
}

#[tokio::test]
async fn a_caller_with_no_credential_cannot_fill_an_anchors_log() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = start(&folder).await;
    let anchor = cluster.manifest().nodes.remove(0);
    for _ in 0..2000 {
        let mut connection = TcpStream::connect(anchor.flag("--listen").unwrap()).await.unwrap();
        // A TLS alert that says "bad certificate".
        _ = connection.write_all(&[21, 3, 3, 0, 2, 2, 42]).await;
        _ = connection.read_to_end(&mut Vec::new()).await;
    }
    cluster.signal(&anchor.name, Signal::SIGTERM).unwrap();
    timeout(TIMEOUT, cluster.until_exited(&anchor.name)).await.unwrap().unwrap();
    let lines = std::fs::read_to_string(&anchor.log).unwrap().matches("refused a link").count();
    assert!((1..500).contains(&lines), "{lines}");
}
