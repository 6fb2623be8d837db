//! What has been seen in one run, and the first thing seen that should not have been.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::{Debug, Display};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;
use std::time::Duration;

use protocol::StreamId;

use super::{Evidence, Outcome};

/// One way in which a promise can be seen to break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// Every token, its text and the finish reason are those of `generate`.
    Exact,
    /// Each event follows the last that its client had, on whichever connection.
    InOrder,
    /// Only a whole reply looks finished.
    HonestEnd,
    /// Whatever a client has seen is synced on a majority of the disks.
    Synced,
    /// No replica that has caught up lacks what a client has seen, and no resume is refused.
    Durable,
    /// Every log is of the same cluster.
    OneCluster,
    /// The ledger never has cause to refuse a stream's own owner.
    NoAlarm,
    /// No more is admitted than all the anchors but one can hold, and a refusal says when to return.
    Admission,
    /// No node panics, or exits unless it is told to or its disk fails.
    StaysUp,
    /// The loss of any one anchor is a short pause.
    ShortGaps,
    /// Once the faults end, every node serves again and every accepted stream finishes.
    Finishes,
}

/// A check that failed.
#[derive(Clone, Debug)]
pub struct Violation {
    /// Which one.
    pub check: Check,
    /// When, in simulated time.
    pub at: Duration,
    /// What was seen.
    pub seen: String,
}

/// Tokens of an accepted stream that a client has, and that the cluster must therefore keep.
#[derive(Clone, Copy, Debug)]
pub(super) struct Debt {
    pub(super) stream: StreamId,
    pub(super) tokens: usize,
    /// The stream cannot have been erased before this.
    pub(super) until: Duration,
}

/// Shared by everything in a run.
#[derive(Clone, Default)]
pub(super) struct Witness(Rc<RefCell<Seen>>);

#[derive(Default)]
struct Seen {
    now: Duration,
    digest: DefaultHasher,
    evidence: Evidence,
    debts: BTreeMap<StreamId, Debt>,
    violation: Option<Violation>,
}

impl Witness {
    pub(super) fn now(&self) -> Duration {
        self.0.borrow().now
    }

    pub(super) fn set_clock(&self, now: Duration) {
        self.0.borrow_mut().now = now;
    }

    /// Adds something, and its time, to the digest.
    pub(super) fn absorb(&self, event: &impl Hash) {
        let seen = &mut *self.0.borrow_mut();
        (seen.now, event).hash(&mut seen.digest);
    }

    /// Also logs it.
    pub(super) fn note(&self, event: impl Debug + Hash) {
        tracing::info!("{event:?}");
        self.absorb(&event);
    }

    pub(super) fn count(&self, evidence: &'static str, times: u64) {
        *self.0.borrow_mut().evidence.entry(evidence).or_default() += times;
    }

    pub(super) fn owe(&self, debt: Debt) {
        let mut seen = self.0.borrow_mut();
        let known = seen.debts.entry(debt.stream).or_insert(debt);
        known.tokens = known.tokens.max(debt.tokens);
    }

    pub(super) fn debts(&self) -> Vec<Debt> {
        self.0.borrow().debts.values().copied().collect()
    }

    /// Ends the run, at its next tick.
    pub(super) fn object(&self, check: Check, seen: impl Display) {
        tracing::error!(?check, "{seen}");
        let violation = Violation { check, at: self.now(), seen: seen.to_string() };
        self.0.borrow_mut().violation.get_or_insert(violation);
    }

    pub(super) fn has_objected(&self) -> bool {
        self.0.borrow().violation.is_some()
    }

    pub(super) fn outcome(&self, seed: u64) -> Outcome {
        let Seen { digest, evidence, violation, .. } = self.0.take();
        Outcome { seed, digest: digest.finish(), evidence, violation }
    }
}
