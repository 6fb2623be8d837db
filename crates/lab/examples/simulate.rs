//! Runs seeds of the whole-system simulation. `scripts/simulate` is the short way to call it.

use std::io::IsTerminal;
use std::num::{NonZero, ParseIntError};
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use draftmesh_lab::check::Evidence;
use draftmesh_lab::simulation::run_all;

/// Run a whole cluster under faults in simulated time, and check every promise.
#[derive(Parser)]
struct Flags {
    /// One seed, or FROM..TO without TO
    #[arg(value_parser = seeds)]
    seeds: Range<u64>,
    /// How many to run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
    // Two runs can then be compared seed by seed. It is off because the lines would hide the
    // failures. Turn it on to check that seeds replay. There is no gain to measure. See
    // journal/simulation.md.
    /// Print every seed's digest, and not only the failures
    #[arg(long)]
    digests: bool,
    /// Show the faults and the nodes' logs, such as `info` or `info,openraft=debug`
    #[arg(long, value_name = "FILTER")]
    log: Option<String>,
    /// Write the history of the last seed to end, as `draftmesh chaos check` reads it
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

fn seeds(text: &str) -> Result<Range<u64>, ParseIntError> {
    match text.split_once("..") {
        Some((from, to)) => Ok(from.parse()?..to.parse()?),
        None => text.parse().map(|seed| seed..seed + 1),
    }
}

fn main() -> ExitCode {
    let Flags { seeds, jobs, digests, log, history } = Flags::parse();
    if let Some(filter) = log {
        let logger = tracing_subscriber::fmt().without_time().with_target(false);
        let logger = logger.with_ansi(std::io::stdout().is_terminal());
        logger.with_env_filter(format!("openraft=off,turmoil=off,{filter}")).init();
    }
    let jobs = jobs.or(std::thread::available_parallelism().ok()).unwrap_or(NonZero::<usize>::MIN);
    let (mut evidence, mut digest, mut run, mut failed) = (Evidence::new(), 0, 0, 0);
    run_all(seeds, jobs, |outcome| {
        if digests || outcome.violation.is_some() {
            println!("{outcome}");
        }
        if let Some(path) = &history {
            std::fs::write(path, &outcome.history).expect("--history can be written");
        }
        run += 1;
        digest ^= outcome.digest();
        failed += u32::from(outcome.violation.is_some());
        for (what, times) in outcome.evidence {
            *evidence.entry(what).or_default() += times;
        }
    });
    evidence.iter().for_each(|(what, times)| println!("{times:>12}  {what}"));
    println!("{failed} of {run} seeds failed; digest of all {digest:016x}");
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
