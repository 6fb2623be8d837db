//! What an operator changes: the anchors, the target model and the chat page's settings.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use model::{Fingerprint, RequestSettings};
use protocol::AnchorId;
use protocol::integrity::Checked;
use protocol::maintenance::ModelChange;
use protocol::operating::{AdminError, AdminRequest, AnchorInfo};
use protocol::page::{Page, PageChange, PageRefusal};
use protocol::serving::Refusal;
use replication::{Removal, Unavailable};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{Ledger, REQUEST_TIMEOUT};
use crate::Role;
use crate::command::{AnchorChange, Command, Outcome};

const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(500);

impl Ledger {
    /// Every anchor of the cluster, by id.
    fn anchors(&self) -> Vec<AnchorInfo> {
        let (listings, members) = (self.replica.listings().borrow().clone(), self.members());
        let leader = self.replica.status().borrow().leader;
        let anchors = listings.into_iter().map(|(id, listing)| {
            let member = members.iter().find(|member| member.id == id);
            AnchorInfo {
                id,
                address: listing.address,
                site: listing.site,
                voter: listing.voter,
                leader: leader == Some(id),
                witness: listing.witness,
                alive: match listing.witness || self.role() == Role::Directory {
                    true => self.replica.hears(id),
                    false => member.is_some_and(|member| member.alive),
                },
                draining: member.is_some_and(|member| member.draining),
                streams: member.map_or(0, |member| member.streams),
            }
        });
        anchors.collect()
    }

    /// Carries out a request, and returns the list of anchors.
    pub async fn administer(&self, request: AdminRequest) -> Result<Vec<AnchorInfo>, AdminError> {
        let answer = async {
            self.replica.catch_up().await.map_err(unavailable)?;
            // Read the list first, so that an anchor drops off it only once the state has forgotten
            // that anchor too.
            let anchors = self.anchors();
            let has_no_model = |id| {
                anchors
                    .iter()
                    .any(|it| it.id == id && (it.witness || self.role() == Role::Directory))
            };
            match request {
                AdminRequest::List => {}
                // A witness or a node of a directory has nothing to drain.
                AdminRequest::Drain(id) if has_no_model(id) => {}
                AdminRequest::Drain(anchor) => {
                    self.change_anchor(anchor, AnchorChange::Drain).await?
                }
                AdminRequest::Resume(anchor) => self.resume(anchor).await?,
                AdminRequest::Remove(anchor) => {
                    self.note_removal(anchor, &anchors).await?;
                    return self.remove(anchor, &anchors).await.map(|()| anchors);
                }
            }
            Ok(self.anchors())
        };
        timeout(REQUEST_TIMEOUT, answer).await.unwrap_or(Err(AdminError::Unavailable))
    }

    /// Stops admitting streams, so that the model changes once the running ones have ended. Returns
    /// `false` if another change has been ordered first, or if an anchor is alive that is not among
    /// those that the model was `tried_by`.
    pub async fn change_model(
        &self,
        change: ModelChange,
        tried_by: BTreeSet<AnchorId>,
    ) -> Result<bool, AdminError> {
        match self.try_commit(Command::ChangeModel(change, tried_by)).await {
            Some(Outcome::ModelOrdered(is_ordered)) => Ok(is_ordered),
            _ => Err(AdminError::Unavailable),
        }
    }

    /// The model that the cluster is changing to, or else the one that it serves.
    pub fn intended_model(&self) -> Option<Fingerprint> {
        self.local.state().settings().target().intended()
    }

    /// Whether this anchor is about to restart for a change of model, which has not been postponed.
    pub fn is_changing_model(&self) -> bool {
        let state = self.local.state();
        let target = state.settings().target();
        let is_replaced =
            target.previous.is_some() && target.model != Some(self.local.model_id(target));
        is_replaced || (target.change.is_some() && !target.is_postponed)
    }

    /// The id under which the ledger knows this anchor's model.
    pub fn model_id(&self) -> Fingerprint {
        self.local.model_id(self.local.state().settings().target())
    }

    /// The settings with which the cluster's model was loaded. Until this replica has them on record, they are
    /// those of this anchor's own model.
    pub fn model_settings(&self) -> Option<model::SettingValues> {
        let state = self.local.state();
        let recorded = state.settings().target().record.as_ref();
        recorded.or(self.local.model_record.as_ref()).map(|it| it.settings.clone())
    }

    /// The cluster's settings for new requests, or `None` if only a later release can follow them.
    pub fn request_settings(&self) -> Option<RequestSettings> {
        RequestSettings::read(self.local.state().settings().target().request_settings.in_force())
    }

    /// The digest of the draft model that was ordered with the model which the cluster serves.
    pub fn ordered_draft(&self) -> Option<[u8; 32]> {
        self.local.state().settings().target().draft
    }

