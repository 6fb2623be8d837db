//! A removed replica erases its chats' text, and keeps the other writes that the rest may lack.

use draftmesh_replication::{Disk, Error, MemoryDisk, confirms_erasure};
use protocol::cluster::Awaited;

use crate::branches::{force_recovery, keep};
use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::notes::{CHAT as TEXT, Command};
use crate::quarantine::spoil_snapshot;
use crate::recovery::id;
use crate::rollbacks::begin_timeline;

const LATER: &str = "only on the later disks";
const LEARNER: usize = 3;

/// Three voters and a learner, each with the text in its snapshot.
fn keeping_a_text(seed: u64) -> Cluster {
    let mut cluster = Cluster::serving(4, seed);
    begin_timeline(&mut cluster, 1, false);
    keep(&mut cluster, 1, TEXT);
    cluster.run(COMPACT_EVERY + ms(500));
    assert!(cluster.anchors().all(|anchor| has(&cluster, anchor, TEXT)));
    cluster
}

fn has(cluster: &Cluster, anchor: usize, text: &str) -> bool {
    cluster.disk(anchor).contains(text.as_bytes())
}

fn remove(cluster: &mut Cluster, leaver: usize, through: usize) {
    cluster.tell(through, Action::Remove(leaver));
    cluster.until(|cluster| !cluster.members(through).concat().contains(&leaver));
}

#[track_caller]
fn erases_its_disk(cluster: &mut Cluster, anchor: usize) {
    cluster.until(|cluster| cluster.failure(anchor).is_some());
    assert_eq!(cluster.failure(anchor), Some(Error::Removed));
    assert_eq!(cluster.disk(anchor).list().unwrap(), ["removed"]);
}

#[track_caller]
fn keeps_only(cluster: &mut Cluster, anchor: usize, text: &str) {
    for _ in 0..2 {
        cluster.until(|cluster| cluster.failure(anchor).is_some());
        assert_eq!(cluster.failure(anchor), Some(Error::Removed));
        assert!(has(cluster, anchor, text) && !has(cluster, anchor, TEXT));
        cluster.restart_after(anchor, |_| {});
    }
}

/// The voters lose `command` in a rollback, and remove the learner, which is off and has the last copy.
fn removed_after_a_rollback(seed: u64, command: Command) -> Cluster {
    let mut cluster = keeping_a_text(seed);
    cluster.allow_splits();
    let images = [0, 1, 2].map(|voter| cluster.disk(voter).copy());
    cluster.tell(LEARNER, Action::Propose(command));
    cluster.until(|cluster| has(cluster, LEARNER, LATER));
    cluster.run(ms(300));
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
    (0..3).for_each(|voter| cluster.restart_after(voter, |disk| disk.roll_back(&images[voter])));
    cluster.commits_through(&[0, 1, 2]);
    begin_timeline(&mut cluster, 2, false);
    remove(&mut cluster, LEARNER, 1);
    cluster
}

#[test]
fn a_leader_a_follower_or_a_learner_erases_its_disk_when_it_is_removed() {
    for role in 0..4 {
        let mut cluster = keeping_a_text(role as u64);
        let leaver = cluster.roles::<4>()[role];
        let other = (leaver + 1) % 4;
        remove(&mut cluster, leaver, other);
        erases_its_disk(&mut cluster, leaver);
        cluster.recovers_on(&Vec::from_iter(cluster.others(leaver)));
        assert_eq!(cluster.stored(other).kept, [TEXT]);
    }
}

#[test]
fn one_that_was_removed_while_it_was_off_erases_its_disk_at_its_next_start() {
    let mut cluster = keeping_a_text(4);
    cluster.cut_power(2);
    remove(&mut cluster, 2, 1);
    cluster.start(2);
    erases_its_disk(&mut cluster, 2);
}

#[test]
fn one_whose_disk_is_corrupt_erases_that_too() {
    let mut cluster = keeping_a_text(4);
    cluster.cut_power(2);
    remove(&mut cluster, 2, 1);
    cluster.restart_after(2, spoil_snapshot);
    erases_its_disk(&mut cluster, 2);
}

