//! The ledger's record of the anchors that have been invited or removed.

use protocol::AnchorId;
use protocol::maintenance::Survivors;
use protocol::operating::{AdminError, AnchorInfo};

use super::Ledger;
use crate::command::Command;

impl Ledger {
    /// The anchors that predate every removal since certificates were last revoked, if there has
    /// been such a removal.
    pub fn survivors(&self) -> Option<Survivors> {
        self.local.state().roster.survivors()
    }

    /// Notes that every certificate from before `seen` was read has been revoked.
    pub async fn forget_survivors(&self, seen: Survivors) -> Result<(), AdminError> {
        let outcome = self.try_commit(Command::ForgetSurvivors(seen)).await;
        outcome.map(drop).ok_or(AdminError::Unavailable)
    }

    /// This comes before any other step of a removal, so that the anchor is distrusted even if the
    /// removal is never completed.
    pub(super) async fn note_removal(
        &self,
        anchor: AnchorId,
        listed: &[AnchorInfo],
    ) -> Result<(), AdminError> {
        let listed = listed.iter().map(|it| (it.id, it.address.clone())).collect();
        let outcome = self.try_commit(Command::NoteRemoval(anchor, listed)).await;
        outcome.map(drop).ok_or(AdminError::Unavailable)
    }
}
