//! API keys, operator keys and join tokens, as a cluster knows them.
//!
//! The ledger, each node's memory and each secrets folder hold a [`Grants`]. Nothing is ever removed
//! from one, and a grant's [`Status`] only advances. So copies can be merged in any order, and no
//! old copy can bring back a revoked key.

mod provisional;

use std::fmt;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use self::provisional::Provenance;
pub use self::provisional::{UnixMillis, Voters};
use crate::changes::ChangeId;
use crate::integrity::CheckedMap;
use crate::{AccountId, CallerId, JoinTokenId, Privacy};

/// What a secret is for. Each secret has exactly one purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// Lets an application call the API.
    ApiKey,
    /// Lets a peer join and draft.
    JoinToken,
    /// Lets an operator use the dashboard.
    OperatorKey,
}

impl fmt::Display for Kind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::ApiKey => "api-key",
            Self::JoinToken => "join-token",
            Self::OperatorKey => "operator-key",
        })
    }
}

/// The limits on a secret. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct KeyLimits {
    /// For an API key: the least privacy that its streams have.
    pub privacy: Privacy,
    /// For an API key: the most streams that it may have running, and requests at one gateway.
    pub at_once: Option<NonZeroU32>,
    /// For an API key: the most requests that one gateway takes from it in a minute.
    pub per_minute: Option<NonZeroU32>,
    /// For a join token: its peers may see streams that are limited to trusted peers.
    pub trusted: bool,
    /// For a join token: the most peers that may be joined with it, in the whole cluster.
    pub terminals: Option<NonZeroU32>,
}

/// Whether a grant is in force, and whether the ledger has committed that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Status {
    /// Accepted by the nodes that know of it, but not yet committed to the ledger.
    #[default]
    Adding,
    /// In force, and in the ledger.
    Active,
    /// Refused by the nodes that know of the revocation, which is not yet committed to the ledger.
    Revoking,
    /// Revoked, and the ledger has committed that.
    Revoked,
}

/// All that a cluster keeps of one key or token.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// This field comes first so that, of two copies of a grant, the one with the later status
    /// compares as greater.
    #[serde(default)]
    pub status: Status,
    /// What the operator calls it.
    pub name: String,
    /// What it is for.
    pub kind: Kind,
    /// Its limits.
    #[serde(alias = "terms")]
    pub limits: KeyLimits,
    digest: String,
    #[serde(default)]
    provenance: Provenance,
}

impl Grant {
    /// Makes the grant for `secret`. It keeps only the secret's digest.
    pub fn new(name: &str, kind: Kind, limits: KeyLimits, secret: &str) -> Self {
        let (digest, provenance) = (digest(secret), Provenance::default());
        Self { status: Status::Adding, name: name.into(), kind, limits, digest, provenance }
    }

    /// Whether its secret is accepted.
    pub fn is_in_force(&self) -> bool {
        self.status <= Status::Active
    }

    /// Whether the ledger is known to have it as it is here.
    pub fn is_committed(&self) -> bool {
        matches!(self.status, Status::Active | Status::Revoked)
    }

    /// The same grant, as the ledger records it.
    pub fn committed(&self) -> Self {
        let status = if self.is_in_force() { Status::Active } else { Status::Revoked };
        Self { status, ..self.clone() }
    }

    /// The change that revokes it.
    pub fn revoked(&self) -> Self {
        Self { status: Status::Revoking, ..self.clone() }
    }

    /// The id of whoever holds this key. It is the same on every gateway.
    pub fn caller(&self) -> CallerId {
        let id = blake3::derive_key("draftmesh caller", self.digest.as_bytes());
        CallerId::of_key(u64::from_le_bytes(*id.first_chunk().expect("a digest has 32 bytes")))
    }

    /// The id of this join token. It is the same on every anchor.
    pub fn token_id(&self) -> JoinTokenId {
        JoinTokenId(self.caller().0)
    }
}

/// What an operator asks for through a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyChange {
    /// Which request this is, and who made it.
    pub id: ChangeId,
    /// What to do.
    pub action: KeyAction,
}

/// An addition or a revocation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyAction {
    /// Put this grant in force.
    Add(Grant),
    /// Revoke whatever has this name when the ledger applies the change.
    Revoke(String),
}

/// Why a [`KeyChange`] was not made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyRefusal {
    /// The request's operator key is unknown or has been revoked.
    NotAnOperator,
    /// Another key or token in force has the new one's name.
    NameTaken,
    /// No operator key would be left.
    LastOperatorKey,
    /// No key or token in force has the name that was to be revoked.
    NoSuchName,
}

