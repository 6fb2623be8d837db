//! When a ledger begins a new timeline of its [history](protocol::history).

use std::time::Duration;

use replication::{Status, Unavailable};
use tokio::time::sleep;

use crate::command::Command;
use crate::local::{Local, Replica};

/// The ledger version from which the state has a history.
pub(crate) const FIRST_VERSION: u32 = 21;
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub(crate) async fn begin(replica: &Replica, boot_id: u64) -> Result<(), Unavailable> {
    replica.propose(Command::BeginTimeline { boot_id, accepts_loss: false }).await.map(drop)
}

/// Begins a timeline in each term that this anchor leads. An anchor also begins one before it first serves,
/// but that leaves out those that were restored with their memory.
pub(crate) async fn begin_with_each_term(local: &Local, replica: &Replica, boot_id: u64) {
    let mut last_term = None;
    loop {
        sleep(LOOK_EVERY).await;
        let Status { leader, term, .. } = *replica.status().borrow();
        let is_due = leader == Some(local.anchor) && last_term != Some(term);
        if is_due && begin(replica, boot_id).await.is_ok() {
            last_term = Some(term);
        }
    }
}
