//! The first anchor of a cluster that has grown, restored from an image of its time alone.

use draftmesh_replication::operator::Refusal;
use draftmesh_replication::{DiskCopy, Error, MemoryDisk};
use protocol::ClusterId;
use protocol::cluster::Awaited;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::branches::keep;
use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::membership::founded;
use crate::notes::Command;
use crate::random_faults::for_seeds;
use crate::recovery::{choose, plan};

/// A cluster of `size` that has grown from anchor 0, and an image from several of its runs before.
fn grown(size: usize, seed: u64) -> (Cluster, DiskCopy) {
    grow(founded(1, size - 1, seed))
}

fn grow(mut cluster: Cluster) -> (Cluster, DiskCopy) {
    let size = cluster.anchors().len();
    cluster.record_memberships();
    cluster.configure(0, |settings| settings.cluster = Some(ClusterId(0)));
    keep(&mut cluster, 0, "in the image");
    let image = cluster.disk(0).copy();
    for text in ["in a later run", "in the last run"] {
        cluster.restart_after(0, |_| {});
        keep(&mut cluster, 0, text);
    }
    (1..size).for_each(|anchor| cluster.start(anchor));
    cluster.until(|cluster| cluster.members(0)[0].len() == size);
    keep(&mut cluster, 1, "since it grew");
    cluster.allow_splits();
    (cluster, image)
}

/// The image covers the whole server, so it also undoes the record of the last membership.
fn restore(cluster: &mut Cluster, image: &DiskCopy) {
    cluster.kill(0);
    cluster.configure(0, |settings| settings.last_membership = None);
    cluster.restart_after(0, |disk| disk.roll_back(image));
}

fn confirm_while_cut_off(cluster: &mut Cluster, image: &DiskCopy) {
    cluster.isolate(0);
    restore(cluster, image);
    keep(cluster, 0, "confirmed");
}

fn begin_timeline(cluster: &mut Cluster, id: u64) {
    let before = cluster.state(0).history;
    cluster.tell(0, Action::Propose(Command::BeginTimeline { id, accepts_loss: false }));
    cluster.until(|it| it.state(0).history != before);
}

/// A cluster of three that counts its writes, as a server's does. Anchor 0 serves alone from its image.
fn restored_with_counted_writes(seed: u64) -> Cluster {
    let mut cluster = founded(1, 2, seed);
    begin_timeline(&mut cluster, 1);
    let (mut cluster, image) = grow(cluster);
    cluster.isolate(0);
    restore(&mut cluster, &image);
    cluster.until(|cluster| cluster.status(0).serving);
    begin_timeline(&mut cluster, 2);
    cluster
}

fn has_stored(cluster: &Cluster, anchor: usize, text: &str) -> bool {
    cluster.stored(anchor).kept.contains(&text.into())
}

fn awaits_a_choice(cluster: &Cluster) -> bool {
    matches!(cluster.awaited(0), Some(Awaited::Choice(_)))
}

fn all_follow_the_grown_cluster(cluster: &mut Cluster) {
    cluster.commits_through(&Vec::from_iter(cluster.anchors()));
    assert!(cluster.anchors().all(|anchor| has_stored(cluster, anchor, "since it grew")));
}

#[test]
fn what_a_restored_first_anchor_commits_is_kept_although_no_operator_acts() {
    for (size, is_empty, restarts, trust_disk) in
        [(2, false, 0, false), (3, false, 0, true), (3, false, 5, false), (3, true, 1, false)]
    {
        let (mut cluster, image) = grown(size, 1);
        cluster.configure(0, |settings| settings.trust_disk = trust_disk);
        confirm_while_cut_off(&mut cluster, &if is_empty { DiskCopy::default() } else { image });
        for _ in 0..restarts {
            cluster.restart_after(0, |_| {});
            cluster.commits_through(&[0]);
        }
        cluster.heal();
        cluster.run(3 * COMPACT_EVERY);
        assert!(has_stored(&cluster, 0, "confirmed"), "a confirmed commit was given up");
        assert!(awaits_a_choice(&cluster));
        assert_eq!(cluster.take_restarts(), [(0, Error::Recovering)]);

        cluster.isolate(0);
        cluster.restart_after(0, |_| {});
        cluster.always(ms(4_000), |cluster| !cluster.status(0).serving);
    }
}

