//! A stream runs to its end whatever becomes of the gateway that opened it.

use std::cell::Cell;
use std::rc::Rc;

use protocol::serving::{End, OpenStream, Opened, Refusal, StreamAction};
use protocol::{CallerId, StreamId};
use tokio::time::sleep;

use crate::cluster::{Cluster, Gateway, RETENTION, act, host, opening, truth};

/// A cluster whose stream 1 was begun by a gateway that has been lost since.
fn without_its_gateway(lose: fn(&mut Cluster, &str)) -> Cluster {
    let mut cluster = Cluster::start();
    let has_read = Rc::new(Cell::new(false));
    let reader = has_read.clone();
    cluster.sim.host("lost", move || {
        let has_read = reader.clone();
        async move {
            let mut gateway = Gateway::served_by(0).await;
            gateway.open(opening(1)).await.unwrap();
            gateway.follow(1).await;
            gateway.until(|gateway| gateway.replies[&1].tokens.len() > 9).await;
            has_read.set(true);
            std::future::pending().await
        }
    });
    cluster.with_gateway(1, async move |gateway| {
        while !find(gateway).await.is_ok_and(|it| it.committed.0 > 9 && has_read.get()) {}
    });
    lose(&mut cluster, "lost");
    cluster
}

async fn find(gateway: &mut Gateway) -> Result<Opened, Refusal> {
    gateway.send(act(StreamId(1), StreamAction::Find)).await;
    gateway.answer().await
}

/// Bugs 150, 227 to 231 and 317. The client resumes only when most of the retention has passed.
#[test]
fn a_reply_finishes_and_can_be_resumed_whether_its_gateway_hangs_crashes_or_loses_its_machine() {
    let losses: [fn(&mut Cluster, &str); 3] = [
        |_, _| {},
        |cluster, gateway| cluster.sim.crash(gateway),
        |cluster, gateway| (0..3).for_each(|anchor| cluster.sim.partition(gateway, host(anchor))),
    ];
    for lose in losses {
        without_its_gateway(lose).with_gateway(2, async |gateway| {
            while !find(gateway).await.unwrap().ended {
                sleep(RETENTION / 10).await;
            }
            sleep(RETENTION * 3 / 4).await;
            gateway.open(OpenStream { resuming: true, ..opening(1) }).await.unwrap();
            gateway.follow(1).await;
            gateway.until_all_end().await;
            assert!(matches!(gateway.replies[&1].end, Some(End::Finished(..))));
            assert_eq!(gateway.replies[&1].tokens, truth(1));
        });
    }
}

#[test]
fn a_stream_that_no_one_reads_holds_its_callers_place_until_it_ends_and_no_one_elses() {
    without_its_gateway(|cluster, gateway| cluster.sim.crash(gateway)).with_gateway(
        2,
        async |gateway| {
            let at_once = Some(1.try_into().unwrap());
            let limited = |stream, caller| OpenStream {
                at_once,
                ..OpenStream::new(StreamId(stream), CallerId(caller), opening(stream).chat)
            };
            assert!(matches!(gateway.open(limited(2, 1)).await, Err(Refusal::OverQuota { .. })));
            gateway.open(limited(3, 2)).await.unwrap();
            gateway.follow(1).await;
            gateway.until_all_end().await;
            gateway.open(limited(2, 1)).await.unwrap();
        },
    );
}
