//! New requests while anchors fail, have no quorum or are full.

use std::time::Duration;

use protocol::Position;
use protocol::serving::{End, FromGateway, Refusal, Status, ToGateway};
use serde_json::json;
use tokio::time::{Instant, advance, sleep};

use crate::rig::{Health, OWNER, Rig, opened, settle, status};

#[tokio::test(start_paused = true)]
async fn an_opening_goes_round_failing_anchors_under_one_stream_id() {
    let mut rig = Rig::start().await;
    let began = Instant::now();
    let response = rig.ask(&[], json!({}));
    let hangs = rig.hear_open().await;
    let has_no_quorum = rig.hear_open().await;
    rig.answer(&has_no_quorum, Err(Refusal::Unavailable));
    let dies = rig.hear_open().await;
    rig.set_health(dies.anchor, Health::Killed);
    let recovers = rig.hear_open().await;
    rig.answer(&recovers, Ok(opened()));

    assert_eq!(response.await.unwrap().status, 200);
    assert!(began.elapsed() < Duration::from_millis(400));
    assert_eq!(recovers.anchor, has_no_quorum.anchor);
    assert!([has_no_quorum, dies, recovers].iter().all(|asked| asked.opening == hangs.opening));
}

#[tokio::test(start_paused = true)]
async fn a_slow_answer_still_counts_after_others_have_been_asked() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[], json!({}));
    let first = rig.hear_open().await;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(rig.all_heard().await.len(), 2);
    rig.answer(&first, Ok(opened()));
    assert_eq!(response.await.unwrap().status, 200);
}

#[tokio::test(start_paused = true)]
async fn a_new_request_waits_out_an_election() {
    let mut rig = Rig::start().await;
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    settle().await;
    let response = rig.ask(&[], json!({}));
    sleep(Duration::from_secs(2)).await;
    assert_eq!(rig.all_heard().await, []);
    rig.set_serving(2, true);
    let stream = rig.admit().await;
    assert_eq!(rig.hear().await, (2, FromGateway::Follow { stream, from: Position(0), key: None }));
    assert_eq!(response.await.unwrap().status, 200);
}

#[tokio::test(start_paused = true)]
async fn without_a_quorum_a_new_request_gets_503_and_is_cancelled_in_case_it_opened() {
    let mut rig = Rig::start().await;
    let began = Instant::now();
    let response = rig.ask(&[], json!({}));
    let stream = rig.hear_open().await.opening.stream;
    let response = response.await.unwrap();
    assert!((3..=5).contains(&began.elapsed().as_secs()));
    assert_eq!(response.headers["retry-after"], "1");
    assert_eq!(response.error_param().await.0, 503);
    assert_eq!(rig.all_heard().await.pop().unwrap().1, FromGateway::Cancel(stream));
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_never_reached_an_anchor_says_503() {
    let rig = Rig::with(|settings| settings.anchors = vec!["nowhere".into()]).await;
    assert_eq!(rig.get("/health").await.status, 503);
    assert_eq!(rig.ask(&[], json!({})).await.unwrap().status, 503);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_just_woken_is_healthy_only_if_an_anchor_confirms_a_quorum() {
    for (has_quorum, wanted) in [(true, 200), (false, 503)] {
        let rig = Rig::start().await;
        if !has_quorum {
            rig.fall_behind();
        }
        // No task runs while the clock jumps, as in a pause. The anchors then still say that they serve.
        advance(Duration::from_secs(7)).await;
        sleep(Duration::from_millis(300)).await;
        assert_eq!(rig.get("/health").await.status, wanted);
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_crashes_every_anchor_that_reads_it_reaches_only_two() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[], json!({}));
    for _ in 0..2 {
        let asked = rig.hear_open().await;
        for _ in 0..10 {
            sleep(Duration::from_millis(100)).await;
            rig.say(asked.anchor, ToGateway::Working(vec![asked.request_id]));
        }
        assert_eq!(rig.all_heard().await, []);
        rig.set_health(asked.anchor, Health::Killed);
    }
    assert_eq!(response.await.unwrap().status, 503);
    assert!(matches!(rig.all_heard().await[..], [(_, FromGateway::Cancel(_))]));
}

#[tokio::test(start_paused = true)]
async fn such_a_request_reaches_no_more_though_the_anchors_restart_at_once() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[], json!({}));
    for earlier_run in [10, 11] {
        let anchor = rig.hear_open().await.anchor;
        rig.say(anchor, ToGateway::Status(Status { boot_id: earlier_run, ..status(anchor, true) }));
        settle().await;
        rig.set_health(anchor, Health::Killed);
        settle().await;
        rig.set_health(anchor, Health::Up);
    }
    assert_eq!(response.await.unwrap().status, 503);
    assert!(matches!(rig.all_heard().await[..], [(_, FromGateway::Cancel(_))]));
}

