//! Keys and join tokens, as a ledger or a secrets folder's `grants.json` held them.
//!
//! Copies were merged, and a grant's status only advanced. Format 9 also recorded who had added each
//! key. A revoked operator key was *sealed* with the list of its additions, and any addition that
//! turned up later and was not on that list was revoked.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use serde::Deserialize;

use super::CallerId;
use super::records::Privacy;

type UnixMillis = u64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Kind {
    ApiKey,
    JoinToken,
    OperatorKey,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Status {
    #[default]
    Adding,
    Active,
    Revoking,
    Revoked,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(default)]
pub(crate) struct Limits {
    pub(crate) privacy: Privacy,
    pub(crate) at_once: Option<NonZeroU32>,
    pub(crate) per_minute: Option<NonZeroU32>,
    pub(crate) trusted: bool,
    pub(crate) terminals: Option<NonZeroU32>,
}

/// Of two copies of a grant, the later compares as greater.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct Grant {
    #[serde(default)]
    pub(crate) status: Status,
    pub(crate) name: String,
    pub(crate) kind: Kind,
    #[serde(alias = "terms")]
    pub(crate) limits: Limits,
    pub(crate) digest: String,
    #[serde(default)]
    pub(crate) provenance: Provenance,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct Provenance {
    added_by: Option<CallerId>,
    added_at: Option<UnixMillis>,
    seal: Option<BTreeSet<CallerId>>,
    sealed_at: Option<UnixMillis>,
}

/// How many anchors voted in the ledger that committed a change, and when several did so.
#[derive(Clone, Copy, Deserialize)]
pub(crate) enum Voters {
    One,
    Several(Option<UnixMillis>),
}

#[derive(Deserialize)]
pub(crate) enum KeyAction {
    Add(Grant),
    Revoke(String),
}

#[derive(Clone, Default, Deserialize)]
#[serde(from = "Vec<Grant>")]
pub(crate) struct Grants(pub(crate) BTreeMap<CallerId, Grant>);

impl Grant {
    pub(crate) fn is_in_force(&self) -> bool {
        self.status <= Status::Active
    }

    pub(crate) fn committed(self) -> Self {
        Self { status: if self.is_in_force() { Status::Active } else { Status::Revoked }, ..self }
    }

    pub(crate) fn caller(&self) -> CallerId {
        let id = blake3::derive_key("draftmesh caller", self.digest.as_bytes());
        u64::from_le_bytes(*id.first_chunk().expect("a digest has 32 bytes")) & (u64::MAX >> 1)
    }

    fn awaits_seal(&self) -> bool {
        (self.kind, self.status) == (Kind::OperatorKey, Status::Revoked)
            && self.provenance.seal.is_none()
    }

    fn sealed(&self, additions: BTreeSet<CallerId>, sealed_at: Option<UnixMillis>) -> Self {
        let provenance = Provenance { seal: Some(additions), sealed_at, ..self.provenance };
        Self { status: Status::Revoked, provenance, ..self.clone() }
    }

    fn merged_with(&self, other: &Self) -> Self {
        let (own, its) = (&self.provenance, &other.provenance);
        let (added_by, added_at) = (own.added_by, own.added_at).max((its.added_by, its.added_at));
        let seal = own.seal.iter().chain(&its.seal).cloned().reduce(|one, other| &one & &other);
        let sealed_at = own.sealed_at.into_iter().chain(its.sealed_at).min();
        let provenance = Provenance { added_by, added_at, seal, sealed_at };
        Self { provenance, ..self.max(other).clone() }
    }
}

impl Grants {
    pub(crate) fn is_revoked(&self, caller: CallerId) -> bool {
        self.0.get(&caller).is_some_and(|grant| !grant.is_in_force())
    }

    pub(crate) fn is_operator(&self, caller: CallerId) -> bool {
        self.0.get(&caller).is_some_and(|it| it.is_in_force() && it.kind == Kind::OperatorKey)
    }

    pub(crate) fn named(&self, name: &str) -> impl Iterator<Item = &Grant> {
        self.0.values().filter(move |grant| grant.is_in_force() && grant.name == name)
    }

    /// Whether `changes` leave some operator key as it is.
    pub(crate) fn keeps_an_operator(&self, changes: &[Grant]) -> bool {
        let mut operators = self.0.iter().filter(|(caller, _)| self.is_operator(**caller));
        operators.any(|(_, operator)| changes.iter().all(|it| it.digest != operator.digest))
    }

    pub(crate) fn merge(&mut self, grants: impl IntoIterator<Item = Grant>) {
        let mut changed = Vec::from_iter(grants);
        loop {
            changed.retain(|grant| self.merge_one(grant));
            if changed.is_empty() {
                return;
            }
            changed =
                self.0.iter().filter_map(|(&it, grant)| self.if_unlisted(it, grant)).collect();
        }
    }

    /// Returns whether anything changed.
    fn merge_one(&mut self, grant: &Grant) -> bool {
        let merged = self.0.get(&grant.caller()).unwrap_or(grant).merged_with(grant);
        self.0.insert(grant.caller(), merged.clone()) != Some(merged)
    }

    /// The revocation of a grant that its author's seal does not allow.
    fn if_unlisted(&self, caller: CallerId, grant: &Grant) -> Option<Grant> {
        let author = self.0.get(&grant.provenance.added_by?)?;
        let Provenance { seal, sealed_at, .. } = &author.provenance;
        let is_later = |added_at| sealed_at.is_some_and(|sealed_at| sealed_at < added_at);
        let is_unlisted = !seal.as_ref()?.contains(&caller);
        (is_unlisted && grant.provenance.added_at.is_none_or(is_later))
            .then(|| grant.sealed(BTreeSet::new(), *sealed_at))
    }

    /// Commits grants, as a ledger did.
    pub(crate) fn record(&mut self, grants: Vec<Grant>, voters: Voters) {
        let before = self.clone();
        self.merge(grants.into_iter().map(Grant::committed));
        if let Voters::Several(date) = voters {
            self.seal(&before, date);
            self.seal(&self.clone(), date);
        }
    }

    /// Seals the operator keys that await it both here and in `held`, with the additions that `held` has.
    fn seal(&mut self, held: &Self, date: Option<UnixMillis>) {
        let due = held.0.iter().filter(|(id, it)| it.awaits_seal() && self.0[*id].awaits_seal());
        let sealed = due.map(|(&author, grant)| {
            let added = held.0.iter().filter(|(_, it)| it.provenance.added_by == Some(author));
            grant.sealed(added.map(|(&caller, _)| caller).collect(), date)
        });
        self.merge(Vec::from_iter(sealed));
    }

    /// Applies an operator's change of format 9, unless the ledger refused it.
    pub(crate) fn change(&mut self, operator: CallerId, action: KeyAction, voters: Voters) {
        let changes = match action {
            KeyAction::Add(new) if self.named(&new.name).next().is_some() => return,
            KeyAction::Add(new) => {
                let (added_by, added_at) = match voters {
                    Voters::One => (Some(operator), None),
                    Voters::Several(date) => (date.map(|_| operator), date),
                };
                let provenance = Provenance { added_by, added_at, ..Provenance::default() };
                vec![Grant { provenance, ..new }]
            }
            KeyAction::Revoke(name) => {
                let revoked = |grant: &Grant| Grant { status: Status::Revoked, ..grant.clone() };
                self.named(&name).map(revoked).collect()
            }
        };
        if !changes.is_empty() && self.keeps_an_operator(&changes) {
            self.record(changes, voters);
        }
    }
}

impl From<Vec<Grant>> for Grants {
    fn from(list: Vec<Grant>) -> Self {
        let mut grants = Self::default();
        grants.merge(list);
        grants
    }
}
