//! Resuming a stream.

use proptest::prelude::*;
use protocol::serving::{FromGateway, Opened, Refusal, StreamAction, ToGateway};
use protocol::{Position, StreamId};
use serde_json::json;

use crate::rig::{Event, FINISHED, OWNER, Rig, opened, settle, tokens};

const KEY: (&str, &str) = ("idempotency-key", "first");

/// What a client that has seen `seen` tokens gets from a fresh gateway, fed `batch` at a time.
#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn resume(pieces: &[Vec<u8>], stop: &str, seen: usize, batch: usize) -> Vec<Event> {
    let mut rig = Rig::with(|settings| settings.seed = Some(seen as u64)).await;
    let headers = [KEY, ("last-event-id", &seen.to_string())];
    let fields = json!({"stop": stop, "stream_options": {"include_usage": true}});
    let (stream, response) = rig.open(&headers, fields).await;
    let mut from = 0;
    for batch in pieces.chunks(batch) {
        let end = FINISHED.filter(|_| from + batch.len() == pieces.len());
        rig.deliver(OWNER, stream, from as u32, batch, end);
        from += batch.len();
        settle().await;
    }
    response.await.unwrap().events().await
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn resuming_anywhere_gives_exactly_the_events_that_followed(
        start in "[aé図📚]{1,8}",
        stop in "[aé📚]{2,3}",
        cuts in prop::collection::vec(1..4_usize, 50),
        batch in 1..5_usize,
        stopped: bool,
    ) {
        let whole = if stopped { format!("{start}{stop}") } else { start };
        let mut bytes = whole.bytes();
        let pieces = cuts.iter().map(|&length| bytes.by_ref().take(length).collect::<Vec<_>>());
        let pieces: Vec<_> = pieces.filter(|piece| !piece.is_empty()).collect();

        let unbroken = resume(&pieces, &stop, 0, 1);
        let text: String = tokens(&unbroken).into_iter().map(|(_, text)| text).collect();
        prop_assert_eq!(text, whole.split(&stop).next().unwrap());
        for seen in 0..=pieces.len() {
            prop_assert_eq!(&resume(&pieces, &stop, seen, batch), &unbroken[seen..]);
        }
    }
}

#[test]
fn a_resume_far_into_a_long_reply_misses_nothing() {
    let pieces = vec![b"word ".to_vec(); 1000];
    let ids: Vec<_> = tokens(&resume(&pieces, "!", 700, 1000)).iter().map(|(id, _)| *id).collect();
    assert_eq!(ids, Vec::from_iter(701..=1000));
}

#[tokio::test(start_paused = true)]
async fn a_key_names_one_stream_on_every_gateway_and_only_for_its_caller() {
    async fn id(seed: u64, headers: &[(&'static str, &str)]) -> StreamId {
        Rig::with(|settings| settings.seed = Some(seed)).await.stream(headers).await.0
    }
    let stream = id(1, &[KEY]).await;
    assert_eq!(stream, id(2, &[KEY]).await);
    assert_ne!(stream, id(1, &[KEY, ("authorization", "Bearer other-key")]).await);
    assert_ne!(stream, id(1, &[("idempotency-key", "second")]).await);
    assert_ne!(id(1, &[]).await, id(2, &[]).await);
}

#[tokio::test(start_paused = true)]
async fn a_resume_may_only_find_a_stream_and_not_claim_more_than_it_has() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[KEY, ("last-event-id", "6")], json!({}));
    let asked = rig.hear_open().await;
    assert!(asked.opening.resuming);
    rig.answer(&asked, Ok(Opened { committed: Position(5), ..opened() }));
    assert_eq!(response.await.unwrap().error_param().await, (400, json!("Last-Event-ID")));
}

#[tokio::test(start_paused = true)]
async fn a_resume_needs_a_key_a_stream_and_a_position() {
    let mut rig = Rig::start().await;
    for (headers, streamed, field) in [
        (&[("last-event-id", "3")][..], true, "Last-Event-ID"),
        (&[KEY, ("last-event-id", "3")], false, "Last-Event-ID"),
        (&[KEY, ("last-event-id", "-1")], true, "Last-Event-ID"),
        (&[KEY, ("last-event-id", "4294967296")], true, "Last-Event-ID"),
        (&[("idempotency-key", "")], true, "Idempotency-Key"),
    ] {
        let response = rig.ask(headers, json!({"stream": streamed})).await.unwrap();
        assert_eq!(response.error_param().await, (400, json!(field)));
    }
    assert_eq!(rig.all_heard().await, []);
}

#[tokio::test(start_paused = true)]
async fn clients_of_one_stream_share_a_follow_that_lasts_until_the_last_leaves() {
    let mut rig = Rig::start().await;
    let (stream, first) = rig.stream(&[KEY]).await;
    rig.deliver(OWNER, stream, 0, &["a", "b"], None);
    let second = rig.ask(&[KEY, ("last-event-id", "1")], json!({}));
    assert_eq!(rig.admit().await, stream);
    let mut second = second.await.unwrap();
    assert_eq!(second.event().await.token(), Some((2, "b")));

    drop(first);
    assert_eq!(rig.all_heard().await, []);
    rig.deliver(OWNER, stream, 2, &["c"], None);
    assert_eq!(second.event().await.token(), Some((3, "c")));
    drop(second);
    assert_eq!(rig.all_heard().await, [(OWNER, FromGateway::Unfollow(stream))]);
}

#[tokio::test(start_paused = true)]
async fn a_stream_is_erased_only_by_its_own_caller_and_only_once_the_ledger_says_so() {
    let mut rig = Rig::start().await;
    let (ours, _response) = rig.stream(&[KEY]).await;
    for (key, same) in [("Bearer key", true), ("Bearer other-key", false)] {
        let erasing =
            rig.send("DELETE /v1/chat/completions", &[KEY, ("authorization", key)], vec![]);
        rig.answer_search(true).await;
        for outcome in [Refusal::Unavailable, Refusal::Erased] {
            let (anchor, FromGateway::Act { request_id, stream, action, .. }) = rig.hear().await
            else {
                panic!("not an action");
            };
            assert_eq!((stream == ours, action), (same, StreamAction::Erase));
            assert!(!erasing.is_finished());
            rig.say(anchor, ToGateway::Answer { request_id, outcome: Err(outcome) });
        }
        rig.answer_search(false).await;
        assert_eq!(erasing.await.unwrap().status, 204);
    }
}
