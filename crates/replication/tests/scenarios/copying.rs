//! The survivors of a recovery copy the new ledger, and keep their old files until they have it.

use draftmesh_replication::operator::recover;
use draftmesh_replication::{Disk, Error, MemoryDisk};
use protocol::{AnchorId, encode};

use crate::branches::{force_recovery, keep};
use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::notes::Command;
use crate::recovery::plan;
use crate::sockets::Firewall;

pub(crate) const TEXT: &str = "on every disk";

/// How much of the new ledger the survivors other than its source must be sent.
#[derive(Clone, Copy, PartialEq)]
enum Needs {
    /// Their logs are the start of it.
    TheEnd,
    /// The same, and anchor 0 has no entry that any of them lacks.
    OnlyTheFounding,
    /// They have no entry of the last leader, so nothing shows that they are.
    All,
}

/// Every anchor has lost power, with a snapshot and a long log. All but anchor 0 are back, and wait for it.
fn after_a_power_cut(size: usize, seed: u64, needs: Needs) -> Cluster {
    let mut cluster = Cluster::serving(size, seed);
    keep(&mut cluster, 0, TEXT);
    cluster.run(COMPACT_EVERY);
    cluster.tell(0, Action::Propose(Command::Ignore(vec![0; 300_000])));
    cluster.run(ms(100));
    if needs == Needs::All {
        elect_the_last_voter(&mut cluster);
    } else if needs == Needs::OnlyTheFounding {
        cluster.set_idle(true);
        cluster.run(ms(100));
    }
    cluster.anchors().for_each(|anchor| cluster.cut_power(anchor));
    cluster.anchors().for_each(|anchor| cluster.disk(anchor).set_delay(ms(2)));
    cluster.set_idle(false);
    (1..size).for_each(|anchor| cluster.start(anchor));
    cluster.run(ms(500));
    cluster
}

/// Returns when a new leader's first entry is on no disk but its own.
fn elect_the_last_voter(cluster: &mut Cluster) {
    cluster.set_idle(true);
    cluster.run(ms(100));
    let ([leader], successor) = (cluster.roles(), cluster.members(0)[0].len() - 1);
    cluster.others(successor).for_each(|anchor| cluster.disk(anchor).set_delay(ms(100)));
    cluster.tell(leader, Action::TransferLeadership);
    cluster.until(|cluster| cluster.status(successor).leader == Some(AnchorId(successor as u32)));
    cluster.run(ms(20));
}

/// Returns the source as soon as it has founded a ledger without anchor 0. The survivors are first
/// handed to `prepare`, with the source in front.
pub(crate) fn just_founded(
    size: usize,
    seed: u64,
    prepare: impl FnOnce(&Cluster, &[usize]),
) -> (Cluster, usize) {
    about_to_copy(Needs::TheEnd, size, seed, prepare)
}

/// The same, with either kind of copy. Each kind has a long command to send.
fn about_to_copy(
    needs: Needs,
    size: usize,
    seed: u64,
    prepare: impl FnOnce(&Cluster, &[usize]),
) -> (Cluster, usize) {
    let mut cluster = after_a_power_cut(size, seed, needs);
    let mut plan = plan(&mut cluster).unwrap();
    plan.command = Some(encode(&Command::Ignore(vec![0; 300_000])));
    let survivors = Vec::from_iter(plan.survivors.iter().map(|id| id.0 as usize));
    let (source, old) = (survivors[0], cluster.ledger(survivors[0]));
    prepare(&cluster, &survivors);
    cluster.begin_to_operate(async move |links, all| recover(links, all, &plan, ms(0)).await);
    cluster.until(|cluster| cluster.ledger(source) != old);
    (cluster, source)
}

fn has_former(cluster: &Cluster, anchor: usize) -> bool {
    cluster.disk(anchor).list().unwrap().iter().any(|name| name.starts_with("former"))
}

