//! The benchmark: the same requests to the same anchors, with peers and without.
//!
//! A [`Scenario`] has one or more points, each of which is a load, a fleet and a cost. A trial runs
//! one arm of one point on a fresh cluster. A [`Report`] compares the arms' results, and checks the
//! rules that decide whether a run counts.

mod cells;
mod chart;
mod counters;
mod definitions;
mod failover;
mod formula;
mod goodput;
mod options;
mod page;
mod peers;
mod point;
mod progress;
pub(crate) mod real;
mod report;
mod results;
mod rules;
mod run;
mod scenario;
mod slo;
mod slow_anchor;
mod sparse;
mod statistics;
mod text;
mod timeline;
mod trial;

use anyhow::{Result, ensure};

pub use self::options::{Arm, Options};
use self::report::Comparison;
pub use self::report::Report;
pub use self::rules::ttft_limits_ms;
pub use self::scenario::Scenario;
use self::trial::Trial;
pub(crate) use self::trial::temporary_folder;

/// Runs a scenario with `program`'s nodes. `on_point` sees the report so far after each point.
pub async fn run(
    program: &std::path::Path,
    scenario: Scenario,
    options: &Options,
    mut on_point: impl FnMut(&Report) -> Result<()>,
) -> Result<Report> {
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let one_trial = options.arm.len() == 1 && !scenario.kills_an_anchor();
    ensure!(
        options.cluster.is_none() || one_trial,
        "--cluster is measured as it is: name the one --arm that it runs, and a scenario with no faults"
    );
    let mut report = Report::default();
    for point in scenario.points(options, seed)? {
        let mut comparison = Comparison::new(point.clone());
        for &arm in &options.arm {
            let cluster = options.cluster.as_deref();
            let trial = Trial { program, cluster, point: &point, arm, traffic: point.traffic };
            let results = match report.peerless_results(&point, arm) {
                Some(known) => known.clone(),
                None if point.searches_rate => goodput::search(trial).await?,
                None => trial.run().await?,
            };
            comparison.arms.insert(arm, results);
        }
        report.add(comparison);
        on_point(&report)?;
    }
    Ok(report)
}
