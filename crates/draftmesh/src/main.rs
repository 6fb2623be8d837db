//! The command line: parses, wires, prints.

mod anchor;
mod anchors;
#[cfg(unix)]
mod bench;
#[cfg(unix)]
mod chaos;
mod config;
#[cfg(unix)]
mod fleet;
mod gateway;
mod generate;
mod joining;
mod models;
mod peer;
#[cfg(unix)]
mod rehearse;
mod scraping;
mod secrets;
mod status;
mod stop;
#[cfg(unix)]
mod up;

use std::io::{self, IsTerminal};
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use tokio::runtime::Runtime;
use tracing_subscriber::filter::{EnvFilter, LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::config::Config;

/// Exact text generation, sped up by untrusted desktops.
#[derive(Parser)]
#[command(version, arg = config::flag())]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a whole cluster on this machine, until interrupted
    #[cfg(unix)]
    Up(up::Flags),
    /// Show how a cluster is doing: anchors, streams, peers, and the gain from the mesh
    Status(status::Flags),
    /// Measure time per token with peers and without, on a cluster on this machine
    #[cfg(unix)]
    Bench(bench::Flags),
    /// Break a cluster under load, and check what its clients saw against every promise
    #[cfg(unix)]
    Chaos(chaos::Flags),
    /// Make a cluster's certificates, and add, list or revoke its keys and join tokens
    Secrets(secrets::Flags),
    /// Estimate in seconds, in virtual time, what a fleet of peers would gain
    #[cfg(unix)]
    Rehearse(rehearse::Flags),
    /// Run the model, and a replica of the ledger
    Anchor(anchor::Flags),
    /// List, drain or remove the anchors of a running cluster
    Anchors(anchors::Flags),
    /// Serve the OpenAI API to clients, in front of the anchors
    Gateway(gateway::Flags),
    /// Answer one request a line, with no cluster: the text that every cluster must match
    Generate(generate::Flags),
    /// Lend this machine to the anchors, to guess ahead for them
    Peer(peer::Flags),
    /// Run many simulated peers, each on its own socket
    #[cfg(unix)]
    Fleet(fleet::Flags),
}

/// The exit code for settings that cannot be read, as clap has it. Restarting will not help.
const MISUSE: u8 = 2;

fn main() -> ExitCode {
    let config = match Config::gather(&Cli::command()) {
        Ok(config) => config,
        Err(error) => {
            eprintln!("error: {error:#}");
            return MISUSE.into();
        }
    };
    let (complaint, code) = match Cli::try_parse_from(&config.arguments).map(start) {
        Ok(Ok(())) => return ExitCode::SUCCESS,
        Ok(Err(error)) => (format!("error: {error:#}\n"), ExitCode::FAILURE),
        Err(help) if !help.use_stderr() => help.exit(),
        Err(error) => (error.to_string(), MISUSE.into()),
    };
    eprint!("{complaint}{}", config.explain(&complaint));
    code
}

fn start_log() {
    let filter = EnvFilter::try_from_env("DRAFTMESH_LOG")
        .unwrap_or_else(|_| "info,openraft=off,llama-cpp-2=off".into());
    // In detail, libraries print what they carry, which is patrons' text and peers' tokens.
    let discreet =
        Targets::new().with_target("draftmesh", LevelFilter::TRACE).with_default(LevelFilter::WARN);
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    log.with_ansi(io::stderr().is_terminal()).finish().with(discreet).init();
}

fn start(Cli { command }: Cli) -> anyhow::Result<()> {
    start_log();
    #[cfg(unix)]
    lab::cluster::raise_file_limit();
    let runtime = match command {
        Command::Peer(_) => peer::runtime()?,
        _ => Runtime::new()?,
    };
    runtime.block_on(run(command))
}

async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        #[cfg(unix)]
        Command::Up(flags) => up::run(flags).await,
        Command::Status(flags) => status::run(flags).await,
        #[cfg(unix)]
        Command::Bench(flags) => bench::run(flags).await,
        #[cfg(unix)]
        Command::Chaos(flags) => chaos::run(flags).await,
        Command::Secrets(flags) => secrets::run(flags),
        #[cfg(unix)]
        Command::Rehearse(flags) => rehearse::run(flags),
        Command::Anchor(flags) => anchor::run(flags).await,
        Command::Anchors(flags) => anchors::run(flags).await,
        Command::Gateway(flags) => gateway::run(flags).await,
        Command::Generate(flags) => generate::run(flags),
        Command::Peer(flags) => peer::run(flags).await,
        #[cfg(unix)]
        Command::Fleet(flags) => fleet::run(flags).await,
    }
}
