//! Only a state that two replicas have computed is stored, or sent to a follower.

use draftmesh_replication::{Disk, MemoryDisk};

use crate::branches::{force_recovery, keep};
use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::divergence::{assert_is_kept, recovers_from};
use crate::notes::Command;
use crate::random_faults::for_seeds;

const SECRET: &str = "what a patron asked";

/// Returns the leader, a follower that is cut off and will need a snapshot, and the other follower.
fn with_a_follower_left_behind(seed: u64, trust_disk: bool) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::new(3, seed);
    cluster.anchors().for_each(|anchor| cluster.configure(anchor, |it| it.trust_disk = trust_disk));
    cluster.recovers();
    let roles @ [_, behind, _] = cluster.roles();
    cluster.isolate(behind);
    cluster.run(COMPACT_EVERY + ms(300 * (seed % 12)));
    (cluster, roles)
}

fn is_sound(cluster: &Cluster, anchor: usize) -> bool {
    cluster.state(anchor).kept.is_empty()
}

#[test]
fn a_leaders_lasting_damage_reaches_neither_a_follower_that_is_behind_nor_one_that_is_away() {
    for_seeds("0..8", |seed| {
        let (mut cluster, [corrupt, behind, away]) = with_a_follower_left_behind(seed, false);
        cluster.corrupt_for_good(corrupt);
        cluster.kill(away);
        // The leader may have compacted its log before the follower returns.
        cluster.run(COMPACT_EVERY * (seed % 2) as u32);
        cluster.heal();
        cluster.always(3 * COMPACT_EVERY, |cluster| is_sound(cluster, behind));
        cluster.start(away);
        cluster.always(ms(10_000), |cluster| is_sound(cluster, behind) && is_sound(cluster, away));
        recovers_from(&mut cluster, away);
    });
}

#[test]
fn a_follower_with_an_empty_disk_helps_to_outvote_a_leader_with_lasting_damage() {
    for_seeds("0..4", |seed| {
        let (mut cluster, [corrupt, emptied, sound]) = with_a_follower_left_behind(seed, false);
        cluster.corrupt_for_good(corrupt);
        cluster.restart_after(emptied, MemoryDisk::wipe);
        cluster.heal();
        cluster.always(ms(10_000), |cluster| is_sound(cluster, emptied));
        recovers_from(&mut cluster, sound);
    });
}

#[test]
fn a_follower_that_has_missed_large_commands_catches_up_with_the_third_voter_away() {
    let mut cluster = Cluster::serving(3, 0);
    let [leader, behind, away] = cluster.roles();
    cluster.isolate(behind);
    cluster.set_bulk(60_000);
    cluster.run(COMPACT_EVERY);
    cluster.set_bulk(0);
    cluster.kill(away);
    cluster.heal();
    cluster.recovers_on(&[leader, behind]);
}

#[test]
fn text_that_was_erased_just_before_an_outage_leaves_every_running_disk_in_time_after_it() {
    for_seeds("0..6", |seed| {
        // With the third anchor away, only trusted disks let the others serve after a restart.
        let restarts = seed % 2 == 1;
        let (mut cluster, [leader, behind, away]) = with_a_follower_left_behind(seed, restarts);
        keep(&mut cluster, leader, SECRET);
        cluster.run(COMPACT_EVERY);
        cluster.tell(leader, Action::Propose(Command::EraseKept));
        cluster.until(|cluster| is_sound(cluster, leader));
        cluster.kill(away);
        cluster.run(COMPACT_EVERY);
        if restarts {
            cluster.restart_after(leader, |_| {});
        }
        cluster.heal();
        cluster.until(|cluster| cluster.status(behind).serving);
        assert!(is_sound(&cluster, behind), "it serves the text");
        cluster.run(COMPACT_EVERY);
        assert!([leader, behind].iter().all(|&it| !cluster.disk(it).contains(SECRET.as_bytes())));
    });
}

#[test]
fn erased_text_leaves_the_disk_of_a_recovered_voter_that_keeps_restarting() {
    for_seeds("0..4", |seed| {
        let mut cluster = Cluster::new(2, seed);
        for anchor in cluster.anchors() {
            cluster.configure(anchor, |it| (it.trust_disk, it.compact_every) = (true, ms(10_000)));
        }
        cluster.recovers();
        let [left, lost] = cluster.roles();
        keep(&mut cluster, left, SECRET);
        cluster.until(|cluster| snapshot_on(cluster, left).is_some());
        cluster.tell(left, Action::Propose(Command::EraseKept));
        cluster.until(|cluster| is_sound(cluster, left));
        cluster.cut_power(lost);
        force_recovery(&mut cluster);
        cluster.recovers_on(&[left]);
        for _ in 0..8 {
            cluster.restart_after(left, |_| {});
            cluster.recovers_on(&[left]);
            cluster.run(ms(1_500));
        }
        assert!(!cluster.disk(left).contains(SECRET.as_bytes()), "it is still there");
        cluster.take_restarts();
    });
}

