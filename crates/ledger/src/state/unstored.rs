//! Erasing a stream that is not to be stored, but whose client may come back for it.
//!
//! Such a client may read through several connections in turn, and the news of each may come late or
//! twice. So the ledger remembers the readers, and erases nothing while one of them is present. A gateway
//! that says nothing may only be paused, with its client still waiting.
//!
//! It may also be dead. So a reader that was sent the whole reply supersedes those that both asked and were
//! attached before it. A gateway answers only once its reader is attached, so late news of a client that has
//! already gone supersedes no one. A reader that left with a part may have been a hedged request, whose first
//! client still waits. So it only overtakes the earlier readers, which keep the stream until they leave or their
//! gateways are seen to exit.
//!
//! When no reader is present, the stream is erased at once if one was sent the whole reply. Otherwise the
//! leader erases it once no one has wanted it for the grace period.
//!
//! A gateway may be paused after it has asked for the stream and before it has attached its reader. So each
//! request names its reader, and the leader also waits for news of that one, or until its gateway has had time
//! to send some. It does not wait if a reader that asked later has been sent the whole reply.

use std::time::Duration;

use protocol::integrity::checksum;
use protocol::serving::Sent;
use protocol::{AccountId, GatewayId, ReaderId, StreamId};
use serde::{Deserialize, Serialize};

use super::State;
use super::checked_map::Checksummed;
use crate::Lookup;

/// How many readers that have gone are remembered. Late news of one that has been forgotten can only
/// keep the stream for longer.
const MOST_GONE: usize = 16;
/// How many readers are expected at one gateway. It says no more of a request that it refuses.
const MOST_EXPECTED: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Readers {
    /// In the order in which the ledger first heard of them.
    all: Vec<Reader>,
    /// While no reader is present, when anyone last followed the stream or asked for it.
    last_wanted: Option<Duration>,
}

/// A place in the order in which a stream's readers were attached.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
struct Turn(u64);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Reader {
    id: ReaderId,
    presence: Presence,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Presence {
    /// Its gateway has asked for the stream, and has yet to attach it.
    Expected { gateway: GatewayId, asked: Duration },
    /// Its gateway is unknown if the ledger has no record of its request.
    Present { gateway: Option<GatewayId>, attached: Turn },
    /// It was present when a later reader left with a part of the reply. That one's client is owed its grace,
    /// whatever this one is sent.
    Overtaken { gateway: Option<GatewayId>, attached: Turn },
    /// It has been sent the whole reply.
    Finished { attached: Turn },
    /// It has left, or has been superseded.
    Gone,
}

impl Checksummed for Readers {
    fn checksum(&self) -> u64 {
        checksum(self)
    }
}

impl Reader {
    fn is_expected(&self) -> bool {
        matches!(self.presence, Presence::Expected { .. })
    }

    fn is_expected_at(&self, at: GatewayId) -> bool {
        matches!(self.presence, Presence::Expected { gateway, .. } if gateway == at)
    }
}

impl Presence {
    /// The gateway of a reader that is not done.
    fn gateway(self) -> Option<GatewayId> {
        match self {
            Self::Expected { gateway, .. } => Some(gateway),
            Self::Present { gateway, .. } | Self::Overtaken { gateway, .. } => gateway,
            Self::Finished { .. } | Self::Gone => None,
        }
    }
}

impl Readers {
    fn presence_of(&self, reader: ReaderId) -> Option<Presence> {
        self.all.iter().find(|it| it.id == reader).map(|it| it.presence)
    }

    fn is_unattached(&self, reader: ReaderId) -> bool {
        matches!(self.presence_of(reader), None | Some(Presence::Expected { .. }))
    }

    pub(super) fn has_one_at(&self, gateway: GatewayId) -> bool {
        self.all.iter().any(|it| it.presence.gateway() == Some(gateway))
    }

    fn next_turn(&self) -> Turn {
        let following = self.all.iter().filter_map(|it| match it.presence {
            Presence::Present { attached, .. }
            | Presence::Overtaken { attached, .. }
            | Presence::Finished { attached } => Some(attached.0 + 1),
            Presence::Expected { .. } | Presence::Gone => None,
        });
        Turn(following.max().unwrap_or_default())
    }

    fn set(&mut self, id: ReaderId, presence: Presence) {
        match self.all.iter_mut().find(|it| it.id == id) {
            Some(reader) => reader.presence = presence,
            None => self.all.push(Reader { id, presence }),
        }
    }

    fn forget_oldest(&mut self, most: usize, is_counted: impl Fn(&Reader) -> bool) {
        let excess = self.all.iter().filter(|it| is_counted(it)).count().saturating_sub(most);
        self.all.extract_if(.., |it| is_counted(it)).take(excess).for_each(drop);
    }

