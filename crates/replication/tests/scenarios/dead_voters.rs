//! Restarts while an anchor is dead.

use draftmesh_replication::MemoryDisk;

use crate::cluster::{Cluster, ms};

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

/// While it is consulted and has no vote, it could set a floor that no candidate can reach.
#[test]
fn a_loss_of_all_power_at_any_moment_of_a_voters_return_needs_no_operator() {
    for moment in (0..400).step_by(40) {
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
        cluster.run(ms(50));
        cluster.anchors().for_each(|it| cluster.restart_after(it, |disk| disk.set_delay(ms(2))));
        cluster.recovers();
    }
}
