//! Requests through a gateway or an anchor that has missed a change.

use protocol::StreamId;
use protocol::keys::{Grant, KeyLimits, Kind};
use protocol::serving::{FromGateway, OpenStream, Refusal, StreamAction};

use crate::cluster::{Cluster, opening};

#[test]
fn every_anchor_refuses_a_revoked_key_that_its_gateway_still_accepts() {
    let key = Grant::new("catalogue", Kind::ApiKey, KeyLimits::default(), "secret");
    let (mut cluster, caller) = (Cluster::start(), key.caller());
    let opening = move |stream| OpenStream::new(StreamId(stream), caller, opening(0).chat);
    cluster.with_gateway(0, async move |gateway| {
        gateway.open(opening(1)).await.unwrap();
        gateway.send(FromGateway::Grants(vec![key.revoked()])).await;
        gateway.until(|gateway| gateway.grants.is_revoked(caller.into())).await;
    });
    for anchor in 0..3 {
        cluster.with_gateway(anchor, async move |gateway| {
            for action in [StreamAction::Find, StreamAction::Cancel, StreamAction::Erase] {
                let (stream, caller) = (StreamId(1), Some(caller));
                gateway.send(FromGateway::Act { request_id: 0, stream, action, caller }).await;
                assert_eq!(gateway.answer().await, Err(Refusal::Revoked), "{action:?}");
            }
            for stream in [1, 2] {
                assert_eq!(gateway.open(opening(stream)).await, Err(Refusal::Revoked));
            }
        });
    }
}
