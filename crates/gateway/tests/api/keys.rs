//! Requests to a gateway whose own list of keys is out of date.

use std::time::Duration;

use protocol::keys::{Grant, KeyAction, KeyLimits, KeyRefusal, Kind};
use protocol::page::Page;
use protocol::serving::{FromGateway, Refusal, ToGateway};
use secrets::Keyring;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::rig::{FINISHED, OWNER, Rig, caught_up};

const OPERATOR: [(&str, &str); 1] = [("authorization", "Bearer operator-key")];

/// The grant of the API key that has this secret.
fn api_key(secret: &str) -> Grant {
    Grant::new("unnamed", Kind::ApiKey, KeyLimits::default(), secret)
}

/// A gateway, and the keyring that it uses.
async fn with_keyring() -> (Rig, Keyring) {
    let mut keys = Keyring::default();
    (Rig::with(|settings| keys = settings.keys.clone()).await, keys)
}

#[tokio::test(start_paused = true)]
async fn an_operator_whom_the_ledger_has_revoked_changes_nothing() {
    let (mut rig, keys) = with_keyring().await;
    let before = keys.all();
    let new = json!({"name": "back door", "kind": "operator-key"}).to_string().into_bytes();
    for (route, body) in [("POST /operator/keys", new), ("DELETE /operator/keys/unnamed", vec![])] {
        let response = rig.send(route, &OPERATOR, body);
        let (anchor, FromGateway::ChangeKeys { request_id, change }) = rig.hear().await else {
            panic!("the ledger was not told who asks");
        };
        assert_eq!(change.id.operator, before.find("operator-key").unwrap().caller());
        let outcome = Ok(Err(KeyRefusal::NotAnOperator));
        rig.say(anchor, ToGateway::KeysChanged { request_id, outcome });
        assert_eq!(response.await.unwrap().status, 401);
    }
    assert_eq!((keys.all(), rig.all_heard().await), (before, vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_lags_undoes_no_revocation_and_is_sent_no_keys() {
    let mut rig = Rig::start().await;
    rig.say(0, ToGateway::Grants(vec![api_key("key").revoked()]));
    assert_eq!(rig.all_heard().await, []);
    rig.say(1, ToGateway::Grants(vec![api_key("key")]));
    assert_eq!(rig.all_heard().await, []);
    assert_eq!(rig.get("/v1/models").await.status, 401);
}

#[tokio::test(start_paused = true)]
async fn the_ledger_is_told_who_erases_a_stream_and_may_refuse_the_key() {
    let mut rig = Rig::start().await;
    let response = rig.send("DELETE /v1/chat/completions", &[("idempotency-key", "1")], vec![]);
    rig.answer_search(true).await;
    let (anchor, FromGateway::Act { request_id, caller, .. }) = rig.hear().await else { panic!() };
    assert_eq!(caller, api_key("key").caller());
    rig.say(anchor, ToGateway::Answer { request_id, outcome: Err(Refusal::Revoked) });
    assert_eq!(response.await.unwrap().status, 401);
}

#[tokio::test(start_paused = true)]
async fn a_reader_gets_none_of_the_tokens_that_arrive_just_after_its_keys_revocation() {
    let mut rig = Rig::start().await;
    let (stream, response) = rig.open(&[], json!({"stream": false})).await;
    rig.say(OWNER, ToGateway::Grants(vec![api_key("key").revoked()]));
    rig.deliver(OWNER, stream, 0, &["Hello"], FINISHED);
    assert!(response.await.is_err(), "the connection was to be closed with no answer");
}

/// Plays an anchor that has `news` for a gateway that asks to catch up.
async fn bring_up_to_date(rig: &mut Rig, news: ToGateway) {
    let (anchor, FromGateway::CatchUp { request_id }) = rig.hear().await else {
        panic!("the gateway did not ask to catch up");
    };
    rig.say(anchor, news);
    rig.say(anchor, caught_up(request_id));
}

/// All of the gateway's keys, once `grant` is among them.
fn with(keys: &Keyring, grant: Grant) -> ToGateway {
    ToGateway::Grants(keys.all().iter().cloned().chain([grant]).collect())
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_cannot_catch_up_gives_no_answer_from_its_old_copy() {
    let rig = Rig::start().await;
    rig.fall_behind();
    for (route, key) in [
        ("POST /v1/chat/completions", "Bearer sk-new"),
        ("GET /v1/models", "Bearer key"),
        ("GET /v1/models/stand-in", "Bearer key"),
        ("GET /operator/status", "Bearer operator-new"),
        ("GET /operator/keys", "Bearer operator-key"),
        ("DELETE /operator/keys/new", "Bearer operator-key"),
        ("GET /operator/page", "Bearer operator-key"),
        ("GET /assets/settings.json", ""),
        ("GET /assets/logo", ""),
    ] {
        let response = rig.send(route, &[("authorization", key)], vec![]).await.unwrap();
        assert_eq!(response.status, 503, "{route}");
    }
    for route in ["GET /operator/status", "GET /operator/history"] {
        assert_eq!(rig.send(route, &OPERATOR, vec![]).await.unwrap().status, 200, "{route}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_status_names_no_keys_while_no_anchor_reports_that_it_serves() {
    let rig = Rig::start().await;
    let status = rig.send("GET /operator/status", &OPERATOR, vec![]).await.unwrap().json().await;
    let rows = status["keys"].as_array().unwrap();
    assert!(rows.iter().all(|row| row["kind"].is_null()), "{rows:?}");
}

/// The gateway cannot know whether the key has been revoked, and the history is needed in an outage.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "an unconfirmed key read the history")]
async fn a_gateway_that_is_behind_shows_no_history_to_a_key_that_was_revoked_elsewhere() {
    let (rig, _) = with_keyring().await;
    rig.fall_behind();
    let response = rig.send("GET /operator/history", &OPERATOR, vec![]).await.unwrap();
    assert_ne!(response.status, 200, "an unconfirmed key read the history");
}

#[tokio::test(start_paused = true)]
async fn a_key_that_was_just_revoked_elsewhere_cannot_use_the_tokenizer() {
    let (mut rig, keys) = with_keyring().await;
    rig.fall_behind();
    let response = rig.send("POST /detokenize", &[], br#"{"tokens": [1]}"#.into());
    bring_up_to_date(&mut rig, with(&keys, api_key("key").revoked())).await;
    assert_eq!(response.await.unwrap().status, 401);
}

#[tokio::test(start_paused = true)]
async fn a_key_that_was_just_added_elsewhere_is_accepted() {
    let (mut rig, keys) = with_keyring().await;
    rig.fall_behind();
    rig.ask(&[("authorization", "Bearer sk-new")], json!({}));
    bring_up_to_date(&mut rig, with(&keys, api_key("sk-new"))).await;
    assert_eq!(rig.hear_open().await.opening.caller, api_key("sk-new").caller());
}

#[tokio::test(start_paused = true)]
async fn a_key_that_was_just_revoked_elsewhere_lists_no_keys_settings_or_models() {
    for (route, secret) in [
        ("GET /operator/keys", "operator-key"),
        ("GET /operator/page", "operator-key"),
        ("GET /v1/models", "key"),
    ] {
        let (mut rig, keys) = with_keyring().await;
        rig.fall_behind();
        let response = rig.send(route, &[("authorization", &format!("Bearer {secret}"))], vec![]);
        let revoked = keys.all().find(secret).unwrap().revoked();
        bring_up_to_date(&mut rig, with(&keys, revoked)).await;
        assert_eq!(response.await.unwrap().status, 401, "{route}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_chat_begins_under_a_system_prompt_that_was_just_saved_elsewhere() {
    let mut rig = Rig::start().await;
    rig.fall_behind();
    rig.ask(&[("x-draftmesh-assistant", "1")], json!({}));
    let page = Page { revision: 1, system_prompt: "We close at six.".into(), ..Page::default() };
    bring_up_to_date(&mut rig, ToGateway::Page(page)).await;
    assert_eq!(rig.hear_open().await.opening.chat.messages[0].content, "We close at six.");
}

#[tokio::test(start_paused = true)]
async fn an_answer_to_a_question_that_was_sent_before_a_request_arrived_does_not_refuse_its_key() {
    let (mut rig, keys) = with_keyring().await;
    rig.fall_behind();
    let wrong = rig.ask(&[("authorization", "Bearer sk-wrong")], json!({}));
    let (anchor, FromGateway::CatchUp { request_id }) = rig.hear().await else { panic!() };
    rig.ask(&[("authorization", "Bearer sk-new")], json!({}));
    assert_eq!(rig.all_heard().await, []);
    rig.say(anchor, caught_up(request_id));
    assert_eq!(wrong.await.unwrap().status, 401);
    bring_up_to_date(&mut rig, with(&keys, api_key("sk-new"))).await;
    rig.hear_open().await;
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_bad_keys_asks_the_ledger_at_most_fifty_times_a_second() {
    let mut rig = Rig::start().await;
    rig.fall_behind();
    let (end, mut questions, mut responses) = (Instant::now() + Duration::from_secs(1), 0, vec![]);
    while Instant::now() < end {
        responses.push(rig.send("GET /v1/models", &[("authorization", "Bearer sk-wrong")], vec![]));
        sleep(Duration::from_millis(1)).await;
        for (anchor, message) in rig.all_heard().await {
            let FromGateway::CatchUp { request_id } = message else { panic!("{message:?}") };
            rig.say(anchor, caught_up(request_id));
            questions += 1;
        }
    }
    assert!(responses.len() > 200 && questions <= 51, "{questions} questions");
    assert_eq!(responses.remove(100).await.unwrap().status, 401);
}

#[tokio::test(start_paused = true)]
async fn it_is_the_ledger_that_finds_the_key_to_revoke() {
    let mut rig = Rig::start().await;
    for (name, outcome, status) in [("new", Ok(()), 204), ("new", Err(KeyRefusal::NoSuchName), 404)]
    {
        let response = rig.send(&format!("DELETE /operator/keys/{name}"), &OPERATOR, vec![]);
        let (anchor, FromGateway::ChangeKeys { request_id, change }) = rig.hear().await else {
            panic!();
        };
        assert_eq!(change.action, KeyAction::Revoke(name.into()));
        rig.say(anchor, ToGateway::KeysChanged { request_id, outcome: Ok(outcome) });
        assert_eq!(response.await.unwrap().status, status);
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_that_could_be_mistaken_for_another_is_refused() {
    let mut rig = Rig::start().await;
    for name in [".", "..", "catalogue ", ""] {
        let new = json!({"name": name, "kind": "api-key"}).to_string().into_bytes();
        let response = rig.send("POST /operator/keys", &OPERATOR, new).await.unwrap();
        assert_eq!(response.status, 400, "{name:?}");
        assert_eq!(response.json().await["error"]["param"], "name");
    }
    assert_eq!(rig.all_heard().await, []);
}

#[tokio::test(start_paused = true)]
async fn a_change_of_the_page_names_a_revision_only_if_its_request_does() {
    let mut rig = Rig::start().await;
    for (body, replaces) in [(json!({}), None), (json!({"revision": 7}), Some(7))] {
        let response = rig.send("PUT /operator/page", &OPERATOR, body.to_string().into_bytes());
        let (anchor, FromGateway::ChangePage { request_id, change }) = rig.hear().await else {
            panic!();
        };
        assert_eq!(change.replaces, replaces);
        rig.say(anchor, ToGateway::PageChanged { request_id, outcome: Ok(Ok(())) });
        assert_eq!(response.await.unwrap().status, 204);
    }
}
