//! The arrival times and lengths of a recorded production trace, replayed row by row.

use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail, ensure};
use csv::{Position, ReaderBuilder, StringRecord, Trim};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::dataset::SHORTEST_PROMPT;

/// Longer prompts and replies are cut to these lengths, so that both fit the stand-in's context.
const LONGEST_PROMPT: usize = 7_000;
const LONGEST_REPLY: usize = 1_000;

/// One recorded request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Row {
    /// The seconds since the request before it, when the trace runs at one request a second.
    pub(super) gap: f64,
    pub(super) prompt_tokens: usize,
    pub(super) reply_tokens: usize,
}

/// A trace's rows in their recorded order. After the last row it goes on with the first.
#[derive(Clone, Debug)]
pub struct Replay(Arc<[Row]>);

impl Replay {
    /// Reads a CSV file with three columns: arrival time (a date or seconds), prompt tokens and reply
    /// tokens. It may have a heading. The `seed` picks the row to start from.
    ///
    /// A real service's rate drifts over an hour. So the time is scaled by the mean rate of the
    /// `requests` that a run will use, and not by that of the whole file.
    pub fn read(path: &Path, seed: u64, requests: usize) -> Result<Self> {
        let read = || Self::parse(&text_file::read(path)?, seed, requests);
        read().with_context(|| format!("cannot replay {}", path.display()))
    }

    /// The same for the text of such a file.
    pub fn parse(csv: &str, seed: u64, requests: usize) -> Result<Self> {
        let (mut rows, mut previous) = (Vec::new(), None);
        let mut reader = ReaderBuilder::new();
        reader.has_headers(false).flexible(true).trim(Trim::All);
        let mut may_be_heading = true;
        for record in reader.from_reader(csv.as_bytes()).into_records() {
            let record = record?;
            if record.iter().all(str::is_empty) {
                continue;
            }
            let number = record.position().map_or(0, Position::line);
            let cells = cells(&record).with_context(|| format!("line {number}"))?;
            let is_name = |cell: &&str| cell.starts_with(char::is_alphabetic);
            if std::mem::take(&mut may_be_heading) && cells.iter().all(is_name) {
                check_heading(cells)?;
                continue;
            }
            let (arrival, prompt, reply) =
                fields(cells).with_context(|| format!("line {number}"))?;
            let gap = arrival - previous.replace(arrival).unwrap_or(arrival);
            ensure!(gap >= 0.0, "line {number} is earlier than the line before it");
            rows.push(Row {
                gap,
                prompt_tokens: prompt.clamp(SHORTEST_PROMPT, LONGEST_PROMPT),
                reply_tokens: reply.clamp(2, LONGEST_REPLY),
            });
        }
        ensure!(!rows.is_empty(), "it has no rows");
        let first = StdRng::seed_from_u64(seed).random_range(0..rows.len());
        rows.rotate_left(first);
        let seconds: f64 = rows.iter().cycle().take(requests).map(|row| row.gap).sum();
        ensure!(seconds > 0.0, "its requests all arrive at the same time");
        rows.iter_mut().for_each(|row| row.gap *= requests as f64 / seconds);
        Ok(Self(rows.into()))
    }

    pub(super) fn row(&self, number: u64) -> Row {
        self.0[number as usize % self.0.len()]
    }
}

/// A row's three cells. A spreadsheet may write empty ones after them.
fn cells(record: &StringRecord) -> Result<[&str; 3]> {
    match &Vec::from_iter(record)[..] {
        [arrival, prompt, reply, rest @ ..] if rest.concat().is_empty() => {
            Ok([arrival, prompt, reply])
        }
        _ => {
            bail!("it needs three columns, separated by commas: time, prompt tokens, reply tokens")
        }
    }
}

/// Both counts are tokens, so only their names can show that they have changed places.
fn check_heading([_, second, third]: [&str; 3]) -> Result<()> {
    let names_prompt = |name: &str| {
        ["prompt", "input", "context", "request"].iter().any(|it| name.to_lowercase().contains(it))
    };
    ensure!(
        names_prompt(second) || !names_prompt(third),
        "the heading has {third:?} last; put the prompt's tokens before the reply's"
    );
    Ok(())
}

fn fields([arrival, prompt, reply]: [&str; 3]) -> Result<(f64, usize, usize)> {
    let date = || humantime::parse_rfc3339_weak(arrival).ok()?.duration_since(UNIX_EPOCH).ok();
    let seconds = arrival.parse().ok().filter(|seconds: &f64| seconds.is_finite());
    let seconds = seconds.or_else(|| Some(date()?.as_secs_f64())).with_context(|| {
        format!("{arrival:?} is neither seconds nor a time such as 2024-01-31 10:00:00.5")
    })?;
    // Some programs write a count as 100.0. Any other point may be one that groups thousands.
    let tokens = |cell: &str| {
        let digits = cell.strip_suffix(".0").unwrap_or(cell);
        digits.parse().ok().with_context(|| format!("{cell:?} is not a whole number of tokens"))
    };
    Ok((seconds, tokens(prompt)?, tokens(reply)?))
}

#[cfg(test)]
mod tests {
    use stand_in::Weights;

    use super::*;
    use crate::workload::Workload;

    const CSV: &str = "time,prompt,reply
2024-01-01 10:00:00.5,100,10
2024-01-01 10:00:01.5,9000,20
2024-01-01 10:00:06.5,300,30";

    #[test]
    fn a_replay_keeps_the_traces_lengths_and_bursts_at_the_chosen_rate() {
        let replay = Replay::parse(CSV, 1, 3).unwrap();
        let first = (0..3).find(|&number| replay.row(number).reply_tokens == 10).unwrap();
        let workload = Workload::new(Weights::built_in(), 1).replaying(replay);
        let arrivals: Vec<_> = workload.arrivals(2.0).skip(first as usize).take(3).collect();
        let gaps = arrivals.windows(2).map(|pair| (pair[1] - pair[0]).as_millis());
        assert!(gaps.eq([250, 1_250]));
        let second = workload.request(first + 1);
        assert_eq!(second.chat.max_tokens, Some(20));
        assert!(second.prompt_tokens.abs_diff(LONGEST_PROMPT) <= 2);
    }

    #[test]
    fn a_trace_gives_the_same_rows_however_a_spreadsheet_has_saved_it() {
        let rows = |csv| Replay::parse(csv, 1, 2).unwrap().0;
        for csv in [
            "0,100,10\n1,200,20",
            "\"time\",\"prompt, in tokens\",\"reply\"\n\"0\",\"100\",\"10\"\n\"1\",\"200\",\"20\"\n",
            "\ntime, prompt, reply,\n,,,\n0, 100.0, 10,\n\n1, 200, 20,\n,,,\n",
        ] {
            assert_eq!(rows(csv), rows("time,prompt,reply\n0,100,10\n1,200,20\n"), "{csv}");
        }
    }

    #[test]
    fn a_row_that_cannot_be_read_is_named_with_its_cause() {
        for (csv, expected) in [
            ("time;prompt;reply\n0;100;10", "line 1: it needs three columns, separated by commas"),
            ("0,100,10\n1,1.200,20", "line 2: \"1.200\" is not a whole number"),
            ("time,Reply,Prompt\n0,10,100", "the heading has \"Prompt\" last"),
            ("0,100,ten\n1,200,20", "line 1: \"ten\" is not a whole number"),
            ("01/02/2024,100,10", "line 1: \"01/02/2024\" is neither seconds nor a time"),
        ] {
            let error = format!("{:#}", Replay::parse(csv, 1, 2).unwrap_err());
            assert!(error.starts_with(expected), "{error}");
        }
    }
}
