//! Commits the steps of an operator's `recover` or `choose` that only ledger version 21 has.
//!
//! A ledger that has gone back to an image of release 0.2 runs version 20 until all its members are back, although
//! gateways have seen a later history. The steps wait until then. They wait in memory, since a disk may be rolled
//! back, and would then accept a loss that no operator has seen.

use std::collections::VecDeque;
use std::time::Duration;

use replication::Unavailable;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::command::Command;
use crate::local::{Local, Replica};
use crate::timelines::FIRST_VERSION;

const MOST_WAITING: usize = 256;
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The commands that are waiting, oldest first.
pub(crate) type Deferred = Mutex<VecDeque<Command>>;

/// Commits `command` after any that are waiting, or has it wait too.
pub(crate) async fn commit(
    local: &Local,
    replica: &Replica,
    command: Command,
) -> Result<(), Unavailable> {
    if local.state().version() >= FIRST_VERSION {
        flush(local, replica).await?;
        return replica.propose(command).await.map(drop);
    }
    let mut waiting = local.deferred.lock().await;
    if waiting.len() == MOST_WAITING {
        return Err(Unavailable);
    }
    waiting.push_back(command);
    local.has_deferred.notify_one();
    Ok(())
}

/// Commits the waiting commands once the version allows it.
pub(crate) async fn run(local: &Local, replica: &Replica) {
    loop {
        local.has_deferred.notified().await;
        while local.state().version() < FIRST_VERSION || flush(local, replica).await.is_err() {
            sleep(LOOK_EVERY).await;
        }
    }
}

async fn flush(local: &Local, replica: &Replica) -> Result<(), Unavailable> {
    let mut waiting = local.deferred.lock().await;
    while let Some(command) = waiting.front() {
        replica.propose(command.clone()).await?;
        waiting.pop_front();
    }
    Ok(())
}
