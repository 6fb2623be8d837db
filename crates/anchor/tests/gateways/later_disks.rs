//! Changes of keys that a rollback has left on one disk, whose anchor never heard of their commit.

use std::time::Duration;

use protocol::changes::{ChangeCount, ChangeId};
use protocol::keys::{Grants, KeyAction, KeyChange, Kind};
use tokio::time::sleep;

use crate::cluster::{Cluster, Gateway, host, key};

/// A follower stores the change and stops. The others confirm it, and go on from images from just before it.
/// Returns the keys as they are some seconds after the follower has returned.
fn keys_after_a_rollback_of(action: KeyAction) -> Grants {
    let mut cluster = Cluster::start_with(|settings| settings.ledger.trust_disk = true);
    cluster.run(async { sleep(Duration::from_secs(1)).await });
    let [leader, other, later] = [0, 1, 2].map(|place| (cluster.leader() + place) % 3);
    let keys = |it: &mut Cluster| it.with_gateway(leader, async |gateway| gateway.grants.clone());
    let before = keys(&mut cluster);
    let operator = key("operator", Kind::OperatorKey).caller();
    let change = KeyChange { id: ChangeId { operator, after: ChangeCount(0), nonce: 948 }, action };
    let needle = protocol::encode(&change);
    let has_change = |it: &Cluster, anchor: u32| it.disks[anchor as usize].contains(&needle);

    cluster.sim.client("operator", async move {
        Ok(Gateway::served_by(leader).await.change_keys(change).await?)
    });
    let mut images = [leader, other].map(|id| (id, cluster.disks[id as usize].copy()));
    while !has_change(&cluster, later) {
        for (id, image) in images.iter_mut().filter(|(id, _)| !has_change(&cluster, *id)) {
            *image = cluster.disks[*id as usize].copy();
        }
        cluster.sim.step().unwrap();
    }
    cluster.cut_power(later);
    assert!(has_change(&cluster, later), "the follower had not synced the change");
    cluster.sim.run().expect("the change is confirmed");

    for (id, image) in &images {
        cluster.cut_power(*id);
        cluster.disks[*id as usize].roll_back(image);
        cluster.sim.bounce(host(*id));
    }
    assert!(keys(&mut cluster) == before, "the images have the change");
    cluster.sim.bounce(host(later));
    cluster.with_gateway(later, async |_| sleep(Duration::from_secs(5)).await);
    keys(&mut cluster)
}

#[test]
fn a_revocation_is_made_again_by_the_one_anchor_that_stored_it() {
    let keys = keys_after_a_rollback_of(KeyAction::Revoke("key".into()));
    assert!(keys.is_revoked(key("key", Kind::ApiKey).caller().into()));
}

/// Bug 948.
#[test]
#[should_panic(expected = "the confirmed key is lost")]
fn a_new_key_is_made_again_by_the_one_anchor_that_stored_it() {
    let keys = keys_after_a_rollback_of(KeyAction::Add(key("new", Kind::ApiKey)));
    assert!(keys.find("new").is_some(), "the confirmed key is lost");
}
