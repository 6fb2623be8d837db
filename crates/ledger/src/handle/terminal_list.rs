//! What the ledger knows of terminals: their list, and the other anchors that take them.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::integrity::checksum;
use protocol::serving::Refusal;
use protocol::terminals::{
    ListChanges, ListRequest, ListRow, PAGE_ROWS, Presence, Sighting, Supply, TokenBatch,
};
use protocol::usage::BatchId;
use protocol::{Address, Epoch, Position, StreamId};
use replication::Preview;

use super::Ledger;
use crate::TerminalList;
use crate::command::{Command, Outcome};
use crate::local::Applier;

impl Ledger {
    /// The list as this replica has it, and the time by the clock that its rows' ages are measured on.
    pub fn terminal_list(&self) -> (TerminalList, Duration) {
        let state = self.local.state();
        (state.terminal_list().clone(), state.clocks().expiry())
    }

    /// Adds a backup's rows to the list. That is harmless to repeat if all their tokens are inherited ones.
    pub async fn restore_terminals(&self, sightings: Vec<Sighting>) -> Result<(), Refusal> {
        // This process numbers its own batches under its boot id, so these need another sender.
        let batch = BatchId { sender: checksum(&sightings), number: 1 };
        let terminals = ListChanges { now_ms: u64::MAX, sightings, ..ListChanges::default() };
        let command = Command::NoteSupply(batch, Supply { terminals, ..Supply::default() });
        self.try_commit(command).await.map(drop).ok_or(Refusal::Unavailable)
    }

    /// Adds the tokens in a batch of a process that has ended, unless the ledger has had that batch or a
    /// later one. A ledger that does not remember the process cannot tell, and adds none.
    pub async fn recover_tokens(&self, batch: &TokenBatch) -> Result<(), Refusal> {
        self.catch_up().await?;
        if !self.local.state().daily_totals().knows_sender(batch.id.sender) {
            return Ok(());
        }
        let supply = Supply { terminals: batch.to_changes(), ..Supply::default() };
        let command = Command::NoteSupply(batch.id, supply);
        self.try_commit(command).await.map(drop).ok_or(Refusal::Unavailable)
    }

    /// How far the ledger has accepted this anchor's own appends, for those that it has since the last call.
    pub fn take_committed_appends(&self) -> BTreeMap<(StreamId, Epoch), Position> {
        self.local.outbox.take_committed()
    }

    /// Whether any other anchor had peers when it was last heard from.
    pub fn others_have_peers(&self) -> bool {
        let state = self.local.state();
        state.anchors().iter().any(|it| it.member.id != self.settings.id && it.peers.connected > 0)
    }

    /// Where the other anchors took peers, going by this anchor's disk alone. There are none once it
    /// has rejoined.
    pub async fn stored_peer_addresses(&self) -> Vec<Address> {
        let own = self.settings.id;
        let read = move |Preview { snapshot, commands }: Preview<Applier>| {
            let members = snapshot.anchors().members().map(|it| (it.id, it.peer_address.clone()));
            let mut addresses = BTreeMap::from_iter(members);
            for command in commands {
                if let Command::Join(join) = command {
                    addresses.insert(join.anchor, join.peer_address);
                }
            }
            addresses.remove(&own);
            addresses.into_values().collect()
        };
        self.replica.preview(read).await.unwrap_or_default()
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
