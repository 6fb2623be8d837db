//! Paces the requests that no quota covers: pages, `/health`, unknown paths, and requests that are
//! refused for their key or their quota.
//!
//! An address that sends too many has its answers delayed. That holds up the connection on which each
//! came, and so limits the rate, without refusing anything.

use std::net::IpAddr;
use std::sync::Mutex;
use std::time::Duration;

use link::RateLimiter;
use tokio::time::Instant;

use super::swept_map::SweptMap;

/// One address gets 500 answers a second, which is about 25 loads of the chat page.
const PRICE: Duration = Duration::from_millis(2);
const BURST: Duration = Duration::from_secs(1);
/// The most that an address can owe, so that it is no longer slowed soon after a flood has ended.
const LARGEST_DEBT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct UnmeteredRequests(Mutex<SweptMap<IpAddr, RateLimiter>>);

impl UnmeteredRequests {
    /// Counts a request from this address. If its answer must wait, says until when.
    pub(super) fn charge(&self, from: IpAddr, now: Instant) -> Option<Instant> {
        let mut addresses = self.0.lock().expect("no holder panics");
        let rates = addresses.swept(|rate| rate.is_idle(now));
        let rate = rates.entry(link::origin(from)).or_insert_with(|| RateLimiter::new(BURST));
        let due = rate.charge(PRICE, now)?;
        if due > now + LARGEST_DEBT {
            rate.refund(PRICE);
        }
        Some(due)
    }
}
