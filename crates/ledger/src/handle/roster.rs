//! The ledger's record of the anchors that have been invited or removed.

use protocol::maintenance::Survivors;
use protocol::operating::{AdminError, AnchorInfo};
use protocol::{Address, AnchorId};

use super::Ledger;
use crate::command::{Command, Outcome};

impl Ledger {
    /// A number for a new anchor at `address`, which is above those of the members and of `taken`.
    pub async fn invite(
        &self,
        address: Address,
        mut taken: Vec<AnchorId>,
    ) -> Result<AnchorId, AdminError> {
        taken.extend(self.listings().borrow().keys());
        match self.try_commit(Command::Invite(address, taken)).await {
            Some(Outcome::Invited(id)) => Ok(id),
            _ => Err(AdminError::Unavailable),
        }
    }

    /// The anchors that predate every removal since certificates were last revoked, if there has
    /// been such a removal.
    pub fn survivors(&self) -> Option<Survivors> {
        self.local.state().anchors().roster().survivors()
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
