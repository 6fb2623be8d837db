//! A removal is final until an operator undoes it, and an undoing is final too.

use draftmesh_replication::{Disk, DiskCopy, Error, MemoryDisk};
use protocol::AnchorId;
use protocol::cluster::{Awaited, MembershipId};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Action, Cluster, ms};
use crate::membership::{about_to_grow, founded};
use crate::random_faults::for_seeds;
use crate::recovery::{carry_out, choose, plan, plan_and_recover};
use crate::sockets::Firewall;

/// Replaces anchors 0 to 2 by 3 to 5. Anchor 0 is dead by then, so its disk knows nothing of that.
fn retire_founders(trust_disk: bool, are_alive: bool) -> Cluster {
    retire(founded(3, 3, 1), trust_disk, are_alive)
}

fn retire(mut cluster: Cluster, trust_disk: bool, are_alive: bool) -> Cluster {
    cluster.record_memberships();
    cluster.run(ms(100));
    cluster.cut_power(0);
    for (old, new) in [(0, 3), (1, 4), (2, 5)] {
        cluster.start(new);
        cluster.recovers_on(&[new]);
        if !are_alive {
            cluster.run(ms(1_000));
            cluster.cut_power(old);
        }
        cluster.tell(new, Action::Remove(old));
        cluster.until(|cluster| !cluster.members(new).concat().contains(&old));
        cluster.configure(old, |settings| settings.trust_disk = trust_disk);
    }
    cluster.run(ms(1_000));
    cluster
}

#[test]
fn erased_retired_anchors_do_not_serve_from_the_disk_of_one_that_was_removed_while_dead() {
    for (trust_disk, are_alive) in [(false, true), (false, false), (true, true)] {
        let mut cluster = retire_founders(trust_disk, are_alive);
        cluster.start(0);
        (1..3).for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
        cluster.always(ms(5_000), |cluster| (0..3).all(|it| cluster.status(it).leader.is_none()));
        assert!((0..3).all(|anchor| cluster.awaited(anchor) == Some(Awaited::LaterLedger)));
        cluster.recovers_on(&[3, 4, 5]);
    }
}

/// Replaces anchors 0 to 2 by 3 and 4, after all three have died together. None of them saw a later
/// membership, so only learner 3, which took over, knows of it.
fn recover_a_learner() -> Cluster {
    let mut cluster = founded(3, 2, 8);
    cluster.record_memberships();
    cluster.start(3);
    cluster.recovers_on(&[3]);
    cluster.set_idle(true);
    cluster.run(ms(500));
    (0..3).for_each(|anchor| cluster.cut_power(anchor));
    cluster.run(ms(2_000));
    plan_and_recover(&mut cluster);
    cluster.set_idle(false);
    cluster.configure(4, |settings| settings.join = vec!["anchor-3:1".into()]);
    cluster.start(4);
    cluster.recovers_on(&[3, 4]);
    (0..3).for_each(|anchor| cluster.tell(3, Action::Remove(anchor)));
    cluster.until(|cluster| cluster.members(3) == [vec![3, 4], vec![]]);
    cluster.run(ms(3_000));
    cluster
}

#[test]
fn erased_voters_that_died_together_do_not_serve_beside_the_learner_that_was_recovered() {
    let mut cluster = recover_a_learner();
    cluster.start(0);
    (1..3).for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
    cluster.always(ms(5_000), |cluster| (0..3).all(|it| cluster.status(it).leader.is_none()));
    cluster.recovers_on(&[3, 4]);
    cluster.take_restarts();
}

/// Starts anchor 0 on its old disk, and anchors 1 and 2 on empty ones.
pub(crate) fn assert_no_second_cluster(mut cluster: Cluster) {
    cluster.allow_splits();
    cluster.start(0);
    (1..3).for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
    assert_the_retired_commit_nothing(cluster);
}

