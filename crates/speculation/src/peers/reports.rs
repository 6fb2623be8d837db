//! What the operator is shown of an anchor's peers.

use std::collections::BTreeMap;

use protocol::JoinTokenId;
use protocol::report::{JoinTokenUse, PeerStats};

use super::{Conditions, PeerCounts, PeerId, Peers, StepCounts, Strike};

impl Peers {
    pub(crate) fn counts(&self) -> PeerCounts {
        self.pool.index().counts
    }

    pub(crate) fn stats(
        &self,
        conditions: Conditions,
    ) -> impl Iterator<Item = (PeerId, PeerStats)> {
        self.pool.peers().map(move |(id, peer)| (id, peer.stats(conditions)))
    }

    pub(crate) fn join_tokens(&self) -> &BTreeMap<JoinTokenId, JoinTokenUse> {
        &self.pool.join_tokens
    }

    pub(crate) fn take_accepted_tokens(&mut self) -> BTreeMap<PeerId, u64> {
        std::mem::take(&mut self.pool.new_accepted_tokens)
    }

    pub(crate) fn take_strikes(&mut self) -> BTreeMap<PeerId, Strike> {
        std::mem::take(&mut self.pool.new_strikes)
    }

    pub(crate) fn take_step_counts(&mut self) -> StepCounts {
        std::mem::take(&mut self.steps)
    }
}
