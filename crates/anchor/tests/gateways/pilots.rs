//! A lone anchor that others join.

use std::sync::Arc;
use std::time::Duration;

use link::{Identity, Links, Purpose, Simulated};
use protocol::cluster::Membership;
use protocol::operating::{AdminError, AdminRequest, AnchorInfo};
use protocol::{AnchorId, ClusterId};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Gateway, address, host};

/// Only anchor 0 runs. The others join it when they are started.
fn pilot() -> Cluster {
    let mut cluster = Cluster::start_with(move |settings| {
        let ledger = &mut settings.ledger;
        let own = ledger.id;
        ledger.anchors.retain(|id, _| *id == own);
        if own.0 == 0 {
            ledger.cluster = Some(ClusterId(7));
        } else {
            (ledger.join, ledger.found) = (vec![address(0)], false);
        }
    });
    for anchor in 0..3 {
        cluster.cut_power(anchor);
        cluster.disks[anchor as usize].wipe();
    }
    cluster.sim.bounce(host(0));
    cluster.with_gateway(0, async |_| {});
    cluster
}

pub(crate) async fn administer(request: AdminRequest) -> Result<Vec<AnchorInfo>, AdminError> {
    let links = Links::new(Arc::new(Simulated), Identity::unchecked());
    let link = links.dial(&address(0), Purpose::Operator).await.unwrap();
    let (mut sender, mut receiver) = link.split();
    sender.send(&request).await.unwrap();
    receiver.recv().await.unwrap()
}

/// A newcomer that is being removed serves for a moment without a vote. A gateway that hears it then
/// ignores the pilot for as long as the pilot's membership seems to be an earlier one.
#[test]
fn a_pilot_that_removes_a_newcomer_does_not_seem_to_its_gateways_to_be_an_old_copy() {
    let mut heard = 0;
    for moment in (0..400).step_by(20) {
        let mut cluster = pilot();
        cluster.disks[0].set_delay(Duration::from_millis(20));
        cluster.sim.bounce(host(1));
        heard += cluster.with_gateway(0, async move |gateway| {
            let newcomer = Gateway::linked_to(1).await;
            while administer(AdminRequest::List).await.unwrap().len() < 2 {}
            sleep(Duration::from_millis(moment)).await;
            if administer(AdminRequest::Remove(AnchorId(1))).await.is_err() {
                return 0;
            }
            let served = timeout(Duration::from_secs(1), newcomer.first_membership()).await;
            let Ok(Some(latest)) = served else { return 0 };
            let is_current = |its: Membership| !its.is_lone || !its.id.precedes(&latest.id);
            let told = gateway.until(|it| it.membership.clone().is_some_and(is_current));
            let told = timeout(Duration::from_secs(1), told).await;
            assert!(told.is_ok(), "the pilot seems to be an old copy, at {moment} ms");
            1
        });
    }
    assert!(heard > 0, "the newcomer never served");
}
