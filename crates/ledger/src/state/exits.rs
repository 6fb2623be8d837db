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
//! An exit may be seen long after it happened. The gateway was still heard to the end if its links were
//! closed and did not time out, as those of a hung gateway do, and if its lock says that it never ran on
//! without them, as it would behind a firewall.
//!
//! A copy of a running virtual machine has the same gateway id, and its exit looks like the original's.
//! So an exit is disbelieved, for good, if that gateway is heard for a while afterwards, or has already
//! been heard with a higher count of ticks than the process that exited had reached. If that count
//! could not be read, the exit still begins a grace period, but releases nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::serving::Exit;
use protocol::{GatewayId, StreamId};
use serde::{Deserialize, Serialize};

use super::State;
use crate::command::{Heartbeat, LinkEnd};

/// Anchors report a linked gateway several times in this period, and an exit well within it.
pub(super) const SILENCE: Duration = Duration::from_secs(1);
/// A gateway that has been heard for this long really runs, and has asked again for the streams of all its
/// clients. One report shows neither, since it may come late from an anchor that was paused.
const STEADY_AFTER: Duration = Duration::from_secs(2);
/// A gateway that holds no stream is forgotten when it has not been heard for this long.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// What is known of a gateway that is linked to an anchor or holds a stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Liveness {
    /// When an anchor last had a link to it.
    heard: Duration,
    /// When it was last heard again after a silence.
    returned: Option<Duration>,
    /// When one of its links was last closed.
    closed: Option<Duration>,
    /// When one of its links last timed out.
    timed_out: Option<Duration>,
    /// The highest count that has been heard on each of its connections.
    ticks: BTreeMap<usize, u64>,
    /// The count that was reported with its exit.
    reached: Option<u64>,
    fate: Fate,
}

impl Liveness {
    fn new(heard: Duration) -> Self {
        Self {
            heard,
            returned: None,
            closed: None,
            timed_out: None,
            ticks: BTreeMap::new(),
            reached: None,
            fate: Fate::Unseen,
        }
    }

    fn hear(&mut self, now: Duration) {
        if now - self.heard > SILENCE {
            self.returned = Some(now);
        }
        self.heard = now;
        if let Fate::InGrace(seen) | Fate::Final(seen) = self.fate
            && now - seen.max(self.returned.unwrap_or_default()) > STEADY_AFTER
        {
            self.fate = Fate::Disproved;
        }
    }

    /// Whether the process that exited is known to have reached every count that has been heard. Counts
    /// can still come after the exit, from an anchor that was paused or cut off.
    fn has_reached_every_count(&self) -> bool {
        self.ticks.values().all(|&heard| self.reached >= Some(heard))
    }

    fn is_gone(&self) -> bool {
        matches!(self.fate, Fate::Final(_)) && self.has_reached_every_count()
    }

