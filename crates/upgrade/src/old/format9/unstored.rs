//! When a reply with `store: false` was erased. That depended on the connections that had read it.

use std::time::Duration;

use crate::old::readers::Presence::{self, Expected, Finished, Gone, Overtaken, Present};
use crate::old::readers::Sent;
use crate::old::state::State;
use crate::old::{GatewayId, ReaderId, StreamId};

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
