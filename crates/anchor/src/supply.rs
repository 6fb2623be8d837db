//! Tells the ledger what this anchor's peers have done.
//!
//! Each terminal's count of tokens is usually saved up for minutes. But a quorum is needed to save it,
//! so all counts are saved as soon as any anchor is drained, stops or fails: this one may be next.
//! They are also saved whenever this anchor has no streams, since no reply then waits behind them.
//! Until then they are in a file, from which the next process recovers them after a crash.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ledger::{Ledger, Member};
use protocol::report::JoinTokenUse;
use protocol::terminals::Supply;
use protocol::usage::{LAST_REPORT_TIMEOUT, REPORT_EVERY, Tally};
use protocol::{AnchorId, JoinTokenId};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::draft_models::DraftModels;
use crate::main_loop::StatusClient;
use crate::terminals::Terminals;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
const CHECK_MEMBERS_EVERY: Duration = Duration::from_millis(50);
/// How long a stopping anchor goes on voting, so that the others can save their counts.
const TIME_FOR_OTHERS: Duration = Duration::from_millis(500);

pub(crate) struct SupplyReporter {
    anchor: AnchorId,
    ledger: Ledger,
    status_client: StatusClient,
    terminals: Arc<Terminals>,
    model: String,
    offered: Option<Arc<DraftModels>>,
    /// It is locked until a batch is committed, so that batches reach the ledger in order.
    reported: Mutex<Reported>,
    saved_tokens: watch::Sender<u64>,
}

#[derive(Default)]
struct Reported {
    /// The pass loop's counters, as they were for the latest batch.
    join_tokens: BTreeMap<JoinTokenId, JoinTokenUse>,
}

impl SupplyReporter {
    pub(crate) fn new(
        anchor: AnchorId,
        ledger: Ledger,
        status_client: StatusClient,
        terminals: Arc<Terminals>,
        model: String,
        offered: Option<Arc<DraftModels>>,
    ) -> Arc<Self> {
        let (reported, saved_tokens) = Default::default();
        Arc::new(Self {
            anchor,
            ledger,
            status_client,
            terminals,
            model,
            offered,
            reported,
            saved_tokens,
        })
    }

    /// Watches how many of the tokens that peers have supplied here are known to be in the ledger's list.
    pub(crate) fn saved_tokens(&self) -> watch::Receiver<u64> {
        self.saved_tokens.subscribe()
    }

    pub(crate) async fn run(self: Arc<Self>) -> Infallible {
        let sampling = async {
            loop {
                sleep(SAMPLE_EVERY).await;
                self.sample().await;
            }
        };
        let keeping = self.terminals.keep_counts(&self.ledger);
        let (never, ..): (Infallible, Infallible, ()) =
            futures::future::join3(sampling, self.keep_reporting(), keeping).await;
        never
    }

    /// Saves all that is left, once the anchor has handed its streams over. Takes a bounded time.
    pub(crate) async fn finish(&self) {
        let others_have_peers = self.ledger.others_have_peers();
        let staying = sleep(if others_have_peers { TIME_FOR_OTHERS } else { Duration::ZERO });
        _ = tokio::join!(staying, timeout(LAST_REPORT_TIMEOUT, self.save_all(true)));
    }

    async fn keep_reporting(&self) -> Infallible {
        let (mut reported_at, mut earlier) = (Instant::now(), Vec::new());
        loop {
            sleep(CHECK_MEMBERS_EVERY).await;
            let members = self.ledger.members();
            let states =
                Vec::from_iter(members.iter().map(|it| (it.id, it.alive, it.is_available())));
            let is_idle = |it: &Member| it.id == self.anchor && it.streams == 0;
            let is_due = reported_at.elapsed() >= REPORT_EVERY;
            if is_due {
                reported_at = Instant::now();
            }
            if states != earlier || members.iter().any(|it| is_idle(it) && (it.draining || is_due))
            {
                earlier = states;
                self.save_all(false).await;
            } else if is_due {
                let reported = &mut *self.reported.lock().await;
                let branches = self.growth_of_branches(reported).await;
                self.commit(branches, false).await;
            }
        }
    }

    /// Returns whether the pass loop answered.
    async fn sample(&self) -> bool {
        let Some((sample, load)) = self.status_client.clone().sample_pool().await else {
            return false;
        };
        self.offered.iter().for_each(|models| models.branches().note_load(&load, crate::now()));
        self.terminals.take_sample(sample, self.offered.as_deref());
        true
    }

    async fn save_all(&self, is_stopping: bool) {
        let reported = &mut *self.reported.lock().await;
        // The quorum may be about to go, so what is at hand does not wait for the pass loop.
        self.terminals.hasten_tokens();
        self.commit(BTreeMap::new(), is_stopping).await;
        // The pass loop answers in order, so the sample has every token that the branches' totals do.
        let (branches, is_sampled) =
            futures::future::join(self.growth_of_branches(reported), self.sample()).await;
        self.terminals.hasten_tokens();
        self.commit(branches, is_stopping).await;
        if is_sampled {
            let supplied = reported.join_tokens.values().map(|it| it.accepted_tokens).sum();
            self.saved_tokens.send_replace(supplied);
        }
    }

    async fn growth_of_branches(&self, reported: &mut Reported) -> BTreeMap<JoinTokenId, Tally> {
        let mut branches = BTreeMap::new();
        let report = self.status_client.report(None).await;
        for (token, now) in report.into_iter().flat_map(|it| it.work.join_tokens) {
            let before = reported.join_tokens.insert(token, now).unwrap_or_default();
            let growth = Tally {
                chats_read: now.chats_read.saturating_sub(before.chats_read),
                terminal_tokens: now.accepted_tokens.saturating_sub(before.accepted_tokens),
                ..Tally::default()
            };
            branches.extend((growth != Tally::default()).then_some((token, growth)));
        }
        branches
    }

    /// Commits `branches`, and whatever news of terminals is due. The caller must have locked `reported`.
    async fn commit(&self, mut branches: BTreeMap<JoinTokenId, Tally>, is_stopping: bool) {
        loop {
            let (number, terminals) = self.terminals.take_changes(&self.ledger, is_stopping).await;
            if !branches.is_empty() || !terminals.is_empty() {
                let (model, branches) = (self.model.clone(), std::mem::take(&mut branches));
                let supply = Supply { model, branches, terminals };
                self.ledger.report_supply(number, supply).await;
            }
            if !self.terminals.has_hastened_tokens() {
                return;
            }
        }
    }
}
