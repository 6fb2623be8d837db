//! The replicated state, and what each command does to it.
//!
//! The state has five parts, [`Streams`], [`Anchors`], [`Settings`], [`DailyTotals`] and [`TerminalList`], which
//! know nothing of one another.
//! In a larger service, a cell's state also has an [`Enrolment`], and the directory's a [`Directory`].
//! This file has what several of them must agree on, and `commands` applies each command to them.
//!
//! Applying a command only checks it and records it; every choice is made in `placement`. The
//! state's encoding is canonical, so that replicas can compare digests of it. A change to anything
//! in this module's types or behaviour needs `scripts/record-ledger`.

mod anchors;
mod cells;
mod charges;
mod checksums;
mod clocks;
mod commands;
mod compact_map;
mod daily_totals;
#[cfg(test)]
mod damage;
mod decisions;
mod directory;
mod embedding_models;
mod enrolment;
mod expiring;
pub mod inherited;
mod leases;
mod model_change;
mod pending_levels;
mod settings;
mod streams;
mod terminal_list;

use std::io::{self, Write};
use std::ops::Deref;
use std::time::Duration;

use protocol::history::History;
use protocol::integrity::checksum;
use protocol::serving::{End, Opened, Refusal};
use protocol::versioned::{Since, encoded_as};
use protocol::{AnchorId, StreamId};
use serde::{Deserialize, Deserializer, Serialize};

pub use self::anchors::Member;
pub(crate) use self::anchors::{AccessNews, AccessTable, Anchor, Anchors, Departed};
pub(crate) use self::charges::Charges;
use self::checksums::{Checksummed, Guarded};
use self::clocks::Clocks;
use self::daily_totals::DailyTotals;
pub(crate) use self::directory::BYTES_PER_CLAIM;
use self::directory::Directory;
pub use self::directory::{Lease, LeaseTable, began_in_one_ledger};
use self::embedding_models::EmbeddingModels;
use self::enrolment::Enrolment;
pub use self::leases::NO_LEASE;
use self::pending_levels::PendingLevels;
pub use self::settings::ModelRecord;
use self::settings::Settings;
pub(crate) use self::settings::{PrivateChats, Target};
pub(crate) use self::streams::{
    Alarm, BYTES_PER_TOMBSTONE, Cause, Loss, Owned, Running, Stream, Streams, Sum,
};
pub use self::terminal_list::TerminalList;
use crate::Lookup;
use crate::decision::{Decision, Records};

/// How long a stream that is too large for every working anchor keeps its reservation.
const STRANDED_AFTER: Duration = Duration::from_secs(30);

/// All that the anchors agree on, under one checksum. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct State(Guarded<Parts>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Parts {
    #[serde(skip)]
    version: InForce,
    clocks: Clocks,
    anchors: Anchors,
    streams: Streams,
    settings: Settings,
    daily_totals: DailyTotals,
    terminal_list: TerminalList,
    enrolment: Option<Enrolment>,
    directory: Option<Directory>,
    history: Since<21, History>,
    embedding_models: Since<21, EmbeddingModels>,
    pending_levels: Since<22, PendingLevels>,
}

/// The version under which commands are applied. The log's membership records it, and a snapshot does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct InForce(u32);

impl Default for InForce {
    fn default() -> Self {
        Self(crate::VERSION)
    }
}

/// Something that an operator would want to know of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Event {
    Joined(AnchorId),
    Left(AnchorId),
    Evicted(AnchorId),
    Moved(StreamId),
    /// The stream was ended because it crashes its owners.
    Aborted(StreamId),
    /// The stream was ended because no anchor has given it a token for a whole retention.
    TimedOut(StreamId),
    /// A completion is private only because the directory has given no level for its chat.
    NoLevel,
    Alarm(AnchorId, StreamId, Alarm),
    /// The owner of this epoch of the stream has committed its tokens up to that position.
    Appended(AnchorId, StreamId, protocol::Epoch, protocol::Position),
}

