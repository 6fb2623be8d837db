//! A ledger's history in brief, by which a gateway can tell that writes which it has seen are gone.
//!
//! Servers that are restored from images go on with the same ledger id, and soon with the same terms and
//! indexes too. So the history is divided into *timelines*, as PostgreSQL's is. One begins whenever an anchor
//! starts or a leader is elected, and its id is never used again.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::integrity::Checked;
use crate::{CallerId, digest};

/// A gateway that has missed more timelines than this cannot tell that nothing was lost, so it waits too.
const MAX_TIMELINES: usize = 1024;

/// How many writes a ledger has committed for clients and operators, and in which timelines.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// Oldest first.
    timelines: Arc<Checked<Vec<Timeline>>>,
    /// The writes of all timelines together.
    pub writes: u64,
    /// The ids of the *declines*, by which an operator has chosen not to repeat a revocation from another copy.
    declined: Arc<Checked<BTreeSet<CallerId>>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Timeline {
    /// This is a digest of the timeline before it too, so histories that share an id are equal up to there.
    id: u64,
    /// How many writes came before it.
    start: u64,
    /// An operator began it, and so accepted the loss of whatever the ledger lacked then.
    accepts_loss: bool,
}

/// Identifies one write, in whatever history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteId {
    /// The first write has the number 1.
    pub number: u64,
    timeline: u64,
}

/// How a replica's history compares with the latest that a gateway has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    /// It has every write that was seen.
    Complete,
    /// It may just have yet to apply the rest.
    Behind,
    /// It has gone on without some of them.
    Lost,
    /// It has gone on without some of them, and an operator has since accepted that.
    Accepted,
}

impl Default for History {
    fn default() -> Self {
        let timelines = Arc::new(Checked::new(vec![Timeline::default()]));
        Self { timelines, writes: 0, declined: Arc::default() }
    }
}

impl History {
    /// Begins a timeline. `boot_id` is that of the anchor which asks for it.
    pub fn begin_timeline(&mut self, boot_id: u64, accepts_loss: bool) {
        let start = self.writes;
        Arc::make_mut(&mut self.timelines).edit(|timelines| {
            let inputs = (timelines.last(), start, boot_id, accepts_loss);
            let id = u64::from_le_bytes(digest("draftmesh timeline", &inputs));
            timelines.drain(..timelines.len().saturating_sub(MAX_TIMELINES - 1));
            timelines.push(Timeline { id, start, accepts_loss });
        });
    }

    /// The id of the latest timeline. It is 0 until one has been begun.
    pub fn timeline(&self) -> u64 {
        self.timelines.verified().last().map_or(0, |it| it.id)
    }

    /// Whether the two differ at most in their number of writes.
    pub fn is_in_timeline_of(&self, other: &Self) -> bool {
        self.timelines.last() == other.timelines.last()
            && self.declined.len() == other.declined.len()
    }

    /// The ids to record if an operator now chooses not to repeat the revocations of `keys`.
    ///
    /// A key can be revoked and declined again, even after a rollback to before its first decline. So each
    /// decline's id combines the key's with the timeline's. The key's own id is recorded too, since a gateway
    /// of release 0.3 looks only for that.
    pub fn new_declines(&self, keys: BTreeSet<CallerId>) -> BTreeSet<CallerId> {
        let timeline = self.timeline();
        keys.into_iter().flat_map(|key| [key, CallerId(key.0 ^ timeline)]).collect()
    }

    /// Records the declines that have these `ids`.
    pub fn decline_revocations(&mut self, ids: BTreeSet<CallerId>) {
        Arc::make_mut(&mut self.declined).edit(|declined| declined.extend(ids));
    }

    /// The ids of all declines.
    pub fn declines(&self) -> &BTreeSet<CallerId> {
        &self.declined
    }

    /// The ids of those that concern `key`.
    pub fn declines_of(&self, key: CallerId) -> impl Iterator<Item = CallerId> {
        let timelines = if self.declined.contains(&key) { &self.timelines[..] } else { &[] };
        let dated = timelines.iter().map(move |it| CallerId(key.0 ^ it.id));
        dated.chain([key]).filter(|id| self.declined.contains(id))
    }

    /// An id for each acceptance of a loss, oldest first.
    pub fn acceptances(&self) -> impl DoubleEndedIterator<Item = u64> {
        self.timelines.iter().filter(|it| it.accepts_loss).map(|it| it.id)
    }

    /// Whether an operator has accepted a loss since this history was as `earlier`.
    pub fn is_accepted_since(&self, earlier: &Self) -> bool {
        let is_new = |it: &&Timeline| Some(*it) != earlier.timelines.last();
        self.timelines.iter().rev().take_while(is_new).any(|it| it.accepts_loss)
    }

    /// Whether this history has the `timeline`, and no operator has accepted a loss after its start.
    pub fn is_unaccepted_since(&self, timeline: u64) -> bool {
        let latest = self.timelines.iter().rfind(|it| it.id == timeline || it.accepts_loss);
        latest.is_some_and(|it| it.id == timeline)
    }

