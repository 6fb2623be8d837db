//! Whether a new stream is admitted, and which anchor runs it.
//!
//! A new stream needs room in a KV cache, a place in a prefill queue, and
//! [time in every pass](super::least_speed). All three are shared fairly between accounts. Fairness
//! depends on how much the account already uses and not on the new request's length, so long prompts
//! are refused no more often than short ones.

use std::time::Duration;

use protocol::serving::{Limit, Refusal};
use protocol::{AccountId, AnchorId, LoadReport};

use super::Plan;
use super::arrivals::ARRIVAL_WINDOW;
use super::least_speed::PROMISED_STREAMS;
use super::loads::{AnchorLoad, Holding, discount};
use super::sharers::Digest;
use super::sites::are_apart;
use super::tpot_estimate::{Offer, best_offer};
use crate::StreamRequest;
use crate::decision::Destination;

/// An account may hold this many times as much KV cache as is still free. Some room is then always
/// left for others, and no quota needs setting. Network switches share their buffers by the same
/// rule, which they call a dynamic threshold.
const SHARE_OF_FREE_ROOM: u64 = 64;
/// The same, for what an account holds beyond a third of the whole capacity. Such an account may be
/// crowding others out. With this figure, one account alone can fill eight ninths.
const EXCESS_SHARE_OF_FREE_ROOM: u64 = 5;
/// What an ordinary request reserves: a prompt and a reply of a few hundred tokens each.
const ORDINARY_TOKENS: u64 = 720;
/// An ordinary reply uses about a third of the default `max_tokens`.
const USUALLY_UNUSED_TOKENS: u64 = model::DEFAULT_MAX_TOKENS as u64 * 2 / 3;
/// The size of the request with which the health check asks whether there is room: a question and
/// an answer of a line or two each.
const SHORT_REQUEST_TOKENS: u64 = 64;
/// When a request's wait is estimated, its own prefill is assumed to take this many seconds, so
/// that its real length does not affect whether it is admitted.
const NOMINAL_PREFILL_S: f64 = 1.0;

/// The refusal when there is no room. A full service finishes dozens of streams in a second, so a
/// retry after that has a fair chance.
fn full(limit: Limit) -> Refusal {
    Refusal::Full { limit, retry_after: Duration::from_secs(1) }
}

fn too_many_choices(message: String) -> Refusal {
    Refusal::Invalid { field: "n".into(), message }
}