/// Anchors 0 to 2 are the retired ones.
pub(crate) fn assert_the_retired_commit_nothing(mut cluster: Cluster) {
    let start = cluster.now();
    cluster.run(ms(15_000));
    cluster.take_restarts();
    let commits = cluster.acknowledged_since(start);
    assert!(commits.iter().all(|it| it.by >= 3), "retired anchors formed a second cluster");
}

#[test]
fn erased_voters_that_died_together_do_not_serve_while_the_recovered_learner_is_down() {
    let mut cluster = recover_a_learner();
    cluster.kill(3);
    assert_no_second_cluster(cluster);
}

#[test]
fn erased_retired_anchors_do_not_serve_although_their_record_of_the_membership_is_lost() {
    let cluster = retire_founders(false, false);
    (1..3).for_each(|anchor| cluster.configure(anchor, |it| it.last_membership = None));
    assert_no_second_cluster(cluster);
}

/// Gives anchors 1 and 2 the record that anchor 0 died with, less `entries` of the log.
fn restore_records(cluster: &Cluster, entries: u64) {
    let mut record = None;
    cluster.configure(0, |it| record = it.last_membership.clone());
    let record = record.map(|it| MembershipId { index: it.index - entries, ..it });
    (1..3).for_each(|anchor| cluster.configure(anchor, |it| it.last_membership = record.clone()));
}

#[test]
fn erased_retired_anchors_do_not_serve_with_records_from_before_the_old_disks_last_membership() {
    let mut cluster = founded(3, 3, 1);
    cluster.kill(2);
    cluster.run(ms(13_000));
    cluster.start(2);
    cluster.recovers_on(&[0, 1, 2]);
    let cluster = retire(cluster, false, false);
    restore_records(&cluster, 1);
    assert_no_second_cluster(cluster);
}

#[test]
fn erased_retired_anchors_do_not_serve_with_records_that_were_restored_to_match_the_old_disk() {
    let cluster = retire_founders(false, false);
    restore_records(&cluster, 0);
    assert_no_second_cluster(cluster);
}

#[test]
fn two_members_that_lose_their_disks_and_their_records_serve_after_a_forced_recovery() {
    let mut cluster = Cluster::serving(3, 12);
    cluster.set_idle(true);
    cluster.run(ms(500));
    (1..3).for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
    cluster.set_idle(false);
    cluster.run(ms(3_000));
    assert_eq!(cluster.awaited(1), Some(Awaited::Consent));
    plan_and_recover(&mut cluster);
    cluster.recovers();
    cluster.take_restarts();
}

#[test]
fn two_voters_that_lose_their_disks_wait_for_a_learner_and_then_for_a_forced_recovery() {
    let mut cluster = Cluster::serving(4, 13);
    cluster.record_memberships();
    cluster.set_idle(true);
    cluster.run(ms(500));
    cluster.kill(3);
    (1..3).for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
    cluster.set_idle(false);
    cluster.run(ms(3_000));
    assert_eq!(cluster.awaited(1), Some(Awaited::Voters(vec![AnchorId(3)])));
    cluster.start(3);
    cluster.until(|cluster| cluster.awaited(1) == Some(Awaited::Consent));
    plan_and_recover(&mut cluster);
    cluster.recovers();
    assert!(cluster.take_restarts().iter().all(|(_, why)| *why == Error::Recovering));
}

#[test]
fn voters_that_died_together_do_not_serve_beside_the_learner_that_was_recovered_and_follow_it_on_order()
 {
    for (size, trust_disk) in [(3, false), (4, false), (4, true)] {
        let mut cluster = Cluster::new(size, 11);
        cluster.anchors().for_each(|it| cluster.configure(it, |it| it.trust_disk = trust_disk));
        cluster.recovers();
        // Of three, one has no vote only after a long absence.
        let (learner, voters) = (size - 1, 0..size - 1);
        cluster.kill(learner);
        cluster.run(ms(13_000));
        voters.clone().for_each(|anchor| cluster.kill(anchor));
        cluster.accept_loss(cluster.stored(learner).notes.len());
        cluster.start(learner);
        cluster.run(ms(1_000));
        plan_and_recover(&mut cluster);
        cluster.run(ms(3_000));

        voters.for_each(|anchor| cluster.start(anchor));
        let recovered = cluster.ledger(learner);
        cluster.always(ms(5_000), |cluster| {
            cluster
                .anchors()
                .all(|it| cluster.status(it).leader.is_none() || cluster.ledger(it) == recovered)
        });
        choose(&mut cluster, learner);
        cluster.recovers();
        cluster.take_restarts();
    }
}

