//! Compares the sides at each load, and checks the rules that decide whether the run counts.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::figures::{Side, Trial};
use super::options::most_peers;
use crate::bench::statistics::{at_percentile, ratio};
use crate::bench::{Arm, ttft_limits_ms};

type Figure = fn(&Trial) -> Option<f64>;

const TPOT_P50: Figure = |it| (it.seen.replies > 0).then_some(it.seen.tpot_ms.p50);
const TPOT_P99: Figure = |it| (it.seen.replies > 0).then_some(it.seen.tpot_ms.p99);
const TTFT: [(&str, Figure); 3] = [
    ("p50", |it| Some(it.seen.ttft_ms.p50)),
    ("p90", |it| Some(it.seen.ttft_ms.p90)),
    ("p99", |it| Some(it.seen.ttft_ms.p99)),
];
/// A heading in two lines, a number of decimals, and a figure.
type Column = ([&'static str; 2], usize, Figure);

const COLUMNS: [Column; 10] = [
    (["TPOT", "p50, ms"], 1, TPOT_P50),
    (["TPOT", "p99, ms"], 1, TPOT_P99),
    (["TTFT", "p50, ms"], 0, TTFT[0].1),
    (["TTFT", "p99, ms"], 0, TTFT[2].1),
    (["longest", "gap, ms"], 0, |it| Some(it.seen.longest_gap_ms)),
    (["output", "tokens/s"], 0, |it| Some(it.seen.tokens_per_s)),
    (["prefill", "tokens/s"], 0, |it| Some(it.prefill_tokens_per_s)),
    (["memory,", "MiB"], 0, |it| it.memory_mib),
    (["", "peers"], 0, |it| Some(it.anchors?.peers)),
    (["tokens", "a pass"], 2, |it| it.anchors.map(|it| 1.0 + ratio(it.accepted, it.decoded))),
];
const SPEEDUPS: [Column; 2] =
    [(["speed-up", "at p50"], 2, TPOT_P50), (["speed-up", "at p99"], 2, TPOT_P99)];
/// Where the anchors' time went, and then what set the pace of the median reply and of the slowest 1%.
const TIME_COLUMNS: [Column; 9] = [
    (["prefill,", "%"], 1, |it| Some(100.0 * it.anchors?.time.prefill)),
    (["decode,", "%"], 1, |it| Some(100.0 * it.anchors?.time.decoding)),
    (["right", "drafts, %"], 1, |it| Some(100.0 * it.anchors?.time.accepted_drafts)),
    (["wrong", "drafts, %"], 1, |it| Some(100.0 * it.anchors?.time.rejected_drafts)),
    (["own", "drafts, %"], 1, |it| Some(100.0 * it.anchors?.time.own_drafts)),
    (["p50: ms", "a pass"], 0, |it| Some(at_percentile(&it.seen.paces, 50)?.pass_ms)),
    (["tokens", "a pass"], 2, |it| Some(at_percentile(&it.seen.paces, 50)?.tokens_a_pass)),
    (["p99: ms", "a pass"], 0, |it| Some(at_percentile(&it.seen.paces, 99)?.pass_ms)),
    (["tokens", "a pass"], 2, |it| Some(at_percentile(&it.seen.paces, 99)?.tokens_a_pass)),
];
const BASE: Side = Side::Ours(Arm::NoPeers);

/// Every trial of a run.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The target model's file, if one of our arms ran.
    #[serde(default)]
    pub(super) model: PathBuf,
    pub(super) trials: Vec<Trial>,
}

/// The rounds of each side at one load.
type Sides<'a> = BTreeMap<&'a Side, Vec<&'a Trial>>;

impl Report {
    /// Adds another run's trials as further rounds.
    pub(crate) fn merge(&mut self, other: Self) {
        self.trials.extend(other.trials);
    }

    pub(crate) fn mismatches(&self) -> usize {
        self.trials.iter().map(|trial| trial.mismatches.len()).sum()
    }

    fn loads(&self) -> BTreeMap<usize, Sides<'_>> {
        let mut loads = BTreeMap::<_, Sides>::new();
        for trial in &self.trials {
            loads.entry(trial.clients).or_default().entry(&trial.side).or_default().push(trial);
        }
        loads
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let mut broken = 0;
        for (clients, sides) in self.loads() {
            write_table(out, &format!("clients: {clients}"), &sides, &COLUMNS, &SPEEDUPS)?;
            write_table(out, "time", &sides, &TIME_COLUMNS, &[])?;
            for (side, rounds) in &sides {
                for rule in broken_rules(rounds, sides.get(&BASE).filter(|_| is_ours(side))) {
                    writeln!(out, "This does not count for {side}: {rule}.")?;
                    broken += 1;
                }
            }
            writeln!(out)?;
        }
        let checked: usize = self.trials.iter().map(|trial| trial.checked).sum();
        write!(out, "checked={checked} mismatches={} broken_rules={broken}", self.mismatches())
    }
}

fn is_ours(side: &Side) -> bool {
    matches!(side, Side::Ours(_))
}

