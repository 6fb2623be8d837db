//! A report in words and columns.

use std::fmt::{self, Display, Formatter};

use super::failover::Failover;
use super::options::Arm;
use super::report::{Comparison, Report};
use super::results::{Latencies, Results, Speedup};
use super::statistics::{Percentiles, ratio};
use super::timeline::{SLICE_S, Timeline};

impl Display for Report {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        self.points.iter().try_for_each(|comparison| writeln!(out, "{comparison}"))?;
        write!(out, "{}", self.last_line())
    }
}

impl Display for Percentiles {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        write!(out, "{:9.1}{:9.1}{:9.1}{:9.1}", self.p50, self.p90, self.p99, self.max)
    }
}

impl Display for Comparison {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        writeln!(out, "== {}: {}", self.point.name, self.point)?;
        for (arm, results) in &self.arms {
            writeln!(out, "\n-- {arm}")?;
            streams(out, results)?;
            nodes(out, results)?;
            if arm.has_peers() {
                peers(out, results)?;
            }
        }
        writeln!(out, "\n-- rules")?;
        for rule in &self.rules {
            let verdict = if rule.holds { "ok" } else { "BROKEN" };
            writeln!(out, "{verdict:<7}{:<11}{:<30}{}", rule.arm, rule.name, rule.found)?;
        }
        writeln!(out)?;
        if let Some(base) = self.arms.get(&Arm::NoPeers) {
            for arm in self.speedups.keys() {
                gains(out, *arm, &self.arms[arm], base)?;
            }
        }
        writeln!(out, "{}", self.verdict())
    }
}

impl Comparison {
    pub(super) fn verdict(&self) -> String {
        let broken = self.rules.iter().filter(|rule| !rule.holds);
        let broken: Vec<_> = broken.map(|rule| format!("{} ({})", rule.name, rule.arm)).collect();
        match broken[..] {
            [] if self.speedups.is_empty() => {
                "No rule is broken, but no arms were compared.".into()
            }
            [] => "Every rule holds: this run counts.".into(),
            _ if self.counts => {
                format!("This run counts, but not for every arm. Broken: {}.", broken.join("; "))
            }
            _ => format!("This run does not count. Broken: {}.", broken.join("; ")),
        }
    }
}

fn streams(out: &mut Formatter, results: &Results) -> fmt::Result {
    results.groups().try_for_each(|(name, group)| latencies(out, name, group))?;
    results.failover.iter().try_for_each(|it| failover(out, it, &results.timeline))?;
    if let Some(goodput) = results.goodput() {
        let tried = results.search.iter().map(|attempt| {
            format!(
                "{:.1} {}",
                attempt.per_second,
                if attempt.passed { "passed" } else { "failed" }
            )
        });
        writeln!(out, "goodput: {goodput:.1} a second ({})", tried.collect::<Vec<_>>().join(", "))?;
    }
    if !results.chats_read.is_empty() {
        let classes = results.chats_read.iter().map(|(class, chats)| format!("{class} {chats}"));
        writeln!(out, "chats read, by class: {}", classes.collect::<Vec<_>>().join(", "))?;
    }
    let (from, to) = results.measured_s;
    writeln!(out, "TPOT in each 10 s:{}", row(results.timeline.windows_ms(), 1))?;
    writeln!(
        out,
        "measured from {from:.0} s to {to:.0} s; {} requests in all, {} refused; \
         the clients' clock ran up to {:.1} ms late at p99",
        results.requests, results.refusals, results.generator_lag_ms.p99
    )
}

fn failover(out: &mut Formatter, it: &Failover, timeline: &Timeline) -> fmt::Result {
    let Failover { fault, victim, killed_s, restarted_s, moved, .. } = it;
    let role = if it.led_the_ledger { ", the ledger's leader," } else { "" };
    writeln!(
        out,
        "{fault}: {victim}{role} stopped at {killed_s:.1} s, within {:.1} s, \
         and was back at {restarted_s:.1} s",
        it.gone_s - killed_s
    )?;
    writeln!(out, "  {:<34}{}", format!("longest gap, {moved} that moved"), it.moved_gap_ms)?;
    writeln!(out, "  {:<34}{}", "longest gap, all others", it.unmoved_gap_ms)?;
    let first = (killed_s / SLICE_S) as usize - 2;
    let rates = timeline.tokens.iter().skip(first).take(16).map(|&n| f64::from(n) / SLICE_S);
    let from_s = first as f64 * SLICE_S;
    writeln!(out, "tokens a second, by half seconds from {from_s} s:{}", row(rates, 0))
}

