//! Operators' changes of the keys and the page. In a service, only the directory makes them.

use protocol::CallerId;
use protocol::changes::ChangeId;
use protocol::keys::{KeyAction, KeyChange, KeyRefusal};
use protocol::page::{Page, PageChange, PageRefusal};
use protocol::serving::{FromGateway, Refusal};

use super::Service;
use crate::upstream::Expected;

impl Service {
    /// Has the ledger add or revoke keys. It is the ledger that decides whether the operator may.
    pub(crate) async fn change_keys(
        &self,
        operator: CallerId,
        action: KeyAction,
    ) -> Result<Result<(), KeyRefusal>, Refusal> {
        let request = |request_id, id| FromGateway::ChangeKeys {
            request_id,
            change: KeyChange { id, action: action.clone() },
        };
        match self.change(operator, request).await? {
            // The cluster has just become a cell.
            Err(KeyRefusal::AskDirectory) => self.change(operator, request).await,
            outcome => Ok(outcome),
        }
    }

    /// Has the ledger replace the chat page's settings, if the operator may.
    pub(crate) async fn change_page(
        &self,
        operator: CallerId,
        replaces: Option<u64>,
        page: Page,
    ) -> Result<Result<(), PageRefusal>, Refusal> {
        let request = |request_id, id| FromGateway::ChangePage {
            request_id,
            change: PageChange { id, replaces, page: page.clone() },
        };
        self.change(operator, request).await
    }

    pub(super) async fn change<T: Expected>(
        &self,
        operator: CallerId,
        request: impl Fn(u64, ChangeId) -> FromGateway,
    ) -> Result<T, Refusal> {
        let ledger = match self.cells() {
            Some(_) => self.await_directory().await?,
            None => self.home.clone(),
        };
        let after = ledger.ask(|request_id| FromGateway::CatchUp { request_id }).await?;
        let id = ChangeId { operator, after, nonce: self.fresh_id().0 };
        let directory = || self.cells().map(|cells| cells.layout.directory);
        let (asked, outcome) =
            (directory(), ledger.ask(|request_id| request(request_id, id)).await);
        // A directory that was recovered meanwhile may have learnt of the change from a cell, without its id.
        // It then refuses the repeat as if it were another change, so its answer means nothing.
        if asked.is_none() || asked == directory() { outcome } else { Err(Refusal::Unavailable) }
    }
}
