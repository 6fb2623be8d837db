//! How [leases](protocol::cells::leases) are read and changed, in a cell and in the directory.

use protocol::CellId;
use protocol::cells::enrolment::CellUpdate;
use protocol::cells::leases::{LeaseReport, LeaseRequest};
use protocol::serving::Refusal;

use super::Ledger;
use crate::LeaseTable;

impl Ledger {
    /// This cluster's number, if it is a cell.
    pub fn cell(&self) -> Option<CellId> {
        self.local.state().enrolment().map(|it| it.status().cell)
    }

    /// Answers this generation of the directory, with all that was committed before the call.
    pub async fn report_leases(
        &self,
        generation: u64,
        request: LeaseRequest,
    ) -> Result<LeaseReport, Refusal> {
        match request.update {
            Some(update) => self.update_cell(generation, CellUpdate::Leases(update)).await?,
            None => _ = self.catch_up().await?,
        }
        self.state_under(generation)?.lease_report(request.only.as_ref()).ok_or(Refusal::Fenced)
    }

    /// The leases as this replica of the directory has them. `None` until it knows those of every cell.
    pub fn lease_table(&self) -> Option<LeaseTable> {
        self.local.state().directory().filter(|it| it.is_whole()).map(|it| it.leases().clone())
    }
}
