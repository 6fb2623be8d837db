//! A replica whose state differs from the others'.

use draftmesh_replication::{Error, MemoryDisk};
use protocol::cluster::Awaited;

use crate::branches::force_recovery;
use crate::cluster::{Cluster, ms};
use crate::random_faults::for_seeds;

#[test]
fn a_replica_whose_state_differs_is_repaired_whether_it_leads_follows_or_learns() {
    for role in 0..4 {
        let mut cluster = Cluster::serving(4, role as u64);
        let stray = cluster.roles::<4>()[role];
        cluster.corrupt_for_good(stray);
        assert!(cluster.until(|cluster| !cluster.status(stray).serving) < ms(2_500));
        cluster.recovers();
        assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept.is_empty()));
        assert!(
            matches!(cluster.take_restarts()[..], [(it, Error::Diverged { .. })] if it == stray)
        );
    }
}

/// Two voters: a cluster of two, or one of three whose third has been dead for a while.
fn two_voters(size: usize, compact_every_ms: u64) -> (Cluster, [usize; 2]) {
    let mut cluster = Cluster::new(size, 4);
    for anchor in cluster.anchors() {
        cluster.configure(anchor, |settings| settings.compact_every = ms(compact_every_ms));
    }
    cluster.recovers();
    let voters: [usize; 2] = cluster.roles();
    if let Some(third) = cluster.anchors().find(|anchor| !voters.contains(anchor)) {
        cluster.cut_power(third);
        cluster.until(|cluster| cluster.members(voters[0])[1] == [third]);
    }
    (cluster, voters)
}

#[test]
fn of_two_voters_the_corrupt_one_is_cured_from_its_own_disk_whether_it_leads_or_follows() {
    for (size, role) in [(2, 0), (2, 1), (3, 0), (3, 1)] {
        let (mut cluster, voters) = two_voters(size, 600_000);
        cluster.corrupt_for_good(voters[role]);
        cluster.run(ms(10_000));
        let dead = cluster.anchors().filter(|anchor| !voters.contains(anchor));
        dead.for_each(|third| cluster.start(third));
        cluster.recovers();
        assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept.is_empty()));
        let restarts = cluster.take_restarts();
        assert!(restarts.iter().all(|(_, why)| matches!(why, Error::Disputed { .. })));
    }
}

/// Has one of two voters apply a command wrongly, and runs until both have replayed their disks.
fn dispute(cluster: &mut Cluster, corrupt: usize) {
    cluster.misapply(corrupt);
    cluster.run(ms(8_000));
    let restarts = cluster.take_restarts();
    assert!(restarts.len() <= 2 && restarts.iter().all(|(_, why)| !is_emptied(why)));
}

fn is_emptied(why: &Error) -> bool {
    !matches!(why, Error::Disputed { .. } | Error::Damaged { .. })
}

pub(crate) fn none_serves(cluster: &Cluster) -> bool {
    cluster.anchors().all(|anchor| !cluster.status(anchor).serving)
}

#[test]
fn two_voters_that_differ_for_good_keep_their_copies_and_serve_only_once_the_fault_is_mended() {
    for role in 0..2 {
        let (mut cluster, voters) = two_voters(2, 100);
        let (corrupt, sound) = (voters[role], voters[1 - role]);
        dispute(&mut cluster, corrupt);
        cluster.always(ms(20_000), none_serves);
        assert!(voters.iter().all(|&voter| cluster.awaited(voter) == Some(Awaited::Agreement)));
        assert!(!cluster.state(corrupt).kept.is_empty() && cluster.state(sound).kept.is_empty());
        cluster.mend_release(corrupt);
        cluster.restart_after(corrupt, |_| {});
        cluster.recovers();
        assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept.is_empty()));
    }
}

#[test]
fn a_third_anchor_ends_a_dispute_in_favour_of_the_sound_voter_whichever_leads() {
    for (role, is_emptied) in [(0, false), (1, false), (0, true), (1, true)] {
        let (mut cluster, voters) = two_voters(3, 100);
        let (corrupt, sound) = (voters[role], voters[1 - role]);
        let third = 3 - corrupt - sound;
        dispute(&mut cluster, corrupt);
        cluster.restart_after(third, |disk| _ = is_emptied.then(|| disk.wipe()));
        cluster.always(ms(20_000), |it| it.state(third).kept.is_empty());
        recovers_from(&mut cluster, sound);
    }
}

#[test]
fn neither_restarts_nor_an_emptied_disk_end_a_dispute_or_spread_the_damage() {
    for role in 0..2 {
        let (mut cluster, voters) = two_voters(2, 100);
        let (corrupt, sound) = (voters[role], voters[1 - role]);
        dispute(&mut cluster, corrupt);
        for restarted in [vec![corrupt], vec![sound], vec![sound, corrupt]] {
            restarted.into_iter().for_each(|anchor| cluster.restart_after(anchor, |_| {}));
            cluster.always(ms(6_000), none_serves);
        }
        cluster.restart_after(sound, MemoryDisk::wipe);
        cluster.always(ms(6_000), |it| none_serves(it) && it.state(sound).kept.is_empty());
        assert!(voters.iter().all(|&voter| cluster.stored(voter).kept.is_empty()));
        assert_is_kept(&cluster, sound);
    }
}

