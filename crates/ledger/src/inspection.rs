//! A read-only view of the state, with which a simulation checks what clients were given.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use model::Token;
use protocol::{AccountId, CellId, Epoch, Privacy, StreamId};

use crate::Settings;
use crate::local::Replay;
use crate::placement::Planner;
use crate::state::State;

/// A copy of the state: a running replica's, or one that a disk was replayed into.
#[derive(Default)]
pub struct Inspection(pub(crate) State);

impl Inspection {
    /// A stream's tokens, if the stream is held and has not been sealed.
    pub fn reply(&self, stream: StreamId) -> Option<&[Token]> {
        self.0.streams().reply(stream)
    }

    /// The number of this cell, if it has been enrolled.
    pub fn cell(&self) -> Option<CellId> {
        self.0.enrolment().map(|it| it.status().cell)
    }

    /// The running streams, each with its account and the level that its owner is given.
    pub fn running(&self) -> impl Iterator<Item = (StreamId, AccountId, Privacy)> {
        let streams = self.0.streams().running().values();
        streams.map(|it| (it.request.stream, it.request.account, it.privacy()))
    }

    /// The running streams whose level is pending, each with its epoch.
    pub fn pending_levels(&self) -> impl Iterator<Item = (StreamId, Epoch)> {
        let streams = self.0.streams().running().values();
        streams.filter(|it| it.level.is_pending()).map(|it| (it.request.stream, it.epoch))
    }

    /// The streams that have ended, and those of which there is only a tombstone.
    pub fn ended(&self) -> impl Iterator<Item = StreamId> {
        let streams = self.0.streams();
        streams.ended().iter().map(|it| it.0).chain(streams.tombstones().iter().map(|it| it.0))
    }

    /// Whether a stream is one of those.
    pub fn has_ended(&self, stream: StreamId) -> bool {
        let streams = self.0.streams();
        streams.ended().get(stream).is_some() || self.is_erased(stream)
    }

    /// Whether a stream has left only a tombstone.
    pub fn is_erased(&self, stream: StreamId) -> bool {
        self.0.streams().tombstones().get(stream).is_some()
    }

    /// The chats in the daily totals.
    pub fn counted_chats(&self) -> usize {
        let sheets = self.0.daily_totals().sheets_from(Default::default());
        sheets
            .map(|it| it.lines().iter().map(|(.., tally)| tally.chats as usize).sum::<usize>())
            .sum()
    }

    /// How many chats can have ended, if no tombstone has expired. An erased chat may never have run.
    pub fn ended_chats(&self) -> RangeInclusive<usize> {
        let streams = self.0.streams();
        let mut stored = BTreeSet::from_iter(streams.ended().iter().map(|(id, _)| id.completion()));
        self.running().for_each(|(id, ..)| _ = stored.remove(&id.completion()));
        stored.len()..=stored.len() + streams.tombstones().len()
    }

    /// The room that running streams have reserved, in tokens.
    pub fn reserved(&self) -> u64 {
        let settings = Settings::new(Default::default(), Default::default(), 0);
        let state = self.0.clone().counted_in_blocks(settings.block_tokens);
        Planner::new(&settings).usage(&state).reserved_tokens
    }

    /// How many anchors the state lists, alive or not.
    pub fn anchors(&self) -> usize {
        self.0.anchors().members().count()
    }

    /// Reads the log on `disk`, and returns which cluster it belongs to and the state that it leads
    /// to.
    pub fn of(
        disk: &replication::DiskCopy,
    ) -> Result<(Option<replication::Replayed>, Self), replication::Error> {
        let mut replay = Replay(State::default());
        Ok((disk.replay(&mut replay)?, Self(replay.0)))
    }
}
