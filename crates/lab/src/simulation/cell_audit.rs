//! Checks the promises that hold across cells, by reading every replica while the run goes on.
//!
//! A client would have to take the gateway's word for them. A second reply to one request has the same seed
//! and so the same text, and it may never be delivered at all.

use std::collections::{BTreeMap, BTreeSet};

use ledger::Inspection;
use protocol::{AccountId, Epoch, Privacy, StreamId};

use super::monitor::Monitor;
use super::nodes::{LIMIT, limited_key};
use crate::check::Rule;
use crate::faults::Part;

/// What the replicas have shown so far. Each holds only what was committed, however far behind it is.
pub(super) struct CellAudit {
    /// The cell in which each reply was seen.
    homes: BTreeMap<StreamId, Part>,
    /// The streams that have run at a level below private.
    shown_to_peers: BTreeSet<StreamId>,
    /// The epochs in which streams have run with their level pending.
    pending: BTreeSet<(StreamId, Epoch)>,
    /// The streams that have been private for good.
    private: BTreeSet<StreamId>,
    limited: AccountId,
    /// The limited key's streams that some replica has seen begin, and none has seen end.
    counted: BTreeSet<StreamId>,
    monitor: Monitor,
}

impl CellAudit {
    pub(super) fn new(monitor: Monitor) -> Self {
        let (homes, shown_to_peers, pending, private, counted) = Default::default();
        let limited = limited_key().caller().into();
        Self { homes, shown_to_peers, pending, private, limited, counted, monitor }
    }

    /// Takes the states of all the cells' replicas at one instant.
    pub(super) fn check_running(&mut self, replicas: &[(Part, Inspection)]) {
        let mut has_grown = false;
        for (part, state) in replicas {
            self.monitor.seen().parts.extend(state.cell().map(|cell| (cell, *part)));
            let pending = BTreeMap::from_iter(state.pending_levels());
            for (stream, account, privacy) in state.running() {
                if self.note_home(stream, *part) && account == self.limited {
                    has_grown |= self.counted.insert(stream);
                }
                self.note_level(stream, privacy, pending.get(&stream).copied());
            }
        }
        self.counted.retain(|&stream| !replicas.iter().any(|(_, state)| state.has_ended(stream)));
        let cells = Vec::from_iter(self.counted.iter().map(|stream| self.homes[stream]));
        if cells.len() > LIMIT.get() as usize {
            self.monitor.fail(Rule::QuotaInSum, format!("a key for {LIMIT} runs in {cells:?}"));
        } else if has_grown && cells.iter().any(|cell| *cell != cells[0]) {
            self.monitor.count("times that a limited key ran in two cells", 1);
        }
    }

    /// This takes longer. It can be done seldom, since no tombstone expires during a run.
    pub(super) fn check_ended(&mut self, replicas: &[(Part, Inspection)]) {
        for (part, state) in replicas {
            for stream in state.ended() {
                if !state.is_erased(stream) {
                    self.note_home(stream, *part);
                } else if let Some(home) = self.homes.get(&stream).filter(|home| *home != part)
                    // A request with no key leaves a tombstone in a cell that it is moved away from.
                    && self.monitor.seen().keyed.contains(&stream)
                {
                    let seen = format!("{stream:?} was erased in {part:?}, and ran in {home:?}");
                    self.monitor.fail(Rule::Erased, seen);
                }
            }
        }
        let later_turns = std::mem::take(&mut self.monitor.seen().later_turns);
        if let Some(stream) = later_turns.intersection(&self.shown_to_peers).next() {
            let seen = format!("{stream:?} continues a private chat, and peers could read it");
            self.monitor.fail(Rule::StaysPrivate, seen);
        }
    }

    /// `pending_in` is the stream's epoch, if its level is pending.
    fn note_level(&mut self, stream: StreamId, privacy: Privacy, pending_in: Option<Epoch>) {
        match pending_in {
            Some(epoch) if self.pending.insert((stream, epoch)) => {
                let what = if epoch == Epoch::default() { "started" } else { "moved" };
                self.monitor.count(format!("streams {what} with their level pending"), 1);
            }
            None if privacy == Privacy::Private => _ = self.private.insert(stream),
            _ => {}
        }
        if privacy < Privacy::Private {
            self.shown_to_peers.insert(stream);
            if pending_in.is_some() || self.private.contains(&stream) {
                let seen =
                    format!("{stream:?} was pending or private for good, and ran as {privacy}");
                self.monitor.fail(Rule::StaysPrivate, seen);
            }
        }
    }

    /// Returns whether the stream is new.
    fn note_home(&mut self, stream: StreamId, part: Part) -> bool {
        let home = self.homes.insert(stream, part);
        if let Some(home) = home.filter(|&home| home != part) {
            self.monitor
                .fail(Rule::OneStream, format!("{stream:?} ran in {home:?} and in {part:?}"));
        }
        home.is_none()
    }
}
