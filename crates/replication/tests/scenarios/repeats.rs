//! A revocation that a leader replaces in some replica's log is proposed again.

use draftmesh_replication::{Disk, MemoryDisk};

use crate::branches::keep;
use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::notes::{Command, NAME_REUSED};
use crate::rollbacks::begin_timeline;

const KEY: &str = "a key that has leaked";
const VOTERS: [usize; 3] = [0, 1, 2];
const LEARNER: usize = 3;

/// The learner stores a revocation and stops. The voters confirm it, and go back to images from just before it.
fn lose_a_revocation(counts_writes: bool) -> Cluster {
    let mut cluster = Cluster::serving(4, 8);
    if counts_writes {
        begin_timeline(&mut cluster, 1, false);
    }
    cluster.allow_splits();
    cluster.set_idle(true);
    cluster.run(ms(500));
    let images = VOTERS.map(|voter| cluster.disk(voter).copy());
    cluster.tell(0, Action::Propose(Command::Revoke(KEY.into())));
    cluster.until(|it| it.stored(LEARNER).kept == [KEY]);
    cluster.kill(LEARNER);
    cluster.until(|it| it.state(0).kept == [KEY]);
    VOTERS.iter().for_each(|it| cluster.restart_after(*it, |disk| disk.roll_back(&images[*it])));
    cluster.set_idle(false);
    cluster.commits_through(&VOTERS);
    assert!(cluster.state(0).kept.is_empty());
    cluster
}

#[track_caller]
fn is_repeated(cluster: &mut Cluster) {
    cluster.until(|it| it.anchors().all(|anchor| it.state(anchor).kept == [KEY]));
    cluster.until(|it| !it.disk(LEARNER).list().unwrap().concat().contains("repeat-"));
}

#[test]
fn a_confirmed_revocation_survives_a_rollback_that_its_last_copy_cannot_tell_from_a_power_cut() {
    // The entry is replaced by the leader's entries, or by its snapshot.
    for delay in [ms(0), 3 * COMPACT_EVERY] {
        let mut cluster = lose_a_revocation(true);
        cluster.run(delay);
        cluster.start(LEARNER);
        is_repeated(&mut cluster);
    }
}

#[test]
fn so_does_one_that_release_0_2_logged() {
    let mut cluster = lose_a_revocation(false);
    cluster.restart_after(LEARNER, MemoryDisk::remove_extensions);
    is_repeated(&mut cluster);
}

#[test]
fn a_crash_at_any_write_only_delays_the_repeat() {
    for writes in 0..16 {
        let mut cluster = lose_a_revocation(true);
        cluster.start(LEARNER);
        cluster.until(|it| it.ledger(LEARNER).is_some());
        cluster.disk(LEARNER).fail_after(writes);
        cluster.until(|it| it.failure(LEARNER).is_some());
        cluster.restart_after(LEARNER, MemoryDisk::repair);
        is_repeated(&mut cluster);
    }
}

#[test]
fn a_revocation_is_not_repeated_once_another_key_has_its_name() {
    let mut cluster = lose_a_revocation(true);
    keep(&mut cluster, 0, NAME_REUSED);
    cluster.start(LEARNER);
    cluster.commits_through(&[LEARNER]);
    cluster.always(ms(2_000), |it| it.state(0).kept == [NAME_REUSED]);
    assert!(!cluster.disk(LEARNER).list().unwrap().concat().contains("repeat-"));
}
