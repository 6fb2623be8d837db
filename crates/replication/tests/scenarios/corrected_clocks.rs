//! Clocks that are right again by the time of a recovery, and must keep no anchor from rejoining.
//! See `journal/bugs/bug-350-corrected-clock-keeps-anchors-out.md`.

use std::time::Duration;

use crate::branches::{force_recovery, keep};
use crate::clocks::HOUR;
use crate::cluster::{Cluster, ms};

/// Anchor 0 falls behind the other two, which then die. It is recovered after `meanwhile`, and they
/// return.
fn the_missing_rejoin(mut cluster: Cluster, meanwhile: impl FnOnce(&mut Cluster)) {
    cluster.allow_splits();
    cluster.isolate(0);
    keep(&mut cluster, 1, "before the order");
    (1..3).for_each(|anchor| cluster.kill(anchor));
    meanwhile(&mut cluster);
    force_recovery(&mut cluster);
    cluster.heal();
    (1..3).for_each(|anchor| cluster.start(anchor));
    cluster.commits_through(&[0, 1, 2]);
    assert!(cluster.anchors().all(|anchor| cluster.ledger(anchor) == cluster.ledger(0)));
    cluster.take_restarts();
}

/// To an anchor, the end of an hour's suspension is a jump of its clock.
#[test]
fn anchors_rejoin_a_source_whose_machine_was_suspended_before_or_after_they_died() {
    for is_before in [true, false] {
        let mut cluster = Cluster::new(3, 1);
        cluster.anchors().for_each(|anchor| cluster.set_clock_behind(anchor, HOUR));
        cluster.recovers();
        if is_before {
            cluster.anchors().for_each(|anchor| cluster.set_clock_behind(anchor, Duration::ZERO));
            cluster.run(ms(5_000));
        }
        the_missing_rejoin(cluster, |cluster| {
            cluster.anchors().for_each(|anchor| cluster.set_clock_behind(anchor, Duration::ZERO));
        });
    }
}

#[test]
fn anchors_rejoin_a_source_that_booted_with_a_slow_clock_and_had_it_put_right() {
    the_missing_rejoin(Cluster::serving(3, 2), |cluster| {
        cluster.kill(0);
        cluster.set_clock_behind(0, HOUR);
        cluster.start(0);
        cluster.run(ms(1_000));
        cluster.set_clock_behind(0, Duration::ZERO);
    });
}

#[test]
fn anchors_rejoin_a_source_that_once_heard_a_slow_clock_which_has_since_been_put_right() {
    let mut cluster = Cluster::new(3, 3);
    cluster.set_clock_behind(2, HOUR);
    cluster.recovers();
    cluster.set_clock_behind(2, Duration::ZERO);
    cluster.run(ms(5_000));
    the_missing_rejoin(cluster, |_| {});
}

#[test]
fn anchors_rejoin_a_source_whose_fast_clock_was_put_right_after_they_died() {
    let mut cluster = Cluster::new(3, 4);
    cluster.anchors().for_each(|anchor| cluster.set_clock_behind(anchor, HOUR));
    cluster.recovers();
    cluster.set_clock_behind(0, Duration::ZERO);
    cluster.run(ms(1_500));
    the_missing_rejoin(cluster, |cluster| cluster.set_clock_behind(0, HOUR));
}

#[test]
fn an_anchor_rejoins_two_survivors_of_which_one_booted_with_a_slow_clock_and_had_it_put_right() {
    let mut cluster = Cluster::serving(3, 5);
    let [leader, source, slow] = cluster.roles();
    cluster.kill(slow);
    cluster.run(ms(100));
    cluster.isolate(leader);
    cluster.run(ms(100));
    cluster.kill(leader);
    cluster.heal();
    cluster.set_clock_behind(slow, HOUR);
    [source, slow].into_iter().for_each(|anchor| cluster.restart_after(anchor, |_| {}));
    cluster.run(ms(1_000));
    cluster.set_clock_behind(slow, Duration::ZERO);
    force_recovery(&mut cluster);
    cluster.start(leader);
    cluster.recovers();
    cluster.take_restarts();
}
