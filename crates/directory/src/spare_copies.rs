//! Has a second cell keep each new claim and private chat.
//!
//! Otherwise only the directory and the stream's own cell would know of them, and one site may hold both. No
//! request waits for its copy. That takes one commit, where the request's first token takes three.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use ledger::{DirectoryCommand, Ledger};
use protocol::CellId;
use protocol::cells::enrolment::{
    CellReply, CellRequest, CellUpdate, ClaimCopy, PrivateChat, Records,
};
use protocol::cells::{CellDescription, Layout, RouteRequest, Routing, Stage};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::cell_links::{CellLinks, CurrentLinks, Failure, promptly};

/// Records beyond this many get no copy. They pile up only while no cell takes them.
const MOST_WAITING: usize = 65_536;
const LARGEST_BATCH: usize = 4096;
/// A copy outlasts its key's use if the stream runs for no longer than this.
const LONG_RUN: Duration = Duration::from_secs(15 * 60);
/// For this long, a cell that did not answer is chosen only if there is no other.
const AVOID_FOR: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub(crate) enum Record {
    Claim(ClaimCopy),
    Chat(PrivateChat),
}

#[derive(Clone)]
pub(crate) struct SpareCopies(mpsc::Sender<Record>);

impl SpareCopies {
    pub(crate) fn new() -> (Self, mpsc::Receiver<Record>) {
        let (sender, records) = mpsc::channel(MOST_WAITING);
        (Self(sender), records)
    }

    /// Queues what the directory has recorded for a request. Claims are new from the number `first_new` on.
    pub(crate) fn add(
        &self,
        ledger: &Ledger,
        request: &RouteRequest,
        routing: Routing,
        first_new: u64,
    ) {
        let account = request.account.blurred();
        let claim = request.claim.zip(routing.claim.filter(|it| it.number >= first_new));
        let claim = claim.map(|(asked, claim)| Record::Claim((asked.stream, claim.cell, account)));
        let chat =
            request.turn.and_then(|it| Some((it.chat, ledger.private_chat(it.chat)?, account)));
        claim.into_iter().chain(chat.map(Record::Chat)).for_each(|it| _ = self.0.try_send(it));
    }
}

pub(crate) async fn run(links: &CurrentLinks, mut records: mpsc::Receiver<Record>) -> Infallible {
    let mut silent = BTreeMap::<CellId, Instant>::new();
    loop {
        let mut batch = Vec::new();
        if records.recv_many(&mut batch, LARGEST_BATCH).await == 0 {
            return std::future::pending().await;
        }
        silent.retain(|_, since| since.elapsed() < AVOID_FOR);
        let unsent = send(&links.get(), batch, &mut silent).await;
        if !unsent.is_empty() {
            send(&links.get(), unsent, &mut silent).await;
        }
    }
}

/// Returns the records whose keepers did not answer.
async fn send(
    cells: &CellLinks,
    batch: Vec<Record>,
    silent: &mut BTreeMap<CellId, Instant>,
) -> Vec<Record> {
    let (layout, mut parts) = (&cells.ledger.directory().layout, BTreeMap::<_, Vec<_>>::new());
    for record in batch {
        keepers(record, layout, silent).for_each(|it| parts.entry(it).or_default().push(record));
    }
    let attempts = parts.into_iter().map(|(id, part)| async move {
        let sent = promptly(commit(cells, &layout.cells[&id].description, &part)).await;
        sent.is_err().then_some((id, part))
    });
    let failures = Vec::from_iter(join_all(attempts).await.into_iter().flatten());
    silent.extend(failures.iter().map(|(id, _)| (*id, Instant::now())));
    failures.into_iter().flat_map(|(_, part)| part).collect()
}

/// A claim goes to the next cell, on another site if possible. A chat may have run in any cell, so it goes to two.
fn keepers(
    record: Record,
    layout: &Layout,
    silent: &BTreeMap<CellId, Instant>,
) -> impl Iterator<Item = CellId> {
    let staying =
        layout.cells.iter().filter(|(_, it)| matches!(it.stage, Stage::Serving | Stage::Draining));
    let after = |own: CellId| {
        let sites = &layout.cells.get(&own)?.description.sites;
        let others = staying.clone().filter(|&(&id, _)| id != own);
        let best = others.min_by_key(|&(id, it)| {
            (silent.contains_key(id), !it.description.sites.is_disjoint(sites), *id < own)
        });
        best.map(|(&id, _)| id)
    };
    let keepers = match record {
        Record::Claim((_, cell, _)) => [after(cell), None],
        Record::Chat((chat, ..)) => {
            let index = (chat.0 as usize).checked_rem(staying.clone().count());
            let first = index.and_then(|index| after(*staying.clone().nth(index)?.0));
            [first, first.and_then(after)]
        }
    };
    keepers.into_iter().flatten()
}

async fn commit(
    cells: &CellLinks,
    keeper: &CellDescription,
    records: &[Record],
) -> Result<(), Failure> {
    let (mut claims, mut chats) = (Vec::new(), Vec::new());
    for record in records {
        match *record {
            Record::Claim(claim) => claims.push(claim),
            Record::Chat(chat) => chats.push(chat),
        }
    }
    if !chats.is_empty() {
        cells.commit(keeper, CellUpdate::TakeOver(Records::PrivateChats(chats))).await?;
    }
    if !claims.is_empty() {
        let life = cells.ledger.key_life().saturating_add(LONG_RUN);
        cells.commit(keeper, CellUpdate::KeepClaims(claims, life)).await?;
    }
    Ok(())
}

/// Has the directory take in the claims on lost cells of which `keeper` has copies.
///
/// Each keeper is asked about each lost cell: when the directory learns of the loss, from an operator or from
/// another cell, or else when the keeper is read later. Both steps change the layout, and are repeated if it
/// changed meanwhile, so neither can miss the other.
pub(crate) async fn recover(
    cells: &CellLinks,
    is_lost: impl Fn(CellId) -> bool,
    keeper: &CellDescription,
) -> Result<(), Failure> {
    let mut first = 0;
    loop {
        let CellReply::Claims(copies) = cells.ask(keeper, CellRequest::Claims(first)).await? else {
            return Err(Failure::WrongReply);
        };
        let Some(&(last, _)) = copies.last() else { return Ok(()) };
        first = last + 1;
        let mut by_cell = BTreeMap::<_, Vec<_>>::new();
        for (_, (stream, cell, account)) in copies {
            by_cell.entry(cell).or_default().push((stream, account));
        }
        by_cell.retain(|&cell, _| is_lost(cell));
        for (lost, streams) in by_cell {
            cells.change(DirectoryCommand::ImportRecords(lost, Records::Streams(streams))).await?;
        }
    }
}
