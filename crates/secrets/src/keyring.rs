//! The keys and tokens that a running node accepts.

use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, stream};
use protocol::CallerId;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::{Grant, Grants, KeyLimits, Kind};

/// How often each connection checks whether its key has been revoked. With thousands of
/// connections, a timer for each costs less than a shared signal.
const CHECK_EVERY: Duration = Duration::from_millis(500);
const REPEAT_EVERY: Duration = Duration::from_millis(250);

/// The keys and tokens that a running node accepts. Clones change together.
#[derive(Clone, Debug, Default)]
pub struct Keyring(watch::Sender<Grants>);

impl Keyring {
    /// Also accepts `secret`, with no limits.
    pub fn with(self, kind: Kind, secret: &str) -> Self {
        self.merge([Grant::new("unnamed", kind, KeyLimits::default(), secret).committed()]);
        self
    }

    /// Adds each of `grants` that is new or has a later status.
    pub fn merge(&self, grants: impl IntoIterator<Item = Grant>) {
        self.0.send_if_modified(|known| known.merge(grants));
    }

    /// All that it knows of, revoked ones included.
    pub fn all(&self) -> Grants {
        self.0.borrow().clone()
    }

    /// Those in force, by kind and name.
    pub fn grants(&self) -> Vec<Grant> {
        self.0.borrow().in_force()
    }

    /// Watches the keyring for changes.
    pub fn subscribe(&self) -> watch::Receiver<Grants> {
        self.0.subscribe()
    }

    /// What `secret` is granted, if it is of this `kind`.
    pub fn find(&self, kind: Kind, secret: &str) -> Option<Arc<Grant>> {
        self.0.borrow().find(secret).filter(|grant| grant.kind == kind).cloned().map(Arc::new)
    }

    /// Whether it has heard of `secret`, even if only of its revocation.
    pub fn knows(&self, secret: &str) -> bool {
        self.0.borrow().knows(secret)
    }

    /// Whether `caller` holds a key that has been revoked.
    pub fn is_revoked(&self, caller: CallerId) -> bool {
        self.0.borrow().is_revoked(caller.into())
    }

    /// Returns within half a second of the grant's being revoked.
    pub async fn until_revoked(&self, grant: &Grant) {
        while self.0.borrow().latest(grant).is_some_and(Grant::is_in_force) {
            sleep(CHECK_EVERY).await;
        }
    }

    /// Yields the grants that this keyring has and `ledger` lacks, at once and then repeatedly
    /// until the ledger has them. These are changes that were made in the secrets folder, or that a
    /// forced recovery has lost. `ledger` is `None` while it is not known.
    pub fn missing_from(
        &self,
        ledger: watch::Receiver<Option<Arc<Grants>>>,
    ) -> impl Stream<Item = Vec<Grant>> + use<> {
        stream::unfold(
            (self.subscribe(), ledger, false),
            async |(mut own, mut ledger, is_repeat)| {
                if is_repeat {
                    sleep(REPEAT_EVERY).await;
                }
                loop {
                    let recorded = ledger.borrow_and_update().clone();
                    let is_missing =
                        |grant: &&Grant| recorded.as_ref().is_some_and(|it| !it.covers(grant));
                    let missing: Vec<_> =
                        own.borrow_and_update().iter().filter(is_missing).cloned().collect();
                    if !missing.is_empty() {
                        return Some((missing, (own, ledger, true)));
                    }
                    tokio::select! {
                        biased;
                        changed = own.changed() => changed.ok()?,
                        changed = ledger.changed() => changed.ok()?,
                    }
                }
            },
        )
    }
}
