//! Applies the leader's decisions to the state. A decision is skipped if what it was based on has
//! changed since it was made.

use protocol::integrity::Checked;
use protocol::serving::End;
use protocol::{AccountId, AnchorId, Epoch, StreamId};

use super::{BYTES_PER_TOMBSTONE, Entry, Event, Running, State, StreamMut};
use crate::command::Outcome;
use crate::decision::{Decision, Decisions, Destination, Expired, Records};

impl State {
    pub(super) fn decide(&mut self, round: Decisions, events: &mut Vec<Event>) -> Outcome {
        if self.leader.is_none_or(|(term, _)| term <= round.term) {
            self.leader = Some((round.term, round.leader));
            self.grace_backstop.count(&round, self.now);
            self.advance_clocks(round.elapsed, round.overrun);
            if !self.anchors.members().any(|member| member.is_available()) {
                self.last_outage = self.now;
            }
            for decision in round.decisions {
                self.record(decision, events);
            }
            self.forget_moot_revivals();
            self.forget_deliveries();
            self.forget_idle_gateways();
            self.target.end_overdue_probation(self.now);
        }
        Outcome::Recorded
    }

    /// Applies one decision. Returns `None` if it was skipped.
    fn record(&mut self, decision: Decision, events: &mut Vec<Event>) -> Option<()> {
        match decision {
            Decision::Admit { stream, submission, to } => {
                self.check_submission(submission)?;
                self.admit(stream, to)?;
            }
            Decision::Refuse { stream, submission, refusal } => {
                self.check_submission(submission)?;
                let account = self.take_pending(stream)?.account.group();
                self.refusals.insert(stream, Entry::small(refusal, account, self.retention_now()));
            }
            Decision::Migrate { stream, epoch, to } => {
                self.migrate(stream, epoch, to)?;
                events.push(Event::Moved(stream));
            }
            Decision::SetStandby { stream, epoch, standby } => {
                let owner = self.in_epoch(stream, epoch)?.placement.owner;
                let standby = self.check_standby(owner, standby);
                self.in_epoch(stream, epoch)?.set_standby(standby);
                self.anchors.revise(owner);
            }
            Decision::Evict { anchor, heartbeats } => {
                self.anchors
                    .get(anchor)
                    .filter(|it| it.member.alive && it.heartbeats == heartbeats)?;
                self.crash(anchor);
                events.push(Event::Evicted(anchor));
            }
            Decision::Abandon { stream, followed } => {
                self.running.get_mut(stream).filter(|stream| stream.followed == followed)?;
                self.end(stream, End::Abandoned);
                events.push(Event::Abandoned(stream));
                self.release_for_exited(stream);
            }
            Decision::EndGrace { gateway } => {
                self.end_grace(gateway);
                let seen = self.final_exit(gateway)?;
                if self.undelivered.remove(&gateway).is_some() {
                    // Its clients could not begin to fetch their replies any earlier.
                    self.last_delivery = self.last_delivery.max(Some(seen));
                }
            }
            Decision::Revive { stream, to } => self.revive(stream, self.check_destination(to)?)?,
            Decision::Erase { stream, last_wanted } => {
                self.unwanted_since(self.unstored.get(&stream)?).filter(|&it| it == last_wanted)?;
                self.erase(stream, AccountId::default());
            }
            Decision::Abort { stream, epoch, end } => {
                self.in_epoch(stream, epoch)?;
                self.end(stream, end);
                events.push(Event::Aborted(stream));
            }
            Decision::Park { stream, epoch, at } => self.park(stream, epoch, at)?,
            Decision::CompleteModelChange { to } => self.complete_change(to)?,
            Decision::PostponeModelChange { is_postponed } => {
                self.target.is_postponed = is_postponed;
            }
            Decision::Expire { records, expired } => match records {
                Records::EndedStreams => self.expire_streams(expired),
                Records::Tombstones => drop(self.tombstones.expire(expired)),
                Records::Refusals => drop(self.refusals.expire(expired)),
                Records::PrivateChats => drop(self.private_chats.expire(expired)),
            },
        }
        Some(())
    }

    pub(super) fn expire_streams(&mut self, expired: Expired) {
        for (stream, account) in self.ended.expire(expired) {
            self.unstored.remove(&stream);
            self.holders.remove(&stream);
            self.tombstones_to_come.subtract(account.blurred(), BYTES_PER_TOMBSTONE);
            self.add_tombstone(stream, account);
        }
    }

    /// Returns `None` if the request that a decision was made for is no longer pending.
    fn check_submission(&self, submission: u64) -> Option<()> {
        self.pending().any(|request| request.submission == submission).then_some(())
    }

    fn admit(&mut self, id: StreamId, to: Destination) -> Option<()> {
        let to = self.check_destination(to)?;
        let mut request = self.take_pending(id)?;
        self.check_key(request.account).ok()?;
        request.privacy = self.privacy_of(&request);
        if self.is_stricter_than_its_key(&request) {
            // The record outlives the stream, so it does not name a patron's address. It stays with
            // its first account, or a patron could move records away to make room for more.
            let account = self.private_chats.account(request.chat);
            let account = account.unwrap_or(request.account.blurred());
            let entry = Entry::small(Checked::new(request.privacy), account, self.retention_now());
            self.private_chats.insert(request.chat, entry);
        }
        let revision = self.anchors.assign(to.placement.owner, id);
        self.running_charges.add(request.account, request.most_bytes);
        self.tombstones_to_come.add(request.account.blurred(), BYTES_PER_TOMBSTONE);
        let (gateway, reader) = (request.gateway, request.reader);
        self.running.insert(Running::new(Checked::new(request), to, revision, self.now));
        self.hold(id, gateway);
        if let Some(reader) = reader {
            self.expect(id, gateway, reader);
        }
        self.restart_retention(id);
        Some(())
    }

    fn migrate(&mut self, id: StreamId, epoch: Epoch, to: Destination) -> Option<()> {
        let (to, now) = (self.check_destination(to)?, self.now);
        let from = self.in_epoch(id, epoch)?.placement.owner;
        self.anchors.unassign(from, id);
        let revision = self.anchors.assign(to.placement.owner, id);
        let mut stream = self.running.get_mut(id)?;
        stream.migrate(to, revision, now);
        stream.crashes.note_move(to.trial, self.last_crash);
        Some(())
    }

    fn in_epoch(&mut self, stream: StreamId, epoch: Epoch) -> Option<StreamMut<'_>> {
        self.running.get_mut(stream).filter(|stream| stream.epoch == epoch)
    }

    /// Checks a destination against the present state. Returns `None` if its owner is no longer
    /// alive.
    fn check_destination(&self, mut to: Destination) -> Option<Destination> {
        self.anchors.session(to.placement.owner)?;
        to.placement.standby = self.check_standby(to.placement.owner, to.placement.standby);
        Some(to)
    }

    fn check_standby(&self, owner: AnchorId, standby: Option<AnchorId>) -> Option<AnchorId> {
        standby.filter(|&standby| standby != owner && self.anchors.session(standby).is_some())
    }
}
