//! `draftmesh status`: the dashboard, in a terminal.

mod cells;
mod fetch;
mod table;
mod text;

use std::fs;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use gateway::overview::{Cluster, Health, Overview};
use protocol::CellId;
use protocol::cells::operating::CellsError;
use serde_json::Value;

const USUAL_URL: &str = "http://127.0.0.1:8080";

/// The flags of `draftmesh status`.
#[derive(clap::Args)]
pub(crate) struct Flags {
    /// Any gateway [default: the one in --data, or http://127.0.0.1:8080]
    #[arg(long)]
    url: Option<String>,
    /// The operator's key [default: the one in --data]
    #[arg(long, env = "DRAFTMESH_OPERATOR_KEY", hide_env_values = true, value_name = "KEY")]
    operator_key: Option<String>,
    /// A file that holds the operator's key
    #[arg(long, value_name = "FILE")]
    operator_key_file: Option<PathBuf>,
    /// The folder of a cluster that `up` started. Read only if no key is given
    #[arg(long, value_name = "DIR", default_value = "draftmesh-data")]
    data: PathBuf,
    /// Also trust this certificate authority, such as the secrets folder's authority.pem
    #[arg(long, value_name = "FILE")]
    authority: Option<PathBuf>,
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

impl Flags {
    fn url_and_key(&self) -> Result<(String, String)> {
        let (url, key) = if let Some(file) = &self.operator_key_file {
            let unreadable = || format!("--operator-key-file: cannot read {}", file.display());
            (USUAL_URL.into(), text_file::read(file).with_context(unreadable)?)
        } else if let Some(key) = &self.operator_key {
            (USUAL_URL.into(), key.clone())
        } else {
            let file = self.data.join("cluster.json");
            let manifest = fs::read(&file).with_context(|| {
                format!(
                    "no operator's key, and no {}: set DRAFTMESH_OPERATOR_KEY, or give \
                     --operator-key-file, or give --data the folder that `up` uses",
                    file.display()
                )
            })?;
            let manifest: Value = serde_json::from_slice(&manifest).context("--data")?;
            let field = |name| manifest[name].as_str().context("--data: start `up` again");
            (field("url")?.to_owned(), field("operator_key")?.to_owned())
        };
        Ok((self.url.clone().unwrap_or(url), key.trim().into()))
    }
}

/// Prints how the cluster is doing. Fails if it cannot serve, so that a script can tell.
pub(crate) async fn run(flags: Flags) -> Result<()> {
    let (url, key) = flags.url_and_key()?;
    let peer = flags.peer.as_deref().unwrap_or_default();
    let overview =
        fetch::overview(&url, &key, peer, flags.cell, flags.authority.as_deref()).await?;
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
