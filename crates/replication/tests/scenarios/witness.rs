//! Three anchors and a witness, of which any three serve with no operator.

use std::time::Duration;

use draftmesh_replication::{Error, MemoryDisk, operator};
use model::Fingerprint;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Action, Cluster, ms};
use crate::random_faults::{for_seeds, pile_up_faults};

const ANCHORS: [usize; 3] = [0, 1, 2];
const WITNESS: usize = 3;
/// Half of what the manual promises, which leaves the rest for an anchor to start.
const LONGEST_WAIT: Duration = ms(5_000);

fn with_witness(size: usize, seed: u64) -> Cluster {
    let cluster = Cluster::new(size, seed);
    cluster.configure(WITNESS, |settings| settings.model = None);
    cluster
}

fn serving(seed: u64) -> Cluster {
    let mut cluster = with_witness(4, seed);
    cluster.recovers();
    cluster
}

#[track_caller]
fn assert_serves_without(cluster: &mut Cluster, missing: usize) {
    let (start, others) = (cluster.now(), Vec::from_iter(cluster.others(missing)));
    cluster.recovers_on(&others);
    assert!(cluster.now() - start < LONGEST_WAIT, "it took {:?}", cluster.now() - start);
}

fn none_serves(cluster: &Cluster) -> bool {
    cluster.anchors().all(|anchor| !cluster.status(anchor).serving)
}

/// Runs a scenario for each ordered pair of two machines.
fn for_each_pair(scenario: impl Fn(&mut Cluster, usize, usize)) {
    for (first, second) in (0..16).map(|pair| (pair / 4, pair % 4)).filter(|(a, b)| a != b) {
        scenario(&mut serving((4 * first + second) as u64), first, second);
    }
}

fn force_recovery(cluster: &mut Cluster) {
    cluster.operate(async |links, addresses| {
        let plan = operator::plan_recovery(links, addresses).await.unwrap();
        operator::recover(links, addresses, &plan, ms(10_000)).await.unwrap();
    });
}

#[test]
fn any_three_return_from_a_power_cut_and_lose_nothing_although_one_has_an_old_or_empty_disk() {
    for_each_pair(|cluster, missing, harmed| {
        let copy = cluster.disk(harmed).copy();
        // Of the three that return, only one still has the last commits.
        let behind = cluster.others(missing).find(|it| *it != harmed).unwrap();
        cluster.isolate(behind);
        cluster.run(ms(500));
        cluster.commits_through(&[harmed, missing]);
        cluster.anchors().for_each(|anchor| cluster.cut_power(anchor));
        cluster.heal();
        match (missing + harmed) % 2 {
            0 => cluster.disk(harmed).wipe(),
            _ => cluster.disk(harmed).roll_back(&copy),
        }
        cluster.others(missing).for_each(|anchor| cluster.start(anchor));
        assert_serves_without(cluster, missing);
        cluster.start(missing);
        cluster.recovers();
    });
}

#[test]
fn one_that_was_cut_off_for_long_stands_in_for_another_that_dies() {
    for_each_pair(|cluster, absent, dead| {
        cluster.isolate(absent);
        cluster.run(ms(14_000));
        cluster.kill(dead);
        cluster.heal();
        assert_serves_without(cluster, dead);
    });
}

#[test]
fn one_can_restart_at_any_time_after_another_has_died() {
    for_each_pair(|cluster, dead, restarted| {
        cluster.kill(dead);
        cluster.run(ms([0, 300, 1_100, 3_000][restarted]));
        cluster.restart_after(restarted, |_| {});
        assert_serves_without(cluster, dead);
    });
}

#[test]
fn one_can_crash_and_restart_while_another_is_hung() {
    for_each_pair(|cluster, hung, restarted| {
        cluster.hold(hung);
        cluster.run(ms(15_000));
        cluster.restart_after(restarted, |_| {});
        assert_serves_without(cluster, hung);
    });
}

#[test]
fn with_trusted_disks_one_can_be_emptied_long_after_another_has_died() {
    let mut cluster = with_witness(4, 1);
    cluster.anchors().for_each(|anchor| cluster.configure(anchor, |it| it.trust_disk = true));
    cluster.recovers();
    cluster.kill(0);
    cluster.run(ms(15_000));
    cluster.restart_after(1, MemoryDisk::wipe);
    assert_serves_without(&mut cluster, 0);
}

