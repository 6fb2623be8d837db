//! `draftmesh cells`: lists, adds, drains and removes the cells of a service.

pub(crate) mod changes;
pub(crate) mod list;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use protocol::cells::operating::{CellChange, CellsRequest};
use protocol::{Address, CellId};

use self::changes::Changes;
use crate::service::Directory;

/// The flags of `draftmesh cells`.
#[derive(clap::Args)]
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
    /// Show every cell
    List,
    /// Make a running cluster a cell, or tell the directory where a cell now is
    Add {
        /// The --listen address of any of its anchors
        #[arg(required = true, value_delimiter = ',', value_name = "HOST:PORT,..")]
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
    },
    /// Have these cells, and no others, answer requests for the model `default`
    Default {
        #[arg(required = true)]
        cells: Vec<u16>,
    },
}

/// Waits until the change has taken full effect, and prints the list of cells.
pub(crate) async fn run(Flags { verb, directory, secrets, wait }: Flags) -> Result<()> {
    let changes = Changes { directory: Directory::find(&directory, &secrets)?, wait };
    let status = match verb {
        Verb::List => changes.directory.send(&CellsRequest::List).await,
        Verb::Add { anchors } => changes.add(anchors).await,
        Verb::Drain { cell } => changes.drain(CellId(cell)).await,
        Verb::Resume { cell } => changes.order(CellId(cell), CellChange::Resume).await,
        Verb::Remove { cell } => changes.remove(CellId(cell)).await,
        Verb::Forget { cell, yes } => changes.forget(CellId(cell), yes).await,
        Verb::Default { cells } => {
            changes.choose_defaults(&Vec::from_iter(cells.into_iter().map(CellId))).await
        }
    };
    list::print(&status?);
    Ok(())
}
