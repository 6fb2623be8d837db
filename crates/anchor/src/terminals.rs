//! An anchor's part in [the list of terminals](protocol::terminals).
//!
//! The server for peers notes who comes and goes, and the pass loop is asked once a second what it has
//! measured. The ledger is sent only what has changed, and gateways read the rest from this anchor's memory.

mod entry;
mod recent;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::SystemTime;

use ledger::Ledger;
use protocol::drafting::DrafterId;
use protocol::serving::Refusal;
use protocol::terminals::{Absence, ListChanges, ListRequest, ListRow, ListSource};
use speculation::PeerId;
use tokio::time::Instant;

use self::recent::Recent;
pub(crate) use self::recent::{Introduction, PoolSample};
use crate::draft_models::DraftModels;

/// The most rows in one batch for the ledger, so that no entry of the log holds up tokens.
const BATCH_ROWS: usize = 512;
/// The last batch of an anchor that is stopping has room for as many peers as an anchor usually takes.
const LAST_BATCH_ROWS: usize = 4096;

/// The terminals that an anchor has heard from.
#[derive(Default)]
pub struct Terminals {
    recent: Mutex<Recent>,
    /// A simulation must not read the system's clock, so it counts from this instant.
    simulated_since: Option<Instant>,
}

impl Terminals {
    pub(crate) fn new(is_simulated: bool) -> Self {
        Self { simulated_since: is_simulated.then(Instant::now), ..Self::default() }
    }

    /// Notes why a peer is not joining.
    pub(crate) fn hear(&self, peer: Introduction, absence: Absence) {
        self.recent().hear(peer, absence, self.now_ms());
    }

    pub(crate) fn join(&self, connection: PeerId, peer: Introduction) {
        self.recent().join(connection, peer, self.now_ms());
    }

    /// Notes why a connection that had joined is over.
    pub(crate) fn leave(&self, connection: PeerId, absence: Absence) {
        self.recent().leave(connection, absence, self.now_ms());
    }

    /// Takes in what the pass loop has measured. This is to be called about once a second.
    pub(crate) fn take_sample(&self, sample: PoolSample, offered: Option<&DraftModels>) {
        let names = offered.map(DraftModels::names).unwrap_or_default();
        self.recent().take_sample(sample, |id| name_of(id, &names), self.now_ms());
    }

    /// Has the tokens that are being saved up go into the next batches.
    pub(crate) fn hasten_tokens(&self) {
        self.recent().hasten_tokens();
    }

    /// Whether any of those have yet to be put in a batch.
    pub(crate) fn has_hastened_tokens(&self) -> bool {
        self.recent().has_hastened_tokens()
    }

    /// The next batch for the ledger, which must be applied exactly once.
    pub(crate) fn take_changes(&self, ledger: &Ledger, is_stopping: bool) -> ListChanges {
        let ((saved, ledger_time), now_ms) = (ledger.terminal_list(), self.now_ms());
        let limit = if is_stopping { LAST_BATCH_ROWS } else { BATCH_ROWS };
        let mut recent = self.recent();
        recent.saved = saved;
        let sightings = recent.take_sightings(limit, is_stopping, now_ms);
        ListChanges { now_ms, sightings, expired: recent.find_expired(ledger_time) }
    }

    /// Answers a gateway.
    pub(crate) async fn answer(
        &self,
        ledger: &Ledger,
        source: ListSource,
        request: ListRequest,
    ) -> Result<Vec<ListRow>, Refusal> {
        match request {
            _ if source == ListSource::Ledger => ledger.answer_about_terminals(request).await,
            ListRequest::Read(after) => Ok(self.recent().page(after, self.now_ms())),
            ListRequest::Forget(operator, _) if !ledger.grants().borrow().is_operator(operator) => {
                Err(Refusal::Revoked)
            }
            ListRequest::Forget(_, retirements) => {
                self.recent().forget(&retirements, self.now_ms());
                Ok(Vec::new())
            }
        }
    }

    fn now_ms(&self) -> u64 {
        let real = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.simulated_since.map_or_else(real, |since| since.elapsed()).as_millis() as u64
    }

    fn recent(&self) -> MutexGuard<'_, Recent> {
        self.recent.lock().expect("no holder panics")
    }
}

/// A peer names its drafter only by a digest, so the anchor can describe only a file that it offers.
fn name_of(drafter: DrafterId, offered: &BTreeMap<DrafterId, String>) -> String {
    match offered.get(&drafter) {
        Some(name) => name.clone(),
        None if drafter == DrafterId::default() => "unnamed".into(),
        None => format!("digest {:08x}", drafter.0 >> 32),
    }
}
