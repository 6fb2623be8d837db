//! What became of a stream that no gateway followed.
//!
//! It was *abandoned*, and could be revived until every gateway that *held* it had released it. Then
//! it was cancelled, unless some choice of its completion had yet to be admitted.

use std::time::Duration;

use crate::old::expiring::Entry;
use crate::old::records::{End, Ended, Request, Running};
use crate::old::state::State;
use crate::old::{AnchorId, Epoch, GatewayId, ReaderId, StreamId, choices};

/// How long a partial completion's choice awaits its revival.
const ANSWER_TIME: Duration = Duration::from_secs(5);

impl State {
    pub(super) fn abandoned(&self, stream: StreamId) -> Option<&(Request, Epoch)> {
        self.ended.get(stream)?.abandoned.as_deref()
    }

    /// The last epoch of an abandoned stream, unless it awaits revival.
    pub(super) fn unclaimed_epoch(&self, stream: StreamId) -> Option<Epoch> {
        self.abandoned(stream).filter(|_| !self.revivals.contains(&stream)).map(|it| it.1)
    }

    pub(super) fn held_by(&self, gateway: GatewayId) -> Vec<StreamId> {
        let held = self.holders.iter().filter(|(_, holders)| holders.contains(&gateway));
        held.map(|(&stream, _)| stream).collect()
    }

    fn is_partial(&self, request: &Request) -> bool {
        let admitted = choices(request.stream).filter_map(|choice| self.body(choice)).count();
        admitted < request.choices.into() && !self.is_erased(request.stream)
    }

    pub(super) fn mark_followed(&mut self, stream: StreamId) {
        self.mark_wanted(stream);
        self.note_fetch(stream);
        self.note_follower(stream);
        if self.revivals.contains(&stream) {
            self.restart_retention(stream);
        }
    }

    /// What follows the end of a stream.
    pub(crate) fn tell_holders(&mut self, stream: StreamId, end: End) {
        if matches!(end, End::Finished(..)) {
            self.await_delivery(stream);
        }
        if !matches!(end, End::Abandoned) {
            self.holders.remove(&stream);
        }
        self.restart_retention(stream);
    }

    /// A completion's ended choices age together, and only once none is running.
    pub(super) fn restart_retention(&mut self, stream: StreamId) {
        let is_running = choices(stream).any(|choice| self.running.contains_key(&choice));
        let written = if is_running { Duration::MAX } else { self.retention_now };
        for choice in choices(stream) {
            if let Some(entry) = self.ended.remove(choice) {
                self.ended.insert(choice, Entry { written, ..entry });
            }
        }
        self.spare_choices(stream);
    }

    fn spare_choices(&mut self, stream: StreamId) {
        let is_wanted = |it| self.holders.contains_key(&it) || self.revivals.contains(&it);
        let is_spared = choices(stream).any(|it| self.abandoned(it).is_some() && is_wanted(it));
        for choice in choices(stream) {
            self.ended.entries.entry(choice).and_modify(|entry| entry.is_spared = is_spared);
        }
    }

    pub(super) fn hold(&mut self, stream: StreamId, gateway: GatewayId) {
        if self.running.contains_key(&stream) || self.revivals.contains(&stream) {
            self.holders.entry(stream).or_default().insert(gateway);
            self.watch(gateway);
        }
    }

    pub(super) fn resume(
        &mut self,
        stream: StreamId,
        gateway: GatewayId,
        reader: Option<ReaderId>,
    ) {
        let is_outdated = |it: &Request| it.model != self.target.model && self.is_partial(it);
        if choices(stream).filter_map(|it| self.abandoned(it)).any(|it| is_outdated(&it.0)) {
            self.erase(stream, 0);
        }
        self.expect_again(stream, gateway, reader);
        for choice in choices(stream) {
            self.mark_followed(choice);
            self.hold_for_a_reader(choice, gateway);
        }
    }

    pub(super) fn hold_for_a_reader(&mut self, stream: StreamId, gateway: GatewayId) {
        let holders = self.holders.get(&stream);
        let awaits_its_client = self.unclaimed_epoch(stream).is_some()
            && holders.into_iter().flatten().any(|&holder| self.is_in_grace(holder));
        let awaits_a_repeat =
            self.abandoned(stream).is_some_and(|it| self.is_partial(&it.0) || holders.is_none());
        if awaits_its_client || awaits_a_repeat {
            self.ask_for_revival(stream);
        }
        self.hold(stream, gateway);
        self.note_follower(stream);
    }

    pub(super) fn abandon(&mut self, stream: StreamId, followed: Duration) -> Option<()> {
        let epoch = self.running.get(&stream).filter(|it| it.followed == followed)?.epoch;
        self.end(stream, End::Abandoned);
        for gateway in self.holders.get(&stream)?.clone() {
            if self.final_exit(gateway).is_some() {
                self.release(stream, epoch, gateway);
            }
        }
        Some(())
    }

    pub(super) fn release(&mut self, stream: StreamId, epoch: Epoch, gateway: GatewayId) {
        if self.unclaimed_epoch(stream) != Some(epoch) {
            return;
        }
        let mut holders = self.holders.remove(&stream).unwrap_or_default();
        holders.remove(&gateway);
        if !holders.is_empty() {
            self.holders.insert(stream, holders);
        } else if self.abandoned(stream).is_some_and(|it| self.is_partial(&it.0)) {
            self.spare_choices(stream);
        } else {
            self.cancel(stream);
        }
    }

    pub(super) fn ask_for_revival(&mut self, stream: StreamId) {
        if self.abandoned(stream).is_some() {
            self.revivals.insert(stream);
            self.restart_retention(stream);
        }
    }

    pub(super) fn revive(&mut self, stream: StreamId, owner: AnchorId) -> Option<()> {
        self.session(owner)?;
        self.revivals.take(&stream)?;
        let (request, epoch) = self.abandoned(stream)?.clone();
        if request.model != self.target.model || self.grants.is_revoked(request.account) {
            self.cancel(stream);
            return None;
        }
        let mut running = Running::new(request, owner, self.now);
        (running.epoch, running.text) = (epoch + 1, self.ended.remove(stream)?.value.text);
        self.running.insert(stream, running);
        self.restart_retention(stream);
        Some(())
    }

    /// Ends a stream for good, whether it is pending, running or abandoned.
    pub(crate) fn cancel(&mut self, stream: StreamId) {
        self.end(stream, End::Cancelled);
        let Some(entry) = self.ended.entries.get_mut(&stream) else { return };
        let Ended { abandoned, end, .. } = &mut entry.value;
        if abandoned.take().is_some() {
            *end = End::Cancelled;
            entry.bytes = entry.value.bytes(false);
            self.holders.remove(&stream);
            self.spare_choices(stream);
        }
    }

    pub(super) fn forget_moot_revivals(&mut self) {
        let is_wanted = |&stream: &StreamId| {
            let asked = self.ended.written(stream).unwrap_or_default();
            let is_overdue = self.retention_now.saturating_sub(asked) > ANSWER_TIME;
            self.abandoned(stream).is_some_and(|it| !(is_overdue && self.is_partial(&it.0)))
        };
        self.revivals = self.revivals.iter().copied().filter(is_wanted).collect();
    }
}
