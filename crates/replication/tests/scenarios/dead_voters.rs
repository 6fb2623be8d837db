//! When a voter loses its vote, and what the others can do while an anchor is dead.

use draftmesh_replication::MemoryDisk;

use crate::cluster::{Action, Cluster, ms};
use crate::sockets::Firewall;

#[test]
fn once_an_anchor_has_been_dead_for_15_s_the_others_can_restart_in_turn_on_any_disk() {
    for (size, role) in [(3, 0), (3, 1), (4, 0), (5, 1)] {
        let mut cluster = Cluster::serving(size, size as u64);
        let dead = cluster.roles::<2>()[role];
        let living = Vec::from_iter(cluster.others(dead));
        let old = Vec::from_iter(cluster.anchors().map(|anchor| cluster.disk(anchor).copy()));
        cluster.cut_power(dead);
        cluster.run(ms(15_000));
        for (turn, &anchor) in living.iter().cycle().take(6).enumerate() {
            cluster.restart_after(anchor, |disk| match turn / 2 {
                0 => {}
                1 => MemoryDisk::wipe(disk),
                _ => disk.roll_back(&old[anchor]),
            });
            let pause = cluster.commits_through(&living);
            println!("{size} anchors, restart {turn}: {pause:?}");
            assert!(pause < ms(2_500), "{pause:?}");
            cluster.recovers_on(&living);
        }
        cluster.start(dead);
        cluster.recovers();
        cluster.until(|cluster| cluster.members(dead)[0].len() == if size == 5 { 5 } else { 3 });
    }
}

#[test]
fn an_anchor_that_lost_its_vote_has_it_back_by_the_time_it_serves() {
    let mut cluster = Cluster::serving(3, 6);
    let [leader, dead, other] = cluster.roles();
    cluster.cut_power(dead);
    cluster.until(|cluster| cluster.members(leader)[1] == [dead]);
    cluster.run(ms(1_000));
    cluster.start(dead);
    cluster.until(|cluster| cluster.status(dead).serving);
    cluster.cut_power(leader);
    cluster.recovers_on(&[dead, other]);
}

fn lose_power_during_a_return(moment: u64, stalled_for: u64) {
    lose_power_under_load(moment, stalled_for, 0);
}

/// The disks of two voters stall at this `moment` of the third's return, and all then lose power.
/// Meanwhile each note comes with a command of `bulk` bytes.
fn lose_power_under_load(moment: u64, stalled_for: u64, bulk: usize) {
    let mut cluster = Cluster::new(3, moment);
    for anchor in cluster.anchors() {
        cluster.configure(anchor, |settings| settings.replace_after = ms(400));
    }
    cluster.recovers();
    let [leader, returning, other] = cluster.roles();
    cluster.kill(returning);
    cluster.run(ms(1_000));
    cluster.start(returning);
    cluster.run(ms(moment));
    [leader, other].into_iter().for_each(|anchor| cluster.disk(anchor).set_delay(ms(1_000)));
    cluster.set_bulk(bulk);
    cluster.run(ms(stalled_for));
    cluster.set_bulk(0);
    cluster.anchors().for_each(|it| cluster.restart_after(it, |disk| disk.set_delay(ms(2))));
    cluster.recovers();
}

/// While it is consulted and has no vote, it could set a floor that no candidate can reach.
#[test]
fn a_loss_of_all_power_at_any_moment_of_a_voters_return_needs_no_operator() {
    (0..400).step_by(40).for_each(|moment| lose_power_during_a_return(moment, 50));
}

/// The stall lasts until the promotion has been logged, behind entries that are not committed.
#[test]
fn a_returning_voter_that_alone_has_the_entries_before_its_promotion_can_be_elected() {
    (0..400).step_by(20).for_each(|moment| lose_power_during_a_return(moment, 120));
    (100..200).step_by(4).for_each(|moment| lose_power_during_a_return(moment, 50));
}

#[test]
fn a_promotion_that_is_megabytes_behind_an_uncommitted_entry_leaves_a_candidate() {
    (100..=120).step_by(10).for_each(|moment| lose_power_under_load(moment, 50, 1_000_000));
}