#[test]
fn two_that_lose_their_disks_together_need_both_others_and_no_operator() {
    for_each_pair(|cluster, first, second| {
        let late = cluster.others(first).find(|it| *it != second).unwrap();
        cluster.cut_power(late);
        [first, second].into_iter().for_each(|it| cluster.restart_after(it, MemoryDisk::wipe));
        cluster.until(none_serves);
        cluster.always(LONGEST_WAIT, none_serves);
        cluster.start(late);
        cluster.recovers();
    });
}

#[test]
fn one_can_die_just_after_another_has_returned() {
    for_each_pair(|cluster, returning, dead| {
        cluster.kill(returning);
        cluster.run(ms(3_000));
        cluster.start(returning);
        cluster.run(ms([0, 30, 80, 200][dead]));
        cluster.kill(dead);
        assert_serves_without(cluster, dead);
    });
}

#[test]
fn a_crash_of_the_leader_is_repaired_within_half_a_second_even_if_only_the_witness_can_win() {
    for seed in 0..12 {
        let mut cluster = serving(seed);
        let [leader] = cluster.roles();
        let followers = Vec::from_iter(ANCHORS.into_iter().filter(|it| *it != leader));
        if seed % 2 == 0 {
            followers.iter().for_each(|follower| cluster.cut(leader, *follower));
            cluster.run(ms(45));
        }
        cluster.kill(leader);
        cluster.heal();
        let took = cluster.commits_through(&followers);
        assert!(took < ms(500), "seed {seed} took {took:?}");
        assert!(followers.contains(&cluster.roles::<1>()[0]));
    }
}

#[test]
fn a_slow_witness_delays_no_commit_while_the_anchors_are_up() {
    let mut cluster = serving(2);
    cluster.disk(WITNESS).set_delay(ms(500));
    let start = cluster.now();
    cluster.run(ms(5_000));
    let waits =
        Vec::from_iter(cluster.acknowledged_since(start).iter().map(|it| it.answered - it.asked));
    assert!(
        waits.len() > 900 && waits.iter().all(|wait| *wait < ms(30)),
        "{:?}",
        waits.iter().max()
    );
}

#[test]
fn a_dead_anchor_loses_its_vote_if_commits_would_otherwise_crawl_at_the_pace_of_the_witness() {
    for sync_ms in [1_000, 1_700, 2_500] {
        let mut cluster = serving(sync_ms);
        let [leader] = cluster.roles();
        let [dead, other] = [1, 2].map(|place| (leader + place) % 3);
        cluster.disk(WITNESS).set_delay(ms(sync_ms));
        cluster.kill(dead);
        cluster.run(ms(15_000));
        cluster.until(|it| it.members(leader)[1] == [dead]);
        cluster.recovers_on(&[leader, other]);
        cluster.always(ms(4_000), |it| it.status(other).serving);
        assert!(cluster.commits_through(&[leader, other]) < ms(100));
        cluster.disk(WITNESS).set_delay(ms(2));
        cluster.start(dead);
        cluster.until(|it| it.members(leader)[0].len() == 4);
    }
}

/// Loses a follower and then the leader, each by a crash and by a silence.
fn lose_an_anchor_beside_a_slow_witness(sync_ms: u64) {
    for (place, is_silent) in [(1, false), (1, true), (0, false), (0, true)] {
        let mut cluster = serving(sync_ms);
        let lost = (cluster.roles::<1>()[0] + place) % 3;
        cluster.disk(WITNESS).set_delay(ms(sync_ms));
        cluster.run(ms(3_000));
        if is_silent {
            cluster.isolate(lost);
        }
        cluster.kill(lost);
        let start = cluster.now();
        let took = cluster.until(|it| {
            it.acknowledged_since(start).iter().any(|ack| ack.answered < ack.asked + ms(100))
        });
        assert!(took < ms(10_000), "commits crawled for {took:?}");
    }
}

#[test]
fn commits_are_prompt_within_10_s_of_the_loss_of_an_anchor_beside_a_slow_witness() {
    [1_000, 1_700].into_iter().for_each(lose_an_anchor_beside_a_slow_witness);
}

#[test]
#[should_panic(expected = "commits crawled")]
fn commits_are_prompt_within_10_s_although_the_witnesss_syncs_take_over_2_s() {
    lose_an_anchor_beside_a_slow_witness(2_500);
}

