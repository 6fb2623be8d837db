//! A replica that checks its state by replaying its own disk.

use draftmesh_replication::{Disk, Error};

use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::divergence::recovers_from;
use crate::notes::Command;
use crate::random_faults::for_seeds;
use crate::sockets::Firewall;

/// Also returns the leader, that follower and the other.
fn with_a_follower_held_past_a_compaction(seed: u64) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::serving(3, seed);
    let roles @ [_, copy, _] = cluster.roles();
    cluster.hold(copy);
    cluster.run(COMPACT_EVERY + ms(300 * (seed % 12)));
    (cluster, roles)
}

#[test]
fn a_leader_that_goes_bad_while_both_followers_are_away_damages_no_disk() {
    for_seeds("0..4", |seed| {
        let (mut cluster, [corrupt, _, sound]) = with_a_follower_held_past_a_compaction(seed);
        cluster.corrupt_state(corrupt);
        cluster.kill(sound);
        cluster.run(COMPACT_EVERY);
        cluster.heal();
        cluster.run(ms(8_000));
        assert!(cluster.anchors().all(|anchor| cluster.stored(anchor).kept.is_empty()));
        cluster.start(sound);
        recovers_from(&mut cluster, sound);
    });
}

#[test]
fn a_lone_replica_whose_memory_goes_bad_is_cured_when_it_next_compacts_its_log() {
    let mut cluster = Cluster::serving(1, 0);
    cluster.run(COMPACT_EVERY);
    cluster.corrupt_state(0);
    cluster.run(COMPACT_EVERY);
    assert!(matches!(cluster.take_restarts()[..], [(0, Error::Damaged { .. })]));
    recovers_from(&mut cluster, 0);
}

/// The only other voter needs a copy, and the leader has no one to compare its state with.
fn needing_a_copy() -> (Cluster, [usize; 2]) {
    let mut cluster = Cluster::serving(3, 0);
    let [leader, behind, dead] = cluster.roles();
    cluster.isolate(behind);
    cluster.run(COMPACT_EVERY);
    cluster.kill(dead);
    (cluster, [leader, behind])
}

#[test]
fn a_sound_leader_with_no_witness_is_copied_at_once() {
    let (mut cluster, survivors) = needing_a_copy();
    cluster.heal();
    assert!(cluster.commits_through(&survivors) < ms(2_000));
}

/// Replaces the first bytes of a stored snapshot, and returns those that were there.
fn overwrite_snapshot(cluster: &Cluster, anchor: usize, bytes: [u8; 3]) -> [u8; 3] {
    let disk = cluster.disk(anchor);
    let snapshot = disk.list().unwrap().into_iter().find(|name| name.starts_with("snapshot"));
    let (file, mut old) = (disk.open(&snapshot.unwrap()).unwrap(), [0; 3]);
    file.read(0, &mut old).unwrap();
    file.write(0, &bytes).unwrap();
    old
}

#[test]
fn a_leader_whose_stored_snapshot_has_gone_bad_is_still_copied_and_stores_a_good_one() {
    let (mut cluster, survivors @ [leader, _]) = needing_a_copy();
    overwrite_snapshot(&cluster, leader, *b"rot");
    cluster.heal();
    cluster.recovers_on(&survivors);
    cluster.run(COMPACT_EVERY);
    assert!(!cluster.stored(leader).notes.is_empty());
}

#[test]
fn damage_that_the_last_checked_state_shares_reaches_neither_a_copy_nor_a_disk() {
    for_seeds("0..4", |seed| {
        let (mut cluster, [corrupt, _, sound]) = with_a_follower_held_past_a_compaction(seed);
        cluster.state(corrupt).old_record.damage();
        cluster.kill(sound);
        cluster.run(COMPACT_EVERY * (seed % 2) as u32);
        cluster.heal();
        cluster.run(ms(8_000));
        cluster.start(sound);
        recovers_from(&mut cluster, sound);
        let mut states = cluster.anchors().flat_map(|it| [cluster.state(it), cluster.stored(it)]);
        assert!(!states.any(|it| it.old_record.is_damaged()), "the damage has stayed");
    });
}

