//! What the next process makes of the counts that a crashed one has left.

use std::fs;

use protocol::terminals::TokenBatch;
use protocol::usage::BatchId;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const SENDER: u64 = 7;
const DESKS: u64 = 5;

/// The ledger's list, with its rule for repeated batches.
#[derive(Clone, Default)]
struct Replica {
    list: TerminalList,
    latest_number: u64,
}

impl Replica {
    fn offer(&mut self, number: u64, changes: ListChanges) {
        if number > self.latest_number {
            self.latest_number = number;
            self.list.apply(changes, Duration::ZERO);
        }
    }

    /// Its rows once it has been offered the batches in a `file`.
    fn recovered(&self, file: &[TokenBatch]) -> Vec<Terminal> {
        let mut replica = self.clone();
        file.iter().for_each(|batch| replica.offer(batch.id.number, batch.to_changes()));
        replica.list.after(None).map(|(_, row, _)| row.clone()).collect()
    }
}

fn total(rows: &[Terminal]) -> u64 {
    rows.iter().map(|row| row.tokens).sum()
}

/// An anchor whose terminals have joined, and a ledger that lists them.
fn with_desks() -> (Recent, Replica) {
    let (mut recent, mut replica) = (Recent::default(), Replica::default());
    (0..DESKS).for_each(|desk| recent.join(PeerId(desk), peer(1, &desk.to_string()), 1));
    let sightings = recent.take_sightings(BATCH_ROWS, false, 1);
    replica.offer(recent.batch_number, ListChanges { sightings, ..ListChanges::default() });
    (recent, replica)
}

fn accept(recent: &mut Recent, desk: u64, tokens: u64, now_ms: u64) {
    let accepted_tokens = [(PeerId(desk), tokens)].into();
    recent.take_sample(PoolSample { accepted_tokens, peers: Vec::new() }, |_| "".into(), now_ms);
}

#[test]
fn a_crash_at_any_step_loses_no_written_count_and_no_older_file_counts_a_token_twice() {
    for seed in 0..30 {
        let (mut rng, (mut recent, mut replica)) = (StdRng::seed_from_u64(seed), with_desks());
        let (mut supplied, mut in_flight, mut files) = (0, None, Vec::new());
        for now_ms in (1..100).map(|step| step * REFRESH_MS / 20) {
            if rng.random() {
                let tokens = rng.random_range(1..100);
                accept(&mut recent, rng.random_range(0..DESKS), tokens, now_ms);
                supplied += tokens;
            } else if let Some((number, changes)) = in_flight.take() {
                replica.offer(number, changes);
            } else {
                rng.random_bool(0.2).then(|| recent.hasten_tokens());
                recent.saved = replica.list.clone();
                let sightings = recent.take_sightings(rng.random_range(1..4), false, now_ms);
                let changes = ListChanges { now_ms, sightings, expired: Vec::new() };
                in_flight = Some((recent.batch_number, changes));
            }
            let file = recent.last_batches(SENDER);
            assert_eq!(total(&replica.recovered(&file)), supplied, "seed {seed}");
            files.push(file);
            for old in &files {
                let rows = replica.recovered(&[&old[..], &old[..]].concat());
                assert!(total(&rows) <= supplied, "seed {seed}");
            }
        }
    }
}

#[test]
fn recovered_counts_change_nothing_else_in_a_row_and_bring_no_forgotten_terminal_back() {
    let (mut recent, mut replica) = with_desks();
    (0..DESKS).for_each(|desk| accept(&mut recent, desk, 9, 2));
    let expired = vec![Retirement { id: peer(1, "0").id, last_seen_ms: 1 }];
    replica.list.apply(ListChanges { expired, ..ListChanges::default() }, Duration::ZERO);
    let expected = replica.recovered(&[]).into_iter().map(|row| Terminal { tokens: 9, ..row });
    assert_eq!(replica.recovered(&recent.last_batches(SENDER)), Vec::from_iter(expected));
}

#[test]
fn the_file_keeps_a_crashed_processs_counts_through_a_second_crash_unless_it_is_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("counts.json");
    let batches = [1, 2].map(|sender| TokenBatch {
        id: BatchId { sender, number: 1 },
        tokens: vec![(peer(1, "desk").id, 12_345)],
    });
    batches.iter().for_each(|batch| CountsFile::open(path.clone()).write(vec![batch.clone()]));
    assert_eq!(CountsFile::open(path.clone()).inherited, batches);
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("12345", "92345")).unwrap();
    assert_eq!(CountsFile::open(path).inherited, []);
}
