//! How the ledger judged whether a gateway had exited, and whether it had fetched its replies.

use std::time::Duration;

use serde::Deserialize;

use crate::old::liveness::{Delivery, Exit, Fate, Liveness, SILENCE, STEADY_AFTER};
use crate::old::records::End;
use crate::old::state::State;
use crate::old::{GatewayId, StreamId};

const FORGET_AFTER: Duration = Duration::from_secs(60);
const LONGEST_BACKLOG: Duration = Duration::from_secs(60);

/// The part of a heartbeat that is about gateways.
#[derive(Deserialize)]
pub(super) struct GatewayNews {
    linked: Vec<GatewayId>,
    /// A gateway, one of its connections, and the count that it said there.
    ticks: Vec<(GatewayId, u64, u64)>,
    unlinked: Vec<(GatewayId, LinkEnd)>,
    exited: Vec<Exit>,
    copied: Vec<GatewayId>,
}

#[derive(Deserialize)]
enum LinkEnd {
    Closed,
    TimedOut,
}

impl State {
    pub(super) fn watch(&mut self, gateway: GatewayId) -> &mut Liveness {
        self.gateways.entry(gateway).or_insert(Liveness::new(self.now))
    }

    pub(super) fn is_in_grace(&self, gateway: GatewayId) -> bool {
        self.gateways.get(&gateway).is_some_and(|it| matches!(it.fate, Fate::InGrace(_)))
    }

    /// When this gateway's exit was seen, if it has exited for good.
    pub(super) fn final_exit(&self, gateway: GatewayId) -> Option<Duration> {
        match self.gateways.get(&gateway).filter(|it| it.has_reached_every_count())?.fate {
            Fate::Final(seen) => Some(seen),
            _ => None,
        }
    }

    /// Whether this gateway has been heard steadily after `since`, or never will be.
    pub(super) fn has_had_its_say(&self, gateway: GatewayId, since: Duration) -> bool {
        let is_steady =
            |it: &Liveness| it.heard > since.max(it.returned.unwrap_or_default()) + STEADY_AFTER;
        self.gateways.get(&gateway).is_none_or(is_steady) || self.final_exit(gateway).is_some()
    }

    pub(super) fn hear_of_gateways(&mut self, news: GatewayNews) {
        let now = self.now;
        news.linked.into_iter().for_each(|gateway| self.watch(gateway).hear(now));
        for (gateway, connection, ticks) in news.ticks {
            self.gateways.entry(gateway).and_modify(|it| {
                let highest = it.ticks.entry(connection).or_default();
                *highest = ticks.max(*highest);
            });
        }
        for (gateway, end) in news.unlinked {
            self.gateways.entry(gateway).and_modify(|it| match end {
                LinkEnd::Closed => it.closed = Some(now),
                LinkEnd::TimedOut => it.timed_out = Some(now),
            });
        }
        news.copied.into_iter().for_each(|gateway| self.watch(gateway).fate = Fate::Disproved);
        news.exited.iter().for_each(|exit| _ = self.note_exit(exit));
    }

    fn note_exit(&mut self, exit: &Exit) -> Option<()> {
        let now = self.now;
        let liveness = self.gateways.get_mut(&exit.gateway).filter(|it| it.fate == Fate::Unseen)?;
        liveness.reached = exit.ticks;
        let is_a_copy = exit.ticks.is_some() && !liveness.has_reached_every_count();
        liveness.fate = if is_a_copy { Fate::Disproved } else { Fate::InGrace(now) };
        if is_a_copy || !liveness.was_heard_to_the_end(exit, now) {
            return None;
        }
        for stream in self.held_by(exit.gateway) {
            if self.running.get(&stream).is_some_and(|it| now - it.followed <= SILENCE) {
                self.mark_followed(stream);
            }
        }
        self.end_grace(exit.gateway)
    }

    /// Releases the streams of a gateway that has exited.
    pub(super) fn end_grace(&mut self, gateway: GatewayId) -> Option<()> {
        let liveness = self.gateways.get_mut(&gateway)?;
        let Fate::InGrace(seen) = liveness.fate else { return None };
        let has_exited = liveness.has_reached_every_count();
        liveness.fate = if has_exited { Fate::Final(seen) } else { Fate::Disproved };
        for stream in self.held_by(gateway) {
            if let Some(epoch) = self.unclaimed_epoch(stream).filter(|_| has_exited) {
                self.release(stream, epoch, gateway);
            }
        }
        Some(())
    }

    pub(super) fn await_delivery(&mut self, stream: StreamId) {
        let delivery = Delivery { finished: self.now, written: self.retention_now };
        let holders = self.holders.get(&stream).into_iter().flatten();
        self.undelivered.extend(holders.map(|&gateway| (gateway, delivery)));
    }

    pub(super) fn note_fetch(&mut self, stream: StreamId) {
        if self.ended.get(stream).is_some_and(|it| matches!(it.end, End::Finished(..))) {
            let recent = self.retention_now.saturating_sub(LONGEST_BACKLOG);
            let awaited = self.undelivered.values_mut().filter(|it| it.written >= recent);
            awaited.for_each(|it| it.finished = self.now);
        }
    }

    /// Whether a reply was undelivered when the anchors were stopped, and its gateway already missing.
    pub(super) fn had_a_missing_gateway(&self) -> bool {
        let stopped = self.anchors.values().map(|anchor| anchor.heard).max().unwrap_or_default();
        self.undelivered.iter().any(|(&gateway, delivery)| {
            let (closed, heard) =
                self.gateways.get(&gateway).map(|it| (it.closed, it.heard)).unwrap_or_default();
            match self.final_exit(gateway) {
                Some(exit) => exit <= delivery.finished,
                None => closed < Some(delivery.finished) && heard + SILENCE < stopped,
            }
        })
    }

    pub(super) fn forget_idle_gateways(&mut self) {
        for (gateway, delivery) in self.undelivered.clone() {
            let is_fetched = self.final_exit(gateway).is_none()
                && self.has_had_its_say(gateway, delivery.finished);
            if is_fetched || self.ended.oldest().is_none_or(|oldest| oldest > delivery.written) {
                self.undelivered.remove(&gateway);
            }
        }
        self.gateways.retain(|gateway, it| {
            self.now - it.heard <= FORGET_AFTER
                || self.undelivered.contains_key(gateway)
                || self.holders.values().any(|holders| holders.contains(gateway))
                || self.unstored.values().any(|readers| readers.has_one_at(*gateway))
        });
    }
}