#[test]
fn a_state_that_could_not_be_checked_is_not_where_the_next_replay_begins() {
    let (mut cluster, [leader, behind]) = needing_a_copy();
    cluster.run(COMPACT_EVERY);
    cluster.state(leader).old_record.damage();
    let sound_bytes = overwrite_snapshot(&cluster, leader, *b"rot");
    cluster.heal();
    cluster.always(COMPACT_EVERY, |cluster| !cluster.state(behind).old_record.is_damaged());
    overwrite_snapshot(&cluster, leader, sound_bytes);
    cluster.run(2 * COMPACT_EVERY);
    assert!(!cluster.stored(leader).old_record.is_damaged(), "the damage has reached its disk");
    assert!(matches!(cluster.take_restarts()[..], [(it, Error::Damaged { .. })] if it == leader));
}

#[test]
fn a_command_that_goes_bad_in_the_leaders_log_after_it_was_sent_reaches_no_state() {
    for_seeds("0..4", |seed| {
        let mut cluster = Cluster::serving(3, seed);
        let [leader, copy, sound] = cluster.roles();
        cluster.hold(copy);
        cluster.run(COMPACT_EVERY);
        // The command is sent at once, and is applied only when this disk has it.
        cluster.disk(sound).set_delay(ms(100));
        cluster.tell(leader, Action::Propose(Command::Keep("text".into())));
        cluster.run(ms(50));
        assert!(cluster.state(leader).kept.is_empty());
        cluster.corrupt_command(leader, "text");
        cluster.run(ms(250));
        cluster.disk(sound).set_delay(ms(2));
        cluster.kill(sound);
        cluster.heal();
        cluster.run(2 * COMPACT_EVERY);
        cluster.start(sound);
        cluster.recovers();
        let restarts = cluster.take_restarts();
        assert!(cluster.anchors().all(|it| cluster.state(it).kept == ["text"]), "it has spread");
        assert!(matches!(restarts[..], [(it, Error::Damaged { .. })] if it == leader));
    });
}

#[test]
fn a_snapshot_that_goes_bad_on_its_way_to_a_follower_never_becomes_its_state() {
    let mut cluster = Cluster::serving(3, 0);
    let [leader, behind] = cluster.roles();
    cluster.isolate(behind);
    cluster.tell(leader, Action::Propose(Command::Keep("sound".into())));
    cluster.run(2 * COMPACT_EVERY);
    cluster.set_firewall(behind, Firewall::Garbling("sound"));
    cluster.heal();
    cluster.always(ms(2_000), |cluster| cluster.state(behind).kept.iter().all(|it| it == "sound"));
    cluster.recovers();
    assert_eq!(cluster.stored(behind).kept, ["sound"]);
    assert!(matches!(cluster.take_restarts()[..], [(it, Error::Damaged { .. })] if it == behind));
}

#[test]
fn a_damaged_leader_whose_disk_hangs_sends_only_its_confirmed_state() {
    let (mut cluster, [leader, behind]) = needing_a_copy();
    cluster.disk(leader).set_delay(ms(30_000));
    cluster.corrupt_state(leader);
    cluster.heal();
    let before = cluster.state(behind).notes.len();
    cluster.always(ms(25_000), |cluster| cluster.state(behind).kept.is_empty());
    assert!(cluster.state(behind).notes.len() > before, "it was sent no snapshot");
    cluster.disk(leader).set_delay(ms(2));
    cluster.start(3 - leader - behind);
    cluster.run(ms(30_000));
    recovers_from(&mut cluster, behind);
}

#[test]
fn a_sound_leader_whose_disk_hangs_is_still_copied_so_that_the_others_can_go_on() {
    for hung_for in [ms(0), COMPACT_EVERY] {
        let mut cluster = Cluster::serving(3, 0);
        let [leader, behind, other] = cluster.roles();
        cluster.isolate(behind);
        cluster.run(COMPACT_EVERY);
        cluster.disk(leader).set_delay(ms(50_000));
        cluster.run(hung_for);
        cluster.heal();
        cluster.recovers_on(&[behind, other]);
    }
}

#[test]
fn a_leader_whose_memory_and_snapshot_have_both_gone_bad_passes_on_neither() {
    let (mut cluster, [leader, behind]) = needing_a_copy();
    cluster.state(leader).old_record.damage();
    overwrite_snapshot(&cluster, leader, *b"rot");
    cluster.heal();
    cluster.always(ms(15_000), |cluster| !cluster.state(behind).old_record.is_damaged());
    cluster.start(3 - leader - behind);
    cluster.recovers();
    assert!(cluster.anchors().all(|anchor| !cluster.state(anchor).old_record.is_damaged()));
    assert!(matches!(cluster.take_restarts()[..], [(it, Error::Damaged { .. })] if it == leader));
}
