//! API keys, operator keys and join tokens, as a cluster knows them.
//!
//! Only the ledger changes them. Within one ledger a grant is never removed and a revocation is never
//! undone, so copies of its [`Grants`] can be merged in any order.

use std::collections::BTreeSet;
use std::fmt;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::changes::ChangeId;
use crate::cluster::names;
use crate::integrity::{Checked, CheckedMap};
use crate::{AccountId, CallerId, CellId, JoinTokenId, Privacy};

const MAX_NAME_CHARACTERS: usize = 64;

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

/// All that a cluster keeps of one key or token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// What the operator calls it.
    pub name: String,
    /// What it is for.
    pub kind: Kind,
    /// Its limits.
    pub limits: KeyLimits,
    digest: String,
    is_revoked: bool,
}

impl Grant {
    /// Makes the grant for `secret`. It keeps only the secret's digest.
    pub fn new(name: &str, kind: Kind, limits: KeyLimits, secret: &str) -> Self {
        Self::with_digest(name, kind, limits, digest(secret))
    }

    /// Makes the grant for a secret of which only the digest is known.
    pub fn with_digest(name: &str, kind: Kind, limits: KeyLimits, digest: String) -> Self {
        Self { name: name.into(), kind, limits, digest, is_revoked: false }
    }

    /// Whether its secret is accepted.
    pub fn is_in_force(&self) -> bool {
        !self.is_revoked
    }

    /// The same grant, once it has been revoked.
    pub fn revoked(&self) -> Self {
        Self { is_revoked: true, ..self.clone() }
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

/// Checks the name of a new key or token, or says what a name may be. Two names that differ must look
/// different, or an operator could revoke the wrong key. `.` and `..` cannot be part of a URL's path.
pub fn check_name(name: &str) -> Result<(), &'static str> {
    // Besides quotes and backslashes, `escape_debug` changes only what cannot be seen.
    let unquoted = name.replace(['"', '\'', '\\'], "");
    let is_visible = unquoted.escape_debug().eq(unquoted.chars());
    let is_plain = name.split(' ').all(|word| !word.is_empty()) && !matches!(name, "." | "..");
    (is_visible && is_plain && name.chars().count() <= MAX_NAME_CHARACTERS).then_some(()).ok_or(
        "give a name of 1 to 64 visible characters, with single spaces only between words, and \
         other than `.` or `..`",
    )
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum KeyRefusal {
    /// The request's operator key is unknown or has been revoked.
    #[error("the operator key is not in force")]
    NotAnOperator,
    /// Another key or token in force has the new one's name.
    #[error("a key or token has that name already; choose another, or revoke it first")]
    NameTaken,
    /// No operator key would be left.
    #[error(
        "that is the last operator key; first make another, with `draftmesh secrets add DIR operator-key NAME` on a server"
    )]
    LastOperatorKey,
    /// No key or token in force has the name that was to be revoked.
    #[error("no key or token has that name")]
    NoSuchName,
    /// The ledger is a cell's.
    #[error("this cluster is a cell of a larger service, so only its directory can change keys")]
    AskDirectory,
    /// The directory has the revocation, and will send it to these cells when they answer.
    #[error(
        "the key may still work in {}, which did not answer; it is revoked everywhere else, and \
         will be there too once they can be reached. Repeat this to check",
        names(.0)
    )]
    Unconfirmed(Vec<CellId>),
    /// The directory has the new key, but may have been replaced.
    #[error(
        "the directory can reach no cell, so the key may not work; once it can, revoke that name and add it again"
    )]
    NotCopied,
}

/// All the grants that one node, folder or ledger knows of, revoked ones included.
///
/// Grants are looked up by the secret's digest, so the time that a look-up takes reveals nothing
/// about any secret. Each is [verified](crate::integrity) whenever it is read. A damaged one would
/// otherwise be passed on to other copies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Grant>", into = "Vec<Grant>")]
pub struct Grants {
    by_digest: CheckedMap<String, Grant>,
    /// The digest of each account's key.
    digests: CheckedMap<AccountId, String>,
    /// The digests of the grants in force, by name, and of the operator keys among them. With these, a
    /// change takes no longer among thousands of keys, while every stream waits for the ledger.
    by_name: CheckedMap<String, BTreeSet<String>>,
    operators: Checked<BTreeSet<String>>,
}

