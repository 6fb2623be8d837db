//! How many requests each caller may have in progress, and how fast it may make them.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use protocol::CallerId;
use protocol::serving::Refusal;
use secrets::Terms;
use tokio::time::Instant;

use crate::ApiError;

/// Whatever its terms, a caller holds at most this many times what is left for the others.
const SHARE_OF_FREE_ROOM: usize = 8;
const MINUTE: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Whom a request is charged to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Payer {
    Caller(CallerId),
    /// For those who have no key.
    Origin(IpAddr),
}

impl Payer {
    fn is_keyless(self) -> bool {
        matches!(self, Self::Origin(_))
    }
}

/// Every caller's requests on one gateway.
#[derive(Clone)]
pub(crate) struct Quotas(Arc<Mutex<Books>>);

struct Books {
    capacity: usize,
    in_progress: usize,
    /// Of those, the ones with no key. They have one share between them, from however many addresses.
    keyless: usize,
    accounts: BTreeMap<Payer, Account>,
    /// Settled accounts are closed whenever there are this many accounts.
    tidy_at: usize,
}

struct Account {
    in_progress: usize,
    /// Each request costs its share of a minute, and a caller may owe one minute.
    paid_off_at: Instant,
}

/// A request in progress, until this is dropped.
pub(crate) struct Permit {
    quotas: Quotas,
    payer: Payer,
}

impl Quotas {
    /// For at most `capacity` requests at once.
    pub(crate) fn new(capacity: usize) -> Self {
        Self(Arc::new(Mutex::new(Books {
            capacity,
            in_progress: 0,
            keyless: 0,
            accounts: BTreeMap::new(),
            tidy_at: 0,
        })))
    }

    pub(crate) fn in_progress(&self) -> usize {
        self.books().in_progress
    }

    pub(crate) fn admit(&self, payer: Payer, terms: &Terms) -> Result<Permit, ApiError> {
        let (mut books, now) = (self.books(), Instant::now());
        books.tidy(now);
        let free = books.capacity - books.in_progress;
        let keyless = payer.is_keyless().then_some(books.keyless);
        let account =
            books.accounts.entry(payer).or_insert(Account { in_progress: 0, paid_off_at: now });
        if keyless.unwrap_or(account.in_progress) >= free * SHARE_OF_FREE_ROOM {
            return Err(Refusal::Full { retry_after: RETRY_AFTER }.into());
        }
        account.charge(terms, now)?;
        books.in_progress += 1;
        books.keyless += usize::from(payer.is_keyless());
        Ok(Permit { quotas: self.clone(), payer })
    }

    fn books(&self) -> MutexGuard<'_, Books> {
        self.0.lock().expect("no holder panics")
    }
}

impl Books {
    fn tidy(&mut self, now: Instant) {
        if self.accounts.len() >= self.tidy_at {
            self.accounts.retain(|_, account| account.in_progress > 0 || account.paid_off_at > now);
            self.tidy_at = 2 * self.accounts.len();
        }
    }
}

impl Account {
    fn charge(&mut self, terms: &Terms, now: Instant) -> Result<(), ApiError> {
        if let Some(most) = terms.at_once
            && self.in_progress >= most.get() as usize
        {
            return Err(over_quota(format!("{most} requests at once"), RETRY_AFTER));
        }
        if let Some(most) = terms.per_minute {
            let paid_off_at = self.paid_off_at.max(now) + MINUTE / most.get();
            if paid_off_at > now + MINUTE {
                let wait = paid_off_at - (now + MINUTE);
                return Err(over_quota(format!("{most} requests a minute"), wait));
            }
            self.paid_off_at = paid_off_at;
        }
        self.in_progress += 1;
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut books = self.quotas.books();
        books.in_progress -= 1;
        books.keyless -= usize::from(self.payer.is_keyless());
        books.accounts.get_mut(&self.payer).expect("it was admitted").in_progress -= 1;
    }
}

fn over_quota(limit: String, wait: Duration) -> ApiError {
    let message = format!("you may make {limit}; slow down, or ask the operator for more");
    ApiError::over_quota(message, wait)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patrons_at_many_addresses_still_leave_room_for_a_key() {
        let (quotas, terms) = (Quotas::new(90), Terms::default());
        let flood = || -> Vec<Permit> {
            let patrons = (0..200).map(|host| Payer::Origin([10, 0, 0, host].into()));
            patrons.filter_map(|patron| quotas.admit(patron, &terms).ok()).collect()
        };
        drop(flood());
        let held = flood();
        assert_eq!(held.len(), 80);
        assert!(quotas.admit(Payer::Caller(CallerId(1)), &terms).is_ok());
    }
}
