//! Whether a new stream is admitted, and which anchor runs it.
//!
//! It needs room in a KV cache, and a place in a prefill queue. Both are shared between accounts,
//! in tokens. Neither test of fairness looks at the request's own length, so long prompts are
//! refused no more often than short ones.

use std::time::Duration;

use protocol::serving::Refusal;
use protocol::{AccountId, AnchorId, LoadReport};

use super::Plan;
use super::loads::{AnchorLoad, discount};
use super::prefix_index::ARRIVAL_WINDOW;
use crate::StreamRequest;

/// A full service finishes dozens of streams in this time.
const FULL: Refusal = Refusal::Full { retry_after: Duration::from_secs(1) };
/// An account may hold this many times the room that is still free: the dynamic threshold by which
/// a switch shares its buffer. Alone it can fill eight ninths, and no quota needs setting.
const SHARE_OF_FREE_ROOM: u64 = 8;
/// The same for an account that holds under a third of all the room. It is starving no one, and is
/// refused only when the room is all but gone.
const MODEST_SHARE_OF_FREE_ROOM: u64 = 64;
/// A question and an answer of a line or two each.
const SHORT_REQUEST_TOKENS: u64 = 64;
/// Stands in for the request's own prefill, in seconds, when its wait is estimated.
const NOMINAL_PREFILL_S: f64 = 1.0;

