//! Who has called this replica.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use model::Fingerprint;
use protocol::{Address, AnchorId};
use tokio::time::Instant;

use crate::lock;

/// The replicas that have called this one.
#[derive(Default)]
pub(crate) struct Callers(Mutex<BTreeMap<AnchorId, Caller>>);

/// Where a replica listens, and its last call.
struct Caller {
    address: Address,
    called: Instant,
    /// It had another ledger than this replica.
    is_apart: bool,
    /// `None` for a witness.
    model: Option<Fingerprint>,
}

impl Callers {
    pub(crate) fn addresses(&self) -> Vec<(AnchorId, Address)> {
        lock(&self.0).iter().map(|(id, caller)| (*id, caller.address.clone())).collect()
    }

    pub(crate) fn last_call(&self, id: AnchorId) -> Option<Instant> {
        lock(&self.0).get(&id).map(|caller| caller.called)
    }

    pub(crate) fn called_within(&self, id: AnchorId, time: Duration) -> bool {
        self.last_call(id).is_some_and(|at| at.elapsed() < time)
    }

    /// Whether a replica's last call showed that it would vote for an anchor with this model.
    pub(crate) fn accepts_model(&self, id: AnchorId, model: Fingerprint) -> bool {
        lock(&self.0).get(&id).is_some_and(|caller| caller.model.is_none_or(|its| its == model))
    }

    /// Those whose last call came from another ledger, within `time`.
    pub(crate) fn of_other_ledgers(&self, time: Duration) -> BTreeMap<AnchorId, Address> {
        let callers = lock(&self.0);
        let apart = callers.iter().filter(|(_, it)| it.is_apart && it.called.elapsed() < time);
        apart.map(|(id, caller)| (*id, caller.address.clone())).collect()
    }

    pub(super) fn record(
        &self,
        id: AnchorId,
        address: Option<Address>,
        is_apart: bool,
        model: Option<Fingerprint>,
    ) {
        let mut callers = lock(&self.0);
        let known = callers.remove(&id).map(|caller| caller.address);
        let address = address.or(known).unwrap_or_default();
        callers.insert(id, Caller { address, called: Instant::now(), is_apart, model });
    }
}
