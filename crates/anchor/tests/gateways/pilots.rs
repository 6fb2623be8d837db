//! A lone anchor that others join, and that is later restored from an image of its time alone.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use link::{Identity, Links, Purpose, Simulated};
use protocol::changes::{ChangeCount, ChangeId};
use protocol::cluster::Membership;
use protocol::keys::{Grant, Grants, KeyAction, KeyChange, KeyLimits, Kind};
use protocol::operating::{AdminError, AdminRequest, AnchorInfo};
use protocol::{Address, AnchorId, ClusterId};
use secrets::Keyring;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Gateway, address, host};

/// What the pilot's secrets folder holds.
#[derive(Default)]
struct Folder {
    keys: Keyring,
    other_anchors: Vec<Address>,
}

/// Only anchor 0 runs. The others join it when they are started.
fn pilot(folder: Rc<RefCell<Folder>>) -> Cluster {
    let mut cluster = Cluster::start_with(move |settings| {
        let ledger = &mut settings.ledger;
        let own = ledger.id;
        ledger.anchors.retain(|id, _| *id == own);
        if own.0 == 0 {
            ledger.cluster = Some(ClusterId(7));
            ledger.join = folder.borrow().other_anchors.clone();
            settings.keyring = folder.borrow().keys.clone();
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

async fn administer(request: AdminRequest) -> Result<Vec<AnchorInfo>, AdminError> {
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
        let mut cluster = pilot(Rc::default());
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
            let told = gateway.until(|it| it.membership.is_some_and(is_current));
            let told = timeout(Duration::from_secs(1), told).await;
            assert!(told.is_ok(), "the pilot seems to be an old copy, at {moment} ms");
            1
        });
    }
    assert!(heard > 0, "the newcomer never served");
}

fn operator(name: &str) -> Grant {
    Grant::new(name, Kind::OperatorKey, KeyLimits::default(), name)
}

/// Who asks for a change of keys, and for what.
type Change = (&'static str, KeyAction);

fn add(asker: &'static str, name: &str) -> Change {
    (asker, KeyAction::Add(operator(name)))
}

fn revoke(asker: &'static str, name: &str) -> Change {
    (asker, KeyAction::Revoke(name.into()))
}

/// Each call for one ledger must name another anchor, since that keeps the changes' nonces apart.
fn ask(cluster: &mut Cluster, anchor: u32, changes: Vec<Change>) {
    for (nonce, (asker, action)) in (u128::from(anchor) << 32..).zip(changes) {
        let id = ChangeId { operator: operator(asker).caller(), after: ChangeCount(0), nonce };
        cluster.with_gateway(anchor, async move |gateway| {
            gateway.until(|gateway| gateway.grants.is_operator(id.operator)).await;
            gateway.change_keys(KeyChange { id, action }).await.unwrap();
        });
    }
}

/// Takes an image of a pilot whose operators are Ann and Bob. Keys are changed while it is still
/// alone, once it has grown, and when it has been restored and is cut off. Returns the keys that the
/// other servers have after it has rejoined them.
fn keys_after_a_restore([alone, grown, restored]: [Vec<Change>; 3]) -> Grants {
    let folder_in_the_image = || {
        let folder = Folder::default();
        folder.keys.merge(["ann", "bob"].map(operator));
        folder
    };
    let folder = Rc::new(RefCell::new(folder_in_the_image()));
    let mut cluster = pilot(folder.clone());
    let image = cluster.disks[0].copy();
    ask(&mut cluster, 0, alone);
    for newcomer in [1, 2] {
        cluster.sim.bounce(host(newcomer));
        cluster.with_gateway(newcomer, async |_| sleep(Duration::from_secs(3)).await);
    }
    ask(&mut cluster, 1, grown);

    cluster.cut_power(0);
    cluster.disks[0].roll_back(&image);
    folder.replace(folder_in_the_image());
    [1, 2].into_iter().for_each(|other| cluster.sim.partition(host(0), host(other)));
    cluster.sim.bounce(host(0));
    ask(&mut cluster, 0, restored);
    cluster.run(async { sleep(Duration::from_secs(1)).await });

    // The real operator keeps the others' side, and so empties the pilot's data folder.
    cluster.cut_power(0);
    cluster.disks[0].wipe();
    folder.borrow_mut().other_anchors = vec![address(1), address(2)];
    [1, 2].into_iter().for_each(|other| cluster.sim.repair(host(0), host(other)));
    cluster.sim.bounce(host(0));
    cluster.run(async { sleep(Duration::from_secs(10)).await });
    let grants = cluster.with_gateway(1, async |gateway| gateway.grants.clone());
    assert_eq!(folder.borrow().keys.all(), grants, "the pilot's folder differs from the ledger");
    grants
}

#[test]
fn a_key_that_a_revoked_operator_adds_on_a_restored_pilot_does_not_work_on_the_other_servers() {
    let grants =
        keys_after_a_restore([vec![], vec![revoke("ann", "bob")], vec![add("bob", "back door")]]);
    assert!(grants.find("ann").is_some() && grants.find("bob").is_none());
    assert!(grants.find("back door").is_none(), "the revoked operator has a key again");
}

#[test]
fn a_chain_of_keys_from_a_restored_pilot_is_revoked_and_the_honest_keys_are_not() {
    let alone = vec![add("bob", "cy"), add("ann", "dee"), revoke("ann", "bob")];
    let restored = vec![add("bob", "second"), add("second", "third"), revoke("third", "bob")];
    let grants = keys_after_a_restore([alone, vec![], restored]);
    let is_in_force = |name| grants.find(name).is_some();
    assert_eq!(["ann", "cy", "dee"].map(is_in_force), [true; 3], "an honest key is lost");
    assert_eq!(["bob", "second", "third"].map(is_in_force), [false; 3]);
}

#[test]
fn a_revocation_on_a_restored_pilot_stands_although_the_others_have_retired_its_author() {
    let grown = vec![add("ann", "new ann"), revoke("new ann", "ann")];
    let grants = keys_after_a_restore([vec![], grown, vec![revoke("ann", "bob")]]);
    assert!(grants.find("bob").is_none(), "a revoked key works again");
}

/// See `journal/bugs/bug-232-revoked-operator-revokes-honest-keys.md`.
#[test]
#[should_panic(expected = "an honest key is lost")]
fn a_revoked_operator_cannot_use_a_restored_pilot_to_withdraw_the_honest_keys() {
    let grants =
        keys_after_a_restore([vec![], vec![revoke("ann", "bob")], vec![revoke("bob", "ann")]]);
    assert!(grants.find("ann").is_some(), "an honest key is lost");
}
