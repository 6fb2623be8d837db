//! The program for local clusters, benchmarks, fault tests and simulated fleets.

#[path = "../commit.rs"]
mod commit;

fn main() -> std::process::ExitCode {
    lab::main(commit::COMMIT)
}
