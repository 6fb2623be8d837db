//! Releases the claims whose cells have no record of their streams.
//!
//! That is so once a stream's tombstone has expired, and also if its request was refused or never arrived.
//! The cell first fences all claims of that age, so a request that is still on its way cannot start under a
//! claim that has been released. No clock has a part in that: time only decides when the cell is asked.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use ledger::{DirectoryCommand, TOMBSTONE_LIFE};
use protocol::cells::enrolment::{CellReply, CellRequest};
use protocol::{CellId, StreamId};
use tokio::time::{Instant, sleep};

use crate::cell_links::{CellLinks, Failure};

/// A claim is fenced no sooner than this after it was made. A gateway that is slower must ask again.
const SHORTEST_CLAIM: Duration = Duration::from_secs(30);
/// These make 16,000 claims a second, which is ten times as many as 120 anchors need.
const CLAIMS_PER_BATCH: usize = 4000;
const BETWEEN_BATCHES: Duration = Duration::from_millis(250);

pub(crate) async fn run(cells: &CellLinks) -> Infallible {
    let mut forgotten_since = BTreeMap::new();
    loop {
        let floor = cells.ledger.directory().next_claim;
        sleep(SHORTEST_CLAIM).await;
        let layout = cells.ledger.directory().layout;
        // The claims of a cell that has been forgotten stand in for its tombstones, and last as long.
        let mut is_recent = |cell| {
            forgotten_since.entry(cell).or_insert_with(Instant::now).elapsed() < TOMBSTONE_LIFE
        };
        let all = (0..layout.next_cell.0).map(CellId);
        let skipped = all.filter(|&cell| layout.has_forgotten(cell) && is_recent(cell)).collect();
        let mut sweep = Sweep { cells, floor, skipped };
        // A cell with no claims left may still have fences, which a higher floor lets it drop.
        sweep.release(layout.cells.into_keys().map(|cell| (cell, Vec::new())).collect()).await;
        sweep.go_through_claims().await;
    }
}

/// One pass over the claims whose numbers are below `floor`.
struct Sweep<'a> {
    cells: &'a CellLinks,
    floor: u64,
    /// The cells whose claims are left for a later pass.
    skipped: BTreeSet<CellId>,
}

impl Sweep<'_> {
    async fn go_through_claims(&mut self) {
        let mut first = StreamId(0);
        while let claims = self.cells.ledger.claims(first, CLAIMS_PER_BATCH)
            && let Some(&(last, _)) = claims.last()
        {
            first = StreamId(last.0 + 1);
            let mut batch = BTreeMap::<_, Vec<_>>::new();
            for (stream, claim) in claims {
                if claim.number < self.floor && !self.skipped.contains(&claim.cell) {
                    batch.entry(claim.cell).or_default().push(stream);
                }
            }
            self.release(batch).await;
            sleep(BETWEEN_BATCHES).await;
        }
    }

    async fn release(&mut self, batch: BTreeMap<CellId, Vec<StreamId>>) {
        let sweep = &*self;
        let attempts = batch.into_iter().map(|(cell, streams)| async move {
            sweep.release_unknown(cell, streams).await.is_err().then_some(cell)
        });
        let failed = join_all(attempts).await;
        self.skipped.extend(failed.into_iter().flatten());
    }

    async fn release_unknown(&self, cell: CellId, streams: Vec<StreamId>) -> Result<(), Failure> {
        let (ledger, floor) = (&self.cells.ledger, self.floor);
        let streams = match ledger.directory().layout.cells.get(&cell) {
            None => streams,
            Some(it) => {
                match self.cells.ask(&it.description, CellRequest::Sweep { floor, streams }).await?
                {
                    CellReply::Unknown(streams) => streams,
                    _ => return Err(Failure::WrongReply),
                }
            }
        };
        if !streams.is_empty() {
            self.cells.change(DirectoryCommand::Release { cell, floor, streams }).await?;
        }
        Ok(())
    }
}
