//! Which target model the cluster serves, and the change to another.
//!
//! A change has two steps. First the operator's order stops new streams being admitted. Once no
//! stream is running or may yet be revived, and none that it would erase is [undelivered](super::deliveries),
//! the leader completes the change, which ends every anchor's session.
//! An anchor then joins again only with the new model, so no stream is ever run by two models.
//! Until most have done so, an anchor that could not start the new model may bring the old one back,
//! since the rest could not keep a quorum. That would erase every reply in a new vocabulary, so no
//! stream is admitted in one until the change is final.
//!
//! Anchors whose model is a plain file are changed by hand instead. They share a ledger only if
//! their models are equal, so one that joins with another model has a quorum that was restarted with
//! it. The change is then made at once, unless the old model has left streams unfinished. For their
//! sake the anchor is refused, until the operator says that the old file is gone.

use std::collections::BTreeSet;
use std::time::Duration;

use model::Fingerprint;
use protocol::AnchorId;
use protocol::maintenance::ModelChange;
use protocol::serving::Refusal;
use serde::{Deserialize, Serialize};

use super::State;
use crate::StreamRequest;
use crate::command::{Join, ModelRefusal};
use crate::decision::Expired;

/// How long after an anchor has joined with a new vocabulary the change is final, although most have
/// not. The ledger's clock runs only while there is a quorum, so by then the anchors that have the new
/// model have shown that they need no others.
const LONGEST_PROBATION: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Target {
    /// `None` until the first anchor has joined.
    pub model: Option<Fingerprint>,
    /// The draft model that was ordered with it, for an anchor that has yet to make that change.
    pub draft: Option<[u8; 32]>,
    /// The model before the latest change, until most anchors have joined with the new one.
    previous: Option<Fingerprint>,
    /// When the latest change was made, by the retention clock.
    pub switched: Option<Duration>,
    /// Whether the latest change was to another vocabulary, and may yet be undone.
    is_on_probation: bool,
    /// When the first anchor joined with the model, by the ledger's clock.
    first_join: Option<Duration>,
    /// The vocabulary in which the stored replies are written.
    vocabulary: Option<Fingerprint>,
    /// The names under which anchors have joined with the model. There are several only if its file
    /// has been renamed.
    names: BTreeSet<String>,
    /// The anchors that have been seen to have the model.
    pub holders: BTreeSet<AnchorId>,
    /// A change that has been ordered and is not complete.
    pub change: Option<ModelChange>,
    /// The leader has found that the anchors cannot restart for that change, because one is away.
    pub is_postponed: bool,
}

impl Target {
    /// The model that the cluster is changing to, or else the one that it serves.
    pub(crate) fn intended(&self) -> Option<Fingerprint> {
        self.change.map(|change| change.to).or(self.model)
    }

    /// Whether the cluster serves `model`, and can no longer go back to the one before.
    pub(crate) fn has_settled_on(&self, model: Fingerprint) -> bool {
        self.model == Some(model) && self.previous.is_none()
    }

    /// Makes the latest change final, and calls off any return to the model before it.
    fn settle(&mut self) {
        let previous = self.previous.take();
        self.change.take_if(|back| Some(back.to) == previous);
        self.is_on_probation = false;
    }

    /// Keeps anchors that never return from holding up every request for ever.
    pub(super) fn end_overdue_probation(&mut self, now: Duration) {
        if self.is_on_probation && self.first_join.is_some_and(|it| it + LONGEST_PROBATION <= now) {
            self.settle();
        }
    }

    /// Refuses a request for a new stream unless it was tokenized for the cluster's model, and names
    /// that model. `served` is the name to suggest instead.
    pub(crate) fn check(&self, request: &StreamRequest, served: &str) -> Result<(), Refusal> {
        if request.model != self.model {
            return Err(Refusal::Unavailable);
        }
        match &request.model_name {
            Some(name) if !self.names.contains(name) => {
                Err(Refusal::UnknownModel { served: served.into() })
            }
            _ => Ok(()),
        }
    }
}

impl State {
    /// Whether new streams may be admitted, as far as a change of model is concerned. A silent gateway
    /// can hold a change up for a whole retention, a hung voter for minutes, and a stream that fits on no
    /// anchor for ever, so the old model goes on serving meanwhile.
    pub(crate) fn admits_streams(&self) -> bool {
        !self.target.is_on_probation
            && (self.target.change.is_none()
                || self.target.is_postponed
                || self.awaits_a_silent_gateway()
                || self.awaits_a_late_delivery()
                || self.awaits_a_larger_anchor())
    }

