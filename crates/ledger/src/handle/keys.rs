//! The ledger's keys and join tokens, and its count of each token's terminals.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use protocol::changes::ChangeCount;
use protocol::keys::{Grant, Grants, KeyChange, KeyRefusal, UnixMillis, Voters};
use protocol::serving::Refusal;
use tokio::sync::watch;

use super::Ledger;
use crate::command::{Command, Outcome};
use crate::{TerminalClaim, TerminalCounts};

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

    /// Tries once to commit these additions and revocations, and any seal that is due.
    /// [`Self::grants`] shows whether it did.
    pub async fn record_grants(&self, mut grants: Vec<Grant>) {
        let recorded = self.local.grants.borrow().clone();
        grants.retain(|grant| !recorded.covers(grant));
        let voters = self.voters_so_far();
        if !grants.is_empty() || voters != Voters::One && recorded.awaits_seal() {
            self.try_commit(Command::RecordGrants(grants, voters)).await;
        }
    }

    fn voters_so_far(&self) -> Voters {
        // A replica that has no log yet may be about to found a ledger by itself.
        if self.is_lone() || self.id().is_none() {
            Voters::One
        } else {
            Voters::Several(self.date())
        }
    }

    /// `None` if this machine's clock has plainly never been set.
    fn date(&self) -> Option<UnixMillis> {
        let running = self.settings.started + self.started.elapsed();
        let now = self.settings.system_clock.map_or(running, |now| now());
        let since_1970 = now.duration_since(UNIX_EPOCH).ok()?;
        (now >= link::earliest_date()).then_some(UnixMillis(since_1970.as_millis() as u64))
    }

    /// Makes an operator's change, if the operator's key is in force when the change is applied.
    pub async fn change_keys(&self, change: KeyChange) -> Result<Result<(), KeyRefusal>, Refusal> {
        match self.try_commit(Command::ChangeKeys(change, self.voters_so_far())).await {
            Some(Outcome::KeysChanged(outcome)) => Ok(outcome),
            _ => Err(Refusal::Unavailable),
        }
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
            if terminals.available(anchor, claims) == held {
                return Some(held);
            }
        }
        match self.try_commit(Command::ClaimTerminals(anchor, claims.into())).await {
            Some(Outcome::Terminals(granted)) => Some(granted),
            _ => None,
        }
    }
}
