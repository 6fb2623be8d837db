//! The [`Machine`] trait, which the replicated state implements.

use std::any::Any;
use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use bytes::Bytes;
use protocol::{AnchorId, Malformed, decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::rpc::messages::Digest;

/// A snapshot goes to a disk or a link in pieces of this size.
pub(crate) const CHUNK_BYTES: usize = 256 << 10;

/// A value that can be stored, and sent to another replica.
pub trait Portable: Serialize + DeserializeOwned + Send + Sync + 'static {}

impl<T: Serialize + DeserializeOwned + Send + Sync + 'static> Portable for T {}

/// A deterministic state machine. Every replica applies the same commands in the same order.
pub trait Machine: Send + 'static {
    /// Raised whenever the meaning of a command or a snapshot changes. A ledger keeps the version
    /// that it was founded with, and a replica that runs another version refuses to join it.
    const VERSION: u32 = 0;

    /// A change to the state.
    type Command: Portable + Clone;
    /// What a command's proposer is told.
    type Outcome: Portable;
    /// The whole state at one moment. Equal states must encode to equal bytes on every replica.
    type Snapshot: Portable;

    /// Applies a committed command.
    fn apply(&mut self, command: Self::Command) -> Self::Outcome;

    /// Whether a learner that has caught up may be made a voter. Only the leader is asked.
    fn may_vote(&self, _learner: AnchorId) -> bool {
        true
    }

    /// Whether the state records this replica's model as the cluster's. A replica with another model
    /// stops only on the word of one that serves and says so.
    fn has_own_model(&self) -> bool {
        true
    }

    /// The present state. No command is applied while this runs, so it must be cheap. The result is
    /// encoded on another thread. A few are kept until later ones replace them, so it should share its
    /// memory with the machine.
    fn snapshot(&self) -> Self::Snapshot;

    /// Replaces the whole state with a later one.
    fn restore(&mut self, snapshot: Self::Snapshot);

    /// A machine in the first state, which shares nothing with this one and has no effect outside
    /// itself. The disk is replayed into it, to check this one's state.
    fn twin(&self) -> impl Machine<Command = Self::Command, Snapshot = Self::Snapshot>;
}

/// Writes out a snapshot that was taken earlier, so that its bytes are never all in memory.
pub(crate) type Encoder = Box<dyn FnOnce(&mut dyn Write) -> io::Result<()> + Send>;

/// An [`Encoder`] that can be used more than once.
pub(crate) type SharedEncoder = Arc<dyn Fn(&mut dyn Write) -> io::Result<()> + Send + Sync>;

/// A [`Machine::Snapshot`] that has not been encoded.
pub(crate) type ErasedState = Box<dyn Any + Send>;

pub(crate) fn digest_of(snapshot: Encoder) -> io::Result<Digest> {
    let mut hasher = blake3::Hasher::new();
    snapshot(&mut hasher).map(|()| hasher.finalize().into())
}

/// A [`Machine`] whose commands and snapshots are plain bytes, so that the rest of this crate need
/// not be generic.
pub(crate) trait ErasedMachine: Send {
    fn version(&self) -> u32;
    fn apply(&mut self, command: &[u8]) -> Result<Bytes, Malformed>;
    fn may_vote(&self, learner: AnchorId) -> bool;
    fn has_own_model(&self) -> bool;
    fn shared_snapshot(&self) -> SharedEncoder;
    fn restore(&mut self, snapshot: &[u8]) -> Result<(), Malformed>;
    fn state(&self) -> ErasedState;
    fn set_state(&mut self, state: ErasedState);
    fn twin(&self) -> Box<dyn ErasedMachine>;

    fn snapshot(&self) -> Encoder {
        let encode = self.shared_snapshot();
        Box::new(move |sink| encode(sink))
    }
}

impl<M: Machine> ErasedMachine for M {
    fn version(&self) -> u32 {
        M::VERSION
    }

    fn apply(&mut self, command: &[u8]) -> Result<Bytes, Malformed> {
        Ok(encode(&Machine::apply(self, decode(command)?)).into())
    }

    fn may_vote(&self, learner: AnchorId) -> bool {
        Machine::may_vote(self, learner)
    }

    fn has_own_model(&self) -> bool {
        Machine::has_own_model(self)
    }

    fn shared_snapshot(&self) -> SharedEncoder {
        let snapshot = Machine::snapshot(self);
        Arc::new(move |sink| {
            let buffered = BufWriter::with_capacity(CHUNK_BYTES, sink);
            postcard::to_io(&snapshot, buffered).map_err(io::Error::other)?.flush()
        })
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result<(), Malformed> {
        Machine::restore(self, decode(snapshot)?);
        Ok(())
    }

    fn state(&self) -> ErasedState {
        Box::new(Machine::snapshot(self))
    }

    fn set_state(&mut self, state: ErasedState) {
        Machine::restore(self, *state.downcast().expect("a twin has the same type of state"));
    }

    fn twin(&self) -> Box<dyn ErasedMachine> {
        Box::new(Machine::twin(self))
    }
}
