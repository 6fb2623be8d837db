//! A corrupt or divergent disk is kept for as long as it may hold the only copy.

use draftmesh_replication::{Disk, Error, MemoryDisk};

use crate::branches::{force_recovery, keep};
use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::notes::Command;
use crate::sockets::Firewall;

const TEXT: &str = "saved just now";

pub(crate) fn spoil_snapshot(disk: &MemoryDisk) {
    let name = disk.list().unwrap().into_iter().find(|name| name.starts_with("snapshot-"));
    let file = disk.open(&name.unwrap()).unwrap();
    file.write(0, b"rot").unwrap();
    file.sync_data().unwrap();
}

fn has_quarantine(cluster: &Cluster, anchor: usize) -> bool {
    cluster.disk(anchor).list().unwrap().iter().any(|name| name.starts_with("damaged-"))
}

fn keeps_its_files_until_the_others_return(cluster: &mut Cluster, anchor: usize) {
    cluster.others(anchor).for_each(|other| cluster.cut_power(other));
    for _ in 0..2 {
        cluster.run(COMPACT_EVERY);
        assert!(has_quarantine(cluster, anchor) && cluster.disk(anchor).contains(TEXT.as_bytes()));
        cluster.restart_after(anchor, |_| {});
    }
    cluster.others(anchor).for_each(|other| cluster.start(other));
    cluster.recovers();
    cluster.until(|cluster| !has_quarantine(cluster, anchor));
    assert_eq!(cluster.stored(anchor).kept, [TEXT]);
}

#[test]
fn a_corrupt_disk_is_kept_until_its_replica_has_caught_up() {
    let mut cluster = Cluster::serving(3, 0);
    keep(&mut cluster, 1, TEXT);
    cluster.run(COMPACT_EVERY);
    cluster.restart_after(1, spoil_snapshot);
    keeps_its_files_until_the_others_return(&mut cluster, 1);
}

#[test]
fn so_is_one_whose_replica_was_outvoted() {
    let mut cluster = Cluster::serving(3, 0);
    keep(&mut cluster, 1, TEXT);
    cluster.corrupt_state(1);
    cluster.until(|cluster| has_quarantine(cluster, 1));
    keeps_its_files_until_the_others_return(&mut cluster, 1);
    assert!(matches!(cluster.take_restarts()[..], [(1, Error::Diverged { .. })]));
}

#[test]
fn a_lone_replica_with_a_corrupt_disk_says_so_and_keeps_it() {
    let mut cluster = Cluster::serving(1, 0);
    keep(&mut cluster, 0, TEXT);
    cluster.run(COMPACT_EVERY);
    cluster.cut_power(0);
    let (sound, names) = (cluster.disk(0).copy(), cluster.disk(0).list().unwrap());
    cluster.restart_after(0, spoil_snapshot);
    cluster.run(ms(1_000));
    assert!(matches!(cluster.failure(0), Some(Error::Corrupt(_))));
    assert_eq!(cluster.disk(0).list().unwrap(), names);
    cluster.restart_after(0, |disk| disk.roll_back(&sound));
    cluster.recovers();
}

#[test]
fn a_replica_that_serves_as_the_only_voter_deletes_its_damaged_files_within_the_retention() {
    let mut cluster = Cluster::serving(3, 0);
    keep(&mut cluster, 1, TEXT);
    cluster.run(COMPACT_EVERY);
    cluster.restart_after(1, spoil_snapshot);
    cluster.until(|cluster| has_quarantine(cluster, 1));
    // The others are lost when it has copied the ledger, and has yet to serve.
    cluster.disk(1).set_delay(ms(100));
    cluster.until(|cluster| cluster.stored(1).kept == [TEXT]);
    cluster.others(1).for_each(|other| cluster.kill(other));
    cluster.disk(1).set_delay(ms(2));
    cluster.allow_splits();
    force_recovery(&mut cluster);
    assert!(has_quarantine(&cluster, 1));
    assert!(cluster.until(|cluster| !has_quarantine(cluster, 1)) < 2 * COMPACT_EVERY);
    cluster.take_restarts();
}

#[test]
fn erased_text_leaves_the_damaged_files_of_a_replica_that_cannot_follow_but_hears_the_others_serve()
{
    let mut cluster = Cluster::serving(3, 0);
    let [leader, damaged] = cluster.roles();
    keep(&mut cluster, damaged, TEXT);
    cluster.run(COMPACT_EVERY);
    cluster.restart_after(damaged, spoil_snapshot);
    cluster.run(ms(2));
    cluster.set_firewall(damaged, Firewall::InboundPort);
    cluster.until(|cluster| has_quarantine(cluster, damaged));
    cluster.tell(leader, Action::Propose(Command::EraseKept));
    cluster.always(2 * COMPACT_EVERY, |cluster| cluster.status(damaged).leader.is_none());
    assert!(!cluster.disk(damaged).contains(TEXT.as_bytes()));
}

/// Bug 1372.
#[test]
fn erased_text_leaves_the_log_of_a_replica_that_cannot_follow_but_hears_the_others_serve() {
    let mut cluster = Cluster::serving(3, 0);
    let [leader, blocked] = cluster.roles();
    keep(&mut cluster, blocked, TEXT);
    cluster.run(COMPACT_EVERY);
    cluster.restart_after(blocked, |_| {});
    cluster.run(ms(2));
    cluster.set_firewall(blocked, Firewall::InboundPort);
    cluster.tell(leader, Action::Propose(Command::EraseKept));
    cluster.run(4 * COMPACT_EVERY);
    assert!(!cluster.disk(leader).contains(TEXT.as_bytes()));
    assert!(!cluster.disk(blocked).contains(TEXT.as_bytes()), "its log still has the text");
}

