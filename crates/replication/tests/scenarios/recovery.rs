//! Resuming when no rule can do it safely: by an operator's order, or by trusting the disks.

use draftmesh_replication::operator::{self, Choice, Recovery, Refusal, plan_recovery, recover};
use draftmesh_replication::{Disk, Error, MemoryDisk};
use protocol::AnchorId;
use protocol::cluster::Awaited;

use crate::branches::keep;
use crate::cluster::{Cluster, ms};
use crate::notes::Notes;
use crate::sockets::Firewall;

pub(crate) fn plan(cluster: &mut Cluster) -> Result<Recovery, Refusal> {
    cluster.operate(async |links, addresses| plan_recovery(links, addresses).await)
}

pub(crate) fn carry_out(cluster: &mut Cluster, plan: Recovery) {
    let outcome = cluster
        .operate(async move |links, addresses| recover(links, addresses, &plan, ms(10_000)).await);
    assert_eq!(outcome, Ok(()));
}

pub(crate) fn plan_and_recover(cluster: &mut Cluster) {
    let plan = plan(cluster).unwrap();
    carry_out(cluster, plan);
}

/// Keeps the ledger of `keeper`, and returns what the operator was told.
pub(crate) fn choose(cluster: &mut Cluster, keeper: usize) -> Choice {
    cluster.operate(async move |links, addresses| {
        let choice = operator::plan_choice(links, addresses, id(keeper)).await.unwrap();
        assert_eq!(operator::choose(links, addresses, &choice, ms(10_000)).await, Ok(()));
        choice
    })
}

pub(crate) fn id(anchor: usize) -> AnchorId {
    AnchorId(anchor as u32)
}

fn stays_down(cluster: &mut Cluster) {
    cluster.run(ms(500));
    cluster.always(ms(4_000), |it| it.anchors().all(|anchor| !it.status(anchor).serving));
}

#[test]
fn two_of_three_that_return_say_whom_they_await_and_resume_on_order_with_nothing_lost() {
    for lost in 0..3 {
        let mut cluster = Cluster::serving(3, lost as u64);
        let survivors = Vec::from_iter(cluster.others(lost));
        cluster.anchors().for_each(|anchor| cluster.cut_power(anchor));
        survivors.iter().for_each(|&anchor| cluster.start(anchor));
        stays_down(&mut cluster);
        assert_eq!(cluster.awaited(survivors[0]), Some(Awaited::Voters(vec![id(lost)])));

        let plan = plan(&mut cluster).unwrap();
        assert_eq!(plan.missing, [id(lost)]);
        carry_out(&mut cluster, plan);
        cluster.recovers_on(&survivors);
        assert_eq!(cluster.take_restarts(), []);
        assert_eq!(cluster.awaited(survivors[0]), None);

        cluster.start(lost);
        cluster.recovers();
        assert_eq!(cluster.members(lost)[0], [0, 1, 2]);
        assert!(cluster.take_restarts().iter().all(|(anchor, _)| *anchor == lost));
    }
}

#[test]
fn a_survivor_that_never_stopped_is_the_source_for_one_that_lost_its_disk() {
    let mut cluster = Cluster::serving(3, 3);
    let [survivor, dead, wiped] = cluster.roles();
    cluster.cut_power(dead);
    cluster.run(ms(1_000));
    cluster.restart_after(wiped, MemoryDisk::wipe);
    stays_down(&mut cluster);
    let plan = plan(&mut cluster).unwrap();
    assert_eq!(plan.source, id(survivor));
    carry_out(&mut cluster, plan);
    cluster.recovers_on(&[survivor, wiped]);
    assert_eq!(cluster.take_restarts(), [(survivor, Error::Recovering)]);
}

