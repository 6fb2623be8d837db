//! How many requests each caller may have in progress, and how fast it may make them.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::http::StatusCode;
use link::Identity;
use protocol::serving::{Limit, Refusal};
use protocol::{AccountId, CallerId};
use secrets::KeyLimits;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use super::memory::{CONNECTION_BYTES, LARGEST_SHARE, Memory, Traffic, UNMETERED_TRAFFIC_BYTES};
use super::swept_map::SweptMap;
use super::usage::{RETRY_AFTER, Usage};
use crate::http::error::ApiError;
use crate::limits::request_kind::RequestKind;

/// Whatever its quota, a caller may hold at most this many times as many requests as there is still
/// room for.
const SHARE_OF_FREE_ROOM: usize = 8;
/// How many resumes a key may have open for each stream that it may run. It needs two, because a
/// connection that its client has lost may look open for a minute beside the one that replaces it.
const READERS_PER_STREAM: NonZeroU32 = NonZeroU32::new(2).unwrap();
/// The fewest resumes that any key may have open, so that even the smallest quota leaves room to
/// poll a response and to resume over a bad network.
const MIN_READERS: NonZeroU32 = NonZeroU32::new(16).unwrap();
const MIN_READS_PER_MINUTE: NonZeroU32 = NonZeroU32::new(600).unwrap();
/// How many costly requests to the ledger one account may have in flight. All accounts share the
/// links to the anchors, so this bounds how much of one account's traffic can be queued ahead of
/// another's tokens.
const LEDGER_TURNS: usize = 16;
/// How long a request waits behind its own account's other uses of the ledger.
const LEDGER_WAIT: Duration = Duration::from_secs(10);

/// Whom a request is charged to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum QuotaOwner {
    Caller(CallerId),
    /// An operator is let in when memory has run out, since it may be there to remove the cause.
    Operator(CallerId),
    /// A client's address, for patrons, who have no key.
    Origin(IpAddr),
}

impl QuotaOwner {
    /// There are few enough addresses to try them all, so the ledger gets a digest that has a secret key.
    fn account(self, identity: &Identity) -> AccountId {
        match self {
            Self::Caller(caller) | Self::Operator(caller) => caller.into(),
            Self::Origin(address) => {
                let digest = protocol::digest("draftmesh address", &(identity.secret(), address));
                AccountId::of_address(u64::from_le_bytes(digest))
            }
        }
    }

    fn is_keyless(self) -> bool {
        matches!(self, Self::Origin(_))
    }
}

/// Every caller's requests on one gateway.
#[derive(Clone)]
pub(crate) struct Quotas(Arc<Mutex<QuotaTable>>);

struct QuotaTable {
    identity: Identity,
    capacity: usize,
    in_progress: usize,
    /// How many of the requests in progress are patrons'. They have one share between them, however
    /// many addresses they come from.
    keyless: usize,
    accounts: SweptMap<QuotaOwner, Account>,
    memory: Memory,
    traffic: Traffic,
}

struct Account {
    /// For each [`RequestKind`].
    usages: [Usage; 3],
    ledger_turns: Arc<Semaphore>,
}

/// A request in progress, until this is dropped.
pub(crate) struct Permit {
    quotas: Quotas,
    owner: QuotaOwner,
    /// Whose share of the gateway and of the anchors the request uses.
    account: AccountId,
    limits: KeyLimits,
    kind: RequestKind,
    reserved_bytes: AtomicUsize,
    /// What it has read from the ledger.
    read_bytes: AtomicUsize,
    charged_as: Mutex<RequestKind>,
    over_quota: Option<ApiError>,
}

impl Quotas {
    /// For at most `capacity` requests at once.
    pub(crate) fn new(
        capacity: usize,
        resident_bytes: watch::Receiver<usize>,
        identity: Identity,
    ) -> Self {
        Self(Arc::new(Mutex::new(QuotaTable {
            identity,
            capacity,
            in_progress: 0,
            keyless: 0,
            accounts: SweptMap::default(),
            memory: Memory::new(resident_bytes),
            traffic: Traffic::default(),
        })))
    }