impl Plan<'_> {
    /// The owner for a new stream, and how much of the prompt it must prefill.
    pub(super) fn consider(&self, request: &StreamRequest) -> Result<(AnchorId, u64), Refusal> {
        self.check_quota(request)?;
        let reservation = request.reservation(self.loads.block_tokens);
        self.check_size(reservation)?;
        if !self.is_within_address_share(request.account) {
            return Err(FULL);
        }
        let prompt = self.prefixes.digests(request);
        let spoken_for = self.loads.reserved() + self.loads.fragmentation(reservation);
        let free = self.loads.capacity.saturating_sub(spoken_for);
        let needed_free = self.room_to_leave(request.account);
        let stream = self.loads.new_holding(request, self.state);
        let hosts = (stream.private_streams > 0).then(|| self.private_hosts());
        let offers = self.loads.available().filter_map(|(id, anchor)| {
            let room = reservation - discount(self.prefixes.held_tokens(id, &prompt));
            let fits = anchor.has_room(room) && free >= room + needed_free;
            let prefill = request.prompt_tokens() - self.prefixes.cached_tokens(id, &prompt);
            let all_prefill = anchor.recent_prefill() + prefill as f64;
            let cost = self.tpot(anchor, anchor.holding.with(stream), all_prefill);
            let is_avoided = hosts.as_ref().is_some_and(|hosts| !hosts.contains(&id));
            (fits && self.starts_in_time(anchor, request.account))
                .then_some((is_avoided, cost, id, prefill))
        });
        let best = offers.min_by(|one, other| one.0.cmp(&other.0).then(one.1.total_cmp(&other.1)));
        best.map(|(_, _, owner, prefill)| (owner, prefill)).ok_or(FULL)
    }

    /// Whether a short request would be admitted for an account that has nothing running.
    pub(super) fn has_room_for_a_newcomer(&self) -> bool {
        let room = SHORT_REQUEST_TOKENS.next_multiple_of(self.loads.block_tokens.max(1));
        let can_start = |(_, anchor): (_, &AnchorLoad)| {
            anchor.has_room(room) && self.starts_in_time(anchor, AccountId::default())
        };
        self.loads.reserved() + self.loads.fragmentation(room) + room <= self.loads.capacity
            && self.loads.available().any(can_start)
    }

    /// An anchor that has more of the prompt cached than its owner, who can fetch it from there.
    pub(super) fn better_cache(
        &self,
        request: &StreamRequest,
        owner: AnchorId,
    ) -> Option<AnchorId> {
        let prompt = self.prefixes.digests(request);
        let cached = |anchor| self.prefixes.cached_tokens(anchor, &prompt);
        let best = self.loads.anchors.keys().copied().max_by_key(|&anchor| cached(anchor));
        best.filter(|&best| cached(best) > cached(owner))
    }

    /// A gateway can count only requests, and a stream may run on with none: in the background, or
    /// while it waits to be resumed.
    fn check_quota(&self, request: &StreamRequest) -> Result<(), Refusal> {
        let running = self.loads.accounts.get(&request.account).map_or(0, |it| it.streams);
        let reached = request.at_once.filter(|most| running >= most.get());
        reached.map_or(Ok(()), |at_once| Err(Refusal::OverQuota { at_once }))
    }

    /// Asking again would never help a request that no anchor could hold even alone.
    fn check_size(&self, reservation: u64) -> Result<(), Refusal> {
        let largest = self.loads.anchors.values().map(|anchor| anchor.cache_tokens).max();
        match largest.filter(|&largest| largest < reservation) {
            None => Ok(()),
            Some(largest) => Err(Refusal::Invalid {
                field: "max_tokens".into(),
                message: format!(
                    "The prompt and max_tokens come to {reservation} tokens, and no server here \
                     can hold more than {largest}. Shorten the prompt, or set a lower max_tokens."
                ),
            }),
        }
    }

    /// How much room must stay free for others, if `account` is to take any more.
    ///
    /// An address leaves as much as it holds. Anyone can use many addresses, so all patrons together
    /// also leave what one key would.
    fn room_to_leave(&self, account: AccountId) -> u64 {
        let own = self.loads.accounts.get(&account).map_or(0, |holding| holding.reserved);
        let patrons = self.loads.accounts.iter().filter(|(account, _)| account.is_patrons());
        let held =
            if account.is_patrons() { patrons.map(|(_, it)| it.reserved).sum() } else { own };
        let modest = held < self.loads.capacity / 3;
        let share = if modest { MODEST_SHARE_OF_FREE_ROOM } else { SHARE_OF_FREE_ROOM };
        held.div_ceil(share).max(if account.is_address() { own } else { 0 })
    }

    /// Context and prefill lengthen everyone's passes, so one address is held to a share of each.
    fn is_within_address_share(&self, account: AccountId) -> bool {
        let demands = || self.loads.anchors.values().flat_map(|anchor| &anchor.demands);
        let mut active = self.loads.accounts.keys().chain(demands().map(|(account, _)| account));
        if !account.is_address() || active.all(|&other| other == account) {
            return true;
        }
        let holding = self.loads.accounts.get(&account).copied().unwrap_or_default();
        let own = demands().filter(|&(&it, _)| it == account);
        let prefill: u64 = own.map(|(_, demand)| demand.arrived.max(demand.waiting)).sum();
        let rate = self.loads.available().count() as f64 * self.loads.speeds.prefill_per_s;
        let share = self.policy.address_share;
        // Its context grows after admission, up to what it has reserved.
        holding.context.max(holding.reserved / 3) as f64 <= share * self.loads.capacity as f64
            && prefill as f64 <= share * rate * ARRIVAL_WINDOW.as_secs_f64()
    }

    /// An anchor shares its prefill time equally between accounts. So a request waits for its own
    /// account's backlog, and for no more than as much of each other's. Among other accounts' running
    /// streams, its own backlog is also held to a share of the anchor's time.
    fn starts_in_time(&self, anchor: &AnchorLoad, account: AccountId) -> bool {
        // One that has just started is taken to be like the others.
        let measured = |it: &AnchorLoad| it.report.prefill_tokens_per_s > 0.0;
        let rate = match measured(anchor) {
            true => f64::from(anchor.report.prefill_tokens_per_s),
            false if self.loads.anchors.values().any(measured) => self.loads.speeds.prefill_per_s,
            false => return true,
        };
        let waiting: u64 = anchor.demands.values().map(|demand| demand.waiting).sum();
        if waiting == 0 {
            return true;
        }
        // The ledger knows whose prompts are waiting, and only the anchor how far it has got.
        let left = anchor.backlog() as f64 / waiting as f64;
        let own = anchor.demands.get(&account).map_or(0.0, |it| it.waiting as f64 * left);
        let others = anchor.demands.iter().filter(|&(&other, _)| other != account);
        let ahead = others.map(|(_, other)| {
            let backlog = other.waiting as f64 * left;
            // Taking it to go on arriving as it has been.
            let with_arrivals = backlog.max(other.arrived as f64);
            backlog.min(own + NOMINAL_PREFILL_S * rate).max(with_arrivals.min(own))
        });
        let slowed = anchor.decoding.iter().filter(|&&other| other != account).count();
        let slowed = slowed as f64 / anchor.decoding.len().max(1) as f64;
        let share = 1.0 - slowed * f64::from(1.0 - LoadReport::PREFILL_SHARE);
        (own + ahead.sum::<f64>()).max(own / share)
            <= rate * self.policy.longest_queue.as_secs_f64()
    }
}
