//! The Embeddings API, with a model whose workers the tests play.

use std::num::NonZeroUsize;

use draftmesh_gateway::{EmbeddingJob, EmbeddingQueue};
use model::Embedding;
use serde_json::{Value, json};
use tokio::sync::mpsc::Receiver;
use tokio::task::JoinHandle;

use crate::rig::{Response, Rig, settle};

async fn start() -> (Rig, Receiver<EmbeddingJob>) {
    let (queue, jobs) = EmbeddingQueue::new("mini".into(), 2, NonZeroUsize::MIN);
    (Rig::with(|settings| settings.embeddings = Some(queue)).await, jobs)
}

/// A gateway whose model answers at once.
pub(crate) async fn with_a_worker() -> Rig {
    let (rig, mut jobs) = start().await;
    tokio::spawn(async move {
        while let Some(job) = jobs.recv().await {
            answer(job);
        }
    });
    rig
}

/// Returns the job's text.
pub(crate) fn answer(EmbeddingJob { text, answer }: EmbeddingJob) -> String {
    let (vector, tokens) = (vec![text.len() as f32, 0.1], text.len().min(3));
    answer.send(Embedding { vector, tokens, truncated: text.len() > 3 }).ok();
    text
}

fn ask(rig: &Rig, headers: &[(&'static str, &str)], mut body: Value) -> JoinHandle<Response> {
    body.as_object_mut().unwrap().entry("model").or_insert("owner/mini".into());
    rig.send("POST /v1/embeddings", headers, body.to_string().into())
}

#[tokio::test(start_paused = true)]
async fn vectors_come_in_order_in_either_encoding_and_no_anchor_hears_the_text() {
    let mut rig = with_a_worker().await;
    let list = ask(&rig, &[], json!({"input": ["a", "longer"]})).await.unwrap().json().await;
    let expected = json!([
        {"object": "embedding", "index": 0, "embedding": [1.0, 0.1], "truncated": false},
        {"object": "embedding", "index": 1, "embedding": [6.0, 0.1], "truncated": true},
    ]);
    assert_eq!((&list["data"], &list["usage"]["total_tokens"]), (&expected, &json!(4)));
    let packed = ask(&rig, &[], json!({"input": "a", "encoding_format": "base64"}));
    assert_eq!(packed.await.unwrap().json().await["data"][0]["embedding"], "AACAP83MzD0=");
    assert_eq!(rig.all_heard().await, []);
}

#[tokio::test(start_paused = true)]
async fn the_embedding_model_is_listed_after_those_that_chat() {
    let rig = with_a_worker().await;
    let list = rig.get("/v1/models").await.json().await;
    assert_eq!([&list["data"][0]["id"], &list["data"][1]["id"]], ["stand-in", "mini"]);
    assert_eq!(rig.get("/v1/models/mini").await.json().await["id"], "mini");
}

#[tokio::test(start_paused = true)]
async fn one_keys_query_does_not_wait_behind_anothers_flood() {
    let (rig, mut jobs) = start().await;
    let _flood = [(); 20].map(|()| ask(&rig, &[], json!({"input": vec!["flood"; 100]})));
    settle().await;
    let _query = ask(&rig, &[("authorization", "Bearer other-key")], json!({"input": "query"}));
    settle().await;
    assert_eq!(answer(jobs.recv().await.unwrap()), "flood");
    assert_eq!(answer(jobs.recv().await.unwrap()), "query");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_hangs_up_leaves_no_work_and_a_failed_worker_gives_503() {
    let (rig, mut jobs) = start().await;
    let leaving = ask(&rig, &[], json!({"input": ["one", "two"]}));
    let mut job = jobs.recv().await.unwrap();
    leaving.abort();
    job.answer.closed().await;
    let staying = ask(&rig, &[], json!({"input": "three"}));
    assert_eq!(jobs.recv().await.unwrap().text, "three");
    assert_eq!(staying.await.unwrap().status, 503);
}

#[tokio::test(start_paused = true)]
async fn a_bad_request_is_refused_by_its_field_before_any_text_is_embedded() {
    let (rig, jobs) = start().await;
    let long = "a".repeat(131_073);
    for (body, status, field) in [
        (json!({}), 400, "input"),
        (json!({"input": []}), 400, "input"),
        (json!({"input": [[9906, 1917]]}), 400, "input"),
        (json!({"input": ["a", null]}), 400, "input[1]"),
        (json!({"input": vec!["a"; 2049]}), 400, "input"),
        (json!({"input": long}), 400, "input"),
        (json!({"input": ["a", long]}), 400, "input[1]"),
        (json!({"input": vec![&long[1..]; 32]}), 413, "input"),
        (json!({"input": "a", "dimensions": 1}), 400, "dimensions"),
        (json!({"input": "a", "encoding_format": "int8"}), 400, "encoding_format"),
        (json!({"input": "a", "normalize": false}), 400, "normalize"),
        (json!({"input": "a", "model": "stand-in"}), 404, "model"),
    ] {
        assert_eq!(ask(&rig, &[], body).await.unwrap().error_param().await, (status, field.into()));
    }
    assert!(jobs.is_empty());
    let without = Rig::start().await;
    let refusal = ask(&without, &[], json!({"input": "a"})).await.unwrap().json().await;
    assert!(refusal["error"]["message"].as_str().unwrap().contains("--embedding-model"));
}
