//! Cells that are also used by a gateway which has yet to be upgraded.

use std::time::Duration;

use futures::future::join_all;
use protocol::cells::Routing;
use protocol::cells::operating::CellsRequest;
use protocol::serving::{FromGateway, Refusal, StreamAction, ToGateway};
use protocol::{CellId, StreamId, digest};
use tokio::time::sleep;

use crate::client::*;
use crate::service::*;

/// Sends what a gateway of release 0.2 sends for `DELETE /v1/responses/{id}`. It finds and erases one stream, in
/// the cell that the id's last four digits name.
async fn delete_as_the_previous_release(id: &str) {
    let (number, cell) = id.strip_prefix("resp_").unwrap().split_at(32);
    let number = u128::from_str_radix(number, 16).unwrap();
    let (cell, caller) = (u16::from_str_radix(cell, 16).unwrap(), key().caller());
    let name = (caller.0.to_le_bytes(), number.to_le_bytes());
    let stream = StreamId(u128::from_le_bytes(digest("draftmesh response stream", &name)));
    let act = async |action| {
        let routing = (action == StreamAction::Erase).then(Routing::default);
        let act = FromGateway::Act { request_id: 0, stream, action, caller, seal: None, routing };
        let answer =
            |it| if let ToGateway::Answer { outcome, .. } = it { Some(outcome) } else { None };
        ask(cell, act, answer).await
    };
    act(StreamAction::Find).await.unwrap();
    assert_eq!(act(StreamAction::Erase).await, Err(Refusal::Erased));
}

async fn streams_in(cell: u16) -> u64 {
    let status = operate(CellsRequest::List).await.unwrap().cells[&CellId(cell)].clone().unwrap();
    (status.kept_streams + status.running_streams).into()
}

/// Bug 646.
#[test]
#[should_panic(expected = "the first attempt outlasted the deletion")]
fn a_first_attempt_is_erased_although_a_gateway_of_the_previous_release_deletes_its_response() {
    let mut service = with_gateways(Service::apart_with(|_, settings| {
        settings.ledger.retention = Duration::from_secs(600);
    }));
    // The second cell gets the requests, but its answers are lost.
    nodes(1).for_each(|node| service.sim.partition_oneway(host(node), gateway(0)));
    let respond = async |number| Request::response(number).send(0).await.id().await;
    let ids = service.run(join_all((0..12).map(respond)));
    nodes(1).for_each(|node| service.sim.repair_oneway(host(node), gateway(0)));
    let first_attempts = service.run(async move {
        until_linked(0, 6).await;
        assert!(streams_in(1).await > 0, "no response was started twice");
        for id in &ids {
            delete_as_the_previous_release(id).await;
        }
        sleep(Duration::from_secs(10)).await;
        assert_eq!(streams_in(0).await, 0);
        streams_in(1).await
    });
    assert_eq!(first_attempts, 0, "the first attempt outlasted the deletion");
}
