//! What a gateway adds to the daily totals.

use std::num::NonZeroUsize;
use std::time::Duration;

use draftmesh_gateway::EmbeddingQueue;
use protocol::serving::{FromGateway, Refusal, ToGateway};
use protocol::usage::{BatchId, Day, Lines, REPORT_EVERY, Request, Sheet, SheetId, Sheets};
use secrets::{Grant, KeyLimits, Keyring, Kind};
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

/// Plays a ledger for `time`, which has these `lines` for today.
async fn keep_totals(rig: &mut Rig, lines: &mut Lines, time: Duration) {
    let playing = async {
        loop {
            let (anchor, FromGateway::Usage { request_id, request }) = rig.hear().await else {
                continue;
            };
            if let Request::Add(_, batch) = request {
                lines.extend(batch.iter());
            }
            let sheets = vec![Sheet::new(SheetId { day: Day(20_270_315), ledger: 0 }, 1, lines)];
            let outcome = Ok(Sheets { sheets, ..Sheets::default() });
            rig.say(anchor, ToGateway::Usage { request_id, outcome });
        }
    };
    tokio::time::timeout(time, playing).await.ok();
}

/// Bug 1762. The first key has a line for the day, but comes too late for one in the gateway's second batch.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "its row is short and not marked")]
async fn a_row_has_all_its_keys_use_or_is_marked_although_a_batch_had_too_many_keys() {
    let key = |name: &str, kind| Grant::new(name, kind, KeyLimits::default(), name);
    let keys = (0..=Lines::MAX).map(|number| key(&format!("app-{number}"), Kind::ApiKey));
    let keys = Keyring::of(Vec::from_iter(keys.chain([key("operator", Kind::OperatorKey)])));
    let (queue, mut jobs) = EmbeddingQueue::new("mini", NonZeroUsize::MIN);
    queue.model.set_loaded(Some(MINI));
    hear_from_anchor(&queue, Vec::new());
    let mut rig = Rig::with(|it| {
        (it.name, it.embeddings, it.keys) = (Some("gateway".into()), Some(queue), keys)
    })
    .await;
    let mut lines = Lines::default();
    for batch in [vec![0], (0..=Lines::MAX).rev().collect()] {
        for number in batch {
            let body = json!({"model": "mini", "input": "a"}).to_string().into_bytes();
            let headers = [("authorization", &*format!("Bearer app-{number}"))];
            let response = rig.send("POST /v1/embeddings", &headers, body);
            answer(jobs.recv().await.unwrap());
            assert_eq!(response.await.unwrap().status, 200);
        }
        keep_totals(&mut rig, &mut lines, 2 * REPORT_EVERY).await;
    }
    let operator = [("authorization", "Bearer operator")];
    let report = rig.send("GET /operator/usage?by=key", &operator, Vec::new());
    keep_totals(&mut rig, &mut lines, Duration::from_secs(1)).await;
    let report = report.await.unwrap().json().await;
    assert_eq!(report["total"]["embedding_tokens"], Lines::MAX + 2);
    let mut rows = report["rows"].as_array().unwrap().iter();
    let row = rows.find(|it| it["name"].as_str().unwrap().starts_with("app-0")).unwrap();
    let is_honest = row["embedding_tokens"] == 2 || row["name"] == "app-0 (at least)";
    assert!(is_honest, "its row is short and not marked: {row}");
}
