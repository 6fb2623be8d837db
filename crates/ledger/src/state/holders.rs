//! Which gateways may still have a client for each stream.
//!
//! A gateway *holds* every stream that it has opened or followed. It releases a stream only when that
//! has been abandoned, and an anchor has asked whether a client still waits for it. When the last
//! holder has done so, the stream is cancelled for good. Until then it may be revived, so it does not
//! count as ended, and its storage is not given up.
//!
//! A dead gateway releases nothing. It is presumed dead if its link and its port have closed, or if
//! another has started in its place. A firewall, or two hosts with one name, can look the same. So its
//! streams are cancelled only when someone asks for them or needs their storage.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::{Epoch, GatewayId, StreamId};
use serde::{Deserialize, Serialize};

use super::State;
use super::expiring::Rank;
use crate::command::Heartbeat;

/// A gateway that runs has said by then whether it has a client for an abandoned stream.
const ANSWER_TIME: Duration = Duration::from_secs(5);

pub(super) type Holders = BTreeMap<GatewayId, Holder>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Holder {
    MayHaveClient,
    PresumedDead,
}

impl State {
    /// Whether a gateway that reads this stream has yet to be recorded as its holder.
    pub(crate) fn lacks_holder(&self, stream: StreamId, gateway: GatewayId) -> bool {
        let holder = self.holders.get(&stream).and_then(|holders| holders.get(&gateway));
        self.ended.get(stream).is_none() && holder != Some(&Holder::MayHaveClient)
    }

    /// The abandoned streams that `gateway` has neither released nor asked for, with their last epochs.
    pub(crate) fn abandoned_by(
        &self,
        gateway: GatewayId,
    ) -> impl Iterator<Item = (StreamId, Epoch)> {
        let held = self.holders.iter().filter(move |(_, holders)| holders.contains_key(&gateway));
        held.filter_map(|(&stream, _)| Some((stream, self.unclaimed_epoch(stream)?)))
    }

    /// Whether a stream has been abandoned, and all its holders are presumed dead.
    pub(crate) fn has_only_dead_holders(&self, stream: StreamId) -> bool {
        let mut holders = self.holders.get(&stream).into_iter().flat_map(Holders::values);
        self.unclaimed_epoch(stream).is_some() && holders.all(|&it| it == Holder::PresumedDead)
    }

    /// How many streams are running, or have been abandoned while a client may still wait for them.
    pub(crate) fn unfinished_streams(&self) -> usize {
        self.running.len() + self.revivable().count()
    }

    /// Whether an abandoned stream has waited for longer than a gateway takes to answer.
    pub(super) fn awaits_a_silent_gateway(&self) -> bool {
        let Some(asked_by) = self.retention_now().checked_sub(ANSWER_TIME) else { return false };
        self.revivable().any(|it| self.ended.written(it).is_some_and(|time| time <= asked_by))
    }

    fn revivable(&self) -> impl Iterator<Item = StreamId> {
        let held = self.holders.keys().copied();
        held.filter(|&it| self.abandoned(it).is_some() && !self.has_only_dead_holders(it))
    }

    pub(super) fn update_holders(&mut self, heartbeat: &Heartbeat) {
        for &gateway in &heartbeat.linked_gateways {
            self.presume_dead(|other| gateway.displaces(other));
        }
        heartbeat.held.iter().for_each(|&(stream, gateway)| self.hold(stream, gateway));
        for &gateway in &heartbeat.dead_gateways {
            self.presume_dead(|other| other == gateway);
        }
        for &(stream, epoch, gateway) in &heartbeat.released {
            self.release(stream, epoch, gateway);
        }
    }

    pub(super) fn hold(&mut self, stream: StreamId, gateway: GatewayId) {
        if self.running.contains_key(&stream) {
            self.holders.entry(stream).or_default().insert(gateway, Holder::MayHaveClient);
        }
    }

    /// Ignored if the stream has run since `epoch`, as the gateway may then have a new client.
    fn release(&mut self, stream: StreamId, epoch: Epoch, gateway: GatewayId) {
        if self.unclaimed_epoch(stream) != Some(epoch) {
            return;
        }
        let holders = self.holders.entry(stream).or_default();
        holders.remove(&gateway);
        match holders.is_empty() {
            true => self.cancel(stream),
            false => self.rank_choices(stream),
        }
    }

    fn presume_dead(&mut self, is_dead: impl Fn(GatewayId) -> bool) {
        let holds = self
            .holders
            .iter()
            .flat_map(|(&stream, holders)| holders.keys().map(move |&gateway| (stream, gateway)));
        for (stream, gateway) in Vec::from_iter(holds.filter(|&(_, gateway)| is_dead(gateway))) {
            self.holders[&stream].insert(gateway, Holder::PresumedDead);
            self.rank_choices(stream);
        }
    }

    /// Called before a stream is described to a client, who will take its end for final.
    pub(super) fn cancel_if_holders_are_dead(&mut self, stream: StreamId) {
        if self.has_only_dead_holders(stream) {
            self.cancel(stream);
        }
    }

    /// Sets how readily a completion's ended choices give up their storage. A client needs every one
    /// of them, so all take the rank of the choice that is likeliest to go on.
    pub(super) fn rank_choices(&mut self, stream: StreamId) {
        let rank = |choice| match self.abandoned(choice) {
            None => Rank::Ordinary,
            Some(_) if self.has_only_dead_holders(choice) => Rank::DroppedLast,
            Some(_) => Rank::Spared,
        };
        let rank = stream.choices().map(rank).max().unwrap_or_default();
        stream.choices().for_each(|choice| self.ended.set_rank(choice, rank));
    }

    /// The last epoch of an abandoned stream, unless it awaits revival.
    fn unclaimed_epoch(&self, stream: StreamId) -> Option<Epoch> {
        self.abandoned(stream).filter(|_| !self.awaits_revival(stream)).map(|it| it.epoch)
    }
}
