//! The rivals that serve in place of a branch, as a replica finds them when it starts.
//!
//! A side that does not serve must not begin to beside a later recovery that does. Gateways prefer
//! the later one, so waiting for the operator's choice costs clients nothing. This needs no clock.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::AnchorId;
use tokio::time::Instant;

use crate::lineage::LogSummary;
use crate::rpc::messages::Report;

/// A rival counts for this long after it was seen to serve, so that a lost answer or an election
/// does not let two sides serve.
const COUNTS_FOR: Duration = Duration::from_secs(10);
/// A rival that does not serve when it is first heard is given this long to begin, since both sides
/// may be starting together.
const TIME_TO_START: Duration = Duration::from_secs(3);

/// Until when each one counts.
#[derive(Default)]
pub(super) struct Successors(BTreeMap<AnchorId, Instant>);

impl Successors {
    /// Takes in one round's answers to a replica that follows the branch of `own`.
    pub(super) fn observe(&mut self, own: &LogSummary, answers: &[&Report]) {
        for Report { id, summary, serving, .. } in answers {
            let ledgers = summary.ledger().zip(own.ledger());
            if !own.is_rival_of(summary) || ledgers.is_none_or(|(its, own)| !its.supersedes(own)) {
                self.0.remove(id);
            } else if *serving {
                self.0.insert(*id, Instant::now() + COUNTS_FOR);
            } else {
                self.0.entry(*id).or_insert(Instant::now() + TIME_TO_START);
            }
        }
        // A side that serves already goes on, with all its anchors.
        if answers.iter().any(|it| it.serving && it.summary.branch() == own.branch()) {
            self.0.clear();
        }
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = AnchorId> {
        self.0.iter().filter(|(_, until)| Instant::now() < **until).map(|(id, _)| *id)
    }
}
