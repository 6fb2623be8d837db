//! Wrong clocks, which must not make a commit look older than the order for a recovery.

use std::time::Duration;

use crate::branches::{force_recovery, keep};
use crate::cluster::{Cluster, ms};
use crate::recovery::trusting;

const HOUR: Duration = Duration::from_hours(1);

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

/// The voters' last commands look later than the order, so they keep their disks and go on.
#[test]
#[should_panic(expected = "two ledgers serve")]
fn voters_that_return_do_not_serve_beside_a_recovered_learner_whose_clock_is_slow() {
    let mut cluster = Cluster::new(3, 11);
    cluster.set_clock_behind(2, ms(10_000));
    cluster.recovers();
    cluster.allow_splits();
    cluster.kill(2);
    cluster.run(ms(13_000));
    (0..2).for_each(|anchor| cluster.kill(anchor));
    cluster.start(2);
    force_recovery(&mut cluster);
    (0..2).for_each(|anchor| cluster.start(anchor));
    cluster.run(ms(5_000));
    let both_serve = cluster.status(0).serving && cluster.status(2).serving;
    assert!(!both_serve || cluster.ledger(0) == cluster.ledger(2), "two ledgers serve");
    cluster.take_restarts();
}
