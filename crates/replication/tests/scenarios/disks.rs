//! Slow, failing, lost, old and corrupt disks.

use draftmesh_replication::{Disk, DiskCopy, Error, MemoryDisk};
use protocol::history::Comparison;

use crate::branches::keep;
use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::notes::{Command, Notes};
use crate::rollbacks::begin_timeline;

#[test]
fn one_slow_disk_slows_no_proposal_on_any_replica() {
    for role in 0..2 {
        let mut cluster = Cluster::serving(3, 1);
        let slow = cluster.roles::<2>()[role];
        cluster.disk(slow).set_delay(ms(1_500));
        let start = cluster.now();
        cluster.run(3 * COMPACT_EVERY);
        let acknowledged = cluster.acknowledged_since(start);
        assert!(acknowledged.len() > 3 * 550, "only {}", acknowledged.len());
        assert!(acknowledged.iter().all(|ack| ack.answered - ack.asked < ms(25)));
    }
}

#[test]
fn a_leader_is_elected_even_if_it_needs_a_slow_disk() {
    let mut cluster = Cluster::serving(3, 2);
    let [leader, slow, fast] = cluster.roles();
    cluster.disk(slow).set_delay(ms(700));
    cluster.cut_power(leader);
    cluster.commits_through(&[slow, fast]);
}

#[test]
fn nothing_is_acknowledged_before_a_quorum_has_synced_it() {
    let mut cluster = Cluster::serving(3, 3);
    let [_, first, second] = cluster.roles();
    cluster.disk(first).set_delay(ms(400));
    cluster.disk(second).set_delay(ms(400));
    cluster.run(ms(10));
    let start = cluster.now();
    cluster.commits_through(&[first, second]);
    assert!(
        cluster.acknowledged_since(start).iter().all(|ack| ack.answered - ack.asked >= ms(400))
    );
}

#[test]
fn a_full_disk_stops_its_replica_and_acknowledges_nothing() {
    let mut cluster = Cluster::serving(3, 4);
    let [leader, full, other] = cluster.roles();
    cluster.cut_power(other);
    cluster.disk(full).fail_after(0);
    let start = cluster.now();
    cluster.run(ms(2_000));
    assert!(matches!(cluster.failure(full), Some(Error::Disk(_))));
    assert_eq!(cluster.acknowledged_since(start), []);
    assert_eq!(cluster.failure(leader), None);
    cluster.restart_after(full, MemoryDisk::repair);
    cluster.start(other);
    cluster.recovers();
}

#[test]
fn a_leader_whose_disk_fails_is_replaced() {
    let mut cluster = Cluster::serving(3, 5);
    let [leader, first, second] = cluster.roles();
    cluster.disk(leader).fail_after(0);
    cluster.until(|cluster| cluster.failure(leader).is_some());
    assert!(cluster.commits_through(&[first, second]) < ms(500));
}

#[test]
fn a_disk_that_hangs_is_taken_to_have_failed() {
    let mut cluster = Cluster::serving(3, 6);
    cluster.disk(1).set_delay(ms(1_000_000));
    cluster.run(ms(100));
    cluster.set_idle(true);
    cluster.run(ms(61_000));
    assert!(matches!(cluster.failure(1), Some(Error::Disk(_))));
}

#[test]
fn everything_acknowledged_survives_the_loss_of_all_power() {
    let mut cluster = Cluster::serving(3, 7);
    for round in 0..12 {
        cluster.run(ms(131 * round));
        cluster.anchors().for_each(|anchor| cluster.restart_after(anchor, |_| {}));
        cluster.recovers();
    }
}

#[test]
#[should_panic]
fn the_checks_notice_disks_that_do_not_sync() {
    let mut cluster = Cluster::serving(3, 7);
    cluster.anchors().for_each(|anchor| cluster.disk(anchor).ignore_syncs());
    cluster.run(ms(100));
    cluster.anchors().for_each(|anchor| cluster.restart_after(anchor, |_| {}));
    cluster.recovers();
}

