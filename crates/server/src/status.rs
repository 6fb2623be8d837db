//! `draftmesh status`: the dashboard, in a terminal.

mod cells;
pub(crate) mod table;
mod text;

use std::io::Write;

use anyhow::{Context, Result, ensure};
use gateway::overview::{Cluster, Health, Overview};
use protocol::CellId;
use protocol::cells::operating::CellsError;

use crate::operator_api::OperatorApi;

/// The flags of `draftmesh status`.
#[derive(clap::Args)]
pub(crate) struct Flags {
    #[command(flatten)]
    api: OperatorApi,
    /// List only the peers whose names hold this
    #[arg(long, value_name = "NAME")]
    peer: Option<String>,
    // It is hidden, since a cluster on its own has no use for it. A service's status names it.
    /// Show the anchors and peers of this cell
    #[arg(long, hide = true, value_name = "N")]
    cell: Option<u16>,
    // Programs can read this form. It is off because people run this command most. Turn it on in
    // scripts. There is no gain to measure, and no journal entry covers it.
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// Prints how the cluster is doing. Fails if it cannot serve, so that a script can tell.
pub(crate) async fn run(flags: Flags) -> Result<()> {
    let peer = flags.peer.as_deref().unwrap_or_default();
    let query = [("peer", flags.peer.clone()), ("cell", flags.cell.map(|it| it.to_string()))];
    let overview: Overview = flags.api.get("status", &query).await?;
    let cell = flags.cell.map(|cell| find(&overview, CellId(cell))).transpose()?;
    let page = if flags.json {
        serde_json::to_string_pretty(&overview)?
    } else {
        text::page(&overview, cell, peer)
    };
    // A reader such as `head` may leave early.
    writeln!(std::io::stdout(), "{page}").ok();
    let Cluster { health, summary, .. } = cell.unwrap_or(&overview.cluster);
    ensure!(*health != Health::Down, "{summary}");
    Ok(())
}

fn find(overview: &Overview, id: CellId) -> Result<&Cluster> {
    let cells = &overview.service.as_ref().context(crate::service::ON_ITS_OWN)?.cells;
    Ok(&cells.iter().find(|cell| cell.id == id).ok_or(CellsError::Unknown(id))?.cluster)
}
