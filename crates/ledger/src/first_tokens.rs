//! The task that commits the first tokens of replies, if they would otherwise wait for a heartbeat that is
//! in flight. Across sites a heartbeat takes two round trips, so one is in flight most of the time.
//!
//! A stream still has only one append in flight, which keeps its appends in order.

use std::sync::Arc;

use crate::command::{Command, Heartbeat};
use crate::local::{Local, Replica};

pub(crate) async fn run(local: Arc<Local>, replica: Replica) {
    loop {
        let heartbeat = local.outbox.first_tokens().await;
        let (anchor, session) = (local.anchor, local.session().unwrap_or_default());
        let heartbeat = Heartbeat { anchor, session, ..heartbeat };
        if replica.propose(Command::Heartbeat(heartbeat.clone())).await.is_err() {
            local.outbox.put_back(heartbeat);
        }
        local.outbox.note_first_tokens_sent();
    }
}
