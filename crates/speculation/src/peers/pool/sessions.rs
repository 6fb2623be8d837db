//! Lets a peer that has lost its connection go on with the record that it had.
//!
//! A peer names itself with a [`Session`], which is a secret of its own choosing. The record stays on the anchor
//! and has at most one connection at a time. So a copy of the secret makes no second proven peer, and
//! reconnecting clears no evidence against the first. One peer may have many secrets, so no record waits out
//! its turn while it is away.

use std::collections::{BTreeMap, VecDeque};

use protocol::JoinTokenId;
use protocol::drafting::{Ready, Session};

use super::{MAX_DEPARTED, Pool};
use crate::peers::credentials::Credentials;
use crate::peers::id::PeerId;
use crate::peers::peer::Peer;
use crate::peers::reading_limit::Wait;

type Key = (JoinTokenId, Session);

#[derive(Default)]
pub(super) struct Sessions {
    connected: BTreeMap<Key, PeerId>,
    /// The records of peers that have left, each with the connection that it last had, and what was
    /// left of its wait for a trial.
    absent: BTreeMap<Key, (PeerId, Peer, Wait)>,
    /// The latest departures, oldest first.
    departures: VecDeque<(Key, PeerId)>,
}

fn key(credentials: Credentials) -> Option<Key> {
    Some((credentials.join_token, credentials.session?))
}

impl Sessions {
    pub(super) fn connect(&mut self, id: PeerId, credentials: Credentials) {
        if let Some(key) = key(credentials) {
            self.absent.remove(&key);
            self.connected.insert(key, id);
        }
    }

    pub(super) fn disconnect(&mut self, credentials: Credentials) {
        key(credentials).and_then(|key| self.connected.remove(&key));
    }
}

impl Pool {
    /// The connection that a session has now.
    pub(in crate::peers) fn connection_of(&self, credentials: Credentials) -> Option<PeerId> {
        self.sessions.connected.get(&key(credentials)?).copied()
    }

    /// Keeps the record of a peer that has disconnected, if it had passed a probe.
    pub(super) fn remember(&mut self, id: PeerId, mut peer: Peer) {
        let has_drafter = !peer.models.usable().is_empty();
        let Some(key) = key(peer.credentials).filter(|_| has_drafter) else { return };
        // Dropping a job must not be a quick way to the next chat. So such a peer returns through a trial, as
        // a stranger would, unless all the peers have fallen silent together.
        peer.has_read_for_nothing |= !peer.busy.is_empty() && !self.pause.excuses_lateness();
        (peer.busy, peer.cached) = Default::default();
        peer.is_owed_a_trial = false;
        let wait = self.reading_limit.wait_left(peer.next_trial, peer.credentials);
        let Sessions { absent, departures, .. } = &mut self.sessions;
        absent.insert(key, (id, peer, wait));
        departures.push_back((key, id));
        if departures.len() > MAX_DEPARTED
            && let Some((oldest, id)) = departures.pop_front()
            && absent.get(&oldest).is_some_and(|&(last, ..)| last == id)
        {
            absent.remove(&oldest);
        }
    }

    /// Gives a new connection the record of its session. Returns false if there is none, or if the peer
    /// has since taken back anything that it had `ready`.
    pub(in crate::peers) fn resume(
        &mut self,
        id: PeerId,
        credentials: Credentials,
        ready: &Ready,
    ) -> bool {
        let record = key(credentials).and_then(|key| self.sessions.absent.remove(&key));
        let Some((_, mut peer, wait)) = record.filter(|(_, it, _)| !it.takes_back(ready)) else {
            return false;
        };
        peer.models.name(ready.drafters.clone());
        (peer.credentials, peer.max_jobs) = (credentials, ready.jobs);
        peer.next_trial = self.reading_limit.end_of(wait, credentials);
        self.join(id, peer);
        self.make_available(id);
        true
    }
}

#[cfg(test)]
mod tests;
