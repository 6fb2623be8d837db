//! Bringing the gateway's copy of the keys and the page up to date, before it answers from that copy.
//!
//! Anchors announce each change, but a gateway cannot tell by itself that it has missed none: it may
//! have been paused, or its anchors may be behind. So it asks an anchor, which asks the leader. One
//! question serves all the requests that arrived before it was sent. Questions for requests that no
//! quota covers are also spaced out, so a flood of bad keys costs the ledger no more than a trickle.
//!
//! In a service it asks the directory. If that is down any cell will do, since a revocation succeeds only
//! once every cell has committed it.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::cells::Stage;
use protocol::changes::ChangeCount;
use protocol::serving::{FromGateway, Refusal};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::Service;

/// The least time from one question to the next, unless a metered request is waiting.
const SPACING: Duration = Duration::from_millis(20);

/// Requests are numbered from 1 as they begin to wait.
#[derive(Default)]
pub(super) struct CatchUps {
    wanted: watch::Sender<Wanted>,
    /// The latest request that had arrived before the last answered question.
    answered: watch::Sender<u64>,
}

/// The numbers of the latest request, and of the latest that is charged to a quota.
#[derive(Default)]
struct Wanted {
    any: u64,
    metered: u64,
}

impl Service {
    /// Returns once the keyring and the page hold every change that was committed before the call.
    pub(crate) async fn catch_up(&self) -> Result<(), Refusal> {
        self.await_question(true).await
    }

    /// The same, for a request that is charged to no quota.
    pub(crate) async fn catch_up_unmetered(&self) -> Result<(), Refusal> {
        self.await_question(false).await
    }

    async fn await_question(&self, is_metered: bool) -> Result<(), Refusal> {
        let (mut answered, mut own) = (self.catch_ups.answered.subscribe(), 0);
        self.catch_ups.wanted.send_modify(|wanted| {
            own = wanted.any + 1;
            *wanted = Wanted { any: own, metered: if is_metered { own } else { wanted.metered } };
        });
        self.before_giving_up(answered.wait_for(|&covered| covered >= own)).await.map(drop)
    }

    /// Asks the directory, then one cell, which differs with each `attempt`, and then all together.
    async fn ask_for_changes(&self, attempt: usize) -> Option<ChangeCount> {
        let question = |request_id| FromGateway::CatchUp { request_id };
        let Some(cells) = self.cells() else {
            // If the cluster turns out to be a cell, the directory may know more.
            return self.home.ask(question).await.ok().filter(|_| self.cells().is_none());
        };
        let (directory, cell) = (self.directory(), cells.any_serving(attempt));
        for cluster in directory.iter().chain(cell.map(|cell| &cell.upstream)) {
            if let Ok(count) = cluster.ask_briefly(question).await {
                return Some(count);
            }
        }
        let joined =
            cells.iter().filter(|it| it.cell.stage != Stage::Joining || cells.layout.is_founding());
        let all = joined.map(|cell| &cell.upstream).chain(&directory);
        let mut answers = FuturesUnordered::from_iter(all.map(|cluster| cluster.ask(question)));
        loop {
            if let Ok(count) = answers.next().await? {
                return Some(count);
            }
        }
    }
}

/// Asks the anchors whenever a request is waiting. Never returns.
pub(super) async fn serve(service: Arc<Service>) {
    let CatchUps { wanted, answered } = &service.catch_ups;
    let (mut wanted, mut covered) = (wanted.subscribe(), 0);
    for attempt in 0.. {
        let latest = wanted.wait_for(|it| it.any > covered).await.expect("it has a sender").any;
        let next_question = Instant::now() + SPACING;
        if service.ask_for_changes(attempt).await.is_some() {
            covered = latest;
            answered.send_replace(covered);
        }
        drop(timeout_at(next_question, wanted.wait_for(|it| it.metered > latest)).await);
    }
}
