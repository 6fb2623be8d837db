//! What a gateway adds to the daily totals.

use std::num::NonZeroUsize;

use draftmesh_gateway::EmbeddingQueue;
use protocol::serving::{FromGateway, Refusal, ToGateway};
use protocol::usage::{BatchId, REPORT_EVERY, Request, Sheets};
use serde_json::json;
use tokio::time::Instant;

use crate::embeddings::{MINI, answer, hear_from_anchor};
use crate::rig::Rig;

/// Gives the next batch this `outcome`. Returns its id, and each line's model and embedded tokens.
async fn next_batch(
    rig: &mut Rig,
    outcome: Result<Sheets, Refusal>,
) -> (BatchId, Vec<(String, u64)>) {
    loop {
        if let (anchor, FromGateway::Usage { request_id, request: Request::Add(id, lines) }) =
            rig.hear().await
        {
            rig.say(anchor, ToGateway::Usage { request_id, outcome });
            return (
                id,
                lines.iter().map(|(model, _, it)| (model.into(), it.embedding_tokens)).collect(),
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_repeated_unchanged_until_it_is_confirmed_and_a_flood_makes_only_one_more() {
    let (queue, mut jobs) = EmbeddingQueue::new("mini", NonZeroUsize::MIN);
    queue.model.set_loaded(Some(MINI));
    hear_from_anchor(&queue, Vec::new());
    let mut rig =
        Rig::with(|it| (it.name, it.embeddings) = (Some("gateway".into()), Some(queue))).await;
    let body = json!({"model": "mini", "input": "ab"}).to_string().into_bytes();
    let mut embed = async |rig: &Rig| {
        let stranger =
            rig.send("POST /v1/embeddings", &[("authorization", "Bearer x")], body.clone());
        let response = rig.send("POST /v1/embeddings", &[], body.clone());
        answer(jobs.recv().await.unwrap());
        assert_eq!([stranger.await.unwrap().status, response.await.unwrap().status], [401, 200]);
    };
    embed(&rig).await;
    let first = next_batch(&mut rig, Err(Refusal::Unavailable)).await;
    assert_eq!(first.1, [("mini".into(), 2)]);
    for _ in 0..100 {
        embed(&rig).await;
    }
    let outage = Instant::now();
    while outage.elapsed() < 4 * REPORT_EVERY {
        assert_eq!(next_batch(&mut rig, Err(Refusal::Unavailable)).await, first);
    }
    let mut second = first.clone();
    while second == first {
        second = next_batch(&mut rig, Ok(Sheets::default())).await;
    }
    assert_eq!(second, (BatchId { number: 2, ..first.0 }, vec![("mini".into(), 200)]));
}

#[tokio::test(start_paused = true)]
async fn texts_that_were_embedded_before_a_client_hung_up_are_counted() {
    let (queue, mut jobs) = EmbeddingQueue::new("mini", NonZeroUsize::MIN);
    queue.model.set_loaded(Some(MINI));
    hear_from_anchor(&queue, Vec::new());
    let mut rig =
        Rig::with(|it| (it.name, it.embeddings) = (Some("gateway".into()), Some(queue))).await;
    let body = json!({"model": "mini", "input": ["ab", "c"]}).to_string().into_bytes();
    let leaving = rig.send("POST /v1/embeddings", &[], body);
    answer(jobs.recv().await.unwrap());
    let mut second = jobs.recv().await.unwrap();
    leaving.abort();
    second.answer.closed().await;
    let batch = tokio::time::timeout(4 * REPORT_EVERY, next_batch(&mut rig, Ok(Sheets::default())));
    assert_eq!(batch.await.unwrap().1, [("mini".into(), 2)]);
}
