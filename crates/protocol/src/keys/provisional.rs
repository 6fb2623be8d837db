//! Revokes the keys that a revoked operator key adds on an old copy of a cluster.
//!
//! A lone anchor cannot know whether it has been restored from an image, and so whether the key that
//! asks for a change has been revoked since. The keys that it adds are *provisional*: they record
//! their author. When a ledger with several voters holds the revocation of an operator key, it
//! *seals* that key with a list of the key's additions that the ledger holds. One that is not on
//! the list was made behind that ledger's back, and every copy revokes it.
//!
//! An old copy may also have several voters, if it has grown again. A key that such a ledger adds is
//! dated, as is a seal. If it is not on the list, it is revoked only if it is later than the seal. An
//! earlier one is honest, and was lost in a recovery. A lone anchor's clock may run on from its image,
//! so it dates nothing.
//!
//! Nothing here puts a key back in force. Lists only shrink and seals only get earlier, so the order
//! of merges does not matter.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Grant, Grants, Kind, Status};
use crate::CallerId;

/// How many anchors have voted in the ledger that commits a change of keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Voters {
    /// Only one, which may be an old copy of a cluster that has grown.
    One,
    /// More than one. The change has a date, unless the anchor's clock has never been set.
    Several(Option<UnixMillis>),
}

/// The time since 1970, by one anchor's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnixMillis(pub u64);

/// Who added a grant, and which grants it added. The default is for one that depends on no other.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Provenance {
    /// Its author, if a lone anchor added it or it has a date.
    added_by: Option<CallerId>,
    /// When a ledger with several voters added it.
    added_at: Option<UnixMillis>,
    /// Once it is sealed, those of its additions that stay in force whenever they were made.
    seal: Option<BTreeSet<CallerId>>,
    sealed_at: Option<UnixMillis>,
}

impl Provenance {
    pub(super) fn of_addition(author: CallerId, voters: Voters) -> Self {
        match voters {
            Voters::One => Self { added_by: Some(author), ..Self::default() },
            Voters::Several(added_at) => {
                Self { added_by: added_at.and(Some(author)), added_at, ..Self::default() }
            }
        }
    }

    /// Whether this seal revokes a key that its holder added.
    fn revokes(&self, addition: &Grant) -> bool {
        let is_later = |added_at| self.sealed_at.is_some_and(|sealed_at| sealed_at < added_at);
        self.seal.as_ref().is_some_and(|listed| !listed.contains(&addition.caller()))
            && addition.provenance.added_at.is_none_or(is_later)
    }
}

impl Grant {
    fn awaits_seal(&self) -> bool {
        self.kind == Kind::OperatorKey
            && self.status == Status::Revoked
            && self.provenance.seal.is_none()
    }

    fn sealed_with(&self, additions: BTreeSet<CallerId>, sealed_at: Option<UnixMillis>) -> Self {
        let provenance = Provenance { seal: Some(additions), sealed_at, ..self.provenance };
        Self { status: Status::Revoked, provenance, ..self.clone() }
    }

    /// Combines two copies of a grant. If two ledgers have sealed it, both must list an addition.
    pub(super) fn merged_with(&self, other: &Self) -> Self {
        let (own, its) = (&self.provenance, &other.provenance);
        let seal = [&own.seal, &its.seal].into_iter().flatten().cloned().reduce(|a, b| &a & &b);
        let sealed_at = own.sealed_at.into_iter().chain(its.sealed_at).min();
        let (added_by, added_at) = (own.added_by, own.added_at).max((its.added_by, its.added_at));
        let provenance = Provenance { added_by, added_at, seal, sealed_at };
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
    pub(super) fn seal(&mut self, held: &Self, date: Option<UnixMillis>) {
        let is_due =
            |it: &&Grant| it.awaits_seal() && self.latest(it).is_some_and(Grant::awaits_seal);
        let additions = held.additions();
        let sealed = |author: &Grant| {
            let added = additions.get(&author.caller()).into_iter().flatten();
            author.sealed_with(added.map(Grant::caller).collect(), date)
        };
        self.merge(Vec::from_iter(held.iter().filter(is_due).map(sealed)));
    }

    /// The grants that have an author, by author. A search for each author would stall the ledger, since a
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

    /// Revokes each key that its author's seal does not allow. That key is sealed too, with an empty
    /// list and the same date.
    pub(super) fn revoke_unlisted_additions(&mut self) {
        let is_author = |it: &&Grant| it.kind == Kind::OperatorKey && it.provenance.seal.is_some();
        let mut authors: Vec<_> = self.iter().filter(is_author).cloned().collect();
        let additions = self.additions();
        while let Some(author) = authors.pop() {
            let added = additions.get(&author.caller()).into_iter().flatten();
            for unlisted in added.filter(|it| author.provenance.revokes(it)) {
                let sealed = unlisted.sealed_with(BTreeSet::new(), author.provenance.sealed_at);
                let latest = self.latest(unlisted).expect("it is in this set");
                let revoked = latest.merged_with(&sealed);
                if *latest != revoked {
                    self.by_digest.insert(revoked.digest.clone(), revoked.clone());
                    authors.push(revoked);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
