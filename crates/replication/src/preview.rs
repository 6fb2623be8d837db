//! What a replica's disk holds, for its owner to read while the replica waits to rejoin.
//!
//! None of it is known to be committed, or to belong to the ledger that will serve. So it may be used
//! only for work that does no harm if it turns out to be wasted.

use bytes::Bytes;
use protocol::decode;

use crate::Machine;
use crate::storage::{Log, StoredSnapshot};
use crate::versions;

/// The encoded snapshot and commands that a replica started with.
pub(crate) struct Stored {
    /// With the version under which it was written.
    snapshot: Option<(Bytes, u32)>,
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
    pub(crate) fn new(log: &Log, snapshot: Option<&StoredSnapshot>) -> Self {
        let snapshot = snapshot.map(|it| (it.data.clone(), versions::of_snapshot(&it.meta)));
        Self { snapshot, commands: log.commands() }
    }

    pub(crate) fn decode<M: Machine>(self) -> Option<Preview<M>> {
        let snapshot = self.snapshot.map(|(bytes, version)| M::read_snapshot(&bytes, version));
        let snapshot = snapshot.transpose().ok()?;
        let commands = self.commands.iter().map(|bytes| decode(bytes).ok());
        Some(Preview { snapshot, commands: commands.collect::<Option<_>>()? })
    }
}
