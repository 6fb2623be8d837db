//! The program for terminals.

#[path = "../commit.rs"]
mod commit;

fn main() -> std::process::ExitCode {
    peer::main(commit::COMMIT)
}
