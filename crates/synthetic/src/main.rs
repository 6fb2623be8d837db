//! Makes models that cost what large ones do, where no trained model of that size can be had.
//! docs/real-benchmark.md says which ones the benchmarks use.

mod enlarge;
mod file;
mod random;

use clap::Parser;

/// Makes models for benchmarks. They are of no use for serving.
#[derive(Parser)]
enum Command {
    /// Copy parts of a small model, so that it says the same but reads and multiplies more
    Enlarge(enlarge::Flags),
    /// Give a model's true shape random weights, with which its text is nonsense
    Random(random::Flags),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Enlarge(flags) => enlarge::run(&flags),
        Command::Random(flags) => random::run(&flags),
    }
}
