//! Inflicts the faults of cells, of their directory and of sites on real processes.

use std::time::Duration;

use anyhow::Result;
use protocol::CellId;
use protocol::cells::operating::{CellChange, CellsRequest};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::{sleep, timeout};

use super::{Injector, RECOVERY};
use crate::check::Rule;
use crate::cluster::{Node, Role};
use crate::faults::{CellFault, Host, Part, Plan, Step, Target, line_up};
use crate::history::{Harm, Setup};

pub(super) fn part_of(node: &Node) -> Part {
    if node.role == Role::Directory { Part::Directory } else { Part::Cell(node.cell.unwrap_or(0)) }
}

impl Injector<'_> {
    /// Makes the running cluster the first cell, and inflicts those of `faults` that it has the cells or
    /// the sites for. Returns whether it recovered from them all.
    pub(super) async fn inflict_on_cells(
        &mut self,
        mut faults: Vec<CellFault>,
        setup: Setup,
        rng: &mut StdRng,
    ) -> Result<bool> {
        let mut joining = Plan::without_steps("the cluster becomes the first cell".into());
        joining.steps.push(Step::Begin(Harm::Layout));
        let mut has_recovered = setup.cells == 0 || self.inflict(&joining).await?;
        let has_three_sites = self.cluster.manifest().nodes.iter().any(|it| it.site >= Some(2));
        faults.retain(
            |&it| if it == CellFault::LoseSite { has_three_sites } else { setup.cells > 0 },
        );
        faults.shuffle(rng);
        while let Some(fault) = faults.pop().filter(|_| has_recovered) {
            sleep(Duration::from_millis(rng.random_range(2_000..4_000))).await;
            self.aim_at(|part| (part == Part::Directory) == fault.is_of_the_directory(), rng);
            let target = self.target(line_up(self.anchors(), self.leader().await, rng));
            has_recovered = self.inflict(&Plan::of_cells(fault, &target, rng)).await?;
        }
        Ok(has_recovered)
    }

    /// Chooses the ledger that the next fault is inflicted on, if there are several.
    pub(super) fn aim_at(&mut self, is_wanted: impl Fn(Part) -> bool, rng: &mut StdRng) {
        if !self.cells.is_empty() {
            let parts = (0..self.cells.len()).map(Part::Cell).chain([Part::Directory]);
            self.aim =
                parts.filter(|&it| is_wanted(it)).choose(rng).expect("some ledger is wanted");
        }
    }

    /// The ledger that faults are aimed at, whose nodes are `anchors`.
    pub(super) fn target(&self, anchors: Vec<u32>) -> Target {
        let mut nodes = self.cluster.manifest().nodes;
        nodes.retain(|node| node.host() != Host::Peers);
        let site =
            nodes.iter().find(|it| it.host() == Host::Anchor(anchors[0])).and_then(|it| it.site);
        let is_confined =
            |&cell: &usize| nodes.iter().all(|it| it.cell != Some(cell) || it.site == site);
        Target {
            cell: match self.aim {
                Part::Cell(cell) => Some(self.cells.get(cell).copied().unwrap_or_default()),
                Part::Directory => None,
            },
            anchors,
            site: nodes.iter().filter(|node| node.site == site).map(Node::host).collect(),
            cells_of_site: (0..self.cells.len())
                .filter(is_confined)
                .map(|it| self.cells[it])
                .collect(),
            nodes: nodes.iter().map(Node::host).collect(),
        }
    }

    /// Returns whether every cell serves again.
    pub(super) async fn restore_cells(&mut self) -> bool {
        let cells = self.order("adding the cells", self.cluster.restore_cells()).await;
        cells.map(|cells| self.cells = cells).is_some()
    }

    /// The last cell that serves the default model may rightly refuse.
    pub(super) async fn change_cell(&self, cell: CellId, change: CellChange) {
        let changing = self.cluster.operate_cells(CellsRequest::Change(cell, change));
        self.expect(&format!("an answer to {change:?} of {cell}"), changing).await;
    }

    pub(super) async fn recover(&self) {
        let node = Host::Anchor(self.anchors()[0]).to_string();
        self.order("the recovery", self.cluster.recover(&node)).await;
    }

    /// Records a violation unless an operator's order succeeds in time.
    async fn order<T>(&self, what: &str, order: impl Future<Output = Result<T>>) -> Option<T> {
        let outcome = timeout(RECOVERY, order).await.unwrap_or_else(|late| Err(late.into()));
        outcome.map_err(|error| self.violation(Rule::Recovers, format!("{what}: {error:#}"))).ok()
    }
}
