//! How a new server gets its settings, secrets and models from one that has them.
//!
//! The inviter makes a certificate authority for this one run, and keeps its key only in memory. An
//! invitation has the form of a join token for that authority, so the new server says nothing to
//! anyone but the command that printed it. No certificate of the cluster's, stolen or not, can pose
//! as that command. An invitation is good for one server. It also brings that server a key of its own, which
//! the inviter has pinned, so that no one can be taken for it later.
//!
//! ```text
//! new server: the invitation's digest
//! inviter:    a length, a Bundle, and then each model's bytes
//! new server: one byte, once its services have started
//! ```

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anchor::ModelFolder;
use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use link::{Acceptor, Identity, Io, Network, Tcp};
use protocol::Address;
use protocol::export::EmbeddingDigests;
use secrets::{Certificates, Folder, Kind, ServerFingerprint, ServerKey};
use serde::{Deserialize, Serialize};
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, copy_buf};
use tokio::time::{interval, timeout};
use toml::Table;

use super::environment;
use super::installation::{
    CONFIG, Installation, LINK_PORT, OPERATOR_KEY, UNFINISHED_RESTORE, has_model,
};
use super::named_files::{self, SavedFile};
use super::restrictions::{self, Restrictions};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const CHECK_FOR_REVOCATION_EVERY: Duration = Duration::from_secs(1);
pub(super) const BUFFER_BYTES: usize = 1 << 20;

pub(super) struct Invitation<'a> {
    server: String,
    adapt: Box<dyn Fn(&Table) -> Table + Send + Sync + 'a>,
    key: ServerKey,
    fingerprint: ServerFingerprint,
}

impl<'a> Invitation<'a> {
    /// `adapt` turns this server's settings into those of `server`. An invitation may wait for hours, so
    /// they are read only when it is used.
    pub(super) fn new(
        server: String,
        adapt: impl Fn(&Table) -> Table + Send + Sync + 'a,
    ) -> Result<Self> {
        let (key, fingerprint) = ServerKey::generate()?;
        Ok(Self { server, adapt: Box::new(adapt), key, fingerprint })
    }

    fn pin(&self) -> (Address, ServerFingerprint) {
        (format!("{}:{LINK_PORT}", self.server), self.fingerprint.clone())
    }
}

/// A cell or a directory that the invited servers are to found, beside the inviter's own cluster.
pub(super) struct NewCluster {
    pub anchors: Vec<Address>,
    /// The files of its models, each with its name. `None` stands for the inviter's own.
    pub models: Option<Vec<(PathBuf, String)>>,
}

