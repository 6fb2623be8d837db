//! Which gateways may still have a client for each stream.
//!
//! A gateway *holds* every stream that it has opened or followed. It releases a stream only when that
//! has been abandoned, and an anchor has asked whether a client still waits for it. When the last
//! holder has done so, the stream is cancelled for good. Until then it may be revived, so it does not
//! count as ended, and its storage is not given up. [Partial completions](super::partial_completions)
//! are not cancelled in this way.
//!
//! A dead gateway's streams are released for it, once a node has seen it [exit](super::exits).

use std::collections::BTreeSet;
use std::time::Duration;

use protocol::integrity::checksum;
use protocol::serving::{Opened, Refusal};
use protocol::{Epoch, GatewayId, ReaderId, StreamId};

use super::checked_map::Checksummed;
use super::{Running, State};
use crate::command::Heartbeat;

/// A gateway that runs has said by then whether it has a client for an abandoned stream.
pub(super) const ANSWER_TIME: Duration = Duration::from_secs(5);

impl Checksummed for BTreeSet<GatewayId> {
    fn checksum(&self) -> u64 {
        checksum(self)
    }
}

impl State {
    /// Whether a gateway that reads this stream has yet to be recorded as its holder.
    pub(crate) fn lacks_holder(&self, stream: StreamId, gateway: GatewayId) -> bool {
        !self.is_holder(stream, gateway)
            && (self.ended.get(stream).is_none() || self.awaits_revival(stream))
    }

    /// Whether a new reader at `gateway` has to be logged, to add a holder, to restart the grace
    /// or to revive the stream.
    pub(crate) fn needs_hold(&self, stream: StreamId, gateway: GatewayId) -> bool {
        let is_in_grace = |it: &Running| !it.request.background && it.followed < self.now;
        self.lacks_holder(stream, gateway)
            || self.awaits_its_client(stream)
            || self.running.get(&stream).is_some_and(is_in_grace)
    }

    /// The abandoned streams that `gateway` has neither released nor asked for, with their last epochs.
    pub(crate) fn abandoned_by(
        &self,
        gateway: GatewayId,
    ) -> impl Iterator<Item = (StreamId, Epoch)> {
        self.held_by(gateway).filter_map(|stream| Some((stream, self.unclaimed_epoch(stream)?)))
    }

    pub(super) fn held_by(&self, gateway: GatewayId) -> impl Iterator<Item = StreamId> {
        self.holders.iter().filter(move |(_, it)| it.contains(&gateway)).map(|(stream, _)| stream)
    }

    fn is_holder(&self, stream: StreamId, gateway: GatewayId) -> bool {
        self.holders.get(&stream).is_some_and(|it| it.contains(&gateway))
    }

    /// Whether this stream is abandoned, and `gateway` has yet to release it or to ask for it.
    pub(super) fn is_awaited_holder(&self, stream: StreamId, gateway: GatewayId) -> bool {
        self.unclaimed_epoch(stream).is_some() && self.is_holder(stream, gateway)
    }

    /// How many streams are running, or have been abandoned while a client may still wait for them.
    /// While a change to another vocabulary is ordered, [undelivered](super::deliveries) ones count too.
    pub(crate) fn unfinished_streams(&self) -> usize {
        self.streams_to_run() + self.undelivered_before_change()
    }

    /// How many streams only their own model can go on with.
    pub(super) fn streams_to_run(&self) -> usize {
        self.running.len() + self.revivable().count()
    }

    /// Whether an abandoned stream has waited for longer than a gateway takes to answer.
    pub(super) fn awaits_a_silent_gateway(&self) -> bool {
        let Some(asked_by) = self.retention_now().checked_sub(ANSWER_TIME) else { return false };
        self.revivable().any(|it| self.ended.written(it).is_some_and(|time| time <= asked_by))
    }

    pub(super) fn revivable(&self) -> impl Iterator<Item = StreamId> {
        self.holders.iter().map(|(stream, _)| stream).filter(|&it| self.abandoned(it).is_some())
    }

    pub(super) fn update_holders(&mut self, heartbeat: &Heartbeat) {
        heartbeat.held.iter().for_each(|&(stream, gateway)| self.hold(stream, gateway));
        for &(stream, epoch, gateway) in &heartbeat.released {
            self.release(stream, epoch, gateway);
        }
    }

    /// A stream that awaits revival is described as running, so it can gain clients too.
    pub(super) fn hold(&mut self, stream: StreamId, gateway: GatewayId) {
        if self.running.contains_key(&stream) || self.awaits_revival(stream) {
            let mut holders = self.holders.get(&stream).cloned().unwrap_or_default();
            if holders.insert(gateway) {
                self.holders.insert(stream, holders);
            }
            self.watch(gateway);
        }
    }

    /// Answers a request from `gateway` for a stream that exists. The request counts for all its choices,
    /// since the gateway may be paused before it has asked for the others.
    pub(super) fn resume(
        &mut self,
        stream: StreamId,
        gateway: GatewayId,
        reader: Option<ReaderId>,
    ) -> Result<Opened, Refusal> {
        self.erase_if_outdated(stream);
        self.expect_again(stream, gateway, reader);
        for choice in stream.choices() {
            self.mark_followed(choice);
            self.hold_for_a_reader(choice, gateway);
        }
        self.describe_to(stream, gateway)
    }

    /// Describes a stream, and tells `gateway` what it needs to decide whether to have it revived.
    pub(crate) fn describe_to(
        &self,
        stream: StreamId,
        gateway: GatewayId,
    ) -> Result<Opened, Refusal> {
        let held_by_asker = self.is_awaited_holder(stream, gateway);
        Ok(Opened { held_by_asker, ..self.describe(stream)? })
    }

    /// Restarts the grace too, since the gateway may wait or die before it asks for any tokens.
    pub(super) fn hold_for_a_reader(&mut self, stream: StreamId, gateway: GatewayId) {
        if self.awaits_its_client(stream) || self.awaits_a_repeat(stream) {
            self.ask_for_revival(stream);
        }
        self.hold(stream, gateway);
        if let Some(mut stream) = self.running.get_mut(stream) {
            stream.followed = self.now;
        }
    }

    /// Ignored if the stream has run since `epoch`, as the gateway may then have a new client.
    pub(super) fn release(&mut self, stream: StreamId, epoch: Epoch, gateway: GatewayId) {
        if self.unclaimed_epoch(stream) != Some(epoch) {
            return;
        }
        let mut holders = self.holders.remove(&stream).unwrap_or_default();
        holders.remove(&gateway);
        match holders.is_empty() {
            true if self.abandoned(stream).is_some_and(|it| self.is_partial(&it.request)) => {
                self.spare_choices(stream);
            }
            true => self.cancel(stream),
            false => self.holders.insert(stream, holders),
        }
    }

    /// Keeps the storage of all a completion's choices while a client may be waiting for one of them
    /// to be revived, since it needs every one.
    pub(super) fn spare_choices(&mut self, stream: StreamId) {
        let is_wanted = |it| self.holders.get(&it).is_some() || self.awaits_revival(it);
        let is_spared = stream.choices().any(|it| self.abandoned(it).is_some() && is_wanted(it));
        stream.choices().for_each(|choice| self.ended.set_spared(choice, is_spared));
    }

    /// The last epoch of an abandoned stream, unless it awaits revival.
    fn unclaimed_epoch(&self, stream: StreamId) -> Option<Epoch> {
        self.abandoned(stream).filter(|_| !self.awaits_revival(stream)).map(|it| it.epoch)
    }
}