#[test]
fn a_lone_replica_loses_nothing_wherever_a_write_is_cut_short() {
    let mut cluster = Cluster::new(1, 8);
    cluster.configure(0, |settings| settings.compact_every = ms(50));
    cluster.recovers();
    for changes in 0..200 {
        cluster.disk(0).fail_after(changes);
        cluster.until(|cluster| cluster.failure(0).is_some());
        cluster.restart_after(0, MemoryDisk::repair);
        cluster.recovers();
    }
}

/// Bug 520.
#[test]
fn replicas_that_restart_after_a_failed_sync_lose_nothing_at_the_next_reboot() {
    for size in [1, 3] {
        let mut cluster = Cluster::new(size, 11);
        for anchor in cluster.anchors() {
            cluster.configure(anchor, |settings| settings.compact_every = ms(1_000_000));
        }
        // Later commits never write a page again if one entry fills it.
        cluster.set_bulk(10_000);
        cluster.recovers();
        cluster.anchors().for_each(|anchor| cluster.disk(anchor).fail_next_sync());
        for anchor in cluster.anchors() {
            cluster.until(|cluster| cluster.failure(anchor).is_some());
            cluster.start(anchor);
        }
        cluster.recovers();
        cluster.anchors().for_each(|anchor| cluster.restart_after(anchor, |_| {}));
        cluster.recovers();
    }
}

#[test]
fn a_replica_starts_after_a_failed_sync_although_those_pages_have_left_the_cache() {
    let mut cluster = Cluster::serving(3, 11);
    cluster.disk(0).fail_next_sync();
    cluster.until(|cluster| cluster.failure(0).is_some());
    cluster.disk(0).evict_cache();
    cluster.start(0);
    cluster.run(ms(2_000));
    assert_eq!(cluster.failure(0), None);
    cluster.recovers();
}

#[test]
fn files_that_cannot_be_read_are_left_alone_while_no_other_replica_serves() {
    let mut cluster = Cluster::serving(3, 11);
    cluster.disk(0).fail_next_sync();
    cluster.until(|cluster| cluster.failure(0).is_some());
    cluster.others(0).for_each(|other| cluster.kill(other));
    cluster.disk(0).evict_cache();
    let names = cluster.disk(0).list().unwrap();
    cluster.start(0);
    cluster.until(|cluster| cluster.failure(0).is_some());
    assert!(matches!(cluster.failure(0), Some(Error::ReadFailed(_))));
    assert_eq!(cluster.disk(0).list().unwrap(), names);
}

#[test]
fn each_replica_in_turn_comes_back_from_an_empty_disk() {
    let mut cluster = Cluster::serving(3, 9);
    cluster.tell(0, Action::Propose(Command::Keep("an image of many chunks ".repeat(100_000))));
    for anchor in [0, 1, 2, 2, 1, 0] {
        cluster.run(ms(1_000));
        cluster.restart_after(anchor, MemoryDisk::wipe);
        cluster.recovers();
        assert_eq!(cluster.state(anchor).kept.len(), 1);
    }
}

#[test]
fn a_replica_comes_back_from_any_flipped_bit() {
    let mut cluster = Cluster::serving(3, 10);
    cluster.run(COMPACT_EVERY);
    for round in 0..60u64 {
        let choice = round.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 8;
        cluster.restart_after(round as usize % 3, |disk| disk.corrupt(choice));
        cluster.recovers();
    }
}

