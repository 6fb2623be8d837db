//! Has the directory change a cell, and waits until that has taken full effect.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use protocol::cells::Stage;
use protocol::cells::operating::{CellChange, CellsError, CellsRequest, ServiceStatus};
use protocol::{Address, CellId};
use tokio::time::{Instant, sleep};

use super::directory::Directory;
use crate::confirmation::confirm;
use crate::maintenance::LONGEST_SILENCE;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The least time between two lines of progress, and before the first.
const QUIET_TIME: Duration = Duration::from_secs(2);

/// A command's changes to the cells.
pub(crate) struct Changes {
    pub directory: Directory,
    /// How long to wait for each to take effect.
    pub wait: Duration,
}

impl Changes {
    /// Adds the cluster that has `anchors`, and returns once requests can be sent to it.
    pub(crate) async fn add(&self, anchors: Vec<Address>) -> Result<ServiceStatus> {
        let (request, deadline) = (CellsRequest::Add(anchors), Instant::now() + LONGEST_SILENCE);
        let status = loop {
            let outcome = self.directory.send(&request).await;
            match outcome.as_ref().err().and_then(|error| error.downcast_ref()) {
                Some(CellsError::Importing | CellsError::Unreachable(_))
                    if Instant::now() < deadline => {}
                _ => break outcome?,
            }
            sleep(POLL_INTERVAL).await;
        };
        let cell = status.added.context("the cell was removed as soon as it had been added")?;
        println!("It is {cell}.");
        let awaited = |status: &ServiceStatus| {
            let joining = (status.layout.stage(cell) == Some(Stage::Joining)).then_some(&cell);
            let Some(unread) = joining.or(status.awaited.first()) else {
                return lag(status, cell, status.layout.revision);
            };
            // A new cell also waits for older ones to hear of it, and to show that they have its model.
            let mut suspects = [unread].into_iter().chain(status.cells.keys());
            let reason =
                suspects.find_map(|&it| silence(status, it)).map(|it| format!(", but {it}"));
            Some(format!("the directory must read {unread}{}", reason.unwrap_or_default()))
        };
        self.watch(status, awaited).await
    }

    /// Returns once the cell runs no reply.
    pub(crate) async fn drain(&self, cell: CellId) -> Result<ServiceStatus> {
        let is_draining = |it: &ServiceStatus| it.layout.stage(cell) == Some(Stage::Draining);
        let status = self.order(cell, CellChange::Drain).await?;
        let revision = status.layout.revision;
        let awaited = |status: &ServiceStatus| match status.cells.get(&cell)? {
            _ if !is_draining(status) => None,
            Ok(it) if it.running_streams > 0 => {
                Some(format!("replies running in {cell}: {}", it.running_streams))
            }
            _ => lag(status, cell, revision),
        };
        let status = self.watch(status, awaited).await?;
        ensure!(is_draining(&status), "another command has resumed or removed {cell}");
        Ok(status)
    }

    /// Returns once the cell takes requests again.
    pub(crate) async fn resume(&self, cell: CellId) -> Result<ServiceStatus> {
        self.until_copied(self.order(cell, CellChange::Resume).await?, |it| it == cell).await
    }

    /// Returns once the directory has forgotten the cell, and another cell knows that.
    pub(crate) async fn remove(&self, cell: CellId) -> Result<ServiceStatus> {
        let awaited = |status: &ServiceStatus| match status.cells.get(&cell)? {
            Err(_) => silence(status, cell),
            Ok(it) => Some(format!(
                "replies that have yet to expire in {cell}: {}",
                it.running_streams + it.kept_streams
            )),
        };
        let status = self.watch(self.order(cell, CellChange::Remove).await?, awaited).await?;
        // A directory that replaced this one would otherwise wait for a cell that has been switched off.
        let revision = status.layout.revision;
        let unheard = |status: &ServiceStatus| {
            let lags = status.cells.keys().map(|&other| lag(status, other, revision));
            lags.collect::<Option<Vec<_>>>()?.pop()
        };
        self.watch(status, unheard).await
    }

    /// Says what would be lost, asks unless `yes`, and has the directory forget the cell.
    pub(crate) async fn forget(
        &self,
        cell: CellId,
        yes: bool,
        accepts_repeats: bool,
    ) -> Result<ServiceStatus> {
        let status = self.directory.send(&CellsRequest::List).await?;
        if let Some(listed) = status.layout.cells.get(&cell) {
            let is_beyond_removal = listed.stage == Stage::Leaving || status.layout.is_founding();
            ensure!(
                silence(&status, cell).is_some() || is_beyond_removal,
                "{cell} answers, so it is not lost; `draftmesh cells remove {}` loses nothing",
                cell.0
            );
            println!(
                "Every reply in {cell}, running or stored, would count as erased, and its latest \
                 use may be missing from the daily totals. Revocations would no longer reach it, so make sure \
                 that these stay stopped: {}",
                listed.description.anchors.join(", ")
            );
            if status.awaited.contains(&cell) {
                println!(
                    "This directory has never read {cell}, so any idempotency key that it does not know may be \
                     one of that cell's. For half an hour those would get 503, unless you add --accept-repeats, \
                     now or later. Only a backup may have the cell's totals, and for a day no peer would draft."
                );
            }
            confirm("forget it", yes)?;
        }
        if accepts_repeats {
            return self.directory.send(&CellsRequest::ForgetAcceptingRepeats(cell)).await;
        }
        self.order(cell, CellChange::Forget).await
    }

