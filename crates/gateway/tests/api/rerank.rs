//! The Rerank API, with a model whose worker the tests play.

use std::num::NonZeroUsize;
use std::time::Duration;

use draftmesh_gateway::{EmbeddingJob, RerankQueue, Settings};
use model::Embedding;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::embeddings::MINI;
use crate::rig::{Response, Rig};

/// Gives a gateway a reranker whose score is how often the document has the query.
pub(crate) fn add_reranker(settings: &mut Settings) {
    let (queue, mut jobs) = RerankQueue::new("owner/ranker", NonZeroUsize::MIN);
    queue.model.set_loaded(Some(MINI));
    settings.reranker = Some(queue);
    tokio::spawn(async move {
        while let Some(EmbeddingJob { text: (query, document), answer }) = jobs.recv().await {
            let vector = vec![document.matches(&query).count() as f32];
            answer.send(Embedding { vector, tokens: 5, truncated: document.len() > 3 }).ok();
        }
    });
}

async fn ask(rig: &Rig, path: &str, body: Value) -> Response {
    rig.send(&format!("POST {path}"), &[], body.to_string().into()).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn the_best_documents_come_first_on_every_path_and_no_anchor_hears_them() {
    let mut rig = Rig::with(add_reranker).await;
    let documents = json!(["b", "ab", {"text": "aaaa", "id": 7}, "ba"]);
    let expected = json!([
        {"index": 2, "relevance_score": 4.0, "truncated": true, "document": {"text": "aaaa"}},
        {"index": 1, "relevance_score": 1.0, "truncated": false, "document": {"text": "ab"}},
        {"index": 3, "relevance_score": 1.0, "truncated": false, "document": {"text": "ba"}},
    ]);
    for (path, model) in
        [("/v1/rerank", "owner/ranker"), ("/v2/rerank", "ranker"), ("/rerank", "default")]
    {
        let body = json!({"model": model, "query": "a", "documents": documents, "top_n": 3});
        let ranking = ask(&rig, path, body).await.json().await;
        assert_eq!(
            (&ranking["results"], &ranking["usage"]["total_tokens"]),
            (&expected, &json!(20))
        );
    }
    let body = json!({"query": "a", "documents": ["b"], "top_n": 0, "return_documents": false});
    let ranking = ask(&rig, "/v1/rerank", body).await.json().await;
    assert_eq!(
        ranking["results"],
        json!([{"index": 0, "relevance_score": 0.0, "truncated": false}])
    );
    assert_eq!(rig.all_heard().await, []);
    assert_eq!(rig.get("/v1/models").await.json().await["data"][1]["id"], "ranker");
}

#[tokio::test(start_paused = true)]
async fn a_bad_request_to_rerank_is_refused_by_its_field() {
    let (rig, long) = (Rig::with(add_reranker).await, "a".repeat(131_073));
    for (field, value, status, param) in [
        ("query", json!(null), 400, "query"),
        ("query", json!(long), 400, "query"),
        ("documents", json!([]), 400, "documents"),
        ("documents", json!(vec!["a"; 2049]), 400, "documents"),
        ("documents", json!(["a", {"text": long}]), 400, "documents[1]"),
        ("documents", json!(["a", {"title": "b"}]), 400, "documents[1]"),
        ("documents", json!([{"text": "a", "image": "b"}]), 400, "documents[0].image"),
        ("documents", json!(vec![&long[1..]; 32]), 413, "documents"),
        ("top_n", json!(-1), 400, "top_n"),
        ("max_tokens_per_doc", json!(9), 400, "max_tokens_per_doc"),
        ("model", json!("stand-in"), 404, "model"),
    ] {
        let mut body = json!({"query": "a", "documents": ["a"]});
        body[field] = value;
        assert_eq!(ask(&rig, "/v1/rerank", body).await.error_param().await, (status, json!(param)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_says_why_it_cannot_rerank() {
    let (queue, _jobs) = RerankQueue::new("ranker", NonZeroUsize::MIN);
    queue.model.set_loaded(None);
    for (reranker, status, reason) in
        [(None, 404, "--rerank-model"), (Some(queue), 503, "cannot be loaded")]
    {
        let rig = Rig::with(|settings| settings.reranker = reranker).await;
        let answer = ask(&rig, "/v1/rerank", json!({})).await;
        assert_eq!(answer.status, status);
        assert!(answer.json().await.to_string().contains(reason));
    }
}

/// Bug 1635. One pair of the long query takes ten times as long as all of the other key's together.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the long query took a turn for each of them")]
async fn keys_share_a_reranker_by_its_time_however_long_their_queries_are() {
    let (queue, mut jobs) = RerankQueue::new("ranker", NonZeroUsize::MIN);
    queue.model.set_loaded(Some(MINI));
    let rig = Rig::with(|settings| settings.reranker = Some(queue)).await;
    for (key, query, count) in [("key", "long ".repeat(20_000), 100), ("other-key", "a".into(), 10)]
    {
        let body = json!({"query": query, "documents": vec!["b"; count]}).to_string();
        rig.send("POST /v1/rerank", &[("authorization", &format!("Bearer {key}"))], body.into());
        sleep(Duration::from_secs(1)).await;
    }
    let (mut short, mut long) = (0, 0);
    while short < 10 {
        let EmbeddingJob { text: (query, _), answer } = jobs.recv().await.unwrap();
        let (count, ms) = if query == "a" { (&mut short, 10) } else { (&mut long, 1_000) };
        *count += 1;
        sleep(Duration::from_millis(ms)).await;
        answer.send(Embedding { vector: vec![0.0], tokens: 5, truncated: false }).unwrap();
    }
    // One had begun, and the next may have been queued before its cost was known.
    assert!(long <= 2, "the long query took a turn for each of them: {long}");
}
