//! An anchor's part in [the list of terminals](protocol::terminals).
//!
//! The server for peers notes who comes and goes, and the pass loop is asked once a second what it has
//! measured. The ledger is sent only what has changed, and gateways read the rest from this anchor's memory.

mod counts_file;
mod entry;
mod recent;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use ledger::Ledger;
use protocol::drafting::DrafterId;
use protocol::serving::Refusal;
use protocol::terminals::{Absence, ListChanges, ListRequest, ListRow, ListSource};
use speculation::PeerId;
use tokio::sync::Mutex as AsyncMutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use self::counts_file::CountsFile;
use self::recent::Recent;
pub(crate) use self::recent::{Introduction, PoolSample};
use crate::draft_models::DraftModels;

/// The most rows in one batch for the ledger, so that no entry of the log holds up tokens.
const BATCH_ROWS: usize = 512;
/// The last batch of an anchor that is stopping has room for as many peers as an anchor usually takes.
const LAST_BATCH_ROWS: usize = 4096;
/// The longest that anything waits for the file of counts.
const DISK_TIMEOUT: Duration = Duration::from_secs(1);
const WRITE_EVERY: Duration = Duration::from_secs(1);
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(200);

/// The terminals that an anchor has heard from.
#[derive(Default)]
pub struct Terminals {
    recent: Mutex<Recent>,
    /// A simulation must not read the system's clock, so it counts from this instant.
    simulated_since: Option<Instant>,
    /// The id under which this process sends its batches.
    sender: u64,
    counts_file: Option<Arc<AsyncMutex<CountsFile>>>,
}

impl Terminals {
    pub(crate) fn new(is_simulated: bool, sender: u64, counts_file: Option<PathBuf>) -> Self {
        Self {
            recent: Mutex::default(),
            simulated_since: is_simulated.then(Instant::now),
            sender,
            counts_file: counts_file.map(|path| Arc::new(CountsFile::open(path).into())),
        }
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

    /// The next batch for the ledger, and its number. It must be committed before another is taken.
    pub(crate) async fn take_changes(
        &self,
        ledger: &Ledger,
        is_stopping: bool,
    ) -> (u64, ListChanges) {
        let ((saved, ledger_time), now_ms) = (ledger.terminal_list(), self.now_ms());
        let limit = if is_stopping { LAST_BATCH_ROWS } else { BATCH_ROWS };
        let (number, changes, leaves_tokens) = {
            let mut recent = self.recent();
            recent.saved = saved;
            let sightings = recent.take_sightings(limit, is_stopping, now_ms);
            let changes =
                ListChanges { now_ms, sightings, expired: recent.find_expired(ledger_time) };
            let leaves_tokens = recent.unsent_tokens().next().is_some();
            (recent.batch_number, changes, leaves_tokens)
        };
        // The file has those tokens under this batch's number, which the ledger is about to use up.
        if leaves_tokens && !is_stopping {
            self.write_counts().await;
        }
        (number, changes)
    }

    /// Brings the file of counts up to date. A disk that hangs delays the caller only for a while.
    async fn write_counts(&self) {
        let Some(file) = self.counts_file.clone() else { return };
        let writing = async {
            let mut file = file.lock_owned().await;
            let batches = self.recent().last_batches(self.sender);
            spawn_blocking(move || file.write(batches)).await
        };
        _ = timeout(DISK_TIMEOUT, writing).await;
    }

    /// Gives the ledger the counts that earlier processes have left in the file, and keeps the file up to
    /// date. Returns only if there is no file.
    pub(crate) async fn keep_counts(&self, ledger: &Ledger) {
        let Some(file) = &self.counts_file else { return };
        let batches = file.lock().await.inherited.clone();
        ledger.joined().await;
        for batch in &batches {
            while ledger.recover_tokens(batch).await.is_err() {
                sleep(BETWEEN_ATTEMPTS).await;
            }
        }
        file.lock().await.inherited.clear();
        loop {
            sleep(WRITE_EVERY).await;
            self.write_counts().await;
        }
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
