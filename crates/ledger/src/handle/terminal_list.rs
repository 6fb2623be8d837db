//! Reading the list of terminals, and taking retired ones off it.

use std::time::Duration;

use protocol::serving::Refusal;
use protocol::terminals::{ListRequest, ListRow, PAGE_ROWS, Presence};

use super::Ledger;
use crate::TerminalList;
use crate::command::{Command, Outcome};

impl Ledger {
    /// The list as this replica has it, and the time by the clock that its rows' ages are measured on.
    pub fn terminal_list(&self) -> (TerminalList, Duration) {
        let state = self.local.state();
        (state.terminal_list().clone(), state.clocks().expiry())
    }

    /// Answers a gateway.
    pub async fn answer_about_terminals(
        &self,
        request: ListRequest,
    ) -> Result<Vec<ListRow>, Refusal> {
        match request {
            ListRequest::Read(last) => {
                self.catch_up().await?;
                let (list, _) = self.terminal_list();
                let rows = list.after(last).take(PAGE_ROWS).map(|(id, terminal, _)| ListRow {
                    id,
                    terminal: terminal.clone(),
                    presence: Presence::Gone,
                });
                Ok(rows.collect())
            }
            ListRequest::Forget(operator, retirements) => {
                match self.try_commit(Command::ForgetTerminals(operator, retirements)).await {
                    Some(Outcome::Recorded) => Ok(Vec::new()),
                    Some(Outcome::Answer(Err(refusal))) => Err(refusal),
                    _ => Err(Refusal::Unavailable),
                }
            }
        }
    }
}
