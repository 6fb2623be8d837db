//! When this replica last heard each other voter. `silence` keeps it up to date.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use protocol::AnchorId;
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct Hearing(pub(super) Mutex<BTreeMap<AnchorId, Heard>>);

#[derive(Clone, Copy)]
pub(super) enum Heard {
    At(Instant),
    /// Not since this replica began to listen for it.
    NotSince(Instant),
}

impl Heard {
    pub(super) fn silence(self) -> Duration {
        let (Self::At(at) | Self::NotSince(at)) = self;
        at.elapsed()
    }
}
