//! Reads commands as they are logged, which is a round trip and a sync before they are committed.

use std::marker::PhantomData;

use openraft::EntryPayload;
use tokio::sync::watch;

use crate::Machine;
use crate::raft::Entry;
use crate::storage::Log;

/// A reader of the end of the log. What it reads may never be committed, so it is only a hint.
pub struct Lookahead<M> {
    log: Log,
    appends: watch::Receiver<()>,
    /// The index of the first entry that has not been read.
    next: u64,
    machine: PhantomData<fn(M)>,
}

impl<M: Machine> Lookahead<M> {
    /// It begins at the entry `next`.
    pub(crate) fn new(log: Log, next: u64) -> Self {
        Self { appends: log.appends(), log, next, machine: PhantomData }
    }

    /// The commands that have been logged since the last call. Some may have been applied by now.
    pub fn read(&mut self) -> Vec<M::Command> {
        self.appends.mark_unchanged();
        let entries = self.log.entries_from(self.next);
        self.next = entries.last().map_or(self.next, |last| last.log_id.index + 1);
        // A command that has gone bad is reported when it is applied.
        let decode = |entry: &Entry| match &entry.payload {
            EntryPayload::Normal(it) => {
                protocol::decode(it.verified(entry.log_id.index).ok()?).ok()
            }
            _ => None,
        };
        entries.iter().filter_map(decode).collect()
    }

    /// Resolves once more has been logged since the last read.
    pub async fn readable(&mut self) {
        self.appends.changed().await.expect("the sender is in the log");
    }
}
