//! The Embeddings API, with a model whose workers the tests play.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use draftmesh_gateway::{EmbeddingJob, EmbeddingQueue, EncoderSummary, Settings};
use model::Embedding;
use protocol::report::{GatewayReport, Report};
use serde_json::{Value, json};
use tokio::sync::mpsc::Receiver;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::rig::{Response, Rig, settle};

pub(crate) const MINI: EncoderSummary =
    EncoderSummary { dimensions: 2, digest: [3; 32], reported_digest: [1; 32] };

/// A gateway that has yet to load its model.
async fn loading() -> (Rig, Arc<EmbeddingQueue>, Receiver<EmbeddingJob>) {
    let (queue, jobs) = EmbeddingQueue::new("owner/mini", NonZeroUsize::MIN);
    (Rig::with(|settings| settings.embeddings = Some(queue.clone())).await, queue, jobs)
}

async fn start() -> (Rig, Receiver<EmbeddingJob>) {
    let (rig, queue, jobs) = loading().await;
    queue.model.set_loaded(Some(MINI));
    hear_from_anchor(&queue, Vec::new());
    (rig, jobs)
}

/// Plays an anchor whose ledger keeps no record of embedding models.
pub(crate) fn hear_from_anchor(queue: &EmbeddingQueue, gateways: Vec<(Duration, GatewayReport)>) {
    let (uptime, embedding_model) = (Duration::from_secs(2), queue.model.identity());
    let own = GatewayReport { uptime, embedding_model, ..GatewayReport::default() };
    queue.model.set_recorded(None);
    queue.model.compare(&own, [Report { serving: true, gateways, ..Report::default() }].iter());
}

async fn answer_all(mut jobs: Receiver<EmbeddingJob>) {
    while let Some(job) = jobs.recv().await {
        answer(job);
    }
}

/// A gateway whose model answers at once.
pub(crate) async fn with_a_worker() -> Rig {
    with_a_worker_and(|_| {}).await
}

pub(crate) async fn with_a_worker_and(adjust: fn(&mut Settings)) -> Rig {
    let (queue, jobs) = EmbeddingQueue::new("owner/mini", NonZeroUsize::MIN);
    queue.model.set_loaded(Some(MINI));
    hear_from_anchor(&queue, Vec::new());
    tokio::spawn(answer_all(jobs));
    Rig::with(|settings| {
        settings.embeddings = Some(queue);
        adjust(settings);
    })
    .await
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
        (json!({"input": "a", "model": "another/mini"}), 404, "model"),
        (json!({"input": "a", "model": "default"}), 404, "model"),
    ] {
        assert_eq!(ask(&rig, &[], body).await.unwrap().error_param().await, (status, field.into()));
    }
    assert!(jobs.is_empty());
    let without = Rig::start().await;
    let refusal = ask(&without, &[], json!({"input": "a"})).await.unwrap().json().await;
    assert!(refusal["error"]["message"].as_str().unwrap().contains("--embedding-model"));
}

#[tokio::test(start_paused = true)]
async fn another_servers_setting_is_accepted_only_at_the_value_that_describes_these_vectors() {
    let rig = with_a_worker().await;
    for (field, ours, other) in [
        ("embed_dtype", json!("float32"), json!("bfloat16")),
        ("output_dtype", json!("float"), json!("int8")),
        ("endianness", json!("little"), json!("big")),
        ("truncation_side", json!("right"), json!("left")),
        ("truncation_direction", json!("Right"), json!("Left")),
        ("use_activation", json!(null), json!(false)),
        ("output_dimension", json!(null), json!(1)),
        ("input_type", json!(null), json!("query")),
    ] {
        let with = |value| ask(&rig, &[], json!({"input": "a", field: value}));
        assert_eq!(with(ours).await.unwrap().status, 200, "{field}");
        assert_eq!(with(other).await.unwrap().error_param().await, (400, field.into()));
    }
}

