//! A voter whose disk hangs still answers heartbeats, but can commit nothing.

use draftmesh_replication::MemoryDisk;

use crate::cluster::{Cluster, ms};

/// The disk of one of three voters hangs, and `hung_for` ms later another voter is down for `down_for` ms.
/// Both are given by their roles, of which 0 is the leader.
fn restart_beside_a_hung_disk(
    roles: [usize; 2],
    [hung_for, down_for]: [u64; 2],
    is_idle: bool,
    harm: fn(&MemoryDisk),
) {
    println!("roles {roles:?}, hung for {hung_for}, down for {down_for}, idle: {is_idle}");
    let mut cluster = Cluster::serving(3, hung_for + down_for);
    let [hung, restarted] = roles.map(|role| cluster.roles::<3>()[role]);
    cluster.set_idle(is_idle);
    cluster.run(ms(1_000));
    cluster.disk(hung).set_delay(ms(3_600_000));
    cluster.run(ms(hung_for));
    cluster.kill(restarted);
    harm(&cluster.disk(restarted));
    cluster.run(ms(down_for));
    cluster.start(restarted);
    cluster.set_idle(false);
    cluster.recovers_on(&Vec::from_iter(cluster.others(hung)));
}

const ROLES: [[usize; 2]; 3] = [[1, 2], [0, 1], [1, 0]];

#[test]
fn two_of_three_serve_after_one_has_restarted_beside_the_hung_disk_of_the_third() {
    for roles in ROLES {
        for times in [[0, 3_000], [3_000, 3_000], [500, 14_000]] {
            restart_beside_a_hung_disk(roles, times, false, |_| {});
        }
    }
}

/// The hung disk has every entry, so only a new one can show that it hangs.
#[test]
fn a_restart_beside_a_hung_disk_does_not_stop_an_idle_cluster() {
    for roles in ROLES {
        restart_beside_a_hung_disk(roles, [1_000, 3_000], true, |_| {});
    }
}

#[test]
fn a_voter_can_come_back_empty_beside_a_hung_disk() {
    for roles in ROLES {
        restart_beside_a_hung_disk(roles, [500, 3_000], false, MemoryDisk::wipe);
    }
}

/// The leader's syncs take `sync_ms`. One follower is down for 6 s, and the other's disk hangs `hang_after` ms
/// into that time.
fn restart_beside_a_hung_disk_and_a_slow_leader(sync_ms: u64, hang_after: u64) {
    println!("syncs of {sync_ms}, hung after {hang_after}");
    let mut cluster = Cluster::serving(3, sync_ms + hang_after);
    let [leader, hung, restarted] = cluster.roles();
    cluster.disk(leader).set_delay(ms(sync_ms));
    cluster.run(ms(1_000));
    cluster.kill(restarted);
    cluster.run(ms(hang_after));
    cluster.disk(hung).set_delay(ms(3_600_000));
    cluster.run(ms(6_000 - hang_after));
    cluster.start(restarted);
    cluster.disk(leader).set_delay(ms(0));
    cluster.recovers_on(&[leader, restarted]);
}

/// The hung disk is ahead of the leader's own, which says nothing about whether it still works.
#[test]
fn a_leader_with_slow_syncs_takes_no_vote_beside_a_hung_disk() {
    for sync_ms in [300, 500, 1_000, 2_000] {
        for hang_after in [0, 300, 600, 900] {
            restart_beside_a_hung_disk_and_a_slow_leader(sync_ms, hang_after);
        }
    }
}

fn restart_2_s_after_an_exit(sync_ms: u64) {
    for (seed, roles) in (0..).zip(ROLES.repeat(2)) {
        let mut cluster = Cluster::serving(3, seed);
        cluster.anchors().for_each(|anchor| cluster.disk(anchor).set_delay(ms(sync_ms)));
        cluster.run(ms(3_000));
        let [dead, restarted] = roles.map(|role| cluster.roles::<3>()[role]);
        cluster.kill(dead);
        cluster.run(ms(2_000));
        cluster.kill(restarted);
        cluster.start(restarted);
        cluster.recovers_on(&Vec::from_iter(cluster.others(dead)));
    }
}

#[test]
fn a_restart_2_s_after_an_exit_is_safe_although_syncs_are_slow() {
    [120, 150].into_iter().for_each(restart_2_s_after_an_exit);
}

#[test]
#[should_panic(expected = "stuck at")]
fn a_restart_2_s_after_an_exit_is_safe_although_syncs_take_300_ms() {
    restart_2_s_after_an_exit(300);
}
