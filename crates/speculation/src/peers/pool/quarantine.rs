//! What happens to a peer that lies, lags or falls silent. `reputation.rs` decides when one has.

use std::time::{Duration, Instant};

use protocol::report::PeerState;

use super::Pool;
use crate::peers::constants::trust::{FIRST_QUARANTINE, MAX_STRIKES, TOKENS_TO_FORGIVE};
use crate::peers::id::PeerId;
use crate::peers::peer::Stage;
use crate::reputation::Failure;

/// One quarantine of a peer, for the operator's log.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Strike {
    /// What the peer failed at.
    pub reason: PeerState,
    /// How many strikes it has, with this one.
    pub count: u32,
    /// How long it must wait for its next probe.
    pub wait: Duration,
}

impl Pool {
    /// Ends a peer's jobs and erases its reputation. It is probed again after a wait, which is longer
    /// each time. `accuracy` is that of the drafter that failed, for the operator.
    pub(in crate::peers) fn quarantine(
        &mut self,
        id: PeerId,
        failure: Failure,
        accuracy: Option<f32>,
        now: Instant,
    ) {
        let peer = self.peer(id);
        let (served, chats_read) = (peer.conduct.served, peer.chats_read);
        let state = match (peer.stage, failure) {
            (Stage::Probing, Failure::Inaccurate) => PeerState::ProbeWrong,
            (Stage::Probing, Failure::Unresponsive) => PeerState::ProbeLate,
            (_, Failure::Inaccurate) => PeerState::Inaccurate,
            (_, Failure::Unresponsive) => PeerState::Unresponsive,
        };
        let strikes = peer.strikes.saturating_sub(served / TOKENS_TO_FORGIVE);
        let strike = Strike {
            reason: state,
            count: MAX_STRIKES.min(strikes + 1),
            wait: FIRST_QUARANTINE * 4_u32.pow(strikes),
        };
        self.new_strikes.insert(id, strike);
        self.newcomers.failed(served, chats_read);
        self.erase(id, now + strike.wait);
        self.change(id, |peer| {
            (peer.failure, peer.strikes) = (Some((state, accuracy)), strike.count);
        });
    }
}
