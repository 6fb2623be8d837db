//! A recovery that leaves out a quorum, which keeps its ledger until the operator chooses.

use std::time::Duration;

use draftmesh_replication::operator::{self, plan_choice};
use draftmesh_replication::{Error, MemoryDisk};
use protocol::cluster::Awaited;

use crate::branches::{force_recovery, keep};
use crate::cluster::{COMPACT_EVERY, Cluster, ms};
use crate::recovery::{choose, id};

#[test]
fn what_a_quorum_that_was_left_out_commits_before_or_after_the_order_is_kept() {
    let mut cluster = Cluster::serving(3, 10);
    cluster.allow_splits();
    cluster.isolate(0);
    keep(&mut cluster, 1, "before the order");
    cluster.hide_from_operators(&[1, 2]);
    force_recovery(&mut cluster);
    keep(&mut cluster, 1, "after the order");
    cluster.anchors().for_each(|anchor| cluster.restart_after(anchor, |_| {}));
    cluster.heal();
    cluster.run(3 * COMPACT_EVERY);
    assert!((1..3).all(|it| cluster.stored(it).kept == ["before the order", "after the order"]));
    assert_eq!(cluster.awaited(1), Some(Awaited::Choice(vec![id(0)])));
    cluster.take_restarts();
}

/// Anchor 2 is recovered alone after it has been away for `away`. The other two are a quorum, so they
/// keep their disks when they return.
fn return_as_a_quorum(away: Duration, trust_disk: bool) -> Cluster {
    let mut cluster = Cluster::new(3, 11);
    cluster.anchors().for_each(|it| cluster.configure(it, |it| it.trust_disk = trust_disk));
    cluster.recovers();
    cluster.allow_splits();
    cluster.kill(2);
    keep(&mut cluster, 0, "before the order");
    cluster.run(away);
    (0..2).for_each(|anchor| cluster.kill(anchor));
    cluster.start(2);
    force_recovery(&mut cluster);
    cluster.take_restarts();
    (0..2).for_each(|anchor| cluster.start(anchor));
    cluster
}

fn only_the_recovered_anchor_serves(cluster: &Cluster) -> bool {
    cluster.status(2).serving && (0..2).all(|anchor| cluster.status(anchor).leader.is_none())
}

/// After 13 s away it is a learner, and after 1 s it is still a voter.
#[test]
fn voters_that_return_do_not_serve_beside_a_recovered_learner() {
    for (away, trust_disk) in [(13_000, false), (13_000, true), (1_000, false), (1_000, true)] {
        let mut cluster = return_as_a_quorum(ms(away), trust_disk);
        cluster.always(ms(12_000), only_the_recovered_anchor_serves);
        cluster.isolate(2);
        cluster.always(ms(3_000), only_the_recovered_anchor_serves);
        cluster.heal();
        cluster.always(ms(3_000), only_the_recovered_anchor_serves);
        assert_eq!(cluster.awaited(0), Some(Awaited::Choice(vec![id(2)])));
        assert_eq!(cluster.stored(0).kept, ["before the order"]);
    }
}

#[test]
fn voters_that_wait_beside_a_recovered_learner_serve_once_the_operator_has_chosen_either_side() {
    for (keeper, others, kept) in
        [(2, vec![id(0), id(1)], vec![]), (0, vec![id(2)], vec!["before the order"])]
    {
        let mut cluster = return_as_a_quorum(ms(13_000), false);
        cluster.run(ms(2_000));
        let [side] = &choose(&mut cluster, keeper).given_up[..] else { panic!("one side loses") };
        assert_eq!((&side.anchors, side.is_serving), (&others, keeper == 0));
        assert!(side.shared > 0 && side.lost > 0);
        cluster.commits_through(&[0, 1, 2]);
        assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept == kept));
        let is_on_a_disk =
            |it: &Cluster| it.anchors().any(|any| it.disk(any).contains(b"before the order"));
        cluster.until(|cluster| is_on_a_disk(cluster) == (keeper == 0));
        assert!(cluster.take_restarts().iter().all(|(anchor, _)| others.contains(&id(*anchor))));
    }
}

