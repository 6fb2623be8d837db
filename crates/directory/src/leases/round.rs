//! One round: count the places in use, divide the rest, take places from some cells and give them to others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use ledger::{DirectoryCommand, LeaseChange, LeaseTable};
use protocol::cells::Layout;
use protocol::cells::leases::{
    LeaseAnswer, LeaseReport, LeaseRequest, LeaseUpdate, PREFERRED_CELLS, Shortage,
};
use protocol::keys::{Grant, Kind};
use protocol::{AccountId, CellId};
use tokio::sync::watch;
use tokio::time::timeout;

use super::division::{Division, Preference, Share};
use crate::cell_links::CellLinks;

/// A cell that takes longer to answer is left out, while anchors are still waiting for the round.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const CHANGES_PER_COMMIT: usize = 4096;

pub(super) struct Round<'a> {
    cells: &'a CellLinks,
    silent: &'a watch::Sender<BTreeSet<CellId>>,
    only: Option<BTreeSet<AccountId>>,
    layout: Layout,
    /// The latest word of each cell that is answering.
    reports: BTreeMap<CellId, LeaseReport>,
    /// How many places each of those cells should be allowed, where its lease is not simply that already.
    goals: Vec<(CellId, AccountId, u32)>,
}

impl<'a> Round<'a> {
    /// Returns an answer to each shortage.
    pub(super) async fn hold(
        cells: &'a CellLinks,
        silent: &'a watch::Sender<BTreeSet<CellId>>,
        only: Option<BTreeSet<AccountId>>,
        shortages: &[Shortage],
    ) -> Vec<LeaseAnswer> {
        let mut answers = vec![LeaseAnswer::Unavailable; shortages.len()];
        let Some(table) = cells.ledger.lease_table() else { return answers };
        let (layout, (reports, goals)) = (cells.ledger.directory().layout, Default::default());
        cells.close_all_but(&layout);
        let mut round = Self { cells, silent, only, layout, reports, goals };
        let answering = table.cells().filter(|id| !silent.borrow().contains(id));
        round.ask(answering.map(|id| (id, None)).collect()).await;

        let mut unanswered = BTreeMap::<_, Vec<_>>::new();
        for (shortage, answer) in shortages.iter().zip(&mut answers) {
            unanswered.entry(shortage.account).or_default().push((shortage, answer));
        }
        let grants = cells.ledger.grants().borrow().clone();
        let concerned: Vec<_> = match &round.only {
            Some(accounts) => accounts.iter().filter_map(|&account| grants.of(account)).collect(),
            None => grants.iter().collect(),
        };
        for grant in concerned {
            let Some((account, mut division)) = round.division(grant, &table) else { continue };
            for (shortage, answer) in unanswered.remove(&account).unwrap_or_default() {
                *answer = division.relieve(shortage);
            }
            for (cell, goal) in division.goals() {
                let lease = table.get(cell, account);
                if lease.allowed != goal || lease.reserved.max(round.in_use(cell, account)) > goal {
                    round.goals.push((cell, account, goal));
                }
            }
            // There may be thousands of keys, and gateways' questions are answered in this task too.
            tokio::task::consume_budget().await;
        }
        round.carry_out(table).await;
        answers
    }

    fn division(&self, grant: &Grant, table: &LeaseTable) -> Option<(AccountId, Division)> {
        let (account, limit) = grant.places()?;
        let ranked = self.layout.by_preference(account);
        let serving = ranked.iter().map(|&(cell, rank)| {
            // Terminals are spread over all cells alike.
            let is_preferred = grant.kind == Kind::ApiKey && rank < PREFERRED_CELLS;
            (cell, if is_preferred { Preference::High } else { Preference::Low })
        });
        let others = table.cells().filter(|&cell| ranked.iter().all(|&(it, _)| it != cell));
        let mut division = Division::new(limit);
        for (cell, preference) in serving.chain(others.map(|cell| (cell, Preference::None))) {
            let (lease, in_use) = (table.get(cell, account), self.in_use(cell, account));
            match self.reports.contains_key(&cell) {
                true => {
                    division.add(Share { cell, preference, allowed: lease.allowed, needed: in_use })
                }
                false => division.add_unreachable(lease.reserved),
            }
        }
        Some((account, division))
    }

    fn in_use(&self, cell: CellId, account: AccountId) -> u32 {
        self.reports.get(&cell).and_then(|it| it.in_use.get(&account).copied()).unwrap_or(0)
    }

    /// The first pass shrinks leases, and the second can then grow others. A later round does what is left.
    async fn carry_out(&mut self, mut table: LeaseTable) -> Option<()> {
        let ledger = &self.cells.ledger;
        for _ in 0..2 {
            let changes = self.changes(&table);
            // A cell that has been recovered takes any revision. So what it is sent must come from a
            // replica that has caught up since the cell reported, as one has after a commit.
            if changes.is_empty() && !self.updates(&table).is_empty() {
                ledger.catch_up().await.ok()?;
            }
            for part in changes.chunks(CHANGES_PER_COMMIT) {
                self.cells.change(DirectoryCommand::ChangeLeases(part.into())).await.ok()?;
            }
            table = ledger.lease_table()?;
            self.ask(self.updates(&table)).await;
        }
        Some(())
    }

    fn changes(&self, table: &LeaseTable) -> Vec<(CellId, AccountId, LeaseChange)> {
        let (mut settlements, mut resizes) = (Vec::new(), Vec::new());
        for &(cell, account, goal) in &self.goals {
            let Some(report) = self.reports.get(&cell) else { continue };
            let (lease, revision) = (table.get(cell, account), report.version.revision);
            let in_use = self.in_use(cell, account);
            if lease.settled(revision, in_use) != lease {
                settlements.push((cell, account, LeaseChange::Settle { revision, in_use }));
            }
            if lease.allowed != goal {
                resizes.push((cell, account, LeaseChange::Allow(goal)));
            }
        }
        [settlements, resizes].concat()
    }

    fn updates(&self, table: &LeaseTable) -> Vec<(CellId, Option<LeaseUpdate>)> {
        let updates =
            self.reports.iter().map(|(&id, report)| (id, table.update_for(report.version)));
        updates.filter(|(_, update)| update.is_some()).collect()
    }

    async fn ask(&mut self, updates: Vec<(CellId, Option<LeaseUpdate>)>) {
        let attempts = updates.into_iter().filter_map(|(id, update)| {
            let request = LeaseRequest { update, only: self.only.clone() };
            let asking = self.cells.leases(&self.layout.cells.get(&id)?.description, request);
            Some(async move { (id, timeout(ANSWER_TIMEOUT, asking).await) })
        });
        for (id, outcome) in join_all(attempts).await {
            if let Ok(Ok(report)) = outcome
                && report.version.cell == id
            {
                self.reports.insert(id, report);
            } else {
                self.reports.remove(&id);
                self.silent.send_modify(|silent| _ = silent.insert(id));
            }
        }
    }
}
