//! A report as one web page, which needs no other file and no network. The layout is in
//! `page.html`, and this file chooses what its charts show.

use minijinja::value::Serde;
use minijinja::{Environment, UndefinedBehavior, context};

use super::chart::{Figure, Line, LineChart, bars};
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
        let section = |comparison: &Comparison| {
            let charts = [spread, time_spent, throughput, windows].map(|draw| draw(comparison));
            context! {
                point => Serde(comparison),
                about => comparison.point.to_string(),
                verdict => comparison.verdict(),
                text => comparison.to_string(),
                charts => Serde(charts),
            }
        };
        let values = context! {
            style => include_str!("page.css"),
            sweeps => Serde(sweeps(&self.points)),
            sections => self.points.iter().map(section).collect::<Vec<_>>(),
        };
        let mut templates = Environment::new();
        templates.set_undefined_behavior(UndefinedBehavior::Strict);
        templates.add_filter("decimals", |value: f64, places: usize| format!("{value:.places$}"));
        let page = templates.render_named_str("page.html", include_str!("page.html"), values);
        page.expect("the template uses only what it is given")
    }
}

/// A chart for each quantity that was varied, under each cost.
fn sweeps(points: &[Comparison]) -> Vec<Figure> {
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

fn sweep(axis: &str, cost: &str, members: &[&Comparison]) -> Figure {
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

fn lines(comparison: &Comparison, points: impl Fn(&Results) -> Vec<(f64, f64)>) -> Vec<Line> {
    let line = |(arm, results): (&Arm, _)| Line {
        name: arm.to_string(),
        colour: *arm as usize,
        secondary: false,
        points: points(results),
    };
    comparison.arms.iter().map(line).collect()
}

/// Gives each value an x coordinate: `from`, `from + step`, and so on.
fn spaced(from: f64, step: f64, values: impl IntoIterator<Item = f64>) -> Vec<(f64, f64)> {
    (0..).map(|place| from + f64::from(place) * step).zip(values).collect()
}

fn spread(comparison: &Comparison) -> Figure {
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

fn time_spent(comparison: &Comparison) -> Figure {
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

/// In `failover`, each arm loses its anchor at a different time, so the lines are aligned there.
fn throughput(comparison: &Comparison) -> Figure {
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

fn windows(comparison: &Comparison) -> Figure {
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
        assert!(page.contains("<td>22.5 <td>25.5") && page.contains("<b>2.00</b> <td><b>1.88</b>"));
        assert_eq!(page.matches("<figcaption>Speed-up against load").count(), 1);
        assert_eq!(page.split("</figure>").next().unwrap().matches(r#" r="3" "#).count(), 6);
        assert!(!page.contains("NaN") && !page.contains("<script"));
    }
}
