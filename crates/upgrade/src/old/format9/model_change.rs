//! Which anchors could join with which model, and what a change of model ended.

use std::time::Duration;

use serde::Deserialize;

use crate::old::expiring::Expired;
use crate::old::settings::{ModelChange, Target};
use crate::old::state::{Records, State};
use crate::old::{AnchorId, Fingerprint, Skip, StreamId};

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

impl State {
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