#[test]
fn they_also_serve_once_the_disks_of_either_side_have_been_emptied() {
    for (emptied, kept) in [(0..2, vec![]), (2..3, vec!["before the order"])] {
        let mut cluster = return_as_a_quorum(ms(13_000), false);
        cluster.run(ms(2_000));
        emptied.clone().for_each(|anchor| cluster.kill(anchor));
        emptied.for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
        cluster.commits_through(&[0, 1, 2]);
        assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept == kept));
    }
}

#[test]
fn voters_that_start_together_with_a_recovered_side_leave_it_to_serve() {
    let mut cluster = Cluster::new(5, 13);
    cluster.recovers();
    cluster.allow_splits();
    (3..5).for_each(|anchor| cluster.kill(anchor));
    keep(&mut cluster, 0, "before the order");
    (0..3).for_each(|anchor| cluster.kill(anchor));
    (3..5).for_each(|anchor| cluster.start(anchor));
    force_recovery(&mut cluster);
    (3..5).for_each(|anchor| cluster.kill(anchor));
    cluster.anchors().for_each(|anchor| cluster.start(anchor));
    cluster.always(ms(12_000), |it| (0..3).all(|anchor| !it.status(anchor).serving));
    cluster.commits_through(&[3, 4]);
}

/// Anchor 0 is cut off and recovered alone, while the others go on.
pub(crate) fn serve_apart(size: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::serving(size, seed);
    cluster.allow_splits();
    cluster.isolate(0);
    cluster.hide_from_operators(&Vec::from_iter(1..size));
    force_recovery(&mut cluster);
    cluster.hide_from_operators(&[]);
    keep(&mut cluster, 1, "after the order");
    cluster.take_restarts();
    cluster
}

pub(crate) fn only_anchor_0_serves(cluster: &Cluster) -> bool {
    cluster.anchors().all(|anchor| cluster.status(anchor).serving == (anchor == 0))
}

/// Checks that the replaced ledger soon stops confirming writes, and keeps what it has confirmed.
pub(crate) fn the_others_stop(cluster: &mut Cluster) {
    let choice = Some(Awaited::Choice(vec![id(0)]));
    let took = cluster.until(|it| it.others(0).all(|anchor| it.awaited(anchor) == choice));
    assert!(took < ms(5_000), "{took:?}");
    let stopped = cluster.now();
    cluster.always(ms(4_000), only_anchor_0_serves);
    assert!(cluster.acknowledged_since(stopped).iter().all(|ack| ack.by == 0));
    assert_eq!(cluster.stored(1).kept, ["after the order"]);
    assert_eq!(cluster.take_restarts().len(), cluster.others(0).count());
}

#[test]
fn a_quorum_that_was_left_out_stops_when_it_meets_the_recovered_ledger_and_stays_stopped() {
    for (size, apart_for) in [(3, 0), (3, 12_000), (4, 0), (5, 12_000)] {
        let mut cluster = serve_apart(size, 12);
        cluster.run(ms(apart_for));
        cluster.heal();
        the_others_stop(&mut cluster);
        cluster.isolate(0);
        cluster.others(0).for_each(|anchor| cluster.restart_after(anchor, |_| {}));
        cluster.always(ms(4_000), only_anchor_0_serves);
    }
}

#[test]
fn it_also_stops_if_only_one_of_its_followers_can_reach_the_recovered_ledger() {
    let mut cluster = serve_apart(5, 15);
    let leader = cluster.status(1).leader;
    let follower = cluster.others(0).find(|anchor| Some(id(*anchor)) != leader).unwrap();
    cluster.heal();
    for other in cluster.others(0).filter(|other| *other != follower) {
        cluster.cut(0, other);
        cluster.cut(other, 0);
    }
    the_others_stop(&mut cluster);
}

#[test]
fn a_replaced_ledger_that_the_operator_has_kept_goes_on_when_the_other_returns() {
    let mut cluster = serve_apart(3, 16);
    cluster.run(ms(12_000));
    cluster.heal();
    the_others_stop(&mut cluster);
    cluster.isolate(0);
    cluster.hide_from_operators(&[0]);
    assert_eq!(choose(&mut cluster, 1).unheard, [id(0)]);
    cluster.heal();
    cluster.until(|cluster| !cluster.status(0).serving);
    cluster.always(ms(4_000), |it| !it.status(0).serving && it.status(1).serving);
    assert_eq!(cluster.take_restarts(), [(0, Error::Recovering)]);
}

