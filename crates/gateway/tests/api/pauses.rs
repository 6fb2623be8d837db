//! A gateway that is paused or cut off after it has asked the anchors, and before they have answered.

use std::time::Duration;

use serde_json::{Value, json};
use tokio::task::JoinHandle;
use tokio::time::{advance, sleep};

use crate::rig::{Event, FINISHED, Health, Ledger, Response, Rig, tokens};

const KEYS: [&[(&str, &str)]; 2] = [&[], &[("idempotency-key", "one")]];
/// Just under and just over the time that a request may wait for its answer, and far longer.
const PAUSES: [Duration; 3] =
    [Duration::from_millis(3_500), Duration::from_millis(4_500), Duration::from_secs(40)];

fn two_tokens() -> Ledger {
    Ledger::new(&["a", "b"], FINISHED)
}

/// Plays the anchors until the client has its whole response.
async fn serve(mut ledger: Ledger, mut rig: Rig, client: JoinHandle<Response>) -> Vec<Event> {
    let mut events = tokio::spawn(async {
        let mut response = client.await.unwrap();
        assert_eq!(response.status, 200);
        response.events().await
    });
    loop {
        tokio::select! {
            events = &mut events => return events.unwrap(),
            (anchor, message) = rig.hear() => ledger.handle(&rig, anchor, message),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_gets_every_choice_although_its_gateway_is_paused_before_the_answer() {
    for (headers, pause) in KEYS.into_iter().flat_map(|it| PAUSES.map(|pause| (it, pause))) {
        for choices in [1, 2] {
            let mut rig = Rig::start().await;
            let client = rig.ask(headers, json!({"n": choices}));
            rig.hear_open().await;
            // No task runs while the clock jumps. A long jump also breaks every link.
            advance(pause).await;
            let events = serve(two_tokens(), rig, client).await;
            let text: String = tokens(&events).iter().map(|(_, text)| *text).collect();
            assert_eq!(text, "a".repeat(choices) + &"b".repeat(choices), "after {pause:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_gets_its_whole_reply_although_its_gateway_is_cut_off_before_the_answer() {
    for headers in KEYS {
        let mut rig = Rig::start().await;
        let client = rig.ask(headers, json!({}));
        rig.hear_open().await;
        (0..3).for_each(|anchor| rig.set_health(anchor, Health::Paused));
        sleep(Duration::from_secs(2)).await;
        (0..3).for_each(|anchor| rig.set_health(anchor, Health::Up));
        assert_eq!(tokens(&serve(two_tokens(), rig, client).await), [(1, "a"), (2, "b")]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_of_a_responses_events_survives_a_pause_of_its_gateway_before_the_answer() {
    for pause in PAUSES {
        let (mut ledger, mut rig) = (two_tokens(), Rig::start().await);
        let request = json!({"model": "default", "input": "Hello"});
        let response: Value =
            ledger.call(&mut rig, "POST /v1/responses", &[], &request).await.json().await;
        let read = format!("GET /v1/responses/{}?stream=true", response["id"].as_str().unwrap());
        let client = rig.send(&read, &[], Vec::new());
        rig.hear().await;
        advance(pause).await;
        let events = serve(ledger, rig, client).await;
        let [.., last, Event::Closed] = &events[..] else { panic!("{events:?}") };
        assert_eq!(last.json()["response"]["output"], response["output"]);
    }
}
