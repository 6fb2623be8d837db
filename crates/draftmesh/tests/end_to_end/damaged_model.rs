//! A model that computes NaN gives its callers an error, and its anchors keep running.

use std::io::Write;
use std::process::{Command, Stdio};

use lab::client::{Client, Outcome};
use lab::cluster::{Cluster, Pacing, Settings};
use lab::workload::Workload;
use model::{Message, Role};
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;

const PROGRAM: &str = env!("CARGO_BIN_EXE_draftmesh");

/// The small model, whose last tensor is the final norm, with NaN for the last of its weights.
fn damaged_model() -> Vec<u8> {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/small-model");
    let path = String::from_utf8(Command::new(script).output().unwrap().stdout).unwrap();
    let mut bytes = std::fs::read(path.trim()).unwrap();
    *bytes.last_chunk_mut().unwrap() = f32::NAN.to_le_bytes();
    bytes
}

#[tokio::test(flavor = "multi_thread")]
async fn nan_logits_are_an_error_from_the_oracle_and_from_a_cluster_that_goes_on_serving() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("damaged.gguf");
    std::fs::write(&file, damaged_model()).unwrap();
    let body = json!({
        "model": "damaged", "messages": [{"role": "user", "content": "Hello"}],
        "ignore_eos": true, "max_tokens": 8, "logprobs": true, "top_logprobs": 2,
    });

    let mut oracle = Command::new(PROGRAM);
    oracle.args(["generate", "--threads", "1", "--model"]).arg(&file);
    let mut oracle = oracle.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    writeln!(oracle.stdin.take().unwrap(), "{body}").unwrap();
    let line: Value = serde_json::from_slice(&oracle.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(line["error"]["code"], "invalid_logits", "{line}");

    let settings = Settings {
        model: Some(file),
        fleet: None,
        cost: "free".into(),
        pacing: Pacing::Spin,
        anchor_flags: ["--threads", "1", "--context-tokens", "512"].map(String::from).into(),
        ..Settings::new(PROGRAM, folder.path())
    };
    let cluster = Cluster::start(&settings).await.unwrap();
    let manifest = cluster.manifest();
    let client = Client::new(&manifest.urls, &manifest.api_keys).asking_for(&manifest.model);
    let workload = Workload::new(stand_in::Weights::built_in(), 1);
    // One request more than there are anchors, so that the last could not be served if each killed one.
    for number in 0..4 {
        let mut request = workload.request(number);
        request.chat.messages = vec![Message::new(Role::User, "Hello")];
        request.chat.max_tokens = Some(8);
        let exchange = client.send(request, &CancellationToken::new()).await;
        assert_eq!(exchange.outcome, Outcome::Broken(r#"Error("invalid_logits")"#.into()));
        assert_eq!(exchange.text, "");
    }
}
