//! Entries that release 0.2 logged without recording their commit, and that the leader lacks after an upgrade.

use draftmesh_replication::{Disk, DiskCopy, Error, MemoryDisk};
use protocol::cluster::Awaited;

use crate::branches::keep;
use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::notes::{CHAT, Command};
use crate::rollbacks::begin_timeline;

const LATER: &str = "only on the later disk";
const VOTERS: [usize; 3] = [0, 1, 2];
const LEARNER: usize = 3;

/// The name and the bytes of each file of dropped entries.
fn dropped_files(cluster: &Cluster, anchor: usize) -> Vec<(String, Vec<u8>)> {
    let disk = cluster.disk(anchor);
    let names = disk.list().unwrap().into_iter().filter(|name| name.starts_with("dropped-"));
    Vec::from_iter(names.map(|name| {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.len().unwrap() as usize];
        file.read(0, &mut bytes).unwrap();
        (name, bytes)
    }))
}

fn stop_all(cluster: &mut Cluster) {
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
}

fn upgrade(cluster: &mut Cluster, anchors: &[usize]) {
    anchors.iter().for_each(|it| cluster.restart_after(*it, MemoryDisk::remove_extensions));
}

/// Takes images of the voters, does `work`, confirms a write, and puts the images back. Every anchor is left stopped.
fn roll_back_after(cluster: &mut Cluster, work: fn(&mut Cluster)) -> [DiskCopy; 3] {
    cluster.allow_splits();
    let images = VOTERS.map(|voter| cluster.disk(voter).copy());
    work(cluster);
    keep(cluster, 1, LATER);
    cluster.run(ms(300));
    stop_all(cluster);
    VOTERS.iter().for_each(|voter| cluster.disk(*voter).roll_back(&images[*voter]));
    assert_eq!(cluster.stored(LEARNER).kept.last().unwrap(), LATER);
    images
}

/// Starts every anchor from an image of release 0.2 that has been given these `files`.
fn restore(cluster: &mut Cluster, images: &[DiskCopy; 3], files: &[(String, Vec<u8>)]) {
    stop_all(cluster);
    for voter in VOTERS {
        cluster.restart_after(voter, |disk| {
            disk.roll_back(&images[voter]);
            disk.remove_extensions();
            for (name, bytes) in files {
                let file = disk.open(name).unwrap();
                file.write(0, bytes).unwrap();
                file.sync_data().unwrap();
            }
        });
    }
}

/// Checks that the learner rejoins by itself, and that its write can still be had after compactions and a restart.
#[track_caller]
fn assert_write_can_be_restored(cluster: &mut Cluster, images: &[DiskCopy; 3]) {
    cluster.run(2 * COMPACT_EVERY);
    cluster.restart_after(LEARNER, |_| {});
    cluster.commits_through(&[0, 1, 2, LEARNER]);
    assert!(cluster.state(LEARNER).kept.is_empty());
    let files = dropped_files(cluster, LEARNER);
    assert!(!files.is_empty(), "the later disk was overwritten");
    restore(cluster, images, &files);
    cluster.commits_through(&VOTERS);
    assert!(VOTERS.iter().all(|voter| cluster.state(*voter).kept == [LATER]));
}

/// Bug 948. Release 0.2 recorded only one commit in 256.
#[test]
fn a_later_disk_is_kept_during_the_upgrade_although_its_release_had_not_recorded_the_commit() {
    // The learner starts with the voters, just after them, or so late that it needs a snapshot.
    for delay in [None, Some(ms(0)), Some(3 * COMPACT_EVERY)] {
        let mut cluster = Cluster::serving(4, 8);
        let images = roll_back_after(&mut cluster, |_| {});
        upgrade(&mut cluster, &VOTERS);
        if let Some(delay) = delay {
            cluster.commits_through(&VOTERS);
            cluster.run(delay);
        }
        upgrade(&mut cluster, &[LEARNER]);
        assert_write_can_be_restored(&mut cluster, &images);
    }
}

#[test]
fn a_crash_at_any_write_leaves_the_entries_in_the_log_or_in_their_file() {
    for writes in 0.. {
        let mut cluster = Cluster::serving(4, 8);
        let images = roll_back_after(&mut cluster, |_| {});
        upgrade(&mut cluster, &VOTERS);
        cluster.commits_through(&VOTERS);
        upgrade(&mut cluster, &[LEARNER]);
        cluster.until(|it| it.ledger(LEARNER).is_some());
        cluster.disk(LEARNER).fail_after(writes);
        cluster.until(|it| it.failure(LEARNER).is_some());
        cluster.cut_power(LEARNER);
        let files = dropped_files(&cluster, LEARNER);
        if cluster.stored(LEARNER).kept.is_empty() {
            restore(&mut cluster, &images, &files);
            cluster.until(|it| it.state(0).kept == [LATER]);
            assert!(writes > 0);
            break;
        }
    }
}

fn restart_voters(cluster: &mut Cluster) {
    stop_all(cluster);
    VOTERS.iter().for_each(|voter| cluster.start(*voter));
    cluster.until(|it| VOTERS.iter().all(|voter| it.status(*voter).serving));
}

/// After the rollback the voters elect the leader of the later disk's entries again, in the same term.
fn with_a_reused_ballot() -> (Cluster, [DiskCopy; 3]) {
    let mut cluster = Cluster::serving(4, 8);
    stop_all(&mut cluster);
    // The same seeds lead to the same election.
    fn reseed(cluster: &Cluster) {
        VOTERS.iter().for_each(|it| cluster.configure(*it, |own| own.seed = (*it as u64) << 16));
    }
    reseed(&cluster);
    let images = roll_back_after(&mut cluster, |cluster| {
        restart_voters(cluster);
        cluster.start(LEARNER);
        cluster.commits_through(&[LEARNER]);
    });
    reseed(&cluster);
    cluster.set_idle(true);
    restart_voters(&mut cluster);
    (cluster, images)
}

