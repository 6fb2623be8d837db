//! Recording the leader's decisions. One whose premise no longer holds is skipped.

use protocol::serving::End;
use protocol::{AnchorId, Epoch, Privacy, StreamId};

use super::{Event, Running, State};
use crate::command::Outcome;
use crate::decision::{Decision, Decisions, Destination, Records};

impl State {
    pub(super) fn decide(&mut self, round: Decisions, events: &mut Vec<Event>) -> Outcome {
        if self.leader.is_none_or(|(term, _)| term <= round.term) {
            self.leader = Some((round.term, round.leader));
            self.now += round.elapsed;
            for decision in round.decisions {
                self.record(decision, events);
            }
        }
        Outcome::Recorded
    }

    /// `None` if the decision was skipped.
    fn record(&mut self, decision: Decision, events: &mut Vec<Event>) -> Option<()> {
        match decision {
            Decision::Admit { stream, to } => self.admit(stream, to)?,
            Decision::Refuse { stream, refusal } => {
                self.take_pending(stream)?;
                self.refusals.insert(stream, refusal, self.now);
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
                self.end_session(anchor);
                events.push(Event::Evicted(anchor));
            }
            Decision::Abandon { stream, followed } => {
                self.running.get(&stream).filter(|stream| stream.followed == followed)?;
                self.end(stream, End::Cancelled);
                events.push(Event::Abandoned(stream));
            }
            Decision::Abort { stream, epoch } => {
                self.in_epoch(stream, epoch)?;
                self.end(stream, End::NoRoom);
                events.push(Event::Aborted(stream));
            }
            Decision::Expire { records, up_to } => match records {
                Records::EndedStreams => {
                    for (stream, ended) in self.ended.expire(up_to) {
                        self.ended_bytes -= ended.extra_bytes();
                        self.tombstones.insert(stream, (), self.now);
                    }
                }
                Records::Tombstones => drop(self.tombstones.expire(up_to)),
                Records::Refusals => drop(self.refusals.expire(up_to)),
                Records::PrivateChats => drop(self.private_chats.expire(up_to)),
            },
        }
        Some(())
    }

    fn admit(&mut self, id: StreamId, to: Destination) -> Option<()> {
        let to = self.check_destination(to)?;
        let mut submission = self.take_pending(id)?;
        let request = &mut submission.request;
        let earlier = self.private_chats.get(request.chat).copied().unwrap_or_default();
        request.privacy = request.privacy.max(earlier);
        if request.privacy > Privacy::Open {
            self.private_chats.insert(request.chat, request.privacy, self.now);
        }
        let revision = self.anchors.assign(to.placement.owner, id);
        self.running.insert(id, Running::new(submission, to, revision, self.now));
        Some(())
    }

    fn migrate(&mut self, id: StreamId, epoch: Epoch, to: Destination) -> Option<()> {
        let (to, now) = (self.check_destination(to)?, self.now);
        let from = self.in_epoch(id, epoch)?.placement.owner;
        self.anchors.unassign(from, id);
        let revision = self.anchors.assign(to.placement.owner, id);
        self.in_epoch(id, epoch)?.migrate(to, revision, now);
        Some(())
    }

    fn in_epoch(&mut self, stream: StreamId, epoch: Epoch) -> Option<&mut Running> {
        self.running.get_mut(&stream).filter(|stream| stream.epoch == epoch)
    }

    /// The owner must be alive.
    fn check_destination(&self, mut to: Destination) -> Option<Destination> {
        self.anchors.session(to.placement.owner)?;
        to.placement.standby = self.check_standby(to.placement.owner, to.placement.standby);
        Some(to)
    }

    fn check_standby(&self, owner: AnchorId, standby: Option<AnchorId>) -> Option<AnchorId> {
        standby.filter(|&standby| standby != owner && self.anchors.session(standby).is_some())
    }
}
