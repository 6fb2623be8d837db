//! Marks the daily totals as short when a cell is forgotten, which a directory of release 0.2 does not do.

use anyhow::{Context, Result};
use link::Links;
use protocol::cells::operating::ServiceStatus;
use protocol::usage::{Day, Request, Sheet, SheetId, Today};
use protocol::{Address, CellId};
use secrets::remote::Reading;

use super::silence;

/// Has each other cell that answers record that the counts of `lost` are missing, from its own first day on.
pub(super) async fn note(links: &Links, status: &ServiceStatus, lost: CellId) -> Result<()> {
    let today = Today::at(&jiff::ZonedDateTime::now()).day;
    for (&id, cell) in &status.layout.cells {
        if id != lost && silence(status, id).is_none() {
            note_in(links, &cell.description.anchors, lost, today).await.with_context(|| {
                format!("{id} has not recorded that totals are lost, so {lost} was not forgotten")
            })?;
        }
    }
    Ok(())
}

async fn note_in(links: &Links, anchors: &[Address], lost: CellId, today: Day) -> Result<()> {
    let mut reading = Reading::of_first(links, anchors, None).await?;
    let own = reading.usage(Request::Read { from: SheetId::default(), to: Day::LAST }).await?;
    let first = own.sheets.first().map_or(today, |sheet| sheet.id.day);
    reading.usage(Request::Keep(Sheet::gaps(first, today, lost))).await?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use link::{Identity, Tcp};
    use protocol::export::{self, Reply};
    use protocol::usage::{Lines, Sheets};

    use super::*;

    #[tokio::test]
    async fn a_surviving_cell_is_told_that_every_day_since_its_first_may_be_short() {
        let links = Links::new(Arc::new(Tcp), Identity::unchecked());
        let [b, c] = rand::random::<[u8; 2]>();
        let anchors = [format!("127.{b}.{c}.1:7399")];
        let mut incoming = links.listen(&anchors[0]).await.unwrap();
        let days = [20_270_131, 20_270_201, 20_270_202].map(Day);
        let cell = async {
            let (mut replies, mut requests) = incoming.next().await.1.split();
            let own = Sheet::new(SheetId { day: days[0], ledger: 1 }, 1, &Lines::default());
            let (own, mut kept) = (Sheets { sheets: vec![own], ..Sheets::default() }, Vec::new());
            while let Ok(request) = requests.recv().await {
                let reply = match request {
                    export::Request::Usage(Request::Keep(sheets)) => {
                        kept.extend(sheets.iter().rev().map(|it| (it.id.day, it.lost_cell())));
                        Reply::Usage(Sheets::default())
                    }
                    export::Request::Usage(_) => Reply::Usage(own.clone()),
                    _ => Reply::Ledger(Default::default(), Default::default()),
                };
                replies.send(&reply).await.unwrap();
            }
            kept
        };
        let (outcome, kept) = tokio::join!(note_in(&links, &anchors, CellId(3), days[2]), cell);
        outcome.unwrap();
        assert_eq!(kept, days.map(|day| (day, Some(CellId(3)))));
    }
}
