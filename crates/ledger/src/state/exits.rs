//! What becomes of a gateway's streams when it exits.
//!
//! Only a node on the gateway's machine can see an exit (`link/src/locks.rs`). A guess would take the
//! reply from a client that never left.
//!
//! A gateway that was heard until it exited has followed each stream for as long as its client stayed,
//! so its streams are released as soon as they are abandoned. One that was already silent may have kept
//! its clients waiting to the end. Its exit therefore begins a grace period, in which a client that
//! comes back through any gateway has its stream revived.
//!
//! A copy of a running virtual machine has the same gateway id, and its exit looks like the original's.
//! So an exit is disbelieved, for good, if that gateway is heard afterwards.

use std::time::Duration;

use protocol::{GatewayId, StreamId};
use serde::{Deserialize, Serialize};

use super::State;
use crate::command::Heartbeat;

/// Anchors report a linked gateway several times in this period, and an exit well within it.
const SILENCE: Duration = Duration::from_secs(1);
/// By this long after a gateway's exit, every anchor has seen its link end.
const LINKS_END_WITHIN: Duration = Duration::from_secs(2);
/// A gateway that holds no stream is forgotten when it has not been heard for this long.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// What is known of a gateway that is linked to an anchor or holds a stream.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Liveness {
    /// When an anchor last had a link to it.
    heard: Duration,
    exit: Exit,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Exit {
    Unseen,
    /// It was seen at this time, and the gateway's clients may still come back.
    InGrace(Duration),
    /// It was seen at this time, and the gateway's abandoned streams are released for it.
    Final(Duration),
    /// The gateway has been heard since, so its lock shows nothing.
    Disproved,
}

impl State {
    /// The gateways whose exits could be seen, and have not been.
    pub(crate) fn watched_gateways(&self) -> impl Iterator<Item = GatewayId> {
        let watched = self.gateways.iter().filter(|(_, it)| it.exit == Exit::Unseen);
        watched.map(|(&gateway, _)| gateway).filter(|gateway| gateway.machine().is_some())
    }

    /// The gateways whose exits have begun a grace period, and when each did.
    pub(crate) fn exits_in_grace(&self) -> impl Iterator<Item = (GatewayId, Duration)> {
        self.gateways.iter().filter_map(|(&gateway, it)| match it.exit {
            Exit::InGrace(seen) => Some((gateway, seen)),
            _ => None,
        })
    }

    /// Whether a client that asks for this abandoned stream now would have it revived.
    pub(crate) fn awaits_its_client(&self, stream: StreamId) -> bool {
        self.exits_in_grace().any(|(gateway, _)| self.is_awaited_holder(stream, gateway))
    }

    /// Whether this abandoned stream has a holder whose exit may yet be reported.
    pub(crate) fn has_a_watched_holder(&self, stream: StreamId) -> bool {
        self.watched_gateways().any(|gateway| self.is_awaited_holder(stream, gateway))
    }

    pub(super) fn watch(&mut self, gateway: GatewayId) -> &mut Liveness {
        self.gateways.entry(gateway).or_insert(Liveness { heard: self.now, exit: Exit::Unseen })
    }

    pub(super) fn update_gateways(&mut self, heartbeat: &Heartbeat) {
        let now = self.now;
        for &gateway in &heartbeat.linked {
            let liveness = self.watch(gateway);
            liveness.heard = now;
            if let Exit::InGrace(seen) | Exit::Final(seen) = liveness.exit
                && now - seen > LINKS_END_WITHIN
            {
                liveness.exit = Exit::Disproved;
            }
        }
        heartbeat.copied.iter().for_each(|&gateway| self.watch(gateway).exit = Exit::Disproved);
        heartbeat.exited.iter().for_each(|&gateway| self.note_exit(gateway));
    }

    fn note_exit(&mut self, gateway: GatewayId) {
        let now = self.now;
        let Some(liveness) = self.gateways.get_mut(&gateway).filter(|it| it.exit == Exit::Unseen)
        else {
            return;
        };
        let was_silent = now - liveness.heard > SILENCE;
        liveness.exit = Exit::InGrace(now);
        if was_silent {
            return;
        }
        // It may have hung for a moment, which must not come out of its clients' grace.
        for stream in Vec::from_iter(self.held_by(gateway)) {
            if self.running.get(&stream).is_some_and(|it| now - it.followed <= SILENCE) {
                self.mark_followed(stream);
            }
        }
        self.end_grace(gateway);
    }

    /// Releases the streams of a gateway that has exited. Returns `None` unless its exit was in grace.
    pub(super) fn end_grace(&mut self, gateway: GatewayId) -> Option<()> {
        let liveness = self.gateways.get_mut(&gateway)?;
        let Exit::InGrace(seen) = liveness.exit else { return None };
        liveness.exit = Exit::Final(seen);
        for (stream, epoch) in Vec::from_iter(self.abandoned_by(gateway)) {
            self.release(stream, epoch, gateway);
        }
        Some(())
    }

    /// Releases a stream that has just been abandoned, for each of its holders that has exited.
    pub(super) fn release_for_exited(&mut self, stream: StreamId) -> Option<()> {
        let epoch = self.abandoned(stream)?.epoch;
        for gateway in self.holders.get(&stream)?.clone() {
            if self.gateways.get(&gateway).is_some_and(|it| matches!(it.exit, Exit::Final(_))) {
                self.release(stream, epoch, gateway);
            }
        }
        Some(())
    }

    pub(super) fn forget_idle_gateways(&mut self) {
        self.gateways.retain(|gateway, it| {
            self.now - it.heard <= FORGET_AFTER
                || self.holders.values().any(|holders| holders.contains(gateway))
        });
    }
}
