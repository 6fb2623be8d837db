//! Finds the next peer to probe, to try or to give a job, and counts peers. Every question is a
//! look-up in an ordered set, so that thousands of idle connections cannot slow the passes.

use std::collections::BTreeSet;
use std::time::Instant;

use protocol::Privacy;

use super::id::PeerId;
use super::peer::{Peer, Stage};
use super::prefixes::{PrefixIndex, Prefixes};

/// The strictest privacy levels that a peer can be cleared to read. No peer may read a private
/// stream.
const CLEARANCES: [Privacy; 2] = [Privacy::Open, Privacy::Trusted];

/// How many peers are doing what.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerCounts {
    /// New, and in or waiting for their first probe.
    pub probing: usize,
    /// Failed, and in or waiting for another probe.
    pub quarantined: usize,
    /// Past their probes, with no job.
    pub idle: usize,
    /// Drafting for a stream.
    pub drafting: usize,
}

/// The pool's peers, sorted by their [`Stage`].
#[derive(Default)]
pub(super) struct PeerIndex {
    /// The peers that await a probe, ordered by the time from which they may be probed.
    pub(super) awaiting_probe: BTreeSet<(Instant, PeerId)>,
    /// The peers in reserve, in the order of their queue.
    pub(super) in_reserve: BTreeSet<(u64, PeerId)>,
    /// For each clearance, the peers that await a trial, in the order of their queue.
    awaiting_trial: [BTreeSet<(u64, PeerId)>; 2],
    /// For each clearance, the idle peers, ordered by rank.
    idle: [BTreeSet<(u32, PeerId)>; 2],
    /// The proven peers, by the texts that their idle slots hold.
    holders: PrefixIndex,
    pub(super) counts: PeerCounts,
    pub(super) on_trial: usize,
    /// How many peers have a trusted join token.
    pub(super) trusted: usize,
    /// The ranks of all proven peers, added up.
    pub(super) total_rank: u64,
}

impl PeerIndex {
    pub(super) fn insert(&mut self, id: PeerId, peer: &Peer) {
        self.update(id, peer, true);
    }

    /// Takes a peer out of the index. Call it before changing the peer's stage, its strikes or the
    /// text that its idle slot holds.
    pub(super) fn remove(&mut self, id: PeerId, peer: &Peer) {
        self.update(id, peer, false);
    }

    fn update(&mut self, id: PeerId, peer: &Peer, is_insert: bool) {
        fn set<T: Ord>(set: &mut BTreeSet<T>, key: T, is_insert: bool) {
            _ = if is_insert { set.insert(key) } else { set.remove(&key) };
        }
        let clearance = usize::from(peer.credentials.clearance > Privacy::Open);
        let change = if is_insert { 1 } else { -1 };
        self.trusted = self.trusted.strict_add_signed(change * clearance as isize);
        match peer.stage {
            Stage::AwaitingProbe(from) => set(&mut self.awaiting_probe, (from, id), is_insert),
            Stage::InReserve(number) => set(&mut self.in_reserve, (number, id), is_insert),
            Stage::AwaitingTrial(number) => {
                set(&mut self.awaiting_trial[clearance], (number, id), is_insert);
            }
            Stage::Idle(rank) => set(&mut self.idle[clearance], (rank, id), is_insert),
            Stage::OnTrial => self.on_trial = self.on_trial.strict_add_signed(change),
            Stage::Probing | Stage::Drafting(_) => {}
        }
        if let Stage::Idle(rank) | Stage::Drafting(rank) = peer.stage {
            let update = if is_insert { PrefixIndex::insert } else { PrefixIndex::remove };
            update(&mut self.holders, &peer.cached.1, rank, id);
            self.total_rank = self.total_rank.strict_add_signed(change as i64 * i64::from(rank));
        }
        let count = match peer.stage {
            Stage::InReserve(_) | Stage::AwaitingTrial(_) | Stage::Idle(_) => &mut self.counts.idle,
            Stage::OnTrial | Stage::Drafting(_) => &mut self.counts.drafting,
            _ if peer.strikes == 0 => &mut self.counts.probing,
            _ => &mut self.counts.quarantined,
        };
        *count = count.strict_add_signed(change);
    }

    /// How many peers are on trial or waiting for one.
    pub(super) fn newcomers(&self) -> usize {
        self.awaiting_trial.iter().map(BTreeSet::len).sum::<usize>() + self.on_trial
    }

    /// The latest to join, of the peers at the back of the queues for a trial and of the reserve.
    pub(super) fn last_untried(&self) -> Option<PeerId> {
        let queues = self.awaiting_trial.iter().chain([&self.in_reserve]);
        queues.filter_map(|queue| queue.last().map(|&(_, id)| id)).max()
    }

    /// The newcomer that has waited longest for a trial, of those that may see such a stream.
    pub(super) fn next_newcomer(&self, privacy: Privacy) -> Option<PeerId> {
        let firsts = cleared_for(privacy).filter_map(|index| self.awaiting_trial[index].first());
        firsts.min().map(|&(_, id)| id)
    }

    /// For each clearance that may see such a stream, its best idle peer and that peer's rank.
    pub(super) fn best_idle(&self, privacy: Privacy) -> impl Iterator<Item = (u32, PeerId)> {
        cleared_for(privacy).filter_map(|index| self.idle[index].last().copied())
    }

    /// The best of the peers whose idle slot holds the start of a text, whatever its clearance.
    pub(super) fn holder(&self, text: &Prefixes) -> Option<PeerId> {
        self.holders.find(text)
    }
}

/// The positions in [`CLEARANCES`] of those that may see such a stream.
fn cleared_for(privacy: Privacy) -> impl Iterator<Item = usize> {
    (0..CLEARANCES.len()).filter(move |&index| privacy <= CLEARANCES[index])
}
