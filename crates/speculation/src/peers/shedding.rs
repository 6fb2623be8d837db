//! Which peers an anchor drops when it cannot afford them all.

use super::peer::Stage;
use super::{PeerId, Peers};

impl Peers {
    /// At most this `share` of the peers, rounded up. No proven peer is named beside one that is unproven, since
    /// dropping the unproven ones may be enough. Among equals, the latest to join go first.
    pub(crate) fn least_useful(&self, share: f64) -> Vec<PeerId> {
        let mut peers = Vec::from_iter(self.pool.peers().map(|(id, peer)| {
            let (is_proven, progress) = match peer.stage {
                Stage::AwaitingProbe(_) | Stage::Probing => {
                    (false, (0, u32::from(peer.strikes == 0)))
                }
                Stage::InReserve(_) => (false, (1, 0)),
                Stage::AwaitingTrial(_) | Stage::OnTrial => (false, (2, 0)),
                Stage::Idle(rank) => (true, (0, rank)),
                Stage::Drafting(rank) => (true, (1, rank)),
            };
            (is_proven, peer.conduct.served > 0, progress, std::cmp::Reverse(id))
        }));
        peers.sort_unstable();
        peers.truncate((peers.len() as f64 * share).ceil() as usize);
        peers.iter().take_while(|it| it.0 == peers[0].0).map(|(.., id)| id.0).collect()
    }
}

#[cfg(test)]
mod tests {
    use crate::peers::scene::{FAST, Scene};

    #[test]
    fn unproven_peers_are_dropped_first_and_then_those_with_no_job() {
        let mut scene = Scene::new(1);
        let stranger = scene.next_id();
        scene.peers.join(stranger, Default::default(), Default::default(), None, scene.now);
        let (newcomer, idle) = (scene.add_newcomer(FAST), scene.add_proven(FAST));
        let working = scene.hire(0);
        assert_eq!(scene.peers.least_useful(0.1), [stranger]);
        assert_eq!(scene.peers.least_useful(1.0), [stranger, newcomer]);
        [stranger, newcomer].into_iter().for_each(|peer| scene.peers.leave(peer));
        assert_eq!(scene.peers.least_useful(1.0), [idle, working]);
    }
}
