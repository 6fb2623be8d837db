//! How much of its log an anchor must apply after a forced recovery, before it serves.

use std::time::Duration;

use draftmesh_replication::Disk;

use crate::cluster::{Cluster, ms};
use crate::recovery::{carry_out, plan};

/// What a command of the ledger took to apply, from peak load and on a busy machine. The simulation
/// charges no time for that, and logs about as many commands a second.
const TIME_TO_APPLY: Duration = Duration::from_micros(110);

fn compacting_every(interval: Duration) -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    cluster.anchors().for_each(|it| cluster.configure(it, |it| it.compact_every = interval));
    cluster.recovers();
    cluster
}

/// All three anchors lose power, and two return. Gives how many commands one applies between the
/// order and its service.
fn applied_for_a_recovery(cluster: &mut Cluster, outage: Duration) -> u32 {
    cluster.anchors().for_each(|anchor| cluster.cut_power(anchor));
    (0..2).for_each(|anchor| cluster.start(anchor));
    cluster.run(outage);
    let (before, plan) = (cluster.applied(0), plan(cluster).unwrap());
    carry_out(cluster, plan);
    cluster.until(|cluster| cluster.status(0).serving);
    cluster.applied(0) - before
}

/// Bug 421. Each run is shorter than the shortest wait for a first compaction, which is 2 s here. The
/// longest is 8 s, in which about 1,200 commands are logged.
#[test]
fn forced_recoveries_in_a_row_do_not_have_ever_more_commands_to_apply() {
    let mut cluster = compacting_every(ms(20_000));
    for recovery in 0..12 {
        cluster.run(ms(1_200));
        let applied = applied_for_a_recovery(&mut cluster, ms(300));
        assert!(applied < 1_400, "recovery {recovery} applied {applied} commands");
        cluster.start(2);
        cluster.recovers();
    }
    cluster.take_restarts();
}

/// Bug 75. Of the 8.5 s for which replies may pause, the prefill leaves about one for the command.
#[test]
fn a_forced_recovery_takes_at_most_a_second_although_the_last_snapshot_is_two_minutes_old() {
    let mut cluster = compacting_every(ms(300_000));
    cluster.set_idle(true);
    while !cluster.disk(0).list().unwrap().concat().contains("snapshot") {
        cluster.run(ms(1_000));
    }
    cluster.set_idle(false);
    cluster.run(ms(120_000));
    let took = TIME_TO_APPLY * applied_for_a_recovery(&mut cluster, ms(5_000));
    assert!(took <= ms(1_000), "applying the log takes too long: {took:?}");
}
