//! Founding a cluster once, and keeping strangers out of it.

use std::time::Duration;

use draftmesh_replication::{Error, MemoryDisk};
use model::Fingerprint;
use protocol::cluster::Awaited;
use protocol::{AnchorId, encode};

use crate::cluster::{Cluster, ms};
use crate::membership::replace_founders;
use crate::notes::Command;
use crate::recovery::plan_and_recover;

#[test]
fn a_cluster_is_founded_only_when_every_voter_has_answered() {
    let mut cluster = Cluster::new(3, 1);
    cluster.cut_power(2);
    cluster.run(ms(3_000));
    assert_eq!(cluster.acknowledged_since(Duration::ZERO), []);
    cluster.start(2);
    cluster.recovers();
}

#[test]
fn the_command_of_a_founding_is_applied_once_and_before_anything_is_served() {
    for size in [1, 3] {
        let mut cluster = Cluster::new(size, 1);
        let command = encode(&Command::Keep("imported".into()));
        for anchor in cluster.anchors() {
            cluster.configure(anchor, |it| it.founding_command = Some(command.clone()));
        }
        for _ in 0..2 {
            cluster.always(ms(2_000), |it| {
                it.anchors()
                    .all(|any| !it.status(any).serving || it.state(any).kept == ["imported"])
            });
            cluster.recovers();
            cluster.anchors().for_each(|anchor| cluster.restart_after(anchor, |_| {}));
        }
    }
}

#[test]
fn a_crash_at_any_moment_of_the_founding_leaves_one_cluster() {
    for moment in (0..150).step_by(2) {
        let mut cluster = Cluster::new(3, moment);
        cluster.run(ms(moment));
        match moment / 2 % 3 {
            0 => cluster.restart_after(0, MemoryDisk::wipe),
            1 => cluster.restart_after(0, |_| {}),
            _ => cluster.anchors().for_each(|anchor| cluster.restart_after(anchor, |_| {})),
        }
        cluster.recovers();
        // An anchor that has begun to follow a ledger which was then lost must restart to follow the next.
        let restarts = cluster.take_restarts();
        assert!(restarts.iter().all(|(anchor, why)| *anchor != 0 && *why == Error::Recovering));
    }
}

