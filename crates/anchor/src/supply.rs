//! Tells the ledger what this anchor's peers have done, every few seconds and as the anchor stops.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use ledger::Ledger;
use protocol::JoinTokenId;
use protocol::report::JoinTokenUse;
use protocol::usage::{REPORT_EVERY, Supply, Tally};
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::main_loop::StatusClient;
use crate::terminals::Terminals;

pub(crate) struct SupplyReporter {
    ledger: Ledger,
    status_client: StatusClient,
    terminals: Arc<Terminals>,
    model: String,
    /// It is locked until a batch is committed, so that batches reach the ledger in order.
    reported: Mutex<Reported>,
}

#[derive(Default)]
struct Reported {
    batches: u64,
    /// The pass loop's counters, as they were for the latest batch.
    join_tokens: BTreeMap<JoinTokenId, JoinTokenUse>,
}

impl SupplyReporter {
    pub(crate) fn new(
        ledger: Ledger,
        status_client: StatusClient,
        terminals: Arc<Terminals>,
        model: String,
    ) -> Arc<Self> {
        Arc::new(Self { ledger, status_client, terminals, model, reported: Mutex::default() })
    }

    pub(crate) async fn run(self: Arc<Self>) -> Infallible {
        loop {
            sleep(REPORT_EVERY).await;
            self.report(false).await;
        }
    }

    /// Commits whatever is new. Most news of terminals is saved up, unless the anchor `is_stopping`.
    pub(crate) async fn report(&self, is_stopping: bool) {
        let mut reported = self.reported.lock().await;
        let Some(report) = self.status_client.report(None).await else { return };
        let mut branches = BTreeMap::new();
        for (token, now) in report.work.join_tokens {
            let before = reported.join_tokens.insert(token, now).unwrap_or_default();
            let growth = Tally {
                chats_read: now.chats_read.saturating_sub(before.chats_read),
                terminal_tokens: now.accepted_tokens.saturating_sub(before.accepted_tokens),
                ..Tally::default()
            };
            branches.extend((growth != Tally::default()).then_some((token, growth)));
        }
        let terminals = self.terminals.take_changes(&self.ledger, is_stopping);
        if !branches.is_empty() || !terminals.is_empty() {
            reported.batches += 1;
            let supply = Supply { model: self.model.clone(), branches, terminals };
            self.ledger.report_supply(reported.batches, supply).await;
        }
    }
}