/// Anchor 2 is down for 20 s while the witness's syncs take `sync`, and then all lose power. All but
/// anchor 1 return, with fast disks, and are given twice the time that the manual promises.
fn return_from_a_power_cut_after_a_crash(sync: Duration) -> Cluster {
    let mut cluster = serving(9);
    cluster.disk(WITNESS).set_delay(sync);
    cluster.kill(2);
    cluster.run(ms(20_000));
    cluster.commits_through(&[0, 1]);
    cluster.anchors().for_each(|anchor| cluster.cut_power(anchor));
    cluster.disk(WITNESS).set_delay(ms(2));
    cluster.others(1).for_each(|anchor| cluster.start(anchor));
    cluster.run(ms(20_000));
    cluster
}

/// See `journal/bugs/bug-1109-power-cut-after-a-slow-witness.md`.
#[test]
#[should_panic(expected = "three machines of four serve nothing")]
fn three_of_four_return_from_a_power_cut_although_one_was_down_beside_a_slow_witness() {
    let mut cluster = return_from_a_power_cut_after_a_crash(ms(1_000));
    assert!(!none_serves(&cluster), "three machines of four serve nothing");
    assert_serves_without(&mut cluster, 1);
}

/// The copy has all that the witness has stored, so none of the three that return can tell that it is old.
#[test]
fn three_of_four_wait_for_a_commit_that_only_the_fourth_still_has_after_a_slow_witness() {
    let mut cluster = serving(9);
    cluster.disk(WITNESS).set_delay(ms(1_000));
    cluster.kill(2);
    cluster.run(ms(20_000));
    let copy = cluster.disk(0).copy();
    cluster.commits_through(&[0, 1]);
    cluster.anchors().for_each(|anchor| cluster.cut_power(anchor));
    cluster.disk(0).roll_back(&copy);
    let [old, latest, witnessed] = [0, 1, WITNESS].map(|it| cluster.stored(it).notes.len());
    assert!(witnessed <= old && old < latest);
    cluster.disk(WITNESS).set_delay(ms(2));
    cluster.others(1).for_each(|anchor| cluster.start(anchor));
    cluster.always(ms(20_000), none_serves);
    cluster.start(1);
    cluster.recovers();
}

#[test]
fn three_of_four_return_from_a_power_cut_although_one_was_down_beside_a_fast_witness() {
    assert_serves_without(&mut return_from_a_power_cut_after_a_crash(ms(2)), 1);
}

#[test]
fn all_four_return_from_a_power_cut_and_lose_nothing_although_one_was_down_beside_a_slow_witness() {
    let mut cluster = return_from_a_power_cut_after_a_crash(ms(1_000));
    cluster.start(1);
    cluster.recovers();
    cluster.until(|it| it.members(0)[0].len() == 4);
}

#[test]
fn a_dead_anchor_keeps_its_vote_through_one_stall_of_the_witnesss_disk() {
    let mut cluster = serving(8);
    let [leader] = cluster.roles();
    cluster.kill((leader + 1) % 3);
    cluster.run(ms(12_000));
    for stall_ms in [1_000, 2_500, 4_000] {
        cluster.disk(WITNESS).set_delay(ms(stall_ms));
        cluster.run(ms(100));
        cluster.disk(WITNESS).set_delay(ms(2));
        cluster.always(ms(stall_ms + 7_000), |it| it.members(leader)[0].len() == 4);
    }
}

#[test]
fn a_witness_whose_disk_hangs_beside_a_dead_anchor_can_still_be_restarted() {
    let mut cluster = serving(7);
    let dead = (cluster.roles::<1>()[0] + 1) % 3;
    cluster.kill(dead);
    cluster.disk(WITNESS).set_delay(ms(60_000));
    cluster.run(ms(20_000));
    cluster.restart_after(WITNESS, |disk| disk.set_delay(ms(2)));
    assert_serves_without(&mut cluster, dead);
}

