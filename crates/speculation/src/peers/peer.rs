//! What an anchor knows about one peer.

use std::time::Instant;

use protocol::report::{PeerState, PeerStats};
use protocol::{JoinTokenId, Privacy, StreamId};

use super::prefixes::Prefixes;
use super::yields::{Ability, Conditions, Speed, Yield};
use crate::peers::constants::assignment::MIN_YIELD;
use crate::reputation::Reputation;
use crate::window::Window;

/// What a peer's join token says of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Credentials {
    /// The strictest privacy level whose streams it may see. A good reputation does not raise this.
    pub clearance: Privacy,
    /// Which token it was.
    pub join_token: JoinTokenId,
}

/// What a peer is doing. A new peer moves through these stages in order, and one that fails goes
/// back to the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// It is new or quarantined, and may be probed from this time on.
    AwaitingProbe(Instant),
    Probing,
    /// It has passed its probe, but is not known to be fast enough to help with passes of the present
    /// length. It has this number in the queue to be looked at again.
    InReserve(u64),
    /// It is fast enough, and has this number in the queue for a trial.
    AwaitingTrial(u64),
    /// It drafts for this stream, but the stream does not rely on it yet.
    OnTrial(StreamId),
    /// It is proven, and waits for a job with this rank. The highest rank is offered first.
    Idle(u32),
    /// It is proven, and drafts for this stream. This was its rank when it began.
    Drafting(StreamId, u32),
}

pub(super) struct Peer {
    pub(super) credentials: Credentials,
    pub(super) stage: Stage,
    pub(super) reputation: Reputation,
    pub(super) speed: Speed,
    /// What it was told to prefill for its latest job.
    pub(super) window: Window,
    /// What its KV cache holds while it is idle.
    pub(super) cached: Prefixes,
    /// The chats that it has been shown since its trial.
    pub(super) chats_read: u32,
    /// How many times it has been quarantined, less those that have been forgiven.
    pub(super) strikes: u32,
    /// Why it was last quarantined, and its accuracy then.
    pub(super) failure: Option<(PeerState, Option<f32>)>,
}

impl Peer {
    pub(super) fn new(credentials: Credentials, probe_from: Instant) -> Self {
        let (reputation, speed, window, cached, chats_read, strikes, failure) = Default::default();
        let stage = Stage::AwaitingProbe(probe_from);
        Self { credentials, stage, reputation, speed, window, cached, chats_read, strikes, failure }
    }

    pub(super) fn may_see(&self, privacy: Privacy) -> bool {
        privacy != Privacy::Private && privacy <= self.credentials.clearance
    }

    pub(super) fn has_passed_probe(&self) -> bool {
        !matches!(self.stage, Stage::AwaitingProbe(_) | Stage::Probing)
    }

    pub(super) fn is_on_trial(&self) -> bool {
        matches!(self.stage, Stage::OnTrial(_))
    }

    /// The stream that it drafts for.
    pub(super) fn stream(&self) -> Option<StreamId> {
        match self.stage {
            Stage::OnTrial(stream) | Stage::Drafting(stream, _) => Some(stream),
            _ => None,
        }
    }

    pub(super) fn ability(&self, window: Window) -> Ability {
        Ability { speed: self.speed, accuracy: self.reputation.accuracy() * window.accuracy_kept() }
    }

    /// What it should deliver with this window, unless it fails.
    pub(super) fn predict(&self, window: Window, conditions: Conditions) -> Yield {
        self.ability(window).predict(self.reputation.delivery(), conditions)
    }

    /// What the dashboard shows of this peer.
    pub(super) fn stats(&self, conditions: Conditions) -> PeerStats {
        let accuracy = self.reputation.measured_accuracy();
        let is_too_slow = || {
            conditions.pass.0 > 0.0
                && self.predict(Window::WHOLE, conditions).net(conditions) < MIN_YIELD
        };
        let (status, accuracy) = match self.stage {
            Stage::AwaitingProbe(_) | Stage::Probing => {
                self.failure.unwrap_or((PeerState::Probing, accuracy))
            }
            Stage::OnTrial(_) => (PeerState::Shadow, accuracy),
            Stage::Drafting(..) => (PeerState::Drafting, accuracy),
            _ if is_too_slow() => (PeerState::TooSlow, accuracy),
            _ => (PeerState::Ready, accuracy),
        };
        let speed = self.has_passed_probe().then_some(self.speed);
        PeerStats {
            status,
            accuracy,
            steps_per_second: speed.map(|speed| speed.step.0.recip()),
            round_trip_ms: speed.map(|speed| 1e3 * speed.round_trip.0),
            clearance: self.credentials.clearance,
            strikes: self.strikes,
        }
    }
}