#[test]
fn a_replica_that_cannot_be_called_keeps_up_with_writes_and_erasures_and_then_simply_follows() {
    for role in 0..4 {
        let mut cluster = Cluster::serving(4, role as u64);
        let blocked = cluster.roles::<4>()[role];
        let others = Vec::from_iter(cluster.others(blocked));
        cluster.set_firewall(blocked, Firewall::InboundPort);
        cluster.run(ms(2_000));
        keep(&mut cluster, others[0], TEXT);
        assert!(cluster.until(|it| it.stored(blocked).kept == [TEXT]) < 2 * COMPACT_EVERY);
        cluster.tell(others[0], Action::Propose(Command::EraseKept));
        let took = cluster.until(|it| !it.disk(blocked).contains(TEXT.as_bytes()));
        assert!(took < 2 * COMPACT_EVERY && !cluster.status(blocked).serving);
        cluster.set_firewall(blocked, Firewall::Open);
        assert!(cluster.commits_through(&others) < ms(100));
        cluster.recovers();
        assert_eq!(cluster.take_restarts(), []);
    }
}

#[test]
fn erased_text_leaves_the_log_of_a_replica_that_hears_only_a_follower() {
    let mut cluster = Cluster::serving(3, 1);
    let [leader, apart] = cluster.roles();
    keep(&mut cluster, apart, TEXT);
    cluster.cut(leader, apart);
    cluster.cut(apart, leader);
    cluster.tell(leader, Action::Propose(Command::EraseKept));
    cluster.run(3 * COMPACT_EVERY);
    assert!(!cluster.disk(apart).contains(TEXT.as_bytes()));
}

/// Its ballot is then higher than that of the leader whom the others elect.
#[test]
fn erased_text_leaves_the_log_of_a_replica_that_was_cut_off_as_it_stood_for_election() {
    let mut clusters = (0..).map(|seed| Cluster::serving(3, seed));
    let mut cluster = clusters.find(|it| it.roles() == [0]).unwrap();
    let (term, candidate) = (cluster.status(0).term, 2);
    keep(&mut cluster, candidate, TEXT);
    cluster.run(ms(300));
    // It alone can ask for votes, and is cut off while it writes its ballot.
    cluster.disk(candidate).set_delay(ms(100));
    cluster.set_firewall(1, Firewall::OutboundPort);
    cluster.isolate(0);
    cluster.until(|it| it.status(candidate).term > term);
    cluster.heal();
    cluster.isolate(candidate);
    cluster.set_firewall(1, Firewall::Open);
    cluster.disk(candidate).set_delay(ms(2));
    cluster.commits_through(&[0, 1]);
    assert!(cluster.status(candidate).term >= cluster.status(0).term);
    cluster.set_firewall(candidate, Firewall::InboundPort);
    cluster.heal();
    cluster.tell(0, Action::Propose(Command::EraseKept));
    cluster.run(3 * COMPACT_EVERY);
    assert!(!cluster.disk(candidate).contains(TEXT.as_bytes()));
    cluster.set_firewall(candidate, Firewall::Open);
    cluster.recovers();
}

#[test]
fn a_replica_that_cannot_be_called_copies_nothing_from_voters_that_have_lost_its_writes() {
    let mut cluster = Cluster::serving(4, 8);
    cluster.allow_splits();
    let images = [0, 1, 2].map(|voter| cluster.disk(voter).copy());
    keep(&mut cluster, 3, TEXT);
    cluster.run(ms(300));
    cluster.set_firewall(3, Firewall::InboundPort);
    (0..3).for_each(|voter| cluster.kill(voter));
    (0..3).for_each(|voter| cluster.restart_after(voter, |disk| disk.roll_back(&images[voter])));
    cluster.commits_through(&[0, 1, 2]);
    cluster.run(3 * COMPACT_EVERY);
    assert!(cluster.disk(3).contains(TEXT.as_bytes()));
    cluster.take_restarts();
}

/// It hears just what it would if the others had been destroyed, and its files were the last copy.
#[test]
fn a_replica_that_is_cut_off_keeps_its_damaged_files_until_it_hears_the_others_again() {
    let mut cluster = Cluster::serving(3, 0);
    let [leader, cut_off] = cluster.roles();
    keep(&mut cluster, cut_off, TEXT);
    cluster.run(COMPACT_EVERY);
    cluster.isolate(cut_off);
    cluster.restart_after(cut_off, spoil_snapshot);
    cluster.until(|cluster| has_quarantine(cluster, cut_off));
    cluster.tell(leader, Action::Propose(Command::EraseKept));
    cluster.run(4 * COMPACT_EVERY);
    let has_text = |anchor| cluster.disk(anchor).contains(TEXT.as_bytes());
    assert!(!cluster.others(cut_off).any(has_text));
    assert!(has_quarantine(&cluster, cut_off) && has_text(cut_off));
    cluster.heal();
    let took = cluster.until(|it| !has_quarantine(it, cut_off));
    assert!(took < COMPACT_EVERY && !cluster.disk(cut_off).contains(TEXT.as_bytes()));
}
