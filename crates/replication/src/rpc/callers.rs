//! Who has called this replica.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use protocol::{Address, AnchorId};
use tokio::time::Instant;

use crate::lock;

/// The replicas that have called this one: where each listens, and when it last called.
#[derive(Default)]
pub(crate) struct Callers(Mutex<BTreeMap<AnchorId, (Address, Instant)>>);

impl Callers {
    pub(crate) fn addresses(&self) -> Vec<(AnchorId, Address)> {
        lock(&self.0).iter().map(|(id, (address, _))| (*id, address.clone())).collect()
    }

    pub(crate) fn called_within(&self, id: AnchorId, time: Duration) -> bool {
        lock(&self.0).get(&id).is_some_and(|(_, at)| at.elapsed() < time)
    }

    pub(super) fn record(&self, id: AnchorId, address: Option<Address>) {
        let mut callers = lock(&self.0);
        let caller = callers.entry(id).or_insert_with(|| (Address::new(), Instant::now()));
        caller.1 = Instant::now();
        address.into_iter().for_each(|address| caller.0 = address);
    }
}