#[test]
fn a_leader_that_cannot_reach_a_healthy_voter_leaves_it_its_vote_and_can_then_die() {
    for (size, is_one_way) in [(3, false), (3, true), (4, false)] {
        let mut cluster = Cluster::serving(size, 7);
        let [leader] = cluster.roles();
        let (unreached, voters) = ((leader + 1) % 3, cluster.members(leader)[0].clone());
        cluster.cut(unreached, leader);
        if !is_one_way {
            cluster.cut(leader, unreached);
        }
        cluster.always(ms(14_000), |cluster| cluster.members(leader)[0] == voters);
        cluster.kill(leader);
        cluster.recovers_on(&Vec::from_iter(cluster.others(leader)));
    }
}

#[test]
fn a_dead_anchor_loses_its_vote_in_time_whatever_stalls_or_elections_come_meanwhile() {
    for changes_leader in [false, true] {
        let mut cluster = Cluster::serving(3, 8);
        let [first, second, dead] = cluster.roles();
        cluster.kill(dead);
        for _ in 0..5 {
            cluster.run(ms(1_500));
            match changes_leader {
                true => cluster.tell(cluster.roles::<1>()[0], Action::TransferLeadership),
                false => cluster.hold(second),
            }
            cluster.run(ms(500));
            cluster.heal();
            cluster.run(ms(1_000));
        }
        cluster.restart_after(second, |_| {});
        assert!(cluster.commits_through(&[first, second]) < ms(5_000));
    }
}

#[test]
fn no_vote_is_lost_when_a_long_partition_of_all_heals_for_one_anchor_a_moment_later() {
    let mut cluster = Cluster::serving(3, 9);
    cluster.anchors().for_each(|anchor| cluster.isolate(anchor));
    cluster.run(ms(12_000));
    cluster.heal();
    cluster.isolate(2);
    cluster.commits_through(&[0, 1]);
    cluster.run(ms(400));
    cluster.heal();
    cluster.always(ms(3_000), |cluster| cluster.members(0)[0] == [0, 1, 2]);
}

#[test]
fn an_anchor_that_was_stopped_for_long_serves_with_a_second_when_the_third_has_died() {
    for role in 0..2 {
        let mut cluster = Cluster::serving(3, 10);
        let stopped = cluster.roles::<2>()[role];
        cluster.set_firewall(stopped, Firewall::AllData);
        cluster.run(ms(20_000));
        let dead = cluster.others(stopped).next().unwrap();
        cluster.kill(dead);
        cluster.set_firewall(stopped, Firewall::Open);
        cluster.recovers_on(&Vec::from_iter(cluster.others(dead)));
    }
}

#[test]
fn an_anchor_that_dies_after_it_was_stopped_for_long_loses_its_vote_at_once() {
    let mut cluster = Cluster::serving(3, 11);
    let [leader, stopped] = cluster.roles();
    cluster.set_firewall(stopped, Firewall::AllData);
    cluster.always(ms(12_000), |cluster| cluster.members(leader)[1].is_empty());
    cluster.kill(stopped);
    assert!(cluster.until(|cluster| cluster.members(leader)[1] == [stopped]) < ms(3_000));
}

#[test]
fn an_anchor_can_be_restarted_in_good_order_once_another_has_been_hung_for_15_s() {
    for role in 0..2 {
        let mut cluster = Cluster::serving(3, 13);
        let [leader, follower, hung] = cluster.roles();
        let restarted = [leader, follower][role];
        cluster.set_firewall(hung, Firewall::AllData);
        cluster.run(ms(15_000));
        cluster.tell(restarted, Action::PrepareToStop);
        cluster.run(ms(40));
        assert!(cluster.commits_through(&[restarted]) < ms(3_000));
        cluster.restart_after(restarted, |_| {});
        two_serve(cluster, hung);
    }
}

