//! The commands of `draftmesh`, the program for servers and operators. They parse, wire and print.

mod anchor;
mod anchors;
mod cells;
mod confirmation;
mod doctor;
mod documents;
mod embeddings;
mod gateway;
mod generate;
mod https;
mod maintenance;
mod models;
mod offer;
mod operator_api;
mod output;
mod page;
mod secrets;
mod self_draft;
mod service;
mod setup;
mod status;
mod terminals;
mod upgrade;
mod usage;

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::{self, ExitCode};

use anyhow::{Context, Result};
use clap::Parser;
use tokio::runtime::Runtime;

/// Exact speculative decoding, with drafts from untrusted desktops.
#[derive(Parser)]
#[command(name = "draftmesh")]
enum Command {
    /// Set up this server, and found a cluster with the others
    Init(setup::Init),
    /// Set up this server, with an invitation from `init` or `invite`
    Join(setup::Join),
    /// Let one more server join
    Invite(setup::Invite),
    /// Check ports, clocks, the disk, the model, the links and a real request, and name each fix
    Doctor(Box<doctor::Flags>),
    /// Change the model that answers, on every server
    Model(models::TargetFlags),
    /// Give terminals a new draft model
    DraftModel(models::DraftFlags),
    /// Run the model, and a replica of the ledger
    Anchor(Box<anchor::Flags>),
    /// Serve the OpenAI API to clients, in front of the anchors
    Gateway(gateway::Flags),
    /// Embed texts for the gateway that started this process
    #[command(hide = true)]
    EmbeddingWorker(embeddings::worker::Arguments),
    /// Show how a cluster is doing: anchors, streams, peers, and the speed-up
    Status(status::Flags),
    /// List the terminals, missing ones included, and say why any is not being used
    Terminals(terminals::Flags),
    /// Report chats, tokens, refusals and speed by day, month or year, and by key, branch or model
    Usage(usage::Flags),
    /// Add, list or remove the documents that the chat page answers from
    Documents(documents::Flags),
    /// Found or recover a cluster, and list, drain or remove its anchors
    Anchors(anchors::Flags),
    /// Join several clusters into one service, and list, drain or remove them
    Cells(cells::Flags),
    /// Add, list or revoke keys and join tokens, and make or rotate certificates
    Secrets(secrets::Flags),
    /// Save the keys, the certificates, all settings and the daily totals in one file. It has no patron's text
    Backup(setup::backup::Flags),
    /// Set up this server from a backup, and found a cluster in place of one that is lost
    Restore(setup::Restore),
    /// Answer one request a line, with no cluster: the text that every cluster must match
    Generate(generate::Flags),
    /// Draft tokens for the anchors on this machine [needs draftmesh-peer]
    Peer(External),
    /// Start a whole cluster on this machine, until interrupted [needs draftmesh-lab]
    Up(External),
    /// Measure time per token with peers and without [needs draftmesh-lab]
    Bench(External),
    /// Measure a real model with real peers and without, beside other servers [needs draftmesh-lab]
    BenchReal(External),
    /// Inject faults under load, and check every promise [needs draftmesh-lab]
    Chaos(External),
    /// Estimate in virtual time what a fleet of peers would gain [needs draftmesh-lab]
    Rehearse(External),
    /// Predict what drafts and peers would gain for a pair of real models [needs draftmesh-lab]
    Predict(External),
    /// Run many simulated peers, each on its own socket [needs draftmesh-lab]
    Fleet(External),
}

/// The arguments of a command that another program parses.
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
struct External {
    #[arg(allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

/// Runs the command that this process was given.
pub fn main(commit: &str) -> ExitCode {
    let build = format!(
        "{commit}; link versions {} to {}, disk format {}, ledger versions {} to {}",
        link::VERSIONS.start(),
        link::VERSIONS.end(),
        replication::DISK_FORMAT,
        ledger::OLDEST_VERSION,
        ledger::VERSION,
    );
    let extraction = sandbox::Entry::of::<retrieval::ExtractionService>();
    cli::main(&build, &[cli::SERVER_SERVICES, &[extraction]].concat(), |command| match command {
        Command::Anchor(flags) => anchor::main(*flags),
        Command::Gateway(flags) => gateway::main(flags),
        Command::EmbeddingWorker(arguments) => embeddings::worker::main(arguments),
        Command::Status(flags) => Runtime::new()?.block_on(status::run(flags)),
        Command::Usage(flags) => Runtime::new()?.block_on(usage::run(flags)),
        Command::Terminals(flags) => Runtime::new()?.block_on(terminals::run(flags)),
        Command::Documents(flags) => Runtime::new()?.block_on(documents::run(flags)),
        Command::Anchors(flags) => Runtime::new()?.block_on(anchors::run(flags)),
        Command::Cells(flags) => Runtime::new()?.block_on(cells::run(flags)),
        Command::Secrets(flags) => Runtime::new()?.block_on(secrets::run(flags)),
        Command::Init(flags) => Runtime::new()?.block_on(setup::init(flags)),
        Command::Join(flags) => Runtime::new()?.block_on(setup::join(flags)),
        Command::Invite(flags) => Runtime::new()?.block_on(setup::invite(flags)),
        Command::Backup(flags) => Runtime::new()?.block_on(setup::backup::run(flags)),
        Command::Restore(flags) => Runtime::new()?.block_on(setup::restore(flags)),
        Command::Doctor(flags) => Runtime::new()?.block_on(doctor::run(*flags)),
        Command::Model(flags) => Runtime::new()?.block_on(models::change_target(flags)),
        Command::DraftModel(flags) => Runtime::new()?.block_on(models::change_draft(flags)),
        Command::Generate(flags) => generate::run(flags),
        Command::Peer(_) => {
            // `draftmesh-peer` has no subcommands, so leave out the word `peer`.
            let mut arguments: Vec<_> = std::env::args_os().skip(1).collect();
            arguments.remove(arguments.iter().position(|word| word == "peer").unwrap_or(0));
            exec("draftmesh-peer", arguments)
        }
        Command::Up(_)
        | Command::Bench(_)
        | Command::Chaos(_)
        | Command::Rehearse(_)
        | Command::BenchReal(_)
        | Command::Predict(_)
        | Command::Fleet(_) => exec("draftmesh-lab", std::env::args_os().skip(1)),
    })
}

/// Replaces this process, so the other program gets its id and its signals.
fn exec(program: &str, arguments: impl IntoIterator<Item = OsString>) -> Result<()> {
    let error = process::Command::new(cli::sibling(program)?).args(arguments).exec();
    Err(error).with_context(|| format!("cannot run {program}"))
}
