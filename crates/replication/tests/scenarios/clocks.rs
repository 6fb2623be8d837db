//! Wrong clocks, which must not make a commit look older than the order for a recovery.

use std::time::Duration;

use draftmesh_replication::MemoryDisk;
use protocol::cluster::Awaited;

use crate::branches::{force_recovery, keep};
use crate::cluster::{Cluster, ms};
use crate::recovery::{id, trusting};

pub(crate) const HOUR: Duration = Duration::from_hours(1);

/// Anchor 0 is recovered alone, while the other two go on and commit a text.
pub(crate) fn part(cluster: &mut Cluster) {
    cluster.allow_splits();
    cluster.isolate(0);
    cluster.hide_from_operators(&[1, 2]);
    force_recovery(cluster);
    keep(cluster, 1, "after the order");
    cluster.run(ms(500));
}

/// Every anchor starts again with the true time.
fn meet_and_keep_the_text(mut cluster: Cluster) {
    cluster.anchors().for_each(|anchor| cluster.set_clock_behind(anchor, Duration::ZERO));
    (1..3).for_each(|anchor| cluster.kill(anchor));
    cluster.heal();
    cluster.anchors().for_each(|anchor| cluster.restart_after(anchor, |_| {}));
    cluster.run(ms(3_000));
    assert_eq!([1, 2].map(|anchor| cluster.stored(anchor).kept), [["after the order"]; 2]);
    cluster.take_restarts();
}

#[test]
fn clocks_that_are_put_right_while_their_anchors_run_lose_no_commit() {
    for is_before_the_order in [true, false] {
        let mut cluster = Cluster::new(3, 1);
        cluster.anchors().for_each(|anchor| cluster.set_clock_behind(anchor, HOUR));
        cluster.recovers();
        cluster.set_clock_behind(0, Duration::ZERO);
        let put_right = |cluster: &mut Cluster| {
            (1..3).for_each(|anchor| cluster.set_clock_behind(anchor, Duration::ZERO));
            cluster.run(ms(500));
        };
        if is_before_the_order {
            put_right(&mut cluster);
        }
        part(&mut cluster);
        cluster.set_idle(true);
        cluster.isolate(1);
        cluster.run(ms(2_000));
        put_right(&mut cluster);
        meet_and_keep_the_text(cluster);
    }
}

#[test]
fn clocks_that_were_behind_the_sources_from_the_start_lose_no_commit() {
    let mut cluster = Cluster::new(3, 2);
    (1..3).for_each(|anchor| cluster.set_clock_behind(anchor, HOUR));
    cluster.recovers();
    part(&mut cluster);
    meet_and_keep_the_text(cluster);
}

#[test]
fn a_source_whose_clock_was_fast_at_the_order_makes_no_one_lose_a_commit() {
    let mut cluster = Cluster::new(3, 3);
    cluster.anchors().for_each(|anchor| cluster.set_clock_behind(anchor, HOUR));
    cluster.recovers();
    cluster.set_clock_behind(0, Duration::ZERO);
    cluster.isolate(0);
    cluster.restart_after(0, |_| {});
    part(&mut cluster);
    cluster.set_clock_behind(0, HOUR);
    cluster.restart_after(0, |_| {});
    cluster.heal();
    cluster.run(ms(3_000));
    assert_eq!([1, 2].map(|anchor| cluster.stored(anchor).kept), [["after the order"]; 2]);
    cluster.take_restarts();
}

#[test]
fn clocks_that_are_wrongly_set_back_lose_no_commit() {
    let mut cluster = Cluster::serving(3, 4);
    (1..3).for_each(|anchor| cluster.set_clock_behind(anchor, HOUR));
    part(&mut cluster);
    meet_and_keep_the_text(cluster);
}

/// Every machine is suspended for an hour, which each anchor sees as a jump of its clock.
#[test]
fn a_jump_of_the_clock_keeps_no_anchor_from_rejoining_once_the_clocks_have_been_compared() {
    let mut cluster = Cluster::new(3, 8);
    cluster.anchors().for_each(|anchor| cluster.set_clock_behind(anchor, HOUR));
    cluster.recovers();
    cluster.anchors().for_each(|anchor| cluster.set_clock_behind(anchor, Duration::ZERO));
    cluster.run(ms(1_000));
    cluster.restart_after(0, |_| {});
    cluster.commits_through(&[0, 1, 2]);
    cluster.allow_splits();
    cluster.kill(0);
    keep(&mut cluster, 1, "before the order");
    (1..3).for_each(|anchor| cluster.kill(anchor));
    cluster.run(ms(1_000));
    cluster.start(0);
    force_recovery(&mut cluster);
    (1..3).for_each(|anchor| cluster.start(anchor));
    cluster.commits_through(&[0, 1, 2]);
    assert_eq!(cluster.ledger(1), cluster.ledger(0));
    cluster.take_restarts();
}

