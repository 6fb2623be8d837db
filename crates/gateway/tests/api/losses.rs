//! What a gateway does when its ledger has lost writes that it has seen.

use std::time::Duration;

use protocol::cluster::{LedgerId, Membership, MembershipId};
use protocol::history::History;
use protocol::serving::{Status, ToGateway};
use tokio::time::sleep;

use crate::rig::{Rig, settle, status};

/// `before`, followed by a new timeline that has this many `writes`.
fn continued(before: &History, boot_id: u64, writes: u64) -> History {
    let mut history = before.clone();
    history.begin_timeline(boot_id, false);
    history.writes += writes;
    history
}

/// Has every anchor stop, and serve again with `history`. Returns the status of `/health`.
async fn serve_from(rig: &Rig, history: &History) -> u16 {
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    for anchor in 0..3 {
        rig.say(anchor, ToGateway::History(history.clone()));
        rig.set_serving(anchor, true);
    }
    health(rig).await
}

async fn health(rig: &Rig) -> u16 {
    settle().await;
    rig.get("/health").await.status
}

#[tokio::test(start_paused = true)]
async fn neither_more_writes_nor_another_restart_hide_a_rollback_until_it_is_accepted() {
    let (rig, image) = (Rig::start().await, continued(&History::default(), 1, 5));
    assert_eq!(serve_from(&rig, &image).await, 200);
    rig.say(1, ToGateway::Writes(6));
    settle().await;
    assert_eq!(rig.get("/health").await.json().await["anchors_serving"], 3, "two only lag");

    let overtaken = continued(&image, 2, 100);
    let mut restarted = continued(&overtaken, 3, 0);
    for history in [&overtaken, &restarted] {
        assert_eq!(serve_from(&rig, history).await, 503);
    }
    for path in ["/health", "/v1/models", "/v1/responses/resp_1"] {
        assert!(rig.get(path).await.json().await.to_string().contains("anchors choose"));
    }
    restarted.begin_timeline(3, true);
    rig.say(0, ToGateway::History(restarted));
    assert_eq!(health(&rig).await, 200);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_restarted_refuses_a_rollback_and_nothing_else() {
    let image = continued(&History::default(), 1, 5);
    let (seen, rolled_back) = (continued(&image, 2, 1), continued(&image, 3, 100));
    let mut accepted = rolled_back.clone();
    accepted.begin_timeline(3, true);
    for (history, expected) in
        [(rolled_back, 503), (accepted, 200), (continued(&seen, 3, 0), 200), (image, 200)]
    {
        let histories = tokio::sync::watch::Sender::default();
        let start = async || Rig::with(|settings| settings.histories = histories.clone()).await;
        assert_eq!(serve_from(&start().await, &seen).await, 200);
        for _ in 0..2 {
            assert_eq!(serve_from(&start().await, &history).await, expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_serves_again_with_no_order_if_the_later_ledger_comes_back() {
    let (rig, image) = (Rig::start().await, continued(&History::default(), 1, 5));
    let later = continued(&image, 2, 1);
    assert_eq!(serve_from(&rig, &later).await, 200);
    assert_eq!(serve_from(&rig, &continued(&image, 3, 0)).await, 503);
    assert_eq!(serve_from(&rig, &continued(&later, 4, 0)).await, 200);
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_an_order_has_put_in_place_is_followed_although_it_lacks_writes() {
    let (rig, image) = (Rig::start().await, continued(&History::default(), 1, 5));
    serve_from(&rig, &continued(&image, 2, 1)).await;
    assert_eq!(serve_from(&rig, &continued(&image, 3, 0)).await, 503);
    recover(&rig);
    assert_eq!(health(&rig).await, 200);
}

/// Anchors of release 0.4 serve under ledger version 21 while any member has 0.3.
#[tokio::test(start_paused = true)]
async fn nothing_is_served_from_a_ledger_of_version_21_until_it_is_raised() {
    let rig = Rig::start().await;
    (0..3).for_each(|anchor| rig.say(anchor, ToGateway::LedgerVersion(21)));
    assert_eq!(serve_from(&rig, &continued(&History::default(), 1, 5)).await, 503);
    for path in ["/health", "/v1/models", "/v1/responses/resp_1"] {
        assert!(rig.get(path).await.json().await.to_string().contains("docs/upgrading.md"));
    }
    rig.say(0, ToGateway::LedgerVersion(22));
    settle().await;
    assert_eq!(rig.get("/health").await.json().await["anchors_serving"], 1);
}

#[tokio::test(start_paused = true)]
async fn a_rollback_to_before_the_upgrade_is_noticed() {
    let rig = Rig::start().await;
    assert_eq!(serve_from(&rig, &continued(&History::default(), 1, 5)).await, 200);
    let mut image = History::default();
    for _ in 0..2 {
        assert_eq!(serve_from(&rig, &image).await, 503);
        image.begin_timeline(2, false);
    }
    image.begin_timeline(2, true);
    assert_eq!(serve_from(&rig, &image).await, 200);
}

/// Has anchor 0 serve a ledger that has replaced the first.
fn recover(rig: &Rig) {
    let ledger = LedgerId { generation: 1, ..LedgerId::default() };
    let id = MembershipId { ledger, term: 2, index: 9, replaced: vec![0] };
    let (ledger, membership) = (Some(ledger), Some(Membership { id, is_lone: false }));
    rig.say(0, ToGateway::Status(Status { ledger, membership, ..status(0, true) }));
}

#[tokio::test(start_paused = true)]
async fn a_rollback_to_a_ledger_that_was_replaced_needs_a_new_acceptance() {
    let (rig, image) = (Rig::start().await, continued(&History::default(), 1, 5));
    serve_from(&rig, &continued(&image, 2, 1)).await;
    recover(&rig);
    settle().await;
    let mut rolled_back = continued(&image, 3, 0);
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    rolled_back.begin_timeline(3, true);
    assert_eq!(serve_from(&rig, &rolled_back).await, 503);
    assert!(rig.get("/health").await.json().await.to_string().contains("anchors choose"));
    rolled_back.begin_timeline(3, true);
    rig.say(1, ToGateway::History(rolled_back));
    assert_eq!(health(&rig).await, 200);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_restarted_notices_a_pilots_rollback_to_before_the_upgrade() {
    let image = History::default();
    let health_after_seeing = async |ledger| {
        let histories = tokio::sync::watch::Sender::new(vec![(ledger, continued(&image, 1, 5))]);
        let rig = Rig::with(|settings| settings.histories = histories).await;
        serve_from(&rig, &continued(&image, 2, 0)).await
    };
    assert_eq!(health_after_seeing(LedgerId::default()).await, 503);
    // A pilot's ledger has a new id after every start.
    let former_id = LedgerId { generation: 1, ..LedgerId::default() };
    assert_eq!(health_after_seeing(former_id).await, 503, "the gateway serves the old copy");
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_missed_too_many_timelines_says_that_it_cannot_tell_and_what_to_do() {
    let seen = continued(&History::default(), 1, 5);
    for writes in [0, 1] {
        let histories = tokio::sync::watch::Sender::default();
        let rig = Rig::with(|settings| settings.histories = histories.clone()).await;
        assert_eq!(serve_from(&rig, &seen).await, 200);
        let mut later = (0..1_024).fold(seen.clone(), |history, _| continued(&history, 2, writes));
        assert_eq!(serve_from(&rig, &later).await, 503);
        for path in ["/health", "/v1/models", "/v1/responses/resp_1"] {
            let message = rig.get(path).await.json().await.to_string();
            assert!(message.contains("cannot tell"), "{message}");
            assert!(message.contains("restart this gateway"), "{message}");
        }

        let recorded = tokio::sync::watch::Sender::new(histories.borrow().clone());
        let restarted = Rig::with_history(Some(&later), |it| it.histories = recorded).await;
        assert_eq!(serve_from(&restarted, &later).await, 200);
        later.begin_timeline(2, true);
        assert_eq!(serve_from(&rig, &later).await, 200);
    }
}

/// Bug 1050. The ledger has lost nothing, but it no longer has a timeline that the gateway has seen.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the gateway still waits for its operator")]
async fn a_gateway_that_has_missed_too_many_timelines_serves_again_by_itself() {
    let (rig, seen) = (Rig::start().await, continued(&History::default(), 1, 5));
    assert_eq!(serve_from(&rig, &seen).await, 200);
    let later = (0..1_024).fold(seen, |history, _| continued(&history, 2, 1));
    serve_from(&rig, &later).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(health(&rig).await, 200, "the gateway still waits for its operator");
}
