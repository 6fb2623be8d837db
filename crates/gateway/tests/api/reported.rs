//! Figures that each API reports about a reply.

use model::Finish;
use protocol::serving::{End, Opened, Prefill, ToGateway, label_after_dropping};
use serde_json::{Value, json};

use crate::rig::{FINISHED, Ledger, OWNER, Rig, opened, settle};

fn says(role: &str, content: Value) -> Value {
    json!({"role": role, "content": content})
}

#[tokio::test(start_paused = true)]
async fn a_thinking_message_that_stops_short_of_its_default_limit_has_filled_the_context() {
    let end = Some(End::Finished(Finish::Length, Default::default()));
    let (mut ledger, mut rig) = (Ledger::new(&["a"; 1100], end), Rig::start().await);
    (ledger.format.reasoning, ledger.batch) = (model::Reasoning::Possible, 1100);
    let request = json!({"model": "default", "messages": [says("user", "Hi".into())]});
    let message = ledger.call(&mut rig, "POST /v1/messages", &[], &request).await.json().await;
    assert_eq!(message["stop_reason"], "model_context_window_exceeded");
}

#[tokio::test(start_paused = true)]
async fn dropped_messages_are_counted_as_the_client_sent_them() {
    let mut rig = Rig::start().await;
    let calls =
        ["a", "b"].map(|id| json!({"type": "tool_use", "id": id, "name": "f", "input": {}}));
    let results = ["a", "b"].map(|id| json!({"type": "tool_result", "tool_use_id": id}));
    let step = [says("assistant", json!(calls)), says("user", json!(results))];
    let messages = [&[says("user", "Find it.".into())][..], &step, &step, &step].concat();
    let request =
        json!({"model": "default", "system": "Hush.", "messages": messages, "stream": true});
    let response = rig.send("POST /v1/messages", &[], request.to_string().into());
    let asked = rig.hear_open().await;
    // Two steps, each of a message with calls and of two results.
    rig.answer(
        &asked,
        Ok(Opened { label: label_after_dropping(Default::default(), 6), ..opened() }),
    );
    assert_eq!(response.await.unwrap().headers["x-draftmesh-dropped-messages"], "4");
}

#[tokio::test(start_paused = true)]
async fn every_api_tells_of_a_long_prefill_if_it_is_asked_to() {
    for (api, field) in
        [("chat/completions", "messages"), ("responses", "input"), ("messages", "messages")]
    {
        let mut rig = Rig::start().await;
        let request =
            json!({"model": "default", field: [says("user", "Hi".into())], "stream": true});
        let headers = [("x-draftmesh-progress", "1")];
        let response = rig.send(&format!("POST /v1/{api}"), &headers, request.to_string().into());
        let stream = rig.admit().await;
        let response = tokio::spawn(response.await.unwrap().bytes());
        rig.say(OWNER, ToGateway::Prefills(vec![(stream, Prefill { done: 3, tokens: 10 })]));
        settle().await;
        rig.deliver(OWNER, stream, 0, &["a"], FINISHED);
        let body = response.await.unwrap();
        assert!(str::from_utf8(&body).unwrap().contains(": prefill 3/10\n"), "{api}");
    }
}
