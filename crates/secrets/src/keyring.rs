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
pub struct Keyring {
    known: watch::Sender<Export>,
    /// Revocations that hold under every ledger.
    permanent: Arc<Grants>,
    /// Revocations from a former ledger, on which no operator has decided. They are kept apart, so that they
    /// reach no secrets folder, from which a recovery would import them unasked.
    carried: watch::Sender<Grants>,
}

impl Keyring {
    /// A keyring that accepts `grants` until it follows a ledger.
    pub fn of(grants: impl IntoIterator<Item = Grant>) -> Self {
        Self { known: watch::Sender::new(Export::of(grants)), ..Self::default() }
    }

    /// Refuses the keys that `export` has revoked, whichever ledger it comes to follow.
    pub fn keeping_revocations(self, export: &Export) -> Self {
        let revoked = export.revocations().keys;
        self.merge(revoked.iter().cloned());
        Self { permanent: Arc::new(revoked), ..self }
    }

    /// Also accepts `secret`, with no limits.
    pub fn with(self, kind: Kind, secret: &str) -> Self {
        self.merge([Grant::new("unnamed", kind, KeyLimits::default(), secret)]);
        self
    }

    /// Adds each of `grants` that is new or newly revoked.
    pub fn merge(&self, grants: impl IntoIterator<Item = Grant>) {
        self.known.send_if_modified(|known| known.keys.merge(grants));
    }

    /// Takes in what a replica of `ledger` has. The replica may lag, so this undoes nothing that
    /// another replica has told of. It does drop the keys of any other ledger.
    pub fn follow(&self, ledger: Option<LedgerId>, grants: &Grants) {
        if self.known.borrow().ledger == ledger {
            self.merge(grants.iter().cloned());
        } else {
            self.replace(ledger, grants);
        }
    }

    /// Accepts exactly the keys that `ledger` has.
    pub fn replace(&self, ledger: Option<LedgerId>, grants: &Grants) {
        let mut new = Export { ledger, keys: grants.clone(), ..Export::default() };
        new.keys.merge(self.permanent.iter().cloned());
        self.known.send_if_modified(|known| std::mem::replace(known, new) != *known);
    }

    /// Refuses the keys that its ledger has lost, which has only `kept` left. They count as revoked, since a
    /// folder's copy of one ledger's keys never shrinks.
    pub fn refuse_all_but(&self, kept: &Grants) {
        self.merge(self.all().iter().filter(|it| kept.latest(it).is_none()).map(Grant::revoked));
    }

    /// Goes on refusing the keys that are revoked now, under any ledger, until their revocations are
    /// [settled](Self::settle_revocations).
    pub fn carry_revocations(&self) {
        let revoked = Vec::from(self.known.borrow().revocations().keys);
        self.carried.send_if_modified(|carried| carried.merge(revoked));
    }

    /// Stops carrying each revocation that `is_settled`, since the ledger has it or an operator has declined it.
    pub fn settle_revocations(&self, is_settled: impl Fn(&Grant) -> bool) {
        self.carried.send_modify(|carried| {
            *carried = Vec::from_iter(carried.iter().filter(|it| !is_settled(it)).cloned()).into();
        });
    }

    /// The revocations that it still carries.
    pub fn carried_revocations(&self) -> Vec<Grant> {
        self.carried.borrow().iter().cloned().collect()
    }

    /// All that it knows of, revoked ones included.
    pub fn all(&self) -> Grants {
        self.known.borrow().keys.clone()
    }

    /// Those in force, by kind and name.
    pub fn grants(&self) -> Vec<Grant> {
        self.known.borrow().keys.in_force()
    }

    /// Watches its keys, and the ledger that they are of.
    pub fn subscribe(&self) -> watch::Receiver<Export> {
        self.known.subscribe()
    }

    /// What `secret` is granted, if it is of this `kind`.
    pub fn find(&self, kind: Kind, secret: &str) -> Option<Arc<Grant>> {
        let grant = self.known.borrow().keys.find(secret).filter(|it| it.kind == kind).cloned()?;
        (!self.carried.borrow().covers(&grant)).then(|| Arc::new(grant))
    }

    /// Whether it has heard of `secret`, even if only of its revocation.
    pub fn knows(&self, secret: &str) -> bool {
        self.known.borrow().keys.knows(secret)
    }

    /// Whether `caller` holds a key that has been revoked.
    pub fn is_revoked(&self, caller: CallerId) -> bool {
        self.known.borrow().keys.is_revoked(caller.into()) || self.is_carried(caller)
    }

    /// Whether `caller` holds an operator key that is in force.
    pub fn is_operator(&self, caller: CallerId) -> bool {
        self.known.borrow().keys.is_operator(caller) && !self.is_carried(caller)
    }

    fn is_carried(&self, caller: CallerId) -> bool {
        self.carried.borrow().is_revoked(caller.into())
    }

    /// Returns within half a second of the grant's being revoked or dropped.
    pub async fn until_revoked(&self, grant: &Grant) {
        while self.known.borrow().keys.latest(grant).is_some_and(Grant::is_in_force)
            && !self.carried.borrow().covers(grant)
        {
            sleep(CHECK_EVERY).await;
        }
    }
}