/// The leader and one follower commit without the other, and then that follower forgets.
fn forgetting_loses_nothing(forget: fn(&MemoryDisk, &DiskCopy)) {
    for seed in 0..5 {
        let mut cluster = Cluster::serving(3, seed);
        let [leader, forgetful, behind] = cluster.roles();
        let old = cluster.disk(forgetful).copy();
        cluster.isolate(behind);
        cluster.run(ms(1_100));

        // With the leader dead, the two that lack its entries are a majority.
        cluster.cut_power(leader);
        cluster.heal();
        cluster.restart_after(forgetful, |disk| forget(disk, &old));
        let start = cluster.now();
        cluster.run(ms(2_000));

        // The leader is back for long enough to report, and not to be elected.
        cluster.disk(leader).set_delay(ms(1_000));
        cluster.start(leader);
        cluster.run(ms(1_200));
        cluster.cut_power(leader);
        cluster.run(ms(2_000));
        assert_eq!(cluster.acknowledged_since(start), []);

        cluster.restart_after(leader, |disk| disk.set_delay(ms(2)));
        cluster.recovers();
    }
}

#[test]
fn an_empty_disk_does_not_help_elect_a_replica_that_is_behind() {
    forgetting_loses_nothing(|disk, _| disk.wipe());
}

#[test]
fn an_old_disk_does_not_help_elect_a_replica_that_is_behind() {
    forgetting_loses_nothing(MemoryDisk::roll_back);
}

/// Anchor 0 is cut off and the disk of 1 is copied. Later 1 starts from that copy, and 2 loses its disk.
fn with_an_old_disk_and_an_empty_one(meanwhile: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::serving(3, 16);
    cluster.record_memberships();
    cluster.run(ms(100));
    cluster.isolate(0);
    cluster.commits_through(&[1, 2]);
    begin_timeline(&mut cluster, 1, false);
    keep(&mut cluster, 1, "in the copy");
    cluster.set_idle(true);
    cluster.run(ms(100));
    let old = cluster.disk(1).copy();
    meanwhile(&mut cluster);
    cluster.restart_after(1, |disk| disk.roll_back(&old));
    cluster.restart_after(2, MemoryDisk::wipe);
    cluster.heal();
    cluster.set_idle(false);
    cluster
}

/// No anchor can tell this from the next test.
#[test]
fn a_disk_that_has_missed_nothing_serves_beside_an_empty_one_and_one_that_was_cut_off() {
    with_an_old_disk_and_an_empty_one(|_| {}).recovers();
}

/// No anchor has a trace of the write, so all serve from the copy. A gateway that saw the write has the means to tell.
#[test]
fn an_old_disk_and_an_empty_one_serve_all_that_the_copy_has_under_a_history_that_shows_the_loss() {
    let mut seen = None;
    let mut cluster = with_an_old_disk_and_an_empty_one(|cluster| {
        keep(cluster, 1, "on two disks");
        seen = cluster.state(1).history;
    });
    cluster.recovers();
    begin_timeline(&mut cluster, 2, false);
    keep(&mut cluster, 1, "since");
    cluster.recovers();
    for state in cluster.anchors().map(|anchor| cluster.state(anchor)) {
        assert_eq!(state.kept, ["in the copy", "since"]);
        assert_eq!(state.history.unwrap().compare_with(seen.as_ref().unwrap()), Comparison::Lost);
    }
}

/// The journal's page on an old copy that hides a second lost disk says why this stays open.
#[test]
#[should_panic(expected = "they serve without the write")]
fn an_old_disk_and_an_empty_one_serve_nothing_beside_a_voter_that_was_cut_off_from_them() {
    let mut cluster = with_an_old_disk_and_an_empty_one(|cluster| keep(cluster, 1, "on two disks"));
    cluster.run(ms(4_000));
    let serves = cluster.anchors().any(|anchor| cluster.status(anchor).serving);
    assert!(!serves, "they serve without the write");
}

#[test]
fn a_restarted_replica_serves_only_once_it_has_caught_up() {
    let mut cluster = Cluster::serving(3, 11);
    cluster.cut_power(1);
    cluster.run(2 * COMPACT_EVERY);
    let committed = cluster.state(0).notes.len();
    cluster.restart_after(1, MemoryDisk::wipe);
    cluster.until(|cluster| cluster.status(1).serving);
    assert!(cluster.state(1).notes.len() >= committed);
}

