//! The last state on which two replicas agreed, and the commands that have been applied since.
//!
//! A leader that applies a command wrongly every time cannot find that out by itself, and a copy of
//! its state would share the fault. So a follower that needs a snapshot is sent this history instead,
//! and applies the commands for itself. It is then as good a witness as one that never fell behind.
//!
//! The history may hold text that has since been erased, so a disk keeps it only for a time: see
//! `storage::history_file`. A replica that restarts after that has none until it next agrees with another,
//! unless its log has never been compacted.

use std::collections::VecDeque;
use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use protocol::{Malformed, decode};
use tokio::time::Instant;

use crate::machine::{CHUNK_BYTES, ErasedMachine, SharedEncoder};
use crate::raft::{Command, LogId};
use crate::rpc::messages::Digest;
use crate::storage::history_file::is_too_old;

pub(crate) struct History {
    max_bytes: usize,
    compact_every: Duration,
    agreed: Option<AgreedState>,
    /// The latest checkpoint's index, time and state, until another replica has agreed with it.
    candidate: Option<(u64, Instant, SharedEncoder)>,
    /// Those after the agreed state, or after the candidate if there is no such state.
    commands: VecDeque<(LogId, Command)>,
    bytes: usize,
}

#[derive(Clone)]
pub(crate) struct AgreedState {
    /// Zero if it is not known.
    pub(crate) index: u64,
    /// When this replica reached it. `None` if it has not done so since it started.
    pub(crate) reached: Option<Instant>,
    /// It shares memory with the live state, so it may have gone bad since it had this digest.
    pub(crate) digest: Digest,
    pub(crate) encode: SharedEncoder,
}

/// What a follower needs in order to compute the leader's state for itself.
pub(crate) struct Derivation {
    pub(crate) start: AgreedState,
    commands: Vec<(LogId, Command)>,
}

/// Where the history begins after a restart.
pub(crate) enum Recalled {
    /// At the stored snapshot, which has this digest, since a state that follows from it was agreed.
    Snapshot(Digest),
    /// At an earlier state, from which these commands lead to the stored snapshot.
    Earlier(Derivation),
}

impl History {
    pub(crate) fn new(max_bytes: usize, compact_every: Duration) -> Self {
        let commands = VecDeque::new();
        Self { max_bytes, compact_every, agreed: None, candidate: None, commands, bytes: 0 }
    }

    /// Goes on with an earlier run's history. The stored snapshot ends at `index`, and has just been
    /// restored as `state`.
    pub(crate) fn resume(&mut self, recalled: Recalled, index: u64, state: SharedEncoder) {
        self.go_on_from(match recalled {
            Recalled::Snapshot(digest) => {
                let start = AgreedState { index, reached: None, digest, encode: state };
                Derivation { start, commands: Vec::new() }
            }
            Recalled::Earlier(derivation) => derivation,
        });
    }

    /// Takes on a history that leads to the machine's present state.
    pub(crate) fn go_on_from(&mut self, Derivation { start, commands }: Derivation) {
        self.agreed = (self.max_bytes > 0).then_some(start);
        commands.iter().for_each(|(entry, command)| self.add_command(*entry, command));
    }

    pub(crate) fn clear(&mut self) {
        *self = Self::new(self.max_bytes, self.compact_every);
    }

    pub(crate) fn add_command(&mut self, entry: LogId, command: &Command) {
        if self.agreed.is_none() && self.candidate.is_none() {
            return;
        }
        self.bytes += memory_of(command);
        self.commands.push_back((entry, command.clone()));
        if self.bytes > self.max_bytes {
            self.clear();
        }
    }

    pub(crate) fn add_checkpoint(&mut self, index: u64, state: SharedEncoder) {
        if self.agreed.is_none() {
            self.clear();
        }
        self.candidate = (self.max_bytes > 0).then(|| (index, Instant::now(), state));
    }

    /// Begins the history at this checkpoint, unless a later one has replaced it. Returns the state
    /// at which it began before, which may take a while to free.
    pub(crate) fn agree(&mut self, index: u64, digest: Digest) -> Option<AgreedState> {
        let (_, reached, encode) = self.candidate.take_if(|(candidate, ..)| *candidate == index)?;
        let covered = self.commands.partition_point(|(entry, _)| entry.index < index);
        self.bytes -= self.commands.drain(..covered).map(|(_, it)| memory_of(&it)).sum::<usize>();
        self.agreed.replace(AgreedState { index, reached: Some(reached), digest, encode })
    }

    pub(crate) fn agreed_index(&self) -> Option<u64> {
        self.agreed.as_ref().map(|agreed| agreed.index)
    }

    /// The derivation, unless what it holds may have been erased too long ago to be written to a disk.
    pub(crate) fn for_disk(&self) -> Option<Derivation> {
        let reached = self.agreed.as_ref()?.reached?;
        if is_too_old(reached, self.compact_every) { None } else { self.derivation() }
    }