    pub(crate) fn in_progress(&self) -> usize {
        self.table().in_progress
    }

    /// Charges a request to its caller's quota, or refuses it. Only a request that names no stream
    /// gets 429 here. Any other may be resuming an accepted stream, so it gets 503, which tells the
    /// client to try again.
    pub(crate) fn admit(
        &self,
        owner: QuotaOwner,
        limits: &KeyLimits,
        kind: RequestKind,
    ) -> Result<Permit, ApiError> {
        let (mut table, now) = (self.table(), Instant::now());
        table.accounts.swept(|account| account.usages.iter().all(|usage| usage.is_idle(now)));
        if !table.has_room_for(owner) {
            return Err(no_room(kind, Limit::GatewayRequests));
        }
        let account = table.accounts.entries.entry(owner).or_insert_with(Account::new);
        // A new account's limiters are younger than `now`, and at that time would allow one request too few.
        let mut charge =
            |kind| account.usage(kind).charge(&allowance(limits, kind), Instant::now());
        let too_many = |_| busy("this key has sent this gateway too many repeats and resumes");
        let (charged_as, over_quota) = match kind {
            RequestKind::New => charge(kind).map(|()| (kind, None))?,
            RequestKind::Resume => charge(kind).map(|()| (kind, None)).map_err(too_many)?,
            RequestKind::Repeat => match charge(RequestKind::New) {
                Ok(()) => (RequestKind::New, None),
                Err(over) => charge(kind).map(|()| (kind, Some(over))).map_err(too_many)?,
            },
        };
        table.in_progress += 1;
        table.keyless += usize::from(owner.is_keyless());
        let (charged_as, account) = (Mutex::new(charged_as), owner.account(&table.identity));
        drop(table);
        let permit = Permit {
            quotas: self.clone(),
            owner,
            account,
            kind,
            reserved_bytes: AtomicUsize::new(0),
            read_bytes: AtomicUsize::new(0),
            limits: *limits,
            charged_as,
            over_quota,
        };
        if !matches!(owner, QuotaOwner::Operator(_)) {
            permit.reserve_memory(CONNECTION_BYTES)?;
        }
        Ok(permit)
    }

    /// Whether a caller who holds nothing would get the memory for a connection.
    pub(super) fn has_memory(&self) -> bool {
        self.table().memory.room_of(AccountId::default()) >= CONNECTION_BYTES
    }

    fn table(&self) -> MutexGuard<'_, QuotaTable> {
        self.0.lock().expect("no holder panics")
    }
}

impl QuotaTable {
    fn has_room_for(&self, owner: QuotaOwner) -> bool {
        let own = self.accounts.entries.get(&owner).map_or(0, Account::in_progress);
        let held = if owner.is_keyless() { self.keyless } else { own };
        held < (self.capacity - self.in_progress) * SHARE_OF_FREE_ROOM
    }

    fn account(&mut self, permit: &Permit) -> &mut Account {
        self.accounts.entries.get_mut(&permit.owner).expect("it was admitted")
    }
}

impl Account {
    fn new() -> Self {
        let ledger_turns = Arc::new(Semaphore::new(LEDGER_TURNS));
        Self { usages: [(); 3].map(|()| Usage::new()), ledger_turns }
    }

    fn usage(&mut self, kind: RequestKind) -> &mut Usage {
        &mut self.usages[kind as usize]
    }

    fn in_progress(&self) -> usize {
        self.usages.iter().map(|usage| usage.in_progress).sum()
    }
}

impl Permit {
    /// Whose share of the anchors the request uses.
    pub(crate) fn account(&self) -> AccountId {
        self.account
    }

