//! A disk that returns after the voters have gone on from images older than it.

use draftmesh_replication::operator::{Refusal, plan_choice};
use draftmesh_replication::{DiskCopy, Error, MemoryDisk};
use protocol::cluster::Awaited;

use crate::branches::{force_recovery, keep};
use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::notes::Command;
use crate::recovery::{carry_out, id, plan};
use crate::splits::{serve_apart, the_others_stop};

const LATER: &str = "only on the later disks";

pub(crate) fn begin_timeline(cluster: &mut Cluster, id: u64, accepts_loss: bool) {
    let before = cluster.state(1).history;
    cluster.tell(1, Action::Propose(Command::BeginTimeline { id, accepts_loss }));
    cluster.until(|it| it.state(1).history != before);
}

/// Stops every anchor, and puts images back on the three voters. Returns each anchor's later disk.
pub(crate) fn rolled_back(size: usize, seed: u64) -> (Cluster, Vec<DiskCopy>) {
    let mut cluster = Cluster::serving(size, seed);
    begin_timeline(&mut cluster, 1, false);
    let later = roll_back_after(&mut cluster, write_and_go_on);
    (cluster, later)
}

fn write_and_go_on(cluster: &mut Cluster) {
    keep(cluster, 1, LATER);
    cluster.run(ms(300));
}

/// Rolls the three voters back to images from before `work`. Returns each anchor's disk from after it.
pub(crate) fn roll_back_after(cluster: &mut Cluster, work: fn(&mut Cluster)) -> Vec<DiskCopy> {
    cluster.allow_splits();
    let copy_all = |it: &Cluster| Vec::from_iter(it.anchors().map(|any| it.disk(any).copy()));
    let images = copy_all(cluster);
    work(cluster);
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
    let later = copy_all(cluster);
    (0..3).for_each(|voter| cluster.restart_after(voter, |disk| disk.roll_back(&images[voter])));
    later
}

pub(crate) fn go_on(cluster: &mut Cluster) {
    cluster.commits_through(&[0, 1, 2]);
    begin_timeline(cluster, 2, false);
    keep(cluster, 1, "since the rollback");
}

#[track_caller]
fn keeps_its_disk(cluster: &mut Cluster, anchor: usize) {
    cluster.run(ms(3_000));
    assert_eq!(cluster.stored(anchor).kept, [LATER]);
    assert!(matches!(cluster.awaited(anchor), Some(Awaited::Choice(_))));
}

#[test]
fn later_disks_that_are_put_back_one_at_a_time_are_kept_and_serve_once_all_are_back() {
    for (seed, order) in (0..).zip([[0, 1, 2], [2, 0, 1], [1, 2, 0]]) {
        let (mut cluster, later) = rolled_back(3, seed);
        go_on(&mut cluster);
        for anchor in order {
            cluster.restart_after(anchor, |disk| disk.roll_back(&later[anchor]));
            if anchor != order[2] {
                keeps_its_disk(&mut cluster, anchor);
            }
        }
        cluster.commits_through(&[0, 1, 2]);
        assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept == [LATER]));
    }
}

/// Anchors 1 and 2 wait for a choice and are recovered instead. Returns the source of that recovery, which has
/// not restarted since it waited, and then the other two anchors.
fn recover_instead_of_choosing(seed: u64) -> (Cluster, [usize; 3]) {
    let mut cluster = serve_apart(3, seed);
    cluster.heal();
    the_others_stop(&mut cluster);
    cluster.kill(0);
    cluster.disk(0).wipe();
    let recovery = plan(&mut cluster).unwrap();
    let source = recovery.source.0 as usize;
    carry_out(&mut cluster, recovery);
    cluster.start(0);
    cluster.until(|it| it.status(0).serving && it.members(0)[0] == [0, 1, 2]);
    assert_eq!(cluster.take_restarts(), []);
    (cluster, [source, 0, 3 - source])
}

