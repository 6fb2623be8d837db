//! Holds each peer that delivers nothing to its own share of the chats, however often it reconnects.
//!
//! Time is counted in *rounds*. A round is as many chats as the anchor has peers, so a peer's share is one
//! chat in each round. After a trial in which a peer delivers nothing, it waits for one round on average.
//!
//! A very short reply gives a peer no chance to deliver, so it may put that wait off until after its next trial.
//!
//! A peer can always come back as a stranger. If it leaves during that wait, any later connection with its join token
//! may be the same peer, so those wait too. The waits are drawn at random, so that a crowd is let in steadily
//! from the next chat on. They are drawn with a secret key, so that no peer can reconnect for a short one.

use std::collections::BTreeMap;

use protocol::drafting::TicketKey;
use protocol::{JoinTokenId, Privacy};

use super::constants::trials::{MAX_ROUNDS_OWED, REMEMBERED_ROUNDS};
use super::credentials::Credentials;

/// A time, in rounds since the anchor started.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub(super) struct Rounds(f64);

/// A length of time, in rounds.
#[derive(Clone, Copy)]
pub(super) struct Wait(f64);

#[derive(Default)]
pub(super) struct ReadingLimit {
    /// The present time for ordinary peers, and for trusted ones. Each counts the chats that they may see.
    now: [Rounds; 2],
    /// Until when the new connections of each join token must wait.
    doubted: BTreeMap<JoinTokenId, Rounds>,
    pub(super) key: TicketKey,
    draws: u64,
}

impl ReadingLimit {
    /// A chat has begun, on an anchor that has so many `peers`.
    pub(super) fn count_chat(&mut self, privacy: Privacy, peers: usize) {
        for (now, clearance) in self.now.iter_mut().zip([Privacy::Open, Privacy::Trusted]) {
            now.0 += f64::from(privacy <= clearance) / peers.max(1) as f64;
        }
    }

    fn now(&self, credentials: Credentials) -> Rounds {
        self.now[usize::from(credentials.clearance > Privacy::Open)]
    }

    pub(super) fn has_come(&self, time: Rounds, credentials: Credentials) -> bool {
        time <= self.now(credentials)
    }

    /// When one of so many `peers` may have another trial, if it delivers nothing in the one that begins now.
    /// Its last wait lasts `until` some time, and any of that which is left is added.
    pub(super) fn next_trial(
        &mut self,
        until: Rounds,
        credentials: Credentials,
        peers: usize,
    ) -> Rounds {
        self.draws += 1;
        let mut hasher = blake3::Hasher::new_derive_key("draftmesh wait for a trial");
        let digest = hasher.update(&self.key.0).update(&self.draws.to_le_bytes()).finalize();
        let &[a, b, c, d, ..] = digest.as_bytes();
        let uniform = f64::from(u32::from_le_bytes([a, b, c, d])) / f64::from(u32::MAX);
        // The limit is twice a peer's share, which in a pool of two is every chat.
        let mean = (1.0 - 2.0 / peers as f64).max(0.0);
        Rounds(self.now(credentials).0.max(until.0) + 2.0 * uniform * mean)
    }

    /// Whether a peer may put off a wait that lasts `until` some time. It may not if it could be one that
    /// has already escaped a wait by reconnecting.
    pub(super) fn may_put_off(&self, until: Rounds, credentials: Credentials) -> bool {
        self.has_come(Rounds(until.0 - MAX_ROUNDS_OWED), credentials) && !self.doubts(credentials)
    }

    fn doubts(&self, credentials: Credentials) -> bool {
        let until = self.doubted.get(&credentials.join_token);
        until.is_some_and(|&until| !self.has_come(until, credentials))
    }

    /// When a newcomer that has just connected may have a trial, if its own record makes it wait `until` some time.
    pub(super) fn first_trial(
        &mut self,
        until: Rounds,
        credentials: Credentials,
        peers: usize,
    ) -> Rounds {
        let must_draw = self.doubts(credentials) && self.has_come(until, credentials);
        if must_draw { self.next_trial(until, credentials, peers) } else { until }
    }

    /// What is left of a wait that lasts `until` some time.
    pub(super) fn wait_left(&self, until: Rounds, credentials: Credentials) -> Wait {
        Wait((until.0 - self.now(credentials).0).max(0.0))
    }

    /// When a wait ends that a peer takes up again now. Time away does not count, since it may have spent
    /// that reading in another session.
    pub(super) fn end_of(&self, wait: Wait, credentials: Credentials) -> Rounds {
        Rounds(self.now(credentials).0 + wait.0)
    }

    /// A peer has left before the end of its wait for a chat that it read.
    pub(super) fn left_early(&mut self, credentials: Credentials) {
        let until = Rounds(self.now(credentials).0 + REMEMBERED_ROUNDS);
        self.doubted.insert(credentials.join_token, until);
    }
}
