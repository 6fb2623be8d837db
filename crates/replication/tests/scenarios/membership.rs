//! Anchors that join and leave, and voters that are replaced.

use draftmesh_replication::{Error, MemoryDisk};
use protocol::cluster::Awaited;
use protocol::{AnchorId, ClusterId};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Action, Cluster, ms};
use crate::random_faults::for_seeds;
use crate::sockets::Firewall;

/// `founders` that serve, and switched-off anchors that know only the founders' addresses.
pub(crate) fn founded(founders: usize, newcomers: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(founders + newcomers, seed);
    for anchor in cluster.anchors() {
        cluster.configure(anchor, |settings| {
            let is_founder = |id: &AnchorId| (id.0 as usize) < founders;
            let (own, all) = (settings.id, std::mem::take(&mut settings.anchors));
            let founding = all.iter().filter(|(id, _)| is_founder(id));
            if is_founder(&own) {
                settings.anchors = founding.map(|(id, address)| (*id, address.clone())).collect();
            } else {
                settings.join = founding.map(|(_, address)| address.clone()).collect();
                settings.anchors = [(own, all[&own].clone())].into();
            }
        });
    }
    (founders..founders + newcomers).for_each(|anchor| cluster.cut_power(anchor));
    cluster.recovers_on(&Vec::from_iter(0..founders));
    cluster
}

/// A lone anchor that serves and has been told its cluster, so that it takes newcomers.
pub(crate) fn about_to_grow(newcomers: usize, seed: u64) -> Cluster {
    let mut cluster = founded(1, newcomers, seed);
    cluster.configure(0, |settings| settings.cluster = Some(ClusterId(0)));
    cluster.restart_after(0, |_| {});
    cluster.recovers_on(&[0]);
    cluster
}

#[test]
fn a_fourth_anchor_learns_and_with_a_fifth_both_vote() {
    let mut cluster = founded(3, 2, 1);
    cluster.run(ms(5_000));
    let term = cluster.status(0).term;
    cluster.start(3);
    cluster.recovers_on(&[0, 1, 2, 3]);
    cluster.always(ms(1_000), |cluster| cluster.members(3) == [vec![0, 1, 2], vec![3]]);
    cluster.start(4);
    cluster.until(|cluster| cluster.members(4)[0] == [0, 1, 2, 3, 4]);
    cluster.recovers();
    assert_eq!(cluster.status(0).term, term);
    cluster.cut_power(0);
    cluster.cut_power(1);
    cluster.recovers_on(&[2, 3, 4]);
}

#[test]
fn a_newcomer_that_has_no_log_yet_waits_for_the_leader_and_advises_no_recovery() {
    let mut cluster = founded(3, 1, 1);
    cluster.start(3);
    cluster.run(ms(1));
    cluster.set_firewall(3, Firewall::InboundPort);
    cluster.until(|cluster| cluster.members(0)[1] == [3]);
    cluster.run(ms(3_000));
    assert_eq!(cluster.awaited(3), Some(Awaited::CatchUp));
    cluster.set_firewall(3, Firewall::Open);
    cluster.recovers();
}

#[test]
fn a_leader_that_is_removed_hands_over_its_vote_and_cannot_come_back_on_its_old_disk() {
    let mut cluster = founded(3, 1, 2);
    cluster.start(3);
    cluster.recovers();
    let [leader] = cluster.roles();
    let rest = Vec::from_iter(cluster.others(leader));
    cluster.tell(3, Action::Remove(leader));
    cluster.until(|cluster| cluster.failure(leader) == Some(Error::Removed));
    cluster.until(|cluster| cluster.members(3) == [rest.clone(), vec![]]);
    for harm in [|_: &MemoryDisk| {}, MemoryDisk::wipe] {
        cluster.restart_after(leader, harm);
        cluster.until(|cluster| cluster.failure(leader) == Some(Error::Removed));
        cluster.recovers_on(&rest);
    }
}

#[test]
fn a_voter_lost_for_good_is_replaced_and_no_restart_waits_for_it() {
    let mut cluster = Cluster::new(4, 3);
    for anchor in cluster.anchors() {
        cluster.configure(anchor, |settings| settings.replace_after = ms(3_000));
    }
    cluster.recovers();
    cluster.cut_power(0);
    cluster.always(ms(2_500), |cluster| cluster.members(3)[0] == [0, 1, 2]);
    cluster.until(|cluster| cluster.members(3) == [vec![1, 2, 3], vec![0]]);
    for anchor in 1..4 {
        cluster.restart_after(anchor, MemoryDisk::wipe);
        cluster.recovers_on(&[1, 2, 3]);
    }
    cluster.start(0);
    cluster.recovers();
}