/// Bug 1500.
#[test]
fn later_disks_wait_for_an_anchor_that_lacks_their_writes_although_it_once_awaited_a_choice() {
    let (mut cluster, [source, one, other]) = recover_instead_of_choosing(12);
    let restored = [one, other];
    let put_back = |cluster: &mut Cluster, disks: [DiskCopy; 2]| {
        for (anchor, copy) in restored.into_iter().zip(disks) {
            cluster.restart_after(anchor, |disk| disk.roll_back(&copy));
        }
    };
    begin_timeline(&mut cluster, 1, false);
    cluster.run(ms(300));
    let images = restored.map(|anchor| cluster.disk(anchor).copy());
    cluster.isolate(source);
    keep(&mut cluster, one, LATER);
    cluster.run(ms(300));
    restored.into_iter().for_each(|anchor| cluster.kill(anchor));
    let later = restored.map(|anchor| cluster.disk(anchor).copy());
    put_back(&mut cluster, images);
    cluster.heal();
    go_on(&mut cluster);
    cluster.run(ms(300));

    put_back(&mut cluster, later);
    cluster.always(ms(20_000), |it| restored.iter().all(|anchor| !it.status(*anchor).serving));
    for anchor in restored {
        assert_eq!(cluster.awaited(anchor), Some(Awaited::Choice(vec![id(source)])));
        assert_eq!(cluster.stored(anchor).kept, ["after the order", LATER]);
    }

    // After a restart it really does wait, so it no longer stops them.
    cluster.restart_after(source, |_| {});
    cluster.commits_through(&restored);
    assert_eq!(cluster.stored(source).kept, ["after the order", "since the rollback"]);
}

#[test]
fn a_recovery_does_not_rank_later_disks_against_one_that_was_rolled_back() {
    let (mut cluster, later) = rolled_back(3, 4);
    cluster.commits_through(&[0, 1, 2]);
    begin_timeline(&mut cluster, 2, false);
    cluster.run(ms(300));
    for anchor in [0, 1] {
        cluster.restart_after(anchor, |disk| disk.roll_back(&later[anchor]));
        keeps_its_disk(&mut cluster, anchor);
    }
    assert_eq!(plan(&mut cluster), Err(Refusal::RolledBack(vec![id(2)])));
    cluster.kill(2);
    force_recovery(&mut cluster);
    cluster.commits_through(&[0, 1]);
    assert_eq!(cluster.state(0).kept, [LATER]);
}

#[test]
fn a_disk_from_before_every_remembered_timeline_does_not_stop_the_others() {
    let mut cluster = Cluster::serving(3, 5);
    begin_timeline(&mut cluster, 1, false);
    keep(&mut cluster, 1, "early");
    cluster.run(ms(300));
    let image = cluster.disk(0).copy();
    (2..1_030).for_each(|id| begin_timeline(&mut cluster, id, false));
    write_and_go_on(&mut cluster);
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
    cluster.restart_after(0, |disk| disk.roll_back(&image));
    (1..3).for_each(|anchor| cluster.start(anchor));
    cluster.commits_through(&[0, 1, 2]);
    assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept == ["early", LATER]));
}

#[test]
fn a_later_disk_that_was_given_up_does_not_stop_the_chosen_ones_when_all_restart() {
    let (mut cluster, later) = rolled_back(3, 6);
    go_on(&mut cluster);
    begin_timeline(&mut cluster, 3, true);
    cluster.run(ms(300));
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
    cluster.restart_after(0, |disk| disk.roll_back(&later[0]));
    (1..3).for_each(|anchor| cluster.start(anchor));
    cluster.commits_through(&[0, 1, 2]);
    assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept == ["since the rollback"]));
    assert!(cluster.take_restarts().iter().all(|it| matches!(it, (0, Error::GivenUp))));
}

#[test]
fn a_learner_keeps_what_the_voters_have_lost_until_an_operator_accepts_the_loss() {
    for starts_first in [false, true] {
        let (mut cluster, _) = rolled_back(4, 3);
        if starts_first {
            cluster.start(3);
        }
        go_on(&mut cluster);
        cluster.start(3);
        keeps_its_disk(&mut cluster, 3);
        let mut plan = |keeper| {
            cluster.operate(async move |links, all| plan_choice(links, all, id(keeper)).await)
        };
        assert!(plan(3).unwrap_err().to_string().contains("rolled back"));
        assert_eq!(plan(1).unwrap().given_up[0].anchors, [id(3)]);
        begin_timeline(&mut cluster, 3, true);
        cluster.commits_through(&[3]);
        assert_eq!(cluster.state(3).kept, ["since the rollback"]);
        assert!(cluster.take_restarts().iter().all(|it| matches!(it, (3, Error::GivenUp))));
    }
}

