//! Requests that meet a change of model.

use protocol::AnchorId;
use protocol::cluster::Awaited;
use protocol::serving::{FromGateway, Opened, Refusal, Status, ToGateway};
use serde_json::json;

use crate::rig::{FINISHED, OWNER, Rig, opened, settle, status};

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
    rig.say(OWNER, ToGateway::Status(Status { model: "newer".into(), ..status(OWNER, true) }));
    let (_, FromGateway::Open { request_id, opening }) = rig.hear().await else { panic!() };
    let outcome = Ok(vec![Opened { model: "newer".into(), ..opened() }]);
    rig.say(OWNER, ToGateway::Opened { request_id, outcome });
    rig.hear().await;
    rig.deliver(OWNER, opening.stream, 0, &["Hello"], FINISHED);
    assert_eq!(response.await.unwrap().json().await["model"], "newer");
}

/// Bug 1450.
#[tokio::test(start_paused = true)]
async fn anchors_that_restart_with_another_model_are_not_said_to_need_a_recovery() {
    let rig = Rig::start().await;
    let awaited = Some(Awaited::Voters(vec![AnchorId(1)]));
    for anchor in 0..3 {
        rig.say(anchor, ToGateway::ChangingModel(true));
        rig.say(
            anchor,
            ToGateway::Status(Status { awaited: awaited.clone(), ..status(anchor, false) }),
        );
    }
    settle().await;
    let said = rig.ask(&[], json!({"model": "default"})).await.unwrap().json().await.to_string();
    assert!(said.contains("model is being changed") && !said.contains("recover"), "{said}");
}