fn snapshot_on(cluster: &Cluster, anchor: usize) -> Option<String> {
    cluster.disk(anchor).list().unwrap().into_iter().find(|name| name.starts_with("snapshot-"))
}

#[test]
fn a_sound_voter_that_is_away_keeps_its_state_although_the_damaged_leader_has_restarted() {
    let (mut cluster, [corrupt, _, sound]) = with_a_follower_left_behind(0, true);
    cluster.corrupt_for_good(corrupt);
    cluster.kill(sound);
    cluster.run(COMPACT_EVERY);
    cluster.restart_after(corrupt, |_| {});
    cluster.heal();
    cluster.run(3 * COMPACT_EVERY);
    cluster.start(sound);
    cluster.run(ms(10_000));
    assert_is_kept(&cluster, sound);
}

/// The leader applies a command wrongly, and the sound voter is stopped at once. Returns those two.
fn with_a_damaged_leader_alone(seed: u64) -> (Cluster, [usize; 2]) {
    let (mut cluster, [corrupt, _, sound]) = with_a_follower_left_behind(seed, true);
    cluster.misapply(corrupt);
    cluster.kill(sound);
    (cluster, [corrupt, sound])
}

/// The follower gets a snapshot, and the sound voter returns long after that.
fn bring_back(cluster: &mut Cluster, corrupt: usize, sound: usize) {
    let has_not_spread = |it: &Cluster| it.others(corrupt).all(|other| is_sound(it, other));
    cluster.heal();
    cluster.always(3 * COMPACT_EVERY, has_not_spread);
    assert!(cluster.anchors().all(|anchor| cluster.stored(anchor).kept.is_empty()));
    cluster.start(sound);
    cluster.always(ms(10_000), has_not_spread);
    recovers_from(cluster, sound);
}

#[test]
fn a_sound_voter_keeps_its_state_although_the_damaged_leader_restarts_after_a_long_time_alone() {
    for_seeds("0..6", |seed| {
        let (mut cluster, [corrupt, sound]) = with_a_damaged_leader_alone(seed);
        for _ in 0..=seed % 3 {
            cluster.run(2 * COMPACT_EVERY);
            cluster.restart_after(corrupt, |_| {});
        }
        bring_back(&mut cluster, corrupt, sound);
    });
}

#[test]
fn so_it_does_if_the_others_restart_and_hand_over_the_leadership_during_their_dispute() {
    for_seeds("0..4", |seed| {
        let (mut cluster, [corrupt, sound]) = with_a_damaged_leader_alone(seed);
        cluster.heal();
        cluster.run(ms(2_000));
        cluster.tell(corrupt, Action::TransferLeadership);
        cluster.run(ms(2_000));
        cluster.others(sound).for_each(|anchor| cluster.restart_after(anchor, |_| {}));
        bring_back(&mut cluster, corrupt, sound);
    });
}

/// The seed is the number of changes that the leader's disk still takes.
#[test]
fn so_it_does_wherever_the_damaged_leaders_writes_are_cut_short() {
    for_seeds("0..30", |changes| {
        let (mut cluster, [corrupt, sound]) = with_a_damaged_leader_alone(0);
        cluster.until(|cluster| cluster.status(corrupt).leader.is_none());
        cluster.disk(corrupt).fail_after(changes);
        cluster.run(COMPACT_EVERY);
        cluster.restart_after(corrupt, MemoryDisk::repair);
        bring_back(&mut cluster, corrupt, sound);
    });
}

#[test]
fn so_it_does_if_the_leader_goes_wrong_before_its_first_snapshot() {
    for_seeds("0..4", |seed| {
        let mut cluster = Cluster::new(3, seed);
        for anchor in cluster.anchors() {
            cluster.configure(anchor, |it| (it.trust_disk, it.compact_every) = (true, ms(30_000)));
        }
        cluster.recovers();
        let [corrupt, behind, sound] = cluster.roles();
        cluster.isolate(behind);
        cluster.run(ms(2_500));
        assert!(snapshot_on(&cluster, corrupt).is_none());
        cluster.misapply(corrupt);
        cluster.isolate(sound);
        cluster.kill(sound);
        cluster.restart_after(corrupt, |_| {});
        cluster.run(ms(30_000));
        bring_back(&mut cluster, corrupt, sound);
    });
}