#[test]
fn the_others_serve_and_restart_while_a_restored_first_anchor_awaits_the_operator() {
    let (mut cluster, image) = grown(3, 2);
    (1..3).for_each(|anchor| cluster.kill(anchor));
    confirm_while_cut_off(&mut cluster, &image);
    cluster.heal();
    for _ in 0..2 {
        (1..3).for_each(|anchor| cluster.restart_after(anchor, |_| {}));
        cluster.commits_through(&[1, 2]);
        cluster.until(awaits_a_choice);
        cluster.always(ms(12_000), |it| !it.status(0).serving && it.status(1).serving);
    }
    assert_eq!(cluster.take_restarts(), [(0, Error::Recovering)]);
}

#[test]
fn the_operator_can_choose_a_restored_first_anchor_or_the_others() {
    for (size, keeps_the_first) in [(2, false), (2, true), (3, false), (3, true)] {
        let (mut cluster, image) = grown(size, 3);
        confirm_while_cut_off(&mut cluster, &image);
        cluster.heal();
        cluster.until(awaits_a_choice);
        assert!(matches!(plan(&mut cluster), Err(Refusal::Split(..) | Refusal::Serving(_))));
        if keeps_the_first {
            choose(&mut cluster, 0);
            cluster.commits_through(&Vec::from_iter(cluster.anchors()));
            assert!(cluster.anchors().all(|anchor| has_stored(&cluster, anchor, "confirmed")));
        } else {
            choose(&mut cluster, 1);
            all_follow_the_grown_cluster(&mut cluster);
        }
        cluster.take_restarts();
    }
}

#[test]
fn a_restored_first_anchor_that_has_run_alone_stops_and_rejoins_on_one_order() {
    let (mut cluster, image) = grown(3, 4);
    cluster.isolate(0);
    restore(&mut cluster, &image);
    cluster.commits_through(&[0]);
    cluster.heal();
    cluster.until(awaits_a_choice);
    choose(&mut cluster, 1);
    cluster.until(|cluster| cluster.state(0).kept.contains(&"since it grew".into()));
    all_follow_the_grown_cluster(&mut cluster);
    assert_eq!(cluster.take_restarts(), [(0, Error::Recovering)]);
}

#[test]
fn a_restored_first_anchor_that_has_run_alone_for_no_client_rejoins_by_itself() {
    let mut cluster = restored_with_counted_writes(4);
    cluster.heal();
    cluster.until(|it| awaits_a_choice(it) || it.state(0).kept.contains(&"since it grew".into()));
    cluster.take_restarts();
    assert!(!awaits_a_choice(&cluster), "it needs an operator");
    all_follow_the_grown_cluster(&mut cluster);
}

#[test]
fn one_that_crashed_before_it_could_count_its_only_write_keeps_it() {
    let mut cluster = restored_with_counted_writes(4);
    cluster.set_idle(true);
    cluster.run(ms(100));
    keep(&mut cluster, 0, "confirmed");
    cluster.restart_after(0, |_| {});
    cluster.heal();
    cluster.until(awaits_a_choice);
    cluster.always(3 * COMPACT_EVERY, awaits_a_choice);
    assert!(has_stored(&cluster, 0, "confirmed"));
    cluster.take_restarts();
}

#[test]
fn a_restored_first_anchor_that_the_others_can_reach_never_serves_from_its_image() {
    for (is_empty, away) in [(false, 0), (true, 0), (false, 13_000)] {
        let (mut cluster, image) = grown(3, 5);
        cluster.kill(0);
        cluster.run(ms(away));
        restore(&mut cluster, &if is_empty { DiskCopy::default() } else { image });
        cluster.always(ms(3_000), |it| {
            !it.status(0).serving || it.state(0).kept.contains(&"since it grew".into())
        });
        all_follow_the_grown_cluster(&mut cluster);
        cluster.take_restarts();
    }
}

