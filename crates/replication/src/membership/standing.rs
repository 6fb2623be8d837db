//! How far a replica has got in rejoining. `rejoin` and its surveys keep this up to date.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::watch;

use crate::lock;
use crate::membership::floor::Floor;
use crate::membership::other_copies::OtherCopies;
use crate::raft::{LogId, Members};

/// Why a replica takes no part in its ledger until an operator has chosen that one.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Hold {
    /// It has met another ledger, or has been told to copy one.
    OtherLedger,
    /// Others have gone on without its writes.
    LostWrites,
}

/// The only way to set a replica's [`Hold`]. It lifts the hold when it is dropped, which is before Raft starts.
pub(super) struct HoldGuard<'a>(&'a Mutex<Option<Hold>>);

impl HoldGuard<'_> {
    pub(super) fn set(&self, hold: Option<Hold>) {
        *lock(self.0) = hold;
    }
}

impl Drop for HoldGuard<'_> {
    fn drop(&mut self) {
        self.set(None);
    }
}

#[derive(Default)]
pub(crate) struct Standing {
    hold: Mutex<Option<Hold>>,
    pub(crate) floor: Floor,
    pub(crate) other_copies: OtherCopies,
    needs_commit: AtomicBool,
    /// It has been removed, and has yet to stop answering.
    pub(super) is_departing: AtomicBool,
    pub(super) is_erased: AtomicBool,
    /// See [`service_mark`](super::service_mark).
    pub(crate) has_heard_of_service: AtomicBool,
    /// Whether the log is marked as cut back, in memory or on the disk.
    pub(super) is_cut_back: watch::Sender<bool>,
    pub(super) served_elsewhere: watch::Sender<Option<Members>>,
}

impl Standing {
    pub(crate) fn hold(&self) -> Option<Hold> {
        *lock(&self.hold)
    }

    pub(super) fn hold_guard(&self) -> HoldGuard<'_> {
        HoldGuard(&self.hold)
    }

    /// Whether a log that ends with `last` has made up for all that the disk may have lacked at the start.
    pub(crate) fn is_sound(&self, last: Option<LogId>) -> bool {
        self.floor.admits(last) && !self.needs_commit()
    }

    /// Whether a survey has left out a voter, and this replica has seen no commit of its own since.
    pub(super) fn needs_commit(&self) -> bool {
        self.needs_commit.load(Ordering::Relaxed)
    }

    pub(super) fn set_needs_commit(&self, needs_commit: bool) {
        self.needs_commit.store(needs_commit, Ordering::Relaxed);
    }

    pub(crate) fn is_departing(&self) -> bool {
        self.is_departing.load(Ordering::Relaxed)
    }

    pub(crate) fn is_erased(&self) -> bool {
        self.is_erased.load(Ordering::Relaxed)
    }

    /// Returns once the log would not count as lost after a restart.
    pub(crate) async fn until_whole(&self) {
        _ = self.is_cut_back.subscribe().wait_for(|is_cut_back| !is_cut_back).await;
    }

    /// Watches the members of the ledger, if the latest survey found that it serves and lists this replica. One is
    /// made whenever there is no leader.
    pub(crate) fn served_elsewhere(&self) -> watch::Receiver<Option<Members>> {
        self.served_elsewhere.subscribe()
    }
}
