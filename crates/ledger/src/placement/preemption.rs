//! Has streams take turns when the KV caches cannot hold them all.
//!
//! Admission leaves room for a failure, but the anchors may be restarted with smaller caches, or several
//! may be drained. An orphan that has waited long for room then takes that of streams which have had their
//! turn. Those become orphans, and wait behind all the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::{AnchorId, Epoch, StreamId};

use super::Plan;
use crate::decision::Decision;
use crate::state::{Running, State};

/// An orphan waits this long for a stream to end by itself, since every turn costs a prefill.
const LONGEST_WAIT: Duration = Duration::from_secs(20);

/// The turns of the streams that are decoding while others wait for room.
#[derive(Default)]
pub(super) struct Turns {
    /// When each was first seen to be decoding under its present owner.
    began: BTreeMap<(StreamId, Epoch), Duration>,
    /// The streams whose turns this round has ended.
    ended: BTreeSet<StreamId>,
}

impl Turns {
    pub(super) fn begin_round(&mut self, state: &State) {
        self.ended.clear();
        let earlier = std::mem::take(&mut self.began);
        if state.streams().orphans().next().is_some() {
            let decoding = state.streams().running().iter().filter(|(_, it)| it.wait.is_none());
            let began = |turn| (turn, earlier.get(&turn).copied().unwrap_or(state.now()));
            self.began = decoding.map(|(&id, stream)| began((id, stream.epoch))).collect();
        }
    }

    pub(super) fn any_ended(&self) -> bool {
        !self.ended.is_empty()
    }
}

/// How long an orphan has been waiting, if that entitles it to a turn.
pub(super) fn overdue_wait(state: &State, orphan: &Running) -> Option<Duration> {
    let wait = orphan.waited(state.now());
    // After an outage, the other anchors may be about to return.
    let served = state.now() - state.anchors().last_outage();
    (wait.min(served) >= LONGEST_WAIT).then_some(wait)
}

impl<'a> Plan<'a> {
    pub(super) fn is_owed_a_turn(&self, orphan: &Running) -> bool {
        overdue_wait(self.state, orphan).is_some() && !self.possible_owners(orphan).is_empty()
    }

    /// The anchors that could run an orphan if they had no other streams.
    fn possible_owners(&self, orphan: &Running) -> Vec<AnchorId> {
        let room = self.loads.holding(orphan).reserved;
        let large_enough = self.loads.available().filter(|(_, it)| it.cache_tokens >= room);
        large_enough.map(|(id, _)| id).filter(|&id| self.may_try(orphan, id)).collect()
    }

    /// Gives an orphan the room of as few streams as possible. Returns false if it must wait for more of
    /// them to have had their turns.
    pub(super) fn give_a_turn(&mut self, orphan: &Running) -> bool {
        let owners = self.possible_owners(orphan).into_iter();
        let options = owners.filter_map(|id| Some((id, self.streams_to_preempt(id, orphan)?)));
        let Some((owner, preempted)) = options.min_by_key(|(_, it)| it.len()) else { return false };
        for running in preempted {
            let (stream, epoch) = (running.request.stream, running.epoch);
            self.loads.release(running);
            self.turns.ended.insert(stream);
            self.decisions.push(Decision::Preempt { stream, epoch });
        }
        self.migrate(orphan, owner);
        true
    }

    fn streams_to_preempt(&self, anchor: AnchorId, orphan: &Running) -> Option<Vec<&'a Running>> {
        let streams = self.state.streams_of(anchor).map(|(_, stream)| stream);
        let mut done = Vec::from_iter(streams.filter_map(|it| Some((self.end_of_turn(it)?, it))));
        done.retain(|&(end, _)| end <= self.state.now());
        done.sort_by_key(|&(end, _)| end);
        let (mut load, mut preempted) = (self.loads.anchors[&anchor].clone(), Vec::new());
        while !load.has_room(self.loads.holding(orphan).reserved) {
            let &(_, stream) = done.get(preempted.len())?;
            load.release(stream, self.loads.holding(stream));
            preempted.push(stream);
        }
        Some(preempted)
    }

    /// A stream may decode for as long as its text takes to prefill, so that turns do not waste most of
    /// the anchors' time.
    fn end_of_turn(&self, stream: &Running) -> Option<Duration> {
        let id = stream.request.stream;
        let began = *self.turns.began.get(&(id, stream.epoch))?;
        let prefill_s = stream.text_tokens() as f64 / self.loads.speeds.prefill_per_s;
        let end = began.checked_add(Duration::try_from_secs_f64(prefill_s).ok()?);
        end.filter(|_| !self.turns.ended.contains(&id))
    }
}
