//! Applies each of an operator's changes of the keys or the page once, however many copies arrive.

use std::sync::Arc;

use imbl::Vector;
use protocol::changes::{ChangeCount, ChangeId};
use protocol::integrity::Checked;
use protocol::keys::{KeyChange, KeyRefusal, Voters};
use protocol::page::{Page, PageChange, PageRefusal};
use serde::{Deserialize, Serialize};

use super::State;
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

impl State {
    pub(crate) fn change_count(&self) -> ChangeCount {
        ChangeCount(self.changes.forgotten + self.changes.latest.len() as u64)
    }

    pub(super) fn change_keys(
        &mut self,
        KeyChange { id, action }: KeyChange,
        voters: Voters,
    ) -> Outcome {
        self.apply_once(id, Outcome::KeysChanged(Err(KeyRefusal::NotAnOperator)), |state| {
            Outcome::KeysChanged(Arc::make_mut(&mut state.grants).apply(
                id.operator,
                &action,
                voters,
            ))
        })
    }

    pub(super) fn change_page(&mut self, PageChange { id, replaces, page }: PageChange) -> Outcome {
        self.apply_once(id, Outcome::PageChanged(Err(PageRefusal::NotAnOperator)), |state| {
            Outcome::PageChanged(state.replace_page(replaces, page))
        })
    }

    fn replace_page(&mut self, replaces: Option<u64>, page: Page) -> Result<(), PageRefusal> {
        let current = self.page.verified();
        let replaces = replaces.unwrap_or(current.revision);
        let page = Page { revision: replaces.saturating_add(1), ..page };
        // A client that heard no answer may send the latest change again, as a new request.
        if page != *current {
            if replaces != current.revision {
                return Err(PageRefusal::Stale);
            }
            page.check().or(Err(PageRefusal::Invalid))?;
            self.page = Arc::new(Checked::new(page));
        }
        Ok(())
    }

    /// Runs `change` unless a copy of it has been answered, or may have been. A copy gets the first
    /// one's answer even if that change revoked the key that asked for it.
    fn apply_once(
        &mut self,
        id: ChangeId,
        not_an_operator: Outcome,
        change: impl FnOnce(&mut Self) -> Outcome,
    ) -> Outcome {
        let mut latest = self.changes.latest.iter().map(Checked::verified);
        if let Some((_, outcome)) = latest.find(|it| it.0 == id.nonce) {
            return outcome.clone();
        }
        if id.after.0 < self.changes.forgotten {
            return Outcome::TooLate;
        }
        // This refusal is not remembered, so that a revoked key cannot push out others' answers.
        if !self.grants.is_operator(id.operator) {
            return not_an_operator;
        }
        let outcome = change(self);
        self.changes.latest.push_back(Checked::new((id.nonce, outcome.clone())));
        if self.changes.latest.len() > REMEMBERED {
            self.changes.latest.pop_front();
            self.changes.forgotten += 1;
        }
        outcome
    }
}
