//! Keeps the pool spread over the anchors as their load is.
//!
//! Proven peers move to where there are fewest for each stream. All others are spread by number,
//! since all that is known of them is the work that they make.

use std::collections::BTreeMap;

use protocol::{AnchorId, Privacy};

use super::id::PeerId;
use super::pool::Pool;
use crate::constants::assignment::MIN_YIELD;

/// How far one review moves what is believed of an anchor's load. Streams come and go much faster
/// than peers can move.
const SMOOTHING: f32 = 0.01;
/// Every anchor is treated as if it had this many more streams than it has, for the same reason.
const STEADYING_STREAMS: f32 = 30.0;
/// No peer moves for a smaller difference than this.
const DEAD_BAND: f32 = 0.06;
/// A peer that has yet to be judged is taken to be middling, so that none is sent for twice. At most
/// this many count, so that a flood of them drives no good peer away.
const MIDDLING_POWER: u64 = 100;
const MOST_UNJUDGED: usize = 24;
/// An anchor is crowded with this many times the others' peers, and this many more.
const CROWDED: f32 = 1.25;
const FEW_PEERS: f32 = 30.0;

/// An anchor's peers, and the demand for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AnchorSupply {
    /// Which anchor.
    pub anchor: AnchorId,
    /// The streams that it runs.
    pub streams: u32,
    /// Its connections to peers.
    pub peers: u32,
    /// The tokens that its peers together could add to a hundred passes.
    pub drafting_power: u32,
}

/// See [`AnchorSupply::drafting_power`].
pub(super) fn drafting_power(pool: &Pool) -> u32 {
    let index = pool.index();
    let unjudged = index.counts.probing + index.newcomers();
    (index.total_rank + MIDDLING_POWER * unjudged.min(MOST_UNJUDGED) as u64) as u32
}

/// The best idle peer, and its rank, if another anchor could use it.
fn spare(pool: &Pool) -> Option<(PeerId, u32)> {
    let best = pool.index().best_idle(Privacy::Open).max();
    best.filter(|&(rank, _)| rank >= (100.0 * MIN_YIELD) as u32).map(|(rank, id)| (id, rank))
}

/// The peer that has the longest wait ahead of it, for a probe or else for a trial.
fn least_wanted(pool: &Pool) -> Option<PeerId> {
    let index = pool.index();
    index.awaiting_probe.last().map(|&(_, id)| id).or(index.last_newcomer())
}

/// Decides which peers one anchor should send to which others.
#[derive(Debug, Default)]
pub struct PeerBalancer {
    own: AnchorSupply,
    others: Vec<AnchorSupply>,
    streams: BTreeMap<AnchorId, f32>,
    reviews: usize,
}

impl PeerBalancer {
    /// Takes in this anchor's supply, and that of the others that are at work. Call it about ten
    /// times a second.
    pub fn review(&mut self, own: AnchorSupply, others: Vec<AnchorSupply>) {
        let smoothed = others.iter().chain([&own]).map(|supply| {
            let before = self.streams.get(&supply.anchor).copied().unwrap_or_default();
            (supply.anchor, before + SMOOTHING * (supply.streams as f32 - before))
        });
        self.streams = smoothed.collect();
        (self.own, self.others, self.reviews) = (own, others, self.reviews + 1);
    }

    /// If this anchor is crowded, those that a newcomer should join instead.
    pub fn emptier(&self) -> Vec<AnchorId> {
        let peers = self.others.iter().map(|other| other.peers as f32);
        let mean = peers.sum::<f32>() / self.others.len().max(1) as f32;
        let is_crowded = self.own.peers as f32 > CROWDED * mean + FEW_PEERS;
        let emptier = self.others.iter().filter(|other| is_crowded && other.peers as f32 <= mean);
        emptier.map(|other| other.anchor).collect()
    }

    /// A peer that should move, and where to. Anchors compare themselves with one other at a time:
    /// if all gave to the poorest, it would be swamped before they heard of it.
    pub(super) fn next_move(&mut self, pool: &Pool) -> Option<(PeerId, AnchorId)> {
        let turn = (self.reviews + self.own.anchor.0 as usize).checked_rem(self.others.len())?;
        let other = self.others[turn];
        let per_stream = |supply: AnchorSupply, change: f32| {
            let streams = self.streams[&supply.anchor] + STEADYING_STREAMS;
            (supply.drafting_power as f32 + change) / streams
        };
        // A move never leaves the giver poorer than the taker, so no peer is sent back and forth.
        let proven = spare(pool).filter(|&(_, power)| {
            per_stream(self.own, -(power as f32))
                > (1.0 + DEAD_BAND) * per_stream(other, power as f32)
        });
        let unproven = || least_wanted(pool).filter(|_| self.emptier().contains(&other.anchor));
        let (peer, power) = proven.or_else(|| Some((unproven()?, 0)))?;
        self.own.peers = self.own.peers.saturating_sub(1);
        self.own.drafting_power = self.own.drafting_power.saturating_sub(power);
        self.others[turn].peers += 1;
        self.others[turn].drafting_power += power;
        Some((peer, other.anchor))
    }
}
