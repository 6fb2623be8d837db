//! A whole copy of a cluster's keys. Changing or comparing copies takes time only for what differs.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::merkle_set::MerkleSet;
use super::{Grant, KeyAction, KeyRefusal, Kind, digest};
use crate::integrity::{Checked, CheckedMap, verify};
use crate::{AccountId, CallerId};

/// All the grants that one node, folder or ledger knows of, revoked ones included.
///
/// Grants are looked up by the secret's digest, so the time that a look-up takes reveals nothing
/// about any secret. Each is [verified](crate::integrity) whenever it is read. A damaged one would
/// otherwise be passed on to other copies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Grant>", into = "Vec<Grant>")]
pub struct Grants {
    /// The digests of all grants, and of the revoked ones. They come first, so that copies which differ are
    /// told apart at once.
    added: MerkleSet,
    revoked: MerkleSet,
    by_digest: CheckedMap<String, Grant>,
    /// The digest of each account's key.
    digests: CheckedMap<AccountId, String>,
    /// The digests of the grants in force, by name, and of the operator keys among them. With these, a
    /// change takes no longer among thousands of keys, while every stream waits for the ledger.
    by_name: CheckedMap<String, BTreeSet<String>>,
    operators: Checked<BTreeSet<String>>,
}

/// Lets another node find which of its grants a copy [may lack](Grants::beyond). It takes about 5 KiB.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeysOutline {
    added: Vec<u64>,
    revoked: Vec<u64>,
}

impl Grants {
    /// Adds each of `grants` that is new or newly revoked. Returns whether anything changed.
    pub fn merge(&mut self, grants: impl IntoIterator<Item = Grant>) -> bool {
        let mut has_changed = false;
        for grant in grants {
            if !self.covers(&grant) {
                self.index(&grant);
                self.added.insert(&grant.digest);
                if grant.is_revoked {
                    self.revoked.insert(&grant.digest);
                }
                self.digests.insert(grant.caller().into(), grant.digest.clone());
                self.by_digest.insert(grant.digest.clone(), grant);
                has_changed = true;
            }
        }
        has_changed
    }

    /// Does the same with all of `other`.
    pub fn absorb(&mut self, other: &Self) -> bool {
        if self.revision() == 0 {
            *self = other.clone();
            return other.revision() > 0;
        }
        self.merge(other.not_in(self))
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

    /// Whether this has every grant and revocation of `other`.
    pub fn covers_all(&self, other: &Self) -> bool {
        self.revision() >= other.revision() && other.not_in(self).is_empty()
    }

    /// Its grants that `other` lacks, or has not revoked.
    pub fn not_in(&self, other: &Self) -> Vec<Grant> {
        let mut digests = self.added.difference(&other.added);
        digests.append(&mut self.revoked.difference(&other.revoked));
        self.with_digests(digests)
    }

    /// Its outline.
    pub fn outline(&self) -> KeysOutline {
        KeysOutline { added: self.added.outline(), revoked: self.revoked.outline() }
    }

    /// Its grants that the copy with this `outline` lacks or has not revoked, and the others of their groups.
    pub fn beyond(&self, outline: &KeysOutline) -> Vec<Grant> {
        let mut digests = self.added.beyond(&outline.added);
        digests.append(&mut self.revoked.beyond(&outline.revoked));
        self.with_digests(digests)
    }

    /// Its revocations that `other` lacks.
    pub fn revoked_but_not_in(&self, other: &Self) -> Vec<Grant> {
        self.with_digests(self.revoked.difference(&other.revoked))
    }

    /// A number that is the same for two copies only if they have the same revocations.
    pub fn revocations_hash(&self) -> u128 {
        self.revoked.hash()
    }

    fn with_digests(&self, digests: BTreeSet<&str>) -> Vec<Grant> {
        let found =
            Vec::from_iter(digests.iter().filter_map(|it| self.by_digest.get(*it)).cloned());
        verify(found.len() == digests.len());
        found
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
        self.added.len() + self.revoked.len()
    }

    /// All of them.
    pub fn iter(&self) -> impl Iterator<Item = &Grant> {
        self.by_digest.values()
    }

    /// Those that [`Self::iter`] gives after `grant`.
    pub fn after(&self, grant: &Grant) -> impl Iterator<Item = &Grant> + use<'_> {
        self.by_digest.values_after(grant.digest.clone())
    }

    /// Those in force, by kind and name.
    pub fn in_force(&self) -> Vec<Grant> {
        let mut grants: Vec<_> = self.iter().filter(|grant| grant.is_in_force()).cloned().collect();
        grants.sort_by(|one, other| (one.kind, &one.name).cmp(&(other.kind, &other.name)));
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

#[cfg(test)]
mod tests;