#[test]
fn a_choice_outlasts_the_disks_of_the_anchors_that_were_told_of_it() {
    let mut cluster = serve_apart(3, 18);
    cluster.heal();
    the_others_stop(&mut cluster);
    let image = cluster.disk(0).copy();
    choose(&mut cluster, 1);
    for anchor in 1..3 {
        cluster.commits_through(&[0, 1, 2]);
        cluster.until(|it| it.members(0)[0] == [0, 1, 2]);
        cluster.restart_after(anchor, MemoryDisk::wipe);
    }
    cluster.commits_through(&[0, 1, 2]);
    cluster.until(|it| it.members(0)[0] == [0, 1, 2]);
    cluster.take_restarts();
    cluster.restart_after(0, |disk| disk.roll_back(&image));
    cluster.always(ms(6_000), |it| !it.status(0).serving);
    cluster.commits_through(&[1, 2]);
    assert_eq!(cluster.take_restarts(), []);
}

#[test]
fn emptying_the_recovered_side_ends_a_split_although_its_record_of_the_membership_is_kept() {
    let mut cluster = Cluster::serving(3, 19);
    cluster.record_memberships();
    cluster.allow_splits();
    cluster.kill(0);
    keep(&mut cluster, 1, "before the order");
    (1..3).for_each(|anchor| cluster.kill(anchor));
    cluster.start(0);
    force_recovery(&mut cluster);
    cluster.commits_through(&[0]);
    (1..3).for_each(|anchor| cluster.start(anchor));
    cluster.always(ms(3_000), only_anchor_0_serves);
    assert_eq!(cluster.awaited(1), Some(Awaited::Choice(vec![id(0)])));
    cluster.restart_after(0, MemoryDisk::wipe);
    cluster.commits_through(&[0, 1, 2]);
    assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept == ["before the order"]));
    cluster.take_restarts();
}

/// Anchors 2 and 3 are recovered together, and emptied once anchors 0 and 1 have stopped for them.
/// In the ledger that has stopped, 2 is a voter and 3 a learner.
fn empty_a_recovered_voter_and_learner() -> Cluster {
    let mut cluster = Cluster::serving(4, 20);
    cluster.record_memberships();
    cluster.allow_splits();
    cluster.kill(3);
    cluster.until(|it| it.members(0) == [vec![0, 1, 2], vec![3]]);
    cluster.run(ms(1_000));
    cluster.kill(2);
    keep(&mut cluster, 0, "before the order");
    (0..2).for_each(|anchor| cluster.kill(anchor));
    (2..4).for_each(|anchor| cluster.start(anchor));
    force_recovery(&mut cluster);
    cluster.commits_through(&[2, 3]);
    (0..2).for_each(|anchor| cluster.start(anchor));
    cluster.until(|it| (0..2).all(|anchor| matches!(it.awaited(anchor), Some(Awaited::Choice(_)))));
    cluster.take_restarts();
    (2..4).for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
    cluster.run(ms(60_000));
    cluster
}

fn all_serve_from_the_ledger_that_had_stopped(cluster: &mut Cluster) {
    cluster.commits_through(&[0, 1, 2, 3]);
    assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept == ["before the order"]));
    cluster.take_restarts();
}

/// See `journal/bugs/bug-941-emptied-rival.md`.
#[test]
#[should_panic(expected = "the ledger stays stopped")]
fn emptying_the_recovered_side_ends_a_split_although_one_of_its_voters_is_a_learner_of_the_other() {
    let mut cluster = empty_a_recovered_voter_and_learner();
    assert!(cluster.status(0).serving, "the ledger stays stopped");
    all_serve_from_the_ledger_that_had_stopped(&mut cluster);
}

#[test]
fn a_recovery_resumes_a_ledger_that_stays_stopped_after_its_rival_was_emptied() {
    let mut cluster = empty_a_recovered_voter_and_learner();
    force_recovery(&mut cluster);
    all_serve_from_the_ledger_that_had_stopped(&mut cluster);
}