    /// Sets `bytes` of the gateway's memory aside until the request has been answered.
    pub(crate) fn reserve_memory(&self, bytes: usize) -> Result<(), ApiError> {
        if self.reserved_bytes.load(Ordering::Relaxed) + bytes > LARGEST_SHARE {
            let message = "this request needs more memory than a gateway gives to any; split it into smaller ones";
            return Err(ApiError::new(StatusCode::BAD_REQUEST, "request_too_large", message));
        }
        if !self.quotas.table().memory.reserve(self.account, bytes) {
            return Err(no_room(self.kind, Limit::GatewayMemory));
        }
        self.reserved_bytes.fetch_add(bytes, Ordering::Relaxed);
        Ok(())
    }

    /// Gives back `bytes` that were set aside, and have proved needless.
    pub(crate) fn release_memory(&self, bytes: usize) {
        self.reserved_bytes.fetch_sub(bytes, Ordering::Relaxed);
        self.quotas.table().memory.release(self.account, bytes);
    }

    /// Reserves whatever is still needed for the request to hold `bytes` in all.
    pub(super) fn cover(&self, bytes: usize) -> Result<(), ApiError> {
        self.reserve_memory(bytes.saturating_sub(self.reserved_bytes.load(Ordering::Relaxed)))
    }

    /// Counts `bytes` that are to be parsed, or that pass between this gateway and an anchor.
    pub(crate) fn charge_traffic(&self, bytes: usize) -> Result<(), ApiError> {
        if bytes <= UNMETERED_TRAFFIC_BYTES {
            return Ok(());
        }
        let reason = "you are sending large requests too fast";
        self.try_traffic(bytes).map_err(|wait| match self.kind {
            RequestKind::New => ApiError::over_quota(format!("{reason}; slow down"), wait),
            RequestKind::Repeat | RequestKind::Resume => busy(reason),
        })
    }

    /// Waits until the account's traffic allowance has room for `bytes` that are read from the
    /// ledger. Small reads are free only until a request's total passes the threshold, since one
    /// short request can read many streams.
    pub(crate) async fn pay_for_read(&self, bytes: usize) -> Result<(), ApiError> {
        if self.read_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes <= UNMETERED_TRAFFIC_BYTES {
            return Ok(());
        }
        let paid = async {
            while let Err(wait) = self.try_traffic(bytes) {
                sleep(wait).await;
            }
        };
        timeout(LEDGER_WAIT, paid).await.map_err(|_| asking_too_much())
    }

    /// Waits for a turn to make a costly request to the ledger: reading a stored response or
    /// running the tokenizer, whose answers are of unknown size until they have come. The limit on a
    /// key's requests does not bound these.
    pub(crate) async fn turn_at_ledger(&self) -> Result<OwnedSemaphorePermit, ApiError> {
        let ledger_turns = self.quotas.table().account(self).ledger_turns.clone();
        let turn = timeout(LEDGER_WAIT, ledger_turns.acquire_owned()).await;
        Ok(turn.map_err(|_| asking_too_much())?.expect("the semaphore is never closed"))
    }

    fn try_traffic(&self, bytes: usize) -> Result<(), Duration> {
        let may_start = self.may_start();
        self.quotas.table().traffic.charge(self.account, may_start, bytes)
    }

    /// The most streams that the account may have running. The ledger counts them, since a stream
    /// can outlive its request.
    pub(crate) fn at_once(&self) -> Option<NonZeroU32> {
        self.limits.at_once
    }

    /// Whether this request may start a new stream. If not, it can only find an existing one.
    pub(crate) fn may_start(&self) -> bool {
        *self.charged_as() == RequestKind::New
    }

    /// The error to send if this request turns out to be new. It is set when the caller is over its
    /// quota, and the request was let in only because it might be a repeat.
    pub(crate) fn over_quota(&self) -> Option<ApiError> {
        self.over_quota.clone()
    }

