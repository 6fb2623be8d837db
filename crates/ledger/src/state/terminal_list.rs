//! The terminals that the cluster has seen. A row is never dropped to make room for another, so a peer
//! that invents names can fill its own join token's part of the list, and do no more.

use std::sync::Arc;
use std::time::Duration;

use protocol::integrity::checksum;
use protocol::terminals::{ListChanges, Retirement, Sighting, Terminal, TerminalId};
use protocol::{CellId, JoinTokenId};
use serde::{Deserialize, Serialize};

use super::checksums::{CheckedMap, Checksummed};

/// The ledger's list of terminals. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TerminalList {
    rows: CheckedMap<TerminalId, Row>,
    names: CheckedMap<JoinTokenId, NameCount>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Row {
    terminal: Arc<Terminal>,
    /// When it was last written, in seconds by the ledger's clock. Its age is measured from this, so that
    /// one anchor with the wrong date cannot empty the list.
    written_s: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct NameCount(u32);

impl TerminalList {
    pub(crate) fn len(&self) -> usize {
        self.rows.len()
    }

    /// One terminal's row.
    pub fn get(&self, id: TerminalId) -> Option<&Terminal> {
        self.rows.get(&id).map(|row| &*row.terminal)
    }

    /// How many rows a join token has.
    pub fn names(&self, token: JoinTokenId) -> u32 {
        self.names.get(&token).map_or(0, |count| count.0)
    }

    /// The rows that follow `last`, or all of them, each with the ledger's time when it was written.
    pub fn after(
        &self,
        last: Option<TerminalId>,
    ) -> impl Iterator<Item = (TerminalId, &Terminal, Duration)> {
        let ids = self.rows.keys_from(last.unwrap_or_default()).filter(move |&id| Some(id) != last);
        ids.filter_map(|id| {
            self.rows.get(&id).map(|row| (id, &*row.terminal, Duration::from_secs(row.written_s)))
        })
    }

    /// Makes an anchor's changes, at the time `now` by the ledger's clock.
    pub fn apply(&mut self, changes: ListChanges, now: Duration) {
        self.forget(&changes.expired);
        for Sighting { id, max_names, terminal } in changes.sightings {
            let terminal = match self.get(id) {
                Some(old) if terminal.supersedes(old, changes.now_ms) => terminal.following(old),
                Some(old) => old.clone().following(&terminal),
                None if self.names(id.token) >= max_names => continue,
                None => {
                    self.names.insert(id.token, NameCount(self.names(id.token) + 1));
                    terminal
                }
            };
            self.rows.insert(id, Row { terminal: terminal.into(), written_s: now.as_secs() });
        }
    }

    /// Counts every terminal's tokens so far as those of `former`, as the cells that took over its rows do.
    /// They would otherwise be counted twice when its cluster is added again.
    pub(super) fn credit_to(&mut self, former: CellId) {
        for (id, row) in self.rows.clone().iter() {
            let mut terminal = Terminal { tokens: 0, ..(*row.terminal).clone() };
            terminal.inherited_tokens.insert(former, row.terminal.tokens);
            self.rows.insert(id, Row { terminal: terminal.into(), ..*row });
        }
    }

    pub(super) fn forget(&mut self, retirements: &[Retirement]) {
        for &Retirement { id, last_seen_ms } in retirements {
            if self.get(id).is_some_and(|terminal| terminal.last_seen_ms <= last_seen_ms) {
                self.rows.remove(&id);
                match self.names(id.token) - 1 {
                    0 => _ = self.names.remove(&id.token),
                    left => self.names.insert(id.token, NameCount(left)),
                }
            }
        }
    }
}

impl Checksummed for Row {
    fn checksum(&self) -> u64 {
        checksum(self)
    }
}

impl Checksummed for NameCount {
    fn checksum(&self) -> u64 {
        checksum(self)
    }
}