    /// Records an order to change the model. Returns whether the cluster serves `change.to`, or is
    /// now changing to it, and with the draft model that the order names.
    pub(super) fn order_change(
        &mut self,
        change: ModelChange,
        tried_by: &BTreeSet<AnchorId>,
    ) -> bool {
        let all_have_it = self.anchors.members().all(|it| !it.alive || tried_by.contains(&it.id));
        if self.target.model == Some(change.from) && change.to != change.from && all_have_it {
            self.target.change.get_or_insert(change);
        }
        let draft = self.target.change.map_or(self.target.draft, |ordered| ordered.draft);
        self.target.intended() == Some(change.to)
            && (change.draft.is_none() || change.draft == draft)
    }

    /// Records the model of an anchor that is joining. Fails if the anchor may not join with it.
    pub(super) fn accept_model(&mut self, join: &Join) -> Result<(), ModelRefusal> {
        let Some(loaded) = &join.model else {
            return self.target.model.map(ModelRefusal::Serves).map_or(Ok(()), Err);
        };
        let goes_back = loaded.is_fallback
            && !join.after_eviction
            && self.target.previous == Some(loaded.fingerprint);
        let same_vocabulary = self.target.vocabulary == Some(loaded.vocabulary);
        match self.target.model {
            Some(served) if served == loaded.fingerprint => {}
            Some(served) if loaded.is_changeable && !(goes_back && self.has_no_streams()) => {
                // Going back waits for the replies of the new model, like any other change.
                let back = ModelChange {
                    from: served,
                    to: loaded.fingerprint,
                    same_vocabulary,
                    draft: None,
                };
                self.target.change = self.target.change.or(goes_back.then_some(back));
                self.target.holders.remove(&join.anchor);
                return Err(ModelRefusal::Serves(served));
            }
            Some(served) => {
                self.spare_unfinished_streams(join, served, same_vocabulary)?;
                self.switch_model(loaded.fingerprint, same_vocabulary);
            }
            None => self.target.model = Some(loaded.fingerprint),
        }
        // A server that was set up while a change was waiting has only the old model, and could not
        // follow the others. The change is called off.
        self.target.change.take_if(|it| !join.after_eviction && !loaded.tried.contains(&it.to));
        self.target.holders.insert(join.anchor);
        self.target.first_join.get_or_insert(self.now);
        let holders = &self.target.holders;
        let others = self.anchors.members().filter(|member| !holders.contains(&member.id)).count();
        if !loaded.is_changeable || holders.len() > others {
            self.target.settle();
        }
        self.target.vocabulary = Some(loaded.vocabulary);
        self.target.names.insert(loaded.name.clone());
        Ok(())
    }

    /// Refuses an anchor that was restarted with another file, while the old model may yet come back
    /// to finish its streams, or to deliver those that the change would erase.
    fn spare_unfinished_streams(
        &mut self,
        join: &Join,
        model: Fingerprint,
        same_vocabulary: bool,
    ) -> Result<(), ModelRefusal> {
        let undelivered = if same_vocabulary { 0 } else { self.undelivered_at_stop() };
        let streams = (self.streams_to_run() + undelivered) as u32;
        if streams == 0 || join.cancel_replies_of == Some(model) {
            return Ok(());
        }
        // No anchor has the old model now. Recording the outage stops the streams' grace periods.
        self.end_sessions();
        Err(ModelRefusal::Unfinished { streams, model })
    }

    fn end_sessions(&mut self) {
        for anchor in Vec::from_iter(self.anchors.members().map(|member| member.id)) {
            self.end_session(anchor);
        }
    }

    /// Completes the change. `None` if that change has not been ordered, or a stream still needs
    /// the old model.
    pub(super) fn complete_change(&mut self, to: Fingerprint) -> Option<()> {
        let is_idle = self.has_no_streams();
        let change = self.target.change.take_if(|change| change.to == to && is_idle)?;
        self.switch_model(to, change.same_vocabulary);
        self.target.draft = change.draft;
        Some(())
    }

    fn has_no_streams(&self) -> bool {
        self.unfinished_streams() == 0 && self.pending.is_empty()
    }

    /// Ends all that belongs to the old model: its streams, and its anchors' sessions.
    fn switch_model(&mut self, to: Fingerprint, same_vocabulary: bool) {
        let Target { model: previous, vocabulary, .. } = self.target;
        let switched = Some(self.retention_now());
        self.target =
            Target { model: Some(to), previous, switched, vocabulary, ..Target::default() };
        self.pending.clear();
        for stream in Vec::from_iter(self.running.keys().copied().chain(self.revivable())) {
            self.cancel(stream);
        }
        self.end_sessions();
        if !same_vocabulary {
            self.target.is_on_probation = true;
            self.expire_streams(Expired::WrittenBy(Duration::MAX));
        }
    }
}
