//! The program for terminals.

fn main() -> std::process::ExitCode {
    peer::main()
}
