//! The [`Machine`] trait, which the replicated state implements.

use std::any::Any;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use postcard::de_flavors::io::io::IOReader;
use protocol::Address;
use protocol::history::History;
use protocol::{AnchorId, Malformed, decode, encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

/// The digest of a machine's encoded state.
pub(crate) type Digest = [u8; 32];

/// A snapshot goes to a disk or a link in pieces of this size.
pub(crate) const CHUNK_BYTES: usize = 256 << 10;

/// A value that can be stored, and sent to another replica.
pub trait Portable: Serialize + DeserializeOwned + Send + Sync + 'static {}

impl<T: Serialize + DeserializeOwned + Send + Sync + 'static> Portable for T {}

/// A deterministic state machine. Every replica applies the same commands in the same order.
pub trait Machine: Send + 'static {
    /// The newest version that this release can run. It is raised whenever a command or a snapshot
    /// changes. A new ledger begins at it, and an older one moves to it once every member can.
    const VERSION: u32 = 0;
    /// The oldest version whose log this release can still apply, exactly as earlier releases did.
    const OLDEST_VERSION: u32 = Self::VERSION;
    /// The oldest version under which this release serves. An older ledger is raised to it first, even
    /// if members are away.
    const OLDEST_SERVED_VERSION: u32 = Self::OLDEST_VERSION;

    /// A change to the state.
    type Command: Portable + Clone;
    /// What a command's proposer is told.
    type Outcome: Portable;
    /// The whole state at one moment. Equal states must encode to equal bytes on every replica.
    type Snapshot: Portable + Clone;

    /// Applies a committed command.
    fn apply(&mut self, command: Self::Command) -> Self::Outcome;

    /// Says under which version the commands that follow are to be applied. It may be repeated, so
    /// it must leave the state as it is.
    fn set_version(&mut self, _version: u32) {}

    /// Whether a learner that has caught up may be made a voter. Only the leader is asked.
    fn may_vote(&self, _learner: AnchorId) -> bool {
        true
    }

    /// Whether the state records this replica's model as the cluster's. A replica with another model
    /// stops only on the word of one that serves and says so.
    fn has_own_model(&self) -> bool {
        true
    }

    /// Some addresses of each cluster that belongs to the same service. A new version comes into force in none of
    /// them until all can run it. Only the leader is asked.
    fn partners(&self) -> Vec<Vec<Address>> {
        Vec::new()
    }

    /// Whether a command may be kept for good, where no erasure reaches it, when it is dropped from a log and may
    /// yet have been committed. It must then hold no chat's text.
    fn is_worth_salvaging(_command: &Self::Command) -> bool {
        false
    }

    /// Whether a command that is dropped from a log, and may yet have been confirmed, is to be proposed again. It must
    /// hold no chat's text, and only take something away.
    fn is_worth_repeating(_command: &Self::Command) -> bool {
        false
    }

    /// Whether such a command still means what it did when it was logged, `entries_since` entries ago. The name in it
    /// may have been given to something else. Only the leader is asked.
    fn may_repeat(&self, _command: &Self::Command, _entries_since: u64) -> bool {
        true
    }

    /// The state's history, if it keeps one. A disk that has writes which the others have gone on without is
    /// then kept. This is called after every batch of commands, so it must be cheap.
    fn history(&self) -> Option<History> {
        None
    }

    /// The present state. No command is applied while this runs, so it must be cheap. The result is
    /// encoded on another thread. A few are kept until later ones replace them, so it should share its
    /// memory with the machine.
    fn snapshot(&self) -> Self::Snapshot;

    /// Frees as much of the state as it can, so that two are never in memory together. No command comes
    /// between this and the next [`restore`](Self::restore), which may be seconds later.
    fn make_room(&mut self) {}

    /// Replaces the whole state with a later one.
    fn restore(&mut self, snapshot: Self::Snapshot);

    /// Encodes a state as every release does that runs `version`, so that their digests are equal.
    fn write_snapshot(
        snapshot: &Self::Snapshot,
        _version: u32,
        sink: impl Write,
    ) -> io::Result<()> {
        postcard::to_io(snapshot, sink).map(drop).map_err(io::Error::other)
    }

    /// Decodes what [`write_snapshot`](Self::write_snapshot) wrote under `version`.
    fn read_snapshot<'de, D: Deserializer<'de>>(
        source: D,
        _version: u32,
    ) -> Result<Self::Snapshot, D::Error> {
        Deserialize::deserialize(source)
    }

    /// A machine in the first state, which shares nothing with this one and has no effect outside
    /// itself. A lone replica replays its log into it, to check this one's state. It must keep a
    /// [history](Self::history) if this one does.
    fn twin(&self) -> impl Machine<Command = Self::Command, Snapshot = Self::Snapshot>;
}

/// A [`Machine::Snapshot`] that is encoded whenever it is needed, so that its bytes are never all in
/// memory. Clones share it.
#[derive(Clone)]
pub(crate) struct FrozenState {
    snapshot: Arc<dyn Any + Send + Sync>,
    version: u32,
    write: fn(&Self, &mut dyn Write) -> io::Result<()>,
}