    /// The latest write. It is the default if there is none, or its timeline has been forgotten.
    pub fn last_write(&self) -> WriteId {
        self.write_numbered(self.writes).unwrap_or_default()
    }

    /// Whether this history is known to lack `write`.
    pub fn lacks(&self, write: WriteId) -> bool {
        write.number > self.writes
            || self.write_numbered(write.number).is_some_and(|own| own != write)
    }

    /// Whether `other` ends before the first timeline that this history still remembers.
    pub fn has_forgotten(&self, other: &Self) -> bool {
        let first = self.timelines.first();
        first.is_some_and(|it| other.writes <= it.start && !other.timelines.contains(it))
            && self.timelines.len() == MAX_TIMELINES
    }

    /// Whether this can be the history `earlier`, or a later stage of it.
    pub fn may_continue(&self, earlier: &Self) -> bool {
        let has_timeline = earlier.timelines.last().is_some_and(|it| self.timelines.contains(it));
        (has_timeline && !self.lacks(earlier.last_write())) || self.has_forgotten(earlier)
    }

    fn write_numbered(&self, number: u64) -> Option<WriteId> {
        let timeline = self.timelines.iter().rfind(|it| it.start < number)?.id;
        Some(WriteId { number, timeline })
    }

    /// Says whether this history has the writes of `seen`.
    pub fn compare_with(&self, seen: &Self) -> Comparison {
        let shared = self.timelines.iter().enumerate().rev().find_map(|(own, timeline)| {
            Some((own + 1, seen.timelines.iter().rposition(|it| it == timeline)? + 1))
        });
        let (own, its) = shared.unwrap_or_default();
        let (only_here, only_seen) = (&self.timelines[own..], &seen.timelines[its..]);
        // Where each has left the last timeline that they share, or how far it has got in it.
        let own_end = only_here.first().map_or(self.writes, |it| it.start);
        let seen_end = only_seen.first().map_or(seen.writes, |it| it.start);
        if seen.writes <= shared.map_or(0, |_| own_end.min(seen_end)) {
            Comparison::Complete
        } else if only_here.is_empty() && own_end <= seen_end {
            Comparison::Behind
        } else if only_here.iter().any(|it| it.accepts_loss) {
            Comparison::Accepted
        } else {
            Comparison::Lost
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Step {
        Write,
        Start,
        Accept,
    }

    /// Every sequence of up to four steps.
    fn sequences() -> Vec<Vec<Step>> {
        let mut all = vec![Vec::new()];
        for shorter in 0..1 + 3 + 9 + 27 {
            for step in [Step::Write, Step::Start, Step::Accept] {
                all.push([&all[shorter][..], &[step]].concat());
            }
        }
        all
    }

    fn after(history: &History, steps: &[Step], boot_id: u64) -> History {
        let mut history = history.clone();
        for step in steps {
            match step {
                Step::Write => history.writes += 1,
                _ => history.begin_timeline(boot_id, *step == Step::Accept),
            }
        }
        history
    }

    #[test]
    fn a_rollback_is_noticed_exactly_if_it_loses_a_write_however_far_the_ledger_goes_on() {
        let all = sequences();
        for image in all[..13].iter().map(|steps| after(&History::default(), steps, 1)) {
            let restarted = after(&image, &[Step::Start], 3);
            for (lost, since) in all.iter().flat_map(|one| all.iter().map(move |it| (one, it))) {
                let expected = match () {
                    () if !lost.contains(&Step::Write) => Comparison::Complete,
                    () if since.contains(&Step::Accept) => Comparison::Accepted,
                    () => Comparison::Lost,
                };
                let found = after(&restarted, since, 4).compare_with(&after(&image, lost, 2));
                assert_eq!(found, expected, "{lost:?} gave way to {since:?}");
                let last = after(&image, lost, 2).last_write();
                assert_eq!(after(&restarted, since, 4).lacks(last), lost.contains(&Step::Write));
            }
        }
    }

    #[test]
    fn a_replica_that_lags_or_leads_is_never_taken_for_a_rollback() {
        for earlier in sequences().iter().map(|steps| after(&History::default(), steps, 1)) {
            for steps in sequences() {
                let later = after(&earlier, &steps, 2);
                assert_eq!(later.compare_with(&earlier), Comparison::Complete);
                let lags = steps.contains(&Step::Write);
                let expected = if lags { Comparison::Behind } else { Comparison::Complete };
                assert_eq!(earlier.compare_with(&later), expected);
            }
        }
    }

    #[test]
    fn a_history_that_has_forgotten_all_that_was_seen_does_not_vouch_for_it() {
        let seen = after(&History::default(), &[Step::Write], 1);
        let later = after(&seen, &[Step::Start; MAX_TIMELINES - 1], 2);
        assert_eq!(later.compare_with(&seen), Comparison::Complete);
        assert_eq!(after(&later, &[Step::Start], 2).compare_with(&seen), Comparison::Lost);
    }
}
