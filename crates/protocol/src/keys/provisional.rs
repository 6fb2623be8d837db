//! Undoes the changes that a revoked operator key makes on an old copy of a lone anchor.
//!
//! A lone anchor cannot know whether it has been restored from an image, and so whether the key that
//! asks for a change has been revoked since. The changes that it confirms are *provisional*: they
//! record their author. When a ledger with several voters holds the revocation of an operator key,
//! it *seals* that key, which makes final all of the key's changes that the ledger holds.
//!
//! Grants are always copied together, so whoever has a seal has those final changes too. A change
//! that is still provisional beside its author's seal was therefore made behind that ledger's back,
//! and every copy undoes it, in whatever order it hears of the two.

use std::cmp::max_by_key;
use std::collections::BTreeSet;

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

/// Who made a grant's provisional changes. The default is for a grant whose changes are all final.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Provenance {
    /// The author of its addition, while that is provisional.
    pub(super) added_by: Option<CallerId>,
    /// The authors of its revocations, while all of those are provisional.
    pub(super) revoked_by: BTreeSet<CallerId>,
    /// It is revoked for good, and no more of the changes that it made will become final.
    is_sealed: bool,
}

impl Grant {
    fn is_revoked_for_good(&self) -> bool {
        !self.is_in_force() && self.provenance.revoked_by.is_empty()
    }

    fn awaits_seal(&self) -> bool {
        self.kind == Kind::OperatorKey
            && self.status == Status::Revoked
            && !self.provenance.is_sealed
    }

    fn seal(&mut self) {
        self.status = Status::Revoked;
        self.provenance.revoked_by.clear();
        self.provenance.is_sealed = true;
    }

    /// Combines two copies of a grant. A final change prevails over a provisional one.
    pub(super) fn merged_with(&self, other: &Self) -> Self {
        let mut merged = max_by_key(self, other, |it| (it.is_revoked_for_good(), *it)).clone();
        let (own, its) = (&self.provenance, &other.provenance);
        merged.provenance.added_by = own.added_by.min(its.added_by);
        merged.provenance.is_sealed = own.is_sealed || its.is_sealed;
        if !merged.is_revoked_for_good() {
            merged.provenance.revoked_by = &own.revoked_by | &its.revoked_by;
        }
        merged
    }
}

impl Grants {
    /// Whether an operator key has been revoked, and no ledger with several voters has sealed it.
    pub fn awaits_seal(&self) -> bool {
        self.iter().any(Grant::awaits_seal)
    }

    /// Seals the operator keys that are revoked both here and in `held`, which is this set or an
    /// earlier state of it. Of their changes, only those that `held` has become final.
    pub(super) fn seal(&mut self, held: &Self) {
        let is_due =
            |it: &&Grant| it.awaits_seal() && self.latest(it).is_some_and(Grant::awaits_seal);
        let due: BTreeSet<_> = held.iter().filter(is_due).map(Grant::caller).collect();
        if due.is_empty() {
            return;
        }
        self.merge(held.iter().cloned().map(|mut grant| {
            grant.provenance.added_by.take_if(|author| due.contains(author));
            if !grant.provenance.revoked_by.is_disjoint(&due) {
                grant.provenance.revoked_by.clear();
            }
            if due.contains(&grant.caller()) {
                grant.seal();
            }
            grant
        }));
    }

