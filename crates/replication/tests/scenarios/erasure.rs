//! What the machine drops leaves every disk.

use std::time::Duration;

use draftmesh_replication::{Disk, MemoryDisk};

use crate::branches::keep;
use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::notes::Command;
use crate::random_faults::for_seeds;
use crate::sockets::Firewall;

const SECRET: &str = "what a patron asked";

fn holds_secret(cluster: &Cluster, anchor: usize) -> bool {
    cluster.disk(anchor).contains(SECRET.as_bytes())
}

/// An idle cluster with the secret on every disk, in a snapshot and in the log.
fn keeping_a_secret(seed: u64) -> Cluster {
    let mut cluster = Cluster::serving(3, seed);
    cluster.set_idle(true);
    for wait in [COMPACT_EVERY + ms(500 * seed), ms(100)] {
        cluster.tell(0, Action::Propose(Command::Keep(SECRET.into())));
        cluster.run(wait);
    }
    assert!(cluster.anchors().all(|anchor| holds_secret(&cluster, anchor)));
    cluster
}

fn erase(cluster: &mut Cluster, through: usize) {
    cluster.tell(through, Action::Propose(Command::EraseKept));
    cluster.until(|cluster| cluster.state(through).kept.is_empty());
}

#[test]
fn erased_text_leaves_every_file_of_an_idle_cluster() {
    for seed in 0..4 {
        let mut cluster = keeping_a_secret(seed);
        erase(&mut cluster, 0);
        cluster.run(2 * COMPACT_EVERY);
        assert!(!cluster.anchors().any(|anchor| holds_secret(&cluster, anchor)));
    }
}

#[test]
fn a_dead_voter_holds_up_no_erasure_and_is_never_sent_the_text() {
    let mut cluster = keeping_a_secret(1);
    let [leader, dead, other] = cluster.roles();
    cluster.cut_power(dead);
    erase(&mut cluster, leader);
    cluster.run(2 * COMPACT_EVERY);
    assert!(!holds_secret(&cluster, leader) && !holds_secret(&cluster, other));
    cluster.restart_after(dead, MemoryDisk::wipe);
    cluster.until(|cluster| cluster.status(dead).serving);
    assert!(!holds_secret(&cluster, dead));
}

#[test]
fn a_replica_that_was_away_or_corrupt_erases_when_it_returns() {
    for choice in 0..4 {
        let mut cluster = keeping_a_secret(2);
        let [leader, away] = cluster.roles();
        cluster.cut_power(away);
        erase(&mut cluster, leader);
        cluster.restart_after(away, |disk| _ = (choice > 0).then(|| disk.corrupt(choice)));
        cluster.run(2 * COMPACT_EVERY);
        assert!(!holds_secret(&cluster, away));
    }
}

/// The text waits for the leader's compaction and then for the follower's, so neither can be put off.
#[test]
fn erased_text_that_a_returning_follower_gets_from_the_log_leaves_its_disk_in_time() {
    for_seeds("0..12", |seed| {
        let mut cluster = Cluster::new(3, seed);
        cluster.anchors().for_each(|it| cluster.configure(it, |it| it.replace_after = ms(500)));
        cluster.recovers();
        let [leader, away] = cluster.roles();
        let has_snapshot = |disk: MemoryDisk| disk.list().unwrap().concat().contains("snapshot");
        cluster.until(|cluster| has_snapshot(cluster.disk(leader)));
        cluster.isolate(away);
        cluster.tell(leader, Action::Propose(Command::Keep(SECRET.into())));
        cluster.run(ms(100));
        erase(&mut cluster, leader);
        let absence = COMPACT_EVERY * [1, 3][seed as usize % 2] / 2;
        cluster.run(absence);
        cluster.heal();
        cluster.run(2 * COMPACT_EVERY - absence);
        assert!(
            !cluster.anchors().any(|anchor| holds_secret(&cluster, anchor)),
            "it is still there"
        );
    });
}

/// Bug 421. No run lasts for the tenth of the interval that a first compaction waits at least.
#[test]
fn erased_text_leaves_the_disks_of_anchors_that_keep_restarting() {
    let (mut cluster, interval) = (Cluster::new(3, 5), ms(20_000));
    cluster.anchors().for_each(|it| cluster.configure(it, |it| it.compact_every = interval));
    cluster.recovers();
    keep(&mut cluster, 0, SECRET);
    erase(&mut cluster, 0);
    let mut served = Duration::ZERO;
    while served < interval {
        cluster.anchors().for_each(|anchor| cluster.restart_after(anchor, |_| {}));
        cluster.recovers();
        cluster.run(ms(1_000));
        served += ms(1_000);
    }
    assert!(!cluster.anchors().any(|anchor| holds_secret(&cluster, anchor)), "it is still there");
}

#[test]
fn a_replica_catches_up_although_its_snapshot_takes_longer_than_two_compactions() {
    let mut cluster = Cluster::serving(3, 6);
    let [leader, emptied] = cluster.roles();
    keep(&mut cluster, leader, &"x".repeat(900_000));
    cluster.run(2 * COMPACT_EVERY);
    cluster.restart_after(emptied, MemoryDisk::wipe);
    cluster.run(ms(2));
    cluster.set_firewall(emptied, Firewall::InboundRate(100_000));
    cluster.always(2 * COMPACT_EVERY, |cluster| !cluster.status(emptied).serving);
    cluster.until(|cluster| cluster.status(emptied).serving);
}

#[test]
fn disks_level_off_while_a_voter_is_down() {
    let mut cluster = Cluster::serving(3, 3);
    let [leader, dead] = cluster.roles();
    cluster.set_idle(true);
    cluster.cut_power(dead);
    let mut most = [0; 3];
    for second in 0..45 {
        cluster.tell(leader, Action::Propose(Command::EraseKept));
        cluster.tell(leader, Action::Propose(Command::Keep("x".repeat(500_000))));
        cluster.run(ms(1_000));
        most[second / 15] = cluster.disk(leader).bytes_used().max(most[second / 15]);
    }
    assert!(most[2] < 10 << 20 && most[2] <= 2 * most[0], "{most:?}");
}

#[test]
fn a_log_that_grows_fast_is_compacted_without_waiting_for_its_time() {
    let mut cluster = keeping_a_secret(0);
    for anchor in cluster.anchors() {
        cluster.configure(anchor, |it| {
            (it.compact_every, it.compact_after_bytes) = (ms(6_000_000), 50_000)
        });
        cluster.cut_power(anchor);
        cluster.restart_after(anchor, |_| {});
        cluster.until(|cluster| cluster.status(anchor).serving);
    }
    erase(&mut cluster, 0);
    for is_still_logged in [true, false] {
        cluster.tell(0, Action::Propose(Command::Ignore(vec![0; 30_000])));
        cluster.run(ms(1_000));
        assert!(cluster.anchors().all(|anchor| holds_secret(&cluster, anchor) == is_still_logged));
    }
}

/// Bug 166.
#[test]
#[should_panic(expected = "the stopped anchor still has the text")]
fn erased_text_cannot_be_read_from_the_disk_of_a_stopped_anchor() {
    let mut cluster = keeping_a_secret(1);
    let [leader, stopped] = cluster.roles();
    cluster.cut_power(stopped);
    erase(&mut cluster, leader);
    cluster.run(4 * COMPACT_EVERY);
    assert!(!holds_secret(&cluster, stopped), "the stopped anchor still has the text");
}
