//! How a command prints a report: as a table, CSV or JSON.

use std::io::{ErrorKind, Write};

use anyhow::{Context, Result};
use serde::Serialize;

/// The flags that choose a report's form.
#[derive(clap::Args)]
pub(crate) struct Output {
    // Spreadsheets and programs can read these two forms, so turn one on in scripts. They are off because a
    // table is easier to read on a terminal. There is no gain to measure. See journal/usage-totals.md.
    /// Print CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Output {
    /// Prints `report` in the form that was chosen.
    pub(crate) fn print<T: Serialize>(
        &self,
        report: T,
        to_csv: impl FnOnce(&T) -> String,
        to_table: impl FnOnce(T) -> String,
    ) -> Result<()> {
        let page = match (self.csv, self.json) {
            (true, _) => to_csv(&report),
            (_, true) => serde_json::to_string_pretty(&report)? + "\n",
            _ => to_table(report),
        };
        match std::io::stdout().write_all(page.as_bytes()) {
            // A reader such as `head` may leave early.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
            written => written.context("cannot write the report"),
        }
    }
}
