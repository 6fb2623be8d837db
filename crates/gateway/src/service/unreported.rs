//! The use that a gateway holds until a ledger has it.

use std::sync::{Arc, Mutex};

use protocol::usage::{BatchId, Lines, Request};

use crate::upstream::Upstream;

/// What this gateway has counted, and no ledger has confirmed.
#[derive(Default)]
pub(super) struct Unreported {
    pub(super) lines: Mutex<Lines>,
    /// It is locked while a report is on its way.
    pub(super) sent: tokio::sync::Mutex<Sent>,
}

#[derive(Default)]
pub(super) struct Sent {
    pub(super) latest: Option<BatchId>,
    /// A batch is repeated only to the cluster that it was first sent to, since no other can tell whether it
    /// has been added.
    pub(super) unconfirmed: Vec<(Arc<Upstream>, Request)>,
}
