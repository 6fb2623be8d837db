//! The program for servers and operators.

#[path = "../commit.rs"]
mod commit;

fn main() -> std::process::ExitCode {
    server::main(commit::COMMIT)
}