/// Puts one voter's `later` disk back, and checks that it still has its write some seconds afterwards.
fn put_back_and_check(cluster: &mut Cluster, later: impl FnOnce(&MemoryDisk)) {
    cluster.restart_after(0, later);
    assert_eq!(cluster.stored(0).kept, [LATER]);
    cluster.run(ms(3_000));
    assert_eq!(cluster.stored(0).kept, [LATER], "the later disk was overwritten");
}

#[test]
fn a_later_disk_is_kept_although_its_only_later_write_came_just_before_it_stopped() {
    let mut cluster = Cluster::serving(3, 0);
    begin_timeline(&mut cluster, 1, false);
    // The timeline has just been stored in each header, so this write's count is put off.
    let later = roll_back_after(&mut cluster, |cluster| {
        keep(cluster, 1, LATER);
        cluster.commits_through(&[0, 1, 2]);
    });
    go_on(&mut cluster);
    put_back_and_check(&mut cluster, |disk| disk.roll_back(&later[0]));
}

/// No timeline begins before the rollback, so the headers hold no history, like those of release 0.2.
#[test]
fn a_later_disk_is_kept_although_its_release_recorded_no_history() {
    let mut cluster = Cluster::serving(3, 0);
    let later = roll_back_after(&mut cluster, write_and_go_on);
    go_on(&mut cluster);
    put_back_and_check(&mut cluster, |disk| {
        disk.roll_back(&later[0]);
        disk.remove_extensions();
    });
}

#[test]
fn a_learner_keeps_what_the_voters_have_lost_although_it_never_stopped() {
    let mut cluster = Cluster::serving(4, 3);
    begin_timeline(&mut cluster, 1, false);
    cluster.allow_splits();
    let images = [0, 1, 2].map(|voter| cluster.disk(voter).copy());
    // The servers start again after their images are taken, so the write is made in a later term.
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
    cluster.anchors().for_each(|anchor| cluster.start(anchor));
    cluster.commits_through(&[0, 1, 2, 3]);
    write_and_go_on(&mut cluster);
    (0..3).for_each(|voter| cluster.kill(voter));
    assert_eq!(cluster.stored(3).kept, [LATER]);
    (0..3).for_each(|voter| cluster.restart_after(voter, |disk| disk.roll_back(&images[voter])));
    go_on(&mut cluster);
    cluster.run(ms(20_000));
    let kept = cluster.stored(3).kept;
    assert!(kept.iter().any(|it| it == LATER), "the running learner was overwritten: {kept:?}");
    assert_eq!(cluster.take_restarts(), [(3, Error::Recovering)]);
}

#[test]
fn a_voter_can_restart_beside_a_later_disk_that_is_many_terms_ahead() {
    let mut cluster = Cluster::serving(3, 7);
    begin_timeline(&mut cluster, 1, false);
    let later = roll_back_after(&mut cluster, |cluster| {
        for _ in 0..5 {
            cluster.restart_after(cluster.roles::<1>()[0], |_| {});
            cluster.recovers();
        }
        write_and_go_on(cluster);
    });
    go_on(&mut cluster);
    put_back_and_check(&mut cluster, |disk| disk.roll_back(&later[0]));
    cluster.restart_after(1, |_| {});
    cluster.commits_through(&[1, 2]);
    keeps_its_disk(&mut cluster, 0);
}

#[test]
fn a_later_disk_is_kept_although_it_stopped_before_it_could_record_the_commit() {
    let mut cluster = Cluster::serving(3, 0);
    begin_timeline(&mut cluster, 1, false);
    let later = roll_back_after(&mut cluster, |cluster| {
        cluster.set_idle(true);
        cluster.run(ms(100));
        keep(cluster, 0, LATER);
        cluster.until(|it| it.stored(0).kept == [LATER]);
        cluster.set_idle(false);
    });
    go_on(&mut cluster);
    put_back_and_check(&mut cluster, |disk| disk.roll_back(&later[0]));
}