    /// Moves the charge from the quota for new streams to the allowance for repeats, once the
    /// ledger has said that the stream already exists.
    pub(crate) fn recount_as_repeat(&self) {
        let (mut table, mut charged_as) = (self.quotas.table(), self.charged_as());
        let (account, limits) = (table.account(self), allowance(&self.limits, RequestKind::Repeat));
        if *charged_as == RequestKind::New
            && account.usage(RequestKind::Repeat).charge(&limits, Instant::now()).is_ok()
        {
            account.usage(RequestKind::New).refund(&self.limits);
            *charged_as = RequestKind::Repeat;
        }
    }

    fn charged_as(&self) -> MutexGuard<'_, RequestKind> {
        self.charged_as.lock().expect("no holder panics")
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut table = self.quotas.table();
        table.memory.release(self.account, *self.reserved_bytes.get_mut());
        table.in_progress -= 1;
        table.keyless -= usize::from(self.owner.is_keyless());
        table.account(self).usage(*self.charged_as()).in_progress -= 1;
    }
}

/// The limits on one kind of request, for a caller whose key has these `limits`.
fn allowance(limits: &KeyLimits, kind: RequestKind) -> KeyLimits {
    if kind == RequestKind::New {
        return *limits;
    }
    let readers = |streams: NonZeroU32| streams.saturating_mul(READERS_PER_STREAM);
    KeyLimits {
        at_once: limits.at_once.map(|most| readers(most).max(MIN_READERS)),
        per_minute: limits.per_minute.map(|most| most.max(MIN_READS_PER_MINUTE)),
        ..*limits
    }
}

fn no_room(kind: RequestKind, limit: Limit) -> ApiError {
    match kind {
        RequestKind::New => Refusal::Full { limit, retry_after: RETRY_AFTER }.into(),
        RequestKind::Repeat | RequestKind::Resume => busy("this gateway has no room"),
    }
}

fn asking_too_much() -> ApiError {
    busy("you are asking for stored replies or tokens too fast")
}

fn busy(reason: &str) -> ApiError {
    let message = format!("{reason}; try again, here or at another gateway");
    ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "gateway_busy", message).retry_after(RETRY_AFTER)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_gateway_gives_a_request_its_memory_or_says_that_it_never_will() {
        let (quotas, limits) =
            (Quotas::new(90, watch::channel(0).1, Identity::unchecked()), KeyLimits::default());
        let permit =
            quotas.admit(QuotaOwner::Caller(CallerId(1)), &limits, RequestKind::New).unwrap();
        let error = std::iter::repeat_with(|| permit.reserve_memory(1 << 20)).find_map(Result::err);
        assert_eq!(axum::response::IntoResponse::into_response(error.unwrap()).status(), 400);
    }

    #[test]
    fn an_address_has_one_account_in_a_cluster_which_no_one_outside_can_work_out() {
        let [own, other] = [(); 2].map(|()| secrets::Certificates::new(&[]).unwrap());
        let account = |it: &secrets::Certificates| {
            let identity = Identity::new(&it.authority, &it.gateway).unwrap();
            QuotaOwner::Origin([10, 0, 0, 7].into()).account(&identity)
        };
        assert_eq!(account(&own), account(&own));
        assert_ne!(account(&own), account(&other));
    }

    #[test]
    fn patrons_at_many_addresses_still_leave_room_for_a_key() {
        let (quotas, limits) =
            (Quotas::new(90, watch::channel(0).1, Identity::unchecked()), KeyLimits::default());
        let flood = || -> Vec<Permit> {
            let patrons = (0..200).map(|host| QuotaOwner::Origin([10, 0, 0, host].into()));
            patrons
                .filter_map(|patron| quotas.admit(patron, &limits, RequestKind::New).ok())
                .collect()
        };
        drop(flood());
        let held = flood();
        assert_eq!(held.len(), 80);
        assert!(quotas.admit(QuotaOwner::Caller(CallerId(1)), &limits, RequestKind::New).is_ok());
    }
}
