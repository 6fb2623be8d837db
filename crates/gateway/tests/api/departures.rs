//! Clients that hang up, and those that only seem to, as they do in a copy of a virtual machine.

use std::collections::BTreeSet;
use std::time::Duration;

use protocol::StreamId;
use protocol::serving::{FromGateway, Refusal, StreamAction, ToGateway};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::rig::{FINISHED, Health, OWNER, Rig, opened, settle, tokens};

const SECOND: Duration = Duration::from_secs(1);
const KEY: [(&str, &str); 1] = [("idempotency-key", "one")];

async fn remake_links(rig: &Rig, lost: &[usize]) {
    lost.iter().for_each(|&anchor| rig.set_health(anchor, Health::Paused));
    sleep(SECOND).await;
    lost.iter().for_each(|&anchor| rig.set_health(anchor, Health::Up));
    sleep(SECOND / 4).await;
}

/// Which anchor hears each stream cancelled, from the last call until `time` from now.
async fn cancelled_within(time: Duration, rig: &mut Rig) -> Vec<(usize, StreamId)> {
    sleep(time).await;
    let cancelled = |(anchor, message)| match message {
        FromGateway::Cancel(stream) => Some((anchor, stream)),
        _ => None,
    };
    rig.all_heard().await.into_iter().filter_map(cancelled).collect()
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_lost_every_link_as_a_copy_would_cancels_only_for_later_clients() {
    let mut rig = Rig::start().await;
    let (_, earlier) = rig.stream(&[]).await;
    remake_links(&rig, &[0, 1, 2]).await;
    drop(earlier);
    assert_eq!(cancelled_within(60 * SECOND, &mut rig).await, []);

    let (stream, later) = rig.stream(&[]).await;
    drop(later);
    let cancelled = cancelled_within(Duration::ZERO, &mut rig).await;
    assert!(matches!(cancelled[..], [(_, it)] if it == stream), "{cancelled:?}");
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_kept_one_link_cancels_through_it_at_once() {
    let mut rig = Rig::start().await;
    let (stream, client) = rig.stream(&[]).await;
    remake_links(&rig, &[0, 1]).await;
    drop(client);
    assert_eq!(cancelled_within(Duration::ZERO, &mut rig).await, [(2, stream)]);
}

#[tokio::test(start_paused = true)]
async fn two_gateways_with_the_same_settings_make_different_ids() {
    let mut ids = BTreeSet::new();
    for _ in 0..2 {
        ids.insert(Rig::with(|settings| settings.seed = None).await.stream(&[]).await.0);
    }
    assert_eq!(ids.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_that_was_given_to_a_dead_link_is_sent_again_once() {
    let mut rig = Rig::start().await;
    let (stream, client) = rig.stream(&[]).await;
    // Only the first anchor serves at the moment, so it is the one that is told.
    (1..3).for_each(|anchor| rig.set_serving(anchor, false));
    settle().await;
    rig.set_health(0, Health::Paused);
    drop(client);
    settle().await;
    rig.set_serving(2, true);
    assert_eq!(cancelled_within(10 * SECOND, &mut rig).await, [(2, stream)]);
    rig.set_serving(1, true);
    remake_links(&rig, &[2]).await;
    assert_eq!(cancelled_within(10 * SECOND, &mut rig).await, []);
}

/// With one anchor back, a single queue has to take them all.
#[tokio::test(start_paused = true)]
async fn the_cancellations_of_a_long_outage_all_arrive_although_they_exceed_a_links_queue() {
    for returning in [&[0, 1, 2][..], &[0]] {
        let mut rig = Rig::with(|settings| settings.max_connections = 16).await;
        let (rounds, at_once) = (1500, 4);
        (0..3).for_each(|anchor| rig.set_serving(anchor, false));
        settle().await;
        for _ in 0..rounds {
            for refused in Vec::from_iter((0..at_once).map(|_| rig.ask(&[], json!({})))) {
                refused.await.unwrap();
            }
        }
        returning.iter().for_each(|&anchor| rig.set_serving(anchor, true));
        let cancelled = cancelled_within(10 * SECOND, &mut rig).await;
        assert_eq!(cancelled.len(), rounds * at_once, "through anchors {returning:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stopping_gateway_cancels_the_stream_of_its_last_client_before_it_exits() {
    for lost in [&[][..], &[0, 1]] {
        let mut rig = Rig::start().await;
        let (stream, client) = rig.stream(&[]).await;
        remake_links(&rig, lost).await;
        rig.stop();
        drop(client);
        while rig.hear().await.1 != FromGateway::Cancel(stream) {}
        timeout(SECOND, rig.gateway).await.unwrap().unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_stopping_gateway_that_is_cut_off_does_not_wait_to_cancel() {
    let mut rig = Rig::start().await;
    let (_, client) = rig.stream(&[]).await;
    (0..3).for_each(|anchor| rig.set_health(anchor, Health::Killed));
    sleep(SECOND).await;
    rig.stop();
    drop(client);
    let stopped = Instant::now();
    rig.gateway.await.unwrap().unwrap();
    assert_eq!(stopped.elapsed().as_secs(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_client_with_a_key_gets_the_rest_of_its_reply_however_late_it_returns() {
    let mut rig = Rig::start().await;
    let (stream, client) = rig.stream(&KEY).await;
    drop(client);
    assert_eq!(cancelled_within(300 * SECOND, &mut rig).await, []);

    let (found, mut client) = rig.stream(&[KEY[0], ("last-event-id", "1")]).await;
    assert_eq!(found, stream);
    rig.deliver(OWNER, stream, 0, &["a", "b"], FINISHED);
    assert_eq!(tokens(&client.events().await), [(2, "b")]);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_stays_gets_its_whole_reply_however_long_its_gateway_is_cut_off() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[], json!({}));
    let asked = rig.hear_open().await;
    rig.answer(&asked, Ok(opened()));
    let mut client = response.await.unwrap();
    let events = tokio::spawn(async move { client.events().await });
    (0..3).for_each(|anchor| rig.set_health(anchor, Health::Paused));
    sleep(300 * SECOND).await;
    remake_links(&rig, &[0, 1, 2]).await;
    assert_eq!(cancelled_within(10 * SECOND, &mut rig).await, []);
    rig.deliver(OWNER, asked.opening.stream, 0, &["a", "b"], FINISHED);
    assert_eq!(tokens(&events.await.unwrap()), [(1, "a"), (2, "b")]);
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_goes_to_another_anchor_if_its_own_stops_serving() {
    let mut rig = Rig::start().await;
    let (stream, client) = rig.stream(&[]).await;
    drop(client);
    let [(first, _)] = cancelled_within(SECOND, &mut rig).await[..] else { panic!() };
    rig.set_serving(first, false);
    let again = cancelled_within(SECOND, &mut rig).await;
    assert!(matches!(again[..], [(anchor, it)] if anchor != first && it == stream), "{again:?}");
}

#[tokio::test(start_paused = true)]
async fn a_request_is_refused_only_once_its_unanswered_attempt_can_no_longer_run() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[], serde_json::json!({}));
    let (_unanswered, second) = (rig.hear_open().await, rig.hear_open().await);
    rig.answer(&second, Err(Refusal::OverQuota { at_once: std::num::NonZero::<u32>::MIN }));
    let heard = rig.all_heard().await;
    let [(anchor, FromGateway::Act { request_id, stream, action, .. })] = heard[..] else {
        panic!("{heard:?}")
    };
    assert_eq!(
        (stream, action, response.is_finished()),
        (second.opening.stream, StreamAction::Erase, false)
    );
    rig.say(anchor, ToGateway::Answer { request_id, outcome: Err(Refusal::Erased) });
    assert_eq!(response.await.unwrap().status, 429);
}