/// What follows a [`Bundle`] in the same message.
#[derive(Serialize, Deserialize)]
pub(super) struct Additions {
    /// The files that the settings name.
    pub files: BTreeMap<String, SavedFile>,
    /// If the inviter is restoring a backup, its embedding models. A gateway may first ask any anchor about one.
    pub restored: Option<EmbeddingDigests>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Bundle {
    pub settings: String,
    pub secrets: Vec<(String, String)>,
    pub operator_key: Option<String>,
    /// The name and length of each.
    pub models: Vec<(String, u64)>,
    /// See [`ModelFolder::export_old_settings`].
    pub old_settings: Option<Vec<u8>>,
    pub server_key: ServerKey,
    /// It is for a [`NewCluster`], so a server that has been in any other must refuse it.
    pub needs_bare_server: bool,
}

impl Bundle {
    /// `join` runs as root, so it writes only plain names, and each in the folder that it is for.
    pub(super) fn check_names(&self) -> Result<()> {
        for (name, _) in &self.secrets {
            ensure!(Folder::holds(name), "the inviter sent {name:?}, which is no file of secrets");
        }
        for (name, _) in &self.models {
            let is_plain = Path::new(name).file_name().is_some_and(|plain| plain == name.as_str());
            ensure!(is_plain, "the inviter sent a model named {name:?}, which is no file's name");
        }
        Ok(())
    }
}

/// Prints a command for each of `invitations`, and returns once all have been run.
pub(super) async fn hand_out(
    here: &Installation,
    listen: SocketAddr,
    inviter: &str,
    invitations: Vec<Invitation<'_>>,
    new: Option<&NewCluster>,
) -> Result<()> {
    environment::warn_of_the_rest(here)?;
    let earlier = here.secrets().pins()?;
    let (oldest_valid, mut checks) = (earlier.oldest_valid, interval(CHECK_FOR_REVOCATION_EVERY));
    let for_this_run = Certificates::new(&[])?;
    let identity = Identity::new(&for_this_run.authority, &for_this_run.anchor)?;
    let listener = Tcp.listen(&listen.to_string()).await;
    let mut listener = listener.with_context(|| format!("cannot listen at --listen {listen}"))?;
    let mut open = BTreeMap::new();
    for invitation in invitations {
        let text = secrets::new_secret(Kind::JoinToken, identity.authority())
            .replacen("join", "server", 1);
        println!(
            "On {}, run:\n  draftmesh join {inviter}:{} {text}\n",
            invitation.server,
            listen.port()
        );
        open.insert(*blake3::hash(text.as_bytes()).as_bytes(), invitation);
    }
    println!("Waiting for them.");
    let (mut handshakes, mut transfers) = (FuturesUnordered::new(), FuturesUnordered::new());
    while !open.is_empty() || !transfers.is_empty() {
        tokio::select! {
            _ = checks.tick() => check_not_revoked(here, oldest_valid)?,
            Ok(io) = listener.accept() => {
                handshakes.push(timeout(HANDSHAKE_TIMEOUT, read_digest(identity.acceptor(), io)));
            }
            Some(greeted) = handshakes.next() => {
                if let Ok(Ok((io, digest))) = greeted && let Some(invitation) = open.remove(&digest) {
                    let was_changed = here.secrets().pins()?.changed.contains(&invitation.pin().0);
                    // The key is pinned only now, since an unused invitation must leave a working server's pin.
                    // The others are pinned too, so that this server learns of them.
                    here.secrets().pin(open.values().chain([&invitation]).map(Invitation::pin).collect())?;
                    transfers.push(async move {
                        (send(here, &invitation, oldest_valid, new, io).await, digest, invitation, was_changed)
                    });
                }
            }
            Some((sent, digest, invitation, was_changed)) = transfers.next() => match sent {
                Ok(()) => println!("{} has joined.", invitation.server),
                Err(error) => {
                    // Whoever broke off may be a thief, and has the key that was sent.
                    let ((address, _), (key, fingerprint)) = (invitation.pin(), ServerKey::generate()?);
                    here.secrets().repin(&address, earlier.servers.get(&address).cloned(), was_changed)?;
                    println!("{} failed ({error:#}). Run its command again.", invitation.server);
                    open.insert(digest, Invitation { key, fingerprint, ..invitation });
                }
            },
        }
    }
    Ok(())
}

/// An invitation is as good as a certificate, so a revocation of certificates ends it too.
fn check_not_revoked(here: &Installation, oldest_valid: u32) -> Result<()> {
    ensure!(
        here.secrets().generation()?.oldest_valid == oldest_valid,
        "certificates were revoked meanwhile, and the invitation with them; run this again"
    );
    Ok(())
}

async fn read_digest(tls: Acceptor, io: Box<dyn Io>) -> Result<(Box<dyn Io>, [u8; 32])> {
    let (mut io, mut digest) = (tls.accept(io).await?, [0; 32]);
    io.read_exact(&mut digest).await?;
    Ok((io, digest))
}

async fn send(
    here: &Installation,
    invitation: &Invitation<'_>,
    oldest_valid: u32,
    new: Option<&NewCluster>,
    mut io: Box<dyn Io>,
) -> Result<()> {
    let mut settings =
        (invitation.adapt)(&environment::settings_to_pass_on(here, &here.read_settings()?)?);
    let in_force = restrictions::in_force(&here.secrets_path(), &[]).await?;
    Restrictions::from(in_force).impose(&mut settings, "", "the service")?;
    let (mut models, mut files) = (Vec::new(), Vec::new());
    let chosen = new.and_then(|new| new.models.clone());
    let old_settings = here.models().export_old_settings().filter(|_| chosen.is_none());
    let paths = match chosen {
        None if has_model(&settings) => {
            let own = ModelFolder::files(&here.models().current())?.into_iter();
            own.map(|path| (path.clone(), crate::models::name(&path))).collect()
        }
        chosen => chosen.unwrap_or_default(),
    };
    for (path, name) in paths {
        let file = File::open(path).await?;
        models.push((name, file.metadata().await?.len()));
        files.push(file);
    }
    let bundle = Bundle {
        settings: settings.to_string(),
        secrets: match new {
            Some(new) => here.secrets().files_for_new_cluster(&new.anchors)?,
            None => here.secrets().files()?,
        },
        operator_key: std::fs::read_to_string(here.file(OPERATOR_KEY)).ok(),
        models,
        old_settings,
        server_key: invitation.key.clone(),
        needs_bare_server: new.is_some(),
    };
    check_not_revoked(here, oldest_valid)?;
    let named = named_files::read(&here.path(CONFIG), &settings)?;
    let restored =
        here.file(UNFINISHED_RESTORE).exists().then(|| here.secrets().restored_embedding_models());
    let bundle =
        protocol::encode(&(bundle, Additions { files: named, restored: restored.transpose()? }));
    io.write_u32(bundle.len().try_into()?).await?;
    io.write_all(&bundle).await?;
    for file in files {
        copy_buf(&mut BufReader::with_capacity(BUFFER_BYTES, file), &mut io).await?;
    }
    io.flush().await?;
    Ok(io.read_u8().await.map(drop)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundle_may_name_only_plain_files_and_known_secrets() {
        let is_accepted = |secret: &str, model: &str| {
            let (secrets, models) = (vec![(secret.into(), String::new())], vec![(model.into(), 0)]);
            let (settings, server_key) = (String::new(), ServerKey::generate().unwrap().0);
            let (operator_key, old_settings) = (None, None);
            let bundle = Bundle {
                settings,
                secrets,
                operator_key,
                models,
                old_settings,
                server_key,
                needs_bare_server: false,
            };
            bundle.check_names().is_ok()
        };
        assert!(is_accepted("anchor.pem", "small.gguf"));
        for path in ["/etc/passwd", "../anchor.pem", "a/anchor.pem", "anchor.pem/", "..", ".", ""] {
            assert!(!is_accepted(path, "small.gguf"), "{path}");
            assert!(!is_accepted("anchor.pem", path), "{path}");
        }
        assert!(!is_accepted("other.pem", "small.gguf"));
    }
}
