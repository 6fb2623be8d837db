//! Requests to a gateway whose own list of keys is out of date.

use protocol::keys::{Grant, KeyLimits, KeyRefusal, Kind};
use protocol::serving::{FromGateway, Refusal, ToGateway};
use secrets::Keyring;
use serde_json::json;

use crate::rig::{FINISHED, OWNER, Rig};

const OPERATOR: [(&str, &str); 1] = [("authorization", "Bearer operator-key")];

/// The grant of the API key that has this secret.
fn api_key(secret: &str) -> Grant {
    Grant::new("unnamed", Kind::ApiKey, KeyLimits::default(), secret).committed()
}

#[tokio::test(start_paused = true)]
async fn an_operator_whom_the_ledger_has_revoked_changes_nothing() {
    let mut keys = Keyring::default();
    let mut rig = Rig::with(|settings| keys = settings.keys.clone()).await;
    let before = keys.all();
    let new = json!({"name": "back door", "kind": "operator-key"}).to_string().into_bytes();
    for (route, body) in [("POST /operator/keys", new), ("DELETE /operator/keys/unnamed", vec![])] {
        let response = rig.send(route, &OPERATOR, body);
        let (anchor, FromGateway::ChangeKeys { request_id, change }) = rig.hear().await else {
            panic!("the ledger was not told who asks");
        };
        assert_eq!(change.operator, before.find("operator-key").unwrap().caller());
        let outcome = Ok(Err(KeyRefusal::NotAnOperator));
        rig.say(anchor, ToGateway::KeysChanged { request_id, outcome });
        assert_eq!(response.await.unwrap().status, 401);
    }
    assert_eq!((keys.all(), rig.all_heard().await), (before, vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_revocation_that_the_ledger_has_lost_is_sent_to_it_again() {
    let mut rig = Rig::with(|settings| settings.keys = Keyring::default()).await;
    let active = Grant::new("leaked", Kind::ApiKey, KeyLimits::default(), "key").committed();
    let revoked = active.revoked().committed();
    rig.say(0, ToGateway::Grants(vec![revoked.clone()]));
    assert_eq!(rig.all_heard().await, []);
    rig.say(0, ToGateway::Grants(vec![active]));
    assert_eq!(rig.hear().await, (0, FromGateway::Grants(vec![revoked])));
    assert_eq!(rig.get("/v1/models").await.status, 401);
}

#[tokio::test(start_paused = true)]
async fn the_ledger_is_told_who_erases_a_stream_and_may_refuse_the_key() {
    let mut rig = Rig::start().await;
    let response = rig.send("DELETE /v1/chat/completions", &[("idempotency-key", "1")], vec![]);
    let (anchor, FromGateway::Act { request_id, caller, .. }) = rig.hear().await else { panic!() };
    assert_eq!(caller, Some(api_key("key").caller()));
    rig.say(anchor, ToGateway::Answer { request_id, outcome: Err(Refusal::Revoked) });
    assert_eq!(response.await.unwrap().status, 401);
}

#[tokio::test(start_paused = true)]
async fn a_reader_gets_none_of_the_tokens_that_arrive_just_after_its_keys_revocation() {
    let mut rig = Rig::start().await;
    let (stream, response) = rig.open(&[], json!({"stream": false})).await;
    rig.say(OWNER, ToGateway::Grants(vec![api_key("key").revoked().committed()]));
    rig.deliver(OWNER, stream, 0, &["Hello"], FINISHED);
    assert!(response.await.is_err(), "the connection was to be closed with no answer");
}
