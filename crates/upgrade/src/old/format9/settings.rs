//! What operators changed besides the keys and the page: the target model, and who is in the cluster.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::Deserialize;

use crate::old::expiring::Expired;
use crate::old::state::{Records, State};
use crate::old::{AnchorId, CallerId, Fingerprint, Skip, StreamId, Variant};

const LONGEST_PROBATION: Duration = Duration::from_secs(10);
const CHANGES_REMEMBERED: usize = 1024;

#[derive(Default, Deserialize)]
pub(crate) struct Target {
    pub(crate) model: Option<Fingerprint>,
    /// The model before the latest change, while that change can be undone.
    previous: Option<Fingerprint>,
    pub(super) switched: Option<Duration>,
    is_on_probation: bool,
    first_join: Option<Duration>,
    /// The vocabulary of the stored replies.
    pub(crate) vocabulary: Option<Fingerprint>,
    pub(crate) names: BTreeSet<String>,
    /// The anchors that have been seen to have the model.
    holders: BTreeSet<AnchorId>,
    /// A change that has been ordered and is not complete.
    pub(crate) change: Option<ModelChange>,
    _is_postponed: Skip<bool>,
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct ModelChange {
    pub(crate) from: Fingerprint,
    pub(crate) to: Fingerprint,
    pub(crate) same_vocabulary: bool,
}

#[derive(Deserialize)]
pub(crate) struct Join {
    pub(super) anchor: AnchorId,
    _address_and_cache: Skip<(String, u64)>,
    after_eviction: bool,
    _kept_copies: Skip<bool>,
    model: Option<LoadedModel>,
    cancel_replies_of: Option<Fingerprint>,
}

#[derive(Deserialize)]
struct LoadedModel {
    fingerprint: Fingerprint,
    vocabulary: Fingerprint,
    name: String,
    is_changeable: bool,
    tried: Vec<Fingerprint>,
    is_fallback: bool,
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
    pub(super) operator: CallerId,
    /// How many changes had been answered before it was first sent.
    after: u64,
    nonce: u128,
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

    pub(super) fn end_overdue_probation(&mut self, now: Duration) {
        if self.is_on_probation && self.first_join.is_some_and(|it| it + LONGEST_PROBATION <= now) {
            self.settle();
        }
    }

    fn settle(&mut self) {
        let previous = self.previous.take();
        self.change.take_if(|back| Some(back.to) == previous);
        self.is_on_probation = false;
    }
}

impl Roster {
    pub(super) fn invite(&mut self, address: String, taken: &[AnchorId]) {
        if self.invited.get(&address).is_none_or(|id| taken.contains(id)) {
            let id = taken.iter().map(|id| id.saturating_add(1)).fold(self.next_id, Ord::max);
            self.next_id = id.saturating_add(1);
            self.invited.insert(address, id);
        }
    }

    pub(super) fn note_removal(&mut self, anchor: AnchorId, listed: BTreeMap<AnchorId, String>) {
        self.invited.retain(|_, id| *id != anchor);
        if listed.contains_key(&anchor) {
            self.next_id = self.next_id.max(anchor.saturating_add(1));
            self.removals += 1;
            self.survivors.get_or_insert(listed).remove(&anchor);
        }
    }

    pub(super) fn forget_survivors(&mut self, removals: u64) {
        self.survivors.take_if(|_| removals == self.removals);
    }
}

impl State {
    /// Whether this is the first copy of a change, and comes from an operator.
    pub(super) fn accept_change(&mut self, id: ChangeId) -> bool {
        let Changes { latest, forgotten } = &mut self.changes;
        let may_be_a_copy = id.after < *forgotten || latest.iter().any(|it| it.0 == id.nonce);
        if may_be_a_copy || !self.grants.is_operator(id.operator) {
            return false;
        }
        latest.push_back((id.nonce, Skip::default()));
        if latest.len() > CHANGES_REMEMBERED {
            latest.pop_front();
            *forgotten += 1;
        }
        true
    }

    /// Records the model of an anchor that is joining. Returns whether it may join.
    pub(super) fn accept_model(&mut self, join: &Join) -> bool {
        let Some(loaded) = &join.model else { return self.target.model.is_none() };
        let (to, served) =
            (loaded.fingerprint, *self.target.model.get_or_insert(loaded.fingerprint));
        let same_vocabulary = self.target.vocabulary == Some(loaded.vocabulary);
        let goes_back =
            loaded.is_fallback && !join.after_eviction && self.target.previous == Some(to);
        if served != to {
            if loaded.is_changeable && !(goes_back && self.is_idle()) {
                let back = ModelChange { from: served, to, same_vocabulary };
                self.target.change = self.target.change.or(goes_back.then_some(back));
                self.target.holders.remove(&join.anchor);
                return false;
            }
            let would_lose_replies =
                !self.unfinished().is_empty() || !same_vocabulary && self.had_a_missing_gateway();
            if would_lose_replies && join.cancel_replies_of != Some(served) {
                self.end_sessions();
                return false;
            }
            self.switch_model(to, same_vocabulary);
        }
        let target = &mut self.target;
        target.change.take_if(|it| !join.after_eviction && !loaded.tried.contains(&it.to));
        target.holders.insert(join.anchor);
        target.first_join.get_or_insert(self.now);
        let others = self.anchors.keys().filter(|id| !target.holders.contains(id)).count();
        if !loaded.is_changeable || target.holders.len() > others {
            target.settle();
        }
        target.vocabulary = Some(loaded.vocabulary);
        target.names.insert(loaded.name.clone());
        true
    }

    pub(super) fn complete_model_change(&mut self, to: Fingerprint) -> Option<()> {
        let is_idle = self.is_idle();
        let change = self.target.change.take_if(|change| change.to == to && is_idle)?;
        self.switch_model(to, change.same_vocabulary);
        Some(())
    }

    pub(crate) fn end_sessions(&mut self) {
        Vec::from_iter(self.anchors.keys().copied())
            .into_iter()
            .for_each(|it| self.end_session(it));
    }

    /// The streams that are running, or that a gateway may yet have revived.
    fn unfinished(&self) -> Vec<StreamId> {
        let revivable = self.holders.keys().filter(|&&stream| self.abandoned(stream).is_some());
        self.running.keys().chain(revivable).copied().collect()
    }

    fn is_idle(&self) -> bool {
        let would_erase = self.target.change.is_some_and(|change| !change.same_vocabulary);
        self.unfinished().is_empty()
            && self.pending.is_empty()
            && (self.undelivered.is_empty() || !would_erase)
    }

    fn switch_model(&mut self, to: Fingerprint, same_vocabulary: bool) {
        self.target = Target {
            model: Some(to),
            previous: self.target.model,
            switched: Some(self.retention_now),
            is_on_probation: !same_vocabulary,
            vocabulary: self.target.vocabulary,
            ..Target::default()
        };
        self.pending.clear();
        self.unfinished().into_iter().for_each(|stream| self.cancel(stream));
        self.end_sessions();
        if !same_vocabulary {
            self.expire(Records::EndedStreams, Expired::WrittenBy(Duration::MAX));
        }
    }
}
