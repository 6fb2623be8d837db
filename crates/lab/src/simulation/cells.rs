//! What an operator does to the cells of a simulated cluster.

use futures::FutureExt;
use protocol::CellId;
use protocol::cells::operating::{CellChange, CellsRequest};
use protocol::maintenance::{ModelChange, Request};

use super::cluster::{Cluster, Stopped};
use super::monitor::now;
use super::nodes::site_of;
use super::operator::{links, order};
use super::parts::{FINGERPRINTS, anchor_id};
use crate::check::Rule;
use crate::cluster::{operate_cells, restore_cells};
use crate::faults::{Host, Part, Step, Target};

impl Cluster {
    /// The ledger that faults are aimed at, whose nodes are `anchors`.
    pub(super) fn target(&self, anchors: Vec<u32>) -> Target {
        let cell = match self.aim {
            Part::Cell(_) => {
                let seen = self.monitor.seen();
                let latest = seen.parts.iter().rfind(|(_, part)| **part == self.aim);
                Some(latest.map_or(CellId(0), |(number, _)| *number))
            }
            Part::Directory => None,
        };
        let site = site_of(Host::Anchor(anchors[0]));
        let site = self.nodes().filter(|&host| site_of(host) == site).collect();
        Target { cell, anchors, site, cells_of_site: Vec::new(), nodes: self.nodes().collect() }
    }

    pub(super) fn change_cell(&mut self, cell: CellId, change: CellChange) {
        let (directory, request) =
            (self.addresses(Part::Directory), CellsRequest::Change(cell, change));
        self.give_order(async move { _ = operate_cells(&links(), &directory, request).await });
    }

    /// The first cell keeps its model, since the peers can draft for no other.
    pub(super) fn change_model(&mut self) {
        let anchors = Vec::from_iter(self.members_of(self.aim));
        let from = anchors.iter().find_map(|&id| self.ledger(id)?.intended_model());
        let Some(from) = from.filter(|_| self.aim != Part::Cell(0)) else { return };
        let change = ModelChange {
            from,
            to: FINGERPRINTS[usize::from(from == FINGERPRINTS[0])],
            draft: None,
        };
        self.has_second_model = true;
        let request = Request::ChangeModel(change, anchors.into_iter().map(anchor_id).collect());
        self.give_order(order(request, self.addresses(self.aim)));
    }

    /// Begins to add or resume every cell. It `must_succeed` unless other orders may get in its way.
    pub(super) fn add_cells(&mut self, must_succeed: bool) {
        let mut cells = Vec::from_iter(Part::all(self.setup).map(|part| self.addresses(part)));
        let (directory, monitor) = (cells.pop().expect("it comes last"), self.monitor.clone());
        let has_second_model = self.has_second_model;
        let adding = async move {
            let restored = restore_cells(&links(), &directory, cells).await?;
            // A cell that is added with another model would take no requests for `default`.
            for cell in restored.into_iter().filter(|_| has_second_model) {
                let request = CellsRequest::Change(cell, CellChange::SetDefault(true));
                operate_cells(&links(), &directory, request).await?;
            }
            anyhow::Ok(())
        };
        self.has_cells = true;
        self.give_order(adding.map(move |outcome| match outcome {
            Err(error) if must_succeed => {
                monitor.fail(Rule::Recovers, format!("cannot add a cell: {error}"))
            }
            _ => {}
        }));
    }

    /// Waits until every order has been carried out, and then until every cell serves.
    pub(super) fn restore_cells(&mut self) -> Result<(), Stopped> {
        if !self.has_cells {
            return Ok(());
        }
        self.await_orders("the orders for cells to be carried out")?;
        self.revive_until("every change of model to end", |cluster| {
            cluster.members.iter().filter(|&&id| Part::of(id) != Part::Directory).all(|&id| {
                let own = FINGERPRINTS[cluster.models.get(&id).copied().unwrap_or(0)];
                cluster.ledger(id).is_some_and(|ledger| ledger.intended_model() == Some(own))
            })
        })?;
        self.apply(Step::AwaitServing)?;
        self.add_cells(true);
        self.await_orders("every cell to serve")
    }

    fn give_order(&mut self, order: impl Future + 'static) {
        let done = self.spawn(order);
        self.orders.push(done);
    }

    /// A cell that is being removed stays for a whole retention, so the time limit begins only then.
    fn await_orders(&mut self, awaited: &str) -> Result<(), Stopped> {
        let (expiry, is_done) =
            (now() + self.setup.retention, |it: &mut Self| it.orders.iter().all(|done| done.get()));
        self.revive_until(awaited, |it| is_done(it) || now() > expiry)?;
        self.revive_until(awaited, is_done)
    }
}