#[test]
fn the_operator_can_keep_a_ledger_from_which_two_others_were_founded() {
    let mut cluster = Cluster::serving(3, 14);
    cluster.allow_splits();
    cluster.anchors().for_each(|anchor| cluster.isolate(anchor));
    let ancestor = cluster.ledger(2);
    for anchor in 0..2 {
        cluster.hide_from_operators(&Vec::from_iter(cluster.others(anchor)));
        force_recovery(&mut cluster);
        keep(&mut cluster, anchor, "given up");
    }
    cluster.hide_from_operators(&[]);
    cluster.begin_to_operate(async |links, all| {
        let choice = plan_choice(links, all, id(2)).await.unwrap();
        operator::choose(links, all, &choice, ms(10_000)).await
    });
    cluster.run(ms(1_000));
    // The two that lose hear each other first.
    cluster.heal();
    cluster.isolate(2);
    cluster.run(ms(2_000));
    assert_ne!(cluster.ledger(0), cluster.ledger(1));
    cluster.heal();
    cluster.until(|cluster| cluster.anchors().all(|it| cluster.ledger(it) == ancestor));
    cluster.commits_through(&[0, 1, 2]);
    assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept.is_empty()));
    cluster.take_restarts();
}

#[test]
#[should_panic(expected = "it needs an operator")]
fn one_voter_that_was_left_out_rejoins_although_its_entries_are_of_a_term_that_no_survivor_knew() {
    let mut cluster = Cluster::serving(3, 17);
    cluster.allow_splits();
    let images = [0, 1].map(|anchor| cluster.disk(anchor).copy());
    for _ in 0..2 {
        cluster.restart_after(cluster.roles::<1>()[0], |_| {});
        cluster.recovers();
    }
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
    (0..2).for_each(|anchor| cluster.restart_after(anchor, |disk| disk.roll_back(&images[anchor])));
    force_recovery(&mut cluster);
    cluster.start(2);
    cluster.until(|it| it.status(2).serving || matches!(it.awaited(2), Some(Awaited::Choice(_))));
    assert!(cluster.status(2).serving, "it needs an operator");
}

/// Every disk ends as in the test above, but here no order has given up what only anchor 2 holds.
#[test]
fn one_voter_that_was_left_out_keeps_what_restored_survivors_committed_with_it_after_the_order() {
    let mut cluster = Cluster::serving(3, 17);
    cluster.allow_splits();
    let take_images = |cluster: &Cluster| [0, 1].map(|anchor| cluster.disk(anchor).copy());
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
    let before = take_images(&cluster);
    (0..2).for_each(|anchor| cluster.start(anchor));
    force_recovery(&mut cluster);
    cluster.commits_through(&[0, 1]);
    let after = take_images(&cluster);
    (0..2).for_each(|anchor| cluster.restart_after(anchor, |disk| disk.roll_back(&before[anchor])));
    cluster.start(2);
    keep(&mut cluster, 2, "after the order");
    cluster.run(ms(100));
    (0..2).for_each(|anchor| cluster.restart_after(anchor, |disk| disk.roll_back(&after[anchor])));
    cluster.restart_after(2, |_| {});
    cluster.run(2 * COMPACT_EVERY);
    assert_eq!(cluster.stored(2).kept, ["after the order"]);
    cluster.take_restarts();
}

/// Bug 2083. The choice may be refused, or need a recovery to finish it, but some ledger must then serve.
#[test]
#[should_panic(expected = "neither the choice nor a recovery brings service back")]
fn choosing_a_stopped_side_that_has_lost_a_voter_is_no_dead_end() {
    let mut cluster = serve_apart(3, 21);
    cluster.heal();
    the_others_stop(&mut cluster);
    cluster.kill(2);
    cluster.commits_through(&[0]);
    let chosen = cluster.operate(async |links, all| {
        let choice = plan_choice(links, all, id(1)).await?;
        operator::pause(links, all, &choice, ms(2_000)).await?;
        operator::choose(links, all, &choice, ms(10_000)).await
    });
    cluster.run(ms(1_500));
    let recovered = cluster.operate(async |links, all| {
        let recovery = operator::plan_recovery(links, all).await?;
        operator::recover(links, all, &recovery, ms(10_000)).await
    });
    cluster.take_restarts();
    assert!(
        (0..2).any(|anchor| cluster.status(anchor).serving),
        "neither the choice nor a recovery brings service back: {chosen:?}, {recovered:?}"
    );
}
