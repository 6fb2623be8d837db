//! How much use an anchor makes of each drafter, by which it decides what terminals should fetch.

use std::collections::BTreeMap;

use protocol::drafting::DrafterId;

use super::Peers;

/// The peers that have passed their probes, and their drafters.
#[derive(Clone, Debug, Default)]
pub struct PoolUse {
    /// How many such peers there are.
    pub peers: u32,
    /// Each drafter that any of them has named.
    pub drafters: BTreeMap<DrafterId, DrafterUse>,
}

/// The use of one drafter.
#[derive(Clone, Copy, Debug, Default)]
pub struct DrafterUse {
    /// How many peers have it.
    pub holders: u32,
    /// How many jobs are running on it.
    pub jobs: u32,
}

impl Peers {
    pub(crate) fn pool_use(&self) -> PoolUse {
        let mut used = PoolUse::default();
        for (_, peer) in self.pool.peers().filter(|(_, peer)| peer.has_passed_probe()) {
            used.peers += 1;
            for &drafter in peer.models.named() {
                let drafter_use = used.drafters.entry(drafter).or_default();
                drafter_use.holders += 1;
                drafter_use.jobs +=
                    peer.busy.iter().filter(|busy| busy.slot.drafter == drafter).count() as u32;
            }
        }
        used
    }
}
