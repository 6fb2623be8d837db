//! Keeps a copy of every cell's daily totals in the directory, so that they outlast a cell that is lost.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use ledger::DirectoryCommand;
use protocol::CellId;
use protocol::cells::CellDescription;
use protocol::cells::enrolment::{CellReply, CellRequest};
use protocol::usage::{Day, Request, Sheet, SheetId, in_parts};
use tokio::time::sleep;

use crate::cell_links::{CellLinks, Failure};

const COPY_EVERY: Duration = Duration::from_secs(20);
/// Once in so many rounds the earlier days are read too, since a restored backup can add to them.
const ROUNDS_PER_FULL_COPY: u32 = 180;

pub(crate) async fn run(cells: &CellLinks) -> Infallible {
    loop {
        for round in 1..=ROUNDS_PER_FULL_COPY {
            sleep(COPY_EVERY).await;
            let view = cells.ledger.directory();
            let copies = view.layout.cells.iter().map(|(&id, cell)| {
                let known = view.usage_copied_until.get(&id).copied();
                copy(cells, id, &cell.description, known.filter(|_| round < ROUNDS_PER_FULL_COPY))
            });
            // The upkeep of a cell that does not answer logs that already.
            join_all(copies).await;
        }
    }
}

async fn copy(
    cells: &CellLinks,
    id: CellId,
    cell: &CellDescription,
    since: Option<Day>,
) -> Result<(), Failure> {
    let first = SheetId { day: since.unwrap_or_default(), ledger: 0 };
    let (sheets, today) = read(cells, cell, first).await?;
    keep(cells, later_than(sheets, &cells.ledger.sheets_from(first))).await?;
    if since != Some(today) {
        cells.change(DirectoryCommand::NoteCopiedUsage(id, today)).await?;
    }
    Ok(())
}

/// Marks each day on which `lost` may have counted more than the directory has copied. If nothing was ever
/// copied from it, those are all the days since the first on which one of the `others` counted anything.
pub(crate) async fn note_gap(
    cells: &CellLinks,
    lost: CellId,
    others: impl IntoIterator<Item = &CellDescription>,
) -> Result<(), Failure> {
    let today = cells.ledger.today();
    let first = match cells.ledger.directory().usage_copied_until.get(&lost) {
        Some(&day) => day,
        None => sheets_of(cells, others).await.iter().map(|it| it.id.day).fold(today, Ord::min),
    };
    keep(cells, Sheet::gaps(first, today, lost)).await
}

/// The directory's sheets, but for those of which one of `holders` is known to have as late a copy.
pub(crate) async fn lacking_in(
    cells: &CellLinks,
    holders: impl IntoIterator<Item = &CellDescription>,
) -> Vec<Sheet> {
    let own = cells.ledger.sheets_from(SheetId::default());
    later_than(own, &sheets_of(cells, holders).await)
}

/// All the sheets of those that answer.
async fn sheets_of(
    cells: &CellLinks,
    holders: impl IntoIterator<Item = &CellDescription>,
) -> Vec<Sheet> {
    let readings =
        Vec::from_iter(holders.into_iter().map(|it| read(cells, it, SheetId::default())));
    join_all(readings).await.into_iter().flatten().flat_map(|(sheets, _)| sheets).collect()
}

/// A cell's sheets from `first` on, and the day for which it was counting when the reading began.
async fn read(
    cells: &CellLinks,
    cell: &CellDescription,
    first: SheetId,
) -> Result<(Vec<Sheet>, Day), Failure> {
    let (mut sheets, mut today, mut next) = (Vec::new(), Day::LAST, Some(first));
    while let Some(from) = next {
        let CellReply::Usage(part, day) = cells.ask(cell, CellRequest::Usage(from)).await? else {
            return Err(Failure::WrongReply);
        };
        sheets.extend(part.sheets);
        (today, next) = (today.min(day), part.next);
    }
    Ok((sheets, today))
}

fn later_than(mut sheets: Vec<Sheet>, known: &[Sheet]) -> Vec<Sheet> {
    let mut revisions = BTreeMap::new();
    for Sheet { id, revision, .. } in known {
        let latest = revisions.entry(id).or_insert(revision);
        *latest = revision.max(latest);
    }
    sheets.retain(|sheet| revisions.get(&sheet.id).is_none_or(|&&known| known < sheet.revision));
    sheets
}

async fn keep(cells: &CellLinks, sheets: Vec<Sheet>) -> Result<(), Failure> {
    for part in in_parts(sheets) {
        cells.ledger.usage(Request::Keep(part)).await.or(Err(Failure::Late))?;
    }
    Ok(())
}
