//! What operators changed besides the keys and the page: the target model, and who is in the cluster.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::Deserialize;

use super::keys::Grants;
use super::{AnchorId, CallerId, Fingerprint, Skip, Variant};

const LONGEST_PROBATION: Duration = Duration::from_secs(10);
const CHANGES_REMEMBERED: usize = 1024;

#[derive(Default, Deserialize)]
pub(crate) struct Target {
    pub(crate) model: Option<Fingerprint>,
    /// The model before the latest change, while that change can be undone.
    pub(crate) previous: Option<Fingerprint>,
    pub(crate) switched: Option<Duration>,
    pub(crate) is_on_probation: bool,
    pub(crate) first_join: Option<Duration>,
    /// The vocabulary of the stored replies.
    pub(crate) vocabulary: Option<Fingerprint>,
    pub(crate) names: BTreeSet<String>,
    /// The anchors that have been seen to have the model.
    pub(crate) holders: BTreeSet<AnchorId>,
    /// A change that has been ordered and is not complete.
    pub(crate) change: Option<ModelChange>,
    pub(crate) _is_postponed: Skip<bool>,
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct ModelChange {
    pub(crate) from: Fingerprint,
    pub(crate) to: Fingerprint,
    pub(crate) same_vocabulary: bool,
}

#[derive(Default, Deserialize)]
pub(crate) struct Roster {
    /// No anchor has been invited or removed under this number, or any above it.
    pub(crate) next_id: AnchorId,
    pub(crate) invited: BTreeMap<String, AnchorId>,
    pub(crate) removals: u64,
    /// The anchors from before a removal, until the removed server's certificate has been revoked.
    pub(crate) survivors: Option<BTreeMap<AnchorId, String>>,
}

/// Identifies one request of an operator's to change the keys or the page.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct ChangeId {
    pub(crate) operator: CallerId,
    /// How many changes had been answered before it was first sent.
    pub(crate) after: u64,
    pub(crate) nonce: u128,
}

type Outcome = (Variant, Result<(), Variant>);

/// The nonces of the latest changes, by which copies of them were recognised.
#[derive(Default, Deserialize)]
pub(crate) struct Changes {
    latest: VecDeque<(u128, Skip<Outcome>)>,
    forgotten: u64,
}

impl Target {
    pub(crate) fn order(&mut self, change: ModelChange) {
        if self.model == Some(change.from) && change.to != change.from {
            self.change.get_or_insert(change);
        }
    }

    pub(crate) fn end_overdue_probation(&mut self, now: Duration) {
        if self.is_on_probation && self.first_join.is_some_and(|it| it + LONGEST_PROBATION <= now) {
            self.settle();
        }
    }

    pub(crate) fn settle(&mut self) {
        let previous = self.previous.take();
        self.change.take_if(|back| Some(back.to) == previous);
        self.is_on_probation = false;
    }
}

impl Roster {
    pub(crate) fn invite(&mut self, address: String, taken: &[AnchorId]) {
        if self.invited.get(&address).is_none_or(|id| taken.contains(id)) {
            let id = taken.iter().map(|id| id.saturating_add(1)).fold(self.next_id, Ord::max);
            self.next_id = id.saturating_add(1);
            self.invited.insert(address, id);
        }
    }

    pub(crate) fn note_removal(&mut self, anchor: AnchorId, listed: BTreeMap<AnchorId, String>) {
        self.invited.retain(|_, id| *id != anchor);
        if listed.contains_key(&anchor) {
            self.next_id = self.next_id.max(anchor.saturating_add(1));
            self.removals += 1;
            self.survivors.get_or_insert(listed).remove(&anchor);
        }
    }

    pub(crate) fn forget_survivors(&mut self, removals: u64) {
        self.survivors.take_if(|_| removals == self.removals);
    }
}

impl Changes {
    /// Whether this is the first copy of a change, and comes from an operator.
    pub(crate) fn accept(&mut self, id: ChangeId, grants: &Grants) -> bool {
        let Self { latest, forgotten } = self;
        let may_be_a_copy = id.after < *forgotten || latest.iter().any(|it| it.0 == id.nonce);
        if may_be_a_copy || !grants.is_operator(id.operator) {
            return false;
        }
        latest.push_back((id.nonce, Skip::default()));
        if latest.len() > CHANGES_REMEMBERED {
            latest.pop_front();
            *forgotten += 1;
        }
        true
    }
}
