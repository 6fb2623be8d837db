//! However a repeat of a request with `store: false` reaches the anchors, the ledger expects its reader.

use protocol::serving::{FromGateway, OpenStream, Opened, Refusal, Sent, StreamAction};
use protocol::{ReaderId, StreamId};
use tokio::time::sleep;

use crate::abandonment::{elsewhere, linked};
use crate::cluster::{Cluster, GRACE, Gateway, opening};

fn open(reader: u64) -> FromGateway {
    let opening = OpenStream { reader: Some(ReaderId(reader)), ..opening(1) };
    FromGateway::Open { request_id: 0, opening }
}

async fn act(gateway: &mut Gateway, action: StreamAction) -> Result<Opened, Refusal> {
    let stream = StreamId(1);
    gateway.send(FromGateway::Act { request_id: 0, stream, action, caller: None }).await;
    gateway.answer().await
}

/// The other reader is given up, and this one's gateway is silent for twice the grace before it attaches it.
async fn attach_late(silent: Gateway, reader: u64, mut other: Gateway) -> Result<Opened, Refusal> {
    drop(silent);
    let give_up = StreamAction::Detach { reader: ReaderId(3 - reader), sent: Sent::Nothing };
    act(&mut other, give_up).await.unwrap();
    sleep(2 * GRACE).await;
    act(&mut other, StreamAction::Attach(ReaderId(reader))).await
}

/// Bug 472. A gateway holds the stream instead of opening it if the response that it continues has been deleted.
#[test]
fn a_repeat_whose_gateway_falls_silent_keeps_its_response_although_the_first_request_is_given_up() {
    let (stream, action) = (StreamId(1), StreamAction::Hold(elsewhere(8), Some(ReaderId(2))));
    let hold = FromGateway::Act { request_id: 0, stream, action, caller: None };
    for (case, repeat) in [open(2), hold].into_iter().enumerate() {
        let found = Cluster::start().run(async move {
            let (mut first, mut second) = (linked(elsewhere(7)).await, linked(elsewhere(8)).await);
            first.send(open(1)).await;
            first.answer().await.unwrap();
            first.follow(1).await;
            first.until_all_end().await;
            second.send(repeat).await;
            second.answer().await.unwrap();
            attach_late(second, 2, first).await
        });
        assert_eq!(found.err(), None, "case {case}");
    }
}

/// Bug 472. The leader admits only one of the two requests.
#[test]
fn the_readers_of_two_requests_that_await_admission_together_are_both_expected() {
    for silent in [1, 2] {
        let found = Cluster::start().run(async move {
            let (mut first, mut second) = (linked(elsewhere(7)).await, Gateway::served_by(2).await);
            second
                .send(FromGateway::Hello { gateway: elsewhere(8), connection: 0, ticks: 0 })
                .await;
            first.send(open(1)).await;
            second.send(open(2)).await;
            first.answer().await.unwrap();
            second.answer().await.unwrap();
            match silent {
                1 => attach_late(first, 1, second).await,
                _ => attach_late(second, 2, first).await,
            }
        });
        assert_eq!(found.err(), None, "reader {silent}");
    }
}
