//! The program for servers and operators.

fn main() -> std::process::ExitCode {
    server::main()
}
