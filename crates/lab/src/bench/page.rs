//! A report as one web page, which needs no other file and no network.

use super::chart::{Line, LineChart, bars, escape};
use super::options::Arm;
use super::report::{Comparison, Report};
use super::results::Results;
use super::statistics::ratio;
use super::timeline::SLICE_S;

/// The formula's terms, in the order of `Passes::charges_s`, and then what it does not explain.
const TIME_PARTS: [&str; 8] = [
    "fixed cost",
    "context",
    "prefill",
    "decode",
    "accepted drafts",
    "rejected drafts",
    "beyond the formula",
    "between passes",
];

impl Report {
    /// The HTML of a page that draws this report.
    pub fn page(&self) -> String {
        let style = include_str!("page.css");
        let mut body = format!("<h1>draftmesh benchmark</h1>{}", summary(&self.points));
        body += &format!(r#"<div class="charts">{}</div>"#, sweeps(&self.points));
        body.extend(self.points.iter().map(section));
        format!(
            r#"<!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width"><title>draftmesh benchmark</title><style>{style}</style>{body}</html>"#
        )
    }
}

fn summary(points: &[Comparison]) -> String {
    let mut table = String::from(
        "<tr><th>point<th>arm<th>TPOT, ms<br>p50<th>p99<th>speed-up<br>p50<th>p99<th>from the send<br>p50<th>p99\
         <th>TTFT, ms<br>p50<th>p99<th>longest<br>gap, ms<th>mismatches<th>counts",
    );
    for comparison in points {
        for (place, (arm, results)) in comparison.arms.iter().enumerate() {
            let Results { all, mismatches, .. } = results;
            let (time, first) = (all.tpot_ms, all.ttft_ms);
            let speedup = comparison.speedups.get(arm).map_or("<td>".repeat(4), |it| {
                let from_send = format!("<td>{:.2}<td>{:.2}", it.from_send_p50, it.from_send_p99);
                format!("<td><b>{:.2}</b><td><b>{:.2}</b>{from_send}", it.p50, it.p99)
            });
            let (name, counts) = match (place, comparison.counts) {
                (0, true) => (escape(&comparison.point.name), "yes"),
                (0, false) => (escape(&comparison.point.name), r#"<span class="broken">no</span>"#),
                _ => Default::default(),
            };
            table +=
                &format!("<tr><td>{name}<td>{arm}<td>{:.1}<td>{:.1}{speedup}", time.p50, time.p99);
            table += &format!(
                "<td>{:.0}<td>{:.0}<td>{:.0}",
                first.p50,
                first.p99,
                results.longest_gap_ms()
            );
            table += &format!("<td>{}<td>{counts}", mismatches.len());
        }
    }
    format!(r#"<div class="scroll"><table>{table}</table></div>"#)
}

/// A chart for each quantity that was varied, under each cost.
fn sweeps(points: &[Comparison]) -> String {
    let series = |comparison: &Comparison| {
        let (axis, _) = comparison.point.swept.clone()?;
        Some((axis, comparison.point.cost_name.clone()))
    };
    let all: std::collections::BTreeSet<_> = points.iter().filter_map(series).collect();
    let chart = |this: (String, String)| {
        let members = points.iter().filter(|each| series(each).as_ref() == Some(&this));
        sweep(&this.0, &this.1, &members.collect::<Vec<_>>())
    };
    all.into_iter().map(chart).collect()
}

fn sweep(axis: &str, cost: &str, members: &[&Comparison]) -> String {
    let (against, x_label) = match axis {
        "clients" => ("load", "running streams"),
        "peers" => ("pool size", "peers"),
        "agreement" => ("agreement", "how often a peer's first choice is right"),
        "round_trip_ms" => ("round trip", "ms to a peer and back"),
        "tokens_per_s" => ("peer speed", "tokens a second"),
        other => (other, other),
    };
    let mut lines = Vec::new();
    for arm in [Arm::Mesh, Arm::SelfDraft, Arm::Both] {
        let runs = members.iter();
        let runs = runs.filter_map(|it| Some((it.point.swept.as_ref()?.1, it.speedups.get(&arm)?)));
        let mut runs: Vec<_> = runs.collect();
        runs.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (p50, p99) = runs.iter().map(|&(x, it)| ((x, it.p50), (x, it.p99))).unzip();
        for (at, secondary, points) in [("p50", false, p50), ("p99", true, p99)] {
            lines.push(Line {
                name: format!("{arm}, {at}"),
                colour: arm as usize,
                secondary,
                points,
            });
        }
    }
    lines.retain(|line| !line.points.is_empty());
    LineChart {
        title: format!("Speed-up against {against}, at the {cost} cost"),
        x_label: x_label.into(),
        y_label: "speed-up over no peers",
        lines,
        sweep: true,
        events: Vec::new(),
    }
    .draw()
}

fn section(comparison: &Comparison) -> String {
    let (name, about) = (escape(&comparison.point.name), escape(&comparison.point.to_string()));
    let mut html = format!(r#"<h2>{name}</h2><p class="about">{about}</p>"#);
    if comparison.point.searches_rate {
        let rates = comparison.arms.iter().filter_map(|(arm, it)| Some((arm, it.goodput()?)));
        let rates: Vec<_> = rates.map(|(arm, rate)| format!("{arm} {rate:.1}")).collect();
        html += &format!("<p>Requests a second, each arm's best: <b>{}</b>.</p>", rates.join(", "));
    }
    let class = if comparison.counts { "" } else { "broken" };
    html += &format!(r#"<p class="{class}">{}</p>"#, escape(&comparison.verdict()));

    let charts = [spread, time_spent, throughput, windows].map(|draw| draw(comparison)).concat();
    let charts = format!(r#"<div class="charts">{charts}</div>"#);
    // A sweep has too many points to show each one's charts unasked.
    let (shown, folded) = match comparison.point.swept {
        Some(_) => ("", charts.as_str()),
        None => (charts.as_str(), ""),
    };
    let results = escape(&comparison.to_string());
    format!(
        "{html}{shown}<details><summary>Every figure and rule</summary>{folded}<pre>{results}</pre></details>"
    )
}

fn lines(comparison: &Comparison, points: impl Fn(&Results) -> Vec<(f64, f64)>) -> Vec<Line> {
    let line = |(arm, results): (&Arm, _)| Line {
        name: arm.to_string(),
        colour: *arm as usize,
        secondary: false,
        points: points(results),
    };
    comparison.arms.iter().map(line).collect()
}

/// Values that each stand for the next `step` along the x axis, the first at `from`.
fn spaced(from: f64, step: f64, values: impl IntoIterator<Item = f64>) -> Vec<(f64, f64)> {
    (0..).map(|place| from + f64::from(place) * step).zip(values).collect()
}

fn spread(comparison: &Comparison) -> String {
    let mut lines = lines(comparison, |it| spaced(0.0, 1.0, it.all.tpot_curve_ms.clone()));
    lines.extend(comparison.arms.iter().filter_map(|(arm, results)| {
        let points = spaced(0.0, 1.0, results.private.as_ref()?.tpot_curve_ms.clone());
        Some(Line {
            name: format!("{arm}, private only"),
            colour: *arm as usize,
            secondary: true,
            points,
        })
    }));
    LineChart {
        title: "The spread over streams".into(),
        x_label: "streams from fastest to slowest, in percent".into(),
        y_label: "TPOT, ms",
        lines,
        events: vec![(50.0, "p50"), (99.0, "p99")],
        ..LineChart::default()
    }
    .draw()
}

fn time_spent(comparison: &Comparison) -> String {
    let mut rows = Vec::new();
    for (arm, results) in &comparison.arms {
        for node in &results.nodes {
            let Some(passes) = node.passes else { continue };
            let rest = [passes.seconds - passes.formula_seconds, node.wall_s - passes.seconds];
            let seconds = passes.charges_s(&comparison.point.cost).into_iter().chain(rest);
            let shares = seconds.map(|seconds| ratio(seconds, node.wall_s));
            rows.push((format!("{arm}, {}", node.name), shares.collect()));
        }
    }
    bars("Where each anchor's time went", &TIME_PARTS, &rows)
}

/// The arms of a failover are killed at different times, so they are lined up by the kill.
fn throughput(comparison: &Comparison) -> String {
    const LEAD_S: f64 = 10.0;
    let failover = comparison.arms.values().find_map(|results| results.failover.as_ref());
    let rates = |results: &Results| {
        let origin = results.failover.as_ref().map_or(0.0, |it| it.killed_s - LEAD_S);
        let rates = results.timeline.tokens.iter().map(|&tokens| f64::from(tokens) / SLICE_S);
        let mut points = spaced(SLICE_S / 2.0 - origin, SLICE_S, rates);
        points.retain(|&(at, _)| at >= 0.0 && (failover.is_none() || at <= 50.0));
        points
    };
    let events = failover
        .map(|it| [(LEAD_S, "killed"), (LEAD_S + it.restarted_s - it.killed_s, "restarted")]);
    LineChart {
        title: failover.map_or("Tokens delivered", |_| "Through the failover").into(),
        x_label: failover.map_or("seconds of load", |_| "seconds of measurement").into(),
        y_label: "tokens a second",
        lines: lines(comparison, rates),
        events: events.into_iter().flatten().collect(),
        ..LineChart::default()
    }
    .draw()
}

fn windows(comparison: &Comparison) -> String {
    let steps = |results: &Results| {
        let windows = spaced(0.0, 10.0, results.timeline.windows_ms());
        windows.into_iter().flat_map(|(start, ms)| [(start, ms), (start + 10.0, ms)]).collect()
    };
    LineChart {
        title: "The mean of each 10 s window".into(),
        x_label: "seconds of load, warm-up included".into(),
        y_label: "TPOT, ms",
        lines: lines(comparison, steps),
        ..LineChart::default()
    }
    .draw()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::Scenario;
    use crate::bench::rules::tests::sound;

    #[test]
    fn points_that_were_run_apart_make_one_curve() {
        let mut report = Report::default();
        for clients in [400.0, 12.0, 1.0] {
            let (mut point, arms) = sound(Scenario::LoadSweep);
            point.swept = Some(("clients".into(), clients));
            point.name = "<script>".into();
            report.add(Comparison { arms, ..Comparison::new(point) });
        }
        let page = report.page();
        assert_eq!(page.matches("<figcaption>Speed-up against load").count(), 1);
        assert_eq!(page.split("</figure>").next().unwrap().matches(r#" r="3" "#).count(), 6);
        assert!(!page.contains("NaN") && !page.contains("<script"));
    }
}