/// The other two may be dead, or merely out of the operator's sight and still committing.
#[test]
fn one_survivor_resumes_alone_and_the_others_give_up_what_only_they_had_on_one_more_order() {
    for are_dead in [true, false] {
        let mut cluster = Cluster::serving(3, 4);
        let [first, second, survivor] = cluster.roles();
        cluster.isolate(survivor);
        cluster.run(ms(5_000));
        cluster.set_idle(true);
        cluster.run(ms(1_000));
        if are_dead {
            [first, second].into_iter().for_each(|anchor| cluster.cut_power(anchor));
        }
        cluster.accept_loss(cluster.state(survivor).notes.len());
        cluster.hide_from_operators(&[first, second]);
        let plan = plan(&mut cluster).unwrap();
        assert_eq!(plan.survivors, [id(survivor)]);
        carry_out(&mut cluster, plan);

        cluster.heal();
        if are_dead {
            [first, second].into_iter().for_each(|anchor| cluster.start(anchor));
        }
        let held = cluster.stored(first).notes;
        cluster.run(ms(3_000));
        assert_eq!(cluster.stored(first).notes, held);
        cluster.hide_from_operators(&[]);
        choose(&mut cluster, survivor);
        cluster.until(|cluster| cluster.members(survivor)[0].len() == 3);
        cluster.set_idle(false);
        cluster.recovers();
        assert!(cluster.take_restarts().iter().all(|(_, why)| *why == Error::Recovering));
    }
}

#[test]
fn a_disk_copied_while_its_anchor_voted_alone_does_not_serve_alone_again() {
    let mut cluster = Cluster::serving(3, 5);
    cluster.set_idle(true);
    cluster.run(ms(500));
    (1..3).for_each(|anchor| cluster.cut_power(anchor));
    cluster.run(ms(1_000));
    plan_and_recover(&mut cluster);
    let alone = cluster.disk(0).copy();
    cluster.set_idle(false);
    (1..3).for_each(|anchor| cluster.start(anchor));
    cluster.recovers();
    cluster.take_restarts();

    cluster.isolate(0);
    cluster.restart_after(0, |disk| disk.roll_back(&alone));
    cluster.always(ms(4_000), |cluster| !cluster.status(0).serving);
    cluster.heal();
    cluster.recovers();
}

#[test]
fn a_sole_voter_that_loses_power_is_not_held_up_by_entries_that_it_never_synced() {
    let mut cluster = Cluster::serving(3, 12);
    cluster.set_idle(true);
    cluster.run(ms(500));
    (1..3).for_each(|anchor| cluster.kill(anchor));
    cluster.run(ms(1_000));
    plan_and_recover(&mut cluster);
    cluster.start(1);
    cluster.until(|cluster| cluster.status(1).leader.is_some());
    cluster.disk(0).set_delay(ms(1_000));
    cluster.set_idle(false);
    cluster.run(ms(300));
    cluster.restart_after(0, |disk| disk.set_delay(ms(2)));
    cluster.start(2);
    cluster.recovers();
    cluster.take_restarts();
}

#[test]
fn a_survivor_with_an_old_list_of_two_voters_names_both_others_as_missing() {
    let mut cluster = Cluster::serving(3, 10);
    let [leader, survivor, returning] = cluster.roles();
    cluster.cut_power(returning);
    cluster.until(|cluster| cluster.members(survivor)[1] == [returning]);
    cluster.run(ms(1_000));
    let with_two_voters = cluster.disk(survivor).copy();
    cluster.start(returning);
    cluster.recovers();
    [leader, returning].into_iter().for_each(|anchor| cluster.cut_power(anchor));
    cluster.restart_after(survivor, |disk| disk.roll_back(&with_two_voters));
    stays_down(&mut cluster);
    let missing = Vec::from_iter(cluster.others(survivor).map(id));
    assert_eq!(plan(&mut cluster).unwrap().missing, missing);
}

