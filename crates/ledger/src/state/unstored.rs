//! Erasing a stream that is not to be stored, but whose client may come back for it.
//!
//! Such a client may read through several connections in turn, and the news of each may come late or
//! twice. So the ledger remembers the readers, and erases nothing while one of them is present. A gateway
//! that says nothing may only be paused, with its client still waiting.
//!
//! It may also be dead. So a reader whose client was answered supersedes those that were attached before it.
//! A gateway answers only once its reader is attached, so late news of a client that has already gone
//! supersedes no one.
//!
//! When no reader is present, the stream is erased at once if one was sent the whole reply. Otherwise the
//! leader erases it once no one has wanted it for the grace period.
//!
//! A gateway may be paused after it has asked for the stream and before it has attached its reader. So the
//! leader also waits for news of another reader, or until that gateway has had time to send some.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::integrity::checksum;
use protocol::serving::Sent;
use protocol::{AccountId, GatewayId, ReaderId, StreamId};
use serde::{Deserialize, Serialize};

use super::State;
use super::checked_map::Checksummed;

/// How many readers that have gone are remembered. Late news of one that has been forgotten can only
/// keep the stream for longer.
const MOST_GONE: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Readers {
    /// In the order in which the ledger first heard of them.
    all: Vec<(ReaderId, Presence)>,
    /// The gateways that have asked for the stream since a reader was last added, and when each did.
    askers: BTreeMap<GatewayId, Duration>,
    /// While no reader is present, when anyone last followed the stream or asked for it.
    pub last_wanted: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Presence {
    Present,
    /// It has been sent the whole reply.
    Finished,
    /// It has left, or has been superseded.
    Gone,
}

impl Checksummed for Readers {
    fn checksum(&self) -> u64 {
        checksum(self)
    }
}

impl Readers {
    fn place_of(&self, reader: ReaderId) -> Option<usize> {
        self.all.iter().position(|&(id, _)| id == reader)
    }

    fn count(&self, presence: Presence) -> usize {
        self.all.iter().filter(|(_, it)| *it == presence).count()
    }

    fn add(&mut self, reader: ReaderId, presence: Presence) {
        self.all.push((reader, presence));
        self.askers.clear();
    }

    pub(super) fn was_asked_for_by(&self, gateway: GatewayId) -> bool {
        self.askers.contains_key(&gateway)
    }

    /// Returns `None` if the reader's word no longer counts.
    fn detach(&mut self, reader: ReaderId, sent: Sent) -> Option<()> {
        match self.place_of(reader) {
            Some(place) if self.all[place].1 != Presence::Present => return None,
            Some(place) => {
                let first = if sent == Sent::Nothing { place } else { 0 };
                self.all[first..=place].iter_mut().for_each(|(_, it)| *it = Presence::Gone);
                if sent == Sent::Everything {
                    self.all[place].1 = Presence::Finished;
                }
            }
            // A forced recovery may have lost the news that it was attached.
            None if self.all.is_empty() && sent == Sent::Everything => {
                self.add(reader, Presence::Finished);
            }
            None => self.add(reader, Presence::Gone),
        }
        let excess = self.count(Presence::Gone).saturating_sub(MOST_GONE);
        self.all.extract_if(.., |(_, it)| *it == Presence::Gone).take(excess).for_each(drop);
        Some(())
    }
}

impl State {
    /// The unstored streams whose readers have all left, with none about to come, and when each was last
    /// wanted.
    pub(crate) fn unwanted(&self) -> impl Iterator<Item = (StreamId, Duration)> {
        self.unstored.iter().filter_map(|(stream, readers)| {
            let last_wanted = readers.last_wanted?;
            let is_settled = |(&gateway, &asked)| self.has_had_its_say(gateway, asked);
            readers.askers.iter().all(is_settled).then_some((stream, last_wanted))
        })
    }

    pub(super) fn expect_a_reader(&mut self, stream: StreamId, gateway: GatewayId) {
        if let Some(mut readers) = self.unstored.get(&stream).cloned() {
            readers.askers.insert(gateway, self.now);
            self.unstored.insert(stream, readers);
            self.watch(gateway);
        }
    }

    pub(super) fn mark_wanted(&mut self, stream: StreamId) {
        if let Some(readers) = self.unstored.get(&stream).filter(|it| it.last_wanted.is_some()) {
            let readers = Readers { last_wanted: Some(self.now), ..readers.clone() };
            self.unstored.insert(stream, readers);
        }
    }

    pub(super) fn attach(&mut self, stream: StreamId, reader: ReaderId) {
        let mut readers = self.unstored.get(&stream).cloned().unwrap_or_default();
        if readers.place_of(reader).is_none() && self.reply(stream).is_some() {
            readers.add(reader, Presence::Present);
            self.unstored.insert(stream, Readers { last_wanted: None, ..readers });
        }
    }

    pub(super) fn detach(&mut self, stream: StreamId, reader: ReaderId, sent: Sent) {
        let mut readers = self.unstored.get(&stream).cloned().unwrap_or_default();
        if self.reply(stream).is_none() || readers.detach(reader, sent).is_none() {
            return;
        }
        let is_unread = readers.count(Presence::Present) == 0;
        if is_unread && readers.count(Presence::Finished) > 0 {
            self.erase(stream, AccountId::default());
        } else {
            let last_wanted = is_unread.then_some(self.now);
            self.unstored.insert(stream, Readers { last_wanted, ..readers });
        }
    }
}