fn all_have_the_text_and_no_old_files(cluster: &mut Cluster) {
    cluster.recovers();
    cluster.until(|cluster| cluster.anchors().all(|anchor| !has_former(cluster, anchor)));
    assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept == [TEXT]));
}

#[test]
fn survivors_keep_their_old_files_until_the_new_ledger_has_committed() {
    // Anchor 0 and a dead source were a quorum, so with an entry of its own it would need an operator.
    for (needs, source_dies) in [
        (Needs::OnlyTheFounding, true),
        (Needs::TheEnd, false),
        (Needs::All, true),
        (Needs::All, false),
    ] {
        let slow_down = |cluster: &Cluster, survivors: &[usize]| {
            cluster.set_firewall(survivors[0], Firewall::SentOver(200_000));
        };
        let (mut cluster, source) = about_to_copy(needs, 4, 1, slow_down);
        let others = Vec::from_iter((1..4).filter(|anchor| *anchor != source));
        cluster.until(|cluster| others.iter().all(|&anchor| has_former(cluster, anchor)));
        cluster.always(ms(1_500), |it| others.iter().all(|&anchor| has_former(it, anchor)));
        assert!(!cluster.status(source).serving);
        if source_dies {
            cluster.kill(source);
            cluster.disk(source).wipe();
            force_recovery(&mut cluster);
            cluster.recovers_on(&others);
            cluster.start(source);
        } else {
            cluster.set_firewall(source, Firewall::Open);
        }
        cluster.start(0);
        all_have_the_text_and_no_old_files(&mut cluster);
        let restarts = cluster.take_restarts();
        assert!(source_dies || restarts.is_empty(), "{restarts:?}");
    }
}

#[test]
fn a_recovery_completes_although_the_survivors_that_copy_have_slow_disks() {
    for (size, delays) in [(3, [300; 3]), (5, [300; 3]), (4, [2_500, 900, 0]), (4, [2, 6_000, 0])] {
        let (mut cluster, _) = about_to_copy(Needs::All, size, 2, |cluster, survivors| {
            for (anchor, delay) in survivors[1..].iter().zip(delays) {
                cluster.disk(*anchor).set_delay(ms(delay));
            }
        });
        let founded = cluster.now();
        cluster.run(ms(60_000));
        assert!(!cluster.acknowledged_since(founded).is_empty());
        assert!((1..size).all(|anchor| cluster.stored(anchor).kept == [TEXT]));
        assert!((1..size).all(|anchor| cluster.ledger(anchor) == cluster.ledger(1)));
    }
}

#[test]
fn a_survivor_rejoins_although_the_snapshot_takes_long_to_install() {
    let (mut cluster, _) = about_to_copy(Needs::All, 4, 2, |cluster, survivors| {
        cluster.disk(survivors[2]).set_delay(ms(6_000));
    });
    cluster.run(ms(180_000));
    assert!((1..4).all(|anchor| cluster.state(anchor).kept == [TEXT]));
}

#[test]
fn a_recovery_completes_without_a_voter_that_is_cut_off_once_it_has_pledged_itself() {
    let (mut cluster, source) = just_founded(4, 3, |_, _| {});
    let others = Vec::from_iter((1..4).filter(|anchor| *anchor != source));
    cluster.cut(source, others[0]);
    cluster.cut(others[0], source);
    cluster.commits_through(&[source, others[1]]);
    cluster.heal();
    cluster.start(0);
    all_have_the_text_and_no_old_files(&mut cluster);
}

#[test]
fn a_power_cut_at_any_moment_of_the_copying_needs_no_second_order() {
    cut_the_power_at_each_moment(Needs::All);
}

#[test]
fn nor_does_one_while_only_the_end_is_copied() {
    cut_the_power_at_each_moment(Needs::TheEnd);
}

