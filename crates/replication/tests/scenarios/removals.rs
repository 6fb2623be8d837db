//! A removal is final until an operator undoes it, and an undoing is final too.

use draftmesh_replication::{Error, MemoryDisk};
use protocol::cluster::Awaited;

use crate::cluster::{Action, Cluster, ms};
use crate::membership::founded;

/// Replaces anchors 0 to 2 by 3 to 5. Anchor 0 is dead by then, so its disk knows nothing of that.
fn retire_founders(trust_disk: bool, are_alive: bool) -> Cluster {
    let mut cluster = founded(3, 3, 1);
    cluster.record_memberships();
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

#[test]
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
    cluster.recovers_on(&[1, 2, 3]);
}
