//! Reading the daily totals, and adding to them what the ledger cannot count by itself.

use std::time::Duration;

use protocol::serving::Refusal;
use protocol::terminals::Supply;
use protocol::usage::{BatchId, Request, Sheets};
use tokio::time::sleep;

use super::Ledger;
use crate::command::Command;

const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(200);

impl Ledger {
    /// Answers a gateway or a command.
    pub async fn usage(&self, request: Request) -> Result<Sheets, Refusal> {
        let command = match request {
            // Until an anchor has joined, a recovered state would count for the ledger that it replaces.
            _ if !self.has_joined() => return Err(Refusal::Unavailable),
            Request::Read { from, to } => {
                self.catch_up().await?;
                // Work on a copy, so that no commit waits.
                let totals = self.local.state().daily_totals().clone();
                return Ok(totals.read(from, to));
            }
            Request::Add(batch, lines) => Command::AddUsage(batch, lines),
            Request::Keep(sheets) => Command::KeepUsage(sheets),
        };
        self.try_commit(command).await.map(|_| Sheets::default()).ok_or(Refusal::Unavailable)
    }

    /// Returns once `supply` is committed, however long that takes. It is applied exactly once, provided
    /// that each call has a higher `number` than the last, and begins after that one has returned.
    pub async fn report_supply(&self, number: u64, supply: Supply) {
        let batch = BatchId { sender: self.boot_id(), number };
        while self.try_commit(Command::NoteSupply(batch, supply.clone())).await.is_none() {
            sleep(BETWEEN_ATTEMPTS).await;
        }
    }
}