fn cut_the_power_at_each_moment(needs: Needs) {
    for moment in (0..1_500).step_by(60) {
        let slow_down = |cluster: &Cluster, survivors: &[usize]| {
            cluster.disk(survivors[1]).set_delay(ms(100));
        };
        let (mut cluster, source) = about_to_copy(needs, 3, 4, slow_down);
        cluster.run(ms(20 + moment));
        let restarted = if moment % 120 == 0 { vec![1, 2] } else { vec![3 - source] };
        for anchor in restarted {
            cluster.restart_after(anchor, |disk| disk.set_delay(ms(2)));
        }
        cluster.recovers_on(&[1, 2]);
        cluster.start(0);
        all_have_the_text_and_no_old_files(&mut cluster);
    }
}

#[test]
fn a_disk_that_fails_at_any_step_of_the_copying_keeps_a_whole_ledger() {
    fail_the_disk_at_each_step(Needs::All);
}

#[test]
fn so_does_one_that_fails_while_only_the_end_is_copied() {
    fail_the_disk_at_each_step(Needs::TheEnd);
}

fn fail_the_disk_at_each_step(needs: Needs) {
    for changes in 0.. {
        let (mut cluster, source) = about_to_copy(needs, 3, 5, |_, _| {});
        let other = 3 - source;
        cluster.disk(other).fail_after(changes);
        let has_ended = |it: &Cluster| it.status(other).serving && !has_former(it, other);
        cluster.until(|cluster| has_ended(cluster) || cluster.failure(other).is_some());
        if cluster.failure(other).is_none() {
            return assert!(changes > 10);
        }
        cluster.kill(source);
        cluster.restart_after(other, MemoryDisk::repair);
        let acknowledged = cluster.acknowledged_since(ms(0));
        let stored = cluster.stored(other);
        assert_eq!(stored.kept, [TEXT]);
        assert!(acknowledged.iter().all(|ack| stored.notes.contains(&ack.note)), "at {changes}");
        [0, source].into_iter().for_each(|anchor| cluster.start(anchor));
        all_have_the_text_and_no_old_files(&mut cluster);
        assert!(cluster.take_restarts().iter().all(|(_, why)| *why == Error::Recovering));
    }
}

#[test]
fn a_survivor_that_has_pledged_itself_does_not_resume_the_old_ledger_on_a_trusted_disk() {
    let (mut cluster, source) = just_founded(3, 6, |_, _| {});
    let other = 3 - source;
    cluster.run(ms(10));
    cluster.isolate(source);
    for anchor in [0, other] {
        cluster.configure(anchor, |settings| settings.trust_disk = true);
        cluster.restart_after(anchor, |_| {});
    }
    cluster.always(ms(5_000), |it| it.anchors().all(|anchor| !it.status(anchor).serving));
    cluster.heal();
    all_have_the_text_and_no_old_files(&mut cluster);
    assert!(cluster.take_restarts().iter().all(|restart| *restart == (0, Error::Recovering)));
}

#[test]
fn the_command_of_a_recovery_is_applied_once_and_before_anything_is_served() {
    let mut cluster = after_a_power_cut(3, 7, Needs::TheEnd);
    let mut plan = plan(&mut cluster).unwrap();
    plan.command = Some(encode(&Command::Keep("imported".into())));
    cluster.operate(async move |links, all| recover(links, all, &plan, ms(0)).await).unwrap_err();
    cluster.start(0);
    cluster.always(ms(3_000), |it| {
        it.anchors().all(|any| !it.status(any).serving || it.state(any).kept == [TEXT, "imported"])
    });
    cluster.recovers();
}

#[test]
fn a_snapshot_that_is_cut_off_on_its_way_leaves_no_file_behind() {
    let is_receiving =
        |cluster: &Cluster| cluster.disk(1).list().unwrap().concat().contains("incoming");
    for restarts in [false, true] {
        let (mut cluster, _) =
            about_to_copy(Needs::All, 3, 8, |it, _| it.disk(1).set_delay(ms(100)));
        cluster.until(is_receiving);
        cluster.isolate(1);
        if restarts {
            cluster.restart_after(1, |_| {});
        }
        cluster.until(|cluster| !is_receiving(cluster));
        cluster.heal();
        cluster.recovers_on(&[1, 2]);
    }
}
