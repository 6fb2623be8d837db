//! Real embedding models and rerankers from the hub, behind real gateways.

use std::fmt::Display;
use std::fs;
use std::num::NonZero;
use std::path::Path;
use std::time::{Duration, Instant};

use lab::cluster::{Cluster, Manifest, Settings};
use serde_json::{Value, json};
use tokio::process::Command;
use tokio::time::sleep;

const MINILM: &str = "sentence-transformers/all-MiniLM-L6-v2";
const RERANKER: &str = "cross-encoder/ms-marco-MiniLM-L6-v2";
const PYTHON: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../.venv/bin/python");
const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/embeddings.py");

fn settings(model: impl Display, data: &Path) -> Settings {
    Settings {
        fleet: None,
        cost: "fast".into(),
        gateway_flags: vec![format!("--embedding-model={model}")],
        ..Settings::new(env!("CARGO_BIN_EXE_draftmesh"), data)
    }
}

async fn check(model: &str, cells: Option<NonZero<usize>>) {
    let folder = tempfile::tempdir().unwrap();
    let mut settings = settings(model, folder.path());
    settings.topology.cells = cells;
    let cluster = Cluster::start(&settings).await.unwrap();
    let mut script = Command::new(PYTHON);
    let output = script.arg(SCRIPT).arg(cluster.manifest_path()).arg(model).output().await;
    let output = output.expect("run scripts/test, which installs the SDKs");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test]
async fn minilm_gives_the_vectors_of_sentence_transformers() {
    check(MINILM, None).await;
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

/// The body of a gateway's answer, which is empty while the gateway is down.
async fn post(cluster: &Cluster, gateway: usize, path: &str, body: Value) -> String {
    let Manifest { urls, api_key, .. } = cluster.manifest();
    let mut curl = Command::new("curl");
    curl.args(["--oauth2-bearer", &api_key, "--json", &body.to_string()]);
    let output = curl.arg(format!("{}{path}", urls[gateway])).output().await.unwrap();
    String::from_utf8(output.stdout).unwrap()
}

/// rerank.json has the scores of sentence-transformers 6.4.0. Each of its texts is repeated so many times.
#[tokio::test]
async fn a_reranker_gives_the_scores_of_sentence_transformers() {
    let folder = tempfile::tempdir().unwrap();
    let gateway_flags = vec![format!("--rerank-model={RERANKER}")];
    let settings = Settings { gateway_flags, ..settings("", folder.path()) };
    let cluster = Cluster::start(&settings).await.unwrap();
    let text = |it: &Value| it[0].as_str().unwrap().repeat(it[1].as_u64().unwrap() as usize);
    for case in serde_json::from_str::<Vec<Value>>(include_str!("../rerank.json")).unwrap() {
        let documents = Vec::from_iter(case["documents"].as_array().unwrap().iter().map(text));
        let request =
            json!({"model": RERANKER, "query": text(&case["query"]), "documents": documents});
        let answer = loop {
            let answer = post(&cluster, 0, "/v1/rerank", request.clone()).await;
            if !answer.contains("still being downloaded") {
                break answer.parse::<Value>().unwrap();
            }
        };
        let results = answer["results"].as_array().unwrap_or_else(|| panic!("{answer}"));
        assert_eq!(results.len(), documents.len());
        for result in results {
            let expected = case["scores"][result["index"].as_u64().unwrap() as usize].as_f64();
            assert!(
                (result["relevance_score"].as_f64().unwrap() - expected.unwrap()).abs() < 1e-3,
                "{result}"
            );
        }
    }
}

#[test]
fn a_model_of_the_wrong_kind_is_refused_with_the_flag_that_takes_it() {
    let fetch = |name: &str| {
        hub::folder(name.as_ref(), embedding::is_needed, &hub::Settings::from_env()).unwrap()
    };
    let as_embedder = embedding::Encoder::load(&fetch(RERANKER)).err().unwrap();
    assert!(as_embedder.to_string().contains("--rerank-model"), "{as_embedder}");
    let as_reranker = embedding::CrossEncoder::load(&fetch(MINILM)).err().unwrap();
    assert!(as_reranker.to_string().contains("--embedding-model"), "{as_reranker}");
}

/// Asks for a vector until the answer contains `expected`, and returns all the earlier answers.
async fn until_embedding_has(expected: &str, cluster: &Cluster, gateway: usize) -> String {
    let (began, mut earlier) = (Instant::now(), String::new());
    loop {
        let request = json!({"model": "mini", "input": "Hello"});
        let answer = post(cluster, gateway, "/v1/embeddings", request).await;
        if answer.contains(expected) {
            return earlier;
        }
        assert!(began.elapsed() < Duration::from_secs(300), "{answer}");
        earlier += &answer;
        sleep(Duration::from_millis(500)).await;
    }
}

#[tokio::test]
async fn gateways_whose_models_are_missing_or_differ_serve_chats_but_no_vectors() {
    const VECTOR: &str = r#""embedding":["#;
    let folder = tempfile::tempdir().unwrap();
    let [data, copy, model] = ["data", "copy", "mini"].map(|name| folder.path().join(name));
    let settings = Settings { gateways: 2, ..settings(model.display(), &data) };
    let cluster = Cluster::start(&settings).await.unwrap();
    let chats = async || {
        let chat = json!({"model": "default", "messages": [{"role": "user", "content": "Hello"}]});
        post(&cluster, 0, "/v1/chat/completions", chat).await.contains("finish_reason")
    };
    let restart = async |name| {
        cluster.kill(name).await.unwrap();
        cluster.restart(name).unwrap();
    };
    until_embedding_has("cannot be loaded", &cluster, 0).await;
    assert!(chats().await);

    let files = hub::folder(MINILM.as_ref(), embedding::is_needed, &hub::Settings::from_env());
    let mut cp = Command::new("cp");
    assert!(cp.arg("-RL").args([&files.unwrap(), &copy]).status().await.unwrap().success());
    fs::rename(copy, &model).unwrap();
    for gateway in [0, 1] {
        until_embedding_has(VECTOR, &cluster, gateway).await;
    }

    let pooling = model.join("1_Pooling/config.json");
    let original = fs::read(&pooling).unwrap();
    fs::write(&pooling, r#"{"pooling_mode": "cls"}"#).unwrap();
    restart("gateway-1").await;
    let meanwhile = until_embedding_has("has other files", &cluster, 1).await;
    assert!(!meanwhile.contains(VECTOR));
    assert_eq!(until_embedding_has(VECTOR, &cluster, 0).await, "");
    assert!(chats().await);

    // Now no gateway has the first files, but applications still have their vectors.
    restart("gateway-0").await;
    assert!(!until_embedding_has("has other files", &cluster, 0).await.contains(VECTOR));
    fs::write(&pooling, original).unwrap();
    restart("gateway-1").await;
    until_embedding_has(VECTOR, &cluster, 1).await;
}