/// Two anchors run and reach each other, and one is dead. They must serve within ten seconds.
fn two_serve(mut cluster: Cluster, dead: usize) {
    let living = Vec::from_iter(cluster.others(dead));
    cluster.run(ms(10_000));
    assert!(living.iter().all(|&it| cluster.status(it).serving), "two of three serve nothing");
    cluster.recovers_on(&living);
}

fn with_trust(trust_disk: bool) -> Cluster {
    let mut cluster = Cluster::new(3, 12);
    cluster.anchors().for_each(|it| cluster.configure(it, |it| it.trust_disk = trust_disk));
    cluster.recovers();
    cluster
}

fn death_after_a_long_partition(mut cluster: Cluster) {
    let [dead, away] = cluster.roles();
    cluster.isolate(away);
    cluster.run(ms(14_000));
    cluster.kill(dead);
    cluster.heal();
    two_serve(cluster, dead);
}

fn restart_soon_after_a_death(mut cluster: Cluster) {
    let [dead, restarted] = cluster.roles();
    cluster.kill(dead);
    cluster.run(ms(3_000));
    cluster.restart_after(restarted, |_| {});
    two_serve(cluster, dead);
}

fn two_return_from_a_power_cut(mut cluster: Cluster) {
    cluster.anchors().for_each(|anchor| cluster.cut_power(anchor));
    (0..2).for_each(|anchor| cluster.start(anchor));
    two_serve(cluster, 2);
}

#[test]
fn two_of_three_serve_if_one_restarts_just_after_the_third_has_died() {
    restart_soon_after_a_death(with_trust(false));
}

#[test]
fn two_seconds_after_a_process_has_ended_another_anchor_can_restart_on_any_disk() {
    for (size, dead, restarted) in [(3, 0, 1), (3, 1, 0), (3, 1, 2), (4, 0, 1), (4, 1, 0)] {
        let mut cluster = Cluster::serving(size, 15);
        let [leader] = cluster.roles();
        let [dead, restarted] = [dead, restarted].map(|role| (leader + role) % 3);
        let old = cluster.disk(restarted).copy();
        cluster.run(ms(500));
        cluster.kill(dead);
        cluster.run(ms(2_000));
        cluster.restart_after(restarted, |disk| disk.roll_back(&old));
        two_serve(cluster, dead);
    }
}

#[test]
fn a_restart_moves_no_vote_if_it_is_quick_or_if_the_others_could_restart_too() {
    for (size, trust_disk, downtime) in [(3, false, 800), (3, true, 5_000), (5, false, 5_000)] {
        let mut cluster = Cluster::new(size, 16);
        cluster.anchors().for_each(|it| cluster.configure(it, |it| it.trust_disk = trust_disk));
        cluster.recovers();
        let [leader, restarted] = cluster.roles();
        let all_vote = |cluster: &Cluster| cluster.members(leader)[1].is_empty();
        cluster.kill(restarted);
        cluster.always(ms(downtime), all_vote);
        cluster.start(restarted);
        cluster.always(ms(3_000), all_vote);
    }
}

#[test]
fn a_rolling_restart_keeps_the_service_up_however_long_each_anchor_is_down() {
    for size in [3, 4] {
        let mut cluster = Cluster::serving(size, 17);
        for (turn, downtime) in (900..1_800).step_by(50).enumerate() {
            let anchor = turn % size;
            cluster.kill(anchor);
            let pause = cluster.commits_through(&Vec::from_iter(cluster.others(anchor)));
            assert!(pause < ms(800), "{pause:?} in turn {turn}");
            cluster.run(ms(downtime) - pause);
            cluster.start(anchor);
            cluster.until(|cluster| cluster.status(anchor).serving);
        }
        cluster.recovers();
    }
}

#[test]
fn a_vote_is_not_taken_early_unless_every_other_voter_has_seen_the_process_end() {
    let mut cluster = Cluster::serving(3, 18);
    let [leader, dead, other] = cluster.roles();
    cluster.run(ms(1_000));
    cluster.cut(dead, other);
    cluster.kill(dead);
    cluster.always(ms(5_000), |cluster| cluster.members(leader)[1].is_empty());
}

