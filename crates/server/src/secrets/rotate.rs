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

use crate::maintenance::{Session, known_anchors, links};

/// How long to wait for nodes to notice new certificates. They read their folders five times a
/// second.
const TIME_TO_NOTICE: Duration = Duration::from_secs(1);

#[derive(clap::Args, Default)]
pub(crate) struct Flags {
    /// The secrets folder
    pub dir: PathBuf,
    /// More names and addresses at which clients will reach the gateways
    #[arg(long, value_delimiter = ',', value_name = "NAME,..")]
    pub host: Vec<String>,
    /// Also revoke every earlier certificate. Remove a stolen server's anchor first
    #[arg(long)]
    revoke_old: bool,
    /// The --listen address of any anchor [default: those that the folder lists, if it lists any]
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,..")]
    anchors: Vec<Address>,
    /// The file that `init` made beside the folder [default: DIR.authority-key]
    #[arg(long, value_name = "FILE")]
    authority_key: Option<PathBuf>,
}

pub(crate) async fn run(mut flags: Flags) -> Result<()> {
    let folder = Folder::at(&flags.dir);
    let key_file = flags.authority_key.clone().unwrap_or_else(|| folder.authority_path());
    let mut authority = Authority::load(&key_file)?;
    let earlier_hosts = authority.hosts().to_vec();
    authority.add_hosts(&flags.host)?;
    if let Ok(known) = known_anchors(&flags.anchors, &flags.dir) {
        let sessions = Session::open_all(&links(&flags.dir)?, &known).await?;
        flags.anchors = sessions.into_iter().map(|session| session.address).collect();
    }
    let current = folder.generation()?;
    let renewed = Generation { number: current.number + 1, ..current };
    flags.install(&authority, renewed).await?;
    authority.save(&key_file)?;
    if flags.revoke_old {
        // Revoke the old certificates in a second step, so that no node refuses another that has
        // yet to get the new ones.
        tokio::time::sleep(TIME_TO_NOTICE).await;
        let revoking = Generation { number: renewed.number + 1, oldest_valid: renewed.number };
        flags.install(&authority, revoking).await?;
        println!("Every earlier certificate is revoked.");
    }
    println!("The gateways' certificate names: {}", authority.hosts().join(", "));
    if authority.hosts() != earlier_hosts {
        println!(
            "Browsers need the new authority.pem to use a new name. If you added an IP address, they \
             need it to use any IP address."
        );
    }
    match flags.anchors.len() {
        0 => println!("Copy the three .pem files to every other node's secrets folder."),
        _ => println!("Copy gateway.pem to any machine that runs a gateway and no anchor."),
    }
    Ok(())
}

impl Flags {
    async fn install(&self, authority: &Authority, generation: Generation) -> Result<()> {
        let certificates = authority.issue(generation)?;
        // Write this folder first, so that if the command fails and is run again, it issues a later
        // generation.
        Folder::at(&self.dir).install(&certificates)?;
        let Certificates { authority, anchor, gateway } = certificates;
        let request = Request::InstallCertificates { authority, anchor, gateway };
        for address in &self.anchors {
            // Each on a new link, since an anchor that revokes certificates ends the old ones.
            Session::open(&links(&self.dir)?, address).await?.ask(&request).await?;
        }
        Ok(())
    }
}
