//! One ledger's totals for one day, and the rule by which copies of them are merged.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Day, Lines, Subject};
use crate::CellId;

/// About how many bytes of sheets go in one message or command. Tokens may have to wait behind it.
const PART_BYTES: u64 = 256 << 10;
/// The memory that a ledger needs for a sheet, apart from its lines.
const SHEET_BYTES: u64 = 160;

/// Identifies a [`Sheet`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SheetId {
    /// Its day.
    pub day: Day,
    /// The [generation](crate::cluster::LedgerId::generation) of the ledger that counted it, combined with a
    /// timeline of its [history](crate::history). So an old copy that is recovered or restarted adds to a new sheet.
    pub ledger: u64,
}

/// What one ledger had counted on one day, at some time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sheet {
    /// Which sheet this is a copy of.
    pub id: SheetId,
    /// How many times its ledger had added to it.
    pub revision: u64,
    /// They stay encoded, which takes a quarter of the memory and makes a snapshot of them a plain copy.
    lines: Bytes,
}

impl Sheet {
    /// A sheet with these lines.
    pub fn new(id: SheetId, revision: u64, lines: &Lines) -> Self {
        Self { id, revision, lines: crate::encode(lines).into_boxed_slice().into() }
    }

    /// An empty sheet which records that some of a forgotten cell's counts for `day` may be lost. Being a
    /// sheet, it goes wherever the totals go, backups included.
    pub fn gap(day: Day, cell: CellId) -> Self {
        Self::new(SheetId { day, ledger: !u64::from(cell.0) }, 0, &Lines::default())
    }

    /// A [gap](Self::gap) for each day from `today` back to `first`.
    pub fn gaps(first: Day, today: Day, cell: CellId) -> Vec<Self> {
        /// Totals are kept for two years, and a wrong clock must not make a gap of centuries.
        const LONGEST_GAP_DAYS: usize = 2 * 366;
        let days = std::iter::successors(Some(today.max(first)), |day| day.previous());
        let days = days.take_while(|&day| day >= first).take(LONGEST_GAP_DAYS);
        days.map(|day| Self::gap(day, cell)).collect()
    }

    /// The forgotten cell, if this is a [gap](Self::gap).
    pub fn lost_cell(&self) -> Option<CellId> {
        (!self.id.ledger).try_into().ok().filter(|_| self.revision == 0).map(CellId)
    }

    /// Its lines. A sheet that was not made by [`Self::new`] may have none.
    pub fn lines(&self) -> Lines {
        crate::decode(&self.lines).unwrap_or_default()
    }

    /// The memory that a ledger needs for it.
    pub fn bytes(&self) -> u64 {
        SHEET_BYTES + self.lines.len() as u64
    }

    /// The same totals, in one line for each model.
    pub fn condensed(&self) -> Self {
        let lines = self.lines();
        let merged = lines.iter().map(|(model, _, tally)| (model, Subject::Others, tally));
        Self::new(self.id, self.revision, &merged.collect())
    }
}

/// The latest copy of each sheet, in order. Of two that are as late, it is the one with more detail.
pub fn latest_copies(copies: impl IntoIterator<Item = Sheet>) -> Vec<Sheet> {
    let mut copies = Vec::from_iter(copies);
    copies.sort_by_key(|sheet| (sheet.id, Reverse((sheet.revision, sheet.bytes()))));
    copies.dedup_by_key(|sheet| sheet.id);
    copies
}

/// Divides `sheets` into parts that are small enough to send and to commit.
pub fn in_parts(sheets: impl IntoIterator<Item = Sheet>) -> impl Iterator<Item = Vec<Sheet>> {
    let mut sheets = sheets.into_iter();
    std::iter::from_fn(move || {
        let (mut part, mut bytes) = (Vec::new(), 0);
        while bytes < PART_BYTES
            && let Some(sheet) = sheets.next()
        {
            bytes += sheet.bytes();
            part.push(sheet);
        }
        (!part.is_empty()).then_some(part)
    })
}

/// The first part of a range of sheets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sheets {
    /// The sheets, in order.
    pub sheets: Vec<Sheet>,
    /// Where the rest begins, if there is more.
    pub next: Option<SheetId>,
    /// The time zones by which days now end. There are several only if cells differ.
    pub time_zones: BTreeSet<String>,
}

impl Sheets {
    /// Merges several ledgers' answers to one request. The result ends where the shortest of them does,
    /// since that ledger may have later copies of the sheets that follow.
    pub fn merge(answers: Vec<Self>) -> Self {
        let next = answers.iter().filter_map(|answer| answer.next).min();
        let time_zones = answers.iter().flat_map(|answer| answer.time_zones.clone()).collect();
        let copies = answers.into_iter().flat_map(|answer| answer.sheets);
        let sheets = latest_copies(copies.filter(|it| next.is_none_or(|next| it.id < next)));
        Self { sheets, next, time_zones }
    }
}
