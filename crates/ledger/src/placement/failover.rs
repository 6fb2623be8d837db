//! What becomes of the streams of an anchor that has died. They are called orphans.
//!
//! Each goes at once to the anchor on which it can go on soonest, which is usually its standby.
//! [`migration`](super::migration) prices that move, as it does the moves that are not urgent.

use std::cmp::Reverse;
use std::time::Duration;

use protocol::AnchorId;

use super::Plan;
use super::crashing_streams::is_deadly;
use super::migration::is_closing_down;
use super::preemption::overdue_wait;
use crate::decision::Decision;
use crate::state::Running;

/// When only one anchor is left, the orphans of a dead anchor wait this long for it to return.
/// Anchors that went down together usually return moments apart, and the first should not get every
/// stream.
const RETURN_TIME: Duration = Duration::from_secs(2);

impl Plan<'_> {
    /// Gives owners to the streams of anchors that have died, left or restarted.
    pub(super) fn place_orphans(&mut self) {
        let (state, closing_down) = (self.state, is_closing_down(self.state));
        let may_return = |stream: &Running| {
            let owner = state.anchors().get(stream.placement.owner);
            closing_down
                && owner.is_some_and(|it| !it.member.alive && state.now() < it.heard + RETURN_TIME)
        };
        let mut orphans: Vec<&Running> =
            state.streams().orphans().filter(|it| !may_return(it)).collect();
        // Place those that are owed a turn first. Then come mirrored streams, and then the longest, so that
        // the short ones can even out the anchors' work.
        orphans.sort_by_key(|it| {
            (Reverse(overdue_wait(state, it)), !it.mirrored, Reverse(it.text_tokens()))
        });
        self.turns.begin_round(state);
        // No orphan gets a turn ahead of an earlier one, or small ones could keep a large one out for ever.
        let mut has_turns = true;
        for stream in orphans {
            match self.new_owner(stream) {
                _ if is_deadly(stream) => self.abort(stream),
                Some(owner) if self.may_have_gone_down_too(owner) => {}
                Some(owner) => self.migrate(stream, owner),
                None if state.is_stranded(stream) => self.park(stream),
                None if has_turns && self.is_owed_a_turn(stream) => {
                    has_turns = self.give_a_turn(stream);
                    if !has_turns {
                        self.wait_for_room(stream);
                    }
                }
                None => self.wait_for_room(stream),
            }
        }
    }

    /// Whether two other anchors have restarted since `anchor` was last heard from. After a loss of
    /// power every anchor still counts as alive. A stream that went from one dead anchor to the next
    /// would be blamed for each crash, and then be held back as a suspect. So it waits for this
    /// anchor's heartbeat, or for its eviction.
    fn may_have_gone_down_too(&self, anchor: AnchorId) -> bool {
        let anchors = self.state.anchors();
        let heard = anchors.get(anchor).map(|it| it.heard);
        let others = anchors.iter().filter(|it| it.member.id != anchor);
        others.filter(|it| it.returned >= heard).count() >= 2
    }

    /// Keeps new streams from taking the room that an orphan is waiting for.
    fn wait_for_room(&mut self, stream: &Running) {
        let room = self.loads.holding(stream).reserved;
        let large_enough = self.loads.available().filter(|(_, anchor)| anchor.cache_tokens >= room);
        if let Some((emptiest, _)) = large_enough.max_by_key(|(_, anchor)| anchor.free_tokens()) {
            self.loads.anchor(emptiest).holding.reserved += room;
        }
    }

    /// Takes a stranded stream off an anchor whose drain or removal would otherwise never finish.
    fn park(&mut self, stream: &Running) {
        if self.state.anchors().is_draining(stream.placement.owner)
            && let Some((at, _)) = self.loads.available().next()
        {
            let (stream, epoch) = (stream.request.stream, stream.epoch);
            self.decisions.push(Decision::Park { stream, epoch, at });
        }
    }

    fn abort(&mut self, stream: &Running) {
        let (stream, epoch) = (stream.request.stream, stream.epoch);
        self.decisions.push(Decision::Abort { stream, epoch });
    }
}
