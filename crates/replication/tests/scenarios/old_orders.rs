//! An operator's order to begin a ledger is not carried out by anchors that have been erased since.

use draftmesh_replication::MemoryDisk;
use protocol::cluster::Awaited;

use crate::branches::{force_recovery, order_recovery};
use crate::cluster::{Action, Cluster, ms};
use crate::membership::founded;
use crate::recovery::plan_and_recover;
use crate::removals::{
    assert_no_second_cluster, assert_the_retired_commit_nothing, retire_and_restore,
};

/// Anchors 1 and 2 have lost their disks. Anchor 0 has founded a ledger with them on an operator's order,
/// and has been cut off from them ever since.
fn ordered_while_cut_off() -> Cluster {
    let mut cluster = founded(3, 3, 16);
    cluster.set_idle(true);
    cluster.run(ms(500));
    (0..3).for_each(|anchor| cluster.kill(anchor));
    (1..3).for_each(|anchor| cluster.disk(anchor).wipe());
    (0..3).for_each(|anchor| cluster.start(anchor));
    cluster.run(ms(500));
    let old = cluster.ledger(0);
    order_recovery(&mut cluster);
    cluster.until(|cluster| cluster.ledger(0) != old);
    cluster.isolate(0);
    cluster.run(ms(100));
    cluster
}

#[test]
fn erased_retired_anchors_do_not_carry_out_a_recovery_that_an_old_disk_holds() {
    let mut cluster = ordered_while_cut_off();
    let pending = cluster.disk(0).copy();
    cluster.heal();
    cluster.set_idle(false);
    cluster.recovers_on(&[0, 1, 2]);
    assert_no_second_cluster(retire_and_restore(cluster, &pending));
}

/// The source never restarts, so its order still looks new when it meets the others again.
#[test]
fn erased_retired_anchors_do_not_carry_out_a_recovery_whose_source_has_been_cut_off_ever_since() {
    let mut cluster = founded(3, 2, 16);
    cluster.allow_splits();
    cluster.set_idle(true);
    cluster.run(ms(500));
    (0..3).for_each(|anchor| cluster.kill(anchor));
    cluster.disk(1).wipe();
    let intact = cluster.disk(2).copy();
    cluster.disk(2).wipe();
    (0..3).for_each(|anchor| cluster.start(anchor));
    cluster.run(ms(500));
    let old = cluster.ledger(0);
    order_recovery(&mut cluster);
    cluster.until(|cluster| cluster.ledger(0) != old);

    // The operator gives anchor 0 up, and recovers from a copy of anchor 2's disk instead.
    cluster.restart_after(2, |disk| disk.roll_back(&intact));
    cluster.isolate(0);
    cluster.hide_from_operators(&[0]);
    cluster.run(ms(500));
    plan_and_recover(&mut cluster);
    cluster.set_idle(false);
    for (old, new) in [(1, 3), (2, 4)] {
        cluster.start(new);
        cluster.recovers_on(&[new]);
        for leaver in [0, old] {
            cluster.tell(new, Action::Remove(leaver));
            cluster.until(|cluster| !cluster.members(new).concat().contains(&leaver));
        }
    }
    cluster.run(ms(1_000));

    (1..3).for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
    cluster.heal();
    (0..3).for_each(|old| (3..5).for_each(|new| cluster.cut(old, new)));
    assert_the_retired_commit_nothing(cluster);
}

#[test]
fn empty_survivors_that_restart_during_a_recovery_carry_it_out() {
    let mut cluster = ordered_while_cut_off();
    (1..3).for_each(|anchor| cluster.restart_after(anchor, |_| {}));
    cluster.heal();
    cluster.set_idle(false);
    cluster.recovers_on(&[0, 1, 2]);
}

#[test]
fn survivors_that_are_erased_during_a_recovery_carry_it_out_when_it_is_ordered_again() {
    let mut cluster = ordered_while_cut_off();
    (1..3).for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
    cluster.heal();
    cluster.until(|cluster| cluster.awaited(1) == Some(Awaited::Consent));
    plan_and_recover(&mut cluster);
    cluster.set_idle(false);
    cluster.recovers_on(&[0, 1, 2]);
    cluster.take_restarts();
}

#[test]
fn erased_anchors_with_no_record_do_not_carry_out_a_founding_that_an_old_disk_holds() {
    assert_no_second_cluster(back_at_the_founding(false));
}

#[test]
fn erased_anchors_that_have_served_do_not_carry_out_a_founding_that_an_old_disk_holds() {
    assert_no_second_cluster(back_at_the_founding(true));
}

/// Three anchors that have served and are down. Anchor 0 has a disk from before the first command.
fn back_at_the_founding(has_records: bool) -> Cluster {
    let mut cluster = Cluster::new(3, 18);
    cluster.set_idle(true);
    if has_records {
        cluster.record_memberships();
    }
    cluster.until(|cluster| cluster.status(0).serving);
    let old = cluster.disk(0).copy();
    cluster.set_idle(false);
    cluster.recovers();
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
    cluster.disk(0).roll_back(&old);
    cluster
}

#[test]
fn founders_that_all_restart_with_one_log_ask_for_a_recovery_and_then_serve() {
    let mut cluster = back_at_the_founding(false);
    cluster.allow_splits();
    cluster.start(0);
    (1..3).for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
    cluster.until(|cluster| cluster.awaited(1) == Some(Awaited::Consent));
    cluster.always(ms(3_000), |cluster| cluster.anchors().all(|it| !cluster.status(it).serving));
    force_recovery(&mut cluster);
}
