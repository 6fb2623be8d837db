//! Real embedding models from the hub, behind real gateways.

use std::num::NonZero;

use lab::cluster::{Cluster, Settings};
use tokio::process::Command;

const PYTHON: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../.venv/bin/python");
const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/embeddings.py");

async fn check(model: &str, cells: Option<NonZero<usize>>) {
    let folder = tempfile::tempdir().unwrap();
    let mut settings = Settings {
        fleet: None,
        cost: "fast".into(),
        gateway_flags: vec![format!("--embedding-model={model}")],
        ..Settings::new(env!("CARGO_BIN_EXE_draftmesh"), folder.path())
    };
    settings.topology.cells = cells;
    let cluster = Cluster::start(&settings).await.unwrap();
    let mut script = Command::new(PYTHON);
    let output = script.arg(SCRIPT).arg(cluster.manifest_path()).arg(model).output().await;
    let output = output.expect("run scripts/test, which installs the SDKs");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test]
async fn minilm_gives_the_vectors_of_sentence_transformers() {
    check("sentence-transformers/all-MiniLM-L6-v2", None).await;
}

#[tokio::test]
async fn so_does_e5_in_front_of_two_cells() {
    check("intfloat/e5-small-v2", NonZero::new(2)).await;
}

#[tokio::test]
#[ignore = "it downloads 0.4 GB; run it after a change to embedding/src/mpnet.rs"]
async fn so_does_mpnet() {
    check("sentence-transformers/all-mpnet-base-v2", None).await;
}