impl Grants {
    /// Adds each of `grants` that is new or newly revoked. Returns whether anything changed.
    pub fn merge(&mut self, grants: impl IntoIterator<Item = Grant>) -> bool {
        let mut has_changed = false;
        for grant in grants {
            if !self.covers(&grant) {
                self.index(&grant);
                self.digests.insert(grant.caller().into(), grant.digest.clone());
                self.by_digest.insert(grant.digest.clone(), grant);
                has_changed = true;
            }
        }
        has_changed
    }

    /// Brings the indexes of the grants in force up to date with one that is new or newly revoked.
    fn index(&mut self, grant: &Grant) {
        let update = |digests: &mut BTreeSet<String>| match grant.is_in_force() {
            true => digests.insert(grant.digest.clone()),
            false => digests.remove(&grant.digest),
        };
        let Grant { name, kind, .. } = self.latest(grant).unwrap_or(grant).clone();
        let mut namesakes = self.by_name.get(&name).cloned().unwrap_or_default();
        update(&mut namesakes);
        self.by_name.insert(name, namesakes);
        if kind == Kind::OperatorKey {
            self.operators.edit(update);
        }
    }

    /// Makes a change, either whole or not at all.
    pub fn apply(&mut self, action: &KeyAction) -> Result<(), KeyRefusal> {
        let changed: Vec<_> = match action {
            KeyAction::Add(new) if self.named(&new.name).next().is_some() => {
                return Err(KeyRefusal::NameTaken);
            }
            KeyAction::Add(new) => vec![new.clone()],
            KeyAction::Revoke(name) => self.named(name).map(Grant::revoked).collect(),
        };
        if changed.is_empty() {
            return Err(KeyRefusal::NoSuchName);
        }
        self.merge(changed);
        Ok(())
    }

    /// Makes a change for the holder of an operator key, who may not lock all operators out. So a
    /// change that is logged after its operator key was revoked is refused, even if the gateway had
    /// not heard of the revocation.
    pub fn apply_for(&mut self, operator: CallerId, action: &KeyAction) -> Result<(), KeyRefusal> {
        match action {
            _ if !self.is_operator(operator) => Err(KeyRefusal::NotAnOperator),
            KeyAction::Revoke(name) if self.operators().all(|it| it.name == *name) => {
                Err(KeyRefusal::LastOperatorKey)
            }
            _ => self.apply(action),
        }
    }

    /// Whether `caller` holds an operator key that is in force.
    pub fn is_operator(&self, caller: CallerId) -> bool {
        self.operators().any(|operator| operator.caller() == caller)
    }

    fn operators(&self) -> impl Iterator<Item = &Grant> {
        self.operators.verified().iter().filter_map(|digest| self.by_digest.get(digest))
    }

    /// Whether this has `grant`, and its revocation if it is revoked.
    pub fn covers(&self, grant: &Grant) -> bool {
        self.latest(grant).is_some_and(|own| own.is_revoked || !grant.is_revoked)
    }

    /// Its revocations that `other` lacks.
    pub fn revoked_but_not_in(&self, other: &Self) -> impl Iterator<Item = Grant> {
        self.iter().filter(|grant| grant.is_revoked && !other.covers(grant)).cloned()
    }

    /// This set's copy of `grant`.
    pub fn latest(&self, grant: &Grant) -> Option<&Grant> {
        self.by_digest.get(&grant.digest)
    }

    /// The grant of an account's key. Patrons have none.
    pub fn of(&self, account: AccountId) -> Option<&Grant> {
        self.by_digest.get(self.digests.get(&account)?)
    }

    /// Whether the account's key has been revoked. An unknown key has not: a gateway may have heard
    /// of it from a replica that is further on.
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

