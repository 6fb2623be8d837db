//! The ledger's keys and join tokens, and its count of each token's terminals.

use std::sync::Arc;
use std::time::Duration;

use protocol::changes::ChangeCount;
use protocol::export::{Export, ServerChange};
use protocol::keys::{Grants, KeyChange, KeyRefusal};
use protocol::serving::Refusal;
use tokio::sync::watch;
use tokio::time::timeout;

use super::Ledger;
use crate::command::{Command, Outcome};
use crate::{TerminalClaim, TerminalCounts};

/// How long the answer to a change waits for the secrets folder, whose disk may hang.
const EXPORT_TIMEOUT: Duration = Duration::from_secs(1);

impl Ledger {
    /// Watches every key and join token, revoked ones included.
    pub fn grants(&self) -> watch::Receiver<Arc<Grants>> {
        self.local.grants.subscribe()
    }

    /// Returns once [`Self::grants`] and [`Self::page`] show every change that was committed before
    /// the call. This writes nothing to the log.
    pub async fn catch_up(&self) -> Result<ChangeCount, Refusal> {
        self.replica.catch_up().await.or(Err(Refusal::Unavailable))?;
        Ok(self.local.state().settings().change_count())
    }

    /// The keys and the page as this replica has them.
    pub fn export(&self) -> Export {
        self.local.export(self.id())
    }

    /// Notes the revision of the export that the secrets folder has. Changes wait for that before they
    /// are confirmed, so that the folder of a lone anchor can show that a data folder is old.
    pub fn note_exported(&self, revision: u64) {
        self.local.exported.send_replace(Some(revision));
    }

    /// Waits a while for the secrets folder, if there is one, to have all that this replica has.
    pub(super) async fn until_exported(&self) {
        let (revision, mut exported) = (self.export().revision(), self.local.exported.subscribe());
        let written = exported.wait_for(|it| it.is_none_or(|exported| exported >= revision));
        drop(timeout(EXPORT_TIMEOUT, written).await);
    }

    /// Makes an operator's change, if the operator's key is in force when the change is applied.
    pub async fn change_keys(&self, change: KeyChange) -> Result<Result<(), KeyRefusal>, Refusal> {
        self.commit_keys(Command::ChangeKeys(change)).await
    }

    /// Makes a change for a command that runs on a server.
    pub async fn change_keys_as_server(
        &self,
        change: ServerChange,
    ) -> Result<Result<(), KeyRefusal>, Refusal> {
        self.commit_keys(Command::ChangeKeysAsServer(change)).await
    }

    async fn commit_keys(&self, command: Command) -> Result<Result<(), KeyRefusal>, Refusal> {
        let Some(Outcome::KeysChanged(outcome)) = self.try_commit(command).await else {
            return Err(Refusal::Unavailable);
        };
        self.until_exported().await;
        Ok(outcome)
    }

    /// Replaces this anchor's claims to places for terminals, and returns how many it then holds
    /// for each join token. `None` if the ledger could not be reached.
    pub async fn claim_terminals(&self, claims: &[TerminalClaim]) -> Option<TerminalCounts> {
        let anchor = self.settings.id;
        // Without a quorum, this anchor may have been evicted and its places given to others.
        if !self.has_joined() || !self.replica.status().borrow().serving {
            return None;
        }
        {
            let state = self.local.state();
            let terminals = state.anchors().terminals();
            let held = terminals.held_by(anchor);
            if terminals.available(anchor, &state.within_leases(claims)) == held {
                return Some(held);
            }
        }
        match self.try_commit(Command::ClaimTerminals(anchor, claims.into())).await {
            Some(Outcome::Terminals(granted)) => Some(granted),
            _ => None,
        }
    }
}
