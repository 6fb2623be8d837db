//! What a replica's disk holds, for its owner to read while the replica waits to rejoin.
//!
//! Not all of it is known to be committed, nor any to belong to the ledger that will serve. So it may be used
//! only for work that does no harm if it turns out to be wasted.

use openraft::EntryPayload;
use protocol::decode;

use crate::Machine;
use crate::machine::FrozenState;
use crate::raft::Entry;

/// The state that a starting replica has rebuilt, and the entries that follow it.
#[derive(Clone)]
pub(crate) struct Stored {
    pub(crate) state: FrozenState,
    pub(crate) entries: Vec<Entry>,
}

/// The state that a replica's disk would give, if all its entries were committed.
pub struct Preview<M: Machine> {
    /// The state after the entries that are known to be committed.
    pub snapshot: M::Snapshot,
    /// The commands that follow those, in order.
    pub commands: Vec<M::Command>,
}

impl Stored {
    pub(crate) fn decode<M: Machine>(self) -> Option<Preview<M>> {
        let commands = self.entries.iter().filter_map(|entry| match &entry.payload {
            EntryPayload::Normal(command) => Some(decode(&command.bytes).ok()),
            _ => None,
        });
        let snapshot = self.state.snapshot::<M>().clone();
        Some(Preview { snapshot, commands: commands.collect::<Option<_>>()? })
    }
}
