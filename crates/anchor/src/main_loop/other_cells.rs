//! The pass loop's part in spreading peers over the cells of a service.

use std::sync::Arc;
use std::time::{Duration, Instant};

use protocol::CellId;
use protocol::cells::peers::PeerFigures;
use protocol::cells::{Layout, Stage};
use protocol::drafting::{Ticket, ToPeer};
use speculation::Engine;

use super::MainLoop;
use crate::now;
use crate::peers::{Allowance, Giving, OtherCells, Standing};

/// As often as the directory takes its census.
const REVIEW_EVERY: Duration = Duration::from_millis(500);

pub(super) struct CellSharing {
    pub(super) cells: Arc<OtherCells>,
    allowance: Allowance,
    reviewed: Instant,
    /// The cells that were serving and alive when the peers were last told where else they could go.
    announced: Vec<CellId>,
}

impl CellSharing {
    pub(super) fn new(cells: Arc<OtherCells>) -> Self {
        Self { cells, allowance: Allowance::default(), reviewed: now(), announced: Vec::new() }
    }
}

impl MainLoop {
    /// What a peer that is to stay here is sent first.
    pub(super) fn welcome(&self) -> ToPeer {
        let anchors = [self.redirects.available(), self.sharing.cells.fallbacks()].concat();
        ToPeer::Welcome { anchors }
    }

    /// Reports this anchor's peers to the service, and sends away those that other cells should have.
    pub(super) fn share_peers_with_cells(&mut self) {
        if now() < self.sharing.reviewed + REVIEW_EVERY {
            return;
        }
        self.sharing.reviewed = now();
        let layout = self.ledger.layout().borrow().clone();
        if let Some((layout, id)) = layout.zip(self.ledger.id())
            && let Some(cell) = layout.cell_of(id.cluster)
        {
            self.review_cells(&layout, cell);
        }
    }

    fn review_cells(&mut self, layout: &Layout, cell: CellId) {
        let (anchor, supply) = (self.redirects.anchor, self.engine.peer_supply());
        let (counts, promising) = (self.engine.peer_counts(), self.engine.promising_peers());
        let figures = PeerFigures {
            streams: self.redirects.streams,
            connected: supply.connected,
            proven: (counts.idle + counts.drafting - promising) as u32,
            promising: promising as u32,
            ..PeerFigures::default()
        };
        let serves = layout.stage(cell) == Some(Stage::Serving);
        let is_closed = !serves || self.redirects.is_stranded;
        let own = Standing { cell, anchor, is_closed, others_mean: self.redirects.others_mean };
        let takes_peers = *self.ledger.serving().borrow();
        self.sharing.cells.review(layout, own, takes_peers.then_some(figures));

        // A new cell is no fallback until the census has it. One that only falls silent is not worth a message.
        let (live, announced) = (self.sharing.cells.live(), &self.sharing.announced);
        let serving = layout.serving().map(|(id, _)| id);
        let serving =
            Vec::from_iter(serving.filter(|id| live.contains(id) || announced.contains(id)));
        if *announced != serving {
            self.sharing.announced = live;
            self.peers().into_iter().for_each(|peer| self.send(peer, self.welcome()));
        }
        let vocabulary = layout.cells[&cell].description.peers.vocabulary;
        if let Some(vocabulary) = vocabulary.filter(|_| !serves && figures.streams == 0) {
            for peer in self.peers() {
                let anchors = self.sharing.cells.referral(vocabulary, 0, false);
                if anchors.is_empty() {
                    break;
                }
                self.send(peer, ToPeer::Welcome { anchors });
                self.hang_up(peer);
            }
        }
        self.pay_debts(figures);
    }

    fn pay_debts(&mut self, figures: PeerFigures) {
        let (giving, next_peer): (_, fn(&Engine) -> _) = match self.engine.untried_peer() {
            Some(_) => (Giving::Untried, Engine::untried_peer),
            None => (Giving::Proven, Engine::spare_peer),
        };
        let owed = self.sharing.cells.share_owed(giving) * giving.measure()(&figures);
        tracing::debug!(?figures, owed, "reviewed the peers of other cells");
        self.sharing.allowance.accrue(owed, REVIEW_EVERY);
        while self.sharing.allowance.0 >= 1.0
            && let Some(anchor) = self.sharing.cells.creditor(giving)
            && let Some(peer) = next_peer(&self.engine)
        {
            self.sharing.allowance.0 -= 1.0;
            self.send(peer, ToPeer::Standby { anchor: anchor.clone(), ticket: Ticket::BLANK });
            self.send(peer, ToPeer::Move { anchor });
            self.hang_up(peer);
        }
    }
}