#[tokio::test(start_paused = true)]
async fn a_request_is_not_blamed_for_the_loss_of_a_site() {
    let mut rig = Rig::start().await;
    let on_site = |rig: &Rig, anchor: usize, serving| {
        let site = ["east", "east", "west"][anchor].parse().unwrap();
        rig.say(anchor, ToGateway::Status(Status { site, ..status(anchor, serving) }));
    };
    // The third anchor has noticed that its leader is gone, before the gateway has.
    (0..3).for_each(|anchor| on_site(&rig, anchor, anchor < 2));
    settle().await;
    (0..2).for_each(|anchor| rig.set_health(anchor, Health::Paused));
    let response = rig.ask(&[], json!({}));
    sleep(Duration::from_secs(1)).await;
    on_site(&rig, 2, true);
    rig.admit().await;
    assert_eq!(response.await.unwrap().status, 200);
}

/// Bug 189.
#[tokio::test(start_paused = true)]
async fn a_request_outlasts_a_short_stall_that_breaks_every_link() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[], json!({}));
    rig.hear_open().await;
    (0..3).for_each(|anchor| rig.set_health(anchor, Health::Paused));
    sleep(Duration::from_millis(700)).await;
    assert!(!response.is_finished(), "the request was refused");
    (0..3).for_each(|anchor| rig.set_health(anchor, Health::Up));
    // The anchors may yet hear what was sent on the broken links.
    while !response.is_finished() {
        if let (anchor, FromGateway::Open { request_id, .. }) = rig.hear().await {
            rig.say(anchor, ToGateway::Opened { request_id, outcome: Ok(vec![opened()]) });
            settle().await;
        }
    }
    assert_eq!(response.await.unwrap().status, 200);
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_the_ledger_found_deadly_ends_with_an_error_that_clients_do_not_retry() {
    let mut rig = Rig::start().await;
    let (stream, response) = rig.open(&[], json!({"stream": false})).await;
    rig.deliver(OWNER, stream, 0, &["a"], Some(End::Deadly));
    let response = response.await.unwrap();
    assert_eq!(response.status, 422);
    assert_eq!(response.json().await["error"]["code"], "stream_crashed_servers");
}

#[tokio::test(start_paused = true)]
async fn health_for_new_requests_fails_while_no_anchor_has_room_for_one() {
    let rig = Rig::start().await;
    for (anchor, health) in [(0, 200), (1, 200), (2, 503)] {
        rig.say(anchor, ToGateway::Status(Status { full: true, ..status(anchor, true) }));
        settle().await;
        assert_eq!(rig.get("/health?for=new").await.status, health);
    }
    assert_eq!(rig.get("/health?for=old").await.error_param().await, (400, json!("for")));
}

/// The anchors are full, or are waiting to change their model.
#[tokio::test(start_paused = true)]
async fn a_gateway_that_can_still_resume_streams_passes_a_load_balancers_check() {
    let rig = Rig::start().await;
    for anchor in 0..3 {
        rig.say(anchor, ToGateway::Status(Status { full: true, ..status(anchor, true) }));
    }
    settle().await;
    assert_eq!(rig.get("/health").await.status, 200, "a load balancer would drop this gateway");
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    settle().await;
    for path in ["/health", "/health?for=new"] {
        assert_eq!(rig.get(path).await.json().await["error"]["code"], "service_unavailable");
    }
}