impl State {
    /// The same state, with the reservations in its totals counted in whole blocks of `block_tokens`.
    /// The size of a block is each anchor's own setting, so a snapshot does not hold it.
    pub(crate) fn counted_in_blocks(mut self, block_tokens: u64) -> Self {
        self.0.edit().streams.recount(block_tokens);
        self
    }

    /// Has the commands that follow applied under `version`.
    pub(crate) fn set_version(&mut self, version: u32) {
        self.0.edit().version = InForce(version);
    }

    /// Writes a snapshot in the form that `version` gives it.
    pub(crate) fn write(&self, version: u32, sink: impl Write) -> io::Result<()> {
        encoded_as(version, || postcard::to_io(self, sink)).map(drop).map_err(io::Error::other)
    }

    /// Reads what [`write`](Self::write) wrote under `version`.
    pub(crate) fn read<'de, D: Deserializer<'de>>(
        source: D,
        version: u32,
    ) -> Result<Self, D::Error> {
        let mut state = encoded_as(version, || Self::deserialize(source))?;
        state.set_version(version);
        Ok(state)
    }

    /// Takes out most of a state that is about to be replaced, for the caller to free. No command may be
    /// applied to what is left.
    pub(crate) fn shed(&mut self) -> impl Sized + use<> {
        self.0.edit().streams.shed()
    }

    /// Stops this node if one of the small fields has gone bad.
    pub(crate) fn verify_checksum(&self) {
        self.0.verified();
    }

    /// Stops this node if it may have made these decisions from something that has gone bad. Damage to
    /// a stream that none of them names can only have misjudged the load.
    pub(crate) fn verify_grounds(&self, decisions: &[Decision]) {
        self.verify_checksum();
        for stream in decisions.iter().filter_map(Decision::running_stream) {
            self.streams.running().verify(stream);
        }
    }
}

impl Deref for State {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.0
    }
}

impl Parts {
    /// The ledger version that is in force.
    pub(crate) fn version(&self) -> u32 {
        self.version.0
    }

    pub(crate) fn clocks(&self) -> &Clocks {
        &self.clocks
    }

    /// The time by the clock that detects failures.
    pub(crate) fn now(&self) -> Duration {
        self.clocks.now()
    }

    pub(crate) fn anchors(&self) -> &Anchors {
        &self.anchors
    }

    pub(crate) fn streams(&self) -> &Streams {
        &self.streams
    }

    pub(crate) fn settings(&self) -> &Settings {
        &self.settings
    }

    pub(crate) fn daily_totals(&self) -> &DailyTotals {
        &self.daily_totals
    }

    pub(crate) fn terminal_list(&self) -> &TerminalList {
        &self.terminal_list
    }

    pub(crate) fn history(&self) -> &History {
        &self.history
    }

    pub(crate) fn embedding_models(&self) -> &EmbeddingModels {
        &self.embedding_models
    }

    pub(crate) fn enrolment(&self) -> Option<&Enrolment> {
        self.enrolment.as_ref()
    }

    pub(crate) fn directory(&self) -> Option<&Directory> {
        self.directory.as_ref()
    }

    /// Every choice of the completion that `request` repeats. `None` if it asks for a new one.
    pub(crate) fn find(&self, request: Lookup) -> Result<Option<Vec<Opened>>, Refusal> {
        self.settings.check_key(request.account)?;
        let found = self.streams.find(request)?;
        if found.is_none() && !self.streams.is_pending(request.stream) {
            self.check_routing(request.routing)?;
            match request.twin.and_then(|twin| self.streams.get(twin)) {
                None | Some(Stream::Refused(_)) => {}
                // It may yet be refused. The gateway asks again.
                Some(Stream::Pending) => return Err(Refusal::Unavailable),
                Some(Stream::Erased) => return Err(Refusal::Erased),
                Some(Stream::Running(_) | Stream::Ended(..)) => return Err(Refusal::Conflict),
            }
        }
        Ok(found)
    }

    /// The running streams that were last given to `anchor`.
    pub(crate) fn streams_of(
        &self,
        anchor: AnchorId,
    ) -> impl Iterator<Item = (StreamId, &Running)> {
        let streams = self.anchors.get(anchor).into_iter().flat_map(|anchor| &anchor.streams);
        streams.map(|&id| (id, &self.streams.running()[&id]))
    }