#[test]
fn a_witness_joins_a_running_cluster_and_its_removal_lets_votes_move_again() {
    let mut cluster = with_witness(4, 3);
    for anchor in cluster.anchors() {
        cluster.configure(anchor, |settings| {
            settings.join = Vec::from_iter((anchor == WITNESS).then(|| "anchor-0:1".into()));
            settings.anchors.retain(|id, _| (id.0 as usize == WITNESS) == (anchor == WITNESS));
        });
    }
    cluster.kill(WITNESS);
    cluster.recovers_on(&ANCHORS);
    cluster.start(WITNESS);
    cluster.until(|cluster| cluster.status(WITNESS).serving);
    cluster.anchors().for_each(|anchor| cluster.cut_power(anchor));
    cluster.others(0).for_each(|anchor| cluster.start(anchor));
    assert_serves_without(&mut cluster, 0);

    cluster.start(0);
    cluster.recovers();
    cluster.tell(0, Action::Remove(WITNESS));
    cluster.until(|cluster| cluster.failure(WITNESS) == Some(Error::Removed));
    cluster.kill(2);
    cluster.until(|cluster| cluster.members(0) == [vec![0, 1], vec![2]]);
    cluster.recovers_on(&[0, 1]);
}

#[test]
fn a_learner_takes_the_vote_of_a_dead_voter_and_any_three_of_the_new_four_serve() {
    let mut cluster = with_witness(5, 4);
    cluster.recovers();
    cluster.kill(0);
    cluster.until(|cluster| cluster.members(1)[0] == [1, 2, 3, 4]);
    cluster.run(ms(300));
    cluster.kill(1);
    cluster.restart_after(2, MemoryDisk::wipe);
    cluster.recovers_on(&[2, 3, 4]);
}

#[test]
fn a_witness_gives_no_quorum_to_an_anchor_with_another_model() {
    for size in [3, 4] {
        let mut cluster = Cluster::new(size, 5);
        cluster.configure(size - 1, |settings| settings.model = None);
        cluster.recovers();
        cluster.configure(0, |settings| settings.model = Some(Fingerprint([1; 16])));
        cluster.restart_after(0, |_| {});
        let start = cluster.now();
        cluster.until(|cluster| cluster.failure(0) == Some(Error::OtherModel));
        assert!(cluster.acknowledged_since(start).iter().all(|ack| ack.by != 0));
    }
}

#[test]
fn a_recovery_can_resume_from_the_log_of_the_witness_alone() {
    for emptied in [&ANCHORS[..], &[]] {
        let mut cluster = serving(6);
        cluster.set_idle(true);
        cluster.run(ms(100));
        cluster.anchors().for_each(|anchor| cluster.kill(anchor));
        cluster.start(WITNESS);
        emptied.iter().for_each(|anchor| cluster.restart_after(*anchor, MemoryDisk::wipe));
        cluster.always(LONGEST_WAIT, none_serves);
        force_recovery(&mut cluster);
        cluster.set_idle(false);
        ANCHORS.iter().filter(|it| !emptied.contains(it)).for_each(|it| cluster.start(*it));
        cluster.recovers();
        assert_eq!(cluster.members(0)[0], [0, 1, 2, 3]);
    }
}

#[test]
fn nothing_acknowledged_is_lost_amid_random_faults() {
    for_seeds("0..20", |seed| pile_up_faults(with_witness(4, seed), seed));
}

/// With five or six machines, votes move as well. The machine that stays down changes in each round.
#[test]
fn all_but_one_machine_serve_after_random_faults() {
    for_seeds("0..12", |seed| {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut cluster = with_witness(4 + seed as usize % 3, seed);
        cluster.recovers();
        for _ in 0..4 {
            cluster.run(ms(1_000));
            let missing = random.random_range(cluster.anchors());
            let others = Vec::from_iter(cluster.others(missing));
            let unlucky = others[random.random_range(0..others.len())];
            let copy = cluster.disk(unlucky).copy();
            let death = random.random_range(0..6);
            for step in 0..6 {
                let anchor = others[random.random_range(0..others.len())];
                match random.random_range(0..7) {
                    _ if step == death => cluster.cut_power(missing),
                    0 => cluster.restart_after(unlucky, MemoryDisk::wipe),
                    1 => cluster.restart_after(unlucky, |disk| disk.roll_back(&copy)),
                    2 => cluster.restart_after(anchor, |_| {}),
                    3 => others.iter().for_each(|anchor| cluster.restart_after(*anchor, |_| {})),
                    4 => cluster.mute(anchor),
                    5 => cluster.deafen(anchor),
                    _ => cluster.heal(),
                }
                cluster.run(ms(1 << random.random_range(2..12)));
            }
            cluster.heal();
            cluster.recovers_on(&others);
            cluster.start(missing);
            cluster.recovers();
        }
    });
}
