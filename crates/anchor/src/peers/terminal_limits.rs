//! Enforces each join token's limit on its number of terminals, across the whole cluster.
//!
//! An anchor claims in the ledger as many places as it has peers with a limited token, and welcomes
//! them once that is committed. One claim covers all of them, so peers cannot flood the ledger.
//! A cell counts only up to its lease, and asks the directory for more.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use directory::Borrower;
use ledger::{Ledger, TerminalClaim};
use protocol::JoinTokenId;
use protocol::cells::leases::LeaseAnswer;
use secrets::Grant;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

const CLAIM_EVERY: Duration = Duration::from_millis(100);
/// How long a peer's claim may wait for the ledger. It is less than a peer waits for its welcome.
const DECISION_TIMEOUT: Duration = Duration::from_secs(2);

/// A token with this many more peers here than twice its limit has any further one refused at once, so
/// that those which wait cannot take all of the anchor's sockets.
const SPARE_WAITERS: usize = 16;

/// The peers of one anchor whose tokens are limited.
#[derive(Default)]
pub struct TerminalLimits {
    tokens: Mutex<BTreeMap<JoinTokenId, Holders>>,
    arrival: Notify,
    borrower: Option<Borrower>,
}

struct Holders {
    limit: u32,
    /// The peers that have or want a place, in the order in which they came. Each is sent `true`
    /// once it has a place, and is dropped if it is refused one.
    peers: Vec<watch::Sender<bool>>,
}

/// One peer's place, or its wait for one. Dropping this gives it up.
pub(super) struct Place(Option<(u32, watch::Receiver<bool>)>);

/// Why a peer gets no place.
#[derive(Debug, thiserror::Error)]
pub(super) enum NoPlace {
    #[error("this join token is in use by all of its {0} terminals")]
    AtLimit(u32),
    #[error("this anchor cannot count a join token's terminals without a quorum")]
    NoQuorum,
    #[error("this join token's places are leased to other cells, and cannot be moved just now")]
    Elsewhere,
}

impl TerminalLimits {
    pub(crate) fn new(borrower: Borrower) -> Self {
        Self { borrower: Some(borrower), ..Self::default() }
    }

    pub(super) async fn place_for(&self, grant: &Grant) -> Result<Place, NoPlace> {
        let deadline = Instant::now() + DECISION_TIMEOUT;
        loop {
            let mut place = self.claim(grant);
            let outcome = place.until_granted(deadline).await.map(|()| place);
            let (Err(NoPlace::AtLimit(_)), Some(borrower)) = (&outcome, &self.borrower) else {
                return outcome;
            };
            match borrower.for_terminal(grant.caller().into(), deadline).await {
                LeaseAnswer::TryAgain | LeaseAnswer::Contested => {}
                LeaseAnswer::AtLimit => return outcome,
                LeaseAnswer::Unavailable => {
                    // The peer is about to be sent on. If no cell has a place, this keeps it from spinning.
                    sleep_until(deadline).await;
                    return Err(NoPlace::Elsewhere);
                }
            }
        }
    }

    fn claim(&self, grant: &Grant) -> Place {
        Place(grant.limits.terminals.map(|limit| {
            let (limit, (decision, decided)) = (limit.get(), watch::channel(false));
            let mut tokens = self.tokens();
            let holders =
                tokens.entry(grant.token_id()).or_insert(Holders { limit, peers: vec![] });
            if holders.peers.len() < 2 * limit as usize + SPARE_WAITERS {
                holders.peers.push(decision);
            }
            self.arrival.notify_one();
            (limit, decided)
        }))
    }

    /// Keeps this anchor's claims in the ledger up to date, for ever.
    pub(crate) async fn enforce(self: Arc<Self>, ledger: Ledger) {
        self.arrival.notified().await;
        loop {
            let claims = self.claims();
            if let Some(granted) = ledger.claim_terminals(&claims).await {
                let mut tokens = self.tokens();
                for TerminalClaim { token, wanted, .. } in &claims {
                    let granted = granted.get(token).map_or(0, |&places| places as usize);
                    let peers =
                        &mut tokens.get_mut(token).expect("only this task removes any").peers;
                    // Drop the peers that were refused a place. Any beyond `wanted` came after this
                    // claim was made, and will be in the next.
                    peers.drain(granted..*wanted as usize);
                    peers[..granted].iter().for_each(|peer| {
                        peer.send_if_modified(|has_place| !std::mem::replace(has_place, true));
                    });
                }
            }
            sleep(CLAIM_EVERY).await;
        }
    }

    fn claims(&self) -> Vec<TerminalClaim> {
        let mut tokens = self.tokens();
        tokens.values_mut().for_each(|holders| holders.peers.retain(|it| !it.is_closed()));
        tokens.retain(|_, holders| !holders.peers.is_empty());
        let claim = |(&token, holders): (_, &Holders)| TerminalClaim {
            token,
            wanted: holders.peers.len() as u32,
            limit: holders.limit,
        };
        tokens.iter().map(claim).collect()
    }

    fn tokens(&self) -> MutexGuard<'_, BTreeMap<JoinTokenId, Holders>> {
        self.tokens.lock().expect("no holder panics")
    }
}

impl Place {
    async fn until_granted(&mut self, deadline: Instant) -> Result<(), NoPlace> {
        let Some((limit, decided)) = &mut self.0 else { return Ok(()) };
        match timeout_at(deadline, decided.wait_for(|&has_place| has_place)).await {
            Ok(Ok(_)) => Ok(()),
            Ok(Err(_)) => Err(NoPlace::AtLimit(*limit)),
            Err(_) => Err(NoPlace::NoQuorum),
        }
    }

    /// Resolves if the peer loses its place. That can happen if this anchor was evicted, and its
    /// places were given to others.
    pub(super) async fn until_lost(&mut self) {
        let Some((_, decided)) = &mut self.0 else { return pending().await };
        while decided.changed().await.is_ok() {}
    }
}
