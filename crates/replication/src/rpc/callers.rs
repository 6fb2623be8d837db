//! Who has called this replica.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use model::Fingerprint;
use protocol::{Address, AnchorId};
use tokio::time::Instant;

use crate::lock;
use crate::rpc::messages::Report;

/// A report that has come unasked is used for this long. A leader sends its own more often.
const REPORT_COUNTS_FOR: Duration = Duration::from_secs(1);

/// The replicas that have called this one.
#[derive(Default)]
pub(crate) struct Callers {
    all: Mutex<BTreeMap<AnchorId, Caller>>,
    pings: Mutex<BTreeMap<AnchorId, Instant>>,
    /// The last calls from other ledgers. They go by address, since two ledgers may use one id.
    apart: Mutex<BTreeMap<Address, Instant>>,
    reports: Mutex<BTreeMap<Address, (Report, Instant)>>,
}

/// Where a replica listens, and its last call.
struct Caller {
    address: Address,
    called: Instant,
    /// `None` for a witness.
    model: Option<Fingerprint>,
}

impl Callers {
    pub(crate) fn addresses(&self) -> Vec<(AnchorId, Address)> {
        lock(&self.all).iter().map(|(id, caller)| (*id, caller.address.clone())).collect()
    }

    pub(crate) fn last_ping(&self, id: AnchorId) -> Option<Instant> {
        lock(&self.pings).get(&id).copied()
    }

    pub(super) fn record_ping(&self, id: AnchorId) {
        lock(&self.pings).insert(id, Instant::now());
    }

    pub(crate) fn called_within(&self, id: AnchorId, time: Duration) -> bool {
        lock(&self.all).get(&id).is_some_and(|caller| caller.called.elapsed() < time)
    }

    /// Whether a replica's last call showed that it would vote for an anchor with this model.
    pub(crate) fn accepts_model(&self, id: AnchorId, model: Fingerprint) -> bool {
        lock(&self.all).get(&id).is_some_and(|caller| caller.model.is_none_or(|its| its == model))
    }

    /// Where those listen that have called from another ledger within `time`.
    pub(crate) fn of_other_ledgers(&self, time: Duration) -> BTreeSet<Address> {
        let mut apart = lock(&self.apart);
        apart.retain(|_, called| called.elapsed() < time);
        apart.keys().cloned().collect()
    }

    /// The reports that callers have just sent of themselves.
    pub(crate) fn reports(&self) -> Vec<Report> {
        let mut reports = lock(&self.reports);
        reports.retain(|_, (_, sent)| sent.elapsed() < REPORT_COUNTS_FOR);
        reports.values().map(|(report, _)| report.clone()).collect()
    }

    pub(super) fn record_report(&self, report: Report) {
        lock(&self.reports).insert(report.address().clone(), (report, Instant::now()));
    }

    pub(super) fn record(
        &self,
        id: AnchorId,
        address: &Address,
        is_apart: bool,
        model: Option<Fingerprint>,
    ) {
        let called = Instant::now();
        lock(&self.all).insert(id, Caller { address: address.clone(), called, model });
        if is_apart {
            lock(&self.apart).insert(address.clone(), called);
        }
    }
}