    /// When the oldest record of a kind was written, and what all of that kind are charged.
    pub(crate) fn records(&self, records: Records) -> (Option<Duration>, &Charges) {
        match records {
            Records::EndedStreams => self.streams.ended().summary(),
            Records::Tombstones => self.streams.tombstones().summary(),
            Records::Refusals => self.streams.refusals().summary(),
            Records::PrivateChats => self.settings.private_chats().summary(),
        }
    }

    /// Whether an orphan has long waited for an anchor that is large enough to hold it. Nothing else may
    /// wait with it: not new streams, and not the drain of the anchor that last ran it. Time during an
    /// outage does not count as waiting, and a drained anchor counts, since it may be resumed.
    pub(crate) fn is_stranded(&self, stream: &Running) -> bool {
        let (now, room) =
            (self.now(), stream.request.reservation(self.streams.totals().block_tokens));
        stream.orphaned
            && stream.waited(now).min(now - self.anchors.last_outage()) >= STRANDED_AFTER
            && !self.anchors.iter().any(|it| it.member.alive && it.cache_tokens >= room)
    }

    /// Ends a stream that is running, or drops its request if that is pending.
    fn end(&mut self, id: StreamId, end: End) {
        self.end_as(id, end, true);
    }

    /// Unless it `is_a_chat`, only its tokens go into the daily totals.
    fn end_as(&mut self, id: StreamId, end: End, is_a_chat: bool) {
        match self.streams.running().get(&id) {
            Some(stream) => {
                self.anchors.unassign(stream.placement.owner, id);
                let running = id.choices().filter(|it| self.streams.running().contains_key(it));
                let (model, subject, mut tally) = stream.usage(running.count() == 1);
                tally.chats *= u64::from(is_a_chat);
                self.daily_totals.add([(model, subject, tally)]);
            }
            None => self.streams.drop_pending(|it| it.completion() == id.completion()),
        }
        self.streams.end(id, end, &self.clocks, self.version());
    }

    /// Ends the session of an anchor that did not say that it was leaving.
    fn crash(&mut self, anchor: AnchorId) {
        let (was_alive, now) = (self.anchors.session(anchor).is_some(), self.now());
        if was_alive {
            self.anchors.note_crash(now);
        }
        let is_on_trial = |stream: &Running| !stream.orphaned && stream.crashes.is_on_trial_alone();
        let has_a_suspect = self.streams_of(anchor).any(|(_, stream)| is_on_trial(stream));
        self.streams.change_each(|stream| {
            if stream.placement.owner == anchor && !stream.orphaned {
                stream.crashes.note_loss(anchor, now);
            } else if was_alive {
                stream.crashes.note_other_loss(anchor, has_a_suspect);
            }
        });
        self.end_session(anchor);
    }

    /// Ends an anchor's session. Its streams become orphans, and it stops being any stream's
    /// standby.
    fn end_session(&mut self, anchor: AnchorId) {
        self.anchors.end_session(anchor);
        self.streams.change_each(|stream| {
            if stream.placement.owner == anchor {
                stream.orphan(&self.clocks);
            } else if stream.placement.standby == Some(anchor) {
                stream.set_standby(None);
                self.anchors.revise(stream.placement.owner);
            }
        });
    }
}

impl Checksummed for Parts {
    fn checksum(&self) -> u64 {
        let Self {
            version,
            clocks,
            anchors,
            streams,
            settings,
            daily_totals,
            enrolment,
            directory,
            history,
            terminal_list: _,
            pending_levels: _,
            // A digest that has gone bad can only get a gateway refused.
            embedding_models: _,
        } = self;
        let service = (
            enrolment.as_ref().map(Enrolment::checksum),
            directory.as_ref().map(Directory::checksum),
        );
        let parts =
            [anchors.checksum(), streams.checksum(), settings.checksum(), daily_totals.checksum()];
        checksum(&(version.0, clocks, parts, service, history.writes))
    }
}
