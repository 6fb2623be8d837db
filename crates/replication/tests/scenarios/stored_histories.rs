//! What a disk keeps of the history, so that a leader that has restarted can still send it.

use draftmesh_replication::{Disk, MemoryDisk};

use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::divergence::{assert_is_kept, recovers_from};
use crate::histories::with_a_follower_left_behind;
use crate::notes::Command;
use crate::random_faults::for_seeds;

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
        cluster.restart_after(corrupt, |_| {});
        cluster.until(|cluster| !cluster.state(corrupt).notes.is_empty());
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
    const SECRET: &str = "what a patron asked";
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

/// Bug 370.
#[test]
#[should_panic(expected = "the sound copy was lost")]
fn a_sound_voter_keeps_its_state_although_the_damaged_leader_restarts_after_a_long_time_alone() {
    let (mut cluster, [corrupt, sound]) = with_a_damaged_leader_alone(0);
    cluster.run(2 * COMPACT_EVERY);
    cluster.restart_after(corrupt, |_| {});
    bring_back(&mut cluster, sound);
}
