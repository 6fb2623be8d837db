//! The commands of `draftmesh-lab`. `draftmesh` hands each of them over to it.

mod bench;
mod bench_real;
mod chaos;
mod fleet;
mod liar;
mod predict;
mod rehearse;
mod up;

use std::process::ExitCode;

use clap::Parser;
use tokio::runtime::Runtime;

/// Local clusters, benchmarks, fault tests and simulated fleets for draftmesh.
#[derive(Parser)]
#[command(name = "draftmesh-lab")]
enum Command {
    /// Start a whole cluster on this machine, until interrupted
    Up(up::Flags),
    /// Measure time per token with peers and without, on a cluster on this machine
    Bench(bench::Flags),
    /// Measure a real model with real peers and without, beside other inference servers
    BenchReal(bench_real::Flags),
    /// Inject faults under load, and check what clients saw against every promise
    Chaos(chaos::Flags),
    /// Estimate in seconds, in virtual time, what a fleet of peers would gain
    Rehearse(rehearse::Flags),
    /// Measure a pair of real models on this machine, and predict what drafts and peers would gain
    Predict(predict::Flags),
    /// Run many simulated peers, each on its own socket
    Fleet(fleet::Flags),
    /// Run one peer that drafts random tokens for a real model. The demo page starts this
    #[command(hide = true)]
    Liar(liar::Flags),
}

/// Runs the command that this process was given.
pub fn main(commit: &str) -> ExitCode {
    cli::main(commit, cli::SERVER_SERVICES, |command| match command {
        Command::Up(flags) => Runtime::new()?.block_on(up::run(flags)),
        Command::Bench(flags) => load_runtime()?.block_on(bench::run(flags)),
        Command::BenchReal(flags) => Runtime::new()?.block_on(bench_real::run(flags)),
        Command::Chaos(flags) => Runtime::new()?.block_on(chaos::run(flags)),
        Command::Rehearse(flags) => rehearse::run(flags),
        Command::Predict(flags) => predict::run(flags),
        Command::Fleet(flags) => load_runtime()?.block_on(fleet::run(flags)),
        Command::Liar(flags) => Runtime::new()?.block_on(liar::run(flags)),
    })
}

/// The runtime for simulated clients or peers, which should take little time from anchors on the same cores.
fn load_runtime() -> std::io::Result<Runtime> {
    sandbox::use_quick_allocator();
    Runtime::new()
}