#[test]
fn an_entry_that_was_reported_and_then_lost_holds_up_no_election() {
    let mut cluster = Cluster::serving(3, 12);
    let [leader, first, second] = cluster.roles();
    cluster.disk(leader).set_delay(ms(5_000));
    cluster.cut_power(first);
    cluster.cut_power(second);
    cluster.run(ms(400));
    // Both hear of the leader's unsynced entries while it is keeping silent.
    cluster.start(first);
    cluster.start(second);
    cluster.run(ms(200));
    cluster.restart_after(leader, |disk| disk.set_delay(ms(2)));
    cluster.recovers();
}

#[test]
fn a_vote_counts_only_once_it_is_synced() {
    let mut cluster = Cluster::serving(3, 13);
    let [leader, slow, fast] = cluster.roles();
    cluster.set_idle(true);
    cluster.run(ms(100));
    cluster.disk(slow).set_delay(ms(2_000));
    cluster.cut_power(leader);
    cluster.until(|cluster| cluster.status(fast).leader.is_none());
    cluster.always(ms(1_900), |cluster| cluster.status(fast).leader.is_none());
    cluster.until(|cluster| cluster.status(fast).leader.is_some());
}

#[test]
fn a_forgotten_vote_does_not_bring_back_a_deposed_leader() {
    // At some of these moments the wiped replica has had its reports, and no heartbeat yet.
    for moment in (25..75).step_by(2) {
        let mut cluster = Cluster::serving(3, moment);
        let [deposed, first, second] = cluster.roles();
        cluster.isolate(deposed);
        cluster.commits_through(&[first, second]);
        cluster.run(ms(1_100));
        let leader = cluster.status(first).leader.unwrap().0 as usize;
        let forgetful = first + second - leader;

        cluster.cut_power(forgetful);
        cluster.heal();
        cluster.cut(deposed, leader);
        cluster.cut(leader, deposed);
        cluster.restart_after(forgetful, MemoryDisk::wipe);
        cluster.run(ms(moment));
        cluster.cut_power(leader);
        cluster.run(ms(2_500));
        cluster.heal();
        cluster.start(leader);
        cluster.recovers();
    }
}

/// redb must read its own header before it can check anything, and a panic would end the process.
#[test]
fn a_replica_comes_back_from_damage_to_any_byte_of_the_database_header() {
    let mut cluster = Cluster::serving(3, 14);
    let [_, follower] = cluster.roles();
    cluster.set_idle(true);
    for offset in 0..320 {
        cluster.restart_after(follower, |disk| {
            let (log, mut byte) = (disk.open("log").unwrap(), [0]);
            log.read(offset, &mut byte).unwrap();
            log.write(offset, &[byte[0] ^ (0x81 << (offset % 7))]).unwrap();
        });
        cluster.until(|cluster| cluster.status(follower).serving);
    }
    cluster.set_idle(false);
    cluster.recovers();
}

/// Raft clears a log that conflicts with a snapshot before the snapshot is stored.
#[test]
fn a_disk_keeps_what_it_acknowledged_until_the_snapshot_that_replaces_it_is_durable() {
    let mut cluster = Cluster::serving(3, 15);
    let [deposed] = cluster.roles();
    cluster.run(ms(200));
    let acknowledged = cluster.state(deposed).notes.len();
    cluster.isolate(deposed);
    cluster.run(ms(250));
    cluster.set_idle(true);
    cluster.cut_power(deposed);
    cluster.run(2 * COMPACT_EVERY);
    cluster.heal();
    cluster.restart_after(deposed, |disk| disk.set_delay(ms(20)));
    cluster.always(ms(400), |cluster| {
        let mut on_disk = Notes::default();
        cluster.disk(deposed).copy().replay(&mut on_disk).unwrap();
        on_disk.state.lock().unwrap().notes.len() >= acknowledged
    });
    assert!(cluster.status(deposed).serving);
}
