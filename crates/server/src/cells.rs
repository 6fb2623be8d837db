//! `draftmesh cells`: sets up, lists, drains and removes the cells of a service.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use protocol::cells::operating::CellsRequest;
use protocol::{Address, CellId};

use crate::service::targets::{self, Job};
use crate::service::{Changes, Directory, list};
use crate::setup::cells::{NewCell, NewDirectory};
use crate::setup::{self, ANCHOR_METRICS_PORT, GATEWAY_METRICS_PORT, LINK_PORT};

/// The flags of `draftmesh cells`.
#[derive(clap::Args)]
#[command(
    after_help = "In a service of several cells, `status`, `anchors`, `model` and `draft-model` take --cell N, and \
`anchors` takes --directory."
)]
pub(crate) struct Flags {
    #[command(subcommand)]
    verb: Verb,
    /// The --listen address of any node of the directory [default: those that --secrets lists]
    #[arg(long, global = true, value_delimiter = ',', value_name = "HOST:PORT,..")]
    directory: Vec<Address>,
    /// The secrets folder, as any anchor or node of the directory has it
    #[arg(long, global = true, default_value = "secrets", value_name = "DIR")]
    secrets: PathBuf,
    /// How long to wait for a cell to join, and for its replies to finish or expire
    #[arg(long, global = true, default_value = "30m", value_name = "TIME")]
    #[arg(value_parser = humantime::parse_duration)]
    wait: Duration,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Set up a directory on new machines, and make this server's cluster its first cell
    Init(NewDirectory),
    /// Set up new servers as one more cell
    Invite(NewCell),
    /// Show every cell
    List,
    /// Make a running cluster a cell, or tell the directory where a cell now is
    Add {
        /// Any of its servers, with the port of its anchor's --listen if that is not 7400
        #[arg(required = true, value_delimiter = ',', value_name = "HOST[:PORT],..")]
        anchors: Vec<Address>,
    },
    /// Send a cell no more requests, and wait for its replies to finish
    Drain { cell: u16 },
    /// Send requests to a drained cell again
    Resume { cell: u16 },
    /// Drain a cell for good, and wait for its replies to expire. It can then be switched off
    Remove { cell: u16 },
    /// Give up a cell that is lost, and its replies. Says what would be lost, and asks
    Forget {
        cell: u16,
        // It is off for the same reason as that of `draftmesh anchors recover`.
        /// Do not ask
        #[arg(long)]
        yes: bool,
        // It ends half an hour of refusals, and is off because it can give one key two replies. See
        // journal/bugs/bug-639-forgotten-cells-key-gets-a-second-reply.md.
        /// If the directory was lost with the cell, take new idempotency keys at once. A repeat of one of the
        /// cell's may then get a second reply
        #[arg(long)]
        accept_repeats: bool,
    },
    /// Have these cells, and no others, answer requests for the model `default`
    Default {
        #[arg(required = true)]
        cells: Vec<u16>,
    },
    /// Print a file of targets for Prometheus, each with its cell and its site
    Targets {
        job: Job,
        /// An address with the port of every anchor's metrics [default: this machine's --metrics-listen]
        #[arg(long, value_name = "IP:PORT")]
        anchor_metrics: Option<SocketAddr>,
        /// The same for every gateway
        #[arg(long, value_name = "IP:PORT")]
        gateway_metrics: Option<SocketAddr>,
    },
}

/// Waits until the change has taken full effect, and prints the list of cells.
pub(crate) async fn run(Flags { verb, directory, secrets, wait }: Flags) -> Result<()> {
    let changes =
        || Directory::find(&directory, &secrets).map(|directory| Changes { directory, wait });
    let status = match verb {
        Verb::Init(flags) => return setup::cells::init(flags, wait).await,
        Verb::Invite(flags) => return setup::cells::invite(flags, wait).await,
        Verb::Targets { job, anchor_metrics, gateway_metrics } => {
            let port = match job {
                Job::Anchors => anchor_metrics.map_or(ANCHOR_METRICS_PORT, |it| it.port()),
                Job::Gateways => gateway_metrics.map_or(GATEWAY_METRICS_PORT, |it| it.port()),
            };
            return targets::print(&secrets, job, port).await;
        }
        Verb::List => changes()?.directory.send(&CellsRequest::List).await,
        Verb::Add { anchors } => changes()?.add(anchors.into_iter().map(with_port).collect()).await,
        Verb::Drain { cell } => changes()?.drain(CellId(cell)).await,
        Verb::Resume { cell } => changes()?.resume(CellId(cell)).await,
        Verb::Remove { cell } => changes()?.remove(CellId(cell)).await,
        Verb::Forget { cell, yes, accept_repeats } => {
            changes()?.forget(CellId(cell), yes, accept_repeats).await
        }
        Verb::Default { cells } => {
            changes()?.choose_defaults(&Vec::from_iter(cells.into_iter().map(CellId))).await
        }
    };
    list::print(&status?);
    Ok(())
}

fn with_port(host: String) -> Address {
    if host.contains(':') { host } else { format!("{host}:{LINK_PORT}") }
}