#[test]
fn so_does_one_that_a_recovery_left_out() {
    let mut cluster = keeping_a_text(5);
    cluster.anchors().for_each(|anchor| cluster.cut_power(anchor));
    cluster.others(2).for_each(|anchor| cluster.start(anchor));
    force_recovery(&mut cluster);
    remove(&mut cluster, 2, 1);
    cluster.start(2);
    erases_its_disk(&mut cluster, 2);
    cluster.take_restarts();
}

#[test]
fn an_erasure_that_is_interrupted_is_finished_at_the_next_start_and_the_replica_stays_out() {
    for changes in 1..3 {
        let mut cluster = keeping_a_text(6);
        cluster.cut_power(LEARNER);
        let whole = cluster.disk(LEARNER).copy();
        cluster.start(LEARNER);
        remove(&mut cluster, LEARNER, 1);
        erases_its_disk(&mut cluster, LEARNER);
        cluster.isolate(LEARNER);
        cluster.restart_after(LEARNER, |disk| {
            disk.roll_back(&whole);
            disk.open("removed").unwrap();
            disk.fail_after(changes);
        });
        cluster.until(|cluster| cluster.failure(LEARNER).is_some());
        cluster.restart_after(LEARNER, MemoryDisk::repair);
        erases_its_disk(&mut cluster, LEARNER);
    }
}

#[test]
fn a_removed_replica_keeps_what_the_voters_lost_in_a_rollback_even_if_a_loss_is_accepted() {
    let mut cluster = removed_after_a_rollback(7, Command::Keep(LATER.into()));
    cluster.start(LEARNER);
    cluster.always(ms(5_000), |cluster| cluster.failure(LEARNER).is_none());
    assert_eq!(cluster.stored(LEARNER).kept, [TEXT, LATER]);

    begin_timeline(&mut cluster, 3, true);
    keeps_only(&mut cluster, LEARNER, LATER);
    assert_eq!(cluster.take_restarts(), [(LEARNER, Error::GivenUp)]);
}

#[test]
fn a_removed_replica_keeps_a_lost_write_of_a_corrupt_disk() {
    let mut cluster = removed_after_a_rollback(10, Command::Keep(LATER.into()));
    cluster.restart_after(LEARNER, spoil_snapshot);
    keeps_only(&mut cluster, LEARNER, LATER);
}

#[test]
fn a_removed_replica_keeps_a_lost_write_of_a_corrupt_disk_while_it_hears_only_followers() {
    let mut cluster = removed_after_a_rollback(11, Command::Keep(LATER.into()));
    let leader = cluster.status(1).leader.unwrap().0 as usize;
    cluster.cut(LEARNER, leader);
    cluster.restart_after(LEARNER, spoil_snapshot);
    cluster.run(4 * COMPACT_EVERY);
    cluster.heal();
    keeps_only(&mut cluster, LEARNER, LATER);
}

#[test]
fn a_removed_replica_keeps_a_lost_write_if_the_others_have_forgotten_its_timelines() {
    let mut cluster = removed_after_a_rollback(12, Command::Keep(LATER.into()));
    keep(&mut cluster, 1, "another write with the same number");
    for id in 3..1_100 {
        cluster.tell(1, Action::Propose(Command::BeginTimeline { id, accepts_loss: false }));
        cluster.run(ms(5));
    }
    let forgotten = cluster.stored(LEARNER).history.unwrap();
    cluster.until(|cluster| cluster.state(1).history.unwrap().has_forgotten(&forgotten));
    cluster.start(LEARNER);
    keeps_only(&mut cluster, LEARNER, LATER);
    cluster.take_restarts();
}

#[test]
fn a_removed_replica_keeps_a_lost_command_that_does_not_count_as_a_write() {
    let mut cluster = removed_after_a_rollback(13, Command::Ignore(LATER.into()));
    cluster.start(LEARNER);
    keeps_only(&mut cluster, LEARNER, LATER);
    cluster.take_restarts();
}

