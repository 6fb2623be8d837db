//! The keys and tokens that a running node accepts.

use std::sync::Arc;
use std::time::Duration;

use protocol::CallerId;
use protocol::cluster::LedgerId;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::{Export, Grant, Grants, KeyLimits, Kind};

/// How often each connection checks whether its key has been revoked. With thousands of
/// connections, a timer for each costs less than a shared signal.
const CHECK_EVERY: Duration = Duration::from_millis(500);

/// The keys and tokens that a running node accepts. They are a copy of one ledger's, and never a
/// mixture of two. Clones change together.
#[derive(Clone, Debug, Default)]
pub struct Keyring(watch::Sender<Export>, Arc<Grants>);

impl Keyring {
    /// A keyring that accepts `grants` until it follows a ledger.
    pub fn of(grants: impl IntoIterator<Item = Grant>) -> Self {
        Self(watch::Sender::new(Export::of(grants)), Arc::default())
    }

    /// Refuses the keys that `export` has revoked, whichever ledger it comes to follow.
    pub fn keeping_revocations(self, export: &Export) -> Self {
        let revoked = export.revocations().keys;
        self.merge(revoked.iter().cloned());
        Self(self.0, Arc::new(revoked))
    }

    /// Also accepts `secret`, with no limits.
    pub fn with(self, kind: Kind, secret: &str) -> Self {
        self.merge([Grant::new("unnamed", kind, KeyLimits::default(), secret)]);
        self
    }

    /// Adds each of `grants` that is new or newly revoked.
    pub fn merge(&self, grants: impl IntoIterator<Item = Grant>) {
        self.0.send_if_modified(|known| known.keys.merge(grants));
    }

    /// Takes in what a replica of `ledger` has. The replica may lag, so this undoes nothing that
    /// another replica has told of. It does drop the keys of any other ledger.
    pub fn follow(&self, ledger: Option<LedgerId>, grants: &Grants) {
        if self.0.borrow().ledger == ledger {
            self.merge(grants.iter().cloned());
        } else {
            self.replace(ledger, grants);
        }
    }

    /// Accepts exactly the keys that `ledger` has.
    pub fn replace(&self, ledger: Option<LedgerId>, grants: &Grants) {
        let mut new = Export { ledger, keys: grants.clone(), ..Export::default() };
        new.keys.merge(self.1.iter().cloned());
        self.0.send_if_modified(|known| std::mem::replace(known, new) != *known);
    }

    /// Refuses the keys that its ledger has lost, which has only `kept` left. They count as revoked, since a
    /// folder's copy of one ledger's keys never shrinks.
    pub fn refuse_all_but(&self, kept: &Grants) {
        self.merge(self.all().iter().filter(|it| kept.latest(it).is_none()).map(Grant::revoked));
    }

    /// All that it knows of, revoked ones included.
    pub fn all(&self) -> Grants {
        self.0.borrow().keys.clone()
    }

    /// Those in force, by kind and name.
    pub fn grants(&self) -> Vec<Grant> {
        self.0.borrow().keys.in_force()
    }

    /// Watches its keys, and the ledger that they are of.
    pub fn subscribe(&self) -> watch::Receiver<Export> {
        self.0.subscribe()
    }

    /// What `secret` is granted, if it is of this `kind`.
    pub fn find(&self, kind: Kind, secret: &str) -> Option<Arc<Grant>> {
        self.0.borrow().keys.find(secret).filter(|grant| grant.kind == kind).cloned().map(Arc::new)
    }

    /// Whether it has heard of `secret`, even if only of its revocation.
    pub fn knows(&self, secret: &str) -> bool {
        self.0.borrow().keys.knows(secret)
    }

    /// Whether `caller` holds a key that has been revoked.
    pub fn is_revoked(&self, caller: CallerId) -> bool {
        self.0.borrow().keys.is_revoked(caller.into())
    }

    /// Whether `caller` holds an operator key that is in force.
    pub fn is_operator(&self, caller: CallerId) -> bool {
        self.0.borrow().keys.is_operator(caller)
    }

    /// Returns within half a second of the grant's being revoked or dropped.
    pub async fn until_revoked(&self, grant: &Grant) {
        while self.0.borrow().keys.latest(grant).is_some_and(Grant::is_in_force) {
            sleep(CHECK_EVERY).await;
        }
    }
}
