//! Recoveries that fail or are interrupted, and anchors that return from another branch of the
//! ledger's history.

use draftmesh_replication::operator::{Refusal, recover};
use draftmesh_replication::{DiskCopy, Error, MemoryDisk};
use protocol::ClusterId;
use protocol::cluster::Awaited;

use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::membership::founded;
use crate::notes::Command;
use crate::recovery::{carry_out, id, plan, trusting};
use crate::sockets::Firewall;

/// Commits a text that the test can look for afterwards.
pub(crate) fn keep(cluster: &mut Cluster, through: usize, text: &str) {
    cluster.tell(through, Action::Propose(Command::Keep(text.into())));
    cluster.until(|cluster| cluster.state(through).kept.iter().any(|kept| kept == text));
}

/// Like [`keep`], with a command that no client is told of.
pub(crate) fn keep_unasked(cluster: &mut Cluster, through: usize, text: &str) {
    cluster.tell(through, Action::Propose(Command::KeepUnasked(text.into())));
    cluster.until(|cluster| cluster.state(through).kept.iter().any(|kept| kept == text));
}

pub(crate) fn force_recovery(cluster: &mut Cluster) {
    cluster.run(ms(1_500));
    let plan = plan(cluster).unwrap();
    carry_out(cluster, plan);
}

/// Sends the order and does not wait for its outcome.
fn order_recovery(cluster: &mut Cluster) {
    let plan = plan(cluster).unwrap();
    _ = cluster.operate(async move |links, all| recover(links, all, &plan, ms(0)).await);
}

/// Leaves anchor 0 dead, after it has been recovered alone and has committed a text.
fn recover_alone_and_die(cluster: &mut Cluster, times: usize) {
    cluster.allow_splits();
    (1..3).for_each(|anchor| cluster.kill(anchor));
    for _ in 0..times {
        cluster.restart_after(0, |_| {});
        force_recovery(cluster);
    }
    keep(cluster, 0, "alone");
    cluster.kill(0);
}

/// Anchor 0 returns to find that the other two have committed without it.
fn both_sides_keep_their_disks(mut cluster: Cluster) {
    keep(&mut cluster, 1, "together");
    cluster.take_restarts();
    cluster.start(0);
    cluster.until(|cluster| cluster.awaited(0) == Some(Awaited::Choice(vec![id(1), id(2)])));
    cluster.always(ms(12_000), |it| !it.status(0).serving && it.status(1).serving);
    (1..3).for_each(|anchor| cluster.restart_after(anchor, |_| {}));
    cluster.commits_through(&[1, 2]);
    assert_eq!(cluster.take_restarts(), []);
    assert_eq!([0, 1].map(|anchor| cluster.stored(anchor).kept), [["alone"], ["together"]]);

    cluster.restart_after(0, MemoryDisk::wipe);
    cluster.commits_through(&[0, 1, 2]);
    assert_eq!(cluster.state(0).kept, ["together"]);
}

#[test]
fn two_sides_that_were_recovered_apart_keep_their_disks_until_the_operator_chooses() {
    for (seed, times) in [(1, 1), (2, 1), (3, 2)] {
        let mut cluster = Cluster::serving(3, seed);
        recover_alone_and_die(&mut cluster, times);
        (1..3).for_each(|anchor| cluster.start(anchor));
        force_recovery(&mut cluster);
        both_sides_keep_their_disks(cluster);
    }
}

#[test]
fn a_recovery_does_not_give_up_what_the_missing_anchors_commit_after_its_order() {
    let mut cluster = trusting(4);
    recover_alone_and_die(&mut cluster, 1);
    (1..3).for_each(|anchor| cluster.start(anchor));
    both_sides_keep_their_disks(cluster);
}

#[test]
fn a_recovery_does_not_choose_between_two_sides_that_have_both_committed() {
    let mut cluster = Cluster::serving(3, 5);
    recover_alone_and_die(&mut cluster, 1);
    cluster.start(1);
    force_recovery(&mut cluster);
    keep(&mut cluster, 1, "also alone");
    (0..2).for_each(|anchor| cluster.restart_after(anchor, |_| {}));
    cluster.run(ms(1_000));
    assert_eq!(plan(&mut cluster), Err(Refusal::Split(vec![id(1)], vec![id(0)])));
}

