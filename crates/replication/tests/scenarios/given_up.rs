//! Commits that an anchor gives up for another branch's, and the copy that it keeps of them.

use std::time::Duration;

use draftmesh_replication::{Disk, Error, Machine, MemoryDisk};
use protocol::cluster::Awaited;

use crate::branches::{force_recovery, keep, keep_unasked, ordered_beside_voters_that_must_copy};
use crate::clocks::part;
use crate::cluster::{COMPACT_EVERY, Cluster, ms};
use crate::lone_anchors::about_to_grow;
use crate::notes::{Notes, State};
use crate::recovery::{carry_out, id, plan};

/// What the names of each whole copy's files begin with.
fn copies(disk: &MemoryDisk) -> Vec<String> {
    let names = disk.list().unwrap().into_iter().filter(|name| name.starts_with("given-up-"));
    names.filter_map(|name| Some(name.strip_suffix("log")?.to_owned())).collect()
}

/// Puts a copy in place of the log, as the runbook says.
fn put_back(disk: &MemoryDisk, prefix: &str) {
    for name in disk.list().unwrap() {
        name.strip_prefix(prefix).inspect(|own| disk.rename(&name, own).unwrap());
    }
}

/// The state of every anchor's log, and of every copy that could be put back.
pub(crate) fn all_on_disks(cluster: &Cluster) -> Vec<State> {
    let mut states = Vec::new();
    for anchor in cluster.anchors() {
        states.push(cluster.stored(anchor));
        for prefix in copies(&cluster.disk(anchor)) {
            let (disk, mut notes) = (MemoryDisk::new(), Notes::default());
            disk.roll_back(&cluster.disk(anchor).copy());
            put_back(&disk, &prefix);
            disk.copy().replay(&mut notes).unwrap();
            states.push(notes.snapshot());
        }
    }
    states
}

fn is_kept(cluster: &Cluster, text: &str) -> bool {
    all_on_disks(cluster).iter().any(|state| state.kept.contains(&text.into()))
}

/// The runbook's steps, for an operator who prefers the ledger that was given up.
fn bring_back(cluster: &mut Cluster) {
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
    for anchor in cluster.anchors() {
        let disk = cluster.disk(anchor);
        match copies(&disk).first() {
            Some(prefix) => put_back(&disk, prefix),
            None => disk.wipe(),
        }
        cluster.start(anchor);
    }
    cluster.run(ms(3_000));
    if let Ok(plan) = plan(cluster) {
        carry_out(cluster, plan);
    }
}

/// Anchor 0 is restored from an image of its time alone, and commits a text while it is cut off. No
/// client is told of that, so it will give the text up.
fn restored_first_anchor(alone_for: Duration) -> Cluster {
    let mut cluster = about_to_grow(3);
    cluster.record_memberships();
    let image = cluster.disk(0).copy();
    cluster.start(1);
    cluster.until(|cluster| cluster.members(1)[0] == [0, 1]);
    keep(&mut cluster, 1, "since it grew");
    cluster.allow_splits();
    cluster.isolate(0);
    cluster.kill(0);
    cluster.configure(0, |settings| settings.last_membership = None);
    cluster.restart_after(0, |disk| disk.roll_back(&image));
    keep_unasked(&mut cluster, 0, "while alone");
    cluster.run(alone_for);
    cluster
}

fn meet_the_grown_cluster(cluster: &mut Cluster) {
    cluster.heal();
    cluster.until(|it| it.status(0).serving && it.state(0).kept == ["since it grew"]);
    assert_eq!(cluster.take_restarts(), [(0, Error::Recovering)]);
}

/// Anchors 1 and 2 commit a text after the order, while the source's clock is fast. When the sides
/// meet, every clock agrees, and every disk reads as if the text had come before the order.
fn misled_by_a_clock(compact_every: Duration) -> Cluster {
    let mut cluster = with_a_fast_source(compact_every, |cluster| {
        cluster.set_clock_behind(0, Duration::ZERO);
    });
    cluster.commits_through(&[0, 1, 2]);
    cluster.take_restarts();
    cluster
}

