//! Whether what clients have seen is really kept.
//!
//! A client cannot tell: a token that was lost would be made again from its seed, and be equal. So
//! these checks look at the disks and into the replicas, before that can happen.

use std::convert::Infallible;
use std::time::Duration;

use ledger::{Inspection, Ledger};
use replication::MemoryDisk;
use tokio::time::timeout;

use super::terms::{Node, Terms};
use super::witness::{Check, Debt, Witness};

const BETWEEN_READS: Duration = Duration::from_millis(200);

impl Debt {
    fn is_met_by(&self, state: &Inspection, now: Duration) -> bool {
        state.reply(self.stream).map_or(now >= self.until, |reply| reply.len() >= self.tokens)
    }
}

/// Has a replica catch up, at once when it begins to serve and often thereafter.
pub(super) async fn keep_reading(
    node: Node,
    terms: Terms,
    ledger: Ledger,
    witness: Witness,
) -> Infallible {
    let mut serving = ledger.serving();
    loop {
        _ = timeout(BETWEEN_READS, serving.changed()).await;
        let debts = witness.debts();
        let Ok(state) = ledger.inspect().await else { continue };
        witness.count("replicas read", 1);
        if let Some(debt) = debts.iter().find(|debt| !debt.is_met_by(&state, witness.now())) {
            let held = state.reply(debt.stream).map(<[_]>::len);
            witness.object(Check::Durable, format!("{node} caught up with {held:?} of {debt:?}"));
        }
        if state.reserved() > terms.capacity() {
            witness.object(Check::Admission, format!("{} tokens are reserved", state.reserved()));
        }
    }
}

/// The anchors' disks.
pub(super) struct Disks {
    pub(super) all: Vec<MemoryDisk>,
    /// It has lost what it had synced, and is not blamed until it has been seen to catch up.
    pub(super) harmed: Option<u32>,
    cluster: Option<u64>,
    witness: Witness,
}

impl Disks {
    pub(super) fn new(count: u32, witness: Witness) -> Self {
        let all = (0..count).map(|_| MemoryDisk::new()).collect();
        Self { all, harmed: None, cluster: None, witness }
    }

    /// Checks what would be left if every anchor lost power at this instant.
    pub(super) fn audit(&mut self) {
        let excused = self.harmed;
        let sound = (0..self.all.len() as u32).filter(|id| Some(*id) != excused);
        let states: Vec<Inspection> = sound.map(|id| self.read(id)).collect();
        // It may well be unreadable, but it may not be another cluster's.
        _ = excused.map(|id| self.try_to_read(id));
        for debt in self.witness.debts() {
            let holders = states.iter().filter(|state| debt.is_met_by(state, self.witness.now()));
            if holders.count() + usize::from(excused.is_some()) <= self.all.len() / 2 {
                let held = states.iter().map(|state| state.reply(debt.stream).map(<[_]>::len));
                let seen = format!("the disks have {:?} of {debt:?}", Vec::from_iter(held));
                return self.witness.object(Check::Synced, seen);
            }
        }
        self.witness.count("audits of the disks", 1);
    }

    /// Whether the harmed disk, if there is one, has synced all of `debts`.
    pub(super) fn has_recovered(&mut self, debts: &[Debt]) -> bool {
        let Some(state) = self.harmed.map(|id| self.read(id)) else { return true };
        debts.iter().all(|debt| debt.is_met_by(&state, self.witness.now()))
    }

    fn read(&mut self, id: u32) -> Inspection {
        self.try_to_read(id).unwrap_or_else(|error| {
            self.witness.object(Check::Synced, format!("{}: {error}", Node::Anchor(id)));
            Inspection::default()
        })
    }

    fn try_to_read(&mut self, id: u32) -> Result<Inspection, replication::Error> {
        let (cluster, state) = Inspection::of(&self.all[id as usize].copy())?;
        if cluster.is_some_and(|its| *self.cluster.get_or_insert(its) != its) {
            let seen = format!("{} has another cluster's log", Node::Anchor(id));
            self.witness.object(Check::OneCluster, seen);
        }
        Ok(state)
    }
}
