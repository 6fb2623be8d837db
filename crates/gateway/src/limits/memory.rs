//! How much of a gateway's memory, and of its links to the anchors, each account may use.
//!
//! Memory is reserved before it is used: for a request's body as it arrives, for any earlier
//! responses that it reads from the ledger, and for the longest reply that it could get. The
//! reservation lasts until the request has been answered.
//!
//! A reservation is an estimate, so the process's real memory is measured too. As that nears its
//! limit the free room shrinks, and the accounts that hold most are the first to be refused.

use std::collections::BTreeMap;
use std::time::Duration;

use link::RateLimiter;
use protocol::AccountId;
use tokio::sync::watch;
use tokio::time::Instant;

/// What all requests together may hold.
const CAPACITY_BYTES: usize = 768 << 20;
/// Nothing more is reserved while the process really holds this much. The rest of a gateway's 1.5 GiB
/// is for what has been reserved and is not yet in use.
const MOST_RESIDENT_BYTES: usize = 1280 << 20;
/// Connections with no request in progress are charged to no one, so most of them are closed while
/// the process holds more than this. It leaves room for all that requests may reserve.
pub(super) const CROWDED_RESIDENT_BYTES: usize = 640 << 20;
/// What the buffers of TLS and HTTP hold for a connection whose client has stopped reading.
pub(super) const CONNECTION_BYTES: usize = 144 << 10;
/// An account may hold this many times what is still free, so one alone can take four fifths.
const SHARE_OF_FREE_ROOM: usize = 4;
/// The most that one request could ever be given.
pub(crate) const LARGEST_SHARE: usize =
    CAPACITY_BYTES / (SHARE_OF_FREE_ROOM + 1) * SHARE_OF_FREE_ROOM;

/// How many bytes a second one account may have parsed here, or sent to or from the anchors. It is
/// hundreds of times what three anchors can prefill, which leaves room for long prompts that are
/// mostly cached.
const TRAFFIC_BYTES_PER_S: f64 = (16 << 20) as f64;
const TRAFFIC_BURST: Duration = Duration::from_secs(2);
/// Messages up to this size do not count towards an account's traffic, so they never wait because
/// of its large ones. The limit on the rate of requests is enough to bound them.
pub(super) const UNMETERED_TRAFFIC_BYTES: usize = 32 << 10;

/// Text is held four times: as the body, as JSON values, as a chat, and on its way to an anchor.
const COPIES_OF_TEXT: usize = 4;
/// The most that one element or member takes once it is parsed, however short it was as text.
const JSON_VALUE_BYTES: usize = 512;
/// The same for an array and for an object, with its first element or member. Each has room for
/// several from the start, and a schema is copied twice.
const JSON_ARRAY_BYTES: usize = 1024;
const JSON_OBJECT_BYTES: usize = 1536;

/// The most memory that `bytes` of text take while their request is served.
pub(crate) fn for_text(bytes: usize) -> usize {
    COPIES_OF_TEXT * bytes
}

/// Prices a JSON text, which may come in parts.
#[derive(Default)]
pub(crate) struct JsonCost {
    is_in_string: bool,
    is_escaped: bool,
}

impl JsonCost {
    /// The most memory that the next part takes while its request is served. No string is parsed again.
    pub(crate) fn of(&mut self, part: &[u8]) -> usize {
        let mut bytes = for_text(part.len());
        for byte in part {
            match byte {
                _ if self.is_escaped => self.is_escaped = false,
                b'"' => self.is_in_string = !self.is_in_string,
                _ if self.is_in_string => self.is_escaped = *byte == b'\\',
                b',' => bytes += JSON_VALUE_BYTES,
                b'[' => bytes += JSON_ARRAY_BYTES,
                b'{' => bytes += JSON_OBJECT_BYTES,
                _ => {}
            }
        }
        bytes
    }
}

/// The memory that each account has reserved. Anyone can use many addresses, so all patrons
/// together are also limited as if they were one key.
pub(super) struct Memory {
    resident_bytes: watch::Receiver<usize>,
    accounts: BTreeMap<AccountId, usize>,
    patrons: usize,
    total: usize,
}

