//! What a read costs, and whose word it needs. Every scenario checks that no read is stale.

use crate::cluster::{Cluster, ms};

#[test]
fn a_follower_reads_in_one_round_trip_only_if_it_and_the_leader_are_a_quorum() {
    for (size, round_trips) in [(3, 1), (5, 2)] {
        let mut cluster = Cluster::serving(size, 0);
        cluster.until(|it| it.members(0)[0].len() == size);
        cluster.set_latency(ms(20));
        cluster.run(ms(1_000));
        let [leader, follower] = cluster.roles();
        assert_eq!(cluster.time_read(leader).as_millis() / 40, 1);
        assert_eq!(cluster.time_read(follower).as_millis() / 40, round_trips);
    }
}

#[test]
fn a_learners_ballot_does_not_confirm_the_leader() {
    let mut cluster = Cluster::serving(4, 0);
    cluster.set_latency(ms(20));
    cluster.run(ms(1_000));
    let [_, learners] = cluster.members(0);
    assert_eq!(cluster.time_read(learners[0]).as_millis() / 40, 2);
}

#[test]
fn no_read_is_stale_while_a_leader_is_replaced_behind_its_back() {
    for seed in 0..8 {
        let mut cluster = Cluster::serving(if seed < 4 { 3 } else { 5 }, seed);
        let [leader, loyal] = cluster.roles();
        let others = Vec::from_iter(cluster.others(leader).filter(|&it| it != loyal));
        for &other in &others {
            cluster.cut(leader, other);
            cluster.cut(other, leader);
        }
        if others.len() == 1 {
            cluster.hold(leader);
        } else {
            others.iter().for_each(|&other| cluster.cut(other, loyal));
        }
        cluster.commits_through(&others);
        cluster.heal();
        cluster.recovers();
    }
}
