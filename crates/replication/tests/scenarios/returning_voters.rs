//! An anchor that has lost its vote, and returns with a state that differs from the others'.

use draftmesh_replication::Disk;

use crate::cluster::{Cluster, ms};
use crate::divergence::{assert_is_kept, recovers_from};
use crate::random_faults::for_seeds;

/// A cluster that compacts its logs only when they have grown large.
fn rarely_compacting(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(3, seed);
    for anchor in cluster.anchors() {
        cluster.configure(anchor, |settings| {
            (settings.compact_every, settings.compact_after_bytes) = (ms(600_000), 400_000);
        });
    }
    cluster.recovers();
    cluster
}

/// Pauses a follower until the log has been compacted past it, so that it will need a copy.
fn leave_behind(cluster: &mut Cluster, leader: usize, follower: usize) {
    cluster.hold(follower);
    compact(cluster, leader);
}

fn compact(cluster: &mut Cluster, leader: usize) {
    cluster.set_bulk(20_000);
    cluster.until(|cluster| cluster.disk(leader).list().unwrap().len() > 1);
    cluster.set_bulk(0);
    cluster.run(ms(1_500));
}

#[test]
fn a_sound_voter_that_has_lost_its_vote_keeps_its_state_if_it_can_still_catch_up_from_the_log() {
    for_seeds("0..4", |seed| {
        let mut cluster = rarely_compacting(seed);
        let [corrupt, copy, sound] = cluster.roles();
        leave_behind(&mut cluster, corrupt, copy);
        cluster.corrupt_for_good(corrupt);
        cluster.kill(sound);
        cluster.heal();
        cluster.until(|cluster| cluster.members(corrupt)[1] == [sound]);
        cluster.run(ms(4_000));
        assert!(cluster.state(copy).kept.is_empty(), "the damage was copied");
        cluster.start(sound);
        cluster.run(ms(10_000));
        assert_is_kept(&cluster, sound);
        recovers_from(&mut cluster, sound);
    });
}

/// A follower applies a command wrongly, loses its vote, and is started again. The other follower may
/// have needed a snapshot from the sound leader meanwhile. Returns the leader.
fn with_a_damaged_follower_back(was_snapshot_sent: bool) -> (Cluster, usize) {
    let mut cluster = rarely_compacting(0);
    let [leader, other, damaged] = cluster.roles();
    cluster.configure(damaged, |settings| settings.compact_every = ms(100));
    cluster.restart_after(damaged, |_| {});
    cluster.recovers();
    if was_snapshot_sent {
        leave_behind(&mut cluster, leader, other);
    } else {
        compact(&mut cluster, leader);
    }
    cluster.misapply(damaged);
    cluster.isolate(damaged);
    cluster.run(ms(200));
    cluster.kill(damaged);
    cluster.heal();
    cluster.until(|cluster| cluster.members(leader)[1] == [damaged]);
    cluster.run(ms(4_000));
    cluster.start(damaged);
    cluster.until(|cluster| cluster.state(damaged).kept.is_empty());
    cluster.until(|cluster| !cluster.state(damaged).kept.is_empty());
    (cluster, leader)
}

#[test]
fn a_damaged_follower_that_has_lost_its_vote_is_repaired_while_the_others_serve() {
    let (mut cluster, leader) = with_a_damaged_follower_back(false);
    cluster.always(ms(6_000), |cluster| cluster.status(leader).serving);
    recovers_from(&mut cluster, leader);
}

#[test]
fn a_damaged_follower_that_returns_soon_after_the_other_has_copied_the_leader_stops_no_one() {
    let (mut cluster, leader) = with_a_damaged_follower_back(true);
    cluster.always(ms(10_000), |cluster| cluster.status(leader).serving);
    recovers_from(&mut cluster, leader);
}
