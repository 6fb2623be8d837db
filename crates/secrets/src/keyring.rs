//! The keys and tokens that a running node accepts.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use protocol::CallerId;
use protocol::cluster::LedgerId;
use protocol::history::History;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::{Export, Grant, Grants, KeyLimits, Kind};

/// How often each connection checks whether its key has been revoked. With thousands of
/// connections, a timer for each costs less than a shared signal.
const CHECK_EVERY: Duration = Duration::from_millis(500);

/// The keys and tokens that a running node accepts. They are a copy of one ledger's, and never a
/// mixture of two. Clones change together.
///
/// It forgets no revocation by itself. One that its next ledger lacks is *carried*: the key stays refused
/// until that ledger has the revocation too, or an operator has [declined](Self::obey_declines) it.
#[derive(Clone, Debug, Default)]
pub struct Keyring {
    known: watch::Sender<KnownKeys>,
    /// Revocations that hold under every ledger.
    permanent: Arc<Grants>,
}

/// All that a [`Keyring`] has heard.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct KnownKeys {
    /// The keys of the ledger that it follows.
    pub export: Export,
    /// Revocations from a former ledger, on which no operator has decided. A thief may have made them there,
    /// so they are kept out of the export, from which a recovery would import them unasked.
    pub carried: Grants,
    /// The ids of the declines that it has obeyed. A history keeps them for good, but they say nothing about
    /// a later revocation of the same key.
    pub obeyed: BTreeSet<CallerId>,
}

impl KnownKeys {
    /// The keys that its ledger has in force, and that are refused only because their revocations are carried.
    pub fn disputed(&self) -> impl Iterator<Item = &Grant> {
        self.carried
            .iter()
            .filter_map(|it| self.export.keys.latest(it))
            .filter(|it| self.disputes(it))
    }

    /// Whether a grant of its ledger is one of those.
    fn disputes(&self, grant: &Grant) -> bool {
        grant.is_in_force() && self.carried.covers(grant)
    }

    /// Returns whether any revocation `is_dropped`.
    fn drop_carried(&mut self, is_dropped: impl Fn(&Grant) -> bool) -> bool {
        let kept = self.carried.iter().filter(|it| !is_dropped(it));
        let kept = Grants::from(Vec::from_iter(kept.cloned()));
        std::mem::replace(&mut self.carried, kept) != self.carried
    }

    /// Drops those that its ledger has too.
    fn drop_covered(&mut self) -> bool {
        let kept = Grants::from(self.carried.not_in(&self.export.keys));
        std::mem::replace(&mut self.carried, kept) != self.carried
    }
}

impl From<KnownKeys> for Keyring {
    fn from(known: KnownKeys) -> Self {
        Self { known: watch::Sender::new(known), ..Self::default() }
    }
}

impl Keyring {
    /// A keyring that accepts `grants` until it follows a ledger.
    pub fn of(grants: impl IntoIterator<Item = Grant>) -> Self {
        KnownKeys { export: Export::of(grants), ..KnownKeys::default() }.into()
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
        self.known.send_if_modified(|known| known.export.keys.merge(grants) | known.drop_covered());
    }

    /// Takes in what a replica of `ledger` has. The replica may lag, so this undoes nothing that
    /// another replica has told of. It does drop the keys of any other ledger.
    pub fn follow(&self, ledger: Option<LedgerId>, grants: &Grants) {
        if self.ledger() == ledger {
            self.known.send_if_modified(|it| {
                let has_changed = it.export.keys.absorb(grants);
                if has_changed {
                    it.drop_covered();
                }
                has_changed
            });
        } else {
            self.replace(ledger, grants);
        }
    }

    /// Accepts only the keys that `ledger` has, and carries the revocations that it lacks.
    pub fn replace(&self, ledger: Option<LedgerId>, grants: &Grants) {
        let mut new = Export { ledger, keys: grants.clone(), ..Export::default() };
        new.keys.absorb(&self.permanent);
        self.known.send_if_modified(|known| {
            let former = std::mem::replace(&mut known.export, new);
            known.carried.merge(former.keys.revoked_but_not_in(&known.export.keys));
            known.drop_covered() || former != known.export
        });
    }

    /// Has the next keys that it [follows](Self::follow) replace these, since their ledger has been rolled back.
    pub fn leave_ledger(&self) {
        self.known.send_modify(|known| known.export.ledger = None);
    }

    /// Stops carrying any revocation, so that the ledger alone decides on each key.
    pub fn drop_carried(&self) {
        self.known.send_if_modified(|known| known.drop_carried(|_| true));
    }

    /// Stops carrying the revocations that an operator has declined in the ledger which has this `history` and
    /// these `keys`. Each decline is obeyed once.
    pub fn obey_declines(&self, history: &History, keys: &Grants) {
        self.known.send_if_modified(|known| {
            let mut new = history.declines() - &known.obeyed;
            if new.is_empty() {
                return false;
            }
            // Such a revocation was heard from another part of the service, and may yet come to be carried.
            for grant in known.export.keys.revoked_but_not_in(keys) {
                history.declines_of(grant.caller()).for_each(|id| _ = new.remove(&id));
            }
            known.drop_carried(|it| history.declines_of(it.caller()).any(|id| new.contains(&id)));
            known.obeyed.extend(&new);
            !new.is_empty()
        });
    }

    /// The ledger that it follows.
    pub fn ledger(&self) -> Option<LedgerId> {
        self.known.borrow().export.ledger
    }

    /// All that its ledger has, revoked ones included.
    pub fn all(&self) -> Grants {
        self.known.borrow().export.keys.clone()
    }

    /// Those that are in force in its ledger, by kind and name.
    pub fn grants(&self) -> Vec<Grant> {
        self.all().in_force()
    }

    /// Watches all that it has heard.
    pub fn subscribe(&self) -> watch::Receiver<KnownKeys> {
        self.known.subscribe()
    }

    /// What `secret` is granted, if it is of this `kind`.
    pub fn find(&self, kind: Kind, secret: &str) -> Option<Arc<Grant>> {
        let known = self.known.borrow();
        let grant = known.export.keys.find(secret)?;
        (grant.kind == kind && !known.disputes(grant)).then(|| Arc::new(grant.clone()))
    }

    /// Whether `secret` is that of a [disputed](KnownKeys::disputed) key.
    pub fn is_disputed(&self, secret: &str) -> bool {
        let known = self.known.borrow();
        known.export.keys.find(secret).is_some_and(|grant| known.disputes(grant))
    }

    /// Whether it has heard of `secret`, even if only of its revocation.
    pub fn knows(&self, secret: &str) -> bool {
        let known = self.known.borrow();
        known.export.keys.knows(secret) || known.carried.knows(secret)
    }

    /// Whether `caller` holds a key that has been revoked.
    pub fn is_revoked(&self, caller: CallerId) -> bool {
        let known = self.known.borrow();
        known.export.keys.is_revoked(caller.into()) || known.carried.is_revoked(caller.into())
    }

    /// Whether `caller` holds an operator key that is in force.
    pub fn is_operator(&self, caller: CallerId) -> bool {
        let known = self.known.borrow();
        known.export.keys.is_operator(caller) && !known.carried.is_revoked(caller.into())
    }

    /// Returns within half a second of the grant's being revoked or dropped.
    pub async fn until_revoked(&self, grant: &Grant) {
        let is_in_force = |known: &KnownKeys| {
            known.export.keys.latest(grant).is_some_and(Grant::is_in_force)
                && !known.disputes(grant)
        };
        while is_in_force(&self.known.borrow()) {
            sleep(CHECK_EVERY).await;
        }
    }
}
