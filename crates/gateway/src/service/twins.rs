//! An idempotency key has one stream id on the Responses API, and another on the rest. Each is the other's
//! *twin*, and only one of them may ever have a stream.
//!
//! Within one ledger, a submission is refused if its twin is on record. Across cells, a request first gets its
//! own claim, and then fences any claim that its twin has. Of two that race, at least one sees the other's claim.

use protocol::cells::{ClaimRequest, RouteRequest, Routing};
use protocol::serving::{Refusal, StreamAction};
use protocol::{CallerId, StreamId};

use super::Service;
use crate::routing::names::StreamName;

impl Service {
    /// Succeeds if `twin` has no stream, and can get none without seeing the claim in `own`. Fails with
    /// [`Refusal::Fenced`] if another generation of the directory answers than the one that granted that claim.
    pub(super) async fn fence_twin(
        &self,
        twin: StreamId,
        caller: CallerId,
        own: Routing,
    ) -> Result<(), Refusal> {
        let claim = Some(ClaimRequest { stream: twin, cell: None, fenced: None });
        let routing =
            self.ask_directory(RouteRequest { account: caller.into(), claim, turn: None }).await?;
        if routing.generation != own.generation {
            return Err(Refusal::Fenced);
        }
        // Whoever holds a later claim sees this one, and fences it. So two that race never fence each other.
        let earlier = routing.claim.filter(|it| own.claim.is_none_or(|own| it.number < own.number));
        let Some(claim) = earlier else { return Ok(()) };
        let cell = self.holder(claim.cell).await?.upstream;
        if cell.is_down() {
            return Err(Refusal::Unavailable);
        }
        match cell.act(twin, StreamAction::Fence, caller, None, Some(routing)).await {
            Ok(_) => Err(Refusal::Conflict),
            Err(Refusal::Fenced) => Ok(()),
            Err(refusal) => Err(refusal),
        }
    }

    /// Erases a completion, or else that of its twin. If neither has been started, neither will be.
    pub(crate) async fn erase(&self, stream: StreamName, caller: CallerId) -> Result<(), Refusal> {
        let Some(twin) = stream.twin.map(|id| StreamName { id, ..stream }) else {
            return self.erase_one(stream, caller).await;
        };
        // A stream that exists can be erased even if some cell cannot be asked about its twin. So no new
        // tombstone may be left before the twin has been looked for, or a repeat would take it for such a stream.
        if self.erase_if_known(stream, caller).await? {
            return match self.may_have_begun(twin, caller).await {
                Ok(true) => self.erase_one(twin, caller).await,
                _ => Ok(()),
            };
        }
        if !self.erase_if_known(twin, caller).await? {
            self.erase_one(stream, caller).await?;
            // A twin that gets its claim from now on meets that tombstone.
            if self.may_have_begun(twin, caller).await? {
                self.erase_one(twin, caller).await?;
            }
        }
        Ok(())
    }

    async fn erase_if_known(&self, stream: StreamName, caller: CallerId) -> Result<bool, Refusal> {
        let is_known = self.has_record_of(stream, caller).await?;
        if is_known {
            self.erase_one(stream, caller).await?;
        }
        Ok(is_known)
    }
}
