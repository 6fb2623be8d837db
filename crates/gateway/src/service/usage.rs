//! Reads the daily totals of every cell, and adds to them what only a gateway can count.

use std::collections::BTreeSet;
use std::sync::{Arc, MutexGuard};

use futures::future::join_all;
use protocol::serving::{FromGateway, Refusal};
use protocol::usage::{BatchId, Day, Lines, REPORT_EVERY, Request, SheetId, Sheets, Tally};
use protocol::{AccountId, CallerId, CellId};
use tokio::time::sleep;

use super::Service;
use super::unreported::Sent;
use crate::upstream::Upstream;

impl Service {
    /// Counts some use, which reaches a ledger with the next report.
    pub(crate) fn count_usage(&self, model: &str, caller: CallerId, tally: Tally) {
        if tally != Tally::default() {
            self.unreported_lines().add(model, AccountId::from(caller).into(), tally);
        }
    }

    fn unreported_lines(&self) -> MutexGuard<'_, Lines> {
        self.unreported.lines.lock().expect("no holder panics")
    }

    /// Never returns.
    pub(crate) async fn keep_reporting_usage(self: Arc<Self>) {
        loop {
            sleep(REPORT_EVERY).await;
            self.report_usage().await;
        }
    }

    /// Sends all that is new to any one cluster that serves, and repeats the batches that are unconfirmed.
    pub(crate) async fn report_usage(&self) {
        let Sent { latest, unconfirmed } = &mut *self.unreported.sent.lock().await;
        let serving = match self.cells() {
            Some(cells) => cells.serving().map(|cell| cell.upstream.clone()).collect(),
            None => self.clusters(),
        };
        let is_free = |cluster: &Arc<Upstream>| {
            cluster.anchors_serving() > 0
                && !unconfirmed.iter().any(|it| Arc::ptr_eq(&it.0, cluster))
        };
        // Each gateway prefers its own cell, which spreads the reports out.
        let free = serving.into_iter().filter(is_free).max_by_key(|it| Arc::ptr_eq(it, &self.home));
        if let Some(cluster) = free.filter(|_| !self.unreported_lines().is_empty()) {
            let batch = latest
                .get_or_insert_with(|| BatchId { sender: self.fresh_id().0 as u64, number: 0 });
            batch.number += 1;
            let lines = std::mem::take(&mut *self.unreported_lines());
            unconfirmed.push((cluster, Request::Add(*batch, lines)));
        }
        let answers =
            join_all(unconfirmed.iter().map(|(cluster, batch)| ask(cluster, batch))).await;
        let (mut answers, clusters) = (answers.into_iter(), self.clusters());
        unconfirmed.retain(|(cluster, _)| {
            answers.next().is_some_and(|it| it.is_err())
                && clusters.iter().any(|it| Arc::ptr_eq(it, cluster))
        });
    }

    /// Gives `take` each sheet of the days `from` to `to` once, a part at a time. Returns the names of the
    /// cells whose sheets may be missing, and fails if that is all of them.
    pub(crate) async fn read_usage<E: From<Refusal>>(
        &self,
        (from, to): (Day, Day),
        mut take: impl FnMut(Sheets) -> Result<(), E>,
    ) -> Result<Vec<String>, E> {
        let cells = self.await_cells().await?;
        let mut clusters: Vec<(CellId, &Upstream)> = match &cells {
            Some(cells) => cells.iter().map(|cell| (cell.id, &*cell.upstream)).collect(),
            None => vec![(CellId(0), &self.home)],
        };
        let (mut silent, mut next) = (BTreeSet::new(), Some(SheetId { day: from, ledger: 0 }));
        while let Some(from) = next {
            let (request, mut parts) = (Request::Read { from, to }, Vec::new());
            let questions = Vec::from_iter(clusters.iter().map(|(_, it)| ask(it, &request)));
            for (&(cell, _), answer) in clusters.iter().zip(join_all(questions).await) {
                match answer {
                    Ok(part) => parts.push(part),
                    Err(_) => _ = silent.insert(cell),
                }
            }
            clusters.retain(|(cell, _)| !silent.contains(cell));
            if clusters.is_empty() {
                return Err(Refusal::Unavailable.into());
            }
            let part = Sheets::merge(parts);
            next = part.next;
            take(part)?;
        }
        let has_asked_all = cells.as_ref().map_or(self.cells().is_none(), |it| self.knows_only(it));
        let unlisted = (!has_asked_all).then(|| "any cell that has yet to be listed".into());
        Ok(silent.iter().map(CellId::to_string).chain(unlisted).collect())
    }
}

async fn ask(cluster: &Upstream, request: &Request) -> Result<Sheets, Refusal> {
    let message = |request_id| FromGateway::Usage { request_id, request: request.clone() };
    cluster.ask_unless_down(message).await
}
