//! Checks that the tokens which clients have seen are really stored.
//!
//! A client cannot tell: a token that was lost would be made again from its seed, and be equal. So
//! these checks look at the disks and into the replicas, before that can happen.

use std::convert::Infallible;
use std::time::Duration;

use ledger::{Inspection, Ledger};
use replication::{DiskCopy, MemoryDisk};
use tokio::time::timeout;

use super::monitor::{Delivered, Monitor, now};
use crate::check::Rule;
use crate::faults::Host;

const BETWEEN_READS: Duration = Duration::from_millis(200);

impl Delivered {
    fn is_held_by(&self, state: &Inspection) -> bool {
        state
            .reply(self.stream)
            .map_or(now() >= self.kept_until, |reply| reply.len() >= self.tokens)
    }
}

/// Checks that an anchor's replica holds every delivered token once it has caught up. It checks as
/// soon as the anchor begins to serve, and five times a second after that.
pub(super) async fn keep_reading(
    node: Host,
    ledger: Ledger,
    cache_tokens: usize,
    monitor: Monitor,
) -> Infallible {
    let mut serving = ledger.serving();
    loop {
        _ = timeout(BETWEEN_READS, serving.changed()).await;
        let delivered = monitor.delivered();
        let Ok(state) = ledger.inspect().await else { continue };
        monitor.count("replicas read", 1);
        if let Some(part) = delivered.iter().find(|part| !part.is_held_by(&state)) {
            let held = state.reply(part.stream).map(<[_]>::len);
            monitor.fail(Rule::Durable, format!("{node} caught up with {held:?} of {part:?}"));
        }
        // Running streams may never reserve more than all the anchors but one can hold.
        let capacity = (monitor.seen().most_anchors - 1) * cache_tokens;
        if state.reserved() > capacity as u64 {
            monitor.fail(Rule::NoOverbooking, format!("{} tokens are reserved", state.reserved()));
        }
    }
}

/// The anchors' disks.
pub(super) struct Disks {
    pub(super) all: Vec<MemoryDisk>,
    pub(super) copies: Vec<DiskCopy>,
    /// The anchor that has lost its disk, if any. It is excused until it has been seen to catch up.
    pub(super) lost: Option<u32>,
    /// The smallest number of voters that any disk's log has named. A majority of that many disks
    /// must hold every token.
    fewest_voters: usize,
    cluster: Option<u64>,
    monitor: Monitor,
}

impl Disks {
    pub(super) fn new(monitor: Monitor) -> Self {
        let (all, copies, lost, cluster) = Default::default();
        Self { all, copies, lost, fewest_voters: usize::MAX, cluster, monitor }
    }

    pub(super) fn add(&mut self) {
        self.copies.push(self.all.push_mut(MemoryDisk::new()).copy());
    }

    /// Checks what would be left if every anchor lost power at this instant.
    pub(super) fn audit(&mut self) {
        let excused = self.lost;
        let sound = (0..self.all.len() as u32).filter(|id| Some(*id) != excused);
        let states: Vec<Inspection> = sound.map(|id| self.read(id)).collect();
        // The lost disk may be unreadable. If it can be read, it must not be another cluster's.
        _ = excused.map(|id| self.try_to_read(id));
        // At least two disks are required whatever the logs say, or a cluster could pass by wrongly
        // shrinking itself to one voter.
        let due = (self.fewest_voters / 2 + 1).max(2);
        for part in self.monitor.delivered() {
            let holders = states.iter().filter(|state| part.is_held_by(state));
            if holders.count() + usize::from(excused.is_some()) < due {
                let held = states.iter().map(|state| state.reply(part.stream).map(<[_]>::len));
                let seen = format!("the disks have {:?} of {part:?}", Vec::from_iter(held));
                return self.monitor.fail(Rule::Synced, seen);
            }
        }
        self.monitor.count("audits of the disks", 1);
    }

    /// Whether the lost disk, if there is one, has synced all of `delivered`.
    pub(super) fn has_recovered(&mut self, delivered: &[Delivered]) -> bool {
        let Some(state) = self.lost.map(|id| self.read(id)) else { return true };
        delivered.iter().all(|part| part.is_held_by(&state))
    }

    fn read(&mut self, id: u32) -> Inspection {
        self.try_to_read(id).unwrap_or_else(|error| {
            self.monitor.fail(Rule::Synced, format!("{}: {error}", Host::Anchor(id)));
            Inspection::default()
        })
    }

    fn try_to_read(&mut self, id: u32) -> Result<Inspection, replication::Error> {
        let (log, state) = Inspection::of(&self.all[id as usize].copy())?;
        self.fewest_voters =
            log.map_or(usize::MAX, |log| log.fewest_voters).min(self.fewest_voters);
        if log.is_some_and(|log| *self.cluster.get_or_insert(log.cluster) != log.cluster) {
            let seen = format!("{} has another cluster's log", Host::Anchor(id));
            self.monitor.fail(Rule::OneCluster, seen);
        }
        Ok(state)
    }
}
