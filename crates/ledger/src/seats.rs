//! Which anchors are alive, how loaded each is, and where a stream should go.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::operating::Objection;
use protocol::{Address, AnchorId, StreamId};
use serde::{Deserialize, Serialize};

use crate::command::{Join, Reseat, Tenure};

/// An anchor is evicted after this much of the ledger's time without a beat.
pub(crate) const LEASE: Duration = Duration::from_millis(400);
/// What is left of the old leader's lease after an election. The ledger's clock stood still while
/// the others waited for it, so it has already been silent for longer than that clock shows.
pub(crate) const DEPOSED_LEASE: Duration = Duration::from_millis(150);
/// The lease of an anchor that has stopped with its streams. It runs only once there is a quorum
/// again, and the anchors that make one do not all join at the same instant.
const RETURNING_LEASE: Duration = Duration::from_secs(2);
/// Anchors that restart within this much of the ledger's time were down together.
const TOGETHER: Duration = Duration::from_secs(1);

/// An anchor, as the ledger knows it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Which anchor.
    pub id: AnchorId,
    /// Where peers reach it.
    pub peer_address: Address,
    /// It has joined, and has neither left nor been evicted since.
    pub alive: bool,
    /// The operator wants it to have no streams and no peers.
    pub draining: bool,
    /// It has been asked to stop, and is handing its streams over.
    pub leaving: bool,
    /// How many running streams it owns.
    pub streams: u32,
    /// What it last said that its peers are worth.
    pub drafting_power: u32,
    /// How many it said that it has, whatever they are worth.
    pub peers: u32,
}

impl Member {
    /// Whether it should be given streams and peers.
    pub fn is_at_work(&self) -> bool {
        self.alive && !self.is_giving_up_streams()
    }