    /// Has exactly the `chosen` cells answer requests for the model `default`. They are made default cells
    /// before any other ceases to be one, so that no request is refused meanwhile.
    pub(crate) async fn choose_defaults(&self, chosen: &[CellId]) -> Result<ServiceStatus> {
        let mut status = self.directory.send(&CellsRequest::List).await?;
        let cells = status.layout.cells.clone();
        if let Some(&unknown) = chosen.iter().find(|cell| !cells.contains_key(cell)) {
            bail!(CellsError::Unknown(unknown));
        }
        ensure!(
            status.layout.serving().any(|(cell, _)| chosen.contains(&cell)),
            "none of those cells takes requests; resume one first"
        );
        for &cell in chosen.iter().chain(cells.keys().filter(|cell| !chosen.contains(cell))) {
            status = self.order(cell, CellChange::SetDefault(chosen.contains(&cell))).await?;
        }
        self.until_copied(status, |_| true).await
    }

    /// Returns once the cells that are `concerned` have the layout in `status`. If one does not get it soon,
    /// this fails and names it, since a cell that is cut off goes on under its former orders.
    async fn until_copied(
        &self,
        mut status: ServiceStatus,
        concerned: impl Fn(CellId) -> bool,
    ) -> Result<ServiceStatus> {
        let revision = status.layout.revision;
        let deadline = Instant::now() + self.wait.min(LONGEST_SILENCE);
        loop {
            let cells = status.cells.keys().filter(|&&cell| concerned(cell));
            let lags = Vec::from_iter(cells.filter_map(|&cell| lag(&status, cell, revision)));
            if lags.is_empty() {
                return Ok(status);
            }
            ensure!(
                Instant::now() < deadline,
                "the order is not yet in force everywhere: {}. The directory has it, and will pass it on. \
                 Repeat this to check",
                lags.join("; ")
            );
            sleep(POLL_INTERVAL).await;
            status = self.directory.send(&CellsRequest::List).await?;
        }
    }

    /// Returns once the layout names the model that the cell now has.
    pub(crate) async fn until_described(&self, cell: CellId) -> Result<ServiceStatus> {
        let awaited = |status: &ServiceStatus| match status.cells.get(&cell)? {
            Err(_) => silence(status, cell),
            Ok(it) if it.description.model == status.layout.cells.get(&cell)?.description.model => {
                None
            }
            Ok(_) => Some(format!("the directory has yet to note the model of {cell}")),
        };
        self.watch(self.directory.send(&CellsRequest::List).await?, awaited).await
    }

    /// Returns as soon as the directory has committed the change.
    async fn order(&self, cell: CellId, change: CellChange) -> Result<ServiceStatus> {
        self.directory.send(&CellsRequest::Change(cell, change)).await
    }

    /// Asks again and again, and prints what is `awaited`, until that is nothing.
    async fn watch(
        &self,
        mut status: ServiceStatus,
        awaited: impl Fn(&ServiceStatus) -> Option<String>,
    ) -> Result<ServiceStatus> {
        let started = Instant::now();
        let (mut told, mut told_at) = (String::new(), started);
        while let Some(reason) = awaited(&status) {
            ensure!(
                started.elapsed() < self.wait,
                "not done after --wait: {reason}. The directory goes on with it; run this again to \
                 wait longer"
            );
            if reason != told && told_at.elapsed() >= QUIET_TIME {
                eprintln!("Still waiting: {reason}");
                (told, told_at) = (reason, Instant::now());
            }
            sleep(POLL_INTERVAL).await;
            status = self.directory.send(&CellsRequest::List).await?;
        }
        Ok(status)
    }
}

/// Why a cell is not known to have this revision of the layout, if it is not.
fn lag(status: &ServiceStatus, cell: CellId, revision: u64) -> Option<String> {
    let Ok(heard) = status.cells.get(&cell)? else { return silence(status, cell) };
    let is_behind = heard.copy.is_none_or(|copy| {
        copy.generation != status.layout.directory.generation || copy.layout < revision
    });
    is_behind.then(|| format!("{cell} has yet to hear of the order"))
}

/// Why the directory has had no answer from a cell, if it has had none.
pub(crate) fn silence(status: &ServiceStatus, cell: CellId) -> Option<String> {
    let reason = status.cells.get(&cell)?.as_ref().err()?;
    Some(format!("{cell} does not answer ({reason})"))
}
