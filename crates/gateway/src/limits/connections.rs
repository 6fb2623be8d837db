//! The limit on connections, and which are evicted to keep it.
//!
//! A connection cannot be evicted while it serves a request with a valid key. At any other time it
//! is *pending*, and a new connection may evict it. No address has a limit on its connections,
//! since a whole library may share one address.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::http::HeaderMap;
use axum::http::request::Parts;
use link::{Identity, PendingConnections};
use protocol::CallerId;
use secrets::{Grant, KeyLimits, Keyring};
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep_until};

use crate::http::error::ApiError;
use crate::limits::memory::CROWDED_RESIDENT_BYTES;
use crate::limits::proxies::{TrustedProxy, client_address};
use crate::limits::quotas::{Permit, QuotaOwner, Quotas};
use crate::limits::request_kind::RequestKind;
use crate::limits::turns::{self, Payer, Turns};
use crate::limits::unmetered::UnmeteredRequests;

/// One place in this many is kept for pending connections and never given to a running request, so
/// that a new client can always connect.
const PENDING_SHARE: usize = 8;
/// How many pending connections are kept while memory is short.
const PENDING_WHEN_CROWDED: usize = 512;
/// However many unmetered requests its address has sent, a connection gets an answer this often, and
/// its first at once. A whole library may be one address, where one client must not delay the others.
const SLOWEST_PACE: Duration = Duration::from_millis(100);
/// The quota of the patrons at one address. It is ample for a large branch.
const PATRONS_AT_ONCE: Option<NonZeroU32> = NonZeroU32::new(128);
const PATRONS_PER_MINUTE: Option<NonZeroU32> = NonZeroU32::new(1200);

/// What all connections share.
pub(crate) struct ConnectionLimits {
    max_connections: usize,
    behind_proxy: bool,
    trusted_proxies: Vec<TrustedProxy>,
    pending: PendingConnections,
    quotas: Quotas,
    unmetered: UnmeteredRequests,
    turns: Turns,
    keys: Keyring,
}

/// One connection. Each of its requests carries a clone.
#[derive(Clone)]
pub(crate) struct ClientConnection {
    limits: Arc<ConnectionLimits>,
    from: IpAddr,
    serving: watch::Sender<Option<Admitted>>,
    client: Arc<Mutex<Client>>,
    /// When it last had an answer that was charged to no quota.
    last_unmetered: Arc<Mutex<Option<Instant>>>,
}

/// Whoever sent a connection's latest request. All that is counted by address is counted for this
/// client, so that the clients of a trusted proxy do not share its limits.
struct Client {
    address: IpAddr,
    turns: Arc<Semaphore>,
}

/// A request in progress.
struct Admitted {
    /// The grant of the request's key. `None` for a patron.
    grant: Option<Arc<Grant>>,
    accounts_turns: Arc<Semaphore>,
    permit: Arc<Permit>,
}

/// Dropping this says that the connection's request has been answered.
pub(crate) struct RequestGuard(ClientConnection);

impl ConnectionLimits {
    pub(crate) fn new(
        max_connections: usize,
        behind_proxy: bool,
        trusted_proxies: Vec<TrustedProxy>,
        keys: Keyring,
        resident_bytes: watch::Receiver<usize>,
        identity: Identity,
    ) -> Arc<Self> {
        let capacity = max_connections - max_connections / PENDING_SHARE;
        let quotas = Quotas::new(capacity, resident_bytes, identity);
        Arc::new(Self {
            max_connections,
            behind_proxy,
            trusted_proxies,
            pending: PendingConnections::default(),
            quotas,
            unmetered: UnmeteredRequests::default(),
            turns: Turns::default(),
            keys,
        })
    }

    fn client_at(&self, address: IpAddr) -> Client {
        Client { address, turns: self.turns.of(Payer::Origin(link::origin(address))) }
    }

    /// Evicts most pending connections if the process holds too much memory. Those of the addresses
    /// that have most go first.
    pub(crate) fn shed_if_crowded(&self, resident_bytes: usize) {
        if resident_bytes > CROWDED_RESIDENT_BYTES {
            self.pending.trim(PENDING_WHEN_CROWDED);
        }
    }
}

impl ClientConnection {
    pub(crate) fn new(limits: Arc<ConnectionLimits>, from: IpAddr) -> Self {
        let client = Arc::new(Mutex::new(limits.client_at(from)));
        let (serving, last_unmetered) = (watch::Sender::new(None), Arc::default());
        Self { limits, from, serving, client, last_unmetered }
    }