#[test]
fn the_source_of_a_failed_recovery_rejoins_and_disturbs_no_one() {
    for (stays_up, is_paused) in [(false, false), (false, true), (true, false)] {
        let mut cluster = Cluster::serving(3, 6);
        let [source, survivor, missing] = cluster.roles();
        cluster.anchors().for_each(|anchor| cluster.isolate(anchor));
        cluster.hide_from_operators(&[missing]);
        cluster.run(ms(2_000));
        let plan = plan(&mut cluster).unwrap();
        assert_eq!(plan.source, id(source));
        let failed = async move |links: &_, all: &_| recover(links, all, &plan, ms(3_000)).await;
        assert_eq!(cluster.operate(failed), Err(Refusal::NotServing));
        assert_eq!(cluster.take_restarts(), [(source, Error::Recovering)]);
        if !stays_up {
            cluster.kill(source);
        }
        cluster.heal();
        cluster.isolate(source);
        cluster.until(|cluster| cluster.members(survivor)[1] == [source]);
        keep(&mut cluster, survivor, "after the failure");

        cluster.heal();
        if !stays_up {
            cluster.start(source);
        }
        if is_paused {
            cluster.hold(missing);
            cluster.run(ms(1_500));
            cluster.heal();
        }
        cluster.recovers();
        cluster.run(ms(3_000));
        let restarts = cluster.take_restarts();
        assert_eq!(restarts, Vec::from_iter(stays_up.then_some((source, Error::Recovering))));
    }
}

#[test]
fn a_recovery_whose_source_dies_at_any_moment_loses_nothing() {
    for moment in (0..400).step_by(16) {
        let mut cluster = Cluster::serving(3, moment);
        let [leader, source, stale] = cluster.roles();
        cluster.kill(stale);
        keep(&mut cluster, leader, "on two disks");
        cluster.kill(source);
        cluster.run(ms(100));
        cluster.kill(leader);
        [source, stale].into_iter().for_each(|anchor| cluster.start(anchor));
        cluster.run(ms(500));
        order_recovery(&mut cluster);
        cluster.run(ms(moment));
        cluster.kill(source);

        cluster.start(leader);
        cluster.run(ms(2_000));
        if let Ok(plan) = plan(&mut cluster) {
            carry_out(&mut cluster, plan);
        }
        cluster.recovers_on(&[leader, stale]);
        assert!(cluster.take_restarts().iter().all(|(_, why)| *why == Error::Recovering));
    }
}

/// The operator has agreed to lose what the three missing anchors hold, but the recovery never
/// happens.
#[test]
fn a_failed_recovery_from_a_stale_log_gives_up_nothing() {
    let mut cluster = Cluster::serving(5, 7);
    let [first, second, third, stale, also_stale] = cluster.roles();
    [stale, also_stale].into_iter().for_each(|anchor| cluster.isolate(anchor));
    keep(&mut cluster, first, "on three disks");
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
    [stale, also_stale].into_iter().for_each(|anchor| cluster.start(anchor));
    cluster.run(ms(500));
    order_recovery(&mut cluster);
    cluster.run(ms(1_000));
    [stale, also_stale].into_iter().for_each(|anchor| cluster.kill(anchor));
    cluster.heal();
    [first, second, third].into_iter().for_each(|anchor| cluster.start(anchor));
    cluster.run(ms(500));
    [stale, also_stale].into_iter().for_each(|anchor| cluster.start(anchor));
    cluster.recovers();
    assert!(cluster.take_restarts().iter().all(|(_, why)| *why == Error::Recovering));
}

