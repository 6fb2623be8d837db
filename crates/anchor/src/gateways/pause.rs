//! Keeps a gateway's requests from a ledger that `anchors choose` has paused.

use ledger::Ledger;
use protocol::serving::FromGateway;
use tokio::sync::watch;

/// Whether the ledger was paused when a gateway's link began. The link must end when that changes, so that no answer
/// or token that was on its way is sent during a pause, and the gateway asks again for what was dropped in one.
pub(crate) struct Pause {
    is_paused: bool,
    watched: watch::Receiver<bool>,
}

impl Pause {
    pub(crate) fn of(ledger: &Ledger) -> Self {
        let watched = ledger.paused();
        let is_paused = *watched.borrow();
        Self { is_paused, watched }
    }

    /// The operator's commands still need to hear of a gateway's revocations, and to see this node's report.
    pub(crate) fn admits(&self, message: &FromGateway) -> bool {
        !self.is_paused
            || matches!(message, FromGateway::Revocations(_) | FromGateway::GetReport { .. })
    }

    pub(crate) async fn changed(&self) {
        _ = self.watched.clone().wait_for(|is_paused| *is_paused != self.is_paused).await;
    }
}