#[test]
fn a_dead_voter_can_be_removed_before_its_replacement_has_come() {
    let mut cluster = founded(3, 1, 4);
    cluster.cut_power(0);
    cluster.tell(1, Action::Remove(0));
    cluster.until(|cluster| cluster.members(2) == [vec![1, 2], vec![]]);
    cluster.tell(1, Action::Remove(2));
    cluster.always(ms(1_000), |cluster| cluster.members(2)[0] == [1, 2]);
    cluster.start(3);
    cluster.until(|cluster| cluster.members(3)[0] == [1, 2, 3]);
    cluster.cut_power(1);
    cluster.recovers_on(&[2, 3]);
}

#[test]
fn a_promoted_learner_that_loses_its_disk_makes_no_quorum_with_one_that_missed_the_promotion() {
    let mut cluster = founded(3, 1, 5);
    cluster.start(3);
    cluster.recovers();
    let before_promotion = cluster.disk(3).copy();
    cluster.tell(1, Action::Remove(0));
    cluster.until(|cluster| cluster.failure(0) == Some(Error::Removed));
    cluster.isolate(1);
    cluster.commits_through(&[2, 3]);
    cluster.cut_power(2);
    cluster.restart_after(3, |disk| disk.roll_back(&before_promotion));
    cluster.heal();
    let harmed = cluster.now();
    cluster.run(ms(4_000));
    assert_eq!(cluster.acknowledged_since(harmed), []);
    cluster.start(2);
    cluster.recovers_on(&[1, 2, 3]);
}

#[test]
fn a_newcomer_is_told_if_its_id_is_taken_or_the_cluster_is_a_lone_anchor() {
    let mut cluster = founded(3, 1, 6);
    cluster.configure(3, |settings| {
        settings.id = AnchorId(1);
        settings.anchors = [(settings.id, "anchor-3:1".into())].into();
    });
    cluster.start(3);
    cluster.until(|cluster| cluster.failure(3) == Some(Error::Taken("anchor-1:1".into())));
    drop(cluster);

    let mut cluster = founded(1, 1, 7);
    cluster.start(1);
    cluster.until(|cluster| cluster.failure(1) == Some(Error::Closed));
}

#[test]
fn a_lone_anchor_grows_to_three_and_never_serves_alone_again_from_an_old_or_empty_disk() {
    for is_wiped in [false, true] {
        let mut cluster = about_to_grow(2, 9);
        let old = cluster.disk(0).copy();
        (1..3).for_each(|anchor| cluster.start(anchor));
        cluster.until(|cluster| cluster.members(0) == [vec![0, 1, 2], vec![]]);
        cluster.recovers();

        cluster.isolate(0);
        cluster.configure(0, |settings| settings.join = vec!["anchor-1:1".into()]);
        cluster.restart_after(0, |disk| if is_wiped { disk.wipe() } else { disk.roll_back(&old) });
        cluster.always(ms(3_000), |cluster| !cluster.status(0).serving);
        cluster.heal();
        cluster.recovers();
    }
}

#[test]
fn an_anchor_that_is_removed_can_join_again_under_its_id_at_a_new_address() {
    let mut cluster = founded(3, 1, 8);
    cluster.tell(0, Action::Remove(2));
    cluster.until(|cluster| cluster.failure(2) == Some(Error::Removed));
    cluster.until(|cluster| cluster.members(0) == [vec![0, 1], vec![]]);
    cluster.configure(3, |settings| {
        settings.id = AnchorId(2);
        settings.anchors = [(settings.id, "anchor-3:1".into())].into();
    });
    cluster.start(3);
    cluster.recovers_on(&[0, 1, 3]);
    cluster.restart_after(0, MemoryDisk::wipe);
    cluster.recovers_on(&[0, 1, 3]);
}

/// Has three newcomers join three founders, and removes `leavers`.
pub(crate) fn replace_founders(leavers: &[usize], seed: u64) -> Cluster {
    let mut cluster = founded(3, 3, seed);
    (3..6).for_each(|anchor| cluster.start(anchor));
    cluster.recovers();
    for &leaver in leavers {
        cluster.tell(5, Action::Remove(leaver));
        cluster.until(|cluster| cluster.failure(leaver) == Some(Error::Removed));
    }
    cluster.until(|cluster| cluster.members(5).concat().len() == 6 - leavers.len());
    cluster
}

