//! Erased text leaves a replica that hears a serving member, although it cannot follow or may not vote.

use draftmesh_replication::Disk;

use crate::branches::{force_recovery, keep};
use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::notes::{CHAT, Command};
use crate::quarantine::spoil_snapshot;

fn keeping_a_chat(size: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::serving(size, seed);
    keep(&mut cluster, 0, CHAT);
    cluster.run(COMPACT_EVERY);
    cluster
}

fn stop_dialling(cluster: &Cluster, anchor: usize) {
    cluster.others(anchor).for_each(|other| cluster.block_dialling(anchor, other));
}

/// Also checks that the `outsider` has lost nothing else, once it can take part again.
#[track_caller]
fn erasure_reaches(cluster: &mut Cluster, outsider: usize) {
    let has_chat = |it: &Cluster| it.disk(outsider).contains(CHAT.as_bytes());
    assert!(has_chat(cluster));
    let other = cluster.others(outsider).find(|it| cluster.status(*it).serving).unwrap();
    cluster.tell(other, Action::Propose(Command::EraseKept));
    assert!(cluster.until(|it| !has_chat(it)) < 2 * COMPACT_EVERY);
    assert!(!cluster.status(outsider).serving);
    cluster.heal();
    cluster.recovers();
}

#[test]
fn erased_text_leaves_a_voter_or_a_learner_that_cannot_dial_out() {
    for role in 1..4 {
        let mut cluster = keeping_a_chat(4, role as u64);
        let blocked = cluster.roles::<4>()[role];
        stop_dialling(&cluster, blocked);
        cluster.run(COMPACT_EVERY);
        erasure_reaches(&mut cluster, blocked);
    }
}

#[test]
fn one_that_cannot_dial_out_learns_that_its_state_differs() {
    let mut cluster = keeping_a_chat(3, 0);
    let [_, blocked] = cluster.roles();
    stop_dialling(&cluster, blocked);
    cluster.corrupt_state(blocked);
    cluster.until(|it| it.disk(blocked).list().unwrap().concat().contains("damaged-"));
    cluster.heal();
    cluster.recovers();
    assert_eq!(cluster.take_restarts().len(), 1);
}

#[test]
fn erased_text_leaves_one_that_has_restarted_and_cannot_dial_out_even_if_its_disk_is_corrupt() {
    for is_corrupt in [false, true] {
        let mut cluster = keeping_a_chat(3, 4);
        let [_, blocked] = cluster.roles();
        stop_dialling(&cluster, blocked);
        cluster.restart_after(blocked, |disk| _ = is_corrupt.then(|| spoil_snapshot(disk)));
        erasure_reaches(&mut cluster, blocked);
    }
}

#[test]
fn erased_text_leaves_one_that_has_restarted_and_hears_only_a_follower() {
    let mut cluster = keeping_a_chat(3, 5);
    let [leader, apart] = cluster.roles();
    cluster.cut(leader, apart);
    cluster.cut(apart, leader);
    cluster.restart_after(apart, |_| {});
    erasure_reaches(&mut cluster, apart);
}

#[test]
fn a_crash_at_any_write_of_such_a_copy_leaves_a_disk_from_which_it_rejoins() {
    for writes in 0..24 {
        let mut cluster = Cluster::serving(3, 6);
        let [leader, apart] = cluster.roles();
        let applied = cluster.stored(apart).notes.len();
        cluster.cut(leader, apart);
        cluster.cut(apart, leader);
        cluster.restart_after(apart, |_| {});
        cluster.run(ms(1_000));
        cluster.disk(apart).fail_after(writes);
        cluster.until(|it| it.failure(apart).is_some());
        cluster.heal();
        cluster.restart_after(apart, |disk| disk.repair());
        assert!(cluster.stored(apart).notes.len() >= applied);
        cluster.recovers();
    }
}

#[test]
fn erased_text_leaves_the_ledger_that_a_former_leader_has_set_aside_after_a_recovery() {
    for blocks_inbound in [true, false] {
        let mut cluster = keeping_a_chat(3, 7);
        let [leader, one, other] = cluster.roles();
        cluster.others(leader).for_each(|it| cluster.cut_power(it));
        cluster.run(ms(100));
        cluster.kill(leader);
        cluster.others(leader).for_each(|it| cluster.start(it));
        force_recovery(&mut cluster);
        cluster.commits_through(&[one, other]);
        match blocks_inbound {
            true => cluster.others(leader).for_each(|it| cluster.block_dialling(it, leader)),
            false => stop_dialling(&cluster, leader),
        }
        cluster.start(leader);
        erasure_reaches(&mut cluster, leader);
    }
}

#[test]
fn one_that_waits_to_rejoin_takes_no_snapshot_from_voters_that_have_lost_its_writes() {
    let mut cluster = Cluster::serving(4, 8);
    cluster.allow_splits();
    let images = [0, 1, 2].map(|voter| cluster.disk(voter).copy());
    keep(&mut cluster, 3, CHAT);
    cluster.run(ms(300));
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
    (0..3).for_each(|voter| cluster.restart_after(voter, |disk| disk.roll_back(&images[voter])));
    cluster.commits_through(&[0, 1, 2]);
    stop_dialling(&cluster, 3);
    cluster.start(3);
    cluster.run(3 * COMPACT_EVERY);
    assert_eq!(cluster.stored(3).kept, [CHAT]);
}

#[test]
fn a_voter_that_no_other_can_call_copies_their_compacted_log_and_is_elected() {
    let mut cluster = Cluster::new(4, 9);
    cluster.configure(3, |it| it.model = None);
    cluster.recovers();
    let [leader] = cluster.roles();
    let blocked = (leader + 1) % 3;
    // It would otherwise pull a snapshot soon after the others have taken theirs.
    cluster.configure(blocked, |it| it.compact_every = 100 * COMPACT_EVERY);
    cluster.restart_after(blocked, |_| {});
    cluster.recovers();
    cluster.others(blocked).for_each(|other| cluster.block_dialling(other, blocked));
    cluster.run(2 * COMPACT_EVERY);
    cluster.kill(leader);
    assert!(cluster.commits_through(&[blocked]) < ms(10_000));
}

/// Bug 2085.
#[test]
#[should_panic(expected = "the anchor that only a follower can call keeps the text")]
fn erased_text_leaves_one_that_cannot_dial_out_and_that_only_a_follower_can_call() {
    let mut cluster = keeping_a_chat(3, 10);
    let [leader, follower, apart] = cluster.roles();
    let has_chat = |it: &Cluster, anchor| it.disk(anchor).contains(CHAT.as_bytes());
    stop_dialling(&cluster, apart);
    cluster.block_dialling(leader, apart);
    cluster.run(COMPACT_EVERY);
    assert!(has_chat(&cluster, apart));
    cluster.tell(leader, Action::Propose(Command::EraseKept));
    cluster.always(3 * COMPACT_EVERY, |it| it.status(follower).serving);
    assert!(!has_chat(&cluster, leader) && !has_chat(&cluster, follower));
    assert!(!has_chat(&cluster, apart), "the anchor that only a follower can call keeps the text");
}
