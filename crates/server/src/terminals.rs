//! `draftmesh terminals`: lists the terminals, and says why any is not being used.

use anyhow::{Context, Result, ensure};
use gateway::terminal_list::{List, State, Terminal};
use hyper::Method;
use jiff::civil::{Date, DateTime};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use serde_json::Value;

use crate::operator_api::OperatorApi;
use crate::output::Output;
use crate::status::table::{Row, or_dash, table};

const STATES: [&str; 8] =
    ["drafting", "idle", "probing", "quarantined", "starting", "paused", "blocked", "missing"];

/// The flags of `draftmesh terminals`.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("filter").multiple(true))]
pub(crate) struct Flags {
    /// Only those whose names hold this
    #[arg(long, group = "filter", value_name = "TEXT")]
    name: Option<String>,
    /// Only those of the join token with this name
    #[arg(long, group = "filter", value_name = "NAME")]
    branch: Option<String>,
    /// Only those in this state
    #[arg(long, group = "filter", value_parser = STATES)]
    state: Option<String>,
    /// Only those that are missing, and were last seen on this day or earlier, before this local
    /// time, or longer ago than this: 2027-01-08, "2027-01-08 17:00" or 3d
    #[arg(long, group = "filter", value_name = "WHEN")]
    #[arg(value_parser = |text: &str| cutoff(text, Timestamp::now(), TimeZone::system()))]
    unseen_since: Option<u64>,
    /// Take the missing terminals that match off the list. --name must then be the whole name
    #[arg(long, requires = "filter", conflicts_with_all = ["csv", "json"])]
    forget: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    api: OperatorApi,
}

/// Prints the list. Fails if it may lack any terminal, so that a script can tell.
pub(crate) async fn run(flags: Flags) -> Result<()> {
    let Flags { name, branch, state, api, .. } = flags;
    let unseen_since = flags.unseen_since.map(|time| time.to_string());
    let query =
        [("name", name), ("branch", branch), ("state", state), ("unseen_since", unseen_since)];
    if flags.forget {
        let answer: Value = api.ask(Method::DELETE, "terminals", &query).await?;
        ensure!(answer["forgotten"] != 0, "no missing terminal matches, so none was forgotten");
        println!("Terminals forgotten: {}. Any that returns is listed again.", answer["forgotten"]);
        return Ok(());
    }
    let list: List = api.get("terminals", &query).await?;
    let (warnings, is_complete) = (list.warnings.clone(), list.is_complete);
    flags.output.print(list, List::to_csv, |list| text(list, &TimeZone::system()))?;
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    ensure!(is_complete, "the list is not complete");
    Ok(())
}

/// The time, in seconds since 1970, before which a terminal must have been last seen.
fn cutoff(text: &str, now: Timestamp, zone: TimeZone) -> Result<u64> {
    let time = if let Ok(ago) = humantime::parse_duration(text) {
        now.saturating_sub(SignedDuration::try_from(ago)?)?
    } else if let Ok(exact) = text.parse() {
        exact
    } else {
        // A terminal that was last seen on Friday has not been seen since Friday.
        let end_of_day = |day: Date| day.tomorrow().map(DateTime::from);
        let local =
            if text.contains(':') { text.parse() } else { text.parse().and_then(end_of_day) };
        zone.to_timestamp(local.context("write it like 2027-01-08, \"2027-01-08 17:00\" or 3d")?)?
    };
    Ok(time.as_second().max(0) as u64)
}

fn text(list: List, zone: &TimeZone) -> String {
    let counts: Row =
        list.counts.iter().map(|(state, n)| format!("{n} {}", state.word())).collect();
    let summary = match list.matching {
        0 if list.branches.is_empty() && list.is_complete => {
            "No terminal has been seen yet.".into()
        }
        0 => "No terminal matches.".into(),
        listed => format!("\n\n{listed} listed, of {}.", counts.join(", ")),
    };
    let row = |terminal: Terminal| {
        let last_seen = match terminal.state {
            State::Missing => {
                zone.to_datetime(terminal.last_seen()).strftime("%a %F %R").to_string()
            }
            _ => "now".into(),
        };
        let Terminal { name, branch, state, reason, version, drafter, .. } = terminal;
        let tokens = or_dash(list.is_complete.then(|| terminal.tokens_supplied.to_string()));
        vec![name, branch, state.word(), last_seen, tokens, version, or_dash(drafter), reason]
    };
    let columns = "terminal|branch|state|last seen|>tokens|version|drafter|why";
    table(columns, list.terminals.into_iter().map(row)) + &summary + "\n"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_count_of_tokens_is_shown_while_a_ledger_is_unread() {
        let desk = serde_json::json!({
            "name": "desk", "branch": "east", "state": "idle", "reason": "", "last_seen": 0,
            "version": "", "tokens_supplied": 417
        });
        for is_complete in [false, true] {
            let terminals = vec![serde_json::from_value(desk.clone()).unwrap()];
            let list = List { is_complete, matching: 1, terminals, ..List::default() };
            assert_eq!(text(list, &TimeZone::UTC).contains("417"), is_complete);
        }
    }

    #[test]
    fn a_cutoff_is_the_end_of_a_local_day_or_a_local_time_or_so_long_ago() {
        let now = "2027-01-11T17:00Z".parse().unwrap();
        let cutoff = |text| cutoff(text, now, TimeZone::fixed(jiff::tz::offset(-8)));
        for (text, meant) in [
            ("2027-01-08", "2027-01-09T08:00Z"),
            ("2027-01-08 17:00", "2027-01-09T01:00Z"),
            ("2027-01-08T17:00Z", "2027-01-08T17:00Z"),
            ("3d", "2027-01-08T17:00Z"),
            ("1901-01-01", "1970-01-01T00:00Z"),
        ] {
            let meant = meant.parse::<Timestamp>().unwrap().as_second();
            assert_eq!(cutoff(text).unwrap() as i64, meant, "{text}");
        }
        assert!(cutoff("last week").unwrap_err().to_string().contains("write it like"));
    }
}
