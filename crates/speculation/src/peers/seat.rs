//! One peer's job on one stream.

use std::time::{Duration, Instant};

use model::{Sampling, Token};
use protocol::drafting::{Job, Orders, Shape};
use protocol::{JobId, Position};

use super::PeerId;
use super::speed::Speed;

/// The most places that one set of orders lets a peer guess at.
const STEPS: usize = 24;
/// A draft is asked for this much earlier than it is needed, for the jitter of networks and timers.
const MARGIN: Duration = Duration::from_millis(3);
/// A peer is given up on once it has had no guess in time for this many passes...
const PATIENCE_PASSES: u32 = 5;
/// ...and for this long, so that a hiccup of the network does not empty the pool.
const PATIENCE: Duration = Duration::from_millis(250);

pub(crate) struct Seat {
    pub(crate) peer: PeerId,
    pub(crate) job: JobId,
    speed: Speed,
    /// How much of the text the peer has been sent.
    told: usize,
    /// How many more of its steps will be looked at before its next orders.
    pub(crate) allowance: usize,
    /// When it last had a guess in time, or else when it should have its first.
    useful_at: Instant,
    passes_since_useful: u32,
}

impl Seat {
    pub(super) fn new(peer: PeerId, job: JobId, speed: Speed, unread: usize, now: Instant) -> Self {
        let useful_at = now + speed.warm_up(unread).mul_f32(1.5);
        Self { peer, job, speed, told: 0, allowance: 0, useful_at, passes_since_useful: 0 }
    }

    /// The message that brings the peer up to date, and asks for a draft before the pass ends.
    pub(crate) fn renew(
        &mut self,
        text: &[Token],
        sampling: Sampling,
        shape: Shape,
        pass_left: Duration,
    ) -> Job {
        let due_in = Some(pass_left.saturating_sub(self.speed.round_trip + MARGIN));
        let orders = Orders { branch: Vec::new(), shape, steps: STEPS as u16, due_in };
        // Steps made under the last orders may still be on their way.
        self.allowance = 2 * STEPS;
        match std::mem::replace(&mut self.told, text.len()) {
            0 => Job::Start { id: self.job, sampling, text: text.to_vec(), orders },
            told => {
                Job::Renew { version: Position::after(text), tokens: text[told..].to_vec(), orders }
            }
        }
    }

    pub(crate) fn was_useful(&mut self, now: Instant) {
        (self.useful_at, self.passes_since_useful) = (now, 0);
    }

    /// Counts a pass, and says whether the peer has gone quiet, or is always too late.
    pub(crate) fn has_lapsed(&mut self, now: Instant) -> bool {
        self.passes_since_useful += u32::from(now > self.useful_at);
        self.passes_since_useful >= PATIENCE_PASSES && now > self.useful_at + PATIENCE
    }
}
