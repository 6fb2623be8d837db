//! The memory that a full ledger really takes. It is measured in a process that runs no other test.

use std::io::{BufWriter, Read, Seek};
use std::ops::RangeFrom;
use std::{env, fs, process};

use protocol::ChatId;
use replication::Machine;

use super::*;
use crate::decision::Records;
use crate::local::Replay;

/// The ledger is given this fraction of the default room, and what it takes is multiplied again.
const SCALE: u64 = 16;
/// What an anchor's 1.5 GiB leave, beside its grammars and a margin.
const OWN_MIB: u64 = 1536 - 740;
const IS_CHILD: &str = "DRAFTMESH_TEST_MEASURES_MEMORY";

pub(super) fn resident_kib() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim().trim_end_matches(" kB").parse().unwrap()
}

/// Ids are digests or random, so new entries are spread over the whole of each map.
pub(super) fn scattered(number: u64) -> u128 {
    u128::from(number.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

fn account(number: u64) -> AccountId {
    AccountId(1 + number % 64)
}

impl Cluster {
    fn charged(&self, records: Records) -> u64 {
        self.state.records(records).1.total()
    }

    /// Stores streams until the storage is nearly full. They are private while there is room for that.
    fn fill_storage(&mut self, numbers: &mut RangeFrom<u64>, label_bytes: usize) {
        let room = self.settings.storage_bytes * 95 / 100;
        while self.charged(Records::EndedStreams) < room {
            let is_private = self.charged(Records::PrivateChats) < room / 4;
            let round = Vec::from_iter(numbers.take(32).map(|number| OpenStream {
                account: account(number),
                privacy: if is_private { Privacy::Private } else { Privacy::Open },
                label: vec![b'x'; label_bytes].into(),
                ..opening(scattered(number))
            }));
            let admitted = self.submit_all(round.iter().map(|it| request_with(it, vec![Token(7)])));
            assert!(admitted > 0, "the storage could not be filled");
            round.iter().for_each(|it| drop(self.act(it.stream.0, StreamAction::Cancel)));
        }
    }

    fn fill_private_chats(&mut self, numbers: &mut RangeFrom<u64>) {
        let record =
            |number| (ChatId(scattered(number) as u64), (Privacy::Private, account(number)));
        while self.charged(Records::PrivateChats) < self.settings.storage_bytes / 4 {
            self.apply(Command::KeepPrivate(numbers.take(32).map(record).collect()));
        }
    }

    fn fill_tombstones(&mut self, numbers: &mut RangeFrom<u64>, percent: u64) {
        let room = self.settings.tombstone_bytes * percent / 100;
        while self.charged(Records::Tombstones) + self.state.streams().tombstones_to_come().total()
            < room
        {
            let number = numbers.next().unwrap();
            let stream = StreamId(scattered(number));
            self.apply(Command::Act(stream, StreamAction::Erase, account(number), None));
        }
    }
}

/// A follower holds its live state and the last that was confirmed, while a snapshot comes to its disk.
/// It then makes room, and decodes the snapshot. The bytes are counted too, as they are held at a start.
fn mib_to_install_a_snapshot(label_bytes: usize) -> u64 {
    let mut cluster = Cluster::with(|cluster| {
        cluster.settings.storage_bytes /= SCALE;
        cluster.settings.tombstone_bytes /= SCALE;
    });
    // The first request loads the tokenizer, which must not be counted.
    request(&opening(0));
    let (before, numbers) = (resident_kib(), &mut (0..));
    cluster.fill_storage(numbers, label_bytes);
    cluster.fill_private_chats(numbers);
    cluster.fill_tombstones(numbers, 91);
    let confirmed = cluster.state.clone();
    cluster.fill_tombstones(numbers, 98);
    let mut file = tempfile::tempfile().unwrap();
    Replay::write_snapshot(&cluster.state, crate::VERSION, BufWriter::new(&file)).unwrap();
    let while_receiving = resident_kib();
    drop((confirmed, cluster.state.shed()));
    let mut received = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut received)).unwrap();
    let _installed: State = protocol::decode(&received).unwrap();
    (resident_kib().max(while_receiving) - before) * SCALE / 1024
}

/// Runs `test` again in a process of its own, which does the measuring.
fn assert_a_snapshot_fits(test: &str, label_bytes: usize) {
    if env::var_os(IS_CHILD).is_some() {
        eprintln!("{}", mib_to_install_a_snapshot(label_bytes));
        process::exit(0);
    }
    let mut child = process::Command::new(env::current_exe().unwrap());
    child.args([&format!("tests::memory::{test}"), "--nocapture"]).env(IS_CHILD, "1");
    let said = String::from_utf8(child.output().unwrap().stderr).unwrap();
    let mib: u64 = said.trim().parse().expect(&said);
    assert!(mib <= OWN_MIB, "it takes {mib} MiB, which leaves too little for full grammars");
}

/// Bug 436. These streams are as small as can be, so the ledger's maps take much of the memory.
#[test]
fn a_follower_with_a_full_ledger_installs_a_snapshot_within_the_anchors_memory() {
    assert_a_snapshot_fits("a_follower", 0);
}

/// Bug 436. Large streams take nearly all that they are charged, in each state and in the snapshot.
#[test]
fn a_ledger_that_is_full_of_large_streams_is_installed_within_the_anchors_memory() {
    assert_a_snapshot_fits("a_ledger", 4096);
}

#[test]
fn a_replica_that_has_made_room_for_a_snapshot_calls_no_stream_new_or_erased() {
    let mut cluster = Cluster::with(|_| {});
    let request = request(&opening(1));
    assert_eq!(cluster.submit_all([request.clone()].into_iter()), 1);
    _ = cluster.act(1, StreamAction::Cancel);
    assert!(cluster.state.find(request.lookup()).is_ok_and(|found| found.is_some()));
    drop(cluster.state.shed());
    cluster.state.verify_checksum();
    assert_eq!(cluster.state.find(request.lookup()), Err(Refusal::Unavailable));
    assert_eq!(cluster.state.streams().describe(request.stream, None), Err(Refusal::Unavailable));
}