impl Memory {
    pub(super) fn new(resident_bytes: watch::Receiver<usize>) -> Self {
        Self { resident_bytes, accounts: BTreeMap::new(), patrons: 0, total: 0 }
    }

    /// How many more bytes the account may take.
    pub(super) fn room_of(&self, account: AccountId) -> usize {
        let own = self.accounts.get(&account).copied().unwrap_or(0);
        let held = if account.is_patrons() { self.patrons } else { own };
        let really_free = MOST_RESIDENT_BYTES.saturating_sub(*self.resident_bytes.borrow());
        let share = (CAPACITY_BYTES - self.total).min(really_free) * SHARE_OF_FREE_ROOM;
        // Each byte that the account takes also lowers its share, since the share is a multiple of
        // what is free.
        let room = share.saturating_sub(held) / (SHARE_OF_FREE_ROOM + 1);
        // The patrons at one address must leave as much free for other patrons as they hold.
        if account.is_address() { room.saturating_sub(own) / 2 } else { room }
    }

    /// Says whether the account had room for `bytes` more, which it then holds.
    pub(super) fn reserve(&mut self, account: AccountId, bytes: usize) -> bool {
        let room = self.room_of(account);
        if bytes <= room {
            *self.accounts.entry(account).or_default() += bytes;
            self.patrons += if account.is_patrons() { bytes } else { 0 };
            self.total += bytes;
        }
        bytes <= room
    }

    pub(super) fn release(&mut self, account: AccountId, bytes: usize) {
        let own = self.accounts.remove(&account).unwrap_or(0);
        self.accounts.extend((own > bytes).then(|| (account, own - bytes)));
        self.patrons -= if account.is_patrons() { bytes } else { 0 };
        self.total -= bytes;
    }
}

/// Limits the rate of large messages, for each key and for all patrons together. Requests that can
/// start a stream are counted separately from the others, so that a flood of new requests cannot
/// block a resume.
#[derive(Default)]
pub(super) struct Traffic(BTreeMap<(AccountId, bool), RateLimiter>);

impl Traffic {
    /// Counts a message of `bytes`, or says how long the account must wait before it may send it.
    pub(super) fn charge(
        &mut self,
        account: AccountId,
        may_start: bool,
        bytes: usize,
    ) -> Result<(), Duration> {
        let limiter = self.0.entry((account.group(), may_start));
        let limiter = limiter.or_insert_with(|| RateLimiter::new(TRAFFIC_BURST));
        // Cap the cost of one message at the whole burst, or a large one could never be sent.
        let cost = Duration::from_secs_f64(bytes as f64 / TRAFFIC_BYTES_PER_S).min(TRAFFIC_BURST);
        let now = Instant::now();
        let Some(until) = limiter.charge(cost, now) else { return Ok(()) };
        limiter.refund(cost);
        Err(until - now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEGABYTE: usize = 1 << 20;

    fn fill(memory: &mut Memory, account: AccountId) -> usize {
        (0..).take_while(|_| memory.reserve(account, MEGABYTE)).count()
    }

    #[test]
    fn only_the_marks_outside_strings_are_charged_as_values_however_the_text_is_cut() {
        let text = br#"["a,{\",[", "\\", {}]"#;
        let marks = JSON_ARRAY_BYTES + 2 * JSON_VALUE_BYTES + JSON_OBJECT_BYTES;
        for length in 1..=text.len() {
            let mut cost = JsonCost::default();
            let bytes: usize = text.chunks(length).map(|part| cost.of(part)).sum();
            assert_eq!(bytes, for_text(text.len()) + marks);
        }
    }

    #[test]
    fn one_address_leaves_room_for_other_patrons_and_all_patrons_leave_room_for_a_key() {
        let mut memory = Memory::new(watch::channel(0).1);
        assert_eq!(fill(&mut memory, AccountId::of_address(0)), 307);
        assert_eq!(fill(&mut memory, AccountId::of_address(2)), 153);
        (2..100).for_each(|address| _ = fill(&mut memory, AccountId::of_address(2 * address)));
        assert!(fill(&mut memory, AccountId(1)) > 100);
        assert!(memory.total < CAPACITY_BYTES);
    }
}