#[test]
fn anchors_that_must_copy_the_ledger_afresh_keep_their_own_until_they_have() {
    for source_dies in [true, false] {
        let mut cluster = Cluster::serving(3, 9);
        let [first, second, source] = cluster.roles();
        keep(&mut cluster, source, "on every disk");
        cluster.allow_splits();
        cluster.isolate(source);
        keep(&mut cluster, first, "given up");
        cluster.run(COMPACT_EVERY);
        [first, second].into_iter().for_each(|anchor| cluster.kill(anchor));
        force_recovery(&mut cluster);
        cluster.heal();
        [first, second].into_iter().for_each(|anchor| cluster.start(anchor));
        cluster.until(|it| [first, second].iter().all(|&anchor| it.stored(anchor).kept.is_empty()));

        if source_dies {
            cluster.kill(source);
            cluster.run(ms(6_000));
            force_recovery(&mut cluster);
            assert_eq!(cluster.state(first).kept, ["on every disk", "given up"]);
        } else {
            cluster.commits_through(&[0, 1, 2]);
            cluster.until(|it| it.anchors().all(|anchor| !it.disk(anchor).contains(b"given up")));
        }
        assert!(cluster.take_restarts().contains(&(first, Error::Forked)));
    }
}

#[test]
fn a_recovery_waits_for_a_survivor_to_take_back_the_log_that_it_has_set_aside() {
    let mut cluster = Cluster::serving(3, 11);
    let [copying, emptied, source] = cluster.roles();
    let old = cluster.disk(emptied).copy();
    keep(&mut cluster, source, "on every disk");
    cluster.allow_splits();
    cluster.isolate(source);
    cluster.run(COMPACT_EVERY);
    [copying, emptied].into_iter().for_each(|anchor| cluster.kill(anchor));
    force_recovery(&mut cluster);
    cluster.heal();
    cluster.start(copying);
    cluster.until(|cluster| cluster.stored(copying).kept.is_empty());
    cluster.kill(source);
    cluster.restart_after(emptied, |disk| disk.roll_back(&old));

    cluster.run(ms(500));
    assert_eq!(plan(&mut cluster), Err(Refusal::Copying(id(copying))));
    cluster.run(ms(5_000));
    force_recovery(&mut cluster);
    cluster.commits_through(&[copying, emptied]);
    assert_eq!(cluster.state(copying).kept, ["on every disk"]);
    cluster.take_restarts();
}

/// The source has been recovered alone, and has taken a second order that makes the others its voters.
/// They are still cut off from it, and their snapshots lie beyond the first fork.
pub(crate) fn ordered_beside_voters_that_must_copy(size: usize, seed: u64) -> (Cluster, usize) {
    order_beside_voters_that_must_copy(Cluster::serving(size, seed))
}

fn order_beside_voters_that_must_copy(cluster: Cluster) -> (Cluster, usize) {
    let all = Vec::from_iter(cluster.anchors());
    let (mut cluster, source) = recover_beside_voters_that_must_copy(cluster);
    order_again(&mut cluster, all);
    (cluster, source)
}

fn recover_beside_voters_that_must_copy(mut cluster: Cluster) -> (Cluster, usize) {
    let [leader, source] = cluster.roles();
    keep(&mut cluster, source, "on every disk");
    cluster.allow_splits();
    cluster.isolate(source);
    keep(&mut cluster, leader, "given up");
    cluster.run(COMPACT_EVERY);
    cluster.others(source).for_each(|anchor| cluster.kill(anchor));
    force_recovery(&mut cluster);
    keep(&mut cluster, source, "alone");
    (cluster, source)
}

fn order_again(cluster: &mut Cluster, survivors: Vec<usize>) {
    survivors.into_iter().for_each(|anchor| cluster.restart_after(anchor, |_| {}));
    cluster.run(ms(500));
    order_recovery(cluster);
    cluster.run(ms(100));
    cluster.take_restarts();
}

/// Only one disk has been lost.
#[test]
fn a_recovery_on_two_voters_of_which_one_must_copy_completes_beside_an_empty_learner() {
    let (mut cluster, source) = recover_beside_voters_that_must_copy(Cluster::serving(3, 12));
    let others = Vec::from_iter(cluster.others(source));
    order_again(&mut cluster, vec![source, others[0]]);
    cluster.restart_after(others[1], MemoryDisk::wipe);
    cluster.heal();
    cluster.commits_through(&[0, 1, 2]);
    assert!(cluster.anchors().all(|it| cluster.state(it).kept == ["on every disk", "alone"]));
    cluster.take_restarts();
}