/// `journal/bugs/bug-145-two-lost-disks-need-an-operator.md` shows why this cannot be done safely.
#[test]
#[should_panic(expected = "they wait for an operator")]
fn two_members_that_lose_their_disks_still_take_the_log_of_a_third_that_is_up_to_date() {
    let mut cluster = founded(3, 1, 2);
    cluster.record_memberships();
    cluster.start(3);
    cluster.recovers();
    cluster.tell(3, Action::Remove(0));
    cluster.until(|cluster| cluster.failure(0) == Some(Error::Removed));
    cluster.set_idle(true);
    cluster.run(ms(500));
    (1..3).for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
    cluster.set_idle(false);
    cluster.run(ms(3_000));
    assert_ne!(cluster.awaited(1), Some(Awaited::Consent), "they wait for an operator");
    cluster.recovers_on(&[1, 2, 3]);
}

/// Starts a newcomer that the others cannot dial, and runs until `leader` has added it.
fn add_unreachable(cluster: &mut Cluster, newcomer: usize, leader: usize) {
    cluster.start(newcomer);
    cluster.run(ms(2));
    cluster.set_firewall(newcomer, Firewall::InboundPort);
    cluster.until(|cluster| cluster.members(leader)[1] == [newcomer]);
}

/// Erases the last anchor, and starts it under the next id.
fn return_under_a_new_id(cluster: &mut Cluster, anchor: usize) {
    cluster.configure(anchor, |settings| {
        settings.id.0 += 1;
        settings.anchors = [(settings.id, format!("anchor-{anchor}:1"))].into();
    });
    cluster.restart_after(anchor, MemoryDisk::wipe);
}

#[test]
fn an_anchor_that_is_removed_before_it_has_the_log_joins_again_only_under_a_new_id() {
    // One that loses power at once has not even heard that it was added.
    for loses_power in [false, true] {
        let mut cluster = founded(3, 1, 3);
        let [leader] = cluster.roles();
        let is_unlisted = |cluster: &Cluster| cluster.members(leader)[1].is_empty();
        add_unreachable(&mut cluster, 3, leader);
        if loses_power {
            cluster.cut_power(3);
        }
        cluster.run(ms(1_000));
        cluster.tell(leader, Action::Remove(3));
        cluster.until(is_unlisted);
        cluster.always(ms(2_000), is_unlisted);
        cluster.restart_after(3, |_| {});
        cluster.always(ms(2_000), is_unlisted);
        assert_eq!(cluster.failure(3), Some(Error::Removed));

        return_under_a_new_id(&mut cluster, 3);
        cluster.recovers();
    }
}

#[test]
fn a_removed_anchor_that_is_erased_stays_out_even_after_the_leader_that_removed_it_has_left() {
    let mut cluster = founded(3, 1, 11);
    cluster.start(3);
    cluster.recovers();
    let [leader] = cluster.roles();
    let other = (leader + 1) % 3;
    for leaver in [3, leader] {
        cluster.tell(other, Action::Remove(leaver));
        cluster.until(|cluster| !cluster.members(other).concat().contains(&leaver));
        cluster.restart_after(3, MemoryDisk::wipe);
        cluster.always(ms(3_000), |cluster| {
            cluster.state(3).notes.is_empty() || cluster.ledger(3).is_none()
        });
        assert_eq!(cluster.failure(3), Some(Error::Removed));
    }
}

