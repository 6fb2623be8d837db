//! Recoveries that fail or are interrupted, and anchors that return with another ledger.

use draftmesh_replication::operator::{Refusal, recover};
use draftmesh_replication::{Disk, DiskCopy, Error};
use protocol::cluster::Awaited;

use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::membership::about_to_grow;
use crate::notes::Command;
use crate::recovery::{carry_out, choose, id, plan, plan_and_recover, trusting};
use crate::sockets::Firewall;

/// Commits a text that the test can look for afterwards.
pub(crate) fn keep(cluster: &mut Cluster, through: usize, text: &str) {
    cluster.tell(through, Action::Propose(Command::Keep(text.into())));
    cluster.until(|cluster| cluster.state(through).kept.iter().any(|kept| kept == text));
}

pub(crate) fn force_recovery(cluster: &mut Cluster) {
    cluster.run(ms(1_500));
    plan_and_recover(cluster);
}

/// Sends the order once, and returns as soon as the source has begun to carry it out.
pub(crate) fn order_recovery(cluster: &mut Cluster) {
    let plan = plan(cluster).unwrap();
    let source = cluster.disk(plan.source.0 as usize);
    cluster.begin_to_operate(async move |links, all| recover(links, all, &plan, ms(0)).await);
    cluster.until(|_| source.list().unwrap().iter().any(|name| name.starts_with("pledge")));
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

/// Anchor 0 returns to find that the other two have committed without it. If its ledger has replaced
/// theirs, it goes on and they stop. Otherwise they go on, since they are most of the voters.
fn both_sides_keep_their_disks(mut cluster: Cluster, are_replaced: bool) {
    keep(&mut cluster, 1, "together");
    cluster.take_restarts();
    cluster.start(0);
    let (stopped, going_on) =
        if are_replaced { (vec![1, 2], vec![0]) } else { (vec![0], vec![1, 2]) };
    let choice = Some(Awaited::Choice(going_on.iter().copied().map(id).collect()));
    for must_restart in [are_replaced, false] {
        cluster.until(|cluster| stopped.iter().all(|it| cluster.awaited(*it) == choice));
        cluster.until(|cluster| going_on.iter().all(|it| cluster.status(*it).serving));
        cluster.commits_through(&going_on);
        cluster.always(ms(12_000), |it| {
            it.anchors().all(|any| it.status(any).serving == going_on.contains(&any))
        });
        assert_eq!(cluster.take_restarts().len(), if must_restart { 2 } else { 0 });
        (1..3).for_each(|anchor| cluster.restart_after(anchor, |_| {}));
    }
    cluster.run(ms(2_000));
    assert_eq!([0, 1].map(|anchor| cluster.stored(anchor).kept), [["alone"], ["together"]]);

    choose(&mut cluster, 1);
    cluster.commits_through(&[0, 1, 2]);
    assert_eq!(cluster.state(0).kept, ["together"]);
    assert_eq!(cluster.take_restarts().len(), usize::from(are_replaced));
}

#[test]
fn two_sides_that_were_recovered_apart_keep_their_disks_until_the_operator_chooses() {
    for (seed, times) in [(1, 1), (2, 1), (3, 2)] {
        let mut cluster = Cluster::serving(3, seed);
        recover_alone_and_die(&mut cluster, times);
        (1..3).for_each(|anchor| cluster.start(anchor));
        force_recovery(&mut cluster);
        both_sides_keep_their_disks(cluster, false);
    }
}

#[test]
fn a_recovery_does_not_give_up_what_the_missing_anchors_commit_after_its_order() {
    let mut cluster = trusting(4);
    recover_alone_and_die(&mut cluster, 1);
    (1..3).for_each(|anchor| cluster.start(anchor));
    both_sides_keep_their_disks(cluster, true);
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
        assert_eq!(cluster.take_restarts(), []);
    }
}

#[test]
fn a_recovery_whose_source_dies_at_any_moment_loses_nothing() {
    for moment in (0..16).chain((16..400).step_by(16)) {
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
fn a_first_anchor_restored_from_before_the_others_joined_stops_when_it_meets_them() {
    for (others_restart, image_of) in
        [(true, "one"), (false, "one"), (true, "none"), (true, "invitation")]
    {
        let mut cluster = about_to_grow(2, 8);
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
        cluster.until(|cluster| matches!(cluster.awaited(0), Some(Awaited::Choice(_))));
        choose(&mut cluster, 1);
        cluster.until(|it| it.anchors().all(|anchor| it.state(anchor).kept == ["since it grew"]));
        cluster.commits_through(&[0, 1, 2]);
        assert_eq!(cluster.take_restarts(), [(0, Error::Recovering)]);
    }
}
