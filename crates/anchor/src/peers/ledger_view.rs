//! What the server for peers knows of the ledger, and whether that is recent enough to act on.
//!
//! An anchor that has just started, or is cut off, cannot know which join tokens have been added or
//! revoked. So it judges no token, gives peers nothing, and sends them on to the other anchors.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use ledger::Ledger;
use protocol::Address;
use protocol::download::SharedWeights;
use secrets::Keyring;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

const CONFIRM_EVERY: Duration = Duration::from_millis(250);
/// How long a confirmation holds. Every node must hang up on a revoked token within this time.
const MAX_AGE: Duration = Duration::from_secs(2);
/// How long a new connection waits for a confirmation.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
/// An anchor that restarts beside a quorum has rejoined by then, and need not read its disk twice.
const LONGEST_REJOIN: Duration = Duration::from_secs(3);

/// The default has no ledger behind it, so it is always current and restricts nothing.
#[derive(Default)]
pub struct LedgerView {
    ledger: Option<Ledger>,
    /// The keyring has every change that was committed before this time.
    confirmed: watch::Sender<Option<Instant>>,
    /// Where the other anchors took peers before this one restarted.
    stored_addresses: watch::Sender<Vec<Address>>,
}

impl LedgerView {
    pub(crate) fn new(ledger: Ledger) -> Self {
        Self { ledger: Some(ledger), ..Self::default() }
    }

    /// Keeps `keyring` up to date, and notes each time that a quorum confirms it.
    pub(crate) async fn follow(&self, keyring: Keyring) -> Infallible {
        let Some(ledger) = &self.ledger else { return std::future::pending().await };
        let reading = async {
            sleep(LONGEST_REJOIN).await;
            self.stored_addresses.send_replace(ledger.stored_peer_addresses().await);
            std::future::pending().await
        };
        tokio::select! { biased; () = ledger.joined() => {}, () = reading => {} }
        self.stored_addresses.send_replace(Vec::new());
        let (mut grants, mut followed) = (ledger.grants(), None);
        grants.mark_changed();
        let confirm_at = async |time| {
            sleep_until(time).await;
            let asked = Instant::now();
            (asked, ledger.catch_up().await.is_ok())
        };
        let mut confirming = pin!(confirm_at(Instant::now()));
        loop {
            let answer = tokio::select! {
                biased;
                answer = &mut confirming => Some(answer),
                Ok(()) = grants.changed() => None,
            };
            if answer.is_none() || grants.has_changed().unwrap_or(false) || followed != ledger.id()
            {
                let latest = grants.borrow_and_update().clone();
                followed = ledger.id();
                keyring.follow(followed, &latest);
                // An operator's order has read this anchor's log, or has given it up.
                keyring.drop_carried();
            }
            let Some((asked, is_confirmed)) = answer else { continue };
            if is_confirmed {
                self.confirmed.send_replace(Some(asked));
            }
            confirming.set(confirm_at(asked + CONFIRM_EVERY));
        }
    }

    /// Waits a while for a confirmation that still holds, and returns whether there is one.
    pub(super) async fn becomes_current(&self) -> bool {
        self.is_confirmed(|at| at.elapsed() < MAX_AGE).await
    }

    /// Waits a while for the keyring to have all that is committed by now, and returns whether it does.
    pub(super) async fn catches_up(&self) -> bool {
        let now = Instant::now();
        self.is_confirmed(|at| at >= now).await
    }

    async fn is_confirmed(&self, is_recent: impl Fn(Instant) -> bool) -> bool {
        let mut confirmed = self.confirmed.subscribe();
        let waiting = confirmed.wait_for(|at| at.is_some_and(&is_recent));
        self.ledger.is_none() || timeout(CONFIRMATION_TIMEOUT, waiting).await.is_ok()
    }

    /// Resolves once the latest confirmation no longer holds.
    pub(super) async fn until_stale(&self) {
        if self.ledger.is_none() {
            return std::future::pending().await;
        }
        let latest = || *self.confirmed.borrow();
        while let Some(at) = latest().filter(|at| at.elapsed() < MAX_AGE) {
            sleep_until(at + MAX_AGE).await;
        }
    }

    /// What peers may fetch of the target, if that is known.
    pub(super) fn shared_weights(&self) -> Option<SharedWeights> {
        let Some(ledger) = &self.ledger else { return Some(SharedWeights::All) };
        ledger.peer_access().map(|access| access.weights)
    }

    /// Where those of the cluster's anchors that are available take peers.
    pub(super) fn available_addresses(&self) -> Vec<Address> {
        let available = self.ledger.iter().flat_map(Ledger::members).filter(|it| it.is_available());
        available.map(|it| it.peer_address).filter(|address| !address.is_empty()).collect()
    }

    /// Where the cluster's anchors take peers, as far as this one knows.
    pub(super) fn addresses(&self) -> Vec<Address> {
        let members = self.ledger.iter().flat_map(Ledger::members).map(|it| it.peer_address);
        let stored = self.stored_addresses.borrow().clone();
        members.chain(stored).filter(|address| !address.is_empty()).collect()
    }
}