#[test]
fn a_recovery_completes_although_most_of_its_voters_must_copy_the_ledger_afresh() {
    for (size, source_restarts) in [(3, false), (3, true), (5, false), (5, true)] {
        let (mut cluster, source) = ordered_beside_voters_that_must_copy(size, 12);
        if source_restarts {
            cluster.restart_after(source, |_| {});
        }
        cluster.heal();
        cluster.commits_through(&Vec::from_iter(cluster.anchors()));
        assert!(cluster.anchors().all(|it| cluster.state(it).kept == ["on every disk", "alone"]));
        let mut restarts = cluster.take_restarts();
        restarts.sort_by_key(|(anchor, _)| *anchor);
        assert_eq!(restarts, Vec::from_iter(cluster.others(source).map(|it| (it, Error::Forked))));
    }
}

#[test]
fn a_recovery_completes_although_the_voter_that_should_copy_first_is_cut_off_from_the_source() {
    for size in [3, 5] {
        let (mut cluster, source) = ordered_beside_voters_that_must_copy(size, 12);
        let others = Vec::from_iter(cluster.others(source));
        cluster.heal();
        cluster.cut(source, others[0]);
        cluster.cut(others[0], source);
        cluster.commits_through(&[source, others[1]]);
        cluster.heal();
        cluster.commits_through(&others);
        assert!(cluster.anchors().all(|it| cluster.state(it).kept == ["on every disk", "alone"]));
        assert!(cluster.take_restarts().iter().all(|(_, why)| *why == Error::Forked));
    }
}

/// The source's snapshot is from before the fork, and the entries that follow it are slow to arrive.
#[test]
fn a_voter_goes_on_copying_the_ledger_although_one_that_waits_has_more_of_the_old_branch() {
    let mut cluster = Cluster::serving(3, 14);
    let [_, source] = cluster.roles();
    cluster.run(COMPACT_EVERY);
    cluster.configure(source, |settings| settings.compact_every = ms(600_000));
    cluster.restart_after(source, |_| {});
    cluster.recovers();
    cluster.tell(source, Action::Propose(Command::Ignore(vec![0; 300_000])));
    let (mut cluster, source) = order_beside_voters_that_must_copy(cluster);
    let others = Vec::from_iter(cluster.others(source));
    cluster.set_firewall(source, Firewall::SentOver(200_000));
    cluster.heal();
    cluster.until(|cluster| cluster.status(others[0]).leader.is_some());
    cluster.run(ms(1_500));
    assert!(!cluster.status(source).serving);
    assert_eq!(cluster.take_restarts(), [(others[0], Error::Forked)]);
    cluster.set_firewall(source, Firewall::Open);
    cluster.commits_through(&others);
    assert_eq!(cluster.take_restarts(), [(others[1], Error::Forked)]);
}

/// While a slow disk keeps the source's snapshot, its voter hears nothing from the leader.
#[test]
fn a_recovery_completes_although_the_voters_that_must_copy_the_ledger_have_slow_disks() {
    for size in [3, 5] {
        let (mut cluster, source) = ordered_beside_voters_that_must_copy(size, 12);
        let others = Vec::from_iter(cluster.others(source));
        others.iter().for_each(|&anchor| cluster.disk(anchor).set_delay(ms(300)));
        cluster.heal();
        cluster.commits_through(&[source]);
        others.iter().for_each(|&anchor| cluster.disk(anchor).set_delay(ms(2)));
        cluster.commits_through(&others);
        assert!(cluster.anchors().all(|it| cluster.state(it).kept == ["on every disk", "alone"]));
        assert!(cluster.take_restarts().iter().all(|(_, why)| *why == Error::Forked));
    }
}

/// See `journal/bugs/bug-365-two-slow-voters-take-one-turn.md`.
#[test]
fn a_recovery_completes_although_a_voter_takes_longer_than_a_turn_to_set_its_log_aside() {
    let (mut cluster, source) = ordered_beside_voters_that_must_copy(3, 12);
    for (anchor, delay) in cluster.others(source).zip([2_500, 900]) {
        cluster.disk(anchor).set_delay(ms(delay));
    }
    cluster.heal();
    let healed = cluster.now();
    cluster.run(ms(60_000));
    let was_taken_back = cluster.take_restarts().iter().any(|(_, why)| *why == Error::Recovering);
    let has_served = !cluster.acknowledged_since(healed).is_empty();
    assert!(has_served || !was_taken_back, "the voters keep taking their logs back");
    assert!(has_served);
}