fn latencies(out: &mut Formatter, group: &str, it: &Latencies) -> fmt::Result {
    let title = format!("{group} streams ({}), in ms", it.streams);
    writeln!(out, "{title:<36}{:>9}{:>9}{:>9}{:>9}", "p50", "p90", "p99", "max")?;
    [
        ("TPOT", it.tpot_ms),
        ("the same, counted from the request", it.from_send_ms),
        ("TTFT", it.ttft_ms),
        ("longest gap", it.longest_gap_ms),
    ]
    .iter()
    .try_for_each(|(name, spread)| writeln!(out, "  {name:<34}{spread}"))
}

fn nodes(out: &mut Formatter, results: &Results) -> fmt::Result {
    writeln!(
        out,
        "node       cores* in passes  drafting   between      idle  ms/pass   prompt   decode accepted rejected"
    )?;
    for node in &results.nodes {
        write!(out, "{:<11}{:>5.2}", node.name, node.other_cores())?;
        if let Some(it) = node.passes {
            write!(out, "{:>10.1}%", 100.0 * ratio(it.seconds, node.wall_s))?;
            let time = node.time.unwrap_or_default();
            [time.own_drafts, time.between_passes, time.idle]
                .iter()
                .try_for_each(|share| write!(out, "{:>9.1}%", 100.0 * share))?;
            write!(out, "{:>9.1}", 1e3 * ratio(it.seconds, it.count))?;
            [it.prompt_tokens, it.decode_tokens, it.accepted_tokens, it.rejected_tokens]
                .iter()
                .try_for_each(|tokens| write!(out, "{tokens:>9}"))?;
            if it.drafted_tokens() > 0.0 {
                let accepted = 100.0 * it.accepted_tokens / it.drafted_tokens();
                let gain = 1.0 + ratio(it.accepted_tokens, it.decode_tokens);
                write!(out, "  {accepted:.0}% accepted, {gain:.2} tokens a pass")?;
            }
        }
        if let Some(it) = node.lateness {
            write!(out, "  ran its peers {:.1} ms late on average", it.mean_ms)?;
        }
        writeln!(out)?;
    }
    writeln!(out, "* beyond an anchor's model thread")
}

fn peers(out: &mut Formatter, results: &Results) -> fmt::Result {
    if results.latest_of_fleet().is_none() {
        writeln!(out, "The fleet's own lateness is unknown, since no node of it is listed.")?;
    }
    let Some(first) = results.peers.first() else { return Ok(()) };
    write!(out, "peers at")?;
    first.states.keys().try_for_each(|state| write!(out, "{state:>12}"))?;
    writeln!(out, "    left drafts/s late steps  accepted a pass  from peers")?;
    for it in &results.peers {
        write!(out, "{:>6.0} s", it.until_s)?;
        it.states.values().try_for_each(|peers| write!(out, "{peers:>12}"))?;
        writeln!(
            out,
            "{:>8}{:>9.0}{:>10.0}%{:>17.2}{:>12.2}",
            it.disconnections,
            it.drafts_per_second,
            100.0 * it.late_share,
            it.accepted_a_pass,
            it.accepted_from_peers_a_pass
        )?;
    }
    Ok(())
}

fn gains(out: &mut Formatter, arm: Arm, results: &Results, base: &Results) -> fmt::Result {
    if let Some((rate, base)) = results.goodput().zip(base.goodput()) {
        let gain = ratio(rate, base);
        return writeln!(
            out,
            "{arm}: goodput {rate:.1} a second against {base:.1}, {gain:.2} times"
        );
    }
    for ((name, group), (_, base)) in results.groups().zip(base.groups()) {
        let Speedup { p50, p99, from_send_p50, from_send_p99 } = group.speedup_over(base);
        writeln!(
            out,
            "{arm}, {name} streams: speed-up {p50:.3} at p50, {p99:.3} at p99; \
             from the send, {from_send_p50:.3} and {from_send_p99:.3}"
        )?;
    }
    if let Some(share) = results.share_a_third_faster_than(base) {
        writeln!(
            out,
            "{arm}: {:.0}% of replies were a third faster than with no peers",
            100.0 * share
        )?;
    }
    if let Some(failover) = &results.failover {
        let (all, unmoved) = (results.longest_gap_ms(), failover.unmoved_gap_ms.max);
        // The 10 s windows are not compared, since each arm loses its anchor in a different one.
        return writeln!(out, "{arm}: longest gap {all:.0} ms, or {unmoved:.0} ms without a move");
    }
    let worst = results.timeline.worst_window_over(&base.timeline);
    worst.iter().try_for_each(|worst| {
        writeln!(out, "{arm}, worst 10 s window: {worst:.3} times the no-peer time per token")
    })
}

fn row(values: impl IntoIterator<Item = f64>, decimals: usize) -> String {
    values.into_iter().map(|value| format!(" {value:.decimals$}")).collect()
}