#[test]
fn if_the_corrupt_voter_is_stopped_during_a_dispute_a_recovery_has_the_sound_one_serve() {
    for role in 0..2 {
        let (mut cluster, voters) = two_voters(2, 100);
        let (corrupt, sound) = (voters[role], voters[1 - role]);
        dispute(&mut cluster, corrupt);
        cluster.cut_power(corrupt);
        force_recovery(&mut cluster);
        cluster.recovers_on(&[sound]);
        assert!(cluster.state(sound).kept.is_empty());
        let restarts = cluster.take_restarts();
        assert!(restarts.iter().all(|(_, why)| matches!(why, Error::Recovering)));
    }
}

#[track_caller]
pub(crate) fn assert_is_kept(cluster: &Cluster, sound: usize) {
    let is_lost = cluster.take_restarts().iter().any(|(it, why)| *it == sound && is_emptied(why));
    assert!(!is_lost && cluster.state(sound).kept.is_empty(), "the sound copy was lost");
}

/// Runs until everyone serves a state with no damage, which `sound` has kept throughout.
#[track_caller]
pub(crate) fn recovers_from(cluster: &mut Cluster, sound: usize) {
    cluster.recovers();
    assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept.is_empty()));
    assert_is_kept(cluster, sound);
}

#[test]
fn a_third_anchor_that_returns_before_the_next_checkpoint_does_not_outvote_the_sound_voter() {
    for wait in [1_000, 1_700, 2_400] {
        let (mut cluster, [corrupt, sound]) = two_voters(3, 100);
        cluster.run(ms(wait));
        cluster.corrupt_for_good(corrupt);
        cluster.start(3 - corrupt - sound);
        cluster.run(ms(10_000));
        assert_is_kept(&cluster, sound);
    }
}

#[test]
fn a_voter_that_was_away_and_copies_a_corrupt_leader_does_not_outvote_the_sound_one() {
    for (role, away) in [(0, 1), (1, 0), (1, 2)] {
        for (wait, absence) in [(0, 2_500), (700, 2_500), (0, 5_000)] {
            let mut cluster = Cluster::serving(3, wait);
            let roles: [usize; 3] = cluster.roles();
            let (corrupt, sound) = (roles[role], roles[3 - role - away]);
            cluster.run(ms(wait));
            cluster.corrupt_for_good(corrupt);
            cluster.hold(roles[away]);
            cluster.run(ms(absence));
            cluster.heal();
            cluster.run(ms(10_000));
            assert_is_kept(&cluster, sound);
            recovers_from(&mut cluster, sound);
        }
    }
}

fn stop_for(cluster: &mut Cluster, anchor: usize, absence: u64) {
    cluster.kill(anchor);
    cluster.run(ms(absence));
    cluster.start(anchor);
    cluster.run(ms(10_000));
}

#[test]
fn a_sound_voter_that_goes_away_just_after_a_corrupt_leader_is_copied_keeps_its_state() {
    for_seeds("0..4", |seed| {
        let mut cluster = Cluster::serving(3, seed);
        let [corrupt, copy, sound] = cluster.roles();
        cluster.hold(copy);
        cluster.run(ms(4_000 + 500 * seed));
        cluster.corrupt_for_good(corrupt);
        cluster.heal();
        if seed % 2 == 1 {
            cluster.restart_after(copy, MemoryDisk::wipe);
        }
        let end = cluster.now() + ms(1_000);
        cluster.until(|cluster| !cluster.state(copy).kept.is_empty() || cluster.now() > end);
        stop_for(&mut cluster, sound, [3_000, 15_000][seed as usize / 2 % 2]);
        assert_is_kept(&cluster, sound);
    });
}

/// The leader is corrupted just as one follower goes away and the other needs a copy of its state.
fn copy_a_corrupt_leader_with_no_witness(seed: u64, corrupt_leader: fn(&Cluster, usize)) {
    let mut cluster = Cluster::serving(3, seed);
    let [corrupt, copy, sound] = cluster.roles();
    cluster.hold(copy);
    cluster.run(ms(2_500));
    corrupt_leader(&cluster, corrupt);
    cluster.kill(sound);
    cluster.heal();
    cluster.run(ms(8_000));
    cluster.start(sound);
    cluster.run(ms(10_000));
    assert_is_kept(&cluster, sound);
    recovers_from(&mut cluster, sound);
}

#[test]
fn a_sound_voter_that_is_already_away_when_a_corrupt_leader_is_copied_keeps_its_state() {
    for_seeds("0..4", |seed| copy_a_corrupt_leader_with_no_witness(seed, Cluster::corrupt_state));
}

#[test]
fn a_sound_voter_that_is_away_keeps_its_state_although_a_replay_repeats_the_leaders_damage() {
    copy_a_corrupt_leader_with_no_witness(0, Cluster::corrupt_for_good);
}

/// Bug 164.
#[test]
#[should_panic(expected = "it serves from a corrupt state")]
fn a_replica_whose_memory_is_corrupt_stops_serving_before_it_answers_again() {
    let mut cluster = Cluster::serving(3, 0);
    let [_, stray] = cluster.roles();
    cluster.corrupt_state(stray);
    cluster.run(ms(50));
    assert!(!cluster.status(stray).serving, "it serves from a corrupt state");
}

#[test]
fn a_faulty_release_is_not_outvoted_over_and_over_before_the_first_snapshot() {
    for role in 0..2 {
        let mut cluster = Cluster::new(3, 21);
        cluster.anchors().for_each(|it| cluster.configure(it, |it| it.compact_every = ms(300_000)));
        cluster.recovers();
        cluster.misapply(cluster.roles::<3>()[role]);
        cluster.run(ms(20_000));
        let restarts = cluster.take_restarts();
        assert!((1..=2).contains(&restarts.len()), "{restarts:?}");
        cluster.recovers();
    }
}