/// A pilot's secrets folder gives it anchors to join, and so does an invitation that replaces a founder.
#[test]
fn so_does_a_founder_whose_settings_have_come_to_name_anchors_to_join() {
    let mut cluster = founded(3, 1, 11);
    cluster.start(3);
    cluster.recovers();
    cluster.tell(1, Action::Remove(0));
    cluster.until(|cluster| !cluster.members(1).concat().contains(&0));
    cluster.configure(0, |settings| {
        settings.anchors.retain(|id, _| id.0 == 0);
        settings.join = vec!["anchor-1:1".into()];
    });
    cluster.restart_after(0, MemoryDisk::wipe);
    cluster.run(ms(3_000));
    assert_eq!(cluster.failure(0), Some(Error::Removed));
}

#[test]
fn a_removed_anchor_that_empties_its_own_corrupt_disk_does_not_join_again() {
    let mut cluster = founded(3, 1, 9);
    cluster.start(3);
    cluster.recovers();
    cluster.tell(0, Action::Remove(3));
    cluster.until(|cluster| cluster.failure(3) == Some(Error::Removed));
    cluster.run(ms(500));
    cluster.restart_after(3, |disk| {
        disk.open("log").unwrap().write(0, &[0xff; 64]).unwrap();
    });
    cluster.always(ms(3_000), |cluster| cluster.members(0)[1].is_empty());
    assert_eq!(cluster.failure(3), Some(Error::Removed));
}

#[test]
fn an_anchor_that_is_removed_just_after_it_has_emptied_a_diverged_disk_does_not_join_again() {
    let mut cluster = founded(3, 1, 10);
    cluster.start(3);
    cluster.recovers();
    cluster.corrupt_for_good(3);
    cluster.until(|cluster| !cluster.disk(3).list().unwrap().contains(&"log".into()));
    cluster.cut_power(3);
    cluster.take_restarts();
    cluster.tell(0, Action::Remove(3));
    cluster.until(|cluster| cluster.members(0)[1].is_empty());
    cluster.start(3);
    cluster.always(ms(3_000), |cluster| cluster.members(0)[1].is_empty());
    assert_eq!(cluster.failure(3), Some(Error::Removed));
}

#[test]
fn a_removal_is_remembered_after_the_leader_that_made_it_has_been_removed_too() {
    let mut cluster = founded(3, 1, 4);
    let [leader] = cluster.roles();
    let other = (leader + 1) % 3;
    add_unreachable(&mut cluster, 3, leader);
    cluster.cut_power(3);
    for leaver in [3, leader] {
        cluster.tell(other, Action::Remove(leaver));
        cluster.until(|cluster| !cluster.members(other).concat().contains(&leaver));
    }
    cluster.start(3);
    cluster.always(ms(3_000), |cluster| !cluster.members(other).concat().contains(&3));
    assert_eq!(cluster.failure(3), Some(Error::Removed));
}

#[test]
fn a_removal_that_is_called_off_does_not_go_ahead_once_it_could() {
    let mut cluster = Cluster::serving(3, 5);
    let [leader, leaver, dead] = cluster.roles();
    cluster.kill(dead);
    cluster.until(|cluster| cluster.members(leader)[1] == [dead]);
    for action in [Action::Remove(leaver), Action::Keep(leaver)] {
        cluster.tell(leader, action);
        cluster.run(ms(1_000));
    }
    cluster.start(dead);
    cluster.always(ms(5_000), |cluster| cluster.members(leader)[0].contains(&leaver));
    cluster.recovers();
}

#[test]
fn a_request_to_remove_an_anchor_that_is_held_up_does_not_overrule_a_later_one_to_keep_it() {
    let mut cluster = Cluster::serving(3, 7);
    let [leader, leaver, asker] = cluster.roles();
    cluster.hold(asker);
    for (anchor, action) in [(asker, Action::RemoveOnce(leaver)), (leader, Action::Keep(leaver))] {
        cluster.tell(anchor, action);
        cluster.run(ms(100));
    }
    cluster.heal();
    cluster.always(ms(3_000), |cluster| cluster.members(leader)[0] == [0, 1, 2]);
}

