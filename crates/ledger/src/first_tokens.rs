//! The task that commits the first tokens of replies, if they would otherwise wait for a heartbeat that is
//! in flight. Across sites a heartbeat takes two round trips, so one is in flight most of the time.
//!
//! The next heartbeat repeats those tokens, and the ledger ignores whichever copy comes second. So a reply's
//! later tokens need not wait for this commit, which would double the pause after its first token.

use std::sync::Arc;

use crate::command::Heartbeat;
use crate::local::{Local, Replica};

pub(crate) async fn run(local: Arc<Local>, replica: Replica) {
    loop {
        let heartbeat = local.outbox.first_tokens().await;
        let (anchor, session) = (local.anchor, local.session().unwrap_or_default());
        _ = replica.propose(local.command_for(Heartbeat { anchor, session, ..heartbeat })).await;
    }
}
