//! Applies each of an operator's changes of the keys or the page once, however many copies arrive.

use imbl::Vector;
use protocol::changes::ChangeCount;
use protocol::integrity::Checked;
use serde::{Deserialize, Serialize};

use crate::command::Outcome;

/// Far more changes than operators make while one request waits for its answer.
const REMEMBERED: usize = 1024;

/// The ledger's answers to the latest changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ChangeHistory {
    /// Each change's nonce and outcome, oldest first.
    latest: Vector<Checked<(u128, Outcome)>>,
    /// How many earlier changes have been dropped from `latest`.
    forgotten: u64,
}

impl ChangeHistory {
    pub(super) fn count(&self) -> ChangeCount {
        ChangeCount(self.forgotten + self.latest.len() as u64)
    }

    /// Runs `change` unless a copy of it has been answered, or may have been. A copy gets the first
    /// one's answer even if that change revoked the key that asked for it.
    pub(super) fn apply_once(
        &mut self,
        after: ChangeCount,
        nonce: u128,
        refusal: Option<Outcome>,
        change: impl FnOnce() -> Outcome,
    ) -> Outcome {
        let mut latest = self.latest.iter().map(Checked::verified);
        if let Some((_, outcome)) = latest.find(|it| it.0 == nonce) {
            return outcome.clone();
        }
        if after.0 < self.forgotten {
            return Outcome::TooLate;
        }
        // The refusal of someone who is no operator is not remembered, so that a revoked key cannot
        // push out others' answers.
        if let Some(refusal) = refusal {
            return refusal;
        }
        let outcome = change();
        self.latest.push_back(Checked::new((nonce, outcome.clone())));
        if self.latest.len() > REMEMBERED {
            self.latest.pop_front();
            self.forgotten += 1;
        }
        outcome
    }
}
