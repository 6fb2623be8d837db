//! The load of a trial, from its warm-up until the last measured stream has ended.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::time::{sleep, timeout};

use super::point::Point;
use super::progress::Progress;
use super::results::measured_chats;
use super::scenario::Scenario;
use super::slo::{allowed_misses, meets_slo};
use super::sparse;
use crate::client::Exchange;
use crate::cluster::Cluster;
use crate::load::{Load, Traffic};

pub(super) const POLL: Duration = Duration::from_millis(100);

/// Running clients, and the exchanges that they have finished.
pub(super) struct Run<'a> {
    point: &'a Point,
    cluster: &'a Cluster,
    progress: &'a mut Progress,
    load: Load,
    turns: usize,
    /// The numbers of the chats that are measured.
    pub(super) measured: Range<u64>,
    exchanges: Vec<Exchange>,
}

impl<'a> Run<'a> {
    pub(super) fn new(
        point: &'a Point,
        traffic: Traffic,
        load: Load,
        cluster: &'a Cluster,
        progress: &'a mut Progress,
    ) -> Self {
        let (turns, measured) = (traffic.turns(), measured_chats(traffic, point.streams));
        Self { point, cluster, progress, load, turns, measured, exchanges: Vec::new() }
    }

    /// Returns when the first measured chat begins.
    pub(super) async fn warm_up(&mut self) -> Result<()> {
        let first = self.measured.start;
        while self.load.chats_begun() <= first {
            self.progress.show("warming up", self.load.chats_begun(), first);
            if let Ok(recorded) = timeout(POLL, self.record_next()).await {
                recorded?;
            }
        }
        Ok(())
    }

    /// Puts the measured chats off, so that the next to begin is the first of them.
    pub(super) fn measure_from_now(&mut self) {
        let first = self.load.chats_begun();
        self.measured = first..first + (self.measured.end - self.measured.start);
    }

    /// Keeps the load on until the last measured chat ends. Returns how many of their requests
    /// missed the SLO. In a search for goodput, it returns as soon as too many have.
    pub(super) async fn measure(&mut self) -> Result<usize> {
        if self.point.scenario == Scenario::Sparse {
            let first = self.load.chats_begun();
            self.during("measuring", sleep(sparse::MEASURED)).await?;
            self.measured = first..self.load.chats_begun();
        }
        let chats = self.measured.end - self.measured.start;
        let (mut seen, mut ended, mut misses) = (0, 0, 0);
        while ended < chats && !is_too_fast(self.point, misses) {
            // The exchanges that are already recorded come first: a measured request may have
            // been refused while the warm-up was still being waited for.
            if seen == self.exchanges.len() {
                self.progress.show("measuring", ended, chats);
                self.record_next().await?;
            }
            let exchange = &self.exchanges[seen];
            seen += 1;
            if self.measured.contains(&exchange.request.number) {
                misses += usize::from(!meets_slo(exchange));
                ended +=
                    u64::from(exchange.request.turn + 1 == self.turns || !exchange.is_finished());
            }
        }
        Ok(misses)
    }

    /// Records the exchanges that end while `event` takes place.
    pub(super) async fn during<T>(
        &mut self,
        phase: &'static str,
        event: impl Future<Output = T>,
    ) -> Result<T> {
        self.progress.show(phase, 0, 1);
        let mut event = pin!(event);
        loop {
            tokio::select! {
                outcome = &mut event => return Ok(outcome),
                recorded = self.record_next() => recorded?,
            }
        }
    }

    /// Hangs up, and returns every exchange in the order of the requests' numbers.
    pub(super) async fn stop(mut self) -> Vec<Exchange> {
        self.exchanges.extend(self.load.stop().await);
        self.exchanges.sort_by_key(|each| (each.request.number, each.request.turn));
        self.exchanges
    }

    /// Records the next exchange to end, or fails if a node dies. Cancel-safe.
    async fn record_next(&mut self) -> Result<()> {
        // In a scenario that kills an anchor, any other death is noticed later, when that node's
        // counters cannot be read.
        let expects_death = self.point.scenario.kills_an_anchor();
        tokio::select! {
            exchange = self.load.next() => self.exchanges.push(exchange),
            death = self.cluster.next_death(), if !expects_death => bail!("{death}"),
        }
        Ok(())
    }
}

/// Whether this many misses show that the rate which a search for goodput is trying is too high.
pub(super) fn is_too_fast(point: &Point, misses: usize) -> bool {
    point.searches_rate && misses > allowed_misses(point.streams)
}