    /// How many additions and revocations it holds.
    pub fn revision(&self) -> u64 {
        self.iter().map(|grant| 1 + u64::from(grant.is_revoked)).sum()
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

    /// The grants in force that have this name. There can be two only if a founding imported
    /// folders that had each given the name to another key.
    pub fn named(&self, name: &str) -> impl Iterator<Item = &Grant> {
        self.by_name.get(name).into_iter().flatten().filter_map(|digest| self.by_digest.get(digest))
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

    use super::*;

    fn operator(name: &str) -> Grant {
        Grant::new(name, Kind::OperatorKey, KeyLimits::default(), name)
    }

    fn revoke(name: &str) -> KeyAction {
        KeyAction::Revoke(name.into())
    }

    #[test]
    fn of_two_operators_who_revoke_each_other_the_second_can_do_nothing_more() {
        let mut keys = Grants::from(["ann", "bob", "cy"].map(operator).to_vec());
        assert_eq!(keys.apply_for(operator("ann").caller(), &revoke("bob")), Ok(()));
        let (before, bob) = (keys.clone(), operator("bob").caller());
        for action in [revoke("ann"), KeyAction::Add(operator("back door"))] {
            assert_eq!(keys.apply_for(bob, &action), Err(KeyRefusal::NotAnOperator));
        }
        assert_eq!(keys, before);
    }

    #[test]
    fn an_operator_may_retire_its_own_key_unless_it_is_the_last() {
        let mut keys = Grants::from(["ann", "bob"].map(operator).to_vec());
        let mut retire = |name| keys.apply_for(operator(name).caller(), &revoke(name));
        assert_eq!(retire("ann"), Ok(()));
        assert_eq!(retire("bob"), Err(KeyRefusal::LastOperatorKey));
    }

    #[test]
    fn a_key_or_a_revocation_that_has_gone_bad_is_neither_acted_on_nor_passed_on() {
        fn only(keys: &mut Grants) -> &mut Grant {
            keys.by_digest.damage().get_mut(&digest("app")).unwrap()
        }
        let revoked = Grant::new("app", Kind::ApiKey, KeyLimits::default(), "app").revoked();
        let account = revoked.caller().into();
        let sound = Grants::from(vec![revoked]);
        let stops = |read: &dyn Fn()| catch_unwind(AssertUnwindSafe(read)).is_err();
        let harms: [fn(&mut Grants); 4] = [
            |keys| only(keys).is_revoked = false,
            |keys| only(keys).kind = Kind::OperatorKey,
            |keys| only(keys).limits.trusted = true,
            |keys| {
                let (digest, grant) =
                    keys.by_digest.damage().remove_with_key(&digest("app")).unwrap();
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
        let digest = keys.digests.damage().remove(&account).unwrap();
        keys.digests.damage().insert(AccountId::default(), digest);
        assert!(sound.is_revoked(account) && stops(&|| _ = keys.is_revoked(account)));
    }

    #[test]
    fn an_api_key_changes_nothing_and_a_name_is_given_once() {
        let api = |secret| Grant::new("app", Kind::ApiKey, KeyLimits::default(), secret);
        let mut keys = Grants::from(vec![operator("ann")]);
        let mut add = |asker, new| keys.apply_for(operator(asker).caller(), &KeyAction::Add(new));
        assert_eq!(add("ann", api("one")), Ok(()));
        assert_eq!(add("ann", api("two")), Err(KeyRefusal::NameTaken));
        assert_eq!(add("one", operator("bob")), Err(KeyRefusal::NotAnOperator));
    }

    #[test]
    fn no_copy_undoes_a_revocation() {
        let (ann, mut keys) = (operator("ann"), Grants::default());
        assert!(keys.merge([ann.revoked(), ann.clone()]));
        assert!(!keys.merge([ann.clone()]));
        assert_eq!(keys.apply(&KeyAction::Add(ann)), Ok(()));
        assert!(keys.knows("ann") && keys.find("ann").is_none());
    }

    #[test]
    fn a_new_name_cannot_be_mistaken_for_another_and_any_old_one_can_be_revoked() {
        for name in
            ["catalogue", "East branch", "a/b", "Ann's \"own\"", "सूची", "...", &"é".repeat(64)]
        {
            assert_eq!(check_name(name), Ok(()), "{name}");
        }
        let odd = ["", ".", "..", "a ", " a", "a  b", "a\tb", "a\u{a0}b", "a\u{200b}", "\u{202e}a"];
        for name in odd.into_iter().chain([&*"a".repeat(65)]) {
            assert!(check_name(name).is_err(), "{name:?}");
            assert_eq!(Grants::from(vec![operator(name)]).apply(&revoke(name)), Ok(()));
        }
    }
}
