//! The command line: parses, wires, prints.

mod anchor;
mod bench;
mod chaos;
mod files;
mod fleet;
mod gateway;
mod generate;
mod peer;
mod stop;
mod up;

use clap::{Parser, Subcommand};
use tracing_subscriber::EnvFilter;

/// Exact text generation, sped up by untrusted desktops.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a whole cluster on this machine, until interrupted
    Up(up::Flags),
    /// Measure time per token with peers and without, on a cluster on this machine
    Bench(bench::Flags),
    /// Break a cluster under load, and check what its clients saw against every promise
    Chaos(chaos::Flags),
    /// Run the model, and a replica of the ledger
    Anchor(anchor::Flags),
    /// Serve the OpenAI API to clients, in front of the anchors
    Gateway(gateway::Flags),
    /// Answer one request a line, with no cluster: the text that every cluster must match
    Generate(generate::Flags),
    /// Lend this machine to the anchors, to guess ahead for them
    Peer(peer::Flags),
    /// Run many simulated peers, each on its own socket
    Fleet(fleet::Flags),
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let filter =
        EnvFilter::try_from_env("DRAFTMESH_LOG").unwrap_or_else(|_| "info,openraft=off".into());
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).init();
    lab::cluster::raise_file_limit();
    match Cli::parse().command {
        Command::Up(flags) => up::run(flags).await,
        Command::Bench(flags) => bench::run(flags).await,
        Command::Chaos(flags) => chaos::run(flags).await,
        Command::Anchor(flags) => anchor::run(flags).await,
        Command::Gateway(flags) => gateway::run(flags).await,
        Command::Generate(flags) => generate::run(flags),
        Command::Peer(flags) => peer::run(flags).await,
        Command::Fleet(flags) => fleet::run(flags).await,
    }
}
