//! Where a file's bytes came from and where the time went, for the line that is logged when it is whole.

use std::ops::AddAssign;
use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug)]
pub(super) struct Tally {
    began: Instant,
    pub(super) times: Times,
    pub(super) from_anchors: usize,
    pub(super) from_neighbours: usize,
    pub(super) from_folder: usize,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Times {
    /// From asking any source for a piece until it has come.
    pub(super) receiving: Duration,
    /// Checking pieces, with any sealing and opening.
    pub(super) hashing: Duration,
    /// Writing to the cache and the shared folder.
    pub(super) disk: Duration,
}

impl AddAssign for Times {
    fn add_assign(&mut self, other: Self) {
        self.receiving += other.receiving;
        self.hashing += other.hashing;
        self.disk += other.disk;
    }
}

impl Tally {
    pub(super) fn new() -> Self {
        let (times, from_anchors, from_neighbours, from_folder) = Default::default();
        Self { began: Instant::now(), times, from_anchors, from_neighbours, from_folder }
    }

    pub(super) fn log(self) {
        let Self {
            times: Times { receiving, hashing, disk },
            from_anchors,
            from_neighbours,
            from_folder,
            ..
        } = self;
        let waiting = self.began.elapsed().saturating_sub(receiving + hashing + disk);
        let [receiving_ms, hashing_ms, disk_ms, waiting_ms] =
            [receiving, hashing, disk, waiting].map(|time| time.as_millis());
        tracing::info!(
            from_anchors,
            from_neighbours,
            from_folder,
            receiving_ms,
            hashing_ms,
            disk_ms,
            waiting_ms,
            "fetched a draft model"
        );
    }
}