#[tokio::test(start_paused = true)]
async fn no_text_is_embedded_until_the_model_has_been_compared_with_the_other_gateways() {
    let (rig, queue, mut jobs) = loading().await;
    hear_from_anchor(&queue, Vec::new());
    queue.model.set_loaded(Some(MINI));
    assert_eq!(ask(&rig, &[], json!({"input": "early"})).await.unwrap().status, 503);
    let waiting = ask(&rig, &[], json!({"input": "in time"}));
    settle().await;
    hear_from_anchor(&queue, Vec::new());
    assert_eq!(answer(jobs.recv().await.unwrap()), "in time");
    assert_eq!(waiting.await.unwrap().status, 200);
}

#[tokio::test(start_paused = true)]
async fn other_files_under_the_same_name_stop_embeddings_until_their_gateway_reports_a_change() {
    let (rig, queue, jobs) = loading().await;
    tokio::spawn(answer_all(jobs));
    queue.model.set_loaded(Some(MINI));
    let other = |age_s, name: &str, digest| {
        let embedding_model = Some((name.into(), [digest; 32]));
        let report = GatewayReport {
            name: "mesh1:8443".into(),
            embedding_model,
            ..GatewayReport::default()
        };
        (Duration::from_secs(age_s), report)
    };
    for (reports, status) in [
        (vec![other(0, "mini", 1)], 200),
        (vec![other(0, "mini", 2), other(9, "mini", 1)], 503),
        (vec![], 503),
        (vec![other(0, "mini", 1), other(9, "mini", 2)], 200),
        (vec![other(0, "maxi", 2)], 200),
    ] {
        hear_from_anchor(&queue, reports);
        assert_eq!(ask(&rig, &[], json!({"input": "a"})).await.unwrap().status, status);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_of_the_same_name_is_compared_too_unless_it_has_stopped_reporting() {
    for (age_s, status) in [(1, 503), (4, 503), (20, 200)] {
        let (rig, queue, jobs) = loading().await;
        tokio::spawn(answer_all(jobs));
        queue.model.set_loaded(Some(MINI));
        let embedding_model = Some(("mini".into(), [2; 32]));
        let namesake = GatewayReport { embedding_model, ..GatewayReport::default() };
        hear_from_anchor(&queue, vec![(Duration::from_secs(age_s), namesake)]);
        assert_eq!(ask(&rig, &[], json!({"input": "a"})).await.unwrap().status, status);
    }
}

#[tokio::test(start_paused = true)]
async fn once_the_ledger_has_a_record_it_alone_decides_which_gateways_serve() {
    for (recorded, others, status) in [(3, 2, 200), (2, 1, 503), (1, 1, 503)] {
        let (rig, queue, jobs) = loading().await;
        tokio::spawn(answer_all(jobs));
        queue.model.set_loaded(Some(MINI));
        let (name, embedding_model) = ("mesh1:8443".into(), Some(("mini".into(), [others; 32])));
        let other = GatewayReport { name, embedding_model, ..GatewayReport::default() };
        hear_from_anchor(&queue, vec![(Duration::ZERO, other)]);
        queue.model.set_recorded(Some([recorded; 32]));
        assert_eq!(ask(&rig, &[], json!({"input": "a"})).await.unwrap().status, status);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stopping_gateway_serves_a_batch_for_as_long_as_it_is_embedded_and_downloaded() {
    let (mut rig, mut jobs) = start().await;
    let response = ask(&rig, &[], json!({"input": vec!["a"; 20]}));
    settle().await;
    rig.stop();
    for _ in 0..20 {
        sleep(Duration::from_secs(25)).await;
        let embedding = Embedding { vector: vec![0.125; 20_000], tokens: 1, truncated: false };
        jobs.try_recv().expect("the batch goes on").answer.send(embedding).ok();
    }
    let (mut response, mut body) = (response.await.unwrap(), Vec::new());
    while let Ok(chunk) = response.chunk().await {
        // The client takes 20 kB a second.
        sleep(Duration::from_micros(50) * chunk.len() as u32).await;
        body.extend(chunk);
    }
    assert_eq!(serde_json::from_slice::<Value>(&body).unwrap()["data"][19]["index"], 19);
}