impl Plan<'_> {
    /// Chooses a destination for every choice of a request, or refuses them all. `room_to_come` is KV cache
    /// that is taken to be free although it is not. This leaves the loads as it found them.
    pub(super) fn consider(
        &mut self,
        request: &StreamRequest,
        room_to_come: u64,
    ) -> Result<Vec<Destination>, Refusal> {
        self.check_quota(request)?;
        self.check_size(request.reservation(self.loads.block_tokens))?;
        self.private_chats.check(request.turn(), request.account)?;
        self.tombstones.check_admission(request)?;
        if !self.state.admits_streams() {
            return Err(full(Limit::ModelChange));
        }
        // Each choice is placed as if those before it were running.
        let unchanged = (request.choices > 1).then(|| self.loads.clone());
        let (prompt, mut chosen) = (self.prefixes.digests(request), Vec::new());
        let outcome = (1..=request.choices).try_for_each(|count| {
            let to = self.choose(request, &prompt, &chosen, room_to_come)?;
            if count < request.choices {
                let (owner, holding) =
                    (to.placement.owner, self.loads.new_holding(request, self.state));
                let shared =
                    self.loads.anchors[&owner].shared + self.tokens_at(owner, &prompt, &chosen).1;
                self.loads.always_shared += self.always_shared(&prompt, &chosen);
                self.loads.admit(request, holding, &to, shared);
            }
            chosen.push(to);
            Ok(())
        });
        if let Some(loads) = unchanged {
            self.loads = loads;
        }
        match outcome {
            Err(Refusal::Full { limit: Limit::KvCache | Limit::KvShare, .. }) if self.can_never_fit(request) => {
                Err(too_many_choices("These choices together need more KV cache than one key may have. Ask for fewer, or set a lower max_tokens.".into()))
            }
            outcome => outcome.and(self.check_room_for_the_peak(request)).map(|()| chosen),
        }
    }

    /// A key with a few very long streams could fill the cache while the cluster ran far fewer than it is
    /// built for. So a key must leave room for as many ordinary streams as would make its own up to the
    /// usual peak, which is two thirds of the promised streams.
    fn check_room_for_the_peak(&self, request: &StreamRequest) -> Result<(), Refusal> {
        let (loads, choices) = (&self.loads, u64::from(request.choices));
        let promised = (loads.anchors.len() * PROMISED_STREAMS) as u64;
        // An address has a smaller share anyway, and a small cache could not hold the peak in any case.
        let applies = !request.account.is_address() && loads.capacity >= promised * ORDINARY_TOKENS;
        let Some(own) = loads.accounts.get(&request.account).filter(|_| applies) else {
            return Ok(());
        };
        let each = request.reservation(loads.block_tokens);
        let held = own.reserved.min(loads.reserved()) + choices * each + loads.fragmentation(each);
        let others = (promised * 2 / 3).saturating_sub(own.streams + choices);
        match others == 0 || held + others * ORDINARY_TOKENS <= loads.capacity {
            true => Ok(()),
            false => Err(full(Limit::KvShare)),
        }
    }

    /// Whether choices that have found no room would find none in an idle cluster either. That is not known
    /// while an anchor is away.
    fn can_never_fit(&self, request: &StreamRequest) -> bool {
        let (loads, others) = (&self.loads, u64::from(request.choices) - 1);
        let each = request.reservation(loads.block_tokens);
        let sharers = u64::from(request.choices).saturating_sub(loads.survivors() as u64);
        let least = (1 + others) * each
            - sharers * discount(request.generation.reusable_prompt().len() as u64)
            + loads.fragmentation_alone(each)
            + self.room_to_leave_beside(others * each);
        let is_idle = loads.reserved() == 0 && loads.queued.is_empty();
        others > 0
            && loads.available().count() == loads.anchors.len()
            && (is_idle || least > loads.capacity)
    }

    /// How much of a prompt `anchor` has cached, and how much of that its running streams use. It has the
    /// whole prompt if it is to run one of the `earlier` choices.
    fn tokens_at(
        &self,
        anchor: AnchorId,
        prompt: &[Digest],
        earlier: &[Destination],
    ) -> (u64, u64) {
        if is_among(anchor, earlier) {
            return (self.prefixes.tokens_in(prompt), self.prefixes.tokens_in(prompt));
        }
        (self.prefixes.cached_tokens(anchor, prompt), self.prefixes.held_tokens(anchor, prompt))
    }

    /// How much of its prompt the choice that follows the `earlier` ones would share after any failover.
    fn always_shared(&self, prompt: &[Digest], earlier: &[Destination]) -> u64 {
        self.prefixes.tokens_used_by(prompt, self.loads.survivors().saturating_sub(earlier.len()))
    }

    /// Chooses the destination of the choice that follows the `earlier` ones.
    fn choose(
        &self,
        request: &StreamRequest,
        prompt: &[Digest],
        earlier: &[Destination],
        room_to_come: u64,
    ) -> Result<Destination, Refusal> {
        let reservation = request.reservation(self.loads.block_tokens);
        let stream = self.loads.new_holding(request, self.state);
        self.check_address_share(request.account)?;
        if !self.has_time_for(request.account, stream) {
            return Err(full(Limit::PassTime));
        }
        let spoken_for = self.loads.reserved()
            + self.room_kept_from(request.account)
            + self.loads.fragmentation(reservation);
        let free = self.loads.capacity.saturating_add(room_to_come).saturating_sub(spoken_for);
        let charge = reservation - discount(self.always_shared(prompt, earlier));
        let needed_free = self.room_to_leave(request.account);
        let hosts = (stream.private_streams > 0).then(|| self.private_hosts());
        // If no anchor makes an offer, the refusal names the limit of the one that came closest.
        let (mut has_room, mut is_within_share) = (false, false);
        let cached = |anchor| self.tokens_at(anchor, prompt, earlier).0;
        let most_cached = self.loads.available().map(|(id, _)| cached(id)).max().unwrap_or(0);
        let echoed = request.prefill_work(request.generation.echoed().len() as u64);
        let offers = self.loads.available().filter_map(|(id, anchor)| {
            let (cached, held) = self.tokens_at(id, prompt, earlier);
            let room = reservation - discount(held);
            let fits = anchor.has_room(room) && free >= charge + needed_free;
            has_room |= anchor.has_room(room) && free >= charge;
            is_within_share |= fits;
            let prefill = request.prompt_tokens() - cached;
            // The index sees only whole chunks, so the anchor that has most of the prompt may have nearly a
            // chunk more. Without this margin, its recent prefill of that very prompt would outweigh the hit.
            let margin = if cached < most_cached { self.prefixes.chunk_tokens() } else { 0 };
            let all_prefill =
                anchor.recent_prefill() + request.prefill_work(prefill + margin) as f64;
            let others = match &hosts {
                Some(hosts) => self.load_beside_private_stream(anchor.holding, hosts),
                None => anchor.holding,
            };
            let holding = others.with(stream);
            // A choice starts with an earlier one on the same anchor, or waits only for that one's echo.
            let is_in_time =
                || is_among(id, earlier) || self.starts_in_time(anchor, request.account, echoed);
            (fits && is_in_time()).then(|| Offer {
                anchor: id,
                prefill,
                tpot: self.tpot(anchor, holding, all_prefill),
                slowness: anchor.slowness,
                pass: self.plain_pass(anchor.holding.with(stream), all_prefill),
                queue: self.work(Holding::default(), (anchor.backlog() + prefill) as f64),
                streams: holding.streams,
                speed_up: anchor.report.speed_up,
                is_owed: self.is_owed_a_stream(id),
            })
        });
        let best = best_offer(offers.collect(), hosts.as_deref());
        let (owner, prefill) = best.ok_or(full(match (has_room, is_within_share) {
            (false, _) => Limit::KvCache,
            (true, false) => Limit::KvShare,
            (true, true) => Limit::Prefill,
        }))?;
        // The owner can fetch blocks from the anchor on its site that has most of the prompt, if that is another.
        let near = self.loads.anchors.keys().filter(|&&it| !are_apart(self.state, it, owner));
        let warmest = near.copied().max_by_key(|&anchor| cached(anchor));
        let cached_at = warmest.filter(|&it| cached(it) > cached(owner));
        Ok(Destination { cached_at, ..self.destination(owner, prefill) })
    }

    /// Whether a short request would be admitted for an account that has nothing running.
    pub(super) fn has_room_for_a_newcomer(&self) -> bool {
        let room = SHORT_REQUEST_TOKENS.next_multiple_of(self.loads.block_tokens.max(1));
        let can_start = |(_, anchor): (_, &AnchorLoad)| {
            anchor.has_room(room) && self.starts_in_time(anchor, AccountId::default(), 0)
        };
        self.loads.reserved() + self.loads.fragmentation(room) + room <= self.loads.capacity
            && self.state.admits_streams()
            && self.has_time_for(AccountId::default(), Holding { streams: 1, ..Holding::default() })
            && self.loads.available().any(can_start)
    }

    /// Refuses a request if its account would have more streams running than its key allows. A gateway
    /// cannot check this, because it counts only open requests, and a stream runs on with none.
    fn check_quota(&self, request: &StreamRequest) -> Result<(), Refusal> {
        let wanted = u64::from(request.choices);
        if let Some(most) = request.at_once.filter(|most| wanted > most.get().into()) {
            return Err(too_many_choices(format!(
                "This key may run only {most} streams at once, so n may be at most {most}."
            )));
        }
        let running = self.loads.accounts.get(&request.account).map_or(0, |it| it.streams);
        let reached = request.at_once.filter(|most| running + wanted > most.get().into());
        reached.map_or(Ok(()), |at_once| Err(Refusal::OverQuota { at_once }))?;
        self.state.check_lease(request)
    }

    /// Refuses a request that is too large for every anchor's KV cache. It is refused as invalid
    /// and not as "full", because asking again would never help.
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
    /// The patrons at one address must leave as much room free as they hold. Anyone can use many
    /// addresses, so all patrons together must also leave as much as one API key would.
    fn room_to_leave(&self, account: AccountId) -> u64 {
        let own = self.loads.accounts.get(&account).map_or(0, |holding| holding.reserved);
        let room = self.room_to_leave_beside(self.loads.reserved_by_group(account));
        room.max(if account.is_address() { own } else { 0 })
    }

    /// The same for a key that has `held` reserved.
    fn room_to_leave_beside(&self, held: u64) -> u64 {
        let excess = held.saturating_sub(self.loads.capacity / 3);
        held.div_ceil(SHARE_OF_FREE_ROOM).max(excess.div_ceil(EXCESS_SHARE_OF_FREE_ROOM))
    }

    /// Checks that the patrons at one address are within their share of the KV cache and of prefill
    /// time. Long contexts and prefill lengthen every stream's passes, so one address is limited to
    /// a share of each. The limit does not apply to API keys, or while no one else is being served.
    fn check_address_share(&self, account: AccountId) -> Result<(), Refusal> {
        let demands = || self.loads.anchors.values().flat_map(|anchor| &anchor.demands);
        let mut active = self.loads.accounts.keys().chain(demands().map(|(account, _)| account));
        if !account.is_address() || active.all(|&other| other == account) {
            return Ok(());
        }
        let holding = self.loads.accounts.get(&account).copied().unwrap_or_default();
        let own = demands().filter(|&(&it, _)| it == account);
        let prefill: u64 = own.map(|(_, demand)| demand.arrived.max(demand.own_waiting)).sum();
        let rate = self.loads.available().count() as f64 * self.loads.speeds.prefill_per_s;
        let share = self.policy.address_share;
        // Contexts keep growing after admission, and nothing stops a stream that no one reads. So all
        // that is reserved counts, but for what an ordinary reply leaves unused, and never under a third.
        let to_come = holding.reserved.saturating_sub(holding.streams * USUALLY_UNUSED_TOKENS);
        if holding.context.max(to_come).max(holding.reserved / 3) as f64
            > share * self.loads.capacity as f64
        {
            return Err(full(Limit::AddressContext));
        }
        if prefill as f64 > share * rate * ARRIVAL_WINDOW.as_secs_f64() {
            return Err(full(Limit::AddressPrefill));
        }
        Ok(())
    }

    /// Whether a new request of `account` would start on `anchor` within the longest allowed wait.
    /// An anchor shares its prefill time equally between accounts. So the request waits for its own
    /// account's backlog, and for at most the same amount of each other account's. If other
    /// accounts have streams decoding there, its account also gets only a share of the anchor's
    /// time, once it has used its burst. `echoed` is the work of the request's prompt, if that is echoed.
    fn starts_in_time(&self, anchor: &AnchorLoad, account: AccountId, echoed: u64) -> bool {
        // An anchor that has not measured its prefill rate yet is assumed to be as fast as the
        // others.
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
        // The ledger knows whose prompts are waiting, but only the anchor knows how much of them is
        // left to prefill. Assume that the same fraction is left of every account's.
        let left = anchor.backlog() as f64 / waiting as f64;
        let own = anchor.demands.get(&account).map_or(0.0, |it| it.waiting as f64 * left);
        let others = anchor.demands.iter().filter(|&(&other, _)| other != account);
        // An echo shows its client when its prefill begins, and a long one begins only after those ahead of it.
        let prefill = (NOMINAL_PREFILL_S * rate).max(echoed as f64);
        let ahead = others.map(|(_, other)| {
            let backlog = other.waiting as f64 * left;
            // Assume that the other account's prompts keep arriving at their recent rate.
            let with_arrivals = backlog.max(other.arrived as f64);
            backlog.min(own + prefill).max(with_arrivals.min(own))
        });
        let decoding: u64 = anchor.decoding.values().sum();
        let slowed = decoding - anchor.decoding.get(&account).unwrap_or(&0);
        let slowed = slowed as f64 / decoding.max(1) as f64;
        let share = 1.0 - slowed * f64::from(1.0 - LoadReport::PREFILL_SHARE);
        let beyond_burst = own - f64::from(anchor.report.prefill_burst_tokens);
        // Short prompts go first, so no one prompt holds the request up for longer than its own prefill
        // takes. Otherwise two documents would fill the whole queue of a slow anchor.
        let prompts = u64::from(anchor.holding.streams).saturating_sub(decoding) as f64;
        (own + ahead.sum::<f64>()).min(prompts * prefill).max(beyond_burst / share)
            <= rate * self.policy.longest_queue.as_secs_f64()
    }
}

fn is_among(anchor: AnchorId, destinations: &[Destination]) -> bool {
    destinations.iter().any(|to| to.placement.owner == anchor)
}