    /// Revokes what sealed keys added provisionally, and restores what they revoked provisionally.
    pub(super) fn undo_changes_by_sealed_keys(&mut self) {
        let has_authors =
            |it: &&Grant| it.provenance.added_by.is_some() || !it.provenance.revoked_by.is_empty();
        let mut provisional: Vec<_> = self.iter().filter(has_authors).cloned().collect();
        let mut sealed: Vec<_> =
            self.iter().filter(|it| it.provenance.is_sealed).map(Grant::caller).collect();
        while let Some(author) = sealed.pop() {
            for grant in &mut provisional {
                // The added key may be an operator's, and have made changes of its own.
                if grant.provenance.added_by == Some(author) && !grant.provenance.is_sealed {
                    grant.seal();
                    sealed.push(grant.caller());
                }
                let authors = &mut grant.provenance.revoked_by;
                if authors.remove(&author) && authors.is_empty() {
                    grant.status = Status::Active;
                }
            }
        }
        for grant in provisional {
            self.by_digest.insert(grant.digest.clone(), grant);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::KeyAction;
    use super::super::tests::{operator, revoke};
    use super::Voters::{One, Several};
    use super::*;

    fn image() -> Grants {
        ["ann", "bob", "cy"].map(|name| operator(name).committed()).to_vec().into()
    }

    fn add(name: &str) -> KeyAction {
        KeyAction::Add(operator(name))
    }

    fn after<const N: usize>(
        mut keys: Grants,
        voters: Voters,
        changes: [(&str, KeyAction); N],
    ) -> Grants {
        for (asker, action) in changes {
            keys.apply(operator(asker).caller(), &action, voters).unwrap();
        }
        keys
    }

    /// A ledger with several voters, once nodes have brought it these folders in turn.
    fn reading(mut ledger: Grants, folders: &[&Grants]) -> Grants {
        for folder in folders {
            let mut keyring = (*folder).clone();
            keyring.merge(ledger.iter().cloned());
            ledger
                .record(keyring.iter().filter(|it| !ledger.covers(it)).cloned().collect(), Several);
            keyring.merge(ledger.iter().cloned());
            assert_eq!(keyring, ledger, "the node would never stop sending its keys");
        }
        ledger
    }

    fn names(keys: &Grants) -> Vec<String> {
        keys.in_force().into_iter().map(|grant| grant.name).collect()
    }

    /// Bob makes a chain of keys, with which he revokes every honest one and then his own.
    fn attacked_pilot() -> Grants {
        let changes = [
            ("bob", add("second")),
            ("second", add("third")),
            ("bob", revoke("ann")),
            ("third", revoke("cy")),
            ("third", revoke("bob")),
        ];
        after(image(), One, changes)
    }

    #[test]
    fn all_that_a_revoked_operator_does_on_an_old_copy_is_undone_whichever_ledger_is_kept() {
        let pilot = attacked_pilot();
        for voters in [One, Several] {
            let real = after(image(), voters, [("ann", add("dee")), ("ann", revoke("bob"))]);
            let real = reading(real, &[&Grants::default()]);
            for (kept, other) in [(&real, &pilot), (&pilot, &real)] {
                assert_eq!(names(&reading(kept.clone(), &[other])), ["ann", "cy", "dee"]);
            }
            let afresh = reading(Grants::default(), &[&real, &pilot]);
            assert_eq!(names(&afresh), ["ann", "cy", "dee"]);
        }
    }

    #[test]
    fn a_revocation_from_before_the_cluster_grew_counts_although_it_is_not_sealed_yet() {
        let real = after(image(), One, [("ann", revoke("bob"))]);
        assert_eq!(names(&reading(real, &[&attacked_pilot()])), ["ann", "cy"]);
    }

    #[test]
    fn a_revocation_in_a_folder_undoes_as_much_as_one_by_an_operator() {
        let real = reading(image(), &[&vec![operator("bob").revoked()].into()]);
        assert_eq!(names(&reading(real, &[&attacked_pilot()])), ["ann", "cy"]);
    }

    #[test]
    fn what_an_operator_did_on_a_pilot_outlasts_its_revocation_a_recovery_and_a_fresh_start() {
        let pilot = after(image(), One, [("bob", add("dee")), ("bob", revoke("cy"))]);
        for voters in [One, Several] {
            let later = after(pilot.clone(), voters, [("ann", revoke("bob"))]);
            for ledger in [Grants::default(), image(), pilot.clone(), later.clone()] {
                for folders in [[&pilot, &later], [&later, &pilot]] {
                    assert_eq!(names(&reading(ledger.clone(), &folders)), ["ann", "dee"]);
                }
            }
        }
    }

    #[test]
    fn changes_that_a_recovery_lost_return_although_their_author_has_been_revoked_since() {
        let lost = after(image(), Several, [("bob", add("dee")), ("bob", revoke("cy"))]);
        let recovered = after(image(), Several, [("ann", revoke("bob"))]);
        assert_eq!(names(&reading(recovered, &[&lost])), ["ann", "dee"]);
    }

    #[test]
    fn what_an_operator_in_force_does_on_an_old_copy_reaches_the_others() {
        let pilot = after(image(), One, [("ann", add("dee")), ("ann", revoke("cy"))]);
        let real = after(image(), Several, [("ann", revoke("bob"))]);
        assert_eq!(names(&reading(real, &[&pilot])), ["ann", "dee"]);
    }

    #[test]
    fn a_key_that_someone_else_has_revoked_too_is_not_restored() {
        let real = after(image(), Several, [("ann", revoke("bob"))]);
        let by_ann = after(image(), One, [("ann", revoke("cy"))]);
        for honest in [by_ann, vec![operator("cy").revoked()].into()] {
            let mut folder = attacked_pilot();
            folder.merge(Vec::from(honest));
            assert_eq!(names(&reading(real.clone(), &[&folder])), ["ann"]);
        }
    }
}
