//! Applies the leader's decisions to the state. A decision is skipped if what it was based on has
//! changed since it was made.

use protocol::serving::End;
use protocol::{AnchorId, Epoch, StreamId};

use super::streams::{Running, StreamMut};
use super::{Event, Parts};
use crate::command::Outcome;
use crate::decision::{Decision, Decisions, Destination, Records};

impl Parts {
    pub(super) fn decide(&mut self, round: Decisions, events: &mut Vec<Event>) -> Outcome {
        if self.anchors.term().is_none_or(|term| term <= round.term) {
            self.clocks.advance(round.elapsed, round.overrun);
            self.anchors.begin_round(round.term, round.leader, &self.clocks);
            for decision in round.decisions {
                self.record(decision, events);
            }
            self.expire_pending_levels(events);
            self.streams.expire_early_cancellations(self.clocks.expiry());
            self.streams.forget_unused_tables(self.settings.target().served_vocabulary());
        }
        Outcome::Recorded
    }

    /// Applies one decision. Returns `None` if it was skipped.
    fn record(&mut self, decision: Decision, events: &mut Vec<Event>) -> Option<()> {
        match decision {
            Decision::Admit { submission, to } => self.admit(submission, to, events)?,
            Decision::Refuse { submission, refusal } => {
                let request = self.streams.take_pending(submission)?;
                self.streams.refuse(&request, refusal, &self.clocks);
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
            Decision::Abort { stream, epoch } => {
                self.in_epoch(stream, epoch)?;
                self.end(stream, End::Deadly);
                events.push(Event::Aborted(stream));
            }
            Decision::TimeOut { stream, last_token } => {
                self.streams.get_mut(stream).filter(|it| it.last_token == last_token)?;
                self.end(stream, End::Cancelled);
                events.push(Event::TimedOut(stream));
            }
            Decision::Park { stream, epoch, at } => self.park(stream, epoch, at)?,
            Decision::Preempt { stream, epoch } => {
                let mut stream = self.streams.get_mut(stream).filter(|it| it.epoch == epoch)?;
                stream.orphan(&self.clocks);
                self.anchors.revise(stream.placement.owner);
            }
            Decision::CompleteModelChange { to } => self.complete_change(to)?,
            Decision::PostponeModelChange { is_postponed } => {
                self.settings.target_mut().is_postponed = is_postponed;
            }
            Decision::Expire { records, expired } => match records {
                Records::EndedStreams => {
                    self.streams.expire_ended(expired, &self.clocks, self.version())
                }
                Records::Tombstones => self.streams.expire_tombstones(expired),
                Records::Refusals => self.streams.expire_refusals(expired),
                Records::PrivateChats => self.settings.private_chats_mut().expire(expired),
            },
        }
        Some(())
    }

    /// Starts every choice of a request, or none. If an owner has died, the request stays pending.
    fn admit(
        &mut self,
        submission: u64,
        to: Vec<Destination>,
        events: &mut Vec<Event>,
    ) -> Option<()> {
        let checked = to.into_iter().map(|to| self.check_destination(to));
        let destinations: Vec<_> = checked.collect::<Option<_>>()?;
        // The lease may have shrunk since the leader decided.
        self.check_lease(self.streams.pending().find(|it| it.submission == submission)?).ok()?;
        let mut request = self.streams.take_pending(submission)?;
        self.settings.check_key(request.account).ok()?;
        let vocabulary = self.settings.target().served_vocabulary();
        let privacy = self.access_table().and_then(|it| it.choice().privacy).unwrap_or_default();
        let level = self.admit_level(&mut request, privacy, events);
        for (choice, to) in request.each_choice().zip(destinations) {
            let revision = self.anchors.assign(to.placement.owner, choice.stream);
            let mut stream = Running::new(choice, privacy, vocabulary, to, revision, &self.clocks);
            *stream.level = level;
            self.streams.start(stream);
        }
        Some(())
    }

    fn migrate(&mut self, id: StreamId, epoch: Epoch, to: Destination) -> Option<()> {
        let to = self.check_destination(to)?;
        let from = self.in_epoch(id, epoch)?.placement.owner;
        self.anchors.unassign(from, id);
        let revision = self.anchors.assign(to.placement.owner, id);
        let mut stream = self.streams.get_mut(id)?;
        stream.migrate(to, revision, self.clocks.now());
        stream.crashes.note_move(to.trial, self.anchors.last_crash());
        Some(())
    }

    /// Lists an orphan under another anchor, which does not run it.
    fn park(&mut self, id: StreamId, epoch: Epoch, at: AnchorId) -> Option<()> {
        self.anchors.session(at)?;
        let mut stream = self.streams.get_mut(id).filter(|it| it.orphaned && it.epoch == epoch)?;
        stream.set_standby(None);
        self.anchors.unassign(std::mem::replace(&mut stream.placement.owner, at), id);
        self.anchors.assign(at, id);
        Some(())
    }

    fn in_epoch(&mut self, stream: StreamId, epoch: Epoch) -> Option<StreamMut<'_>> {
        self.streams.get_mut(stream).filter(|stream| stream.epoch == epoch)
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
