//! Gives the other cells what is known of a cell, before that one is forgotten.
//!
//! A directory that is recovered or replaced knows only what the cells know. Without their copies it would give
//! an idempotency key a second reply, or show a private chat to peers.

use std::collections::BTreeMap;

use ledger::{DirectoryCommand, DirectoryView};
use protocol::cells::enrolment::{CellUpdate, Records};
use protocol::cells::operating::{CellChange, CellsError};
use protocol::cells::{CellDescription, LostClaims, Stage};
use protocol::usage::in_parts;
use protocol::{AccountId, CellId};

use crate::cell_links::{CellLinks, Failure, promptly};
use crate::{copies, missed_turns, spare_copies, usage};

/// Forgets a cell that is leaving and has no replies left.
pub(crate) async fn finish_removal(
    cells: &CellLinks,
    id: CellId,
    leaving: &CellDescription,
) -> Result<(), Failure> {
    missed_turns::take_in(cells, id, leaving).await?;
    let (records, ..) = cells.inventory(leaving).await?;
    Takers::find(cells, id, &[Stage::Serving]).await?.give(records).await?;
    Ok(cells.change(DirectoryCommand::Change(id, CellChange::Forget)).await?)
}

/// Commits a `change` that drops a cell without hearing from it. The directory's records stand in for the cell's.
pub(crate) async fn forget(
    cells: &CellLinks,
    id: CellId,
    change: CellChange,
    accepts_repeats: bool,
) -> Result<(), Failure> {
    let ledger = &cells.ledger;
    // With no cell left there is no service that could outlast the directory. The next cell gets the records.
    let is_last = ledger.directory().layout.cells.keys().all(|&it| it == id);
    let takers = match is_last {
        true => Takers { cells, chosen: BTreeMap::new() },
        false => {
            Takers::find(cells, id, &[Stage::Serving, Stage::Draining, Stage::Joining]).await?
        }
    };
    loop {
        let view = ledger.directory();
        if view.unread.contains(&id) {
            // This may refuse the order, so it comes before the loss is put on record.
            takers.recover_claims(id, &view).await?;
            ledger.note_lost_chats(id).await?;
            note(cells, id, LostClaims::Unknown).await?;
        }
        if view.layout.stage(id).is_some_and(|stage| stage != Stage::Joining) {
            usage::note_gap(cells, id, takers.chosen.values()).await?;
            missed_turns::give_up_on(cells, id).await?;
        }
        // Clients are told that the cell's replies are erased as soon as the change is committed.
        takers.give_records_without(Some(id)).await?;
        if cells.order_at(&view.layout, id, change).await? {
            break;
        }
    }
    // An order that was refused must leave no acceptance for a later one.
    if accepts_repeats {
        note(cells, id, LostClaims::Accepted).await?;
    }
    // A gateway that can still reach the cell may have sent it more requests meanwhile.
    takers.give_records_without(Some(id)).await?;
    for taker in takers.chosen.values() {
        copies::send(cells, taker, copies::Extent::All).await?;
    }
    Ok(())
}

async fn note(cells: &CellLinks, id: CellId, lost: LostClaims) -> Result<(), CellsError> {
    let record = Records::Streams(vec![(lost.of(id), AccountId::default())]);
    cells.change(DirectoryCommand::ImportRecords(id, record)).await
}

/// Gives a new cell what is known of those before it, if all of them have been forgotten.
pub(crate) async fn to_only_cell(
    cells: &CellLinks,
    id: CellId,
    cell: &CellDescription,
) -> Result<(), Failure> {
    Takers { cells, chosen: [(id, cell.clone())].into() }.give_records_without(None).await
}

/// The cells over which some records are spread.
struct Takers<'a> {
    cells: &'a CellLinks,
    chosen: BTreeMap<CellId, CellDescription>,
}

impl<'a> Takers<'a> {
    /// The cells other than `giver` that are in one of `stages`, and have just committed the latest keys.
    async fn find(cells: &'a CellLinks, giver: CellId, stages: &[Stage]) -> Result<Self, Failure> {
        let view = cells.ledger.directory();
        let silent = copies::send_to(cells, copies::Extent::All, |id| id != giver).await;
        let able = view.layout.cells.into_iter().filter(|(id, cell)| {
            let is_current = view.imported.contains(id) && !silent.contains(id);
            *id != giver && is_current && stages.contains(&cell.stage)
        });
        let chosen = BTreeMap::from_iter(able.map(|(id, cell)| (id, cell.description)));
        if chosen.is_empty() { Err(Failure::NoTaker) } else { Ok(Self { cells, chosen }) }
    }

    /// Takes in the copies of the claims on `lost` from every cell that has been read.
    async fn recover_claims(&self, lost: CellId, view: &DirectoryView) -> Result<(), Failure> {
        for (&id, keeper) in &view.layout.cells {
            if view.imported.contains(&id) {
                if !self.chosen.contains_key(&id) {
                    let status = promptly(self.cells.status(&keeper.description)).await;
                    status.or(Err(CellsError::KeeperSilent(id)))?;
                }
                spare_copies::recover(self.cells, |it| it == lost, &keeper.description).await?;
            }
        }
        Ok(())
    }

    /// Gives them what the directory knows of `lost`, and of the cells that it has forgotten.
    async fn give_records_without(&self, lost: Option<CellId>) -> Result<(), Failure> {
        let mut records = self.cells.ledger.records_without(lost).await;
        let sheets = usage::lacking_in(self.cells, self.chosen.values()).await;
        records.extend(in_parts(sheets).map(Records::Usage));
        self.give(records).await
    }

    async fn give(&self, records: Vec<Records>) -> Result<(), Failure> {
        for (part, taker) in records.into_iter().zip(self.chosen.values().cycle()) {
            self.cells.commit(taker, CellUpdate::TakeOver(part)).await?;
        }
        // A cell that has begun to leave meanwhile may have handed its own records over before it got these.
        self.cells.ledger.catch_up().await.or(Err(Failure::Late))?;
        let now = self.cells.ledger.directory().layout;
        let stays = |&id| now.stage(id).is_some_and(|stage| stage != Stage::Leaving);
        if self.chosen.keys().all(stays) { Ok(()) } else { Err(Failure::NoTaker) }
    }
}
