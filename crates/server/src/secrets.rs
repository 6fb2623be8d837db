//! `draftmesh secrets`: a cluster's certificates, keys and join tokens.

mod fingerprints;
pub(crate) mod imports;
pub(crate) mod keys;
mod recipients;
pub(crate) mod rotate;
mod whole_service;

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Subcommand;
use protocol::keys::KeyAction;
use protocol::{Address, ClusterId, Privacy};
use secrets::{Folder, KeyLimits, Kind, ServerFingerprint};

use self::keys::{Keys, Place};

/// The default `--at-once`. It is enough for one busy application, and is an eighth of a gateway's
/// connections.
const AT_ONCE: u32 = 1024;
const PER_MINUTE: u32 = 12_000;

/// The flags of `draftmesh secrets`.
#[derive(clap::Args)]
pub(crate) struct Flags {
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Make a new cluster's certificates, and print its first keys and join token
    Init {
        /// The folder to make. Every anchor and gateway needs a copy, as its --secrets
        dir: PathBuf,
        /// The names and addresses at which clients will reach the gateways
        #[arg(long, value_delimiter = ',', value_name = "NAME,..")]
        host: Vec<String>,
    },
    /// Make the secrets folder of a new cell or directory, with the certificates and keys of this one
    Copy {
        /// The secrets folder of any cluster of the service
        dir: PathBuf,
        /// The folder to make
        new: PathBuf,
        /// It is for a lone anchor, which needs its cluster's id before it starts
        #[arg(long)]
        no_standby: bool,
    },
    /// Make a key or a join token, for the whole cluster, and print it. Only its digest is kept
    Add {
        #[command(flatten)]
        cluster: Cluster,
        #[command(subcommand)]
        new: New,
    },
    /// Show the name and limits of every key and join token
    List {
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Withdraw a key or a join token everywhere, and disconnect whoever is using it
    Revoke {
        #[command(flatten)]
        cluster: Cluster,
        /// As `list` shows it
        name: String,
    },
    /// Issue new certificates to the running nodes, for more names if need be
    Rotate(rotate::Flags),
    /// Print the fingerprint of this server's own key, for `rotate --recipients`
    Fingerprint {
        /// The anchor's data folder
        #[arg(default_value = "/var/lib/draftmesh")]
        data: PathBuf,
    },
}

#[derive(clap::Args)]
struct Cluster {
    /// The secrets folder
    dir: PathBuf,
    /// The --listen address of any anchor [default: those that the folder lists]
    #[arg(long, global = true, value_delimiter = ',', value_name = "HOST:PORT,..")]
    anchors: Vec<Address>,
}

impl Cluster {
    fn keys(self) -> Result<Keys> {
        Keys::at(&self.dir, self.anchors)
    }
}

#[derive(Subcommand)]
enum New {
    /// For an application that asks for text
    ApiKey {
        /// What to call it
        name: String,
        // A stricter level keeps this key's chats from some peers or from all. It is off because it
        // costs speed: with a tenth of chats private, the peak's speed-up at p99 fell from 1.39 to
        // as little as 1.25. Turn it on for an application with confidential text. See
        // journal/placing-by-tpot.md, and docs/results.md for the figures.
        /// Which peers may see its streams: open (any), trusted, or private (none)
        #[arg(long, default_value_t, value_name = "LEVEL")]
        privacy: Privacy,
        /// The most streams that it may have running, and requests at each gateway; 0 for no limit
        #[arg(long, default_value_t = AT_ONCE, value_name = "N")]
        at_once: u32,
        /// The most requests that each gateway takes from it in a minute; 0 for no limit
        #[arg(long, default_value_t = PER_MINUTE, value_name = "N")]
        per_minute: u32,
    },
    /// For peers. Give each branch its own
    JoinToken {
        /// What to call it
        name: String,
        // Streams at the level `trusted` then get drafts from these peers. The gain was not
        // measured. It is off because whoever controls such a peer can read those streams. Turn it
        // on for machines where the public cannot sit. journal/metering.md tests the levels.
        /// Its peers may also see the streams that are limited to trusted peers
        #[arg(long)]
        trusted: bool,
        // A limit bounds how many peers a copied token can add. It is off because only the operator
        // knows the number, and each peer that joins must then be counted in the ledger. Set it for
        // a branch whose size is known. The gain was not measured. See journal/rollout.md.
        /// The most peers that may be joined with it at once, in the whole cluster [default: any number]
        #[arg(long, value_name = "N")]
        terminals: Option<NonZeroU32>,
    },
    /// For the dashboard and `draftmesh status`
    OperatorKey {
        /// What to call it
        name: String,
    },
}

/// Prints secrets, and nothing else, on standard output.
pub(crate) async fn run(Flags { action }: Flags) -> Result<()> {
    match action {
        Action::Init { dir, host } => init(&Folder::at(dir), &host)?,
        Action::Copy { dir, new, no_standby } => copy(&dir, &Folder::at(new), no_standby)?,
        Action::Add { cluster, new } => add(&cluster.keys()?, new).await?,
        Action::List { cluster } => list(&cluster.keys()?).await?,
        Action::Revoke { cluster, name } => revoke(&cluster.keys()?, &name).await?,
        Action::Rotate(flags) => rotate::run(flags).await?,
        Action::Fingerprint { data } => println!("{}", ServerFingerprint::read(&data)?),
    }
    Ok(())
}

fn init(folder: &Folder, hosts: &[String]) -> Result<()> {
    folder.create_with_authority_key(hosts)?;
    let privacy = Privacy::Open;
    for new in [
        New::OperatorKey { name: "operator".into() },
        New::ApiKey { name: "first".into(), privacy, at_once: AT_ONCE, per_minute: PER_MINUTE },
        New::JoinToken { name: "terminals".into(), trusted: false, terminals: None },
    ] {
        let (name, kind, limits) = new.parts();
        println!("{kind} {}", folder.add(&name, kind, limits)?);
    }
    eprintln!("Keep these now: the folder holds only their digests.");
    eprintln!(
        "Keep {} off the servers. Only `secrets rotate` needs it.",
        folder.authority_path().display()
    );
    Ok(())
}

fn copy(dir: &Path, new: &Folder, is_for_lone_anchor: bool) -> Result<()> {
    keys::open(dir)?.copy_for_new_cluster(new)?;
    if is_for_lone_anchor {
        new.set_cluster(ClusterId(rand::random()))?;
    }
    Ok(())
}

async fn add(keys: &Keys, new: New) -> Result<()> {
    let (name, kind, limits) = new.parts();
    let (secret, place) = keys.add(&name, kind, limits).await?;
    println!("{secret}");
    if place == Place::Folder {
        eprintln!(
            "It will work in a cluster that is founded from this folder. One that runs from a copy \
             of the folder has not been told."
        );
    }
    Ok(())
}

/// In an outage this shows the folder's copy, and then fails.
async fn list(keys: &Keys) -> Result<()> {
    let (export, doubt) = keys.latest().await?;
    export.keys.in_force().iter().for_each(|grant| println!("{}", keys::describe(grant)));
    doubt.map_or(Ok(()), |it| Err(it.context("that is this folder's copy, which may be old")))
}

/// Succeeds only once the ledger has the revocation.
async fn revoke(keys: &Keys, name: &str) -> Result<()> {
    ensure!(
        keys.change(KeyAction::Revoke(name.into())).await? == Place::Ledger,
        "no node has used this folder, so no cluster has been told, and one that runs from a copy \
         of it still accepts `{name}`. Revoke it on one of that cluster's servers, or on its \
         dashboard. A cluster that is founded from this folder later will refuse it"
    );
    Ok(())
}

impl New {
    fn parts(self) -> (String, Kind, KeyLimits) {
        let none = KeyLimits::default();
        match self {
            Self::ApiKey { name, privacy, at_once, per_minute } => {
                let [at_once, per_minute] = [at_once, per_minute].map(NonZeroU32::new);
                (name, Kind::ApiKey, KeyLimits { privacy, at_once, per_minute, ..none })
            }
            Self::JoinToken { name, trusted, terminals } => {
                (name, Kind::JoinToken, KeyLimits { trusted, terminals, ..none })
            }
            Self::OperatorKey { name } => (name, Kind::OperatorKey, none),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn folder_with_key(root: &tempfile::TempDir) -> (Folder, Keys, String) {
        let path = root.path().join("secrets");
        let folder = Folder::at(&path);
        folder.create(&[]).unwrap();
        let key = folder.add("catalogue", Kind::ApiKey, KeyLimits::default()).unwrap();
        (folder, Keys::at(&path, Vec::new()).unwrap(), key)
    }

    #[tokio::test(start_paused = true)]
    async fn a_revocation_in_a_folder_that_no_node_uses_is_written_there_but_fails() {
        let root = tempfile::tempdir().unwrap();
        let (folder, keys, key) = folder_with_key(&root);
        let error = revoke(&keys, "catalogue").await.unwrap_err();
        assert!(error.to_string().contains("no cluster has been told"), "{error}");
        assert!(revoke(&keys, "catalogue").await.is_err());
        assert!(folder.export().unwrap().keys.find(&key).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_founded_folder_that_reaches_no_anchor_changes_nothing_and_says_so() {
        let root = tempfile::tempdir().unwrap();
        let (folder, keys, _) = folder_with_key(&root);
        let before = folder.close().unwrap();
        let new = New::OperatorKey { name: "ann".into() };
        for error in [revoke(&keys, "catalogue").await, add(&keys, new).await] {
            let error = format!("{:#}", error.unwrap_err());
            assert!(
                error.contains("nothing was changed") && error.contains("--anchors"),
                "{error}"
            );
        }
        assert_eq!(folder.export().unwrap(), before);
    }
}