    pub(crate) fn derivation(&self) -> Option<Derivation> {
        let start = self.agreed.clone()?;
        Some(Derivation { start, commands: self.commands.iter().cloned().collect() })
    }
}

fn memory_of(command: &Command) -> usize {
    size_of::<(LogId, Command)>() + command.bytes.len()
}

impl Derivation {
    /// It has no first state, so a follower begins at that of its own empty machine.
    pub(crate) fn of_nothing() -> Self {
        Self::of_unknown_age(0, blake3::hash(&[]).into(), Bytes::new(), Vec::new())
    }

    fn of_unknown_age(
        index: u64,
        digest: Digest,
        state: Bytes,
        commands: Vec<(LogId, Command)>,
    ) -> Self {
        let encode: SharedEncoder = Arc::new(move |sink| sink.write_all(&state));
        Self { start: AgreedState { index, reached: None, digest, encode }, commands }
    }

    pub(crate) fn are_commands_intact(&self) -> bool {
        self.commands.iter().all(|(entry, command)| command.verified(*entry).is_ok())
    }

    pub(crate) fn write_commands(&self, sink: &mut dyn Write) -> io::Result<()> {
        let commands = Vec::from_iter(self.commands.iter().map(|(_, command)| command));
        let buffered = BufWriter::with_capacity(CHUNK_BYTES, sink);
        postcard::to_io(&commands, buffered).map_err(io::Error::other)?.flush()
    }

    /// Writes it as a disk keeps it. The first state's digest is verified when that is sent.
    pub(crate) fn write(&self, sink: &mut dyn Write) -> io::Result<()> {
        let head = (self.start.index, self.start.digest, &self.commands);
        let buffered = BufWriter::with_capacity(CHUNK_BYTES, &mut *sink);
        postcard::to_io(&head, buffered).map_err(io::Error::other)?.flush()?;
        (self.start.encode)(sink)
    }

    pub(crate) fn read(bytes: Bytes) -> Option<Self> {
        let ((index, digest, commands), state) = postcard::take_from_bytes(&bytes).ok()?;
        Some(Self::of_unknown_age(index, digest, bytes.slice_ref(state), commands))
    }
}

/// Brings `twin` to the state that a [`Derivation`] leads to, at the entry `last`, given its two parts
/// as they were sent. Returns that derivation, so that it can be passed on.
pub(crate) fn derive(
    twin: &mut dyn ErasedMachine,
    start: Bytes,
    commands: &[u8],
    last: LogId,
) -> Result<Derivation, Malformed> {
    if !start.is_empty() {
        twin.restore(&start)?;
    }
    let commands: Vec<Command> = decode(commands)?;
    commands.iter().try_for_each(|command| twin.apply(&command.bytes).map(drop))?;
    let commands = commands.into_iter().map(|command| (last, command)).collect();
    Ok(Derivation::of_unknown_age(0, blake3::hash(&start).into(), start, commands))
}

#[cfg(test)]
mod tests {
    use protocol::AnchorId;

    use super::*;
    use crate::raft::Ballot;

    fn add_commands(history: &mut History, indexes: std::ops::Range<u64>) {
        for index in indexes {
            let entry = LogId::new(Ballot { term: 1, node_id: AnchorId(0) }, index);
            history.add_command(entry, &Command::new(vec![0; 1_000]));
        }
    }

    fn held(history: &History) -> Option<Vec<u64>> {
        Some(history.derivation()?.commands.iter().map(|(entry, _)| entry.index).collect())
    }

    #[test]
    fn a_history_begins_at_the_last_checkpoint_that_was_agreed() {
        let mut history = History::new(10_000, Duration::ZERO);
        for index in [0, 3, 6] {
            history.add_checkpoint(index, Arc::new(|_| Ok(())));
            add_commands(&mut history, index + 1..index + 3);
            history.agree(3, [0; 32]);
        }
        assert_eq!(held(&history).unwrap(), [4, 5, 7, 8]);
        history.agree(6, [0; 32]);
        assert_eq!(held(&history).unwrap(), [7, 8]);
    }

    #[test]
    fn a_history_that_outgrows_its_limit_is_freed_and_no_late_agreement_revives_it() {
        let (mut history, state): (_, SharedEncoder) =
            (History::new(10_000, Duration::ZERO), Arc::new(|_| Ok(())));
        history.add_checkpoint(0, state.clone());
        history.agree(0, [0; 32]);
        history.add_checkpoint(1, state.clone());
        add_commands(&mut history, 2..20);
        history.agree(1, [0; 32]);
        assert!(held(&history).is_none() && history.commands.is_empty());
        assert_eq!(Arc::strong_count(&state), 1);
    }
}
