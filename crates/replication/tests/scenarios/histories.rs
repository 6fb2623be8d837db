//! A follower that needs a snapshot, and computes its state from the leader's history.

use draftmesh_replication::MemoryDisk;

use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::divergence::{assert_is_kept, recovers_from};
use crate::notes::Command;
use crate::random_faults::for_seeds;

/// Returns the leader, a follower that is cut off and will need a snapshot, and the other follower.
pub(crate) fn with_a_follower_left_behind(seed: u64, trust_disk: bool) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::new(3, seed);
    cluster.anchors().for_each(|anchor| cluster.configure(anchor, |it| it.trust_disk = trust_disk));
    cluster.recovers();
    let roles @ [_, behind, _] = cluster.roles();
    cluster.isolate(behind);
    cluster.run(COMPACT_EVERY + ms(300 * (seed % 12)));
    (cluster, roles)
}

fn is_sound(cluster: &Cluster, anchor: usize) -> bool {
    cluster.state(anchor).kept.is_empty()
}

#[test]
fn a_leaders_lasting_damage_reaches_neither_a_follower_that_is_behind_nor_one_that_is_away() {
    for_seeds("0..8", |seed| {
        let (mut cluster, [corrupt, behind, away]) = with_a_follower_left_behind(seed, false);
        cluster.corrupt_for_good(corrupt);
        cluster.kill(away);
        // The leader may have stored the damage, and compacted its log, before the follower returns.
        cluster.run(COMPACT_EVERY * (seed % 2) as u32);
        cluster.heal();
        cluster.always(3 * COMPACT_EVERY, |cluster| is_sound(cluster, behind));
        cluster.start(away);
        cluster.always(ms(10_000), |cluster| is_sound(cluster, behind) && is_sound(cluster, away));
        recovers_from(&mut cluster, away);
    });
}

#[test]
fn a_follower_with_an_empty_disk_helps_to_outvote_a_leader_with_lasting_damage() {
    for_seeds("0..4", |seed| {
        let (mut cluster, [corrupt, emptied, sound]) = with_a_follower_left_behind(seed, false);
        cluster.corrupt_for_good(corrupt);
        cluster.restart_after(emptied, MemoryDisk::wipe);
        cluster.heal();
        cluster.always(ms(10_000), |cluster| is_sound(cluster, emptied));
        recovers_from(&mut cluster, sound);
    });
}

#[test]
fn text_that_was_erased_after_the_agreed_state_reaches_neither_the_followers_readers_nor_its_disk()
{
    const SECRET: &str = "what a patron asked";
    let (mut cluster, [leader, behind, away]) = with_a_follower_left_behind(0, false);
    cluster.tell(leader, Action::Propose(Command::Keep(SECRET.into())));
    cluster.run(COMPACT_EVERY);
    cluster.tell(leader, Action::Propose(Command::EraseKept));
    cluster.until(|cluster| is_sound(cluster, leader));
    cluster.kill(away);
    cluster.run(COMPACT_EVERY);
    cluster.heal();
    cluster.always(ms(1_000), |cluster| {
        is_sound(cluster, behind) && !cluster.disk(behind).contains(SECRET.as_bytes())
    });
    cluster.recovers_on(&[leader, behind]);
}

#[test]
fn a_leader_whose_history_has_outgrown_its_limit_is_copied_with_the_third_voter_away() {
    let mut cluster = Cluster::new(3, 0);
    cluster.anchors().for_each(|it| cluster.configure(it, |it| it.max_history_bytes = 50_000));
    cluster.recovers();
    let [leader, behind, away] = cluster.roles();
    cluster.isolate(behind);
    cluster.set_bulk(60_000);
    cluster.run(COMPACT_EVERY);
    cluster.set_bulk(0);
    cluster.kill(away);
    cluster.heal();
    cluster.recovers_on(&[leader, behind]);
}

#[test]
fn a_sound_voter_that_is_away_keeps_its_state_although_the_damaged_leader_has_restarted() {
    let (mut cluster, [corrupt, _, sound]) = with_a_follower_left_behind(0, true);
    cluster.corrupt_for_good(corrupt);
    cluster.kill(sound);
    cluster.run(COMPACT_EVERY);
    cluster.restart_after(corrupt, |_| {});
    cluster.heal();
    cluster.run(3 * COMPACT_EVERY);
    cluster.start(sound);
    cluster.run(ms(10_000));
    assert_is_kept(&cluster, sound);
}
