//! Which anchors are alive, how loaded each is, and where a stream should go.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::{Address, AnchorId};
use serde::{Deserialize, Serialize};

use crate::command::{Join, Tenure};

/// An anchor is evicted after this much of the ledger's time without a beat.
pub(crate) const LEASE: Duration = Duration::from_millis(400);
/// What is left of the old leader's lease after an election. The ledger's clock stood still while
/// the others waited for it, so it has already been silent for longer than that clock shows.
pub(crate) const DEPOSED_LEASE: Duration = Duration::from_millis(150);

/// An anchor, as the ledger knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Which anchor.
    pub id: AnchorId,
    /// Where peers reach it.
    pub peer_address: Address,
    /// It has joined, and has neither left nor been evicted since.
    pub alive: bool,
    /// How many running streams it owns.
    pub streams: u32,
    /// What it last said that its peers are worth.
    pub drafting_power: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Seat {
    member: Member,
    tenure: Tenure,
    lease_ends: Duration,
    cache_tokens: u64,
    reserved: u64,
}

impl Seat {
    fn can_take(&self, tokens: u64) -> bool {
        self.member.alive && self.reserved + tokens <= self.cache_tokens
    }
}

/// Every anchor that has ever joined.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seats(BTreeMap<AnchorId, Seat>);

impl Seats {
    pub(crate) fn members(&self) -> impl Iterator<Item = &Member> {
        self.0.values().map(|seat| &seat.member)
    }

    /// The tenure of an anchor that is alive.
    pub(crate) fn tenure(&self, anchor: AnchorId) -> Option<Tenure> {
        self.0.get(&anchor).filter(|seat| seat.member.alive).map(|seat| seat.tenure)
    }

    /// What the living can cache between them.
    pub(crate) fn live_cache_tokens(&self) -> u64 {
        let living = self.0.values().filter(|seat| seat.member.alive);
        living.fold(0, |sum, seat| sum.saturating_add(seat.cache_tokens))
    }

    /// Begins a tenure. The anchor keeps any streams that it still owned.
    pub(crate) fn join(&mut self, join: Join, now: Duration) -> Tenure {
        let Join { anchor: id, peer_address, cache_tokens } = join;
        let (earlier, streams, reserved) = match self.0.get(&id) {
            Some(seat) => (seat.tenure, seat.member.streams, seat.reserved),
            None => Default::default(),
        };
        let tenure = Tenure(earlier.0 + 1);
        let member = Member { id, peer_address, alive: true, streams, drafting_power: 0 };
        self.0.insert(id, Seat { member, tenure, lease_ends: now + LEASE, cache_tokens, reserved });
        tenure
    }

    pub(crate) fn renew(&mut self, anchor: AnchorId, drafting_power: u32, now: Duration) {
        let seat = self.seat(anchor);
        seat.lease_ends = now + LEASE;
        seat.member.drafting_power = drafting_power;
    }

    pub(crate) fn depose(&mut self, leader: AnchorId, now: Duration) {
        if let Some(seat) = self.0.get_mut(&leader) {
            seat.lease_ends = seat.lease_ends.min(now + DEPOSED_LEASE);
        }
    }

    pub(crate) fn vacate(&mut self, anchor: AnchorId) {
        self.seat(anchor).member.alive = false;
    }

    /// The living whose leases have run out.
    pub(crate) fn silent(&self, now: Duration) -> Vec<AnchorId> {
        let silent = self.0.values().filter(|seat| seat.member.alive && seat.lease_ends <= now);
        silent.map(|seat| seat.member.id).collect()
    }

    /// Of the anchors with room for `tokens`, the one with the fewest streams; but `preferred`,
    /// unless it has clearly more. Every stream on an anchor lengthens every pass there, so a warm
    /// cache is worth only a little imbalance.
    pub(crate) fn choose(&self, tokens: u64, preferred: Option<AnchorId>) -> Option<AnchorId> {
        let able = || self.0.values().filter(|seat| seat.can_take(tokens));
        let idlest = &able().min_by_key(|seat| (seat.member.streams, seat.reserved))?.member;
        let tolerated = idlest.streams + 2 + idlest.streams / 16;
        let warm = able().map(|seat| &seat.member).find(|member| Some(member.id) == preferred);
        Some(warm.filter(|member| member.streams <= tolerated).unwrap_or(idlest).id)
    }

    /// Of the anchors with room for `tokens`, the one that has least to read again.
    /// Clients wait for that reading, so it is shared evenly even if one anchor is nearly idle.
    pub(crate) fn choose_heir(
        &self,
        tokens: u64,
        to_read: &BTreeMap<AnchorId, usize>,
    ) -> Option<AnchorId> {
        let able = self.0.values().filter(|seat| seat.can_take(tokens)).map(|seat| &seat.member);
        Some(able.min_by_key(|member| (to_read.get(&member.id), member.streams))?.id)
    }

    pub(crate) fn load(&mut self, anchor: AnchorId, tokens: u64) {
        let seat = self.seat(anchor);
        seat.member.streams += 1;
        seat.reserved += tokens;
    }

    pub(crate) fn unload(&mut self, anchor: AnchorId, tokens: u64) {
        let seat = self.seat(anchor);
        seat.member.streams -= 1;
        seat.reserved -= tokens;
    }

    fn seat(&mut self, anchor: AnchorId) -> &mut Seat {
        self.0.get_mut(&anchor).expect("an anchor that has joined keeps its seat")
    }
}
