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

#[test]
fn of_two_voters_that_differ_the_follower_takes_the_leaders_state() {
    let mut cluster = Cluster::serving(2, 4);
    let [leader, follower] = cluster.roles();
    cluster.corrupt_state(follower);
    cluster.until(|cluster| !cluster.status(follower).serving);
    cluster.recovers();
    assert_eq!(cluster.state(follower).kept, cluster.state(leader).kept);
    assert!(cluster.state(leader).kept.is_empty());
    assert_eq!(cluster.take_restarts().len(), 1);
}
