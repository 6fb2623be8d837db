//! What a disk keeps of the history, so that a leader that has restarted can still send it.

use std::time::Duration;

use draftmesh_replication::{Disk, MemoryDisk};

use crate::branches::{force_recovery, keep};
use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::divergence::{assert_is_kept, none_serves, recovers_from};
use crate::histories::with_a_follower_left_behind;
use crate::notes::Command;
use crate::random_faults::for_seeds;

const SECRET: &str = "what a patron asked";

fn file(disk: &MemoryDisk, prefix: &str) -> Option<String> {
    disk.list().unwrap().into_iter().find(|name| name.starts_with(prefix))
}

/// Damages the leader, and stops the sound voter before the next comparison. Returns those two.
fn with_a_damaged_leader_alone(seed: u64) -> (Cluster, [usize; 2]) {
    let (mut cluster, [corrupt, _, sound]) = with_a_follower_left_behind(seed, true);
    cluster.until(|cluster| file(&cluster.disk(corrupt), "agreed-").is_some());
    cluster.corrupt_for_good(corrupt);
    cluster.kill(sound);
    (cluster, [corrupt, sound])
}

fn restart_until_it_has_a_state(cluster: &mut Cluster, anchor: usize) {
    cluster.restart_after(anchor, |_| {});
    // The last run's machine is seen until the next run has begun.
    cluster.until(|cluster| cluster.state(anchor).notes.is_empty());
    cluster.until(|cluster| !cluster.state(anchor).notes.is_empty());
}

fn catches_up_without_the_damage(cluster: &mut Cluster, behind: usize) {
    let before = cluster.state(behind).notes.len();
    cluster.heal();
    cluster.until(|cluster| cluster.state(behind).notes.len() > before);
    assert!(cluster.state(behind).kept.is_empty(), "the damage was copied");
}

/// A serving cluster with trusted disks.
fn compacting_every(interval: Duration, size: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(size, seed);
    for anchor in cluster.anchors() {
        cluster.configure(anchor, |it| (it.trust_disk, it.compact_every) = (true, interval));
    }
    cluster.recovers();
    cluster
}

/// The follower gets a snapshot, and the sound voter returns after the log has been compacted.
fn bring_back(cluster: &mut Cluster, sound: usize) {
    cluster.heal();
    cluster.run(3 * COMPACT_EVERY);
    cluster.start(sound);
    cluster.run(ms(10_000));
    assert_is_kept(cluster, sound);
}

#[test]
fn a_leader_that_has_stored_its_damage_and_restarted_is_outvoted() {
    for_seeds("0..4", |seed| {
        let (mut cluster, [corrupt, sound]) = with_a_damaged_leader_alone(seed);
        cluster.until(|cluster| file(&cluster.disk(corrupt), "agreed-").is_none());
        assert!(!cluster.stored(corrupt).kept.is_empty());
        cluster.restart_after(corrupt, |_| {});
        bring_back(&mut cluster, sound);
        recovers_from(&mut cluster, sound);
    });
}

#[test]
fn so_is_one_that_goes_wrong_just_after_a_restart() {
    for_seeds("0..4", |seed| {
        let (mut cluster, [corrupt, _, sound]) = with_a_follower_left_behind(seed, true);
        cluster.until(|cluster| file(&cluster.disk(corrupt), "agreed-").is_some());
        cluster.kill(sound);
        restart_until_it_has_a_state(&mut cluster, corrupt);
        cluster.corrupt_for_good(corrupt);
        bring_back(&mut cluster, sound);
        recovers_from(&mut cluster, sound);
    });
}

#[test]
fn a_history_that_has_gone_bad_on_the_disk_costs_only_itself() {
    let (mut cluster, [leader, behind, away]) = with_a_follower_left_behind(0, true);
    cluster.until(|cluster| file(&cluster.disk(leader), "agreed-").is_some());
    cluster.kill(away);
    cluster.until(|cluster| file(&cluster.disk(leader), "agreed-").is_none());
    cluster.restart_after(leader, |disk| {
        let history = disk.open(&file(disk, "history-").unwrap()).unwrap();
        history.write(50, b"not what was written").unwrap();
        history.sync_data().unwrap();
    });
    cluster.heal();
    cluster.recovers_on(&[leader, behind]);
}

#[test]
fn erased_text_leaves_a_stored_history_in_time_although_nothing_is_agreed() {
    for_seeds("0..6", |seed| {
        let (mut cluster, [leader, _, away]) = with_a_follower_left_behind(seed, seed % 2 == 0);
        cluster.tell(leader, Action::Propose(Command::Keep(SECRET.into())));
        cluster.run(COMPACT_EVERY);
        cluster.tell(leader, Action::Propose(Command::EraseKept));
        cluster.until(|cluster| cluster.state(leader).kept.is_empty());
        cluster.kill(away);
        let holds_secret = |cluster: &Cluster| cluster.disk(leader).contains(SECRET.as_bytes());
        cluster.run(COMPACT_EVERY);
        assert!(holds_secret(&cluster) && file(&cluster.disk(leader), "history-").is_some());
        if seed >= 2 {
            cluster.restart_after(leader, |_| {});
        }
        cluster.run(COMPACT_EVERY * 2 / 3);
        for _ in 0..8 {
            assert!(!holds_secret(&cluster));
            cluster.run(COMPACT_EVERY / 4);
        }
    });
}