    /// Returns `None` if the reader's word no longer counts.
    fn detach(&mut self, reader: ReaderId, sent: Sent) -> Option<()> {
        match self.presence_of(reader) {
            Some(Presence::Finished { .. } | Presence::Gone) => return None,
            Some(Presence::Present { attached, .. }) if sent != Sent::Nothing => {
                let is_whole = sent == Sent::Everything;
                self.supersede(reader, attached, is_whole);
                self.set(
                    reader,
                    if is_whole { Presence::Finished { attached } } else { Presence::Gone },
                );
            }
            // A forced recovery may have lost the news that it was attached.
            _ if sent == Sent::Everything && self.all.iter().all(Reader::is_expected) => {
                let attached = self.next_turn();
                self.set(reader, Presence::Finished { attached });
            }
            _ => self.set(reader, Presence::Gone),
        }
        self.forget_oldest(MOST_GONE, |it| it.presence == Presence::Gone);
        Some(())
    }

    /// Gives up or overtakes the readers that are older than this one, whose client was answered. Where the
    /// order of asking and the order of attaching disagree, it takes the one that keeps the stream.
    fn supersede(&mut self, reader: ReaderId, attached: Turn, is_whole: bool) {
        let mut has_asked_earlier = true;
        self.all.retain_mut(|other| {
            has_asked_earlier &= other.id != reader;
            let is_older = match other.presence {
                // It is forgotten and not marked as gone, so that it counts if it is attached after all.
                Presence::Expected { .. } => return !(has_asked_earlier && is_whole),
                Presence::Present { attached: turn, .. }
                | Presence::Overtaken { attached: turn, .. } => {
                    has_asked_earlier && turn < attached
                }
                Presence::Finished { attached: turn } => has_asked_earlier || turn < attached,
                Presence::Gone => false,
            };
            if is_older {
                other.presence = match other.presence {
                    Presence::Present { gateway, attached }
                    | Presence::Overtaken { gateway, attached }
                        if !is_whole =>
                    {
                        Presence::Overtaken { gateway, attached }
                    }
                    _ => Presence::Gone,
                };
            }
            true
        });
    }
}

impl State {
    /// The unstored streams whose readers have all left, with none about to come, and when each was last
    /// wanted.
    pub(crate) fn unwanted(&self) -> impl Iterator<Item = (StreamId, Duration)> {
        self.unstored.iter().filter_map(|(stream, it)| Some((stream, self.unwanted_since(it)?)))
    }

    pub(super) fn unwanted_since(&self, readers: &Readers) -> Option<Duration> {
        let may_wait = |reader: &Reader| match reader.presence {
            Presence::Expected { gateway, asked } => !self.has_had_its_say(gateway, asked),
            Presence::Overtaken { gateway, .. } => {
                gateway.and_then(|it| self.final_exit(it)).is_none()
            }
            _ => false,
        };
        readers.last_wanted.filter(|_| !readers.all.iter().any(may_wait))
    }

    /// Whether a request repeats an unstored stream, and names a reader that has yet to be recorded.
    pub(crate) fn lacks_reader(&self, request: Lookup) -> bool {
        let readers = self.unstored.get(&request.stream);
        request.reader.zip(readers).is_some_and(|(id, readers)| readers.presence_of(id).is_none())
            && matches!(self.find(request), Ok(Some(_)))
    }

    /// Notes that a stream is unstored, and that `gateway` is about to attach this reader.
    pub(super) fn expect(&mut self, stream: StreamId, gateway: GatewayId, reader: ReaderId) {
        let mut readers = self.unstored.get(&stream).cloned().unwrap_or_default();
        if readers.is_unattached(reader) {
            readers.set(reader, Presence::Expected { gateway, asked: self.now });
            readers.forget_oldest(MOST_EXPECTED, |it| it.is_expected_at(gateway));
            self.unstored.insert(stream, readers);
            self.watch(gateway);
        }
    }

    /// The same for a repeat. That may have used the key of a stored response, which must stay stored.
    pub(super) fn expect_again(
        &mut self,
        stream: StreamId,
        gateway: GatewayId,
        reader: Option<ReaderId>,
    ) {
        if let Some(reader) = reader.filter(|_| self.unstored.get(&stream).is_some()) {
            self.expect(stream, gateway, reader);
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
        if readers.is_unattached(reader) && self.reply(stream).is_some() {
            let attached = readers.next_turn();
            let gateway = readers.presence_of(reader).and_then(Presence::gateway);
            readers.set(reader, Presence::Present { gateway, attached });
            self.unstored.insert(stream, Readers { last_wanted: None, ..readers });
        }
    }

    pub(super) fn detach(&mut self, stream: StreamId, reader: ReaderId, sent: Sent) {
        let mut readers = self.unstored.get(&stream).cloned().unwrap_or_default();
        if self.reply(stream).is_none() || readers.detach(reader, sent).is_none() {
            return;
        }
        let presences = || readers.all.iter().map(|it| it.presence);
        let is_unread = !presences().any(|it| matches!(it, Presence::Present { .. }));
        let is_done = is_unread && !presences().any(|it| matches!(it, Presence::Overtaken { .. }));
        if is_done && presences().any(|it| matches!(it, Presence::Finished { .. })) {
            self.erase(stream, AccountId::default());
        } else {
            let last_wanted = is_unread.then_some(self.now);
            self.unstored.insert(stream, Readers { last_wanted, ..readers });
        }
    }
}
