//! Anchors that die, hang, lag or repeat themselves.

use std::time::Duration;

use protocol::cluster::{Awaited, LedgerId, Membership, MembershipId};
use protocol::serving::{End, FromGateway, Opened, Refusal, Status, ToGateway};
use protocol::{AnchorId, ClusterId, Epoch, Position, StreamId};
use serde_json::json;
use tokio::task::JoinHandle;
use tokio::time::{Instant, advance, sleep};

use crate::rig::{
    Event, FINISHED, GRACE, Health, OWNER, Response, Rig, opened, settle, status, tokens,
};

#[tokio::test(start_paused = true)]
async fn a_follow_moves_within_400_ms_when_its_anchor_dies_or_hangs() {
    for (fault, limit_ms) in [(Health::Killed, 1), (Health::Paused, 401)] {
        let mut rig = Rig::start().await;
        let (stream, mut response) = rig.stream(&[]).await;
        // The anchor fails between two tokens that split one character.
        rig.deliver(OWNER, stream, 0, &[&b"caf"[..], b"\xc3"], None);
        settle().await;
        let failed = Instant::now();
        rig.set_health(OWNER, fault);

        let (survivor, follow) = rig.hear().await;
        assert!(failed.elapsed() <= Duration::from_millis(limit_ms));
        assert_eq!(follow, FromGateway::Follow { stream, from: Position(2) });
        rig.deliver(survivor, stream, 2, &[b"\xa9"], FINISHED);
        assert_eq!(tokens(&response.events().await), [(1, "caf"), (2, ""), (3, "é")]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_names_a_model_gets_no_reply_of_another() {
    let mut rig = Rig::start().await;
    let newer = Opened { model: "newer".into(), ..opened() };
    let unknown = Refusal::UnknownModel { served: "newer".into() };
    for (outcome, status) in [(Err(unknown), 404), (Ok(newer), 422)] {
        let response = rig.ask(&[("idempotency-key", "one")], json!({"model": "older"}));
        let asked = rig.hear_open().await;
        assert_eq!(asked.opening.model.as_deref(), Some("older"));
        rig.answer(&asked, outcome);
        assert_eq!(response.await.unwrap().status, status);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeat_names_the_model_that_made_its_reply() {
    let mut rig = Rig::start().await;
    let response =
        rig.ask(&[("idempotency-key", "one")], json!({"model": "default", "stream": false}));
    let asked = rig.hear_open().await;
    rig.answer(&asked, Ok(Opened { model: "older".into(), ..opened() }));
    rig.hear().await;
    rig.deliver(OWNER, asked.opening.stream, 0, &["Hello"], FINISHED);
    assert_eq!(response.await.unwrap().json().await["model"], "older");
}

#[tokio::test(start_paused = true)]
async fn a_request_for_any_model_that_waits_through_a_change_names_the_new_one() {
    let mut rig = Rig::start().await;
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    settle().await;
    let response = rig.ask(&[], json!({"model": "default", "stream": false}));
    settle().await;
    let (anchor, model, ledger) =
        (AnchorId(OWNER as u32), "newer".into(), Some(LedgerId::default()));
    let status = Status {
        boot_id: 0,
        grace: GRACE,
        anchor,
        model,
        serving: true,
        full: false,
        ledger,
        membership: None,
        awaited: None,
    };
    rig.say(OWNER, ToGateway::Status(status));
    let (_, FromGateway::Open { request_id, opening }) = rig.hear().await else { panic!() };
    let outcome = Ok(Opened { model: "newer".into(), ..opened() });
    rig.say(OWNER, ToGateway::Answer { request_id, outcome });
    rig.hear().await;
    rig.deliver(OWNER, opening.stream, 0, &["Hello"], FINISHED);
    assert_eq!(response.await.unwrap().json().await["model"], "newer");
}

#[tokio::test(start_paused = true)]
async fn a_follow_leaves_an_anchor_that_stops_serving_and_no_longer_believes_it() {
    let mut rig = Rig::start().await;
    let (stream, mut response) = rig.stream(&[]).await;
    rig.set_serving(0, false);
    settle().await;
    rig.set_serving(OWNER, false);
    let mut heard = rig.all_heard().await;
    heard.sort_by_key(|(anchor, _)| *anchor);
    let follow = FromGateway::Follow { stream, from: Position(0) };
    assert_eq!(heard, [(OWNER, FromGateway::Unfollow(stream)), (2, follow)]);

    rig.say(OWNER, ToGateway::Gone(stream));
    settle().await;
    rig.deliver(2, stream, 0, &["a"], FINISHED);
    assert_eq!(tokens(&response.events().await), [(1, "a")]);
}

#[tokio::test(start_paused = true)]
async fn a_follow_goes_with_its_stream_to_a_new_owner_and_not_back_on_older_news() {
    let mut rig = Rig::start().await;
    let (stream, _response) = rig.stream(&[]).await;
    rig.say(OWNER, ToGateway::Migrated(vec![(stream, Epoch(2), AnchorId(2))]));
    let mut heard = rig.all_heard().await;
    heard.sort_by_key(|(anchor, _)| *anchor);
    let follow = FromGateway::Follow { stream, from: Position(0) };
    assert_eq!(heard, [(OWNER, FromGateway::Unfollow(stream)), (2, follow)]);
    rig.say(2, ToGateway::Migrated(vec![(stream, Epoch(1), AnchorId(0))]));
    assert_eq!(rig.all_heard().await, []);
}

#[tokio::test(start_paused = true)]
async fn repeats_are_dropped_and_a_gap_is_asked_for_again_once() {
    let mut rig = Rig::start().await;
    let (stream, mut response) = rig.stream(&[]).await;
    rig.deliver(OWNER, stream, 0, &["a", "b"], None);
    rig.deliver(OWNER, stream, 0, &["a"], None);
    rig.deliver(OWNER, stream, 1, &["b", "c"], None);
    rig.deliver(OWNER, stream, 4, &["e"], None);
    rig.deliver(OWNER, stream, 5, &["f"], FINISHED);

    assert_eq!(rig.hear().await, (OWNER, FromGateway::Follow { stream, from: Position(3) }));
    assert_eq!(rig.all_heard().await, []);
    rig.deliver(OWNER, stream, 3, &["d", "e", "f"], FINISHED);
    let events = response.events().await;
    assert_eq!(tokens(&events), [(1, "a"), (2, "b"), (3, "c"), (4, "d"), (5, "e"), (6, "f")]);
}

#[tokio::test(start_paused = true)]
async fn a_running_stream_waits_through_a_long_outage_with_keep_alives() {
    let mut rig = Rig::start().await;
    let (stream, mut response) = rig.stream(&[]).await;
    rig.deliver(OWNER, stream, 0, &["a"], None);
    response.event().await;
    (0..3).for_each(|anchor| rig.set_health(anchor, Health::Killed));
    sleep(Duration::from_secs(300)).await;
    assert_eq!(rig.get("/health").await.status, 503);

    let revived = Instant::now();
    rig.set_health(2, Health::Up);
    assert_eq!(rig.hear().await, (2, FromGateway::Follow { stream, from: Position(1) }));
    assert!(revived.elapsed() < Duration::from_millis(200));
    assert_eq!(rig.get("/health").await.status, 200);
    rig.deliver(2, stream, 1, &["b"], FINISHED);
    let events = response.events().await;
    assert_eq!((events[0].token(), &events[1]), (Some((2, "b")), &Event::Done));
    assert!(response.keep_alives >= 60);
}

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
async fn anchors_of_another_cluster_or_of_an_earlier_generation_are_not_believed() {
    let serving = |anchor, cluster, generation| {
        let (anchor, model) = (AnchorId(anchor as u32), "stand-in".into());
        let ledger = Some(LedgerId { cluster: ClusterId(cluster), generation });
        ToGateway::Status(Status {
            boot_id: 0,
            grace: GRACE,
            anchor,
            model,
            serving: true,
            full: false,
            ledger,
            membership: None,
            awaited: None,
        })
    };
    for changes in [vec![(0, 7, 0), (OWNER, 7, 0)], vec![(2, 0, 1)]] {
        let mut rig = Rig::start().await;
        let (stream, mut response) = rig.stream(&[]).await;
        for (anchor, cluster, generation) in changes {
            rig.say(anchor, serving(anchor, cluster, generation));
        }
        let follow = (2, FromGateway::Follow { stream, from: Position(0) });
        assert!(rig.all_heard().await.contains(&follow));
        rig.deliver(OWNER, stream, 0, &["theirs"], FINISHED);
        settle().await;
        rig.deliver(2, stream, 0, &["ours"], FINISHED);
        assert_eq!(tokens(&response.events().await), [(1, "ours")]);
    }
}

#[tokio::test(start_paused = true)]
async fn when_the_ledger_has_split_the_side_that_serves_is_followed() {
    let status = |anchor, generation, awaited: Option<Awaited>| {
        let (anchor, model) = (AnchorId(anchor), "stand-in".into());
        let ledger = Some(LedgerId { generation, ..LedgerId::default() });
        let serving = awaited.is_none();
        ToGateway::Status(Status {
            boot_id: 0,
            grace: GRACE,
            anchor,
            model,
            serving,
            full: false,
            ledger,
            membership: None,
            awaited,
        })
    };
    let mut rig = Rig::start().await;
    let (stream, mut response) = rig.stream(&[]).await;
    rig.say(2, status(2, 1, None));
    rig.all_heard().await;
    rig.say(2, status(2, 1, Some(Awaited::Choice(vec![AnchorId(0), AnchorId(1)]))));
    let heard = rig.all_heard().await;
    let follow = FromGateway::Follow { stream, from: Position(0) };
    let (anchor, _) = heard.iter().find(|(_, message)| *message == follow).expect("it is followed");
    rig.deliver(*anchor, stream, 0, &["kept"], FINISHED);
    assert_eq!(tokens(&response.events().await), [(1, "kept")]);
}

#[tokio::test(start_paused = true)]
async fn a_removed_anchor_that_serves_again_from_an_old_disk_is_not_believed() {
    let listing = |anchors: &[usize]| {
        let anchors = anchors.iter().map(|&it| (AnchorId(it as u32), format!("anchor-{it}")));
        ToGateway::Anchors(anchors.collect())
    };
    let mut rig = Rig::start().await;
    let (stream, mut response) = rig.stream(&[]).await;
    rig.say(2, listing(&[0, OWNER, 2]));
    rig.say(2, listing(&[2]));
    assert!(
        rig.all_heard().await.contains(&(2, FromGateway::Follow { stream, from: Position(0) }))
    );

    rig.set_serving(OWNER, true);
    rig.say(OWNER, listing(&[0, OWNER]));
    rig.deliver(OWNER, stream, 0, &["theirs"], FINISHED);
    settle().await;
    rig.deliver(2, stream, 0, &["ours"], FINISHED);
    assert_eq!(tokens(&response.events().await), [(1, "ours")]);
}

fn membership(index: u64) -> MembershipId {
    MembershipId { ledger: LedgerId::default(), term: 1, index }
}

/// Has `anchor` say that it serves, and that it has had these `members` since the entry at `index`.
async fn serve_with(rig: &Rig, anchor: usize, members: &[u32], index: u64) {
    let status = Status {
        boot_id: 0,
        grace: GRACE,
        anchor: AnchorId(anchor as u32),
        model: "stand-in".into(),
        serving: true,
        full: false,
        ledger: Some(LedgerId::default()),
        membership: Some(Membership { id: membership(index), is_lone: members.len() == 1 }),
        awaited: None,
    };
    rig.say(anchor, ToGateway::Status(status));
    let listing = members.iter().map(|&id| (AnchorId(id), format!("anchor-{id}")));
    rig.say(anchor, ToGateway::Anchors(listing.collect()));
    settle().await;
}

async fn anchors_serving(rig: &Rig) -> u64 {
    rig.get("/health").await.json().await["anchors_serving"].as_u64().unwrap_or(0)
}

#[tokio::test(start_paused = true)]
async fn a_restored_pilot_is_not_believed_and_does_not_shut_out_the_anchors_that_joined_it() {
    let rig = Rig::start().await;
    serve_with(&rig, 1, &[0, 1, 2], 9).await;
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    serve_with(&rig, 0, &[0], 0).await;
    let while_alone = anchors_serving(&rig).await;

    rig.set_serving(0, false);
    serve_with(&rig, 1, &[0, 1, 2], 9).await;
    serve_with(&rig, 2, &[0, 1, 2], 9).await;
    assert_eq!((while_alone, anchors_serving(&rig).await), (0, 2));
    serve_with(&rig, 0, &[0, 1, 2], 9).await;
    assert_eq!(anchors_serving(&rig).await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_starts_uses_no_pilot_from_before_the_membership_that_its_server_recorded() {
    let rig = Rig::with(|settings| settings.last_membership = Some(membership(9))).await;
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    for (index, serving) in [(0, 0), (9, 1)] {
        serve_with(&rig, 0, &[0], index).await;
        assert_eq!(anchors_serving(&rig).await, serving);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_starts_uses_no_pilot_from_before_a_recovery_that_its_server_recorded() {
    let ledger = LedgerId { generation: 1, ..LedgerId::default() };
    let recorded = MembershipId { ledger, ..membership(9) };
    let rig = Rig::with(|settings| settings.last_membership = Some(recorded)).await;
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    serve_with(&rig, 0, &[0], 0).await;
    assert_eq!(anchors_serving(&rig).await, 0);

    // The operator keeps the pilot's side, and the others join it again.
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    for anchor in 0..3 {
        serve_with(&rig, anchor, &[0, 1, 2], 5).await;
    }
    assert_eq!(anchors_serving(&rig).await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_pilot_that_never_grew_is_used_again_when_it_is_restored() {
    let rig = Rig::start().await;
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    serve_with(&rig, 0, &[0], 9).await;
    serve_with(&rig, 0, &[0], 0).await;
    assert_eq!(anchors_serving(&rig).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_replaced_server_that_boots_does_not_displace_the_anchor_that_has_its_number() {
    // The gateway's settings name the old server. Its replacement is found through the listing.
    let old_server = 1;
    let rig = Rig::with(|settings| settings.anchors.truncate(2)).await;
    let listing = [0, 2].map(|id| (AnchorId(id), format!("anchor-{id}")));
    rig.say(0, ToGateway::Anchors(listing.into()));
    let booting = Status {
        boot_id: 0,
        grace: GRACE,
        anchor: AnchorId(2),
        model: "stand-in".into(),
        serving: false,
        full: false,
        ledger: Some(LedgerId::default()),
        membership: None,
        awaited: None,
    };
    rig.say(old_server, ToGateway::Status(booting));
    settle().await;
    assert_eq!(rig.get("/health").await.json().await["anchors_serving"], 2);
    rig.set_health(old_server, Health::Killed);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(rig.get("/health").await.json().await["anchors_serving"], 2);
}

/// Bug 167. Anchor 2 has replaced the others, which were switched off before the gateway heard of it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the gateway never found the cluster")]
async fn a_gateway_that_was_away_while_all_its_anchors_were_replaced_finds_the_new_one() {
    let rig = Rig::with(|settings| settings.anchors.truncate(2)).await;
    (0..2).for_each(|anchor| rig.set_health(anchor, Health::Killed));
    sleep(Duration::from_secs(60)).await;
    assert_eq!(rig.get("/health").await.status, 200, "the gateway never found the cluster");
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
    assert_eq!(rig.hear().await, (2, FromGateway::Follow { stream, from: Position(0) }));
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
            rig.say(anchor, ToGateway::Answer { request_id, outcome: Ok(opened()) });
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
async fn health_fails_while_no_anchor_has_room_for_a_new_request() {
    let rig = Rig::start().await;
    for (anchor, health) in [(0, 200), (1, 200), (2, 503)] {
        let (model, ledger) = ("stand-in".into(), Some(LedgerId::default()));
        let status = Status {
            boot_id: 0,
            grace: GRACE,
            anchor: AnchorId(anchor),
            model,
            serving: true,
            full: true,
            ledger,
            membership: None,
            awaited: None,
        };
        rig.say(anchor as usize, ToGateway::Status(status));
        settle().await;
        assert_eq!(rig.get("/health").await.status, health);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_was_abandoned_while_its_client_stayed_is_revived_through_any_anchor() {
    let mut rig = Rig::start().await;
    let (stream, mut response) = rig.stream(&[]).await;
    let from = Position(1);
    rig.deliver(OWNER, stream, 0, &["a"], Some(End::Abandoned));
    assert_eq!(rig.hear().await, (OWNER, FromGateway::Revive { stream, from }));

    rig.set_health(OWNER, Health::Killed);
    let (other, _) = rig.hear().await;
    rig.deliver(other, stream, 1, &[""; 0], Some(End::Abandoned));
    assert_eq!(rig.hear().await, (other, FromGateway::Revive { stream, from }));
    rig.deliver(other, stream, 1, &["b"], FINISHED);
    assert_eq!(tokens(&response.events().await), [(1, "a"), (2, "b")]);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_returns_after_its_stream_was_abandoned_is_told_that_it_was_cancelled() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[("idempotency-key", "one")], json!({"stream": false}));
    let asked = rig.hear_open().await;
    rig.answer(&asked, Ok(Opened { ended: true, abandoned: true, ..opened() }));
    rig.hear().await;
    rig.deliver(OWNER, asked.opening.stream, 0, &["a"], Some(End::Abandoned));
    assert_eq!(response.await.unwrap().json().await["error"]["code"], "stream_cancelled");
    assert_eq!(rig.all_heard().await, [(OWNER, FromGateway::Unfollow(asked.opening.stream))]);
}

#[tokio::test(start_paused = true)]
async fn a_request_whose_gateway_is_paused_before_the_answer_gets_its_whole_reply() {
    assert_survives_a_pause_before_the_answer(Duration::from_secs(40)).await;
}

#[tokio::test(start_paused = true)]
async fn a_request_also_survives_a_short_pause_before_the_answer_if_the_grace_is_shorter_still() {
    for millis in [3500, 4500] {
        assert_survives_a_pause_before_the_answer(Duration::from_millis(millis)).await;
    }
}

async fn assert_survives_a_pause_before_the_answer(pause: Duration) {
    for headers in [&[][..], &[("idempotency-key", "one")]] {
        let mut rig = Rig::start().await;
        let response = rig.ask(headers, json!({}));
        let stream = rig.hear_open().await.opening.stream;
        // No task runs while the clock jumps. A long jump also breaks every link.
        advance(pause).await;
        assert_is_revived(rig, stream, response).await;
    }
}

/// Bug 213.
#[tokio::test(start_paused = true)]
async fn a_request_whose_gateway_is_cut_off_before_the_answer_outlasts_a_short_grace() {
    for headers in [&[][..], &[("idempotency-key", "one")]] {
        let mut rig = Rig::start().await;
        let response = rig.ask(headers, json!({}));
        let stream = rig.hear_open().await.opening.stream;
        (0..3).for_each(|anchor| rig.set_health(anchor, Health::Paused));
        sleep(2 * GRACE).await;
        (0..3).for_each(|anchor| rig.set_health(anchor, Health::Up));
        assert_is_revived(rig, stream, response).await;
    }
}

/// Answers a request with the news that its stream has been abandoned, and expects the whole reply.
async fn assert_is_revived(mut rig: Rig, stream: StreamId, response: JoinHandle<Response>) {
    let abandoned = Opened { ended: true, abandoned: true, ..opened() };
    let anchor = loop {
        match rig.hear().await {
            (anchor, FromGateway::Open { request_id, .. }) => {
                let outcome = Ok(abandoned.clone());
                rig.say(anchor, ToGateway::Answer { request_id, outcome });
            }
            (anchor, FromGateway::Follow { .. }) => {
                rig.deliver(anchor, stream, 0, &["a"], Some(End::Abandoned));
            }
            (anchor, FromGateway::Revive { .. }) => break anchor,
            other => panic!("heard {other:?}"),
        }
    };
    rig.deliver(anchor, stream, 1, &["b"], FINISHED);
    assert_eq!(tokens(&response.await.unwrap().events().await), [(1, "a"), (2, "b")]);
}

/// Bug 223. No anchor hears the repeat before the stream is abandoned, so it comes too late.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the late repeat restarted the stream")]
async fn a_late_repeat_revives_nothing_although_its_gateway_is_cut_off_for_a_whole_grace() {
    let mut rig = Rig::start().await;
    (0..3).for_each(|anchor| rig.set_health(anchor, Health::Paused));
    let mut response = rig.ask(&[("idempotency-key", "one")], json!({"stream": false}));
    sleep(2 * GRACE).await;
    (0..3).for_each(|anchor| rig.set_health(anchor, Health::Up));
    let response = loop {
        let heard = tokio::select! {
            biased;
            response = &mut response => break response.unwrap(),
            heard = rig.hear() => heard,
        };
        match heard {
            (anchor, FromGateway::Open { request_id, .. }) => {
                let outcome = Ok(Opened { ended: true, abandoned: true, ..opened() });
                rig.say(anchor, ToGateway::Answer { request_id, outcome });
            }
            (anchor, FromGateway::Follow { stream, .. }) => {
                rig.deliver(anchor, stream, 0, &["a"], Some(End::Abandoned));
            }
            (_, FromGateway::Revive { .. }) => panic!("the late repeat restarted the stream"),
            _ => {}
        }
    };
    assert_eq!(response.json().await["error"]["code"], "stream_cancelled");
}

/// Neither a slow answer nor a broken link shows by itself that this request started the stream.
#[tokio::test(start_paused = true)]
async fn a_late_repeat_revives_nothing_although_its_answer_is_slow_or_an_anchor_dies() {
    for is_slow in [true, false] {
        let mut rig = Rig::start().await;
        let response = rig.ask(&[("idempotency-key", "one")], json!({"stream": false}));
        let asked = rig.hear_open().await;
        if is_slow {
            sleep(2 * GRACE).await;
        } else {
            rig.set_health((asked.anchor + 1) % 3, Health::Killed);
            settle().await;
        }
        rig.answer(&asked, Ok(Opened { ended: true, abandoned: true, ..opened() }));
        let anchor = loop {
            if let (anchor, FromGateway::Follow { .. }) = rig.hear().await {
                break anchor;
            }
        };
        rig.deliver(anchor, asked.opening.stream, 0, &["a"], Some(End::Abandoned));
        assert_eq!(response.await.unwrap().json().await["error"]["code"], "stream_cancelled");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_has_finished_is_not_cut_short_by_a_replica_that_missed_its_revival() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[("idempotency-key", "one")], json!({}));
    let asked = rig.hear_open().await;
    rig.answer(&asked, Ok(Opened { ended: true, ..opened() }));
    rig.hear().await;
    rig.deliver(OWNER, asked.opening.stream, 0, &["a"], Some(End::Abandoned));
    settle().await;
    rig.deliver(OWNER, asked.opening.stream, 1, &["b"], FINISHED);
    assert_eq!(tokens(&response.await.unwrap().events().await), [(1, "a"), (2, "b")]);
}

#[tokio::test(start_paused = true)]
async fn a_link_still_sends_while_it_has_a_backlog_of_tokens_to_take_in() {
    let mut rig = Rig::start().await;
    let (first, _first_response) = rig.stream(&[]).await;
    let (second, _second_response) = rig.stream(&[]).await;
    rig.all_heard().await;
    rig.deliver(OWNER, first, 0, &["a"], FINISHED);
    (0..10).for_each(|position| rig.deliver(OWNER, second, position, &["a"], None));
    rig.deliver(OWNER, second, 10, &["a"], FINISHED);
    assert_eq!(rig.hear().await, (OWNER, FromGateway::Unfollow(first)));
    assert!(rig.metrics().contains("draftmesh_gateway_followed_streams 1"));
}