#[test]
fn a_lone_anchor_restarts_without_a_newcomer_that_it_never_reached_and_can_remove_it() {
    let mut cluster = about_to_grow(1, 6);
    add_unreachable(&mut cluster, 1, 0);
    cluster.cut_power(1);
    cluster.recovers_on(&[0]);

    cluster.restart_after(0, |_| {});
    cluster.recovers_on(&[0]);
    assert_eq!(cluster.members(0), [vec![0], vec![1]]);
    cluster.tell(0, Action::Remove(1));
    cluster.until(|cluster| cluster.members(0) == [vec![0], vec![]]);
    return_under_a_new_id(&mut cluster, 1);
    cluster.until(|cluster| cluster.members(0)[0] == [0, 2]);
}

#[test]
fn two_voters_that_lose_their_disks_do_not_serve_from_the_log_of_a_third_that_was_behind() {
    let mut cluster = Cluster::serving(3, 14);
    cluster.record_memberships();
    cluster.run(ms(100));
    cluster.isolate(0);
    cluster.run(ms(2_000));
    (1..3).for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
    cluster.heal();
    cluster.always(ms(5_000), |cluster| cluster.anchors().all(|it| !cluster.status(it).serving));
}

#[test]
fn a_voter_that_has_copied_only_part_of_the_log_does_not_serve_when_a_second_disk_is_lost() {
    for restarts in [false, true] {
        let mut cluster = Cluster::new(3, 19);
        (0..3).for_each(|anchor| cluster.configure(anchor, |it| it.compact_every = ms(600_000)));
        cluster.recovers();
        let [leader, behind, copying] = cluster.roles();
        cluster.cut(leader, behind);
        cluster.set_bulk(50_000);
        cluster.run(ms(2_000));
        cluster.set_idle(true);
        cluster.restart_after(copying, MemoryDisk::wipe);
        cluster.until(|cluster| !cluster.stored(copying).notes.is_empty());
        cluster.restart_after(leader, MemoryDisk::wipe);
        if restarts {
            cluster.restart_after(copying, |_| {});
        }
        cluster.heal();
        cluster.always(ms(5_000), |it| it.anchors().all(|anchor| !it.status(anchor).serving));
        assert_eq!(cluster.awaited(leader), Some(Awaited::Consent));

        let plan = plan(&mut cluster).unwrap();
        let kept = cluster.stored(plan.source.0 as usize).notes.len();
        assert!(cluster.acknowledged_since(ms(0)).iter().any(|ack| ack.place >= kept));
        cluster.accept_loss(kept);
        carry_out(&mut cluster, plan);
        cluster.set_bulk(0);
        cluster.set_idle(false);
        cluster.recovers();
        cluster.take_restarts();
    }
}

#[test]
fn a_second_disk_may_be_lost_as_soon_as_the_anchor_that_lost_the_first_serves() {
    for delay in [2, 30, 100] {
        let mut cluster = Cluster::serving(3, delay);
        let [_, first, second] = cluster.roles();
        cluster.disk(first).set_delay(ms(delay));
        cluster.restart_after(first, MemoryDisk::wipe);
        cluster.until(|cluster| cluster.status(first).serving);
        cluster.restart_after(first, |_| {});
        cluster.restart_after(second, MemoryDisk::wipe);
        cluster.recovers();
    }
}

/// At some of these moments `behind` dies with a log in which two vote and the third is about to. The
/// other two then commit that promotion without it.
#[test]
fn erased_anchors_do_not_serve_from_a_disk_on_which_one_of_them_was_only_about_to_vote() {
    for moment in (0..400).step_by(40) {
        let mut cluster = Cluster::serving(3, 15);
        let [leader, behind, returning] = cluster.roles();
        cluster.kill(returning);
        cluster.run(ms(3_000));
        cluster.start(returning);
        cluster.run(ms(moment));
        cluster.kill(behind);
        cluster.run(ms(1_000));
        if cluster.status(returning).serving {
            cluster.allow_splits();
            cluster.restart_after(leader, MemoryDisk::wipe);
            cluster.restart_after(returning, MemoryDisk::wipe);
            cluster.start(behind);
            cluster.always(ms(3_000), |it| it.anchors().all(|any| !it.status(any).serving));
        }
    }
}

