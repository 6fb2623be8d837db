//! Applies each of an operator's changes of the keys or the page once, however many copies arrive.

use std::sync::Arc;

use imbl::Vector;
use protocol::changes::{ChangeCount, ChangeId};
use protocol::cluster::LedgerId;
use protocol::export::{Export, ServerChange};
use protocol::integrity::Checked;
use protocol::keys::{KeyChange, KeyRefusal};
use protocol::page::{Page, PageChange, PageRefusal};
use serde::{Deserialize, Serialize};

use super::State;
use crate::command::Outcome;

/// Far more changes than operators make while one request waits for its answer.
const REMEMBERED: usize = 1024;

/// The ledger's answers to the latest changes, and the changes that it has given up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ChangeHistory {
    /// Each change's nonce and outcome, oldest first.
    latest: Vector<Checked<(u128, Outcome)>>,
    /// How many earlier changes have been dropped from `latest`.
    forgotten: u64,
    /// The ledgers that recoveries have replaced. The operator gave up what those did not import.
    recovered: Checked<Vec<LedgerId>>,
}

impl ChangeHistory {
    /// The answer for a change of which a copy has been applied, or may have been.
    fn earlier_answer(&self, after: ChangeCount, nonce: u128) -> Option<Outcome> {
        let copy = self.latest.iter().map(Checked::verified).find(|it| it.0 == nonce);
        copy.map(|it| it.1.clone()).or((after.0 < self.forgotten).then_some(Outcome::TooLate))
    }

    fn remember(&mut self, nonce: u128, outcome: Outcome) -> Outcome {
        self.latest.push_back(Checked::new((nonce, outcome.clone())));
        if self.latest.len() > REMEMBERED {
            self.latest.pop_front();
            self.forgotten += 1;
        }
        outcome
    }
}

impl State {
    pub(crate) fn change_count(&self) -> ChangeCount {
        ChangeCount(self.changes.forgotten + self.changes.latest.len() as u64)
    }

    /// Whether a folder that holds `export` shows that this state is an old copy. It does if it has a
    /// change that this lacks, which some ledger confirmed and no operator has given up.
    pub(crate) fn is_behind(&self, export: &Export) -> bool {
        let own = Export {
            ledger: None,
            keys: (*self.grants).clone(),
            page: self.page.verified().clone(),
        };
        export.ledger.is_some_and(|its| !self.changes.recovered.verified().contains(&its))
            && !own.covers(export)
    }

    pub(super) fn import(&mut self, Export { ledger, keys, page }: Export) -> Outcome {
        self.changes.recovered.edit(|recovered| recovered.extend(ledger));
        Arc::make_mut(&mut self.grants).merge(Vec::from(keys));
        if page.revision > self.page.verified().revision {
            self.page = Arc::new(Checked::new(page));
        }
        Outcome::Recorded
    }

    pub(super) fn change_keys(&mut self, KeyChange { id, action }: KeyChange) -> Outcome {
        let refusal = Outcome::KeysChanged(Err(KeyRefusal::NotAnOperator));
        self.apply_for_operator(id, refusal, |state| {
            Outcome::KeysChanged(Arc::make_mut(&mut state.grants).apply_for(id.operator, &action))
        })
    }

    pub(super) fn change_keys_as_server(&mut self, change: ServerChange) -> Outcome {
        let ServerChange { after, nonce, action } = change;
        self.changes.earlier_answer(after, nonce).unwrap_or_else(|| {
            let outcome = Outcome::KeysChanged(Arc::make_mut(&mut self.grants).apply(&action));
            self.changes.remember(nonce, outcome)
        })
    }

    pub(super) fn change_page(&mut self, PageChange { id, replaces, page }: PageChange) -> Outcome {
        let refusal = Outcome::PageChanged(Err(PageRefusal::NotAnOperator));
        self.apply_for_operator(id, refusal, |state| {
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
    fn apply_for_operator(
        &mut self,
        id: ChangeId,
        not_an_operator: Outcome,
        change: impl FnOnce(&mut Self) -> Outcome,
    ) -> Outcome {
        if let Some(answer) = self.changes.earlier_answer(id.after, id.nonce) {
            return answer;
        }
        // This refusal is not remembered, so that a revoked key cannot push out others' answers.
        if !self.grants.is_operator(id.operator) {
            return not_an_operator;
        }
        let outcome = change(self);
        self.changes.remember(id.nonce, outcome)
    }
}
