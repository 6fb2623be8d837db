//! [`Directory`], through which a node serves gateways and operators.

use std::convert::Infallible;
use std::sync::Arc;

use ledger::Ledger;
use link::{Link, Links};
use prometheus_client::registry::Registry;
use protocol::cells::operating::SecretsOrigin;
use protocol::cells::{RouteRequest, Routing};
use protocol::keys::{KeyAction, KeyRefusal};
use protocol::page::PageRefusal;
use protocol::serving::Refusal;
use tokio::sync::mpsc;

use crate::cell_links::CurrentLinks;
use crate::copies::Extent;
use crate::leases::{Lender, Question};
use crate::metrics::Metrics;
use crate::routes::Routes;
use crate::spare_copies::{self, SpareCopies};
use crate::{
    census, copies, leases, missed_turns, operators, rollback, sweep, terminals, upkeep, usage,
};

/// One node's share of the directory's work.
#[derive(Clone)]
pub struct Directory {
    cells: Arc<CurrentLinks>,
    routes: Routes,
    lender: Lender,
    origin: SecretsOrigin,
}

impl Directory {
    /// Also returns the work that must run for as long as the node does.
    ///
    /// `origin` says which cluster's keys this node's secrets were copied from. No other
    /// cluster may found a service here, since the first would go on with the same keys and miss its revocations.
    pub fn new(
        ledger: Ledger,
        links: Links,
        origin: SecretsOrigin,
        registry: &mut Registry,
    ) -> (Self, impl Future<Output = Infallible> + use<>) {
        let metrics = Metrics::new(registry);
        let (copies, records) = SpareCopies::new();
        let (routes, answering) = Routes::new(ledger.clone(), metrics.clone(), copies);
        let copy_links = CurrentLinks::new(ledger.clone(), links.clone());
        let (lender, shortages) = Lender::new();
        let cells = Arc::new(CurrentLinks::new(ledger.clone(), links));
        let directory = Self { cells: cells.clone(), routes, lender, origin };
        let work = async move {
            let answering = async {
                ledger.joined().await;
                rollback::check_all(&cells.get()).await;
                answering.await
            };
            tokio::select! {
                biased;
                never = answering => never,
                never = spare_copies::run(&copy_links, records) => never,
                never = lead(&ledger, &cells, shortages) => never,
                never = metrics.follow(&ledger) => never,
            }
        };
        (directory, work)
    }

    /// Answers a gateway.
    pub async fn route(&self, request: RouteRequest) -> Result<Routing, Refusal> {
        self.routes.ask(request).await
    }

    /// Serves an operator's link until it ends.
    pub async fn serve_operator(&self, link: Link) {
        operators::serve(&self.cells, self.origin, link).await;
    }

    /// Serves an anchor that asks for places, until its link ends or this node does not lead.
    pub async fn serve_borrower(&self, link: Link) {
        self.lender.serve(&self.cells.get().ledger, link).await;
    }

    /// What the operator is told of a change of the page that the directory's ledger has made. It succeeds only
    /// once every cell has it, since a site that is cut off goes on serving patrons with its own copy.
    pub async fn confirm_page(&self) -> Result<(), PageRefusal> {
        let behind = copies::send_to_all(&self.cells.get(), Extent::All).await;
        if behind.is_empty() { Ok(()) } else { Err(PageRefusal::Unconfirmed(behind)) }
    }

    /// What the operator is told of a change of keys that had this `outcome` in the directory's ledger.
    ///
    /// A new key must reach one cell, since it would be lost if this directory has been replaced.
    /// A revocation succeeds only once every cell has it. One that is repeated finds no such name, and must
    /// still name the cells that lack it.
    pub async fn confirm(
        &self,
        action: &KeyAction,
        outcome: Result<(), KeyRefusal>,
    ) -> Result<(), KeyRefusal> {
        match (action, &outcome) {
            (KeyAction::Add(_), Ok(())) if !copies::reach_any(&self.cells.get()).await => {
                Err(KeyRefusal::NotCopied)
            }
            (KeyAction::Revoke(_), Ok(()) | Err(KeyRefusal::NoSuchName)) => {
                let behind = copies::send_to_all(&self.cells.get(), Extent::Revocations).await;
                if behind.is_empty() { outcome } else { Err(KeyRefusal::Unconfirmed(behind)) }
            }
            _ => outcome,
        }
    }
}

/// Does the leader's work whenever this node leads. It does no harm if two nodes believe that they do.
async fn lead(
    ledger: &Ledger,
    links: &CurrentLinks,
    mut shortages: mpsc::Receiver<Question>,
) -> Infallible {
    ledger.joined().await;
    loop {
        ledger.until_leading(true).await;
        let (mut layouts, cells) = (ledger.layout(), &*links.get());
        // Requests wait for leases, so those have links of their own.
        let lease_links = cells.renewed();
        let superseded =
            async { while !cells.is_superseded() && layouts.changed().await.is_ok() {} };
        tokio::select! {
            biased;
            () = ledger.until_leading(false) => {}
            () = superseded => {}
            never = upkeep::run(cells) => return never,
            never = missed_turns::run(cells) => return never,
            never = sweep::run(cells) => return never,
            never = leases::run(&lease_links, &mut shortages) => return never,
            never = usage::run(cells) => return never,
            never = terminals::run(cells) => return never,
            never = census::run(cells) => return never,
        }
    }
}