/// All the grants that one node, folder or ledger knows of, revoked ones included.
///
/// Grants are looked up by the secret's digest, so the time that a look-up takes reveals nothing
/// about any secret. Each is [verified](crate::integrity) whenever it is read. A damaged one would
/// otherwise be merged into every other copy, if it compared as later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Grant>", into = "Vec<Grant>")]
pub struct Grants {
    by_digest: CheckedMap<String, Grant>,
    /// The digest of each account's key.
    digests: CheckedMap<AccountId, String>,
}

impl Grants {
    /// Adds each of `grants` that is new or has a later status. Returns whether anything changed.
    pub fn merge(&mut self, grants: impl IntoIterator<Item = Grant>) -> bool {
        let fresh: Vec<_> = grants.into_iter().filter(|grant| !self.covers(grant)).collect();
        if fresh.is_empty() {
            return false;
        }
        let before = self.by_digest.clone();
        for grant in fresh {
            let grant = self.latest(&grant).unwrap_or(&grant).merged_with(&grant);
            self.digests.insert(grant.caller().into(), grant.digest.clone());
            self.by_digest.insert(grant.digest.clone(), grant);
        }
        self.revoke_unlisted_additions();
        self.by_digest != before
    }

    /// Commits `grants`, which come from a folder or an operator. Only the ledger calls this.
    pub fn record(&mut self, grants: Vec<Grant>, voters: Voters) {
        let held = self.clone();
        self.merge(grants.iter().map(Grant::committed));
        if let Voters::Several(date) = voters {
            // A key that was already revoked here must not get credit for what has only now arrived.
            self.seal(&held, date);
            self.seal(&self.clone(), date);
        }
    }

    /// Applies an operator's change, either whole or not at all. Only the ledger calls this. So a
    /// change that is logged after its operator key was revoked is refused, even if the gateway had
    /// not heard of the revocation.
    pub fn apply(
        &mut self,
        operator: CallerId,
        action: &KeyAction,
        voters: Voters,
    ) -> Result<(), KeyRefusal> {
        if !self.is_operator(operator) {
            return Err(KeyRefusal::NotAnOperator);
        }
        let fresh: Vec<_> = match action {
            KeyAction::Add(new) if self.named(&new.name).next().is_some() => {
                return Err(KeyRefusal::NameTaken);
            }
            KeyAction::Add(new) => {
                let provenance = Provenance::of_addition(operator, voters);
                vec![Grant { provenance, ..new.committed() }]
            }
            KeyAction::Revoke(name) => {
                self.named(name).map(|it| it.revoked().committed()).collect()
            }
        };
        if fresh.is_empty() {
            return Err(KeyRefusal::NoSuchName);
        }
        if self.operators().all(|operator| fresh.iter().any(|it| it.digest == operator.digest)) {
            return Err(KeyRefusal::LastOperatorKey);
        }
        self.record(fresh, voters);
        Ok(())
    }

    /// Whether `caller` holds an operator key that is in force.
    pub fn is_operator(&self, caller: CallerId) -> bool {
        self.operators().any(|operator| operator.caller() == caller)
    }

    fn operators(&self) -> impl Iterator<Item = &Grant> {
        self.iter().filter(|grant| grant.is_in_force() && grant.kind == Kind::OperatorKey)
    }

    /// Whether this has `grant`, or a later copy of it.
    pub fn covers(&self, grant: &Grant) -> bool {
        self.latest(grant).is_some_and(|own| own == grant || *own == own.merged_with(grant))
    }

    /// This set's copy of `grant`.
    pub fn latest(&self, grant: &Grant) -> Option<&Grant> {
        self.by_digest.get(&grant.digest)
    }

    /// The grant of an account's key. Patrons have none.
    pub fn of(&self, account: AccountId) -> Option<&Grant> {
        self.by_digest.get(self.digests.get(&account)?)
    }

    /// Whether the account's key has been revoked. An unknown key has not: a gateway may have read
    /// it from its folder before the ledger has committed it.
    pub fn is_revoked(&self, account: AccountId) -> bool {
        self.of(account).is_some_and(|grant| !grant.is_in_force())
    }

    /// The grant for `secret`, if it is in force.
    pub fn find(&self, secret: &str) -> Option<&Grant> {
        self.by_digest.get(&digest(secret)).filter(|grant| grant.is_in_force())
    }

    /// Whether this has a grant for `secret`, in force or not.
    pub fn knows(&self, secret: &str) -> bool {
        self.by_digest.get(&digest(secret)).is_some()
    }

    /// All of them.
    pub fn iter(&self) -> impl Iterator<Item = &Grant> {
        self.by_digest.values()
    }

    /// Those in force, by kind and name.
    pub fn in_force(&self) -> Vec<Grant> {
        let mut grants: Vec<_> = self.iter().filter(|grant| grant.is_in_force()).cloned().collect();
        grants.sort_by_key(|grant| (grant.kind, grant.name.clone()));
        grants
    }

