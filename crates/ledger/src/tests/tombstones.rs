//! No tombstone is dropped before its half hour is over, and yet they take bounded room.

use super::*;
use crate::decision::Records;
use crate::placement::Tombstones;
use crate::placement::expiry::TOMBSTONE_LIFE;
use crate::state::BYTES_PER_TOMBSTONE;

/// How many tombstones one key may have, if no other has any.
const SHARE: u64 = 200;

fn small_cluster() -> Cluster {
    Cluster::with(|cluster| cluster.settings.tombstone_bytes = 2 * SHARE * BYTES_PER_TOMBSTONE)
}

impl Cluster {
    fn open_for(&mut self, account: AccountId, stream: u128) -> Result<Opened, Refusal> {
        self.open(&OpenStream { account, ..opening(stream) })
    }

    /// Erases a stream as an anchor does when a client asks, and says whether it could.
    fn erase_for(&mut self, account: AccountId, stream: u128) -> bool {
        let stream = StreamId(stream);
        let tombstones = Tombstones::of(&self.state, &self.settings);
        let is_allowed = tombstones.check_erasure(stream, account).is_ok();
        if is_allowed {
            self.apply(Command::Act(stream, StreamAction::Erase, account, None));
        }
        self.run(SECOND, &[0, 1, 2]);
        is_allowed
    }

    /// Opens and erases each stream in turn, and counts those that were admitted.
    fn churn(&mut self, account: AccountId, streams: Range<u128>) -> u64 {
        let erased = |&stream: &u128| {
            self.open_for(account, stream).is_ok() && self.erase_for(account.group(), stream)
        };
        streams.filter(erased).count() as u64
    }
}

#[test]
fn an_account_with_too_many_tombstones_is_refused_and_no_erased_request_starts_again() {
    let [here, there] = [2, 4].map(AccountId::of_address);
    let [key, other] = [1, 2].map(AccountId);
    for (victim, greedy) in [(here, there), (here, key), (key, there), (key, other), (key, key)] {
        let mut cluster = small_cluster();
        assert_eq!(cluster.churn(victim, 0..1), 1);
        let admitted = cluster.churn(greedy, 100..400);

        for (account, stream) in [(victim, 0), (greedy, 100)] {
            assert_eq!(cluster.open_for(account, stream), Err(Refusal::Erased));
        }
        let share = if greedy.is_address() { SHARE / 2 } else { SHARE };
        assert!((share - 3..=share).contains(&admitted), "{admitted}");
        assert_eq!(cluster.open_for(victim, 1).is_ok(), victim != greedy);
        cluster.run(TOMBSTONE_LIFE, &[0, 1, 2]);
        assert!(cluster.open_for(greedy, 2).is_ok());
    }
}

#[test]
fn a_flood_of_erasures_lets_no_request_that_was_erased_on_its_way_start() {
    let patron = AccountId::of_address(2);
    for (victim, greedy) in [(AccountId(1), AccountId(2)), (patron, AccountId::PATRONS)] {
        let mut cluster = small_cluster();
        assert!(cluster.erase_for(victim.group(), 0));
        (100..600).for_each(|stream| _ = cluster.erase_for(greedy, stream));

        assert_eq!(cluster.open_for(victim, 0), Err(Refusal::Erased));
        assert!(
            cluster.state.records(Records::Tombstones).1.total() <= SHARE * BYTES_PER_TOMBSTONE
        );
        assert_eq!(cluster.churn(victim, 1..11), 10);
    }
}

#[test]
fn an_account_with_too_many_tombstones_can_still_erase_what_it_has() {
    let (mut cluster, key) = (small_cluster(), AccountId(1));
    cluster.open_for(key, 0).unwrap();
    cluster.churn(key, 100..400);
    assert!(!cluster.erase_for(key, 1));
    assert!(cluster.erase_for(key, 0) && cluster.erase_for(key, 100));
    assert_eq!(cluster.progress(0), None);
}

#[test]
fn keys_that_store_many_streams_leave_room_for_another_when_those_turn_into_tombstones() {
    let mut cluster = small_cluster();
    for key in [1, 2] {
        let stored = |stream: &u128| {
            let is_admitted = cluster.open_for(AccountId(key), *stream).is_ok();
            is_admitted && cluster.act(*stream, StreamAction::Cancel).is_ok()
        };
        let first = u128::from(key) * 1_000;
        assert!((first..first + 300).filter(stored).count() as u64 >= SHARE / 2);
    }
    cluster.run(RETENTION + SECOND, &[0, 1, 2]);
    assert_eq!(cluster.churn(AccountId(3), 0..10), 10, "other keys have taken all the room");
    assert!(
        cluster.state.records(Records::Tombstones).1.total() <= 2 * SHARE * BYTES_PER_TOMBSTONE
    );
    assert_eq!(cluster.state.streams().tombstones_to_come().total(), 0);
}

#[test]
fn a_recovery_erases_the_running_and_stored_replies_that_it_names_or_all_of_them() {
    let named = crate::Erasure::Of([0, 1, 9].map(StreamId).into());
    for (erasure, erased) in [(named, 0..2), (crate::Erasure::All, 0..4)] {
        let mut cluster = small_cluster();
        (0..4).for_each(|stream| _ = cluster.open_for(AccountId(1), stream).unwrap());
        [0, 2].into_iter().for_each(|stream| cluster.finish(stream));
        let writes = cluster.state.history().writes;
        cluster.apply(Command::ImportAndErase(Default::default(), erasure));
        for stream in 0..4 {
            let refusal = cluster.state.streams().describe(StreamId(stream), None).err();
            assert_eq!(refusal, erased.contains(&stream).then_some(Refusal::Erased), "{stream}");
        }
        assert!(!cluster.state.streams().has_record_of(StreamId(9)));
        assert_eq!(cluster.state.history().writes, writes);
    }
}
