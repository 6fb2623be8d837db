//! A ledger serves no client once a later disk has shown that it lost writes.

use draftmesh_replication::MemoryDisk;

use crate::branches::keep;
use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::notes::{CHAT, Command};
use crate::rollbacks::{begin_timeline, go_on, roll_back_after, rolled_back};
use crate::splits::serve_apart;

const VOTERS: [usize; 3] = [0, 1, 2];
const LEARNER: usize = 3;

fn are_paused(cluster: &Cluster, anchors: &[usize]) -> bool {
    anchors.iter().all(|anchor| cluster.is_paused(*anchor))
}

fn none_is_paused(cluster: &Cluster) -> bool {
    !cluster.anchors().any(|anchor| cluster.is_paused(anchor))
}

#[test]
fn a_later_disk_pauses_the_others_through_restarts_until_an_operator_accepts_the_loss() {
    let (mut cluster, _) = rolled_back(4, 1);
    go_on(&mut cluster);
    assert!(none_is_paused(&cluster));
    cluster.start(LEARNER);
    assert!(cluster.until(|it| are_paused(it, &VOTERS)) < ms(1_000));
    cluster.run(ms(100));
    cluster.kill(LEARNER);
    VOTERS.into_iter().for_each(|voter| cluster.restart_after(voter, |_| {}));
    cluster.commits_through(&VOTERS);
    cluster.restart_after(0, MemoryDisk::wipe);
    cluster.commits_through(&VOTERS);
    assert!(are_paused(&cluster, &VOTERS));
    begin_timeline(&mut cluster, 3, true);
    cluster.until(none_is_paused);
    cluster.start(LEARNER);
    cluster.always(ms(3_000), |it| !VOTERS.iter().any(|voter| it.is_paused(*voter)));
    cluster.take_restarts();
}

#[test]
fn it_pauses_them_all_although_it_reaches_only_a_follower_or_cannot_dial_out() {
    for can_dial in [true, false] {
        let (mut cluster, _) = rolled_back(4, 2);
        go_on(&mut cluster);
        let leader = cluster.status(0).leader.unwrap().0 as usize;
        for voter in VOTERS {
            if !can_dial || voter != (leader + 1) % 3 {
                cluster.block_dialling(LEARNER, voter);
            }
            if can_dial {
                cluster.block_dialling(voter, LEARNER);
            }
        }
        cluster.start(LEARNER);
        cluster.until(|it| are_paused(it, &VOTERS));
    }
}

#[test]
fn voters_that_start_beside_a_later_disk_are_paused_as_soon_as_they_have_begun_a_timeline() {
    let (mut cluster, _) = rolled_back(4, 3);
    cluster.start(LEARNER);
    cluster.commits_through(&VOTERS);
    begin_timeline(&mut cluster, 2, false);
    assert!(cluster.is_paused(1));
}

#[test]
fn the_later_disks_are_not_paused_once_all_have_been_put_back() {
    let (mut cluster, later) = rolled_back(3, 4);
    go_on(&mut cluster);
    for anchor in VOTERS {
        cluster.restart_after(anchor, |disk| disk.roll_back(&later[anchor]));
        cluster.run(ms(1_000));
    }
    cluster.commits_through(&VOTERS);
    cluster.always(ms(2_000), none_is_paused);
}

#[test]
fn an_old_disk_pauses_nothing() {
    let mut cluster = Cluster::serving(3, 5);
    begin_timeline(&mut cluster, 1, false);
    keep(&mut cluster, 1, "early");
    cluster.run(ms(300));
    let image = cluster.disk(0).copy();
    begin_timeline(&mut cluster, 2, false);
    keep(&mut cluster, 1, "late");
    cluster.restart_after(0, |disk| disk.roll_back(&image));
    cluster.always(ms(3_000), none_is_paused);
    cluster.recovers();
}

/// See `journal/bugs/bug-1617-rolled-back-anchors-serve-beside-a-later-disk.md`.
#[test]
#[should_panic(expected = "the stopped ledger keeps the text")]
fn erased_text_leaves_a_ledger_that_has_stopped_for_a_rival() {
    let mut cluster = serve_apart(3, 6);
    [0, 1].into_iter().for_each(|side| keep(&mut cluster, side, CHAT));
    cluster.heal();
    cluster.until(|it| !it.status(1).serving && !it.status(2).serving);
    if !cluster.is_paused(0) {
        cluster.tell(0, Action::Propose(Command::EraseKept));
        cluster.run(3 * COMPACT_EVERY);
        assert!(!cluster.disk(1).contains(CHAT.as_bytes()), "the stopped ledger keeps the text");
    }
    cluster.take_restarts();
}

/// Bug 2086.
#[test]
#[should_panic(expected = "the revocation is lost")]
fn a_revocation_is_repeated_from_a_later_disk_that_was_away_when_the_loss_was_accepted() {
    const KEY: &str = "a key that has leaked";
    let is_revoked = |it: &Cluster, anchor| it.state(anchor).kept.iter().any(|text| text == KEY);
    let mut cluster = Cluster::serving(4, 7);
    begin_timeline(&mut cluster, 1, false);
    roll_back_after(&mut cluster, |cluster| {
        cluster.tell(0, Action::Propose(Command::Revoke(KEY.into())));
        cluster.until(|it| it.state(LEARNER).kept == [KEY]);
        cluster.run(ms(300));
    });
    go_on(&mut cluster);
    cluster.start(LEARNER);
    cluster.until(|it| are_paused(it, &VOTERS));
    cluster.kill(LEARNER);
    assert_eq!(cluster.stored(LEARNER).kept, [KEY]);
    begin_timeline(&mut cluster, 3, true);
    cluster.until(none_is_paused);
    assert!(!is_revoked(&cluster, 0));

    cluster.start(LEARNER);
    cluster.run(2 * COMPACT_EVERY);
    cluster.take_restarts();
    // To wait for another choice, which could read the disk, would do as well.
    let waits = are_paused(&cluster, &VOTERS) && cluster.stored(LEARNER).kept == [KEY];
    assert!(is_revoked(&cluster, 0) || waits, "the revocation is lost");
}