#[test]
fn the_last_founder_comes_back_on_a_new_disk_though_it_knows_only_removed_anchors() {
    let mut cluster = replace_founders(&[0, 1], 9);
    cluster.restart_after(2, MemoryDisk::wipe);
    cluster.recovers_on(&[2, 3, 4, 5]);
    (0..3).for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
    cluster.recovers_on(&[2, 3, 4, 5]);
}

/// Three times over, one anchor joins and another leaves, amid faults and one bad disk.
fn scenario(seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let founders = 3 + seed as usize % 3;
    let mut cluster = founded(founders, 3, seed);
    let copies = Vec::from_iter(cluster.anchors().map(|anchor| cluster.disk(anchor).copy()));
    let mut present = Vec::from_iter(0..founders);
    for newcomer in founders..founders + 3 {
        let leaver = present.remove(random.random_range(0..present.len()));
        let addresses = Vec::from_iter(present.iter().map(|anchor| format!("anchor-{anchor}:1")));
        present.push(newcomer);
        for &anchor in &present {
            cluster.configure(anchor, |settings| settings.join.clone_from(&addresses));
            cluster
                .configure(anchor, |settings| settings.join.push(format!("anchor-{newcomer}:1")));
        }
        let unlucky = *present.choose(&mut random).unwrap();
        cluster.start(newcomer);
        for _ in 0..8 {
            let anchor = *present.choose(&mut random).unwrap();
            cluster.tell(anchor, Action::Remove(leaver));
            cluster.run(ms(1 << random.random_range(5..10)));
            let anyone = if random.random_bool(0.3) { leaver } else { anchor };
            match random.random_range(0..9) {
                0 => cluster.restart_after(unlucky, MemoryDisk::wipe),
                1 => cluster.restart_after(unlucky, |disk| disk.roll_back(&copies[unlucky])),
                2 | 3 => cluster.restart_after(anyone, |_| {}),
                4 => cluster.mute(anyone),
                5 => cluster.hold(anyone),
                6 => cluster.tell(anyone, Action::TransferLeadership),
                _ => cluster.heal(),
            }
        }
        cluster.heal();
        cluster.recovers_on(&present);
        cluster.tell(newcomer, Action::Remove(leaver));
        cluster.until(|cluster| cluster.failure(leaver) == Some(Error::Removed));
        cluster.until(|cluster| {
            let [voters, learners] = cluster.members(newcomer);
            voters.len() % 2 == 1 && voters.len() + learners.len() == founders
        });
        cluster.recovers_on(&present);
    }
}

#[test]
fn nothing_acknowledged_is_lost_while_the_members_change_amid_faults() {
    for_seeds("0..12", scenario);
}

/// The leaving voter must not be sent its own demotion before that is committed. It would then have
/// the longest log and no right to campaign, and every other candidate would be refused.
#[test]
fn a_leader_can_lose_its_disk_while_a_removal_has_reached_no_other_voter() {
    for seed in 0..8 {
        let mut cluster = Cluster::serving(3, seed);
        cluster.run(ms(500 + 13 * seed));
        let [leader, leaver, other] = cluster.roles();
        // The slow link lets the cut come after the demotion is logged, and before it arrives.
        cluster.set_round_trip(other, ms(60));
        cluster.tell(leader, Action::Remove(leaver));
        cluster.until(|cluster| cluster.members(leader)[1] == [leaver]);
        cluster.cut(leader, other);
        cluster.always(ms(100), |cluster| cluster.members(other)[0].len() == 3);
        cluster.restart_after(leader, MemoryDisk::wipe);
        cluster.heal();
        cluster.recovers_on(&[leader, other]);
    }
}

#[test]
fn a_voter_that_is_removed_keeps_its_vote_until_a_slow_newcomer_can_take_it() {
    let mut cluster = founded(3, 1, 11);
    cluster.run(ms(11_000));
    let [leader] = cluster.roles();
    let leaver = (leader + 1) % 3;
    cluster.disk(3).set_delay(ms(300));
    cluster.start(3);
    cluster.until(|cluster| cluster.members(leader)[1] == [3]);
    cluster.tell(leader, Action::Remove(leaver));
    cluster.until(|cluster| {
        assert!(cluster.members(leader)[0].len() >= 3, "only two anchors vote");
        cluster.failure(leaver) == Some(Error::Removed)
    });
}