#[test]
fn a_restored_first_anchor_and_an_emptied_one_do_not_vouch_for_the_third() {
    let (mut cluster, image) = grown(3, 6);
    cluster.run(ms(2_000));
    let old = cluster.disk(2).copy();
    keep(&mut cluster, 1, "only on the lost disks");
    (1..3).for_each(|anchor| cluster.kill(anchor));
    confirm_while_cut_off(&mut cluster, &image);
    cluster.heal();
    cluster.configure(1, |settings| settings.last_membership = None);
    cluster.restart_after(1, MemoryDisk::wipe);
    cluster.restart_after(2, |disk| disk.roll_back(&old));
    cluster.always(ms(6_000), |cluster| (1..3).all(|anchor| !cluster.status(anchor).serving));
    assert_eq!(cluster.awaited(2), Some(Awaited::Consent));
    cluster.take_restarts();
}

fn amid_faults(seed: u64) {
    let (mut cluster, image) = grown(3, seed);
    let mut random = SmallRng::seed_from_u64(seed);
    confirm_while_cut_off(&mut cluster, &image);
    for _ in 0..16 {
        let anchor = random.random_range(cluster.anchors());
        match random.random_range(0..6) {
            0 | 1 => cluster.restart_after(anchor, |_| {}),
            2 => cluster.kill(anchor),
            3 => cluster.isolate(anchor),
            _ => cluster.heal(),
        }
        let most = 2 << random.random_range(1..12);
        cluster.run(ms(random.random_range(1..most)));
    }
    cluster.heal();
    cluster.anchors().for_each(|anchor| cluster.restart_after(anchor, |_| {}));
    cluster.commits_through(&[1, 2]);
    cluster.until(awaits_a_choice);
    assert!(cluster.take_restarts().iter().all(|(anchor, _)| *anchor == 0));
    assert!(has_stored(&cluster, 0, "confirmed"));
    choose(&mut cluster, 1);
    all_follow_the_grown_cluster(&mut cluster);
    cluster.take_restarts();
}

#[test]
fn after_any_faults_a_restored_first_anchor_and_the_others_each_keep_their_commits() {
    for_seeds("0..12", amid_faults);
}

/// Bug 137.
#[test]
#[should_panic(expected = "it answered from its old image")]
fn a_restored_first_anchor_that_is_cut_off_does_not_answer_from_its_image() {
    let (mut cluster, image) = grown(3, 7);
    cluster.isolate(0);
    restore(&mut cluster, &image);
    cluster.run(ms(5_000));
    assert!(!cluster.status(0).serving, "it answered from its old image");
}

/// The operator may yet keep this anchor's ledger, and decline the others' erasures.
#[test]
fn an_anchor_that_awaits_the_operator_keeps_what_the_others_erase_until_their_ledger_is_chosen() {
    for keeper in [0, 1] {
        let (mut cluster, image) = grown(3, 8);
        confirm_while_cut_off(&mut cluster, &image);
        cluster.heal();
        cluster.until(awaits_a_choice);
        cluster.tell(1, Action::Propose(Command::EraseKept));
        cluster.until(|cluster| cluster.state(1).kept.is_empty());
        cluster.run(3 * COMPACT_EVERY);
        assert_eq!(cluster.stored(0).kept, ["in the image", "confirmed"]);
        choose(&mut cluster, keeper);
        cluster.run(COMPACT_EVERY);
        let has_text = |anchor| cluster.disk(anchor).contains(b"in the image");
        assert!(cluster.anchors().all(|anchor| has_text(anchor) == (keeper == 0)));
        cluster.take_restarts();
    }
}

#[test]
fn an_image_from_before_many_starts_of_the_pilot_rejoins_by_itself() {
    let mut cluster = founded(1, 2, 9);
    cluster.configure(0, |settings| settings.cluster = Some(ClusterId(0)));
    keep(&mut cluster, 0, "in the image");
    let image = cluster.disk(0).copy();
    for _ in 0..65 {
        cluster.restart_after(0, |_| {});
        cluster.commits_through(&[0]);
    }
    (1..3).for_each(|anchor| cluster.start(anchor));
    cluster.until(|cluster| cluster.members(0)[0].len() == 3);
    cluster.run(ms(1_000));
    restore(&mut cluster, &image);
    cluster.until(|cluster| awaits_a_choice(cluster) || cluster.status(0).serving);
    assert!(cluster.status(0).serving, "it needs an operator");
}
