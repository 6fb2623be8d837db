//! A machine that numbers notes, and a record that catches any two replicas disagreeing.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex, OnceLock};

use draftmesh_replication::Machine;
use protocol::history::History;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Takes the next place.
    Note(u64),
    Keep(String),
    EraseKept,
    Ignore(Vec<u8>),
    /// Does nothing, except in the release that runs on this anchor, which keeps [`LASTING_DAMAGE`].
    Misapply(usize),
    BeginTimeline {
        id: u64,
        accepts_loss: bool,
    },
    /// As `Keep`, but it changes nothing when it is repeated.
    Revoke(String),
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct State {
    pub(crate) notes: Vec<u64>,
    pub(crate) kept: Vec<String>,
    pub(crate) old_record: OldRecord,
    /// It counts the texts that are kept, from the first timeline on.
    pub(crate) history: Option<History>,
}

/// No command changes it, and a state shares it with its clones, as the ledger does an ended stream.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct OldRecord(Arc<AtomicBool>);

impl OldRecord {
    pub(crate) fn damage(&self) {
        self.0.store(true, Relaxed);
    }

    pub(crate) fn is_damaged(&self) -> bool {
        self.0.load(Relaxed)
    }
}

impl PartialEq for OldRecord {
    fn eq(&self, other: &Self) -> bool {
        self.is_damaged() == other.is_damaged()
    }
}

/// What any replica, in any life, has had in each place.
#[derive(Clone, Default)]
pub(crate) struct Agreed {
    places: Arc<Mutex<BTreeMap<usize, u64>>>,
    /// The first place at which two differed. A panic in a replica's task could abort the whole program.
    conflict: Arc<OnceLock<usize>>,
    /// The test has made replicas go on apart, so they need not agree.
    pub(crate) may_split: Arc<AtomicBool>,
}

impl Agreed {
    pub(crate) fn forget_from(&self, place: usize) {
        self.places.lock().unwrap().split_off(&place);
    }

    pub(crate) fn check(&self, place: usize, note: u64) {
        let agreed = *self.places.lock().unwrap().entry(place).or_insert(note);
        if note != agreed && !self.may_split.load(Relaxed) {
            _ = self.conflict.set(place);
        }
    }

    pub(crate) fn assert_no_conflict(&self) {
        if let Some(place) = self.conflict.get() {
            panic!("replicas disagree about place {place}");
        }
    }
}

/// A text that stands for a chat's. Any other that is kept stands for a revocation or a setting.
pub(crate) const CHAT: &str = "what a patron asked";

/// A text that stands for a new key, which has the name of one that was to be revoked.
pub(crate) const NAME_REUSED: &str = "a new key of the same name";

/// Damage to a state that a replay in the same run repeats.
pub(crate) const LASTING_DAMAGE: &str = "lasting damage";

#[derive(Clone, Default)]
pub(crate) struct Notes {
    pub(crate) state: Arc<Mutex<State>>,
    pub(crate) agreed: Agreed,
    /// Whether this is the twin of a machine that has [`LASTING_DAMAGE`].
    pub(crate) repeats_damage: bool,
    /// The anchor whose [`Command::Misapply`] it applies wrongly, until its release is mended.
    pub(crate) misapplies: Option<usize>,
    /// How many commands this machine has applied, not counting its twins.
    pub(crate) applied: Arc<AtomicU32>,
}

impl Machine for Notes {
    type Command = Command;
    /// The number of notes before the command.
    type Outcome = usize;
    type Snapshot = State;

    fn apply(&mut self, command: Command) -> usize {
        let mut state = self.state.lock().unwrap();
        let place = state.notes.len();
        self.applied.fetch_add(1, Relaxed);
        match command {
            Command::Note(note) => {
                self.agreed.check(place, note);
                state.notes.push(note);
            }
            Command::Revoke(text) if state.kept.contains(&text) => {}
            Command::Keep(text) | Command::Revoke(text) => {
                state.kept.push(text);
                state.history.iter_mut().for_each(|history| history.writes += 1);
            }
            Command::BeginTimeline { id, accepts_loss } => {
                state.history.get_or_insert_default().begin_timeline(id, accepts_loss);
            }
            Command::EraseKept => state.kept.clear(),
            Command::Misapply(anchor) if self.misapplies == Some(anchor) => {
                state.kept.push(LASTING_DAMAGE.into());
            }
            Command::Ignore(_) | Command::Misapply(_) => {}
        }
        place
    }

    fn is_worth_salvaging(command: &Command) -> bool {
        match command {
            Command::Keep(text) | Command::Revoke(text) => text != CHAT,
            Command::Ignore(_) => true,
            _ => false,
        }
    }

    fn is_worth_repeating(command: &Command) -> bool {
        matches!(command, Command::Revoke(_))
    }

    fn may_repeat(&self, _: &Command, _: u64) -> bool {
        !self.state.lock().unwrap().kept.iter().any(|text| text == NAME_REUSED)
    }

    fn history(&self) -> Option<History> {
        self.state.lock().unwrap().history.clone()
    }

    fn snapshot(&self) -> State {
        let mut state = self.state.lock().unwrap().clone();
        if self.repeats_damage && state.kept.is_empty() {
            state.kept.push(LASTING_DAMAGE.into());
        }
        state
    }

    fn restore(&mut self, snapshot: State) {
        snapshot.notes.iter().enumerate().for_each(|(place, note)| self.agreed.check(place, *note));
        *self.state.lock().unwrap() = snapshot;
    }

    fn twin(&self) -> impl Machine<Command = Command, Snapshot = State> {
        let repeats_damage = self.state.lock().unwrap().kept == [LASTING_DAMAGE];
        Self { repeats_damage, misapplies: self.misapplies, ..Self::default() }
    }
}