    /// Does the connection's `work` within the share of the threads that belongs to the account
    /// that it serves, or else to its address.
    pub(crate) async fn take_turns<T>(&self, work: impl Future<Output = T>) -> T {
        let turns = || match &*self.serving.borrow() {
            Some(request) => request.accounts_turns.clone(),
            None => self.client().turns.clone(),
        };
        turns::take(turns, work).await
    }

    pub(crate) fn of(request: &Parts) -> &Self {
        request.extensions.get().expect("every request comes from a connection")
    }

    pub(crate) fn begin_request(&self, headers: &HeaderMap) -> RequestGuard {
        let address = client_address(self.from, headers, &self.limits.trusted_proxies);
        if address != self.client().address {
            *self.client() = self.limits.client_at(address);
            // This moves it to that address among the pending connections.
            self.serving.send_modify(|_| {});
        }
        RequestGuard(self.clone())
    }

    /// Whether the gateway has the memory for a new caller's request.
    pub(crate) fn has_memory(&self) -> bool {
        self.limits.quotas.has_memory()
    }

    fn client(&self) -> MutexGuard<'_, Client> {
        self.client.lock().expect("no holder panics")
    }

    /// Charges the current request to `grant`.
    pub(crate) fn admit(
        &self,
        grant: Arc<Grant>,
        kind: RequestKind,
    ) -> Result<Arc<Permit>, ApiError> {
        let owner = match grant.kind {
            secrets::Kind::OperatorKey => QuotaOwner::Operator(grant.caller()),
            _ => QuotaOwner::Caller(grant.caller()),
        };
        let permit = self.limits.quotas.admit(owner, &grant.limits, kind)?;
        Ok(self.serve(Some(grant), permit))
    }

    /// Charges the current request to its client's address, since a patron can make up any number
    /// of secrets. Behind a proxy, with none trusted to give that address, all patrons share whatever
    /// the API keys leave free.
    pub(crate) fn admit_patron(
        &self,
        patron: CallerId,
        kind: RequestKind,
    ) -> Result<Arc<Permit>, ApiError> {
        let (at_once, per_minute, none) =
            (PATRONS_AT_ONCE, PATRONS_PER_MINUTE, KeyLimits::default());
        let trusted = &self.limits.trusted_proxies;
        let (owner, limits) = if self.limits.behind_proxy && trusted.is_empty() {
            (QuotaOwner::Caller(patron.account()), none)
        } else {
            let origin = link::origin(self.client().address);
            (QuotaOwner::Origin(origin), KeyLimits { at_once, per_minute, ..none })
        };
        Ok(self.serve(None, self.limits.quotas.admit(owner, &limits, kind)?))
    }

    fn serve(&self, grant: Option<Arc<Grant>>, permit: Permit) -> Arc<Permit> {
        let permit = Arc::new(permit);
        let accounts_turns = self.limits.turns.of(Payer::Account(permit.account()));
        self.serving.send_replace(Some(Admitted { grant, accounts_turns, permit: permit.clone() }));
        permit
    }

    /// Returns when the connection is evicted, or its key has been revoked.
    pub(crate) async fn until_evicted(&self) {
        let ConnectionLimits { max_connections, pending, quotas, keys, .. } = &*self.limits;
        let mut serving = self.serving.subscribe();
        loop {
            let admitted =
                serving.borrow_and_update().as_ref().map(|request| request.grant.clone());
            match admitted {
                Some(Some(grant)) => tokio::select! {
                    biased;
                    _ = serving.changed() => {}
                    () = keys.until_revoked(&grant) => return,
                },
                Some(None) => serving.changed().await.expect("this holds the sender"),
                None => {
                    let place = pending.enter(self.client().address);
                    pending.trim((max_connections - quotas.in_progress()).max(1));
                    if place.during(serving.changed()).await.is_none() {
                        return;
                    }
                }
            }
        }
    }
}

impl RequestGuard {
    /// Charges the request's caller for an answer of `bytes`, unless its handler has reserved as much.
    pub(crate) fn cover(&self, bytes: usize) -> Result<(), ApiError> {
        self.0.serving.borrow().as_ref().map_or(Ok(()), |request| request.permit.cover(bytes))
    }

    /// Waits before an answer is sent, if its request was charged to no quota and its address has sent
    /// too many of those.
    pub(crate) async fn pace(&self) {
        let ClientConnection { limits, serving, last_unmetered, .. } = &self.0;
        if serving.borrow().is_some() {
            return;
        }
        let last_unmetered = || last_unmetered.lock().expect("no holder panics");
        let (now, last) = (Instant::now(), *last_unmetered());
        let address = self.0.client().address;
        if let (Some(due), Some(last)) = (limits.unmetered.charge(address, now), last) {
            sleep_until(due.min(last + SLOWEST_PACE)).await;
        }
        *last_unmetered() = Some(Instant::now());
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.serving.send_replace(None);
    }
}
