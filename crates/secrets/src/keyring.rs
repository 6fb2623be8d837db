//! The keys and tokens that a running node accepts.

use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, stream};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::{Grant, Grants, KeyLimits, Kind};

/// Thousands of connections wait to be revoked, and a timer costs them less than a shared signal.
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

    /// Takes whatever is new or later in `grants`.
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

    /// Follows it.
    pub fn subscribe(&self) -> watch::Receiver<Grants> {
        self.0.subscribe()
    }

    /// What `secret` is granted, if it is of this `kind`.
    pub fn find(&self, kind: Kind, secret: &str) -> Option<Arc<Grant>> {
        self.0.borrow().find(secret).filter(|grant| grant.kind == kind).cloned().map(Arc::new)
    }

    /// Returns within half a second of the grant's being revoked.
    pub async fn until_revoked(&self, grant: &Grant) {
        while self.0.borrow().latest(grant).is_some_and(Grant::is_in_force) {
            sleep(CHECK_EVERY).await;
        }
    }

    /// The changes that the ledger has yet to commit: at once, and again and again until it has.
    pub fn uncommitted(&self) -> impl Stream<Item = Vec<Grant>> + use<> {
        stream::unfold((self.subscribe(), Duration::ZERO), async |(mut grants, pause)| {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            let known =
                grants.wait_for(|all| all.iter().any(|it| !it.is_committed())).await.ok()?;
            let changes = known.iter().filter(|grant| !grant.is_committed()).cloned().collect();
            drop(known);
            Some((changes, (grants, REPEAT_EVERY)))
        })
    }
}
