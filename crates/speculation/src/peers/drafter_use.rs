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

#[cfg(test)]
mod tests {
    use crate::peers::scene::{FAST, Scene, TOO_SLOW};

    /// Bug 1414. Terminals fetch a first drafter only while this count is short.
    #[test]
    #[should_panic(expected = "the slow peers counted")]
    fn peers_that_are_too_slow_for_any_job_do_not_count_as_enough() {
        let mut scene = Scene::new(0);
        scene.add_proven(FAST);
        assert_eq!(scene.peers.pool_use().peers, 1);
        (0..5).for_each(|_| _ = scene.add_proven(TOO_SLOW));
        assert_eq!(scene.peers.pool_use().peers, 1, "the slow peers counted");
    }
}
