//! `draftmesh usage`: the daily totals, as a table, CSV or JSON.

use anyhow::{Result, ensure};
use gateway::usage::{Report, Row};
use protocol::keys::check_name;

use crate::operator_api::OperatorApi;
use crate::output::Output;
use crate::status::table::table;

/// The flags of `draftmesh usage`.
#[derive(clap::Args)]
pub(crate) struct Flags {
    /// The first day, month or year, such as 2027-03-15, 2027-03 or 2027 [default: the first with any use]
    #[arg(long, value_name = "DATE")]
    from: Option<String>,
    /// The last day, month or year, which is included [default: the last with any use]
    #[arg(long, value_name = "DATE")]
    to: Option<String>,
    /// The time that one row covers: day, month, year or all [default: day]
    #[arg(long, value_name = "PERIOD")]
    per: Option<String>,
    /// Give each key, branch or model its own rows
    #[arg(long, value_name = "key|branch|model")]
    by: Option<String>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    api: OperatorApi,
}

/// Prints the totals. Fails afterwards if a cell's are missing, so that a script can tell. What was lost
/// with a forgotten cell is only remarked on, since no later run would find it.
pub(crate) async fn run(Flags { from, to, per, by, output, api }: Flags) -> Result<()> {
    let query = [("from", from), ("to", to), ("per", per), ("by", by)];
    let report: Report = api.get("usage", &query).await?;
    let (warning, is_final) = (report.warning(), report.missing.is_empty());
    output.print(report, Report::to_csv, page)?;
    if let Some(warning) = warning {
        ensure!(is_final, warning);
        eprintln!("{warning}");
    }
    Ok(())
}

fn page(mut report: Report) -> String {
    if report.rows.is_empty() {
        return "Nothing was counted on those days.\n".into();
    }
    let name = report.by.map(|_| "-".into());
    report.rows.push(Row { period: "total".into(), name, figures: report.total });
    let mut rows =
        report.table(|name| check_name(name).map_or(format!("{name:?}"), |()| name.into()));
    let columns_of_text = 1 + usize::from(report.by.is_some());
    let heading = |(column, name): (usize, String)| {
        let alignment = if column < columns_of_text { "" } else { ">" };
        format!("{alignment}{}", name.replace("_per_second", "/s").replace('_', " "))
    };
    let headings = Vec::from_iter(rows.next().into_iter().flatten().enumerate().map(heading));
    let table = table(&headings.join("|"), rows);
    let time_zones = Vec::from_iter(report.time_zones).join(" or ");
    format!("{table}\n\nDays end at midnight in {time_zones}.\n")
}
