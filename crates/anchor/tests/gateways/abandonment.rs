//! How a stream that no gateway follows is read, for each reason why none does.

use link::{Listener, Network, Simulated};
use protocol::serving::{FromGateway, StreamAction};
use protocol::{GatewayId, StreamId};
use tokio::time::sleep;

use crate::cluster::{Cluster, GRACE, Gateway, opening};

/// A gateway that has opened stream 1, and the port that it says it has. Unless `is_reachable`, the
/// anchor never finds that port open.
async fn holding_a_stream(is_reachable: bool) -> (Gateway, Option<Box<dyn Listener>>) {
    // The cluster's start has used up the names of the first three gateways.
    let listen = "gateway-4:8080".to_owned();
    let mut port = Some(Simulated.listen(&listen).await.unwrap()).filter(|_| is_reachable);
    let mut gateway = Gateway::served_by(1).await;
    gateway.send(FromGateway::Hello { gateway: GatewayId(7), listen }).await;
    if let Some(port) = &mut port {
        port.accept().await.unwrap();
    }
    gateway.open(opening(1)).await.unwrap();
    (gateway, port)
}

async fn is_read_as_ended() -> bool {
    let (mut reader, stream, action) =
        (Gateway::served_by(2).await, StreamId(1), StreamAction::Find);
    reader.send(FromGateway::Act { request_id: 0, stream, action, caller: None }).await;
    reader.answer().await.unwrap().ended
}

#[test]
fn an_abandoned_stream_ends_once_its_gateway_has_said_that_no_client_waits_for_it() {
    Cluster::start().run(async {
        let (mut gateway, _port) = holding_a_stream(true).await;
        gateway.until(|gateway| !gateway.abandoned.is_empty()).await;
        assert!(!is_read_as_ended().await);
        gateway.send(FromGateway::Release(gateway.abandoned.clone())).await;
        sleep(GRACE / 4).await;
        assert!(is_read_as_ended().await);
    });
}

#[test]
fn a_gateway_whose_link_closes_is_presumed_dead_only_if_its_port_was_open_and_closes_too() {
    for (is_reachable, closes_port, is_dead) in
        [(true, true, true), (true, false, false), (false, true, false)]
    {
        Cluster::start().run(async move {
            let (gateway, port) = holding_a_stream(is_reachable).await;
            let _port = port.filter(|_| !closes_port);
            drop(gateway);
            sleep(GRACE + GRACE / 4).await;
            assert_eq!(is_read_as_ended().await, is_dead);
        });
    }
}