    /// Whether the gateway followed its clients' streams until an exit that is reported at `now`.
    fn was_heard_to_the_end(&self, exit: Exit, now: Duration) -> bool {
        let heard_little_since =
            |time: Option<Duration>, most| time.is_some_and(|time| self.heard <= time + most);
        let is_dated = now - self.heard <= SILENCE
            || exit.was_linked && heard_little_since(self.closed, SILENCE / 2);
        is_dated
            && !heard_little_since(self.timed_out, SILENCE / 2)
            && !heard_little_since(self.returned, STEADY_AFTER)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Fate {
    Unseen,
    /// Its exit was seen at this time, and its clients may still come back.
    InGrace(Duration),
    /// Its exit was seen at this time, and its abandoned streams are released for it.
    Final(Duration),
    /// It has been copied, or may have been, so its lock shows nothing.
    Disproved,
}

impl State {
    /// The gateways whose exits could be seen, and have not been.
    pub(crate) fn watched_gateways(&self) -> impl Iterator<Item = GatewayId> {
        let watched = self.gateways.iter().filter(|(_, it)| it.fate == Fate::Unseen);
        watched.map(|(&gateway, _)| gateway).filter(|gateway| gateway.machine().is_some())
    }

    /// The gateways whose exits have begun a grace period, and when each did.
    pub(crate) fn exits_in_grace(&self) -> impl Iterator<Item = (GatewayId, Duration)> {
        self.gateways.iter().filter_map(|(&gateway, it)| match it.fate {
            Fate::InGrace(seen) => Some((gateway, seen)),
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

    /// Whether this gateway has been heard steadily at some time after `since`, or has exited for good.
    pub(super) fn has_had_its_say(&self, gateway: GatewayId, since: Duration) -> bool {
        self.gateways.get(&gateway).is_none_or(|it| {
            it.is_gone() || it.heard > since.max(it.returned.unwrap_or_default()) + STEADY_AFTER
        })
    }

    pub(super) fn last_heard(&self, gateway: GatewayId) -> Duration {
        self.gateways.get(&gateway).map(|it| it.heard).unwrap_or_default()
    }

    /// Whether one of this gateway's links has been closed at `time` or later, and did not time out.
    pub(super) fn has_closed_since(&self, gateway: GatewayId, time: Duration) -> bool {
        self.gateways.get(&gateway).is_some_and(|it| it.closed >= Some(time))
    }

    /// When this gateway's exit was seen, if it has exited for good.
    pub(super) fn final_exit(&self, gateway: GatewayId) -> Option<Duration> {
        match self.gateways.get(&gateway).filter(|it| it.is_gone())?.fate {
            Fate::Final(seen) => Some(seen),
            _ => None,
        }
    }

    pub(crate) fn ticks_of(&self, gateway: GatewayId) -> BTreeMap<usize, u64> {
        self.gateways.get(&gateway).map(|it| it.ticks.clone()).unwrap_or_default()
    }

    pub(super) fn watch(&mut self, gateway: GatewayId) -> &mut Liveness {
        self.gateways.entry(gateway).or_insert(Liveness::new(self.now))
    }

    pub(super) fn update_gateways(&mut self, heartbeat: &Heartbeat) {
        let now = self.now;
        heartbeat.linked.iter().for_each(|&gateway| self.watch(gateway).hear(now));
        for &((gateway, connection), ticks) in &heartbeat.ticks {
            if let Some(liveness) = self.gateways.get_mut(&gateway) {
                let highest = liveness.ticks.entry(connection).or_default();
                *highest = ticks.max(*highest);
            }
        }
        for (gateway, end) in &heartbeat.unlinked {
            match (self.gateways.get_mut(gateway), end) {
                (Some(liveness), LinkEnd::Closed) => liveness.closed = Some(now),
                (Some(liveness), LinkEnd::TimedOut) => liveness.timed_out = Some(now),
                (None, _) => {}
            }
        }
        heartbeat.copied.iter().for_each(|&gateway| self.watch(gateway).fate = Fate::Disproved);
        heartbeat.exited.iter().for_each(|&exit| self.note_exit(exit));
    }

    fn note_exit(&mut self, exit: Exit) {
        let (now, gateway) = (self.now, exit.gateway);
        let Some(liveness) = self.gateways.get_mut(&gateway).filter(|it| it.fate == Fate::Unseen)
        else {
            return;
        };
        liveness.reached = exit.ticks;
        if exit.ticks.is_some() && !liveness.has_reached_every_count() {
            liveness.fate = Fate::Disproved;
            return;
        }
        liveness.fate = Fate::InGrace(now);
        if !liveness.was_heard_to_the_end(exit, now) {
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
        let Fate::InGrace(seen) = liveness.fate else { return None };
        if !liveness.has_reached_every_count() {
            liveness.fate = Fate::Disproved;
            return Some(());
        }
        liveness.fate = Fate::Final(seen);
        for (stream, epoch) in Vec::from_iter(self.abandoned_by(gateway)) {
            self.release(stream, epoch, gateway);
        }
        Some(())
    }

    /// Releases a stream that has just been abandoned, for each of its holders that has exited.
    pub(super) fn release_for_exited(&mut self, stream: StreamId) -> Option<()> {
        let epoch = self.abandoned(stream)?.epoch;
        for gateway in self.holders.get(&stream)?.clone() {
            if self.gateways.get(&gateway).is_some_and(Liveness::is_gone) {
                self.release(stream, epoch, gateway);
            }
        }
        Some(())
    }

    pub(super) fn forget_idle_gateways(&mut self) {
        self.gateways.retain(|gateway, it| {
            self.now - it.heard <= FORGET_AFTER
                || self.undelivered.contains_key(gateway)
                || self.holders.iter().any(|(_, holders)| holders.contains(gateway))
                || self.unstored.iter().any(|(_, readers)| readers.has_one_at(*gateway))
        });
    }
}
