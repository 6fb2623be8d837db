//! Checks that the tokens which clients have seen are really stored.
//!
//! A client cannot tell: a token that was lost would be made again from its seed, and be equal. So
//! these checks look at the disks and into the replicas, before that can happen.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use ledger::{Inspection, Ledger};
use protocol::AnchorId;
use replication::{DiskCopy, MemoryDisk, Replayed};
use tokio::time::{sleep, timeout};

use super::monitor::{Delivered, Monitor, now};
use super::parts::anchor_id;
use crate::check::Rule;
use crate::faults::{Host, Part};
use crate::history::Millis;

const BETWEEN_READS: Duration = Duration::from_millis(200);
const BETWEEN_COUNTS: Duration = Duration::from_millis(10);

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
    id: u32,
    ledger: &Ledger,
    cache_tokens: usize,
    monitor: Monitor,
) -> Infallible {
    let node = Host::Anchor(id);
    let (mut serving, mut previous) = (ledger.serving(), None);
    loop {
        let mut passing = 0;
        tokio::select! {
            biased;
            _ = timeout(BETWEEN_READS, serving.changed()) => {}
            never = count_anchors(ledger, &mut passing) => match never {},
        }
        let delivered = monitor.delivered_by(Part::of(id));
        let Ok(state) = ledger.inspect().await else { continue };
        monitor.count("replicas read", 1);
        if let Some(part) = delivered.iter().find(|part| !part.is_held_by(&state)) {
            let held = state.reply(part.stream).map(<[_]>::len);
            monitor.fail(Rule::Durable, format!("{node} caught up with {held:?} of {part:?}"));
        }
        // A cell may also have the totals of another that has left.
        let (counted, ended) = (state.counted_chats(), state.ended_chats());
        if counted < *ended.start() || (counted > *ended.end() && state.cell().is_none()) {
            monitor.fail(Rule::Durable, format!("{node} has counted {counted} chats of {ended:?}"));
        }
        // Running streams may never reserve more than all the anchors but one can hold.
        let booking = Booking { at: now(), anchors: state.anchors(), reserved: state.reserved() };
        let most_anchors = monitor.seen().most_anchors;
        let anchors = previous.replace(booking).and_then(|before| booking.anchors_since(before));
        let anchors = anchors.map_or(most_anchors, |it| it.max(passing)).min(most_anchors);
        if booking.reserved > (anchors.saturating_sub(1) * cache_tokens) as u64 {
            monitor.fail(Rule::NoOverbooking, format!("{booking:?}, with room on {anchors}"));
        }
    }
}

/// Notes the `most` anchors that the replica lists, since one may join and be removed between two reads.
async fn count_anchors(ledger: &Ledger, most: &mut usize) -> Infallible {
    loop {
        *most = ledger.members().len().max(*most);
        sleep(BETWEEN_COUNTS).await;
    }
}

/// What a replica says of the anchors, and of the tokens that streams have reserved on them.
#[derive(Clone, Copy, Debug)]
struct Booking {
    at: Millis,
    anchors: usize,
    reserved: u64,
}

impl Booking {
    /// If more has been reserved since the read just `before`, the anchors that were there for it.
    /// Streams that were admitted before a removal may go on, but no new one may count on its room.
    fn anchors_since(self, before: Self) -> Option<usize> {
        let is_recent = u128::from(self.at - before.at) <= 2 * BETWEEN_READS.as_millis();
        (is_recent && self.reserved > before.reserved).then(|| self.anchors.max(before.anchors))
    }
}

/// The anchors' disks.
pub(super) struct Disks {
    pub(super) all: BTreeMap<u32, MemoryDisk>,
    pub(super) copies: BTreeMap<u32, DiskCopy>,
    /// The anchor that has lost its disk, if any. It is excused until it has been seen to catch up.
    pub(super) lost: Option<u32>,
    clusters: BTreeMap<Part, u64>,
    monitor: Monitor,
}

impl Disks {
    pub(super) fn new(monitor: Monitor) -> Self {
        let (all, copies, lost, clusters) = Default::default();
        Self { all, copies, lost, clusters, monitor }
    }

    pub(super) fn add(&mut self, id: u32) {
        self.copies.insert(id, self.all.entry(id).or_default().copy());
    }

    /// Checks what would be left if every anchor lost power at this instant.
    pub(super) fn audit(&mut self) {
        let cells = self.all.keys().map(|&id| Part::of(id)).filter(|&it| it != Part::Directory);
        BTreeSet::from_iter(cells).into_iter().for_each(|cell| self.audit_cell(cell));
    }

    fn audit_cell(&mut self, cell: Part) {
        let excused = self.lost.filter(|&id| Part::of(id) == cell);
        let sound =
            self.all.keys().copied().filter(|&id| Part::of(id) == cell && Some(id) != excused);
        let sound = Vec::from_iter(sound).into_iter();
        let (logs, states): (Vec<_>, Vec<_>) = sound.clone().map(|id| self.read(id)).unzip();
        // The lost disk may be unreadable. If it can be read, it must not be another cluster's.
        _ = excused.map(|id| self.try_to_read(id));
        // The most advanced log has every commit, and so names the voters that are in force.
        let latest = logs.into_iter().flatten().max_by_key(|log| log.last);
        let memberships = latest.map_or_else(Vec::new, |log| log.voters);
        for part in self.monitor.delivered_by(cell) {
            let holders = sound.clone().zip(&states).filter(|(_, state)| part.is_held_by(state));
            let holders = Vec::from_iter(holders.map(|(id, _)| id).chain(excused).map(anchor_id));
            // At least two disks are required whatever the logs say, or a cluster could pass by
            // wrongly shrinking itself to one voter.
            let is_majority = |voters: &Vec<AnchorId>| {
                2 * voters.iter().filter(|voter| holders.contains(voter)).count() > voters.len()
            };
            if holders.len() < 2 || !memberships.iter().any(is_majority) {
                let held =
                    Vec::from_iter(states.iter().map(|it| it.reply(part.stream).map(<[_]>::len)));
                let seen = format!("the disks have {held:?} of {part:?}, and {memberships:?} vote");
                return self.monitor.fail(Rule::Synced, seen);
            }
        }
        self.monitor.count("audits of the disks", 1);
    }

    /// Whether the lost disk, if there is one, has synced all of `delivered`.
    pub(super) fn has_recovered(&mut self, delivered: &[Delivered]) -> bool {
        let Some((_, state)) = self.lost.map(|id| self.read(id)) else { return true };
        delivered.iter().all(|part| part.is_held_by(&state))
    }

    fn read(&mut self, id: u32) -> (Option<Replayed>, Inspection) {
        self.try_to_read(id).unwrap_or_else(|error| {
            self.monitor.fail(Rule::Synced, format!("{}: {error}", Host::Anchor(id)));
            Default::default()
        })
    }

    fn try_to_read(
        &mut self,
        id: u32,
    ) -> Result<(Option<Replayed>, Inspection), replication::Error> {
        let (log, state) = Inspection::of(&self.all[&id].copy())?;
        let first = self.clusters.entry(Part::of(id));
        if log.as_ref().is_some_and(|log| *first.or_insert(log.cluster) != log.cluster) {
            let seen = format!("{} has another cluster's log", Host::Anchor(id));
            self.monitor.fail(Rule::OneCluster, seen);
        }
        Ok((log, state))
    }
}
