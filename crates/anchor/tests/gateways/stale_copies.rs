//! Requests through a gateway or an anchor that has missed a change.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use protocol::StreamId;
use protocol::changes::{ChangeCount, ChangeId};
use protocol::keys::{KeyAction, KeyChange, Kind};
use protocol::serving::{FromGateway, OpenStream, Refusal, StreamAction};
use tokio::time::sleep;
use turmoil::SentRef;

use crate::cluster::{Cluster, Gateway, act, host, key, opening};

#[test]
fn every_anchor_refuses_a_revoked_key_that_its_gateway_still_accepts() {
    let (mut cluster, caller) = (Cluster::start(), key("key", Kind::ApiKey).caller());
    let opening = move |stream| OpenStream::new(StreamId(stream), caller, opening(0).chat);
    cluster.with_gateway(0, async move |gateway| {
        gateway.open(opening(1)).await.unwrap();
        let operator = key("operator", Kind::OperatorKey).caller();
        let id = ChangeId { operator, after: ChangeCount(0), nonce: 0 };
        gateway
            .change_keys(KeyChange { id, action: KeyAction::Revoke("key".into()) })
            .await
            .unwrap();
        assert!(gateway.grants.is_revoked(caller.into()));
    });
    for anchor in 0..3 {
        cluster.with_gateway(anchor, async move |gateway| {
            for action in [StreamAction::Find, StreamAction::Cancel, StreamAction::Erase] {
                let stream = StreamId(1);
                gateway
                    .send(FromGateway::Act {
                        request_id: 0,
                        stream,
                        action,
                        caller,
                        seal: None,
                        routing: None,
                    })
                    .await;
                assert_eq!(gateway.answer().await, Err(Refusal::Revoked), "{action:?}");
            }
            for stream in [1, 2] {
                assert_eq!(gateway.open(opening(stream)).await, Err(Refusal::Revoked));
            }
        });
    }
}

/// A follower is cut off at each moment of a stream's admission in turn. At some of those moments, its
/// replica has the request but not yet the leader's decision. It is then sent what it missed one message at
/// a time, so that it passes through the state in which the stream runs.
#[test]
fn a_replica_that_still_awaits_a_streams_admission_does_not_find_it_once_it_has_been_erased() {
    let mut cluster = Cluster::start();
    let leader = cluster.leader();
    let follower = (leader + 1) % 3;
    let is_catching_up = Rc::new(Cell::new(false));
    let catching_up = is_catching_up.clone();
    cluster.sim.client("client", async move {
        for stream in 0..60 {
            let mut current = Gateway::served_by(leader).await;
            let mut lagging = Gateway::served_by(follower).await;
            current.send(FromGateway::Open { request_id: 0, opening: opening(stream) }).await;
            sleep(Duration::from_millis(stream as u64 % 30)).await;
            turmoil::hold(host(follower), host(leader));
            current.answer().await.unwrap();
            let (id, action) = (StreamId(stream), StreamAction::Erase);
            current.send(act(id, action)).await;
            assert_eq!(current.answer().await, Err(Refusal::Erased));

            lagging.send(FromGateway::Open { request_id: 0, opening: opening(stream) }).await;
            sleep(Duration::from_millis(10)).await;
            catching_up.set(true);
            sleep(Duration::from_millis(80)).await;
            catching_up.set(false);
            turmoil::release(host(follower), host(leader));
            assert_eq!(lagging.answer().await, Err(Refusal::Erased), "stream {stream}");
        }
        Ok(())
    });
    let [from, to] = [leader, follower].map(|id| cluster.sim.lookup(host(id)));
    while !cluster.sim.step().unwrap() {
        if is_catching_up.get() && cluster.sim.elapsed().as_millis().is_multiple_of(4) {
            cluster.sim.links(|links| {
                let mut held = links.flatten();
                let next = held.find(|sent| (sent.pair().0.ip(), sent.pair().1.ip()) == (from, to));
                next.into_iter().for_each(SentRef::deliver);
            });
        }
    }
}