    pub(crate) fn is_giving_up_streams(&self) -> bool {
        self.draining || self.leaving
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Seat {
    member: Member,
    tenure: Tenure,
    lease_ends: Duration,
    /// When it joined, if it then still had its seat from an earlier run.
    restarted: Option<Duration>,
    cache_tokens: u64,
    reserved: u64,
    streams: BTreeSet<StreamId>,
    /// Counts the changes to its streams and their epochs, so that it need look only after one.
    revision: u64,
}

impl Seat {
    fn can_take(&self, tokens: u64) -> bool {
        self.member.is_at_work() && self.reserved + tokens <= self.cache_tokens
    }
}

/// Every anchor that has joined and has not been removed.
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

    pub(crate) fn is_draining(&self, anchor: AnchorId) -> bool {
        self.0.get(&anchor).is_some_and(|seat| seat.member.draining)
    }

    /// Whether an anchor has streams, and another is there to take them.
    pub(crate) fn awaits_heirs(&self, anchor: AnchorId) -> bool {
        self.streams(anchor).next().is_some() && !self.is_alone(anchor) && !self.is_closing_down()
    }

    /// With no standby left the quorum is about to go. Handing over would then gain no time, and
    /// would leave one anchor with everything.
    pub(crate) fn is_closing_down(&self) -> bool {
        self.members().filter(|member| member.alive && !member.leaving).count() < 2
    }

    fn is_alone(&self, anchor: AnchorId) -> bool {
        !self.members().any(|other| other.id != anchor && other.is_at_work())
    }

    /// Whether it has restarted with a cache that is too small for the streams that it kept.
    pub(crate) fn is_overfull(&self, anchor: AnchorId) -> bool {
        self.0.get(&anchor).is_some_and(|seat| seat.reserved > seat.cache_tokens)
    }

    pub(crate) fn can_take(&self, anchor: AnchorId, tokens: u64) -> bool {
        self.0.get(&anchor).is_some_and(|seat| seat.can_take(tokens))
    }

    pub(crate) fn revision(&self, anchor: AnchorId) -> u64 {
        self.0.get(&anchor).map_or(0, |seat| seat.revision)
    }

    /// The running streams that an anchor owns.
    pub(crate) fn streams(&self, anchor: AnchorId) -> impl Iterator<Item = StreamId> {
        self.0.get(&anchor).into_iter().flat_map(|seat| seat.streams.iter().copied())
    }

    /// The most tokens that all running streams may reserve: what would be left if the largest
    /// anchors failed, as many as the cluster is meant to survive. The dead count among those.
    pub(crate) fn capacity(&self) -> u64 {
        let seats = || self.0.values().filter(|seat| !seat.member.draining);
        let mut caches: Vec<u64> = seats().map(|seat| seat.cache_tokens).collect();
        caches.sort_unstable();
        caches.truncate(caches.len() - failures_to_survive(caches.len()));
        let living = seats().filter(|seat| seat.member.is_at_work()).map(|seat| seat.cache_tokens);
        caches.into_iter().fold(0, u64::saturating_add).min(living.fold(0, u64::saturating_add))
    }

    /// Begins a tenure. The anchor keeps any streams that it still owned, and stays drained.
    pub(crate) fn join(&mut self, join: Join, now: Duration) -> Tenure {
        let Join { anchor: id, peer_address, cache_tokens } = join;
        let seat = self.0.entry(id).or_default();
        seat.restarted = seat.member.alive.then_some(now);
        let Member { draining, streams, .. } = seat.member;
        seat.member =
            Member { id, peer_address, alive: true, draining, streams, ..Member::default() };
        seat.tenure.0 += 1;
        (seat.lease_ends, seat.cache_tokens) = (now + LEASE, cache_tokens);
        seat.tenure
    }

    /// Whether this anchor and some other have just come back before either was missed.
    pub(crate) fn restarted_with_another(&self, anchor: AnchorId, now: Duration) -> bool {
        let just_restarted = |seat: &Seat| seat.restarted.is_some_and(|at| now - at < TOGETHER);
        self.0.get(&anchor).is_some_and(just_restarted)
            && self.0.values().filter(|seat| just_restarted(seat)).count() > 1
    }

    pub(crate) fn reseat(&mut self, anchor: AnchorId, reseat: Reseat) -> Result<(), Objection> {
        let alone = self.is_alone(anchor);
        match (self.0.get_mut(&anchor), reseat) {
            (None, Reseat::Forget) => {}
            (None, _) => return Err(Objection::Unknown(anchor)),
            (Some(_), Reseat::Drain) if alone => return Err(Objection::LastAtWork),
            (Some(seat), Reseat::Drain) => seat.member.draining = true,
            (Some(seat), Reseat::Resume) => seat.member.draining = false,
            (Some(seat), Reseat::Forget) if seat.streams.is_empty() => drop(self.0.remove(&anchor)),
            // It was resumed while it was being removed, and its streams have yet to find heirs.
            (Some(_), Reseat::Forget) => return Err(Objection::Unavailable),
        }
        Ok(())
    }

    /// Has an anchor look at its streams again.
    pub(crate) fn revise(&mut self, anchor: AnchorId) {
        self.seat(anchor).revision += 1;
    }

    /// Extends an anchor's lease, and lets it say what has changed.
    pub(crate) fn renew(&mut self, anchor: AnchorId, now: Duration) -> &mut Member {
        let seat = self.seat(anchor);
        seat.lease_ends = now + LEASE;
        &mut seat.member
    }

    pub(crate) fn await_return(&mut self, anchor: AnchorId, now: Duration) {
        self.seat(anchor).lease_ends = now + RETURNING_LEASE;
    }

    pub(crate) fn depose(&mut self, leader: AnchorId, now: Duration) {
        if let Some(seat) = self.0.get_mut(&leader).filter(|seat| !seat.member.leaving) {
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

    /// Of the anchors with room for `tokens`, the one with the least `burden`.
    pub(crate) fn choose_heir(
        &self,
        tokens: u64,
        burden: impl Fn(AnchorId) -> usize,
    ) -> Option<AnchorId> {
        let able = self.0.values().filter(|seat| seat.can_take(tokens)).map(|seat| &seat.member);
        Some(able.min_by_key(|member| (burden(member.id), member.streams))?.id)
    }

    pub(crate) fn load(&mut self, anchor: AnchorId, stream: StreamId, tokens: u64) {
        let seat = self.seat(anchor);
        seat.streams.insert(stream);
        seat.revision += 1;
        seat.member.streams += 1;
        seat.reserved += tokens;
    }

    pub(crate) fn unload(&mut self, anchor: AnchorId, stream: StreamId, tokens: u64) {
        let seat = self.seat(anchor);
        seat.streams.remove(&stream);
        seat.revision += 1;
        seat.member.streams -= 1;
        seat.reserved -= tokens;
    }

    fn seat(&mut self, anchor: AnchorId) -> &mut Seat {
        self.0.get_mut(&anchor).expect("an anchor keeps its seat while it lives or owns a stream")
    }
}

/// As many as the voters can lose, and in a large cluster a tenth of it.
fn failures_to_survive(anchors: usize) -> usize {
    match anchors {
        0 | 1 => 0,
        2..=4 => 1,
        _ => (anchors / 10).max(2),
    }
}