/// The same, but `set_forward` says how the clock goes wrong. Returns as the sides meet.
fn with_a_fast_source(compact_every: Duration, set_forward: fn(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::new(3, 5);
    cluster.record_memberships();
    for anchor in cluster.anchors() {
        cluster.configure(anchor, |settings| settings.compact_every = compact_every);
        cluster.set_clock_behind(anchor, ms(5_000));
    }
    cluster.recovers();
    set_forward(&mut cluster);
    part(&mut cluster);
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
    cluster.set_clock_behind(0, ms(5_000));
    cluster.run(ms(6_000));
    cluster.heal();
    cluster.hide_from_operators(&[]);
    cluster.anchors().for_each(|anchor| cluster.start(anchor));
    cluster
}

#[test]
fn an_operator_can_bring_back_what_a_restored_first_anchor_committed_before_it_yielded() {
    for alone_for in [Duration::ZERO, COMPACT_EVERY] {
        let mut cluster = restored_first_anchor(alone_for);
        meet_the_grown_cluster(&mut cluster);
        cluster.run(COMPACT_EVERY);
        bring_back(&mut cluster);
        cluster.commits_through(&[0, 1]);
        assert_eq!([0, 1].map(|anchor| cluster.state(anchor).kept), [["while alone"]; 2]);
        cluster.take_restarts();
    }
}

/// With frequent snapshots the logs are replaced, and otherwise they are cut back to the fork.
#[test]
fn an_operator_can_bring_back_the_commits_that_a_wrong_clock_dated_before_the_order() {
    for compact_every in [COMPACT_EVERY, ms(600_000)] {
        let mut cluster = misled_by_a_clock(compact_every);
        bring_back(&mut cluster);
        cluster.commits_through(&[0, 1, 2]);
        assert!(cluster.anchors().all(|it| cluster.state(it).kept == ["after the order"]));
        cluster.take_restarts();
    }
}

#[test]
fn a_disk_that_fails_at_any_step_of_giving_way_keeps_the_commits() {
    for changes in (0..90).step_by(2) {
        let mut cluster = restored_first_anchor(COMPACT_EVERY / 2);
        cluster.set_idle(true);
        cluster.heal();
        cluster.until(|cluster| !cluster.take_restarts().is_empty());
        cluster.disk(0).fail_after(changes);
        cluster.run(ms(300));
        cluster.kill(0);
        cluster.disk(0).repair();
        assert!(is_kept(&cluster, "while alone"), "after {changes} changes");
        cluster.start(0);
        cluster.until(|it| it.status(0).serving && it.state(0).kept == ["since it grew"]);
        assert!(is_kept(&cluster, "while alone"), "after {changes} changes and a restart");
        cluster.take_restarts();
    }
}

#[test]
fn a_copy_is_not_deleted_while_its_anchor_does_not_serve() {
    let mut cluster = restored_first_anchor(Duration::ZERO);
    meet_the_grown_cluster(&mut cluster);
    cluster.kill(1);
    cluster.run(3 * COMPACT_EVERY);
    assert!(is_kept(&cluster, "while alone"));
}

#[test]
fn a_copy_leaves_the_disk_in_time_through_restarts_and_a_clock_that_is_set_back() {
    let mut cluster = restored_first_anchor(COMPACT_EVERY);
    meet_the_grown_cluster(&mut cluster);
    for hours in 1..=6 {
        cluster.run(COMPACT_EVERY / 4);
        cluster.set_clock_behind(0, Duration::from_hours(hours));
        cluster.restart_after(0, |_| {});
        cluster.until(|cluster| cluster.status(0).serving);
    }
    cluster.run(ms(100));
    assert!(cluster.disk(0).list().unwrap().iter().all(|name| !name.contains("given-up")));
    assert!(!cluster.disk(0).contains(b"while alone"));
}

/// The runbook has the operator save the `given-up-*` files, and the age is not among them.
#[test]
fn a_copy_that_is_brought_back_from_another_folder_leaves_the_disk_in_time() {
    let mut cluster = restored_first_anchor(COMPACT_EVERY);
    meet_the_grown_cluster(&mut cluster);
    cluster.restart_after(0, |disk| {
        let ages = disk.list().unwrap().into_iter().filter(|name| name.starts_with("age-of-"));
        ages.for_each(|name| disk.remove(&name).unwrap());
    });
    assert!(is_kept(&cluster, "while alone"));
    cluster.run(3 * COMPACT_EVERY);
    assert!(!cluster.disk(0).contains(b"while alone"));
}

#[test]
fn an_anchor_that_gives_up_no_command_makes_no_copy() {
    let mut cluster = Cluster::serving(3, 2);
    cluster.set_idle(true);
    cluster.run(ms(500));
    (1..3).for_each(|anchor| cluster.kill(anchor));
    force_recovery(&mut cluster);
    (1..3).for_each(|anchor| cluster.start(anchor));
    cluster.until(|cluster| cluster.anchors().all(|anchor| cluster.status(anchor).serving));
    assert!(cluster.anchors().all(|anchor| copies(&cluster.disk(anchor)).is_empty()));
    cluster.take_restarts();
}

/// Of five anchors, 0 is away until it and 1 are learners. Anchor 4 stops, the rest commit a text
/// and stop, and 0 is recovered without it.
fn recover_beside_a_learner() -> Cluster {
    let mut cluster = Cluster::new(5, 14);
    cluster.record_memberships();
    for anchor in cluster.anchors() {
        cluster.configure(anchor, |settings| settings.compact_every = ms(600_000));
    }
    cluster.recovers();
    cluster.allow_splits();
    cluster.kill(0);
    cluster.until(|cluster| cluster.members(2) == [vec![2, 3, 4], vec![0, 1]]);
    cluster.run(ms(2_000));
    cluster.kill(4);
    keep(&mut cluster, 1, "on the old branch");
    (1..4).for_each(|anchor| cluster.kill(anchor));
    cluster.start(0);
    force_recovery(&mut cluster);
    cluster
}

#[test]
fn voters_that_were_cut_back_for_a_recovery_do_not_resume_the_old_branch_without_its_commits() {
    for source_returns in [true, false] {
        let mut cluster = recover_beside_a_learner();
        for voter in 2..4 {
            cluster.start(voter);
            cluster.until(|cluster| cluster.stored(voter).kept.is_empty());
            cluster.kill(voter);
        }
        cluster.kill(0);
        (1..5).for_each(|anchor| cluster.start(anchor));
        cluster.always(ms(5_000), |it| it.anchors().all(|any| it.status(any).leader.is_none()));
        assert_eq!(cluster.awaited(2), Some(Awaited::Voters(vec![id(0)])));
        if source_returns {
            cluster.start(0);
        } else {
            force_recovery(&mut cluster);
        }
        cluster.commits_through(&[1, 2, 3, 4]);
        let has_text = |anchor| cluster.state(anchor).kept == ["on the old branch"];
        assert!((1..5).all(|anchor| has_text(anchor) != source_returns));
        cluster.take_restarts();
    }
}

/// Bug 93. The source's clock jumps, or it starts with a fast one. Then it hears the others' clocks.
#[test]
fn commits_from_after_the_order_stay_in_the_log_if_the_source_could_tell_that_its_clock_was_fast() {
    let jump: fn(&mut Cluster) = |cluster| {
        cluster.set_clock_behind(0, Duration::ZERO);
        cluster.run(ms(1_500));
    };
    let restart = |cluster: &mut Cluster| {
        cluster.kill(0);
        cluster.set_clock_behind(0, Duration::ZERO);
        cluster.start(0);
        cluster.commits_through(&[0, 1, 2]);
    };
    for set_forward in [jump, restart] {
        let mut cluster = with_a_fast_source(COMPACT_EVERY, set_forward);
        cluster.run(2 * COMPACT_EVERY + ms(5_000));
        assert_eq!([1, 2].map(|anchor| cluster.stored(anchor).kept), [["after the order"]; 2]);
        cluster.take_restarts();
    }
}

/// Bug 93.
#[test]
#[should_panic(expected = "a commit from after the order was given up")]
fn commits_that_a_wrong_clock_dated_before_the_order_are_kept_although_no_operator_acts() {
    let mut cluster = misled_by_a_clock(COMPACT_EVERY);
    cluster.run(2 * COMPACT_EVERY);
    assert!(is_kept(&cluster, "after the order"), "a commit from after the order was given up");
}

/// Bug 365. The power fails at each step of the first attempt, and then the voter goes on.
#[test]
fn a_voter_that_waits_for_its_turn_has_copied_its_log_by_the_time_that_it_sets_it_aside() {
    for power_fails_after in (0..1_500).step_by(100) {
        let (mut cluster, source) = ordered_beside_voters_that_must_copy(3, 12);
        let others = Vec::from_iter(cluster.others(source));
        others.iter().for_each(|&anchor| cluster.disk(anchor).set_delay(ms(100)));
        cluster.heal();
        cluster.run(ms(power_fails_after));
        cluster.restart_after(others[0], |_| {});
        cluster.commits_through(&[source]);
        cluster.until(|it| it.stored(others[0]).kept == ["on every disk", "alone"]);
        assert_eq!(copies(&cluster.disk(others[0])).len(), 1);
        cluster.take_restarts();
    }
}