#[test]
fn a_learner_is_the_source_when_every_voter_has_lost_its_disk() {
    let mut cluster = Cluster::serving(4, 6);
    cluster.set_idle(true);
    cluster.run(ms(500));
    (0..3).for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
    cluster.set_idle(false);
    stays_down(&mut cluster);
    assert_eq!(cluster.awaited(0), Some(Awaited::Recovery));
    plan_and_recover(&mut cluster);
    cluster.recovers();
    assert_eq!(cluster.take_restarts(), [(3, Error::Recovering)]);
}

#[test]
fn a_cluster_that_serves_is_not_recovered() {
    let mut cluster = Cluster::serving(3, 7);
    assert!(matches!(plan(&mut cluster), Err(Refusal::Serving(_))));
}

pub(crate) fn trusting(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(3, seed);
    cluster.anchors().for_each(|it| {
        cluster.configure(it, |it| (it.trust_disk, it.compact_every) = (true, ms(600_000)))
    });
    cluster.recovers();
    cluster
}

#[test]
fn with_trusted_disks_two_of_three_resume_by_themselves() {
    let mut cluster = trusting(8);
    cluster.anchors().for_each(|anchor| cluster.cut_power(anchor));
    (1..3).for_each(|anchor| cluster.start(anchor));
    assert!(cluster.commits_through(&[1, 2]) < ms(3_000));
    cluster.start(0);
    cluster.recovers();
}

/// The newest commit is the one that a database could mistake for a write that was cut short.
#[test]
fn a_trusted_disk_loses_no_commit_to_a_flipped_bit() {
    const TEXT: &str = "the last entry that this disk synced";
    let mut cluster = trusting(11);
    let [leader, damaged, behind] = cluster.roles();
    cluster.set_idle(true);
    cluster.run(ms(500));
    cluster.isolate(behind);
    keep(&mut cluster, leader, TEXT);
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
    cluster.heal();

    let (disk, sound) = (cluster.disk(damaged), cluster.disk(damaged).copy());
    let mut bytes = vec![0; disk.open("log").unwrap().len().unwrap() as usize];
    disk.open("log").unwrap().read(0, &mut bytes).unwrap();
    let flip = |place: usize, bit: usize| {
        disk.roll_back(&sound);
        let log = disk.open("log").unwrap();
        log.write(place as u64, &[bytes[place] ^ 1 << bit]).unwrap();
        log.sync_data().unwrap();
    };
    // The database's header says which of its last two commits is the newer.
    for (place, bit) in (0..320).flat_map(|place| (0..8).map(move |bit| (place, bit))) {
        flip(place, bit);
        let mut notes = Notes::default();
        let is_readable = disk.copy().replay(&mut notes).is_ok();
        assert!(!is_readable || notes.state.lock().unwrap().kept == [TEXT], "byte {place}");
    }

    flip(bytes.windows(TEXT.len()).position(|window| window == TEXT.as_bytes()).unwrap(), 0);
    [damaged, behind].into_iter().for_each(|anchor| cluster.start(anchor));
    stays_down(&mut cluster);
    cluster.start(leader);
    cluster.until(|cluster| cluster.anchors().all(|anchor| cluster.state(anchor).kept == [TEXT]));
}

#[test]
fn a_disk_that_was_emptied_is_not_trusted_until_it_has_caught_up() {
    let mut cluster = trusting(9);
    let [leader, wiped, behind] = cluster.roles();
    cluster.run(ms(3_000));
    cluster.cut(leader, behind);
    cluster.set_bulk(100_000);
    cluster.run(ms(300));
    cluster.set_bulk(0);
    // It gets the early entries back, and not the large ones that only it and the leader had.
    cluster.set_firewall(leader, Firewall::SentOver(50_000));
    cluster.restart_after(wiped, MemoryDisk::wipe);
    cluster.until(|cluster| cluster.state(wiped).notes.is_empty());
    cluster.until(|cluster| !cluster.state(wiped).notes.is_empty());
    cluster.run(ms(20));
    cluster.cut_power(leader);
    cluster.restart_after(wiped, |_| {});
    cluster.heal();
    stays_down(&mut cluster);
    cluster.start(leader);
    cluster.recovers();
}
