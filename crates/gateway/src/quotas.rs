//! How many requests each caller may have in progress, and how fast it may make them.

mod tab;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::http::StatusCode;
use protocol::CallerId;
use protocol::serving::Refusal;
use secrets::Terms;
use tokio::time::Instant;

use self::tab::Tab;
use crate::ApiError;
use crate::purpose::Purpose;

/// Whatever its terms, a caller holds at most this many times what is left for the others.
const SHARE_OF_FREE_ROOM: usize = 8;
/// A connection that its client has lost may look open for a minute, beside the one that resumes it.
const READERS_OF_A_STREAM: NonZeroU32 = NonZeroU32::new(2).unwrap();
/// Even the smallest quota leaves room to poll a response, and to resume over a bad line.
const FEWEST_READERS: NonZeroU32 = NonZeroU32::new(16).unwrap();
const FEWEST_READINGS_A_MINUTE: NonZeroU32 = NonZeroU32::new(600).unwrap();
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
pub(crate) struct Quotas(Arc<Mutex<StatusRecorder>>);

struct StatusRecorder {
    capacity: usize,
    in_progress: usize,
    /// Of those, the ones with no key. They have one share between them, from however many addresses.
    keyless: usize,
    accounts: BTreeMap<Payer, Account>,
    /// Settled accounts are closed whenever there are this many accounts.
    tidy_at: usize,
}

/// A tab for each [`Purpose`].
struct Account([Tab; 3]);

/// A request in progress, until this is dropped.
pub(crate) struct Permit {
    quotas: Quotas,
    payer: Payer,
    terms: Terms,
    charged_as: Mutex<Purpose>,
    over_quota: Option<ApiError>,
}

impl Quotas {
    /// For at most `capacity` requests at once.
    pub(crate) fn new(capacity: usize) -> Self {
        Self(Arc::new(Mutex::new(StatusRecorder {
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

    /// Only a request that names no stream is refused for good here. Any other may belong to an
    /// accepted one, and is told to try again.
    pub(crate) fn admit(
        &self,
        payer: Payer,
        terms: &Terms,
        purpose: Purpose,
    ) -> Result<Permit, ApiError> {
        let (mut books, now) = (self.books(), Instant::now());
        books.tidy(now);
        if !books.has_room_for(payer) {
            return Err(match purpose {
                Purpose::New => Refusal::Full { retry_after: RETRY_AFTER }.into(),
                Purpose::Repeat | Purpose::Resume => busy("this gateway has no room"),
            });
        }
        let account = books.accounts.entry(payer).or_insert(Account([Tab::new(now); 3]));
        let mut charge = |purpose| account.tab(purpose).charge(&allowance(terms, purpose), now);
        let too_many = |_| busy("this key has sent this gateway too many repeats and resumes");
        let (charged_as, over_quota) = match purpose {
            Purpose::New => charge(purpose).map(|()| (purpose, None))?,
            Purpose::Resume => charge(purpose).map(|()| (purpose, None)).map_err(too_many)?,
            Purpose::Repeat => match charge(Purpose::New) {
                Ok(()) => (Purpose::New, None),
                Err(over) => charge(purpose).map(|()| (purpose, Some(over))).map_err(too_many)?,
            },
        };
        books.in_progress += 1;
        books.keyless += usize::from(payer.is_keyless());
        let charged_as = Mutex::new(charged_as);
        Ok(Permit { quotas: self.clone(), payer, terms: *terms, charged_as, over_quota })
    }

    fn books(&self) -> MutexGuard<'_, StatusRecorder> {
        self.0.lock().expect("no holder panics")
    }
}

impl StatusRecorder {
    fn has_room_for(&self, payer: Payer) -> bool {
        let own = self.accounts.get(&payer).map_or(0, Account::in_progress);
        let held = if payer.is_keyless() { self.keyless } else { own };
        held < (self.capacity - self.in_progress) * SHARE_OF_FREE_ROOM
    }

    fn account(&mut self, permit: &Permit) -> &mut Account {
        self.accounts.get_mut(&permit.payer).expect("it was admitted")
    }

    fn tidy(&mut self, now: Instant) {
        if self.accounts.len() >= self.tidy_at {
            self.accounts.retain(|_, Account(tabs)| !tabs.iter().all(|tab| tab.is_settled(now)));
            self.tidy_at = 2 * self.accounts.len();
        }
    }
}

impl Account {
    fn tab(&mut self, purpose: Purpose) -> &mut Tab {
        &mut self.0[purpose as usize]
    }

    fn in_progress(&self) -> usize {
        self.0.iter().map(Tab::in_progress).sum()
    }
}

impl Permit {
    /// If not, the request can only find a stream.
    pub(crate) fn may_start(&self) -> bool {
        *self.charged_as() == Purpose::New
    }

    /// The answer to a request that was let in only in case it is a repeat, if it is not one.
    pub(crate) fn over_quota(&self) -> Option<ApiError> {
        self.over_quota.clone()
    }

    /// Moves the charge for a request whose stream turns out to have been started before.
    pub(crate) fn recount_as_repeat(&self) {
        let (mut books, mut charged_as) = (self.quotas.books(), self.charged_as());
        let (account, terms) = (books.account(self), allowance(&self.terms, Purpose::Repeat));
        if *charged_as == Purpose::New
            && account.tab(Purpose::Repeat).charge(&terms, Instant::now()).is_ok()
        {
            account.tab(Purpose::New).refund(&self.terms);
            *charged_as = Purpose::Repeat;
        }
    }

    fn charged_as(&self) -> MutexGuard<'_, Purpose> {
        self.charged_as.lock().expect("no holder panics")
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut books = self.quotas.books();
        books.in_progress -= 1;
        books.keyless -= usize::from(self.payer.is_keyless());
        books.account(self).tab(*self.charged_as()).finish();
    }
}

/// What a caller with these `terms` may ask for one purpose.
fn allowance(terms: &Terms, purpose: Purpose) -> Terms {
    if purpose == Purpose::New {
        return *terms;
    }
    let readers = |streams: NonZeroU32| streams.saturating_mul(READERS_OF_A_STREAM);
    Terms {
        at_once: terms.at_once.map(|most| readers(most).max(FEWEST_READERS)),
        per_minute: terms.per_minute.map(|most| most.max(FEWEST_READINGS_A_MINUTE)),
        ..*terms
    }
}

fn busy(reason: &str) -> ApiError {
    let message = format!("{reason}; try again, here or at another gateway");
    ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "gateway_busy", message).retry_after(RETRY_AFTER)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patrons_at_many_addresses_still_leave_room_for_a_key() {
        let (quotas, terms) = (Quotas::new(90), Terms::default());
        let flood = || -> Vec<Permit> {
            let patrons = (0..200).map(|host| Payer::Origin([10, 0, 0, host].into()));
            patrons.filter_map(|patron| quotas.admit(patron, &terms, Purpose::New).ok()).collect()
        };
        drop(flood());
        let held = flood();
        assert_eq!(held.len(), 80);
        assert!(quotas.admit(Payer::Caller(CallerId(1)), &terms, Purpose::New).is_ok());
    }
}
