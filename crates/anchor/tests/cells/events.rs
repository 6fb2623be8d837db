//! The events that a real gateway marks on the dashboard's charts.

use std::sync::Arc;
use std::time::Duration;

use link::{Identity, Purpose, Simulated};
use protocol::AnchorId;
use protocol::operating::{AdminError, AdminRequest, AnchorInfo};
use tokio::time::sleep;

use crate::client::*;
use crate::service::*;

/// Longer than the time between two of the gateway's samples.
const A_WHILE: Duration = Duration::from_secs(6);

async fn administer(request: AdminRequest) {
    let link = links().dial(&addresses(0)[0], Purpose::Operator).await.unwrap();
    let (mut sender, mut receiver) = link.split::<_, Result<Vec<AnchorInfo>, AdminError>>();
    sender.send(&request).await.unwrap();
    receiver.recv().await.unwrap().unwrap();
}

/// Drains an anchor for `time`, and counts all the drains that the history then has.
async fn drains_marked_after_one_of(time: Duration) -> usize {
    administer(AdminRequest::Drain(AnchorId(2))).await;
    sleep(time).await;
    administer(AdminRequest::Resume(AnchorId(2))).await;
    sleep(A_WHILE).await;
    let history = Request::by("op", "GET /operator/history").send(0).await.text().await;
    history.matches("anchor-2 is drained.").count()
}

#[test]
fn every_drain_is_marked_however_soon_its_anchor_is_resumed() {
    let mut service = Service::apart_with(with_operator);
    service.cut_power(nodes(1).start..nodes(DIRECTORY).end);
    service.sim.host(gateway(0), async || {
        let listen = format!("{}:80", gateway(0));
        let usual = gateway::Settings::new(listen, addresses(0), Default::default(), 0);
        // Only a gateway with a name keeps a history.
        let settings = gateway::Settings { name: Some(gateway(0)), ..usual };
        let (network, mut registry) = (Arc::new(Simulated), Default::default());
        let never = std::future::pending();
        Ok(gateway::run(settings, network, Identity::unchecked(), &mut registry, never).await?)
    });
    let [after_a_long_one, _, after_two_short_ones] = service.run(async {
        until_linked(0, 3).await;
        sleep(A_WHILE).await;
        let moment = Duration::from_millis(300);
        [
            drains_marked_after_one_of(A_WHILE).await,
            drains_marked_after_one_of(moment).await,
            drains_marked_after_one_of(moment).await,
        ]
    });
    assert_eq!(after_a_long_one, 1);
    assert_eq!(after_two_short_ones, 3, "a short drain left no event");
}
