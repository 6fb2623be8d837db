//! The service's daily totals of use. They hold no text, and all patrons count as one key.
//!
//! A ledger adds only to [`Sheet`]s of its own, each for one day. Any ledger or backup may hold copies of
//! any sheets, and of two copies the later one counts. So copying totals never counts anything twice.

mod day;
mod lines;
mod sheet;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::day::{Day, Today};
pub use self::lines::{Lines, Subject, Tally};
pub use self::sheet::{Sheet, SheetId, Sheets, in_parts, latest_copies};

/// How often a gateway or an anchor tells the ledger what only it has counted.
pub const REPORT_EVERY: Duration = Duration::from_secs(5);
/// How long one that is stopping waits for the ledger to confirm its last report.
pub const LAST_REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// What a gateway or a command asks of a ledger. Each can be repeated without harm. The answer is
/// [`Sheets`], which are empty unless the request is to read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Asks for the first sheets in a range, with all that has been committed.
    Read {
        /// Where the range begins.
        from: SheetId,
        /// Its last day.
        to: Day,
    },
    /// Adds what a gateway has counted to today's sheet.
    Add(BatchId, Lines),
    /// Has the ledger keep these copies.
    Keep(Vec<Sheet>),
}

/// Identifies a batch of counts, so that a ledger adds it only once. A process sends a ledger no new batch
/// until that ledger has confirmed the last one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchId {
    /// A random number that the sending process has drawn.
    pub sender: u64,
    /// Goes up with each of its batches.
    pub number: u64,
}
