use protocol::AnchorId;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::raft::Ballot;

/// Each entry of a log, with the history after it.
type Entries = Vec<(LogId, History)>;

/// Adds up to `most` entries, of which the first follows an election. Few ballots are used, so two logs that go on
/// from one image often have the same.
fn continued(log: &[(LogId, History)], most: u64, random: &mut SmallRng) -> Entries {
    let mut log = log.to_vec();
    let (mut ballot, mut history) = match log.last() {
        Some((last, history)) => (last.leader_id, history.clone()),
        None => (Ballot { term: 0, node_id: AnchorId(0) }, History::default()),
    };
    for step in 0..random.random_range(1..=most) {
        match if step == 0 { 0 } else { random.random_range(0..6) } {
            0 => {
                ballot =
                    Ballot { term: ballot.term + 1, node_id: AnchorId(random.random_range(0..2)) }
            }
            1 => history.begin_timeline(random.random(), false),
            2 if history != History::default() => history.writes += 1,
            _ => {}
        }
        log.push((LogId::new(ballot, log.len() as u64), history.clone()));
    }
    log
}

/// The record of a replica that has applied `log` in batches, has been sent snapshots, and has restarted.
fn applied(log: &[(LogId, History)], random: &mut SmallRng) -> Commits {
    let (mut commits, mut header, mut next) = (Commits::default(), Commits::default(), 0);
    while next < log.len() {
        let end = log.len().min(next + random.random_range(1..5));
        let batch = &log[if random.random_bool(0.2) { end - 1 } else { next }..end];
        if commits.note(batch.iter().map(|it| it.0), log[end - 1].1.clone()) {
            header = commits.clone();
        }
        next = end;
        if random.random_bool(0.2) {
            let progress = commits.progress().unwrap();
            commits = header.clone();
            commits.advance_to(progress);
            next = next.saturating_sub(random.random_range(0..6));
        }
    }
    commits
}

#[test]
fn no_two_records_of_one_log_have_parted() {
    for seed in 0..5_000 {
        let random = &mut SmallRng::seed_from_u64(seed);
        // The long logs have more leaders and timelines than are remembered.
        let log = continued(&[], if seed % 500 == 0 { 12_000 } else { 40 }, random);
        let start = &log[..random.random_range(0..=log.len())];
        let (behind, ahead) = (applied(start, random), applied(&log, random));
        assert!(!behind.has_parted_from(&ahead), "seed {seed}");
        assert!(ahead.entries.covers(&behind.entries), "seed {seed}");
        assert_eq!(ahead.history, log[log.len() - 1].1, "seed {seed}");

        let old = || start.iter().filter(|it| it.1 == History::default()).map(|it| it.0);
        let upgraded =
            Commits::of_old_log(old().take(random.random_range(0..9)), old().next_back());
        assert!(!upgraded.has_parted_from(&ahead), "seed {seed}");
    }
}

#[test]
fn a_log_that_has_lost_a_write_has_parted_once_it_begins_a_timeline() {
    let mut losses = 0;
    for seed in 0..5_000 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let image = continued(&[], 20, random);
        let [later, since] = [(); 2].map(|()| continued(&image, 20, random));
        let before = &image[image.len() - 1].1;
        // An anchor begins a timeline before it takes any write.
        let first_change = since[image.len()..].iter().find(|it| it.1 != *before);
        let has_begun = first_change.is_some_and(|it| it.1.writes == before.writes);
        let [later, since] = [later, since].map(|log| applied(&log, random));
        if later.history.writes > before.writes && has_begun {
            assert!(later.has_parted_from(&since), "seed {seed}");
            losses += 1;
        }
    }
    assert!(losses > 1_000);
}
