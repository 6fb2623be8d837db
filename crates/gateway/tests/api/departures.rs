//! Clients that seem to leave after every link has been lost, as they do in a copy of a virtual machine.

use std::time::Duration;

use protocol::serving::{FromGateway, Refusal, StreamAction, ToGateway};
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::abandonment::{abandoned_response, holder};
use crate::rig::{Health, OWNER, Rig, opened};

const SECOND: Duration = Duration::from_secs(1);

/// What a gateway says within 3 s to end a stream, if its client leaves once the links to the `lost`
/// anchors have been made again. A copy is told that it is one a quarter of a second later.
async fn ends(is_stored: bool, lost: &[usize], is_copy: bool) -> Vec<Duration> {
    let mut rig = Rig::start().await;
    let (response, ..) = abandoned_response(&mut rig).await;
    let gateway = holder(&mut rig, &response).await;
    let body = json!({"model": "default", "input": "Hello", "stream": true, "store": is_stored});
    let client = rig.send("POST /v1/responses", &[], body.to_string().into_bytes());
    let asked = rig.hear_open().await;
    rig.answer(&asked, Ok(opened()));
    let client = client.await.unwrap();
    lost.iter().for_each(|&anchor| rig.set_health(anchor, Health::Paused));
    sleep(SECOND).await;
    lost.iter().for_each(|&anchor| rig.set_health(anchor, Health::Up));
    sleep(SECOND / 4).await;
    drop(client);

    let (left, mut ends) = (Instant::now(), Vec::new());
    for quarter in 0..12 {
        if is_copy && quarter == 1 {
            rig.say(OWNER, ToGateway::Copied { gateway, nonce: 1 });
        }
        for (anchor, message) in rig.all_heard().await {
            match message {
                FromGateway::Cancel(_) => ends.push(left.elapsed()),
                FromGateway::Act { request_id, action: StreamAction::Erase, .. } => {
                    rig.say(
                        anchor,
                        ToGateway::Answer { request_id, outcome: Err(Refusal::Erased) },
                    );
                    ends.push(left.elapsed());
                }
                _ => {}
            }
        }
        sleep(SECOND / 4).await;
    }
    ends
}

/// Bug 295.
#[tokio::test(start_paused = true)]
async fn a_copy_neither_cancels_nor_erases_the_streams_of_its_originals_clients() {
    for is_stored in [true, false] {
        assert_eq!(ends(is_stored, &[0, 1, 2], true).await.len(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_only_lost_its_links_does_both_about_a_second_later() {
    let ends = ends(false, &[0, 1, 2], false).await;
    assert!(ends.len() >= 2 && ends.iter().all(|&it| it < 2 * SECOND), "{ends:?}");
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_kept_one_link_does_both_at_once() {
    let ends = ends(false, &[0, 1], false).await;
    assert!(ends.len() == 2 && ends.iter().all(|&it| it < SECOND / 4), "{ends:?}");
}
