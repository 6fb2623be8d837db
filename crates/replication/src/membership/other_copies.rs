//! The writes that other replicas were last known to have. No I/O.
//!
//! A replica that lacks some of them usually only lags. So they are remembered, and compared again before it serves.

use std::collections::BTreeMap;
use std::sync::Mutex;

use protocol::AnchorId;
use protocol::cluster::LedgerId;
use protocol::history::{Comparison, History};

use crate::commits::Commits;
use crate::lock;
use crate::rpc::messages::Report;

#[derive(Default)]
pub(crate) struct OtherCopies(Mutex<BTreeMap<AnchorId, (Option<LedgerId>, History)>>);

impl OtherCopies {
    pub(crate) fn note(&self, other: &Report) {
        let history = Commits::read(&other.extensions).unwrap_or_default().history;
        lock(&self.0).insert(other.id, (other.summary.ledger(), history));
    }

    /// Takes out a replica that has writes of `ledger` which the history `own` has gone on without.
    pub(crate) fn take_proof_of_loss(
        &self,
        ledger: Option<LedgerId>,
        own: &History,
    ) -> Option<AnchorId> {
        let mut copies = lock(&self.0);
        // A history that has forgotten the other's timelines cannot tell, and a very old disk must stop nothing.
        copies.retain(|_, (of, its)| {
            *of == ledger && own.lacks(its.last_write()) && !its.has_forgotten(own)
        });
        let (&id, _) =
            copies.iter().find(|(_, (_, its))| own.compare_with(its) == Comparison::Lost)?;
        copies.remove(&id).map(|_| id)
    }
}