/// Replaces all three, and gives anchor 0 an `old` disk and the others no record.
pub(crate) fn retire_and_restore(cluster: Cluster, old: &DiskCopy) -> Cluster {
    let cluster = retire(cluster, false, false);
    cluster.disk(0).roll_back(old);
    (0..3).for_each(|anchor| cluster.configure(anchor, |it| it.last_membership = None));
    cluster
}

/// Anchor 0 gets a disk from a time when anchor 2 had lost its vote.
fn retire_with_a_copy_of_two_voters() -> Cluster {
    let mut cluster = founded(3, 3, 17);
    cluster.kill(2);
    cluster.run(ms(3_000));
    let old = cluster.disk(0).copy();
    cluster.start(2);
    cluster.recovers_on(&[0, 1, 2]);
    retire_and_restore(cluster, &old)
}

#[test]
fn erased_retired_anchors_do_not_serve_from_a_copy_that_was_made_while_two_voted() {
    assert_no_second_cluster(retire_with_a_copy_of_two_voters());
}

/// `journal/bugs/bug-138-retired-anchors-with-no-record.md` says what this and the next cannot be
/// told from.
#[test]
#[should_panic(expected = "retired anchors formed a second cluster")]
fn two_retired_anchors_do_not_serve_from_a_copy_of_two_voters_while_the_third_stays_off() {
    let mut cluster = retire_with_a_copy_of_two_voters();
    cluster.allow_splits();
    cluster.start(0);
    cluster.restart_after(1, MemoryDisk::wipe);
    assert_the_retired_commit_nothing(cluster);
}

#[test]
#[should_panic(expected = "retired anchors formed a second cluster")]
fn voters_that_died_together_do_not_serve_while_the_recovered_learner_is_down_if_one_is_erased() {
    let mut cluster = recover_a_learner();
    cluster.kill(3);
    cluster.allow_splits();
    let start = cluster.now();
    (0..2).for_each(|anchor| cluster.start(anchor));
    cluster.restart_after(2, MemoryDisk::wipe);
    cluster.run(ms(5_000));
    let commits = cluster.acknowledged_since(start);
    assert!(commits.iter().all(|it| it.by >= 3), "retired anchors formed a second cluster");
}

#[test]
fn one_lost_disk_needs_no_operator_whoever_restarts_while_it_is_filled() {
    for_seeds("0..12", |seed| {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut cluster = Cluster::new(2 + seed as usize % 4, seed);
        let (trust_disk, has_snapshots) = (random.random_bool(0.3), random.random_bool(0.5));
        for anchor in cluster.anchors() {
            cluster.configure(anchor, |settings| {
                settings.trust_disk = trust_disk;
                if !has_snapshots {
                    settings.compact_every = ms(600_000);
                }
            });
        }
        cluster.recovers();
        cluster.set_bulk(20_000);
        cluster.run(ms(1_000));
        cluster.set_bulk(0);
        for _ in 0..2 {
            let emptied = random.random_range(cluster.anchors());
            cluster.disk(emptied).set_delay(ms(random.random_range(2..60)));
            cluster.restart_after(emptied, MemoryDisk::wipe);
            for _ in 0..3 {
                cluster.run(ms(random.random_range(20..500)));
                let (anyone, everyone) =
                    (random.random_range(cluster.anchors()), cluster.anchors());
                match random.random_range(0..3) {
                    0 => cluster.restart_after(emptied, |_| {}),
                    1 => cluster.restart_after(anyone, |_| {}),
                    _ => everyone.for_each(|anchor| cluster.restart_after(anchor, |_| {})),
                }
            }
            cluster.recovers();
        }
    });
}