#[test]
fn a_later_disk_waits_for_a_choice_if_the_leader_lacks_entries_of_its_own_ballot() {
    let (mut cluster, _) = with_a_reused_ballot();
    upgrade(&mut cluster, &[LEARNER]);
    cluster.always(ms(3_000), |it| !it.status(LEARNER).serving);
    begin_timeline(&mut cluster, 1, false);
    cluster.until(|it| matches!(it.awaited(LEARNER), Some(Awaited::Choice(_))));
    assert_eq!(cluster.stored(LEARNER).kept, [LATER]);
    assert_eq!(cluster.take_restarts(), [(LEARNER, Error::Recovering)]);
}

#[test]
fn entries_are_kept_although_the_voters_have_given_their_ids_to_other_commands() {
    let (mut cluster, images) = with_a_reused_ballot();
    cluster.set_idle(false);
    let later_notes = cluster.stored(LEARNER).notes.len();
    cluster.until(|it| it.state(0).notes.len() > later_notes + 10);
    upgrade(&mut cluster, &[LEARNER]);
    cluster.run(COMPACT_EVERY);
    let restarts = cluster.take_restarts();
    assert!(matches!(restarts[..], [(LEARNER, Error::Diverged { .. })]), "{restarts:?}");
    assert_write_can_be_restored(&mut cluster, &images);
}

/// The disks are then just as they are after the rollback in the first test.
#[test]
fn an_upgrade_needs_no_operator_although_a_power_cut_left_entries_on_one_disk_alone() {
    let mut cluster = Cluster::serving(4, 9);
    VOTERS.iter().for_each(|voter| cluster.disk(*voter).set_delay(ms(500)));
    cluster.tell(0, Action::Propose(Command::Keep("never confirmed".into())));
    cluster.until(|it| !it.stored(LEARNER).kept.is_empty());
    stop_all(&mut cluster);
    assert!(VOTERS.iter().all(|voter| cluster.stored(*voter).kept.is_empty()));
    VOTERS.iter().for_each(|voter| cluster.disk(*voter).set_delay(ms(2)));
    upgrade(&mut cluster, &[0, 1, 2, LEARNER]);
    cluster.recovers();
    assert!(cluster.state(LEARNER).kept.is_empty());
    assert_eq!(dropped_files(&cluster, LEARNER).len(), 1);
}

#[test]
fn an_upgrade_in_which_no_command_is_replaced_leaves_no_file() {
    let mut cluster = Cluster::serving(4, 9);
    cluster.set_idle(true);
    cluster.run(ms(300));
    stop_all(&mut cluster);
    cluster.set_idle(false);
    upgrade(&mut cluster, &[0, 1, 2, LEARNER]);
    cluster.recovers();
    cluster.run(2 * COMPACT_EVERY);
    assert!(cluster.anchors().all(|anchor| dropped_files(&cluster, anchor).is_empty()));
}

#[test]
fn no_file_keeps_the_text_of_a_chat() {
    let mut cluster = Cluster::serving(4, 8);
    let images = roll_back_after(&mut cluster, |cluster| keep(cluster, 1, CHAT));
    upgrade(&mut cluster, &[0, 1, 2, LEARNER]);
    cluster.run(2 * COMPACT_EVERY);
    assert!(!cluster.disk(LEARNER).contains(CHAT.as_bytes()));
    assert_write_can_be_restored(&mut cluster, &images);
}

/// The last image has a chat's entry, which is blank in the file that continues the two earlier images.
#[test]
fn images_of_different_ages_agree_once_they_have_been_given_the_file() {
    let mut cluster = Cluster::serving(4, 8);
    cluster.allow_splits();
    let mut images = VOTERS.map(|voter| cluster.disk(voter).copy());
    keep(&mut cluster, 2, CHAT);
    cluster.until(|it| it.stored(2).kept == [CHAT]);
    let latest = cluster.disk(2).copy();
    keep(&mut cluster, 1, LATER);
    cluster.run(ms(300));
    stop_all(&mut cluster);
    VOTERS.iter().for_each(|voter| cluster.disk(*voter).roll_back(&images[*voter]));
    upgrade(&mut cluster, &[0, 1, 2, LEARNER]);
    cluster.commits_through(&[LEARNER]);
    let files = dropped_files(&cluster, LEARNER);
    images[2] = latest;
    restore(&mut cluster, &images, &files);
    cluster.commits_through(&VOTERS);
    assert!(VOTERS.iter().all(|voter| cluster.state(*voter).kept == [CHAT, LATER]));
}

#[test]
fn a_damaged_file_of_dropped_entries_is_refused_by_name() {
    let mut cluster = Cluster::serving(4, 8);
    let images = roll_back_after(&mut cluster, |_| {});
    upgrade(&mut cluster, &[0, 1, 2, LEARNER]);
    cluster.commits_through(&[LEARNER]);
    let mut files = dropped_files(&cluster, LEARNER);
    *files[0].1.last_mut().unwrap() ^= 1;
    restore(&mut cluster, &images, &files);
    cluster.until(|it| it.failure(0).is_some());
    assert!(cluster.failure(0).unwrap().to_string().contains(&files[0].0));
}
