//! `draftmesh secrets`: a cluster's certificates, keys and join tokens.

mod fingerprints;
mod recipients;
pub(crate) mod rotate;

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Subcommand;
use protocol::Privacy;
use secrets::{Folder, Grant, KeyLimits, Kind, ServerFingerprint};
use tokio::time::{Instant, sleep};

/// The default `--at-once`. It is enough for one busy application, and is an eighth of a gateway's
/// connections.
const AT_ONCE: u32 = 1024;
const PER_MINUTE: u32 = 12_000;
/// How long the command waits for a node to commit its change. It covers several elections.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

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
    /// Make a key or a join token, for the whole cluster, and print it. Only its digest is kept
    Add {
        /// The secrets folder
        dir: PathBuf,
        #[command(subcommand)]
        new: New,
    },
    /// Show the name and limits of every key and join token
    List {
        /// The secrets folder
        dir: PathBuf,
    },
    /// Withdraw a key or a join token everywhere, and disconnect whoever is using it
    Revoke {
        /// The secrets folder
        dir: PathBuf,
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

#[derive(Subcommand)]
enum New {
    /// For an application that asks for text
    ApiKey {
        /// What to call it
        name: String,
        // A stricter level keeps this key's chats from some peers or from all. It is off because it
        // costs speed: with a tenth of chats private, the peak's speed-up at p99 fell from 1.34 to
        // 1.27. Turn it on for an application with confidential text. See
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
        Action::Add { dir, new } => {
            let (folder, (name, kind, limits)) = (Folder::at(dir), new.parts());
            println!("{}", folder.add(&name, kind, limits)?);
            // Not an error: the key is in the folder, and a node will commit it later.
            if !until_committed(&folder).await? {
                eprintln!("It works once a serving anchor or a gateway has read this folder.");
            }
        }
        Action::List { dir } => Folder::at(dir).grants()?.in_force().iter().for_each(describe),
        Action::Revoke { dir, name } => revoke(&Folder::at(dir), &name).await?,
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

/// Succeeds only once the ledger has the revocation, and no key of that name is left in force.
async fn revoke(folder: &Folder, name: &str) -> Result<()> {
    loop {
        folder.revoke(name)?;
        ensure!(
            is_in_use(folder)?,
            "no node has used this folder, so no cluster has been told, and one that runs from a copy \
             of it still accepts `{name}`. Revoke it on one of that cluster's servers, or on its \
             dashboard. A cluster that is founded from this folder later will refuse it"
        );
        // A node that is catching up may show an earlier revocation of the same key before it shows
        // that the name has passed to another.
        folder.add_marker(name)?;
        ensure!(
            until_committed(folder).await?,
            "the ledger does not have this yet, so other servers may still accept it. It will once a \
             node that uses this folder can reach a quorum. To revoke it now, use another server or \
             the dashboard"
        );
        // If the folder was out of date, the name may have passed to a key that it has only now
        // heard of.
        if folder.grants()?.named(name).next().is_none() {
            return Ok(());
        }
    }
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

fn describe(Grant { name, kind, limits, .. }: &Grant) {
    let conditions = [
        limits.trusted.then(|| "trusted".into()),
        (limits.privacy != Privacy::Open).then(|| format!("privacy {}", limits.privacy)),
        limits.terminals.map(|most| format!("{most} terminals")),
        limits.at_once.map(|most| format!("{most} at once")),
        limits.per_minute.map(|most| format!("{most} a minute")),
    ];
    let conditions: Vec<String> = conditions.into_iter().flatten().collect();
    println!("{}", format!("{kind:13} {name:20} {}", conditions.join(", ")).trim_end());
}

/// Whether a cluster has ever run with this folder.
fn is_in_use(folder: &Folder) -> Result<bool> {
    Ok(folder.grants()?.iter().any(Grant::is_committed) || folder.cluster()?.is_some())
}

/// Waits for a node that uses `folder` to commit its changes, and says whether one did.
async fn until_committed(folder: &Folder) -> Result<bool> {
    let deadline = Instant::now() + COMMIT_TIMEOUT;
    while is_in_use(folder)? && Instant::now() < deadline {
        if folder.grants()?.iter().all(Grant::is_committed) {
            return Ok(true);
        }
        sleep(Duration::from_millis(50)).await;
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn folder_with_key(root: &tempfile::TempDir) -> (Folder, String) {
        let folder = Folder::at(root.path().join("secrets"));
        folder.create(&[]).unwrap();
        let key = folder.add("catalogue", Kind::ApiKey, KeyLimits::default()).unwrap();
        (folder, key)
    }

    #[tokio::test(start_paused = true)]
    async fn a_revocation_in_a_folder_that_no_node_uses_is_written_there_but_fails() {
        let root = tempfile::tempdir().unwrap();
        let (folder, key) = folder_with_key(&root);
        for _ in 0..2 {
            let error = revoke(&folder, "catalogue").await.unwrap_err();
            assert!(error.to_string().contains("no cluster has been told"), "{error}");
        }
        assert!(folder.grants().unwrap().find(&key).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_revocation_in_an_old_folder_also_withdraws_the_key_that_has_the_name_by_now() {
        let root = tempfile::tempdir().unwrap();
        let (folder, _) = folder_with_key(&root);
        folder.set_cluster(protocol::ClusterId(1)).unwrap();
        let successor = Grant::new("catalogue", Kind::ApiKey, KeyLimits::default(), "new");
        // A node that commits whatever the folder holds, and writes the ledger's keys back.
        let node = async {
            loop {
                sleep(Duration::from_millis(200)).await;
                let mut grants = folder.grants().unwrap();
                grants.merge([successor.clone()]);
                let committed: Vec<_> = grants.iter().map(Grant::committed).collect();
                let json = serde_json::to_string(&committed).unwrap();
                std::fs::write(root.path().join("secrets/grants.json"), json).unwrap();
            }
        };
        tokio::select! {
            revoked = revoke(&folder, "catalogue") => revoked.unwrap(),
            () = node => {}
        }
        assert!(folder.grants().unwrap().find("new").is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn an_earlier_revocation_of_the_name_is_not_taken_for_the_commit_of_this_one() {
        let root = tempfile::tempdir().unwrap();
        let (folder, _) = folder_with_key(&root);
        folder.set_cluster(protocol::ClusterId(1)).unwrap();
        let earlier: Vec<_> =
            folder.grants().unwrap().iter().map(|it| it.revoked().committed()).collect();
        // A node that replays the log as far as that revocation, and never reaches what follows.
        let node = async {
            sleep(Duration::from_millis(200)).await;
            let mut grants = folder.grants().unwrap();
            grants.merge(earlier);
            let json = serde_json::to_string(&grants).unwrap();
            std::fs::write(root.path().join("secrets/grants.json"), json).unwrap();
        };
        let (revoked, ()) = tokio::join!(revoke(&folder, "catalogue"), node);
        assert!(revoked.unwrap_err().to_string().contains("the ledger does not have this yet"));
    }
}