/// Anchors 1 and 2 start again with slow clocks.
fn restart_behind(cluster: &mut Cluster, lag: Duration) {
    for anchor in 1..3 {
        cluster.kill(anchor);
        cluster.set_clock_behind(anchor, lag);
    }
    (1..3).for_each(|anchor| cluster.start(anchor));
    cluster.commits_through(&[1, 2]);
}

#[test]
fn a_later_run_with_a_slow_clock_loses_no_commit_that_was_dated_rightly() {
    let mut cluster = trusting(6);
    part(&mut cluster);
    restart_behind(&mut cluster, HOUR);
    meet_and_keep_the_text(cluster);
}

#[test]
fn a_run_with_a_clock_that_was_never_set_loses_no_commit() {
    let mut cluster = trusting(7);
    cluster.isolate(0);
    restart_behind(&mut cluster, 48 * HOUR);
    part(&mut cluster);
    meet_and_keep_the_text(cluster);
}

/// Anchor 2 has a slow clock, and is recovered alone after it has been away for `away`. The last
/// commands of the other two look later than the order, so they keep their disks when they return.
fn return_to_a_slow_clock(away: Duration, trust_disk: bool) -> Cluster {
    let mut cluster = Cluster::new(3, 11);
    cluster.anchors().for_each(|it| cluster.configure(it, |it| it.trust_disk = trust_disk));
    cluster.set_clock_behind(2, ms(10_000));
    cluster.recovers();
    cluster.allow_splits();
    cluster.kill(2);
    keep(&mut cluster, 0, "before the order");
    cluster.run(away);
    (0..2).for_each(|anchor| cluster.kill(anchor));
    cluster.start(2);
    force_recovery(&mut cluster);
    cluster.take_restarts();
    (0..2).for_each(|anchor| cluster.start(anchor));
    cluster
}

fn only_the_recovered_anchor_serves(cluster: &Cluster) -> bool {
    cluster.status(2).serving && (0..2).all(|anchor| cluster.status(anchor).leader.is_none())
}

/// After 13 s away it is a learner, and after 1 s it is still a voter.
#[test]
fn voters_that_return_do_not_serve_beside_a_recovered_learner_whose_clock_is_slow() {
    for (away, trust_disk) in [(13_000, false), (13_000, true), (1_000, false), (1_000, true)] {
        let mut cluster = return_to_a_slow_clock(ms(away), trust_disk);
        cluster.always(ms(12_000), only_the_recovered_anchor_serves);
        cluster.isolate(2);
        cluster.always(ms(3_000), only_the_recovered_anchor_serves);
        cluster.heal();
        cluster.always(ms(3_000), only_the_recovered_anchor_serves);
        assert_eq!(cluster.awaited(0), Some(Awaited::Choice(vec![id(2)])));
        assert_eq!(cluster.stored(0).kept, ["before the order"]);
    }
}

#[test]
fn voters_that_wait_beside_a_recovered_learner_serve_once_the_operator_has_chosen_either_side() {
    for (emptied, kept) in [(0..2, vec![]), (2..3, vec!["before the order"])] {
        let mut cluster = return_to_a_slow_clock(ms(13_000), false);
        cluster.run(ms(2_000));
        emptied.clone().for_each(|anchor| cluster.kill(anchor));
        emptied.for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
        cluster.commits_through(&[0, 1, 2]);
        assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept == kept));
    }
}

#[test]
fn voters_that_start_together_with_a_recovered_side_whose_clocks_are_slow_leave_it_to_serve() {
    let mut cluster = Cluster::new(5, 13);
    (3..5).for_each(|anchor| cluster.set_clock_behind(anchor, ms(10_000)));
    cluster.recovers();
    cluster.allow_splits();
    (3..5).for_each(|anchor| cluster.kill(anchor));
    keep(&mut cluster, 0, "before the order");
    (0..3).for_each(|anchor| cluster.kill(anchor));
    (3..5).for_each(|anchor| cluster.start(anchor));
    force_recovery(&mut cluster);
    (3..5).for_each(|anchor| cluster.kill(anchor));
    cluster.anchors().for_each(|anchor| cluster.start(anchor));
    cluster.always(ms(12_000), |it| (0..3).all(|anchor| !it.status(anchor).serving));
    cluster.commits_through(&[3, 4]);
}

#[test]
fn a_voter_that_restarts_rejoins_a_side_that_still_serves_beside_a_recovered_one() {
    let mut cluster = Cluster::serving(5, 12);
    cluster.allow_splits();
    cluster.isolate(0);
    cluster.hide_from_operators(&[1, 2, 3, 4]);
    force_recovery(&mut cluster);
    cluster.run(ms(12_000));
    cluster.heal();
    cluster.restart_after(1, |_| {});
    cluster.commits_through(&[0, 1, 2]);
    assert_ne!(cluster.ledger(1), cluster.ledger(0));
    cluster.take_restarts();
}
