//! `draftmesh secrets rotate`: new certificates for running nodes, from the same authority.
//!
//! Terminals know only the authority, so they need no change.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use link::Generation;
use protocol::Address;
use protocol::maintenance::Request;
use secrets::{Authority, Certificates, Folder};

use crate::maintenance::{Session, links};

/// Nodes read their folders five times a second.
const TIME_TO_NOTICE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub(super) struct Flags {
    /// The secrets folder
    dir: PathBuf,
    /// More names and addresses at which clients will reach the gateways
    #[arg(long, value_delimiter = ',', value_name = "NAME,..")]
    host: Vec<String>,
    /// Also revoke every earlier certificate. Remove a stolen server's anchor first
    #[arg(long)]
    revoke_old: bool,
    /// The --listen address of every anchor [default: change only this folder]
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,..")]
    anchors: Vec<Address>,
    /// The file that `init` made beside the folder [default: DIR.authority-key]
    #[arg(long, value_name = "FILE")]
    authority_key: Option<PathBuf>,
}

pub(super) async fn run(flags: Flags) -> Result<()> {
    let folder = Folder::at(&flags.dir);
    let key_file = flags.authority_key.clone().unwrap_or_else(|| folder.authority_path());
    let mut authority = Authority::load(&key_file)?;
    authority.hosts.extend(flags.host.iter().cloned());
    authority.hosts.sort();
    authority.hosts.dedup();

    if !flags.anchors.is_empty() {
        Session::open_all(&links(&flags.dir)?, &flags.anchors).await?;
    }
    let current = folder.generation()?;
    let renewed = Generation { number: current.number + 1, ..current };
    flags.install(&authority, renewed).await?;
    authority.save(&key_file)?;
    if flags.revoke_old {
        // In a second step, so that no node refuses another that has yet to get the new ones.
        tokio::time::sleep(TIME_TO_NOTICE).await;
        let revoking = Generation { number: renewed.number + 1, oldest_valid: renewed.number };
        flags.install(&authority, revoking).await?;
        println!("Every earlier certificate is revoked.");
    }
    println!("The gateways' certificate names: {}", authority.hosts.join(", "));
    match flags.anchors.len() {
        0 => println!("Copy anchor.pem and gateway.pem to every other node's secrets folder."),
        _ => println!("Copy gateway.pem to any machine that runs a gateway and no anchor."),
    }
    Ok(())
}

impl Flags {
    async fn install(&self, authority: &Authority, generation: Generation) -> Result<()> {
        let Certificates { anchor, gateway, .. } = authority.issue(generation)?;
        // This folder first, so that running the command again after a failure makes a later generation.
        Folder::at(&self.dir).install(&anchor, &gateway)?;
        let request = Request::InstallCertificates { anchor, gateway };
        for address in &self.anchors {
            // Each on a new link, since an anchor that revokes certificates ends the old ones.
            Session::open(&links(&self.dir)?, address).await?.ask(&request).await?;
        }
        Ok(())
    }
}
