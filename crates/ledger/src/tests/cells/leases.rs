//! The rules by which a cell and a directory keep a limit, whatever order their commands come in.

use protocol::cells::leases::{LeaseReport, LeaseUpdate, LeaseVersion};
use protocol::keys::{Grant, KeyLimits, Kind};

use super::*;
use crate::LeaseChange::{self, Allow, Settle};
use crate::NO_LEASE;

fn key() -> Grant {
    let limits = KeyLimits { at_once: 3.try_into().ok(), ..KeyLimits::default() };
    Grant::new("three", Kind::ApiKey, limits, "three")
}

fn account() -> AccountId {
    key().caller().into()
}

fn limited(stream: u128) -> OpenStream {
    let (at_once, routing) = (key().limits.at_once, Some(Routing::default()));
    OpenStream { at_once, routing, ..opening_by(key().caller(), stream) }
}

impl Cluster {
    fn lease(&mut self, ledger: u64, revisions: Range<u64>, places: u32) {
        let after = LeaseVersion { cell: FIRST, ledger, revision: revisions.start };
        let update =
            LeaseUpdate { after, revision: revisions.end, allowed: [(account(), places)].into() };
        self.apply(Command::UpdateCell(GENERATION, CellUpdate::Leases(update)));
    }

    /// The first cell comes with all of the key's places.
    fn import_leases(&mut self) {
        self.apply(Command::Import(Export::of([key()])));
        for (cell, places) in [(FIRST, 3), (SECOND_CELL, 0)] {
            let version = LeaseVersion { cell, ledger: 0, revision: 0 };
            let report =
                LeaseReport { version, in_use: [].into(), inherited: [(account(), places)].into() };
            self.direct(DirectoryCommand::ImportLeases(report)).unwrap();
        }
    }

    /// Changes the first cell's lease, and returns the most that the second can then be allowed.
    fn left_after(&mut self, change: LeaseChange) -> u32 {
        let changes = vec![(FIRST, account(), change), (SECOND_CELL, account(), Allow(9))];
        self.direct(DirectoryCommand::ChangeLeases(changes)).unwrap();
        self.state.directory().unwrap().leases().get(SECOND_CELL, account()).allowed
    }

    /// Applies each command for leases, for the recorded log.
    pub(super) fn lend_and_borrow(&mut self) {
        self.import_leases();
        self.left_after(Allow(1));
        self.lease(0, 0..2, 1);
        self.left_after(Settle { revision: 2, in_use: 2 });
        (910..912).for_each(|stream| drop(self.open(&limited(stream))));
    }
}

#[test]
fn a_directory_leases_a_place_again_only_once_a_cell_has_given_it_up_and_is_not_using_it() {
    let mut directory = Cluster::directory();
    directory.import_leases();
    assert_eq!(directory.left_after(Allow(0)), 0);
    assert_eq!(directory.left_after(Settle { revision: 1, in_use: 0 }), 0);
    assert_eq!(directory.left_after(Settle { revision: 2, in_use: 2 }), 1);
    directory.import_leases();
    assert_eq!(directory.left_after(Settle { revision: 2, in_use: 0 }), 3);
}

#[test]
fn a_cell_ignores_an_update_that_is_old_skips_another_or_is_from_before_its_recovery() {
    let mut cell = Cluster::cell();
    cell.lease(0, 0..2, 1);
    cell.lease(0, 0..1, 3);
    cell.lease(0, 3..4, 3);
    assert_eq!([1, 2].map(|stream| cell.open(&limited(stream)).err()), [None, Some(NO_LEASE)]);
    cell.lease(0, 2..3, 3);
    cell.apply(Command::Join(Join { generation: 1, ..join(2) }));
    cell.lease(0, 0..3, 3);
    assert_eq!(cell.open(&limited(2)), Err(NO_LEASE));
    cell.lease(1, 0..3, 3);
    assert!(cell.open(&limited(2)).is_ok());
}

#[test]
fn a_lease_that_shrinks_between_a_decision_and_its_commit_stops_the_stream_from_starting() {
    let mut cell = Cluster::cell();
    cell.lease(0, 0..1, 1);
    cell.apply(submit(request(&limited(1))));
    let admission = cell.plan(TICK);
    cell.lease(0, 1..2, 0);
    cell.apply(admission);
    assert!(cell.state.streams().is_pending(StreamId(1)));
}
