//! API keys are added, used and revoked on real processes, while those are paused and killed.

use std::time::Duration;

use lab::client::Http;
use lab::cluster::{Cluster, Settings, Signal};
use lab::key_changes::KeyChanges;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

const PROGRAM: &str = env!("CARGO_BIN_EXE_draftmesh");

/// A limit that is reached only if something hangs.
const TIMEOUT: Duration = Duration::from_secs(600);

/// Waits until some more keys have been added and revoked.
async fn let_keys_change(changes: &KeyChanges, keys: u64) {
    let wanted = changes.revocations() + keys;
    while changes.revocations() < wanted {
        sleep(Duration::from_millis(10)).await;
    }
}

async fn fail_every_node(cluster: &Cluster, changes: &KeyChanges) {
    for name in ["gateway-0", "anchor-0", "anchor-1", "gateway-1", "anchor-2"] {
        cluster.signal(name, Signal::SIGSTOP).unwrap();
        let_keys_change(changes, 6).await;
        cluster.signal(name, Signal::SIGCONT).unwrap();
        let_keys_change(changes, 8).await;
        cluster.kill(name).await.unwrap();
        let_keys_change(changes, 8).await;
        cluster.restart(name).unwrap();
        cluster.until_serving().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_works_at_every_gateway_from_its_addition_to_its_revocation_while_nodes_fail() {
    let folder = tempfile::tempdir().unwrap();
    let usual = Settings::new(PROGRAM, folder.path());
    let settings = Settings { gateways: 2, fleet: None, cost: "fast".into(), ..usual };
    let cluster = Cluster::start(&settings).await.unwrap();
    let manifest = cluster.manifest();
    let changes = KeyChanges::new(Http::default(), &manifest.urls, &manifest.operator_key, 1);

    let stop = CancellationToken::new();
    let faults = async {
        fail_every_node(&cluster, &changes).await;
        stop.cancel();
    };
    let both = futures::future::join(changes.run(stop.clone()), faults);
    let (findings, ()) = timeout(TIMEOUT, both).await.unwrap();

    assert_eq!(findings.violations, [""; 0]);
    for evidence in ["new keys served", "revoked keys refused"] {
        assert!(findings.evidence.contains_key(evidence), "no {evidence}");
    }
}
