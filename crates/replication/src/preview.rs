//! What a replica's disk holds, for its owner to read while the replica waits to rejoin.
//!
//! None of it is known to be committed, or to belong to the ledger that will serve. So it may be used
//! only for work that does no harm if it turns out to be wasted.

use bytes::Bytes;
use protocol::decode;

use crate::Machine;
use crate::storage::Log;

/// The encoded snapshot and commands that a replica started with.
pub(crate) struct Stored {
    snapshot: Option<Bytes>,
    commands: Vec<Bytes>,
}

/// The state that a replica's disk would give, if all its entries were committed.
pub struct Preview<M: Machine> {
    /// The stored snapshot, if there is one.
    pub snapshot: Option<M::Snapshot>,
    /// The commands that follow it, in order.
    pub commands: Vec<M::Command>,
}

impl Stored {
    /// `None` unless the log was written by a machine of this `version`.
    pub(crate) fn new(log: &Log, snapshot: Option<Bytes>, version: u32) -> Option<Self> {
        let is_readable = log.summary().ancestry.is_some_and(|_| version == version);
        is_readable.then(|| Self { snapshot, commands: log.commands() })
    }

    pub(crate) fn decode<M: Machine>(self) -> Option<Preview<M>> {
        let snapshot = self.snapshot.map(|bytes| decode(&bytes)).transpose().ok()?;
        let commands = self.commands.iter().map(|bytes| decode(bytes).ok());
        Some(Preview { snapshot, commands: commands.collect::<Option<_>>()? })
    }
}
