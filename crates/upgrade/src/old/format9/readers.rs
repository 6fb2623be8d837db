//! When a reply with `store: false` was erased. That depended on the connections that had read it.

use std::time::Duration;

use serde::Deserialize;

use self::Presence::{Expected, Finished, Gone, Overtaken, Present};
use crate::old::state::State;
use crate::old::{GatewayId, ReaderId, StreamId};

/// How many readers were remembered that had gone, and how many were expected at one gateway.
const MOST_READERS: usize = 16;

/// A place in the order in which a stream's readers were attached.
type Turn = u64;

#[derive(Clone, Default, Deserialize)]
pub(crate) struct Readers {
    /// In the order in which the ledger first heard of them.
    all: Vec<(ReaderId, Presence)>,
    /// While no reader is present, when anyone last wanted the stream.
    last_wanted: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
enum Presence {
    /// Its gateway asked for the stream at this time, and has yet to attach it.
    Expected(GatewayId, Duration),
    Present(Option<GatewayId>, Turn),
    /// It was present when a later reader left with a part of the reply.
    Overtaken(Option<GatewayId>, Turn),
    /// It has been sent the whole reply.
    Finished(Turn),
    Gone,
}

/// What a reader had been sent when it left.
#[derive(Clone, Copy, PartialEq, Deserialize)]
pub(crate) enum Sent {
    Nothing,
    Part,
    Everything,
}

impl Presence {
    fn gateway(self) -> Option<GatewayId> {
        match self {
            Expected(gateway, _) => Some(gateway),
            Present(gateway, _) | Overtaken(gateway, _) => gateway,
            Finished(_) | Gone => None,
        }
    }
}

impl Readers {
    pub(super) fn has_one_at(&self, gateway: GatewayId) -> bool {
        self.any(|it| it.gateway() == Some(gateway))
    }

    fn any(&self, test: impl Fn(Presence) -> bool) -> bool {
        self.all.iter().any(|&(_, presence)| test(presence))
    }

    fn get(&self, reader: ReaderId) -> Option<Presence> {
        self.all.iter().find(|it| it.0 == reader).map(|it| it.1)
    }

    fn set(&mut self, reader: ReaderId, presence: Presence) {
        match self.all.iter_mut().find(|it| it.0 == reader) {
            Some(known) => known.1 = presence,
            None => self.all.push((reader, presence)),
        }
    }

    fn next_turn(&self) -> Turn {
        let following = self.all.iter().map(|it| match it.1 {
            Present(_, turn) | Overtaken(_, turn) | Finished(turn) => turn + 1,
            Expected(..) | Gone => 0,
        });
        following.max().unwrap_or(0)
    }

    fn forget_oldest(&mut self, is_counted: impl Fn(Presence) -> bool) {
        let count = self.all.iter().filter(|it| is_counted(it.1)).count();
        let oldest = self.all.extract_if(.., |it| is_counted(it.1));
        oldest.take(count.saturating_sub(MOST_READERS)).for_each(drop);
    }

    /// Gives up or overtakes the readers that are older than this one, which has just left.
    fn supersede(&mut self, reader: ReaderId, attached: Turn, is_whole: bool) {
        let mut asked_earlier = true;
        self.all.retain_mut(|(id, presence)| {
            asked_earlier &= *id != reader;
            match *presence {
                Expected(..) => return !(asked_earlier && is_whole),
                Present(at, turn) | Overtaken(at, turn) if asked_earlier && turn < attached => {
                    *presence = if is_whole { Gone } else { Overtaken(at, turn) };
                }
                Finished(turn) if asked_earlier || turn < attached => *presence = Gone,
                _ => {}
            }
            true
        });
    }
}

impl State {
    pub(super) fn unwanted_since(&self, stream: StreamId) -> Option<Duration> {
        let readers = self.unstored.get(&stream)?;
        let may_wait = |presence| match presence {
            Expected(gateway, asked) => !self.has_had_its_say(gateway, asked),
            Overtaken(gateway, _) => gateway.and_then(|it| self.final_exit(it)).is_none(),
            _ => false,
        };
        readers.last_wanted.filter(|_| !readers.any(may_wait))
    }

    pub(super) fn mark_wanted(&mut self, stream: StreamId) {
        let last_wanted = self.unstored.get_mut(&stream).and_then(|it| it.last_wanted.as_mut());
        last_wanted.into_iter().for_each(|time| *time = self.now);
    }

    pub(super) fn expect(&mut self, stream: StreamId, gateway: GatewayId, reader: ReaderId) {
        let readers = self.unstored.entry(stream).or_default();
        if let None | Some(Expected(..)) = readers.get(reader) {
            readers.set(reader, Expected(gateway, self.now));
            readers.forget_oldest(|it| matches!(it, Expected(at, _) if at == gateway));
            self.watch(gateway);
        }
    }

    pub(super) fn expect_again(&mut self, id: StreamId, at: GatewayId, reader: Option<ReaderId>) {
        if let Some(reader) = reader.filter(|_| self.unstored.contains_key(&id)) {
            self.expect(id, at, reader);
        }
    }

    pub(super) fn attach(&mut self, stream: StreamId, reader: ReaderId) {
        if self.body(stream).is_none() {
            return;
        }
        let readers = self.unstored.entry(stream).or_default();
        if let known @ (None | Some(Expected(..))) = readers.get(reader) {
            readers.set(reader, Present(known.and_then(Presence::gateway), readers.next_turn()));
            readers.last_wanted = None;
        }
    }

    pub(super) fn detach(&mut self, stream: StreamId, reader: ReaderId, sent: Sent) {
        if self.body(stream).is_none() {
            return;
        }
        let (readers, is_whole) =
            (self.unstored.entry(stream).or_default(), sent == Sent::Everything);
        let presence = match readers.get(reader) {
            Some(Finished(_) | Gone) => return,
            Some(Present(_, turn)) if sent != Sent::Nothing => {
                readers.supersede(reader, turn, is_whole);
                if is_whole { Finished(turn) } else { Gone }
            }
            _ if is_whole && !readers.any(|it| !matches!(it, Expected(..))) => Finished(0),
            _ => Gone,
        };
        readers.set(reader, presence);
        readers.forget_oldest(|it| it == Gone);
        let is_unread = !readers.any(|it| matches!(it, Present(..)));
        readers.last_wanted = is_unread.then_some(self.now);
        if is_unread
            && !readers.any(|it| matches!(it, Overtaken(..)))
            && readers.any(|it| matches!(it, Finished(_)))
        {
            self.erase(stream, 0);
        }
    }
}
