//! Two anchors and a witness.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use ledger::Role;
use protocol::AnchorId;
use protocol::operating::{AdminError, AdminRequest, AnchorInfo};
use tokio::time::sleep;

use crate::cluster::{Cluster, host, opening, truth};
use crate::pilots::administer;

const WITNESS: AnchorId = AnchorId(2);

/// The third member is a witness at each start at which `is_witness` is set.
fn start(is_witness: Rc<Cell<bool>>) -> Cluster {
    let mut cluster = Cluster::start_with(move |settings| {
        if settings.ledger.id == WITNESS && is_witness.get() {
            settings.ledger.role = Role::Witness;
        }
    });
    cluster.run(until_listed(|list| list.iter().all(|it| it.alive)));
    cluster
}

/// Starts three anchors, runs `before`, and restarts the third as a witness.
fn with_a_witness(before: impl Future<Output = ()> + 'static) -> Cluster {
    let is_witness = Rc::new(Cell::new(false));
    let mut cluster = start(is_witness.clone());
    cluster.run(before);
    cluster.stop(WITNESS.0);
    is_witness.set(true);
    cluster.sim.bounce(host(WITNESS.0));
    cluster.run(until_listed(|list| list[2].witness && list[2].voter && list[2].alive));
    cluster
}

async fn until_listed(holds: fn(&[AnchorInfo]) -> bool) {
    while !administer(AdminRequest::List).await.is_ok_and(|list| holds(&list)) {
        sleep(Duration::from_millis(100)).await;
    }
}

/// Only the state's entry for the anchor records that it was drained.
#[test]
fn an_anchor_that_is_restarted_as_a_witness_is_no_longer_recorded_as_an_anchor() {
    let draining = async {
        assert!(administer(AdminRequest::Drain(WITNESS)).await.unwrap()[2].draining);
    };
    with_a_witness(draining).run(until_listed(|list| !list[2].draining));
}

#[test]
fn a_removal_that_is_refused_leaves_the_anchor_serving() {
    with_a_witness(async {}).run(async {
        assert_eq!(administer(AdminRequest::Remove(AnchorId(1))).await, Err(AdminError::TooFew));
        assert!(!administer(AdminRequest::List).await.unwrap()[1].draining);
    });
}

#[test]
fn a_witness_that_is_asked_to_stop_beside_a_hung_anchor_does_not_wait_for_it_afterwards() {
    let mut cluster = with_a_witness(async {});
    cluster.hang(1);
    cluster.run(async { sleep(Duration::from_secs(15)).await });
    assert!(cluster.run(administer(AdminRequest::List)).unwrap()[1].voter);
    cluster.stop(WITNESS.0);
    cluster.sim.bounce(host(WITNESS.0));
    cluster.run(until_listed(|list| list[0].alive));
    cluster.with_gateway(0, async |gateway| {
        gateway.open(opening(0)).await.unwrap();
        gateway.follow(0).await;
        gateway.until_all_end().await;
        assert_eq!(gateway.replies[&0].tokens, truth(0));
    });
}
