//! Recoveries and choices that were made under release 0.2, which recorded a choice only on the side that lost.

use draftmesh_replication::{DiskCopy, MemoryDisk};
use protocol::cluster::Awaited;

use crate::branches::keep;
use crate::cluster::{Cluster, ms};
use crate::recovery::choose;
use crate::splits::{only_anchor_0_serves, serve_apart, the_others_stop};

/// Anchor 0 loses a choice and then its disk, and the others are upgraded. Also returns an image of the ledger
/// that it gave up.
fn upgraded_after_a_choice(seed: u64) -> (Cluster, DiskCopy) {
    let mut cluster = serve_apart(3, seed);
    cluster.heal();
    the_others_stop(&mut cluster);
    let image = cluster.disk(0).copy();
    choose(&mut cluster, 1);
    cluster.take_restarts();
    cluster.kill(0);
    cluster.disk(0).wipe();
    cluster.run(ms(13_000));
    (1..3).for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::remove_extensions));
    keep(&mut cluster, 1, "since the upgrade");
    cluster.until(|it| it.status(1).serving && it.status(2).serving);
    (cluster, image)
}

fn restore(cluster: &mut Cluster, image: &DiskCopy) {
    cluster.restart_after(0, |disk| {
        disk.roll_back(image);
        disk.remove_extensions();
    });
}

#[test]
fn an_image_of_a_ledger_that_was_given_up_before_the_upgrade_does_not_displace_the_chosen_one() {
    for (has_rejoined, trust_disk) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut cluster, image) = upgraded_after_a_choice(20);
        if has_rejoined {
            cluster.start(0);
            cluster.until(|it| it.status(0).serving && it.members(0)[0] == [0, 1, 2]);
        }
        cluster.configure(0, |it| it.trust_disk = trust_disk);
        restore(&mut cluster, &image);
        cluster.always(ms(6_000), |it| !it.status(0).serving && it.status(1).serving);
    }
}

#[test]
fn if_that_image_has_served_out_of_reach_then_both_ledgers_wait_for_the_operator() {
    let (mut cluster, image) = upgraded_after_a_choice(21);
    cluster.isolate(0);
    cluster.configure(0, |it| it.trust_disk = true);
    restore(&mut cluster, &image);
    cluster.until(|it| it.status(0).serving);
    cluster.heal();
    let waits = |it: &Cluster, anchor| matches!(it.awaited(anchor), Some(Awaited::Choice(_)));
    cluster.until(|it| it.anchors().all(|anchor| waits(it, anchor)));
    choose(&mut cluster, 1);
    cluster.commits_through(&[0, 1, 2]);
    assert_eq!(cluster.state(0).kept, ["after the order", "since the upgrade"]);
    cluster.take_restarts();
}

#[test]
fn a_recovery_from_before_the_upgrade_still_holds_against_voters_that_have_not_served_since() {
    let mut cluster = serve_apart(3, 22);
    cluster.anchors().for_each(|it| cluster.restart_after(it, MemoryDisk::remove_extensions));
    cluster.heal();
    cluster.until(|it| it.status(0).serving);
    cluster.always(ms(6_000), only_anchor_0_serves);
}