/// The learner stores a write and stops, so its disk does not show that the write was committed.
#[test]
fn a_removed_replica_keeps_a_last_write_that_it_had_yet_to_record_as_committed() {
    let mut cluster = keeping_a_text(8);
    cluster.allow_splits();
    cluster.set_idle(true);
    cluster.run(ms(500));
    let images = [0, 1, 2].map(|voter| cluster.disk(voter).copy());
    cluster.tell(0, Action::Propose(Command::Keep(LATER.into())));
    cluster.until(|cluster| cluster.stored(LEARNER).kept == [TEXT, LATER]);
    cluster.kill(LEARNER);
    cluster.until(|cluster| cluster.state(0).kept == [TEXT, LATER]);
    (0..3).for_each(|voter| cluster.restart_after(voter, |disk| disk.roll_back(&images[voter])));
    cluster.set_idle(false);
    cluster.commits_through(&[0, 1, 2]);
    remove(&mut cluster, LEARNER, 1);
    cluster.start(LEARNER);
    keeps_only(&mut cluster, LEARNER, LATER);
}

#[test]
fn a_leader_that_was_cut_off_erases_its_text_and_has_its_last_revocation_repeated() {
    let mut cluster = keeping_a_text(14);
    let [leader, other] = cluster.roles();
    cluster.isolate(leader);
    cluster.tell(leader, Action::Propose(Command::Revoke(LATER.into())));
    cluster.until(|cluster| has(cluster, leader, LATER));
    cluster.kill(leader);
    remove(&mut cluster, leader, other);
    assert_eq!(cluster.state(other).kept, [TEXT]);
    cluster.heal();
    cluster.start(leader);
    keeps_only(&mut cluster, leader, LATER);
    assert_eq!(cluster.state(other).kept, [TEXT, LATER]);
}

/// The voters lose a write in a rollback. `None` unless the same one then wins the same election again.
fn rolled_back_to_the_same_ballot(seed: u64) -> Option<Cluster> {
    let mut cluster = keeping_a_text(seed);
    let elect = |cluster: &mut Cluster| {
        (0..3).for_each(|voter| cluster.start(voter));
        cluster.until(|it| (0..3).all(|voter| it.status(voter).serving));
        (cluster.status(0).term, cluster.status(0).leader)
    };
    cluster.allow_splits();
    cluster.set_idle(true);
    (0..3).for_each(|voter| cluster.kill(voter));
    let images = [0, 1, 2].map(|voter| cluster.disk(voter).copy());
    let ballot = elect(&mut cluster);
    keep(&mut cluster, LEARNER, LATER);
    cluster.run(ms(300));
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
    (0..3).for_each(|voter| cluster.disk(voter).roll_back(&images[voter]));
    (elect(&mut cluster) == ballot).then_some(cluster)
}

/// No timeline begins, so the voters' new entries have the ids of the lost ones, and their writes the same numbers.
#[test]
fn a_removed_replica_keeps_a_lost_write_although_nothing_shows_the_rollback() {
    let mut cluster = (0..).find_map(rolled_back_to_the_same_ballot).unwrap();
    keep(&mut cluster, 1, "another write with the same number");
    cluster.set_idle(false);
    cluster.run(ms(500));
    remove(&mut cluster, LEARNER, 1);
    cluster.start(LEARNER);
    keeps_only(&mut cluster, LEARNER, LATER);
}

#[test]
fn the_operator_is_told_whether_a_removed_replica_has_erased_its_disk() {
    for is_running in [true, false] {
        let mut cluster = keeping_a_text(15);
        if !is_running {
            cluster.kill(LEARNER);
        }
        remove(&mut cluster, LEARNER, 1);
        let ask =
            async |links: &_, all: &[_]| confirms_erasure(links, id(LEARNER), &all[LEARNER]).await;
        assert_eq!(cluster.operate(ask), is_running);
        assert_eq!(has(&cluster, LEARNER, TEXT), !is_running);
    }
}

#[test]
fn a_replica_that_a_rival_ledger_has_removed_keeps_only() {
    let mut cluster = keeping_a_text(9);
    cluster.allow_splits();
    cluster.kill(LEARNER);
    keep(&mut cluster, 0, LATER);
    cluster.run(ms(300));
    (0..3).for_each(|voter| cluster.kill(voter));
    cluster.start(LEARNER);
    force_recovery(&mut cluster);
    remove(&mut cluster, 0, LEARNER);
    cluster.restart_after(1, MemoryDisk::wipe);
    [0, 2].into_iter().for_each(|voter| cluster.start(voter));
    cluster.until(|cluster| matches!(cluster.awaited(0), Some(Awaited::Choice(_))));
    cluster.run(ms(5_000));
    assert_eq!(cluster.stored(0).kept, [TEXT, LATER]);
    cluster.take_restarts();
}
