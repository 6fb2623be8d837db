//! What may become of a request that has been sent to more than one anchor.

use std::time::Duration;

use protocol::serving::{FromGateway, Limit, Refusal, ToGateway};
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::cells::{announce, layout};
use crate::rig::{Health, Rig, opened, settle};

const FULL: Refusal = Refusal::Full { limit: Limit::KvCache, retry_after: Duration::ZERO };
const KEY: &[(&str, &str)] = &[("idempotency-key", "once")];

#[tokio::test(start_paused = true)]
async fn a_request_that_stalls_each_anchor_before_killing_it_reaches_only_two() {
    let mut rig = Rig::start().await;
    let (response, mut readers) = (rig.ask(&[], json!({})), Vec::new());
    for _ in 0..2 {
        let asked = rig.hear_open().await;
        rig.say(asked.anchor, ToGateway::Working(vec![asked.request_id]));
        settle().await;
        rig.set_health(asked.anchor, Health::Paused);
        readers.push(asked.anchor);
    }
    sleep(Duration::from_millis(500)).await;
    readers.into_iter().for_each(|anchor| rig.set_health(anchor, Health::Killed));
    assert_eq!(response.await.unwrap().status, 503);
    assert!(matches!(rig.all_heard().await[..], [(_, FromGateway::Cancel(_))]));
}

#[tokio::test(start_paused = true)]
async fn a_third_anchor_is_asked_on_time_if_the_second_is_only_waiting_for_the_ledger() {
    let mut rig = Rig::start().await;
    let (response, began) = (rig.ask(&[], json!({})), Instant::now());
    let paused = rig.hear_open().await;
    rig.set_health(paused.anchor, Health::Paused);
    rig.hear_open().await;
    rig.admit().await;
    assert!(began.elapsed() < Duration::from_millis(510));
    assert_eq!(response.await.unwrap().status, 200);
}

/// The first refusal is that of a cluster which has become a cell, and the second that of a cell which has not heard
/// of an operator's order.
#[tokio::test(start_paused = true)]
async fn an_id_that_will_be_sent_again_is_neither_erased_nor_cancelled() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[], json!({}));
    for _ in 0..2 {
        let (_slow, prompt) = (rig.hear_open().await, rig.hear_open().await);
        announce(&rig, layout(1, 1)).await;
        rig.answer(&prompt, Err(Refusal::Fenced));
    }
    rig.admit().await;
    let response = response.await.unwrap();
    assert_eq!(response.status, 200);
    sleep(Duration::from_secs(1)).await;
    assert!(matches!(rig.all_heard().await[..], [(_, FromGateway::Follow { .. })]));
}

#[tokio::test(start_paused = true)]
async fn a_request_with_a_key_gets_429_only_once_no_slower_attempt_can_answer() {
    for (late_answer, status) in [(Some(Err(FULL)), 429), (Some(Ok(opened())), 200), (None, 429)] {
        let mut rig = Rig::start().await;
        let response = rig.ask(KEY, json!({}));
        let (slow, prompt) = (rig.hear_open().await, rig.hear_open().await);
        rig.answer(&prompt, Err(FULL));
        sleep(Duration::from_millis(300)).await;
        match late_answer {
            Some(answer) => rig.answer(&slow, answer),
            None => rig.set_health(slow.anchor, Health::Killed),
        }
        assert_eq!(response.await.unwrap().status, status);
        let bars = |it: &(_, _)| matches!(it.1, FromGateway::Act { .. } | FromGateway::Cancel(_));
        assert!(!rig.all_heard().await.iter().any(bars), "the key must stay usable");
    }
}

/// Bug 1757. The first anchor may have passed the request on before it failed.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "nothing has shown that it did not start")]
async fn a_request_with_a_key_is_looked_for_or_barred_if_its_first_anchor_fails_as_it_is_refused() {
    let mut rig = Rig::start().await;
    let _response = rig.ask(KEY, json!({}));
    let (slow, prompt) = (rig.hear_open().await, rig.hear_open().await);
    rig.answer(&prompt, Err(FULL));
    sleep(Duration::from_millis(300)).await;
    rig.set_health(slow.anchor, Health::Killed);
    sleep(Duration::from_secs(1)).await;
    let settles = |it: &(_, _)| {
        matches!(
            it.1,
            FromGateway::Open { .. } | FromGateway::OpenKeyed { .. } | FromGateway::Act { .. }
        )
    };
    assert!(rig.all_heard().await.iter().any(settles), "nothing has shown that it did not start");
}
