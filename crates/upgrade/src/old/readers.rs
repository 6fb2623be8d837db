//! The connections that had read a reply with `store: false`, as format 9 recorded them.

use std::time::Duration;

use serde::Deserialize;

use self::Presence::{Expected, Finished, Gone, Overtaken, Present};
use super::{GatewayId, ReaderId};

/// How many readers were remembered that had gone, and how many were expected at one gateway.
const MOST_READERS: usize = 16;

/// A place in the order in which a stream's readers were attached.
pub(crate) type Turn = u64;

#[derive(Clone, Default, Deserialize)]
pub(crate) struct Readers {
    /// In the order in which the ledger first heard of them.
    all: Vec<(ReaderId, Presence)>,
    /// While no reader is present, when anyone last wanted the stream.
    pub(crate) last_wanted: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
pub(crate) enum Presence {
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
    pub(crate) fn gateway(self) -> Option<GatewayId> {
        match self {
            Expected(gateway, _) => Some(gateway),
            Present(gateway, _) | Overtaken(gateway, _) => gateway,
            Finished(_) | Gone => None,
        }
    }
}

impl Readers {
    pub(crate) fn has_one_at(&self, gateway: GatewayId) -> bool {
        self.any(|it| it.gateway() == Some(gateway))
    }

    pub(crate) fn any(&self, test: impl Fn(Presence) -> bool) -> bool {
        self.all.iter().any(|&(_, presence)| test(presence))
    }

    pub(crate) fn get(&self, reader: ReaderId) -> Option<Presence> {
        self.all.iter().find(|it| it.0 == reader).map(|it| it.1)
    }

    pub(crate) fn set(&mut self, reader: ReaderId, presence: Presence) {
        match self.all.iter_mut().find(|it| it.0 == reader) {
            Some(known) => known.1 = presence,
            None => self.all.push((reader, presence)),
        }
    }

    pub(crate) fn next_turn(&self) -> Turn {
        let following = self.all.iter().map(|it| match it.1 {
            Present(_, turn) | Overtaken(_, turn) | Finished(turn) => turn + 1,
            Expected(..) | Gone => 0,
        });
        following.max().unwrap_or(0)
    }

    pub(crate) fn forget_oldest(&mut self, is_counted: impl Fn(Presence) -> bool) {
        let count = self.all.iter().filter(|it| is_counted(it.1)).count();
        let oldest = self.all.extract_if(.., |it| is_counted(it.1));
        oldest.take(count.saturating_sub(MOST_READERS)).for_each(drop);
    }

    /// Gives up or overtakes the readers that are older than this one, which has just left.
    pub(crate) fn supersede(&mut self, reader: ReaderId, attached: Turn, is_whole: bool) {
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
