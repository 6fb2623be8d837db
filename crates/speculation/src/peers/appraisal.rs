//! Where a peer stands and why, for the operator. Nothing here feeds back into a decision.

use std::time::Duration;

use protocol::report::{PeerState, PeerStats};

use super::Post;
use super::pool::{Benching, Peer};
use super::speed::MIN_WORTH;

/// Steps that seem quicker than this arrived in a bunch, and say nothing of the peer's speed.
const SHORTEST_TIMED_STEP: Duration = Duration::from_micros(100);

impl Peer {
    /// Why this peer, which is about to be quarantined, deserves it.
    pub(super) fn benching(&self) -> Benching {
        let standing = match (self.post, self.record.is_discredited()) {
            (None, true) => PeerState::ProbeWrong,
            (None, false) => PeerState::ProbeLate,
            (Some(_), true) => PeerState::Inaccurate,
            (Some(_), false) => PeerState::Unresponsive,
        };
        Benching { standing, accuracy: self.record.measured_accuracy() }
    }

    /// `pass` is how long a pass usually takes, or zero before the first.
    pub(crate) fn appraise(&self, pass: Duration) -> PeerStats {
        let accuracy = self.record.measured_accuracy();
        let (standing, accuracy) = match (self.post, self.quarantined) {
            (None, Some(Benching { standing, accuracy })) => (standing, accuracy),
            (None, None) => (PeerState::Probing, accuracy),
            (Some(Post::Seated(_)), _) if self.record.in_shadow() => (PeerState::Shadow, accuracy),
            (Some(Post::Seated(_)), _) => (PeerState::Drafting, accuracy),
            (Some(Post::Idle), _) if !pass.is_zero() && self.worth(pass) < MIN_WORTH => {
                (PeerState::TooSlow, accuracy)
            }
            (Some(Post::Idle), _) => (PeerState::Ready, accuracy),
        };
        let speed = self.post.map(|_| self.speed);
        let step = speed.map(|speed| speed.step).filter(|&step| step >= SHORTEST_TIMED_STEP);
        PeerStats {
            standing,
            accuracy,
            guesses_per_second: step.map(|step| step.as_secs_f32().recip()),
            round_trip_ms: speed.map(|speed| 1e3 * speed.round_trip.as_secs_f32()),
            clearance: self.clearance,
            strikes: self.strikes,
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::StreamId;

    use super::*;
    use crate::peers::Claim;

    const PASS: Duration = Duration::from_millis(50);
    const SEATED: Option<Post> = Some(Post::Seated(StreamId(1)));

    fn peer(post: Option<Post>, right_in_ten: usize, step_ms: u64) -> Peer {
        let mut peer = Peer::default();
        (peer.post, peer.speed.step) = (post, Duration::from_millis(step_ms));
        for guess in 0..100 {
            peer.record.score(Claim::new(0, 0.8), guess * 3 % 10 < right_in_ten);
        }
        peer
    }

    #[test]
    fn a_benched_peer_keeps_the_reason_and_the_accuracy_that_put_it_there() {
        for (post, right_in_ten, why) in [
            (None, 1, PeerState::ProbeWrong),
            (None, 8, PeerState::ProbeLate),
            (SEATED, 1, PeerState::Inaccurate),
            (SEATED, 8, PeerState::Unresponsive),
        ] {
            let mut quarantined = Peer::default();
            quarantined.quarantined = Some(peer(post, right_in_ten, 5).benching());
            let PeerStats { standing, accuracy, guesses_per_second, .. } =
                quarantined.appraise(PASS);
            assert_eq!((standing, guesses_per_second), (why, None));
            assert!((accuracy.unwrap() - right_in_ten as f32 / 10.0).abs() < 0.02);
        }
    }

    #[test]
    fn a_peer_too_slow_for_the_passes_is_told_from_one_that_waits_for_work() {
        let standing = |step_ms, pass| peer(Some(Post::Idle), 8, step_ms).appraise(pass).standing;
        assert_eq!(standing(5, PASS), PeerState::Ready);
        assert_eq!(standing(60, PASS), PeerState::TooSlow);
        assert_eq!(standing(60, Duration::ZERO), PeerState::Ready);
    }
}