#[test]
fn retired_founders_that_boot_on_empty_disks_found_no_second_cluster() {
    let mut cluster = replace_founders(&[0, 1, 2], 10);
    (0..3).for_each(|anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
    cluster.always(ms(5_000), |cluster| (0..3).all(|it| cluster.status(it).leader.is_none()));
    assert_eq!(cluster.awaited(0), Some(Awaited::Founding));
    cluster.recovers_on(&[3, 4, 5]);
}

#[test]
fn two_empty_disks_wait_for_the_third_and_take_its_log_on_an_operators_order() {
    let mut cluster = Cluster::serving(3, 2);
    cluster.set_idle(true);
    cluster.run(ms(100));
    cluster.set_idle(false);
    cluster.cut_power(2);
    cluster.restart_after(0, MemoryDisk::wipe);
    cluster.restart_after(1, MemoryDisk::wipe);
    let wiped = cluster.now();
    cluster.run(ms(3_000));
    assert_eq!(cluster.acknowledged_since(wiped), []);
    cluster.start(2);
    cluster.until(|cluster| cluster.awaited(2) == Some(Awaited::Consent));
    plan_and_recover(&mut cluster);
    cluster.recovers();
}

#[test]
fn an_anchor_with_another_model_is_refused_and_the_others_go_on() {
    let mut cluster = Cluster::serving(3, 3);
    let [leader, stranger, other] = cluster.roles();
    let before = cluster.status(leader);
    cluster.configure(stranger, |settings| settings.model = Some(Fingerprint([1; 16])));
    cluster.restart_after(stranger, |_| {});
    cluster.always(ms(3_000), |cluster| !cluster.status(stranger).serving);
    assert_eq!(cluster.failure(stranger), Some(Error::OtherModel));
    cluster.commits_through(&[leader, other]);
    assert_eq!(cluster.status(leader), before);
}

#[test]
fn an_anchor_with_a_trusted_disk_and_another_model_is_refused_although_it_started_first() {
    let mut cluster = Cluster::new(3, 3);
    cluster.anchors().for_each(|anchor| cluster.configure(anchor, |it| it.trust_disk = true));
    cluster.recovers();
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
    cluster.configure(0, |settings| settings.model = Some(Fingerprint([1; 16])));
    cluster.start(0);
    cluster.run(ms(3_000));
    cluster.start(1);
    cluster.start(2);
    cluster.commits_through(&[1, 2]);
    cluster.until(|cluster| cluster.failure(0) == Some(Error::OtherModel));
}

/// Bug 251. The two cannot serve, since their models differ from each other too.
#[test]
fn an_anchor_says_so_and_waits_while_most_have_other_models_that_they_do_not_serve() {
    let mut cluster = Cluster::serving(3, 3);
    (1..3).for_each(|anchor| cluster.kill(anchor));
    cluster.until(|cluster| !cluster.status(0).serving);
    for anchor in [1, 2] {
        cluster.configure(anchor, |it| it.model = Some(Fingerprint([anchor as u8; 16])));
        cluster.start(anchor);
    }
    cluster.always(ms(10_000), |cluster| cluster.failure(0).is_none());
    assert_eq!(cluster.awaited(0), Some(Awaited::Model(vec![AnchorId(1), AnchorId(2)])));
    assert_eq!(cluster.awaited(1), Some(Awaited::Model(vec![AnchorId(0), AnchorId(2)])));
    for anchor in [1, 2] {
        cluster.configure(anchor, |it| it.model = Some(Fingerprint([0; 16])));
        cluster.restart_after(anchor, |_| {});
    }
    cluster.recovers();
}

#[test]
fn a_founder_with_another_model_is_refused_and_the_others_found_the_cluster() {
    let mut cluster = Cluster::new(3, 4);
    cluster.configure(0, |settings| settings.model = Some(Fingerprint([1; 16])));
    cluster.commits_through(&[1, 2]);
    cluster.until(|cluster| cluster.failure(0) == Some(Error::OtherModel));
}

#[test]
fn a_disk_from_another_cluster_is_refused_and_left_as_it_was() {
    let mut elsewhere = Cluster::serving(3, 5);
    elsewhere.run(ms(1_000));
    let foreign = elsewhere.disk(1).copy();
    drop(elsewhere);

    let mut cluster = Cluster::serving(3, 6);
    cluster.cut_power(1);
    cluster.commits_through(&[0, 2]);
    for _ in 0..2 {
        cluster.restart_after(1, |disk| disk.roll_back(&foreign));
        cluster.until(|cluster| cluster.failure(1) == Some(Error::OtherCluster));
        cluster.commits_through(&[0, 2]);
    }
    cluster.restart_after(1, |_| {});
    cluster.until(|cluster| cluster.failure(1) == Some(Error::OtherCluster));
    cluster.restart_after(1, MemoryDisk::wipe);
    cluster.recovers();
}

#[test]
fn anchors_beyond_the_fifth_only_learn() {
    let mut cluster = Cluster::serving(8, 7);
    (3..7).for_each(|anchor| cluster.cut_power(anchor));
    cluster.commits_through(&[0, 1, 2, 7]);
    cluster.restart_after(7, MemoryDisk::wipe);
    cluster.commits_through(&[7]);
}

#[test]
fn an_anchor_that_is_not_listed_is_told_so() {
    let mut cluster = Cluster::new(1, 9);
    cluster.configure(0, |settings| settings.id = AnchorId(7));
    cluster.until(|cluster| cluster.failure(0) == Some(Error::Unlisted(AnchorId(7))));
}

#[test]
fn a_power_cut_just_after_the_founder_has_logged_its_first_command_needs_no_operator() {
    for size in [3, 4, 5] {
        let mut cluster = Cluster::new(size, 8);
        cluster.record_memberships();
        cluster.others(0).for_each(|anchor| cluster.disk(anchor).set_delay(ms(100)));
        cluster.until(|cluster| !cluster.stored(0).notes.is_empty());
        cluster.anchors().for_each(|anchor| cluster.restart_after(anchor, |_| {}));
        cluster.recovers();
    }
}

#[test]
fn one_disk_that_is_lost_before_the_third_founder_has_had_an_entry_needs_no_operator() {
    let mut cluster = Cluster::new(3, 8);
    cluster.record_memberships();
    cluster.until(|cluster| cluster.ledger(0).is_some());
    cluster.disk(2).set_delay(ms(60_000));
    cluster.recovers_on(&[0, 1]);
    cluster.kill(2);
    cluster.disk(2).set_delay(ms(2));
    cluster.restart_after(1, MemoryDisk::wipe);
    cluster.start(2);
    cluster.run(ms(3_000));
    assert_ne!(cluster.awaited(1), Some(Awaited::Consent), "they wait for an operator");
    cluster.recovers();
}