/// Bug 541.
#[test]
fn a_voter_rejoins_after_a_recovery_although_the_snapshot_takes_long_to_install() {
    let (mut cluster, source) = ordered_beside_voters_that_must_copy(3, 12);
    let slow = cluster.others(source).last().unwrap();
    cluster.disk(slow).set_delay(ms(6_000));
    cluster.heal();
    cluster.run(ms(180_000));
    let restarts = cluster.take_restarts();
    assert!(restarts.iter().all(|(_, why)| *why == Error::Forked), "{restarts:?}");
    assert!(cluster.anchors().all(|it| cluster.state(it).kept == ["on every disk", "alone"]));
}

#[test]
fn a_voter_keeps_its_log_in_place_while_the_others_wait_for_the_operator() {
    let (mut cluster, source) = ordered_beside_voters_that_must_copy(5, 13);
    let others = Vec::from_iter(cluster.others(source));
    others[1..].iter().for_each(|&anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
    cluster.heal();
    cluster.run(ms(12_000));
    assert_eq!(cluster.take_restarts(), []);
    assert_eq!(cluster.awaited(others[0]), Some(Awaited::Consent));
    assert_eq!(cluster.stored(others[0]).kept, ["on every disk", "given up"]);
    force_recovery(&mut cluster);
    cluster.commits_through(&others);
    assert_eq!(cluster.state(others[0]).kept, ["on every disk", "alone"]);
    cluster.take_restarts();
}

#[test]
fn an_anchor_that_knows_no_voter_of_a_recovery_does_not_restart_while_it_waits_for_the_log() {
    let mut cluster = Cluster::serving(4, 10);
    cluster.kill(0);
    cluster.run(2 * COMPACT_EVERY);
    cluster.set_idle(true);
    cluster.run(ms(500));
    (1..3).for_each(|anchor| cluster.kill(anchor));
    force_recovery(&mut cluster);
    cluster.set_idle(false);
    cluster.run(COMPACT_EVERY);
    cluster.take_restarts();
    cluster.set_firewall(3, Firewall::SentOver(1_400));
    cluster.start(0);
    cluster.run(ms(2_000));
    cluster.set_firewall(3, Firewall::Open);
    cluster.commits_through(&[0]);
    assert_eq!(cluster.take_restarts(), []);
}

#[test]
fn a_first_anchor_restored_from_before_the_others_joined_yields_when_it_meets_them() {
    for (others_restart, image_of) in
        [(true, "one"), (false, "one"), (true, "none"), (true, "invitation")]
    {
        let mut cluster = founded(1, 2, 8);
        cluster.configure(0, |settings| settings.cluster = Some(ClusterId(0)));
        cluster.restart_after(0, |_| {});
        cluster.recovers_on(&[0]);
        if image_of == "invitation" {
            cluster.disk(1).set_delay(ms(500));
            cluster.start(1);
            cluster.until(|cluster| cluster.members(0)[1] == [1]);
            cluster.run(ms(20));
        }
        let image = if image_of == "none" { DiskCopy::default() } else { cluster.disk(0).copy() };
        cluster.disk(1).set_delay(ms(2));
        (1..3).for_each(|anchor| cluster.restart_after(anchor, |_| {}));
        cluster.until(|cluster| cluster.members(0) == [vec![0, 1, 2], vec![]]);
        keep(&mut cluster, 1, "since it grew");
        cluster.run(ms(100));

        cluster.allow_splits();
        cluster.isolate(0);
        if others_restart {
            (1..3).for_each(|anchor| cluster.kill(anchor));
        }
        cluster.restart_after(0, |disk| disk.roll_back(&image));
        cluster.configure(0, |settings| settings.last_membership = None);
        for _ in 0..3 {
            cluster.restart_after(0, |_| {});
            cluster.commits_through(&[0]);
        }
        cluster.run(ms(4_000));
        cluster.heal();
        if others_restart {
            (1..3).for_each(|anchor| cluster.start(anchor));
        }
        cluster.until(|it| it.anchors().all(|anchor| it.state(anchor).kept == ["since it grew"]));
        cluster.commits_through(&[0, 1, 2]);
        assert_eq!(cluster.take_restarts(), [(0, Error::Recovering)]);
    }
}