    /// A random number that changes whenever this anchor restarts.
    pub fn boot_id(&self) -> u64 {
        self.settings.seed
    }

    /// How many streams a change of model would have to wait for.
    pub fn unfinished_streams(&self) -> u32 {
        self.local.state().streams().running().len() as u32
    }

    /// Whether the cluster serves this anchor's model, and can no longer go back to the one before.
    pub fn is_model_settled(&self) -> bool {
        let model = self.model_id();
        self.local.state().settings().target().has_settled_on(model)
    }

    /// Watches the chat page's settings.
    pub fn page(&self) -> watch::Receiver<Arc<Checked<Page>>> {
        self.local.page.subscribe()
    }

    /// Replaces the chat page's settings, if the operator's key is in force when the change is
    /// applied.
    pub async fn change_page(
        &self,
        change: PageChange,
    ) -> Result<Result<(), PageRefusal>, Refusal> {
        self.commit_page(Command::ChangePage(change)).await
    }

    pub(super) async fn commit_page(
        &self,
        command: Command,
    ) -> Result<Result<(), PageRefusal>, Refusal> {
        match self.try_commit(command).await {
            Some(Outcome::PageChanged(outcome)) => {
                self.until_exported().await;
                Ok(outcome)
            }
            _ => Err(Refusal::Unavailable),
        }
    }

    /// `None` if there was no answer in time. The command may still be committed later.
    pub(super) async fn try_commit(&self, command: Command) -> Option<Outcome> {
        timeout(REQUEST_TIMEOUT, self.replica.propose(command)).await.ok()?.ok()
    }

    /// Takes the next step in removing an anchor. First its streams move away, then it loses its
    /// vote and its replica, and last its entry in the state is deleted.
    async fn remove(&self, anchor: AnchorId, anchors: &[AnchorInfo]) -> Result<(), AdminError> {
        let joined = self.members().iter().any(|member| member.id == anchor);
        // A drained anchor sends its peers on and saves their counts, and only then reports none.
        let has_peers = (self.local.state().anchors().get(anchor))
            .is_some_and(|it| it.member.alive && it.peers.connected > 0);
        match anchors.iter().find(|info| info.id == anchor) {
            None if joined => self.change_anchor(anchor, AnchorChange::Forget).await,
            // This comes before the drain, so that a refusal leaves the anchor serving.
            Some(_) if !self.replica.can_spare(anchor) => Err(AdminError::TooFew),
            Some(info) if joined && (!info.draining || info.streams > 0 || has_peers) => {
                self.change_anchor(anchor, AnchorChange::Drain).await
            }
            _ => match self.replica.remove(anchor).await.map_err(unavailable)? {
                Removal::Ordered => Ok(()),
                Removal::TooFew => Err(AdminError::TooFew),
                Removal::Unknown => Err(AdminError::Unknown(anchor)),
            },
        }
    }

    /// Deletes the state's entry for this witness, if it was once an anchor. That succeeds only once its
    /// streams have moved, so this keeps trying.
    pub async fn forget_former_anchor(&self) {
        self.joined().await;
        let id = self.settings.id;
        while self.members().iter().any(|member| member.id == id) {
            if self.change_anchor(id, AnchorChange::Forget).await.is_err() {
                sleep(BETWEEN_ATTEMPTS).await;
            }
        }
    }

    /// Undoes a drain, and a removal that has not finished. The drain goes first: a request to
    /// remove the anchor that is still on its way has then either to drain it again, or was made
    /// under a membership that the second step outdates.
    async fn resume(&self, anchor: AnchorId) -> Result<(), AdminError> {
        if !self.listings().borrow().contains_key(&anchor) {
            return Err(AdminError::Unknown(anchor));
        }
        match self.change_anchor(anchor, AnchorChange::Resume).await {
            // An anchor that is listed and has never served has no drain to undo.
            Ok(()) | Err(AdminError::Unknown(_)) => {}
            Err(error) => return Err(error),
        }
        let stays = self.replica.keep(anchor).await.map_err(unavailable)?;
        if stays { Ok(()) } else { Err(AdminError::Removed(anchor)) }
    }

    async fn change_anchor(
        &self,
        anchor: AnchorId,
        change: AnchorChange,
    ) -> Result<(), AdminError> {
        let command = Command::ChangeAnchor(anchor, change);
        match self.replica.propose(command).await.map_err(unavailable)? {
            Outcome::AnchorChanged(outcome) => outcome,
            _ => unreachable!("each command has its own kind of outcome"),
        }
    }
}

fn unavailable(_: Unavailable) -> AdminError {
    AdminError::Unavailable
}
