//! The arrival times and lengths of a recorded production trace, replayed row by row.

use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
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
    /// Reads a CSV file with a heading and three columns: arrival time (a date or seconds), prompt
    /// tokens and reply tokens. The `seed` picks the row to start from.
    ///
    /// A real service's rate drifts over an hour. So the time is scaled by the mean rate of the
    /// `requests` that a run will use, and not by that of the whole file.
    pub fn read(path: &Path, seed: u64, requests: usize) -> Result<Self> {
        let read = || Self::parse(&std::fs::read_to_string(path)?, seed, requests);
        read().with_context(|| format!("cannot replay {}", path.display()))
    }

    fn parse(csv: &str, seed: u64, requests: usize) -> Result<Self> {
        let (mut rows, mut previous) = (Vec::new(), None);
        for (number, line) in (1..).zip(csv.lines()).skip(1) {
            let (arrival, prompt, reply) =
                fields(line).with_context(|| format!("line {number}"))?;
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

fn fields(line: &str) -> Result<(f64, usize, usize)> {
    let fields: Vec<_> = line.split(',').map(str::trim).collect();
    let [arrival, prompt, reply] = fields[..] else { anyhow::bail!("it needs three columns") };
    let seconds = match arrival.parse() {
        Ok(seconds) => seconds,
        Err(_) => humantime::parse_rfc3339_weak(arrival)?.duration_since(UNIX_EPOCH)?.as_secs_f64(),
    };
    Ok((seconds, prompt.parse()?, reply.parse()?))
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
}
