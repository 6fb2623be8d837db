//! Revokes the keys that a revoked operator key adds on an old copy of a lone anchor.
//!
//! A lone anchor cannot know whether it has been restored from an image, and so whether the key that
//! asks for a change has been revoked since. The keys that it adds are *provisional*: they record
//! their author. When a ledger with several voters holds the revocation of an operator key, it
//! *seals* that key with a list of the key's additions that the ledger holds. One that is not on
//! the list was made behind that ledger's back, and every copy revokes it.
//!
//! Nothing here puts a key back in force. Lists only shrink, so the order of merges does not matter.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Grant, Grants, Kind, Status};
use crate::CallerId;

/// How many anchors have voted in the ledger that commits a change of keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Voters {
    /// Only one, which may be an old copy of a cluster that has grown.
    One,
    /// More than one, so an old copy would have been noticed.
    Several,
}

/// Who added a grant, and which grants it added. The default is for one that depends on no other.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Provenance {
    /// Its author, if a lone anchor added it.
    pub(super) added_by: Option<CallerId>,
    /// Once it is sealed, those of its provisional additions that may stay in force.
    seal: Option<BTreeSet<CallerId>>,
}

impl Grant {
    fn awaits_seal(&self) -> bool {
        self.kind == Kind::OperatorKey
            && self.status == Status::Revoked
            && self.provenance.seal.is_none()
    }

    fn sealed_with(&self, additions: BTreeSet<CallerId>) -> Self {
        let provenance = Provenance { seal: Some(additions), ..self.provenance };
        Self { status: Status::Revoked, provenance, ..self.clone() }
    }

    /// Combines two copies of a grant. If two ledgers have sealed it, both must list an addition.
    pub(super) fn merged_with(&self, other: &Self) -> Self {
        let (own, its) = (&self.provenance, &other.provenance);
        let seal = [&own.seal, &its.seal].into_iter().flatten().cloned().reduce(|a, b| &a & &b);
        let provenance = Provenance { added_by: own.added_by.max(its.added_by), seal };
        Self { provenance, ..self.max(other).clone() }
    }
}

impl Grants {
    /// Whether an operator key has been revoked, and no ledger with several voters has sealed it.
    pub fn awaits_seal(&self) -> bool {
        self.iter().any(Grant::awaits_seal)
    }

    /// Seals the operator keys that await it both here and in `held`, which is this set or an
    /// earlier state of it. Each seal lists only the additions that `held` has.
    pub(super) fn seal(&mut self, held: &Self) {
        let is_due =
            |it: &&Grant| it.awaits_seal() && self.latest(it).is_some_and(Grant::awaits_seal);
        let additions = held.additions();
        let sealed = |author: &Grant| {
            let added = additions.get(&author.caller()).into_iter().flatten();
            author.sealed_with(added.map(Grant::caller).collect())
        };
        self.merge(Vec::from_iter(held.iter().filter(is_due).map(sealed)));
    }

    /// The provisional grants, by author. A search for each author would stall the ledger, since a
    /// thief can make every key one.
    fn additions(&self) -> BTreeMap<CallerId, Vec<Grant>> {
        let mut additions = BTreeMap::<_, Vec<_>>::new();
        for grant in self.iter() {
            if let Some(author) = grant.provenance.added_by {
                additions.entry(author).or_default().push(grant.clone());
            }
        }
        additions
    }

    /// Revokes each provisional key that its author's seal does not list, and all that it added.
    pub(super) fn revoke_unlisted_additions(&mut self) {
        let is_author = |it: &&Grant| it.kind == Kind::OperatorKey && it.provenance.seal.is_some();
        let mut authors: Vec<_> = self.iter().filter(is_author).cloned().collect();
        let additions = self.additions();
        while let Some(author) = authors.pop() {
            let listed = author.provenance.seal.as_ref().expect("it is sealed");
            let added = additions.get(&author.caller()).into_iter().flatten();
            let unlisted = added.filter(|it| !listed.contains(&it.caller()));
            for revoked in unlisted.map(|it| it.sealed_with(BTreeSet::new())) {
                if self.latest(&revoked) != Some(&revoked) {
                    self.by_digest.insert(revoked.digest.clone(), revoked.clone());
                    authors.push(revoked);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