/// The only voter agrees with no one, and each restart would give a history a new time to stay.
#[test]
fn erased_text_leaves_the_history_of_a_recovered_voter_that_keeps_restarting() {
    for_seeds("0..4", |seed| {
        let mut cluster = compacting_every(ms(10_000), 2, seed);
        let [left, lost] = cluster.roles();
        keep(&mut cluster, left, SECRET);
        cluster.until(|cluster| file(&cluster.disk(left), "agreed-").is_some());
        cluster.tell(left, Action::Propose(Command::EraseKept));
        cluster.until(|cluster| cluster.state(left).kept.is_empty());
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

/// The seed is the number of changes that the disk still takes.
#[test]
fn a_history_outlasts_a_compaction_wherever_its_writes_are_cut_short() {
    for_seeds("0..30", |changes| {
        let (mut cluster, [corrupt, sound]) = with_a_damaged_leader_alone(0);
        let (behind, disk) = (3 - corrupt - sound, cluster.disk(corrupt));
        cluster.until(|cluster| cluster.status(corrupt).leader.is_none());
        assert!(file(&disk, "agreed-").is_some());
        disk.fail_after(changes);
        cluster.until(|it| it.failure(corrupt).is_some() || file(&disk, "agreed-").is_none());
        disk.repair();
        restart_until_it_has_a_state(&mut cluster, corrupt);
        if cluster.state(corrupt).kept.is_empty() {
            cluster.corrupt_for_good(corrupt);
        }
        catches_up_without_the_damage(&mut cluster, behind);
    });
}

/// Bug 464.
#[test]
fn a_history_leaves_the_last_of_a_disk_to_the_log() {
    let mut cluster = Cluster::serving(3, 0);
    let [leader, roomy] = cluster.roles();
    keep(&mut cluster, leader, &"x".repeat(2 << 20));
    cluster.run(COMPACT_EVERY);
    cluster.until(|cluster| file(&cluster.disk(leader), "history-").is_none());
    let (disk, first) = (cluster.disk(leader), file(&cluster.disk(leader), "snapshot-"));
    disk.set_size(disk.bytes_used() + (8 << 20));
    cluster.always(2 * COMPACT_EVERY, |_| file(&disk, "history-").is_none());
    assert_ne!(file(&disk, "snapshot-"), first, "the log was not compacted");
    cluster.until(|cluster| file(&cluster.disk(roomy), "history-").is_some());
    cluster.recovers();
}

/// Bug 465. The anchor with the faulty release has agreed with no one since it started, so the dispute
/// does not restart it. Either anchor may lead, and be the one that the operator keeps.
#[test]
fn emptying_either_of_two_voters_ends_a_dispute_that_an_upgrade_began() {
    for_seeds("0..4", |seed| {
        let mut cluster = compacting_every(ms(10_000), 2, seed);
        let [old, upgraded] = cluster.roles();
        cluster.until(|cluster| file(&cluster.disk(upgraded), "agreed-").is_some());
        keep(&mut cluster, upgraded, SECRET);
        cluster.run(ms(2_100));
        cluster.install_faulty_release(upgraded);
        cluster.restart_after(upgraded, |_| {});
        cluster.run(ms(8_000));
        assert!(none_serves(&cluster));
        cluster.restart_after([old, upgraded][seed as usize % 2], MemoryDisk::wipe);
        cluster.recovers();
        assert!(cluster.state(old).kept == cluster.state(upgraded).kept);
        cluster.take_restarts();
    });
}

#[test]
fn a_damaged_leader_that_has_restarted_before_its_first_snapshot_is_not_copied() {
    for_seeds("0..4", |seed| {
        let mut cluster = compacting_every(ms(30_000), 3, seed);
        let [corrupt, behind, sound] = cluster.roles();
        cluster.isolate(behind);
        cluster.run(ms(2_500));
        assert!(file(&cluster.disk(corrupt), "snapshot-").is_none());
        cluster.restart_after(sound, |_| {});
        restart_until_it_has_a_state(&mut cluster, corrupt);
        cluster.corrupt_for_good(corrupt);
        // Its answer to the first comparison may be on its way already.
        cluster.isolate(sound);
        cluster.kill(sound);
        cluster.until(|cluster| file(&cluster.disk(corrupt), "snapshot-").is_some());
        cluster.run(ms(100));
        catches_up_without_the_damage(&mut cluster, behind);
    });
}

/// Bug 370.
#[test]
#[should_panic(expected = "the sound copy was lost")]
fn a_sound_voter_keeps_its_state_although_the_damaged_leader_restarts_after_a_long_time_alone() {
    let (mut cluster, [corrupt, sound]) = with_a_damaged_leader_alone(0);
    cluster.run(2 * COMPACT_EVERY);
    cluster.restart_after(corrupt, |_| {});
    bring_back(&mut cluster, sound);
}
