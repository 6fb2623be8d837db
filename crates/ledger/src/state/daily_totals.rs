//! The [daily totals](protocol::usage) that this ledger has counted, and its copies of other ledgers'.
//!
//! No sheet is dropped for its date, so a wrong clock can only put some use on the wrong day.

use std::collections::VecDeque;
use std::sync::Arc;

use imbl::OrdMap;
use protocol::integrity::{Checked, checksum};
use protocol::usage::{
    BatchId, Day, Lines, Sheet, SheetId, Sheets, Subject, Tally, Today, in_parts, latest_copies,
};
use protocol::versioned::Since;
use serde::{Deserialize, Serialize};

use super::checksums::Checksummed;

/// The room for sheets. It holds two years of 600 lines a day.
pub(crate) const ROOM_BYTES: u64 = 16 << 20;
/// A day with this many sheets gets another only for an accepted loss, so a crash loop cannot fill the room.
const MAX_SHEETS_PER_DAY: usize = 32;
/// How many processes' latest batches are remembered.
const MAX_SENDERS: usize = 2048;

/// Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DailyTotals {
    /// The leader's date.
    today: Today,
    /// This ledger's generation.
    ledger: u64,
    /// The lines of this ledger's sheet for today, which is the *open* one.
    open: Arc<Checked<Lines>>,
    /// That sheet's revision.
    revision: u64,
    /// Every other sheet.
    closed: OrdMap<SheetId, Checked<Sheet>>,
    closed_bytes: u64,
    /// Each sender's latest batch, with the most recent last.
    batches: Arc<Checked<VecDeque<BatchId>>>,
    /// The timeline in which the open sheet began.
    timeline: Since<21, u64>,
}

impl DailyTotals {
    pub(crate) fn today(&self) -> &Today {
        &self.today
    }

    /// How much of [`ROOM_BYTES`] is taken.
    pub(crate) fn bytes(&self) -> u64 {
        self.closed_bytes
    }

    /// The sheets from `first` on, in order.
    pub(crate) fn sheets_from(&self, first: SheetId) -> impl Iterator<Item = Sheet> {
        let copy = |(_, sheet): (_, &Checked<Sheet>)| sheet.verified().clone();
        let middle = self.open_id().max(first);
        let open = self.open_sheet().filter(|sheet| sheet.id >= first);
        (self.closed.range(first..middle).map(copy))
            .chain(open)
            .chain(self.closed.range(middle..).map(copy))
    }

    pub(crate) fn read(&self, from: SheetId, to: Day) -> Sheets {
        let mut range = self.sheets_from(from).take_while(|sheet| sheet.id.day <= to);
        let sheets = in_parts(&mut range).next().unwrap_or_default();
        let time_zones = [self.today.time_zone.clone()].into();
        Sheets { sheets, next: range.next().map(|sheet| sheet.id), time_zones }
    }

    pub(super) fn add<'a>(&mut self, lines: impl IntoIterator<Item = (&'a str, Subject, Tally)>) {
        Arc::make_mut(&mut self.open).edit(|open| open.extend(lines));
        self.revision += 1;
    }

    /// Whether it remembers the latest batch from `sender`, and so can tell a repeat.
    pub(crate) fn knows_sender(&self, sender: u64) -> bool {
        self.batches.verified().iter().any(|it| it.sender == sender)
    }

    /// Notes a batch, and returns whether it is new.
    pub(super) fn accept(&mut self, batch: BatchId) -> bool {
        Arc::make_mut(&mut self.batches).edit(|latest| {
            if latest.iter().any(|it| it.sender == batch.sender && it.number >= batch.number) {
                return false;
            }
            latest.retain(|it| it.sender != batch.sender);
            if latest.len() == MAX_SENDERS {
                latest.pop_front();
            }
            latest.push_back(batch);
            true
        })
    }

    pub(super) fn set_today(&mut self, today: Today) {
        self.while_closed(|totals| totals.today = today);
    }

    pub(super) fn set_ledger(&mut self, generation: u64) {
        if generation != self.ledger {
            self.while_closed(|totals| totals.ledger = generation);
        }
    }

    /// Goes on in a sheet of `timeline`. This ledger may be an old image, and a backup or another ledger may
    /// then have a copy of its present sheet with counts that it lacks.
    pub(super) fn set_timeline(&mut self, timeline: u64, accepts_loss: bool) {
        let day = self.today.day;
        let of_today = SheetId { day, ledger: 0 }..=SheetId { day, ledger: u64::MAX };
        let has_room = self.closed.range(of_today).count() < MAX_SHEETS_PER_DAY;
        if timeline != *self.timeline && (has_room || accepts_loss) {
            self.while_closed(|totals| *totals.timeline = timeline);
        }
    }

    pub(super) fn keep(&mut self, copies: Vec<Sheet>) {
        self.while_closed(|totals| copies.into_iter().for_each(|copy| totals.store(copy)));
    }

    /// Makes a change while every sheet is among the closed ones, and then opens today's.
    fn while_closed(&mut self, change: impl FnOnce(&mut Self)) {
        if let Some(sheet) = self.open_sheet() {
            self.store(sheet);
        }
        change(self);
        let sheet = self.take(self.open_id());
        let (revision, lines) = sheet.map(|it| (it.revision, it.lines())).unwrap_or_default();
        (self.revision, self.open) = (revision, Arc::new(Checked::new(lines)));
        // The oldest days lose their keys and branches first. Whole sheets go only if there are over 70,000.
        self.make_room(|sheet| Some(sheet.condensed()));
        self.make_room(|_| None);
    }

    fn make_room(&mut self, shrink: impl Fn(Sheet) -> Option<Sheet>) {
        for &id in self.closed.clone().keys() {
            if self.closed_bytes <= ROOM_BYTES {
                return;
            }
            if let Some(smaller) = self.take(id).and_then(&shrink) {
                self.store(smaller);
            }
        }
    }

    fn open_id(&self) -> SheetId {
        SheetId { day: self.today.day, ledger: self.ledger ^ *self.timeline }
    }

    fn open_sheet(&self) -> Option<Sheet> {
        let lines = self.open.verified();
        (!lines.is_empty()).then(|| Sheet::new(self.open_id(), self.revision, lines))
    }

    fn store(&mut self, copy: Sheet) {
        for sheet in latest_copies(self.take(copy.id).into_iter().chain([copy])) {
            self.closed_bytes += sheet.bytes();
            self.closed.insert(sheet.id, Checked::new(sheet));
        }
    }

    fn take(&mut self, id: SheetId) -> Option<Sheet> {
        let sheet = self.closed.remove(&id)?.into_verified();
        self.closed_bytes -= sheet.bytes();
        Some(sheet)
    }
}

impl Checksummed for DailyTotals {
    fn checksum(&self) -> u64 {
        let Self {
            today,
            ledger,
            revision,
            closed_bytes,
            timeline,
            open: _,
            closed: _,
            batches: _,
        } = self;
        checksum(&(today, ledger, revision, closed_bytes, timeline))
    }
}