/// A partition refuses new connections here, as a firewall may.
#[test]
fn an_anchor_that_was_cut_off_for_5_s_serves_with_a_second_when_the_third_has_died() {
    let mut cluster = Cluster::serving(3, 19);
    let [dead, away] = cluster.roles();
    cluster.run(ms(1_000));
    cluster.isolate(away);
    cluster.run(ms(5_000));
    cluster.kill(dead);
    cluster.heal();
    two_serve(cluster, dead);
}

#[test]
fn with_trusted_disks_any_two_of_three_serve() {
    death_after_a_long_partition(with_trust(true));
    restart_soon_after_a_death(with_trust(true));
    two_return_from_a_power_cut(with_trust(true));
}

/// `journal/bugs/bug-78-two-voters-then-a-crash.md` shows why this cannot be done safely.
#[test]
#[should_panic(expected = "two of three serve nothing")]
fn an_anchor_that_was_cut_off_for_long_serves_with_a_second_when_the_third_has_died() {
    death_after_a_long_partition(with_trust(false));
}

/// `journal/bugs/bug-89-crash-beside-a-hung-voter.md` shows why this and bug 78 cannot both be cured.
#[test]
#[should_panic(expected = "two of three serve nothing")]
fn two_of_three_serve_if_one_crashes_and_restarts_while_the_third_is_hung() {
    let mut cluster = Cluster::serving(3, 14);
    let [restarted, hung] = cluster.roles();
    cluster.set_firewall(hung, Firewall::AllData);
    cluster.run(ms(15_000));
    cluster.restart_after(restarted, |_| {});
    two_serve(cluster, hung);
}

/// See `journal/bugs/bug-90-trusted-disk-lost-beside-a-dead-voter.md`.
#[test]
#[should_panic(expected = "two of three serve nothing")]
fn with_trusted_disks_two_of_three_serve_if_one_is_emptied_long_after_the_third_has_died() {
    let mut cluster = with_trust(true);
    let [dead, emptied] = cluster.roles();
    cluster.kill(dead);
    cluster.run(ms(15_000));
    cluster.restart_after(emptied, MemoryDisk::wipe);
    two_serve(cluster, dead);
}

/// `journal/bugs/bug-79-restart-after-a-death.md` shows why this and the next cannot be done safely.
#[test]
#[should_panic(expected = "two of three serve nothing")]
fn two_of_three_serve_if_one_restarts_just_after_the_third_has_lost_power() {
    let mut cluster = with_trust(false);
    let [dead, restarted] = cluster.roles();
    // A machine that loses power closes no connection.
    cluster.isolate(dead);
    cluster.cut_power(dead);
    cluster.run(ms(3_000));
    cluster.restart_after(restarted, |_| {});
    two_serve(cluster, dead);
}

#[test]
#[should_panic(expected = "two of three serve nothing")]
fn two_of_three_serve_if_the_third_does_not_return_from_a_power_cut() {
    two_return_from_a_power_cut(with_trust(false));
}

/// See `journal/bugs/bug-146-death-while-a-vote-is-returned.md`.
#[test]
#[should_panic(expected = "two of three serve nothing")]
fn two_of_three_serve_if_one_dies_just_after_another_has_restarted() {
    let mut cluster = with_trust(false);
    let [_, restarted, dead] = cluster.roles();
    cluster.kill(restarted);
    cluster.run(ms(2_000));
    cluster.disk(restarted).set_delay(ms(100));
    cluster.start(restarted);
    cluster.until(|cluster| cluster.status(restarted).leader.is_some());
    cluster.kill(dead);
    cluster.disk(restarted).set_delay(ms(2));
    two_serve(cluster, dead);
}

#[test]
fn three_that_are_stopped_one_by_one_serve_in_whatever_order_they_are_started() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut cluster = Cluster::serving(3, 20);
        cluster.record_memberships();
        for anchor in cluster.anchors() {
            cluster.kill(anchor);
            cluster.run(ms(2_000));
        }
        for anchor in order {
            cluster.start(anchor);
            cluster.run(ms(1_500));
        }
        cluster.recovers();
    }
}
