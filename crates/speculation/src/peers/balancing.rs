//! Sends good peers to the anchors that have less than their share of drafting power.
//!
//! An anchor's *drafting power* is the number of tokens that its peers could add to a pass. The
//! ledger says what share each anchor should have. Only proven peers count, and only they
//! move, so a crowd of new peers can neither draw good peers to an anchor nor drive them away from
//! it. A peer that moves carries a ticket, so that its new anchor can use it at once, with no probe
//! or trial.

use std::collections::BTreeSet;

use protocol::drafting::{Ticket, TicketKey};
use protocol::{AnchorId, PeerShare};

use super::id::PeerId;
use super::peer::{Peer, Stage};
use super::pool::Pool;
use super::referral::{self, Standing};
use crate::peers::constants::assignment::MIN_YIELD;
use crate::peers::constants::balancing::{DEAD_BAND, PACE};

/// A peer's rank is its drafting power in hundredths.
const RANKS_A_TOKEN: f32 = 100.0;

/// The tokens that a pool's proven peers could add to a pass.
///
/// A pool whose only peers are promising newcomers reports a small power and not zero, since they
/// can prove themselves only if a stream is placed here. Any proven peer on another anchor
/// outweighs that.
pub(super) fn drafting_power(pool: &Pool) -> f32 {
    let proven = pool.index().total_rank as f32 / RANKS_A_TOKEN;
    let is_promising = |(id, _)| pool.rank(id) as f32 / RANKS_A_TOKEN >= MIN_YIELD;
    if proven < MIN_YIELD && pool.peers().any(is_promising) { MIN_YIELD } else { proven }
}

/// A peer's drafting power, if it is proven, under no suspicion, and good enough to be of use.
pub(super) fn power_to_give(peer: &Peer) -> Option<f32> {
    let (Stage::Idle(rank) | Stage::Drafting(rank)) = peer.stage else { return None };
    let power = rank as f32 / RANKS_A_TOKEN;
    (power >= MIN_YIELD && peer.conduct.soundness() > 0.5).then_some(power)
}

#[derive(Default)]
pub(super) struct Balancer {
    rounds: usize,
    /// Signs the tickets of the peers that are sent here.
    pub(super) ticket_key: Option<TicketKey>,
    /// The signatures of the tickets that have been used under that key.
    used: BTreeSet<[u8; 16]>,
}

impl Balancer {
    /// What this anchor, which has `power`, may give away in this round. Each round considers a
    /// different one of the other anchors. If all gave to the anchor with least power at once, it
    /// would get far too many peers before they heard of it.
    pub(super) fn next_gift(
        &mut self,
        own: AnchorId,
        power: f32,
        shares: &[PeerShare],
    ) -> Option<Gift> {
        let at = shares.iter().position(|share| share.anchor == own)?;
        self.rounds += 1;
        let ahead = 1 + self.rounds.checked_rem(shares.len() - 1)?;
        let taker = Some(shares[(at + ahead) % shares.len()]).filter(|it| it.weight > 0.0)?;
        let own_share = shares[at].weight / (shares[at].weight + taker.weight);
        let owed = power - own_share * (power + taker.supply.drafting_power);
        let (to, ticket_key) = (taker.anchor, taker.supply.ticket_key?);
        (owed > DEAD_BAND * power).then_some(Gift { to, ticket_key, owed, given: 0.0 })
    }

    /// A new key makes all earlier tickets void.
    pub(super) fn set_ticket_key(&mut self, key: TicketKey) {
        if self.ticket_key.replace(key) != Some(key) {
            self.used.clear();
        }
    }

    /// Checks a ticket, and returns what it says of its peer. `None` unless another anchor wrote it
    /// for this one and it has not been used.
    pub(super) fn redeem(&mut self, ticket: &Ticket) -> Option<Standing> {
        let (_, standing): (u64, Standing) = referral::unseal(ticket, self.ticket_key?)?;
        self.used.insert(ticket.signature).then_some(standing)
    }
}

/// What one anchor gives to another in one round.
pub(super) struct Gift {
    pub(super) to: AnchorId,
    ticket_key: TicketKey,
    /// The drafting power that would have to move for both anchors to have their shares.
    owed: f32,
    given: f32,
}

impl Gift {
    /// Adds a peer to the gift and returns its ticket, unless the receiving anchor would then have
    /// more than its share. That way no peer is sent back and forth.
    pub(super) fn add(&mut self, id: PeerId, peer: &Peer) -> Option<Ticket> {
        let with_it = self.given + power_to_give(peer)?;
        if self.given >= PACE * self.owed || with_it > self.owed {
            return None;
        }
        self.given = with_it;
        // Include the peer's id, so that two peers with the same standing get different tickets.
        Some(referral::seal(&(id.0, Standing::of(peer)), self.ticket_key))
    }
}

#[cfg(test)]
mod tests;