impl FrozenState {
    fn new<M: Machine>(snapshot: M::Snapshot, version: u32) -> Self {
        let write = |state: &Self, sink: &mut dyn Write| {
            let mut buffered = BufWriter::with_capacity(CHUNK_BYTES, sink);
            M::write_snapshot(state.snapshot::<M>(), state.version, &mut buffered)?;
            buffered.flush()
        };
        Self { snapshot: Arc::new(snapshot), version, write }
    }

    pub(crate) fn write(&self, sink: &mut dyn Write) -> io::Result<()> {
        (self.write)(self, sink)
    }

    pub(crate) fn digest(&self) -> io::Result<Digest> {
        let mut hasher = blake3::Hasher::new();
        self.write(&mut hasher).map(|()| hasher.finalize().into())
    }

    /// A twin's state, to be encoded in the same way as `original`.
    pub(crate) fn encoded_like(self, original: &Self) -> Self {
        Self { write: original.write, ..self }
    }

    pub(crate) fn snapshot<M: Machine>(&self) -> &M::Snapshot {
        self.snapshot.downcast_ref().expect("a twin has the same type of state")
    }
}

/// The bytes of a snapshot.
pub(crate) enum Encoded<'a> {
    InMemory(&'a [u8]),
    /// With their length. This is slower to decode, but they need not fit in memory beside the state.
    Streamed(&'a mut dyn Read, usize),
}

/// Decodes a snapshot that was written under a version. It needs no machine, so it holds up none.
pub(crate) type Decoder = fn(Encoded, u32) -> Result<FrozenState, Malformed>;

/// What the machine says of an encoded command that is dropped from a log.
#[derive(Clone, Copy)]
pub(crate) struct Salvage {
    /// See [`Machine::is_worth_salvaging`].
    pub(crate) keeps: fn(&[u8]) -> bool,
    /// See [`Machine::is_worth_repeating`].
    pub(crate) repeats: fn(&[u8]) -> bool,
}

/// A [`Machine`] whose commands and snapshots are plain bytes, so that the rest of this crate need
/// not be generic.
pub(crate) trait ErasedMachine: Send {
    fn versions(&self) -> RangeInclusive<u32>;
    fn oldest_served(&self) -> u32;
    fn set_version(&mut self, version: u32);
    fn apply(&mut self, command: &[u8]) -> Result<Bytes, Malformed>;
    fn may_vote(&self, learner: AnchorId) -> bool;
    fn may_repeat(&self, command: &[u8], entries_since: u64) -> bool;
    fn has_own_model(&self) -> bool;
    fn partners(&self) -> Vec<Vec<Address>>;
    fn history(&self) -> Option<History>;
    fn freeze(&self, version: u32) -> FrozenState;
    fn thaw(&mut self, state: &FrozenState);
    fn make_room(&mut self);
    fn decoder(&self) -> Decoder;
    fn salvage(&self) -> Salvage;
    fn twin(&self) -> Box<dyn ErasedMachine>;
}

impl<M: Machine> ErasedMachine for M {
    fn versions(&self) -> RangeInclusive<u32> {
        M::OLDEST_VERSION..=M::VERSION
    }

    fn oldest_served(&self) -> u32 {
        M::OLDEST_SERVED_VERSION
    }

    fn set_version(&mut self, version: u32) {
        Machine::set_version(self, version);
    }

    fn apply(&mut self, command: &[u8]) -> Result<Bytes, Malformed> {
        Ok(encode(&Machine::apply(self, decode(command)?)).into())
    }

    fn may_vote(&self, learner: AnchorId) -> bool {
        Machine::may_vote(self, learner)
    }

    fn may_repeat(&self, command: &[u8], entries_since: u64) -> bool {
        decode(command).is_ok_and(|it| Machine::may_repeat(self, &it, entries_since))
    }

    fn has_own_model(&self) -> bool {
        Machine::has_own_model(self)
    }

    fn partners(&self) -> Vec<Vec<Address>> {
        Machine::partners(self)
    }

    fn history(&self) -> Option<History> {
        Machine::history(self)
    }

    fn freeze(&self, version: u32) -> FrozenState {
        FrozenState::new::<M>(self.snapshot(), version)
    }

    fn thaw(&mut self, state: &FrozenState) {
        Machine::restore(self, state.snapshot::<M>().clone());
        Machine::set_version(self, state.version);
    }

    fn make_room(&mut self) {
        Machine::make_room(self);
    }

    fn decoder(&self) -> Decoder {
        |encoded, version| {
            let snapshot = match encoded {
                Encoded::InMemory(bytes) => {
                    M::read_snapshot(&mut postcard::Deserializer::from_bytes(bytes), version)
                }
                Encoded::Streamed(source, length) => {
                    // This has room for the longest string that there could be. Only what is used takes memory.
                    let mut scratch = vec![0; length];
                    let source =
                        IOReader::new(BufReader::with_capacity(CHUNK_BYTES, source), &mut scratch);
                    M::read_snapshot(&mut postcard::Deserializer::from_flavor(source), version)
                }
            };
            Ok(FrozenState::new::<M>(snapshot?, version))
        }
    }

    fn salvage(&self) -> Salvage {
        Salvage {
            keeps: |command| decode(command).is_ok_and(|it| M::is_worth_salvaging(&it)),
            repeats: |command| decode(command).is_ok_and(|it| M::is_worth_repeating(&it)),
        }
    }

    fn twin(&self) -> Box<dyn ErasedMachine> {
        Box::new(Machine::twin(self))
    }
}
