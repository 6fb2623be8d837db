//! Whether the ledger has room to store a new stream.
//!
//! While a stream runs, its account is charged for the most that it could come to store. After it
//! ends, the account is charged for what it does store. An account may hold up to twice the room
//! that is still free, so one alone can fill two thirds. Beyond that, each of its new streams takes
//! the place of its own oldest finished ones, and is refused if it has none. No other key's streams
//! are dropped to make room.
//!
//! Nor is a stored response, since its client has been told that it is kept. So that a key's other
//! requests can still be served, it is refused new stored responses before they fill its whole share.
//!
//! Anyone can use many addresses, so all patrons together have the share of one key. When they
//! exceed it, finished streams are dropped from the address that holds most. Streams that have only
//! just ended cannot be dropped, so one address may hold no more than half of that share.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::AccountId;
use protocol::serving::{Limit, Refusal};

use crate::decision::{Decision, Expired, Records};
use crate::state::{Charges, State};
use crate::{Settings, StreamRequest};

/// An account may hold this many times the room that is still free.
const SHARE_OF_FREE_ROOM: u64 = 2;
/// Stored responses leave one part in so many of their account's share for its other streams.
const PARTS_BESIDE_RESPONSES: u64 = 8;
/// Once an account has given up this many finished streams in a round, it gives up no more in that
/// round. Finding and dropping them holds the ledger's lock, and one account may have 150,000 tiny ones.
const STREAMS_PER_ROUND: usize = 2048;
/// A stream that ended within this time is not dropped to make room, so that its client can read it.
pub(crate) const SHORTEST_STAY: Duration = Duration::from_secs(30);
/// The refusal when storage is full. Room comes back only as streams end and grow old enough to
/// drop, so the client is told to wait several seconds.
const FULL: Refusal = Refusal::Full { limit: Limit::Storage, retry_after: Duration::from_secs(5) };

/// What accounts are charged, allowing for the decisions of the round so far.
pub(super) struct Storage<'a> {
    state: &'a State,
    capacity: u64,
    /// Only streams that had ended by this time may be dropped.
    ended_by: Option<Duration>,
    running: Charges,
    ended: Charges,
    /// How many finished streams each account gives up in this round, and their bytes.
    given_up: BTreeMap<AccountId, (usize, u64)>,
}

/// Finished streams that must go to make room for a new one.
#[derive(Clone, Copy)]
pub(super) struct Shortfall {
    payer: AccountId,
    streams: usize,
    bytes: u64,
}

impl<'a> Storage<'a> {
    pub(super) fn of(state: &'a State, settings: &Settings) -> Self {
        Self {
            state,
            capacity: settings.storage_bytes,
            ended_by: state.clocks().expiry_at_least(settings.retention).checked_sub(SHORTEST_STAY),
            running: state.streams().running_charges().clone(),
            ended: state.streams().ended().charges().clone(),
            given_up: BTreeMap::new(),
        }
    }

    /// What would have to be dropped to store `request`, if anything.
    pub(super) fn check(&self, request: &StreamRequest) -> Result<Option<Shortfall>, Refusal> {
        let (account, wanted, parts) =
            (request.account, bytes_for(request), SHARE_OF_FREE_ROOM + 1);
        let largest_share = self.capacity / parts * SHARE_OF_FREE_ROOM;
        if wanted > largest_share {
            let message = format!(
                "This request and its reply could take {wanted} bytes to store, and a caller may \
                 store {largest_share}. Send less, or set a lower max_tokens."
            );
            return Err(Refusal::Invalid { field: "max_tokens".into(), message });
        }
        let held = self.running.of_group(account) + self.ended.of_group(account);
        let free = self.capacity.saturating_sub(self.running.total() + self.ended.total());
        // The account may hold twice what is free. Each byte that it takes raises what it holds by
        // one and lowers that limit by two, hence the factor `parts`.
        let excess = (held + wanted * parts).saturating_sub(free * SHARE_OF_FREE_ROOM);
        let own = self.running.of(account) + self.ended.of(account);
        let share = (held + free) / parts * SHARE_OF_FREE_ROOM;
        let stored = self.state.streams().stored_responses().of(account);
        if stored > 0
            && stored + wanted > share - share / PARTS_BESIDE_RESPONSES
            && request.is_stored_response()
        {
            return Err(FULL);
        }
        let paid_by = |payer, bytes| self.whole_streams(payer, bytes);
        // Drop no more than the new stream needs. If other accounts have lowered this one's share,
        // it stops growing but does not have to shrink.
        let bytes = excess.div_ceil(parts).min(wanted);
        let shortfall = if account.is_address() && own > 0 && own + wanted > share / 2 {
            paid_by(account, wanted)
        } else if excess == 0 {
            return Ok(None);
        } else if account.is_patrons() {
            let can_pay = |it: AccountId| it.is_patrons() && paid_by(it, bytes).is_some();
            // The second search looks at every address's streams, and is seldom needed.
            let largest = self.ended.largest(AccountId::is_patrons).filter(|&it| can_pay(it));
            largest.or_else(|| self.ended.largest(can_pay)).and_then(|it| paid_by(it, bytes))
        } else {
            paid_by(account, bytes)
        };
        shortfall.map(Some).ok_or(FULL)
    }

    /// Charges a stream that is being admitted, and returns the decision that makes room for it.
    pub(super) fn admit(
        &mut self,
        request: &StreamRequest,
        shortfall: Option<Shortfall>,
    ) -> Option<Decision> {
        self.running.add(request.account, bytes_for(request));
        let Shortfall { payer: account, streams, bytes } = shortfall?;
        self.ended.subtract(account, bytes);
        let given_up = self.given_up.entry(account).or_default();
        *given_up = (given_up.0 + streams, given_up.1 + bytes);
        let expired = Expired::OldestOf { account, bytes, written_by: self.ended_by? };
        Some(Decision::Expire { records: Records::EndedStreams, expired })
    }

    /// Just enough of the payer's oldest finished streams to free `bytes`. `None` if it does not have
    /// enough that may be dropped.
    fn whole_streams(&self, payer: AccountId, bytes: u64) -> Option<Shortfall> {
        let (streams_gone, bytes_gone) = self.given_up.get(&payer).copied().unwrap_or_default();
        if streams_gone >= STREAMS_PER_ROUND {
            return None;
        }
        let streams = self.state.streams();
        let old = streams.ended().droppable(payer, self.ended_by?);
        let sums =
            old.filter_map(|(id, _)| streams.bytes_of_completion(id)).scan(0, |sum, bytes| {
                *sum += bytes;
                Some(*sum)
            });
        let (streams, sum) = (1..).zip(sums).find(|&(_, sum)| sum >= bytes_gone + bytes)?;
        Some(Shortfall { payer, streams: streams - streams_gone, bytes: sum - bytes_gone })
    }
}

fn bytes_for(request: &StreamRequest) -> u64 {
    u64::from(request.choices) * request.most_bytes
}