    /// The grants in force that have this name. There can be two only if two servers added the same
    /// name at the same moment.
    pub fn named(&self, name: &str) -> impl Iterator<Item = &Grant> {
        self.iter().filter(move |grant| grant.is_in_force() && grant.name == name)
    }
}

impl From<Vec<Grant>> for Grants {
    fn from(list: Vec<Grant>) -> Self {
        let mut grants = Self::default();
        grants.merge(list);
        grants
    }
}

impl From<Grants> for Vec<Grant> {
    fn from(grants: Grants) -> Self {
        grants.iter().cloned().collect()
    }
}

/// The digest under which a secret is stored. Every secret holds 128 random bits, so it cannot be
/// guessed and a slow password hash is not needed.
fn digest(secret: &str) -> String {
    let mut hasher = blake3::Hasher::new_derive_key("draftmesh secret");
    hasher.update(secret.as_bytes()).finalize().to_string()
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::Voters::Several;
    use super::*;

    pub(super) fn operator(name: &str) -> Grant {
        Grant::new(name, Kind::OperatorKey, KeyLimits::default(), name)
    }

    pub(super) fn revoke(name: &str) -> KeyAction {
        KeyAction::Revoke(name.into())
    }

    #[test]
    fn of_two_operators_who_revoke_each_other_the_second_can_do_nothing_more() {
        let mut keys = Grants::from(["ann", "bob", "cy"].map(operator).to_vec());
        assert_eq!(keys.apply(operator("ann").caller(), &revoke("bob"), Several(None)), Ok(()));
        let (before, bob) = (keys.clone(), operator("bob").caller());
        for action in [revoke("ann"), KeyAction::Add(operator("back door"))] {
            assert_eq!(keys.apply(bob, &action, Several(None)), Err(KeyRefusal::NotAnOperator));
        }
        assert_eq!(keys, before);
    }

    #[test]
    fn an_operator_may_retire_its_own_key_unless_it_is_the_last() {
        let mut keys = Grants::from(["ann", "bob"].map(operator).to_vec());
        let mut retire = |name| keys.apply(operator(name).caller(), &revoke(name), Several(None));
        assert_eq!(retire("ann"), Ok(()));
        assert_eq!(retire("bob"), Err(KeyRefusal::LastOperatorKey));
    }

    #[test]
    fn a_key_or_a_revocation_that_has_gone_bad_is_neither_acted_on_nor_passed_on() {
        fn only(keys: &mut Grants) -> &mut Grant {
            keys.by_digest.damage().values_mut().next().unwrap()
        }
        let revoked = Grant::new("app", Kind::ApiKey, KeyLimits::default(), "app").revoked();
        let account = revoked.caller().into();
        let sound = Grants::from(vec![revoked.committed()]);
        let stops = |read: &dyn Fn()| catch_unwind(AssertUnwindSafe(read)).is_err();
        let harms: [fn(&mut Grants); 4] = [
            |keys| only(keys).status = Status::Active,
            |keys| only(keys).kind = Kind::OperatorKey,
            |keys| only(keys).limits.trusted = true,
            |keys| {
                let (digest, grant) = keys.by_digest.damage().pop_first().unwrap();
                keys.by_digest.damage().insert(digest.to_uppercase(), grant);
            },
        ];
        for harm in harms {
            let mut keys = sound.clone();
            harm(&mut keys);
            assert!(stops(&|| _ = keys.find("app")));
            assert!(stops(&|| _ = keys.is_revoked(account)));
            assert!(stops(&|| _ = sound.clone().merge(keys.iter().cloned())));
            assert!(stops(&|| _ = crate::encode(&keys)));
        }
        let mut keys = sound.clone();
        let (_, digest) = keys.digests.damage().pop_first().unwrap();
        keys.digests.damage().insert(AccountId::default(), digest);
        assert!(sound.is_revoked(account) && stops(&|| _ = keys.is_revoked(account)));
    }

    #[test]
    fn an_api_key_changes_nothing_and_a_name_is_given_once() {
        let api = |secret| Grant::new("app", Kind::ApiKey, KeyLimits::default(), secret);
        let mut keys = Grants::from(vec![operator("ann")]);
        let mut add =
            |asker, new| keys.apply(operator(asker).caller(), &KeyAction::Add(new), Several(None));
        assert_eq!(add("ann", api("one")), Ok(()));
        assert_eq!(add("ann", api("two")), Err(KeyRefusal::NameTaken));
        assert_eq!(add("one", operator("bob")), Err(KeyRefusal::NotAnOperator));
    }
}
