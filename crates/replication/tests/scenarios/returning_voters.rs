//! An anchor that has lost its vote, and returns with a state that differs from the others'.

use draftmesh_replication::{Disk, MemoryDisk};

use crate::cluster::{Cluster, ms};
use crate::divergence::{assert_is_kept, keep_no_history, none_serves, recovers_from};
use crate::random_faults::for_seeds;

/// A cluster that compacts its logs only when they have grown large.
fn rarely_compacting(seed: u64, has_history: bool) -> Cluster {
    let mut cluster = Cluster::new(3, seed);
    if !has_history {
        keep_no_history(&cluster);
    }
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
    cluster.set_bulk(20_000);
    cluster.until(|cluster| cluster.disk(leader).list().unwrap().len() > 1);
    cluster.set_bulk(0);
    cluster.run(ms(1_500));
}

#[test]
fn a_sound_voter_that_has_lost_its_vote_keeps_its_state_if_it_can_still_catch_up_from_the_log() {
    for_seeds("0..4", |seed| {
        let mut cluster = rarely_compacting(seed, false);
        let [corrupt, copy, sound] = cluster.roles();
        leave_behind(&mut cluster, corrupt, copy);
        cluster.corrupt_for_good(corrupt);
        cluster.kill(sound);
        cluster.heal();
        cluster.until(|cluster| cluster.members(corrupt)[1] == [sound]);
        cluster.run(ms(4_000));
        assert!(!cluster.state(copy).kept.is_empty());
        cluster.start(sound);
        cluster.run(ms(10_000));
        assert_is_kept(&cluster, sound);
        recovers_from(&mut cluster, sound);
    });
}

/// What a follower gets from a leader.
#[derive(PartialEq)]
enum Snapshot {
    NotNeeded,
    Derived,
    Copied,
}

/// A follower stores a damaged state, loses its vote, and is started again. The other follower may
/// have needed a snapshot from the sound leader meanwhile. Returns the leader and the damaged one.
fn with_a_damaged_follower_back(snapshot: Snapshot) -> (Cluster, [usize; 2]) {
    let mut cluster = rarely_compacting(0, snapshot != Snapshot::Copied);
    let [leader, other, damaged] = cluster.roles();
    cluster.configure(damaged, |settings| settings.compact_every = ms(100));
    cluster.restart_after(damaged, |_| {});
    cluster.recovers();
    if snapshot != Snapshot::NotNeeded {
        leave_behind(&mut cluster, leader, other);
    }
    cluster.isolate(damaged);
    cluster.corrupt_for_good(damaged);
    cluster.run(ms(200));
    cluster.kill(damaged);
    cluster.heal();
    cluster.until(|cluster| cluster.members(leader)[1] == [damaged]);
    cluster.run(ms(4_000));
    assert!(!cluster.stored(damaged).kept.is_empty());
    cluster.start(damaged);
    (cluster, [leader, damaged])
}

#[test]
fn a_damaged_follower_that_has_lost_its_vote_is_repaired_while_the_others_serve() {
    for snapshot in [Snapshot::NotNeeded, Snapshot::Derived] {
        let (mut cluster, [leader, _]) = with_a_damaged_follower_back(snapshot);
        cluster.always(ms(6_000), |cluster| cluster.status(leader).serving);
        recovers_from(&mut cluster, leader);
    }
}

/// Bug 238.
#[test]
#[should_panic(expected = "two sound anchors serve nothing")]
fn a_damaged_follower_that_returns_soon_after_the_other_has_copied_the_leader_stops_no_one() {
    let (mut cluster, [leader, _]) = with_a_damaged_follower_back(Snapshot::Copied);
    cluster.run(ms(10_000));
    assert!(!none_serves(&cluster), "two sound anchors serve nothing");
    recovers_from(&mut cluster, leader);
}

#[test]
fn emptying_a_damaged_follower_that_has_returned_to_a_leader_and_its_copy_has_all_serve() {
    let (mut cluster, [leader, damaged]) = with_a_damaged_follower_back(Snapshot::Copied);
    cluster.run(ms(6_000));
    cluster.restart_after(damaged, MemoryDisk::wipe);
    recovers_from(&mut cluster, leader);
}
