//! Which anchor each stream's KV cache is mirrored to.

use protocol::AnchorId;

use super::Plan;
use super::sites::are_apart;
use crate::Placement;
use crate::decision::{Decision, Destination};
use crate::state::Running;

/// Changing a stream's standby discards its copy, so changes are limited. An owner's streams get
/// new standbys to even out load only while fewer than this many of its tokens are unmirrored, and
/// only if the imbalance is over twice this many.
const UNMIRRORED_TOKENS: u64 = 8_000;

impl Plan<'_> {
    pub(super) fn destination(&self, owner: AnchorId, prefill_tokens: u64) -> Destination {
        let placement = Placement { owner, standby: self.standby_for(owner) };
        Destination { placement, prefill_tokens, cached_at: None, trial: None }
    }

    /// Replaces standbys that have stopped working, and gives an anchor that has returned its share.
    pub(super) fn assign_standbys(&mut self) {
        for id in self.state.anchors().members().map(|member| member.id) {
            let mut best = self.standby_for(id);
            if !self.standbys_of(id).any(|standby| self.should_change(id, standby, best)) {
                continue;
            }
            for (_, stream) in self.state.streams_of(id).filter(|(_, stream)| !stream.orphaned) {
                if self.should_change(id, stream.placement.standby, best) {
                    self.set_standby(stream, best);
                    best = self.standby_for(id);
                }
            }
        }
    }

    /// The standbys that an anchor's streams have, with `None` if any of them has none.
    fn standbys_of(&self, owner: AnchorId) -> impl Iterator<Item = Option<AnchorId>> {
        let owned = self.state.streams().totals().owners.get(&owner).into_iter();
        owned.flat_map(|owned| owned.copies.keys().copied())
    }

    /// Whether the streams of `owner` that are mirrored to `standby` should go to `best` instead.
    fn should_change(
        &self,
        owner: AnchorId,
        standby: Option<AnchorId>,
        best: Option<AnchorId>,
    ) -> bool {
        if standby == best {
            return false;
        }
        let working =
            standby.filter(|it| self.loads.anchors.get(it).is_some_and(|it| it.available));
        let (Some(standby), Some(best)) = (working, best) else {
            return working.is_none() && best.is_some();
        };
        if are_apart(self.state, owner, standby) && !are_apart(self.state, owner, best) {
            return true;
        }
        let load = &self.loads.anchors[&owner];
        let gain = self.burden(owner, standby).saturating_sub(self.burden(owner, best));
        let is_uneven = gain > (load.holding.context / 4).max(2 * UNMIRRORED_TOKENS);
        is_uneven && load.available && load.unmirrored < UNMIRRORED_TOKENS
    }

    /// The best standby for a stream of `owner`: the other anchor on its site with the least burden. The
    /// copies that an anchor gets from all owners count too. Otherwise every owner would pick the emptiest
    /// anchor, whose traffic would then grow with the size of the cluster.
    ///
    /// An anchor that is alone on its site gets a standby on another.
    fn standby_for(&self, owner: AnchorId) -> Option<AnchorId> {
        let received = |standby| -> u64 {
            self.loads.anchors.values().filter_map(|it| it.copies.get(&standby)).sum()
        };
        let is_far = |id| are_apart(self.state, id, owner);
        // The streams of an anchor that is draining are about to be prefilled by their new owners.
        let may_be_far = self.loads.anchors[&owner].available;
        let is_allowed = |&id: &AnchorId| id != owner && (may_be_far || !is_far(id));
        let others = self.loads.available().map(|(id, _)| id).filter(is_allowed);
        others.min_by_key(|&id| (is_far(id), self.burden(owner, id) + received(id) / 2))
    }

    /// How costly it would be for `standby` to take over from `owner`, in tokens: all the copies
    /// that it would have to import, plus half the context of its own streams. Each counts for more on
    /// a slow anchor.
    fn burden(&self, owner: AnchorId, standby: AnchorId) -> u64 {
        let copies = self.loads.anchors[&owner].copies.get(&standby).copied().unwrap_or(0);
        let standby = &self.loads.anchors[&standby];
        ((standby.holding.context / 2 + copies) as f64 * standby.slowness) as u64
    }

    fn set_standby(&mut self, stream: &Running, standby: Option<AnchorId>) {
        let (owner, tokens) = (self.loads.anchor(stream.placement.owner), stream.text_tokens());
        if let Some(old) = stream.placement.standby {
            *owner.copies.entry(old).or_default() -= tokens;
        }
        if let Some(new) = standby {
            *owner.copies.entry(new).or_default() += tokens;
        }
        owner.unmirrored += tokens;
        let (stream, epoch) = (stream.request.stream, stream.epoch);
        self.decisions.push(Decision::SetStandby { stream, epoch, standby });
    }
}