/// The medians of some `columns`, followed by the speed-up in each figure of `speedups`.
fn write_table(
    out: &mut fmt::Formatter,
    title: &str,
    sides: &Sides,
    columns: &[Column],
    speedups: &[Column],
) -> fmt::Result {
    let width = sides.keys().map(|side| side.to_string().len()).fold(12, usize::max);
    for (line, title) in ["", title].iter().enumerate() {
        write!(out, "{title:width$}")?;
        let mut headings = columns.iter().chain(speedups);
        headings.try_for_each(|(heading, ..)| write!(out, "{:>10}", heading[line]))?;
        writeln!(out)?;
    }
    for (side, rounds) in sides {
        write!(out, "{side:width$}")?;
        let speedup = |of| Some(ratio(median(sides.get(&BASE)?, of)?, median(rounds, of)?));
        let figures = columns.iter().map(|&(_, decimals, of)| (median(rounds, of), decimals));
        let speedups = speedups.iter().map(|&(_, decimals, of)| (speedup(of), decimals));
        for (figure, decimals) in figures.chain(speedups) {
            match figure {
                Some(figure) => write!(out, "{figure:>10.decimals$}")?,
                None => write!(out, "{:>10}", "-")?,
            }
        }
        writeln!(out)?;
    }
    Ok(())
}

/// `base` is the arm with no drafts, if the rule on first tokens applies.
fn broken_rules(rounds: &[&Trial], base: Option<&Vec<&Trial>>) -> Vec<String> {
    let mut broken = Vec::new();
    for Trial { seen, mismatches, anchors, clients, .. } in rounds {
        broken.extend(mismatches.iter().map(|it| format!("an output differs, in {it}")));
        if let Some(example) = seen.broken.first() {
            broken.push(format!("{} streams broke, such as {example}", seen.broken.len()));
        }
        if seen.refusals > 0 {
            broken.push(format!("{} requests were refused", seen.refusals));
        }
        if seen.replies == 0 {
            broken.push("no reply ended while it was measured, so raise --tokens".into());
        }
        if anchors.is_some_and(|it| it.peers > most_peers(*clients) as f64) {
            broken.push("it had more than 1.5 peers for each client, and more than 24".into());
        }
    }
    if let Some(base) = base {
        let ttft = |rounds| TTFT.map(|(_, figure)| median(rounds, figure).unwrap_or_default());
        let (found, limits) = (ttft(rounds), ttft_limits_ms(ttft(base)));
        for (((name, _), ms), limit) in TTFT.iter().zip(found).zip(limits) {
            if ms > limit {
                broken.push(format!("its TTFT at {name} is {ms:.0} ms, and may be {limit:.0}"));
            }
        }
    }
    broken
}

fn median(rounds: &[&Trial], figure: Figure) -> Option<f64> {
    let mut figures: Vec<f64> = rounds.iter().filter_map(|trial| figure(trial)).collect();
    figures.sort_by(f64::total_cmp);
    let upper = figures.get(figures.len() / 2)?;
    Some(upper.midpoint(figures[(figures.len() - 1) / 2]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::real::figures::Anchors;

    /// Three rounds in which the mesh's median is half that of no peers, with its last one changed.
    fn report(change: fn(&mut Trial)) -> String {
        let trial = |arm, ms: f64| {
            let mut trial = Trial::new(Side::Ours(arm), 8, 0);
            (trial.seen.replies, trial.seen.tpot_ms.p50, trial.seen.tpot_ms.p99) = (40, ms, 90.0);
            trial.seen.ttft_ms.p50 = if ms == 30.0 { 700.0 } else { 400.0 };
            trial
        };
        let base = [40.0, 44.0, 80.0].map(|ms| trial(Arm::NoPeers, ms));
        let mut mesh = [22.0, 30.0, 20.0].map(|ms| trial(Arm::Mesh, ms));
        change(&mut mesh[2]);
        Report { trials: [base, mesh].concat(), ..Report::default() }.to_string()
    }

    #[test]
    fn a_speedup_is_the_ratio_of_the_rounds_medians() {
        let text = report(|_| ());
        let row = text.lines().find(|line| line.starts_with("mesh")).unwrap();
        assert!(row.ends_with("2.00      1.00") && text.ends_with("broken_rules=0"), "{text}");
    }

    #[test]
    fn each_way_of_favouring_the_mesh_breaks_a_rule() {
        let breaks = |rule, change| {
            let text = report(change);
            assert!(text.contains(rule) && text.ends_with("broken_rules=1"), "{text}");
        };
        breaks("an output differs", |it| it.mismatches.push("chat 3".into()));
        breaks("streams broke", |it| it.seen.broken.push("chat 3".into()));
        breaks("were refused", |it| it.seen.refusals = 1);
        breaks("no reply ended", |it| it.seen.replies = 0);
        breaks("1.5 peers", |it| it.anchors = Some(Anchors { peers: 25.0, ..Anchors::default() }));
        breaks("TTFT at p50 is 601 ms", |it| it.seen.ttft_ms.p50 = 601.0);
    }
}