/// Its disk is just like one that stored the next write after the others' images were taken, and then stopped.
#[test]
fn a_replica_that_alone_stored_a_write_before_a_power_cut_rejoins_by_itself_and_drops_it() {
    let mut cluster = Cluster::serving(4, 9);
    begin_timeline(&mut cluster, 1, false);
    cluster.set_idle(true);
    cluster.run(ms(500));
    (0..3).for_each(|voter| cluster.disk(voter).set_delay(ms(200)));
    cluster.tell(0, Action::Propose(Command::Keep("never confirmed".into())));
    cluster.until(|it| !it.stored(3).kept.is_empty());
    cluster.anchors().for_each(|anchor| cluster.cut_power(anchor));
    assert!((0..3).all(|voter| cluster.stored(voter).kept.is_empty()));
    (0..3).for_each(|voter| cluster.restart_after(voter, |disk| disk.set_delay(ms(2))));
    cluster.set_idle(false);
    go_on(&mut cluster);
    cluster.start(3);
    cluster.recovers();
    cluster.until(|it| it.stored(3).kept == ["since the rollback"]);
}

/// Starts a learner on its disk of release 0.2, once the voters have raised the ledger without it.
fn meet_a_raised_ledger(cluster: &mut Cluster) {
    cluster.commits_through(&[0, 1, 2]);
    begin_timeline(cluster, 1, false);
    cluster.restart_after(3, MemoryDisk::remove_extensions);
    keeps_its_disk(cluster, 3);
}

#[test]
fn a_later_disk_of_release_0_2_is_kept_although_that_release_had_not_recorded_the_commit() {
    let mut cluster = Cluster::serving(4, 8);
    roll_back_after(&mut cluster, write_and_go_on);
    meet_a_raised_ledger(&mut cluster);
}

/// The voters have compacted the entries whose terms would show that they have parted from it.
#[test]
fn a_later_disk_of_release_0_2_is_kept_although_the_voters_went_on_under_that_release() {
    let mut cluster = Cluster::serving(4, 8);
    roll_back_after(&mut cluster, write_and_go_on);
    cluster.run(4 * COMPACT_EVERY);
    (0..3).for_each(|voter| cluster.kill(voter));
    (0..3).for_each(|voter| cluster.restart_after(voter, MemoryDisk::remove_extensions));
    meet_a_raised_ledger(&mut cluster);
}

#[test]
fn a_disk_of_release_0_2_that_has_missed_the_raise_waits_for_a_choice_even_while_the_voters_restart()
 {
    let mut cluster = Cluster::serving(4, 8);
    write_and_go_on(&mut cluster);
    cluster.kill(3);
    meet_a_raised_ledger(&mut cluster);
    (0..3).for_each(|voter| cluster.restart_after(voter, |_| {}));
    keeps_its_disk(&mut cluster, 3);
    let plan = cluster.operate(async |links, all| plan_choice(links, all, id(1)).await);
    assert_eq!(plan.unwrap().given_up[0].anchors, [id(3)]);
    begin_timeline(&mut cluster, 2, true);
    cluster.commits_through(&[3]);
    assert_eq!(cluster.take_restarts(), [(3, Error::GivenUp)]);
}

/// All servers are upgraded together, so the later disk of a learner meets voters that have yet to count a write.
fn upgrade_a_later_learner(work: fn(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::serving(4, 8);
    roll_back_after(&mut cluster, work);
    cluster.commits_through(&[0, 1, 2]);
    cluster.restart_after(3, MemoryDisk::remove_extensions);
    assert_eq!(cluster.stored(3).kept, [LATER]);
    cluster.run(ms(3_000));
    assert_eq!(cluster.stored(3).kept, [LATER], "the later disk was overwritten");
    cluster
}

#[test]
fn a_later_disk_is_kept_during_the_upgrade_until_an_operator_accepts_the_loss() {
    let mut cluster = upgrade_a_later_learner(|cluster| {
        keep(cluster, 1, LATER);
        cluster.run(ms(2_000));
    });
    begin_timeline(&mut cluster, 1, false);
    keeps_its_disk(&mut cluster, 3);
    begin_timeline(&mut cluster, 2, true);
    cluster.commits_through(&[3]);
    assert_eq!(cluster.take_restarts(), [(3, Error::GivenUp)]);
}
