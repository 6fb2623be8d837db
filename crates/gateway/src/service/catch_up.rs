//! Bringing the gateway's copy of the keys and the page up to date, before it answers from that copy.
//!
//! Anchors announce each change, but a gateway cannot tell by itself that it has missed none: it may
//! have been paused, or its anchors may be behind. So it asks an anchor, which asks the leader. One
//! question serves all the requests that arrived before it was sent. Questions for requests that no
//! quota covers are also spaced out, so a flood of bad keys costs the ledger no more than a trickle.
//!
//! In a service, who must be asked depends on what the answer needs: see [`Need`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::cells::{Part, Stage};
use protocol::changes::ChangeCount;
use protocol::serving::{FromGateway, Refusal};
use tokio::time::{Instant, timeout_at};

use super::Service;
use super::catch_up_queues::{Need, Queue, Wanted};
use super::cells::{Cells, LinkedCell};
use crate::upstream::BRIEF_TIMEOUT;

/// The least time from one question to the next, unless a metered request is waiting.
const SPACING: Duration = Duration::from_millis(20);

impl Service {
    /// Returns once the gateway has every revocation and change of the page that succeeded before the call.
    pub(crate) async fn catch_up(&self) -> Result<(), Refusal> {
        self.await_question(Need::WhatAllCellsHave, true).await
    }

    /// The same, for a request that is charged to no quota.
    pub(crate) async fn catch_up_unmetered(&self) -> Result<(), Refusal> {
        self.await_question(Need::WhatAllCellsHave, false).await
    }

    /// Returns once the gateway also has every key, cell and model that was added before the call. It must
    /// wait for this before it lists those, or says that there is no such thing.
    pub(crate) async fn catch_up_fully(&self) -> Result<(), Refusal> {
        let need = if self.cells().is_some() { Need::Everything } else { Need::WhatAllCellsHave };
        self.await_question(need, false).await?;
        // The cluster may have turned out to be a cell.
        if need != Need::Everything && self.cells().is_some() {
            self.await_question(Need::Everything, false).await?;
        }
        Ok(())
    }

    async fn await_question(&self, need: Need, is_metered: bool) -> Result<(), Refusal> {
        let queue = self.catch_ups.queue(need);
        let (mut answered, mut own) = (queue.answered.subscribe(), 0);
        queue.wanted.send_modify(|wanted| {
            own = wanted.any + 1;
            *wanted = Wanted { any: own, metered: if is_metered { own } else { wanted.metered } };
        });
        self.before_giving_up(answered.wait_for(|&covered| covered >= own)).await.map(drop)
    }

    /// Asks the anchors whenever a request that has this need is waiting. Never returns.
    pub(super) async fn serve_catch_ups(self: Arc<Self>, need: Need) {
        let Queue { wanted, answered } = self.catch_ups.queue(need);
        let (mut wanted, mut covered) = (wanted.subscribe(), 0);
        for attempt in 0.. {
            let latest = wanted.wait_for(|it| it.any > covered).await.expect("it has a sender").any;
            let (next_question, mut layout) =
                (Instant::now() + SPACING, self.shared.layout.subscribe());
            let is_answered = tokio::select! {
                biased;
                is_answered = self.ask_for_changes(need, attempt) => is_answered,
                // The cluster that is being waited for may no longer be part of the service.
                _ = layout.changed() => false,
            };
            if is_answered {
                covered = latest;
                answered.send_replace(covered);
            }
            drop(timeout_at(next_question, wanted.wait_for(|it| it.metered > latest)).await);
        }
    }

    /// Asks the directory and two cells, which differ with each `attempt`, and then all together.
    async fn ask_for_changes(&self, need: Need, attempt: usize) -> bool {
        let Some(cells) = self.cells() else {
            // If the cluster turns out to be a cell, the directory may know more.
            return self.home.ask::<ChangeCount>(question).await.is_ok() && self.cells().is_none();
        };
        let few = [attempt, attempt + 1].map(|turn| cells.any_serving(turn).map(|cell| cell.id));
        self.ask_parts(need, &cells, true, |cell| few.contains(&Some(cell.id))).await
            || self.ask_parts(need, &cells, false, |_| true).await
    }

    /// Asks the directory and the `chosen` cells. Returns whether their answers meet the need.
    async fn ask_parts(
        &self,
        need: Need,
        cells: &Cells,
        is_brief: bool,
        chosen: impl Fn(&LinkedCell) -> bool,
    ) -> bool {
        let directory = self.directory();
        // A change that has not yet succeeded takes effect sooner if the directory is heard.
        let mut awaits_directory = is_brief && directory.is_some();
        let chosen =
            cells.iter().filter(|it| chosen(it)).map(|it| (Part::Cell(it.id), &it.upstream));
        let mut answers = FuturesUnordered::new();
        for (part, cluster) in directory.iter().map(|it| (Part::Directory, it)).chain(chosen) {
            answers.push(async move {
                let answer: Result<ChangeCount, _> = match is_brief {
                    true => cluster.ask_briefly(BRIEF_TIMEOUT, question).await,
                    false => cluster.ask(question).await,
                };
                (part, answer.is_ok())
            });
        }
        let mut heard = BTreeSet::new();
        while let Some((part, has_answered)) = answers.next().await {
            heard.extend(has_answered.then_some(part));
            awaits_directory &= part != Part::Directory;
            if !awaits_directory && self.can_know(need, cells, &heard) {
                return true;
            }
        }
        false
    }

    /// Whether those parts of `asked` that were `heard` have all that is needed. Each has sent its layout ahead of
    /// its answer.
    fn can_know(&self, need: Need, asked: &Cells, heard: &BTreeSet<Part>) -> bool {
        let layout = self.cells_now().layout.clone();
        let is_heard = |cell: &LinkedCell| heard.contains(&Part::Cell(cell.id));
        let obeys = |cluster| self.shared.directory_of(cluster) == Some(asked.layout.directory);
        let is_directory_heard =
            heard.contains(&Part::Directory) && obeys(asked.layout.directory.cluster);
        let is_enough = |it: &LinkedCell| match layout.stage(it.id) {
            None => false,
            Some(Stage::Joining) => need == Need::WhatAllCellsHave && layout.is_founding(),
            Some(Stage::Serving | Stage::Draining) if need == Need::WhatAllCellsHave => true,
            // A cell that is leaving never hears that it has gone, and is sent nothing from then on.
            Some(_) => is_directory_heard && obeys(it.cell.description.cluster),
        };
        asked.iter().any(|cell| is_heard(cell) && is_enough(cell))
            || asked.iter().all(is_heard) && self.knows_only(asked)
    }
}

fn question(request_id: u64) -> FromGateway {
    FromGateway::CatchUp { request_id }
}
