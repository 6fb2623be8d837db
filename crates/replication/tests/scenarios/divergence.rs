//! A replica whose state differs from the others'.

use draftmesh_replication::Error;

use crate::cluster::{Cluster, ms};

#[test]
fn a_replica_whose_state_differs_is_repaired_whether_it_leads_follows_or_learns() {
    for role in 0..4 {
        let mut cluster = Cluster::serving(4, role as u64);
        let stray = cluster.roles::<4>()[role];
        cluster.corrupt_state(stray);
        assert!(cluster.until(|cluster| !cluster.status(stray).serving) < ms(2_500));
        cluster.recovers();
        assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept.is_empty()));
        assert!(
            matches!(cluster.take_restarts()[..], [(it, Error::Diverged { .. })] if it == stray)
        );
    }
}

/// Two voters: a cluster of two, or one of three whose third has been dead for a while.
fn two_voters(size: usize, compact_every_ms: u64) -> (Cluster, [usize; 2]) {
    let mut cluster = Cluster::new(size, 4);
    for anchor in cluster.anchors() {
        cluster.configure(anchor, |settings| settings.compact_every = ms(compact_every_ms));
    }
    cluster.recovers();
    let voters: [usize; 2] = cluster.roles();
    if let Some(third) = cluster.anchors().find(|anchor| !voters.contains(anchor)) {
        cluster.cut_power(third);
        cluster.until(|cluster| cluster.members(voters[0])[1] == [third]);
    }
    (cluster, voters)
}

#[test]
fn of_two_voters_the_corrupt_one_is_cured_from_its_own_disk_whether_it_leads_or_follows() {
    for (size, role) in [(2, 0), (2, 1), (3, 0), (3, 1)] {
        let (mut cluster, voters) = two_voters(size, 600_000);
        cluster.corrupt_state(voters[role]);
        cluster.run(ms(10_000));
        let dead = cluster.anchors().filter(|anchor| !voters.contains(anchor));
        dead.for_each(|third| cluster.start(third));
        cluster.recovers();
        assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept.is_empty()));
        let restarts = cluster.take_restarts();
        assert!(restarts.iter().all(|(_, why)| matches!(why, Error::Disputed { .. })));
    }
}

#[test]
fn if_the_leaders_disk_is_corrupt_too_the_other_voter_keeps_its_copy_and_both_serve() {
    let (mut cluster, [leader, follower]) = two_voters(2, 100);
    cluster.corrupt_state(leader);
    cluster.run(ms(20_000));
    cluster.recovers();
    assert!(!cluster.state(leader).kept.is_empty() && cluster.state(follower).kept.is_empty());
    assert!(cluster.take_restarts().len() <= 2);
}
