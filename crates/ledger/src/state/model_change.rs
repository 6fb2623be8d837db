//! The change to another target model.
//!
//! A change has two steps. First the operator's order stops new streams being admitted. Once no
//! stream is running, the leader completes the change, which ends every anchor's session.
//! An anchor then joins again only with the new model, so no stream is ever run by two models.
//! Until most have done so, an anchor that could not start the new model may bring the old one back,
//! since the rest could not keep a quorum. No change erases a reply, since the ledger keeps its token table.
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
use protocol::serving::End;

use super::Parts;
use crate::command::{Join, ModelRefusal};
use crate::decision::Expired;

impl Parts {
    /// Whether new streams may be admitted, as far as a change of model is concerned. A hung voter can
    /// hold a change up for minutes, and so can a stream that fits on no anchor. The old model goes on
    /// serving meanwhile.
    pub(crate) fn admits_streams(&self) -> bool {
        let target = self.settings.target();
        target.change.is_none()
            || target.is_postponed
            || self.streams.orphans().any(|stream| self.is_stranded(stream))
    }

    /// Records an order to change the model. Returns whether the cluster serves the models that it
    /// names, or is now changing to them.
    pub(super) fn order_change(
        &mut self,
        change: ModelChange,
        tried_by: &BTreeSet<AnchorId>,
    ) -> bool {
        let all_have_it = self.anchors.members().all(|it| !it.alive || tried_by.contains(&it.id));
        let target = self.settings.target_mut();
        if target.model == Some(change.from) && change.to != change.from && all_have_it {
            target.change.get_or_insert(change);
        }
        target.follows(change)
    }

    /// Records the model of an anchor that is joining. Fails if the anchor may not join with it.
    pub(super) fn accept_model(&mut self, join: &Join) -> Result<(), ModelRefusal> {
        let is_idle = self.is_idle();
        let target = self.settings.target_mut();
        let Some(loaded) = &join.model else {
            return target.model.map(ModelRefusal::Serves).map_or(Ok(()), Err);
        };
        let goes_back = loaded.is_fallback
            && !join.after_eviction
            && target.previous == Some(loaded.fingerprint);
        match target.model {
            Some(served) if served == loaded.fingerprint => {}
            Some(served) if loaded.is_changeable && !(goes_back && is_idle) => {
                // Going back waits for the replies of the new model, like any other change.
                let back = ModelChange { from: served, to: loaded.fingerprint, draft: None };
                target.change = target.change.or(goes_back.then_some(back));
                target.holders.remove(&join.anchor);
                return Err(ModelRefusal::Serves(served));
            }
            Some(served) => {
                self.give_up_on(served, loaded.vocabulary, join.cancel_replies_of)?;
                self.switch_model(loaded.fingerprint);
            }
            None => target.model = Some(loaded.fingerprint),
        }
        let target = self.settings.target_mut();
        // A server that was set up while a change was waiting has only the old model, and could not
        // follow the others. The change is called off.
        target.change.take_if(|it| !join.after_eviction && !loaded.tried.contains(&it.to));
        target.add_holder(join.anchor, loaded, self.anchors.members().map(|member| member.id));
        Ok(())
    }

    /// Refuses an anchor that was restarted with another file, while some streams still need the old
    /// `model`: to finish them, or after an upgrade, to supply their token table. They are given up only
    /// if the operator has named that model.
    fn give_up_on(
        &mut self,
        model: Fingerprint,
        new_vocabulary: Fingerprint,
        named: Option<Fingerprint>,
    ) -> Result<(), ModelRefusal> {
        let running = Vec::from_iter(self.streams.running().iter().map(|(&id, _)| id));
        let unreadable = self.streams.vocabularies().unreadable_with(new_vocabulary);
        let streams = unreadable.max(running.len() as u64) as u32;
        if streams > 0 && named != Some(model) {
            // No anchor has the old model now. This is an outage, in which no stream is given up.
            self.end_sessions();
            return Err(ModelRefusal::Unfinished { streams, model });
        }
        running.into_iter().for_each(|stream| self.end(stream, End::Cancelled));
        if unreadable > 0 {
            self.streams.expire_ended(
                Expired::WrittenBy(Duration::MAX),
                &self.clocks,
                self.version(),
            );
        }
        Ok(())
    }

    /// Completes the change. `None` if that change has not been ordered, or a stream still needs
    /// the old model.
    pub(super) fn complete_change(&mut self, to: Fingerprint) -> Option<()> {
        self.settings.target().change.filter(|change| change.to == to && self.is_idle())?;
        self.switch_model(to);
        Some(())
    }

    fn is_idle(&self) -> bool {
        self.streams.running().is_empty() && self.streams.pending().next().is_none()
    }

    fn switch_model(&mut self, to: Fingerprint) {
        self.settings.target_mut().switch_to(to);
        self.streams.drop_pending(|_| true);
        self.end_sessions();
    }

    fn end_sessions(&mut self) {
        for anchor in Vec::from_iter(self.anchors.members().map(|member| member.id)) {
            self.end_session(anchor);
        }
    }
}
