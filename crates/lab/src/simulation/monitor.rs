//! The history of a simulated run, and what the audits need to know while it is still going.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use protocol::{CellId, StreamId};

use crate::check::{Evidence, Rule, Violation};
use crate::faults::Part;
use crate::history::{Attempt, Behaviour, Chat, Millis, Observation, Record, Recorder};

thread_local! {
    /// Each seed has a thread of its own.
    pub(super) static NOW: Cell<Millis> = const { Cell::new(0) };
}

/// The simulated time.
pub(super) fn now() -> Millis {
    NOW.get()
}

/// Tokens that a client has, and that the cluster must therefore keep.
#[derive(Clone, Copy, Debug)]
pub(super) struct Delivered {
    pub(super) stream: StreamId,
    /// The number of the cell that sent them.
    cell: u32,
    pub(super) tokens: usize,
    /// The stream cannot have been erased before this.
    pub(super) kept_until: Millis,
}

/// Shared by everything in a run.
#[derive(Clone, Default)]
pub(super) struct Monitor(Arc<Mutex<Seen>>);

#[derive(Default)]
pub(super) struct Seen {
    pub(super) records: Vec<Record>,
    pub(super) evidence: Evidence,
    pub(super) failed: bool,
    /// The most anchors that one ledger has had at once.
    pub(super) most_anchors: usize,
    /// Which cell has, or once had, each number.
    pub(super) parts: BTreeMap<CellId, Part>,
    /// The streams that continue private chats, and have yet to be audited.
    pub(super) later_turns: BTreeSet<StreamId>,
    /// The streams that were asked for with an Idempotency-Key.
    pub(super) keyed: BTreeSet<StreamId>,
    delivered: BTreeMap<StreamId, Delivered>,
}

impl Monitor {
    pub(super) fn seen(&self) -> MutexGuard<'_, Seen> {
        self.0.lock().expect("nothing panics while holding this")
    }

    pub(super) fn count(&self, evidence: impl Into<String>, times: u64) {
        *self.seen().evidence.entry(evidence.into()).or_default() += times;
    }

    /// Notes the token that an attempt has just received.
    pub(super) fn deliver(&self, chat: &Chat, attempt: &Attempt, retention: Millis) {
        let digits = attempt.stream.as_deref().and_then(|id| id.strip_prefix("chatcmpl-"));
        let Some(Ok(stream)) = digits.map(|it| u128::from_str_radix(it, 16).map(StreamId)) else {
            return self.fail(Rule::InOrder, format!("{:?} names no stream", attempt.stream));
        };
        let sent = chat.attempts.first().unwrap_or(attempt).sent;
        let kept_until = if chat.behaviour == Behaviour::Erasing { sent } else { sent + retention };
        let cell = attempt.cell();
        let mut seen = self.seen();
        seen.keyed.extend(chat.key.is_some().then_some(stream));
        seen.later_turns.extend(chat.private_in.and(Some(stream)));
        let known = seen.delivered.entry(stream).or_insert(Delivered {
            stream,
            cell,
            tokens: 0,
            kept_until,
        });
        known.tokens = known.tokens.max(attempt.reached() as usize);
    }

    pub(super) fn delivered_by(&self, part: Part) -> Vec<Delivered> {
        let seen = self.seen();
        let part_of = |cell| seen.parts.get(&CellId(cell as u16)).copied().unwrap_or(Part::Cell(0));
        seen.delivered.values().copied().filter(|it| part_of(it.cell) == part).collect()
    }

    /// Tells the checker which numbers were those of one cluster, which no client can see.
    pub(super) fn record_renumbered_cells(&self) {
        // A cluster on its own counts as cell 0, even if it is removed before it learns of that number.
        let mut numbers = BTreeMap::from([(Part::Cell(0), vec![0])]);
        for (cell, part) in self.seen().parts.range(CellId(1)..) {
            numbers.entry(*part).or_default().push(cell.0.into());
        }
        for cells in numbers.into_values().filter(|cells| cells.len() > 1) {
            self.record(Record::Observation(Observation::Renumbered { cells }));
        }
    }

    /// Ends the run, at its next tick.
    pub(super) fn fail(&self, rule: Rule, seen: String) {
        tracing::error!(?rule, "{seen}");
        self.record(Record::Observation(Observation::Violation(Violation {
            rule,
            at: now(),
            seen,
        })));
        self.seen().failed = true;
    }
}

impl Recorder for Monitor {
    fn record(&self, record: Record) {
        self.seen().records.push(record);
    }
}
