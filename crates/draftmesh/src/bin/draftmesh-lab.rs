//! The program for local clusters, benchmarks, fault tests and simulated fleets.

fn main() -> std::process::ExitCode {
    lab::main()
}
