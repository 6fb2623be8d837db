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
use std::sync::Arc;
use std::time::Duration;

use anchor::ModelFolder;
use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use link::{Acceptor, Identity, Io, Network, Tcp, ToAnchors};
use protocol::Address;
use secrets::{Certificates, Folder, Kind, Role, ServerKey, write_private};
use serde::{Deserialize, Serialize};
use tokio::fs::File;
use tokio::io::{AsyncBufRead, AsyncReadExt, AsyncWriteExt, BufReader, copy_buf};
use tokio::time::timeout;
use toml::Table;

use super::installation::{Installation, LINK_PORT, OPERATOR_KEY, has_model, own_name};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const BUFFER_BYTES: usize = 1 << 20;

pub(super) struct Invitation {
    server: String,
    settings: Table,
    key: ServerKey,
}

impl Invitation {
    /// Makes the key of `server`, and pins it in this server's secrets folder.
    pub(super) fn new(here: &Installation, server: String, settings: Table) -> Result<Self> {
        let (key, fingerprint) = ServerKey::generate()?;
        here.secrets().pin([(format!("{server}:{LINK_PORT}"), fingerprint)].into())?;
        Ok(Self { server, settings, key })
    }
}

/// A cell or a directory that the invited servers are to found, beside the inviter's own cluster.
pub(super) struct NewCluster {
    pub anchors: Vec<Address>,
    /// The files of its models, each with its name. `None` stands for the inviter's own.
    pub models: Option<Vec<(PathBuf, String)>>,
}

#[derive(Serialize, Deserialize)]
struct Bundle {
    settings: String,
    secrets: Vec<(String, String)>,
    operator_key: Option<String>,
    /// The name and length of each.
    models: Vec<(String, u64)>,
    /// See [`ModelFolder::export_old_settings`].
    old_settings: Option<Vec<u8>>,
    server_key: ServerKey,
    /// It is for a [`NewCluster`], so a server that has been in any other must refuse it.
    needs_bare_server: bool,
}

impl Bundle {
    /// `join` runs as root, so it writes only plain names, and each in the folder that it is for.
    fn check_names(&self) -> Result<()> {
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
    invitations: Vec<Invitation>,
    new: Option<&NewCluster>,
) -> Result<()> {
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
            Ok(io) = listener.accept() => {
                handshakes.push(timeout(HANDSHAKE_TIMEOUT, read_digest(identity.acceptor(), io)));
            }
            Some(greeted) = handshakes.next() => {
                if let Ok(Ok((io, digest))) = greeted && let Some(invitation) = open.remove(&digest) {
                    transfers.push(async move { (send(here, &invitation, new, io).await, digest, invitation) });
                }
            }
            Some((sent, digest, invitation)) = transfers.next() => match sent {
                Ok(()) => println!("{} has joined.", invitation.server),
                Err(error) => {
                    println!("{} failed ({error:#}). Run its command again.", invitation.server);
                    // Whoever broke off may be a thief, and has the key that was sent.
                    let Invitation { server, settings, .. } = invitation;
                    open.insert(digest, Invitation::new(here, server, settings)?);
                }
            },
        }
    }
    Ok(())
}

async fn read_digest(tls: Acceptor, io: Box<dyn Io>) -> Result<(Box<dyn Io>, [u8; 32])> {
    let (mut io, mut digest) = (tls.accept(io).await?, [0; 32]);
    io.read_exact(&mut digest).await?;
    Ok((io, digest))
}

async fn send(
    here: &Installation,
    invitation: &Invitation,
    new: Option<&NewCluster>,
    mut io: Box<dyn Io>,
) -> Result<()> {
    let (mut models, mut files) = (Vec::new(), Vec::new());
    let chosen = new.and_then(|new| new.models.clone());
    let old_settings = here.models().export_old_settings().filter(|_| chosen.is_none());
    let paths = match chosen {
        None if has_model(&invitation.settings) => {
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
    let bundle = protocol::encode(&Bundle {
        settings: invitation.settings.to_string(),
        secrets: match new {
            Some(new) => here.secrets().files_for_new_cluster(&new.anchors)?,
            None => here.secrets().files()?,
        },
        operator_key: std::fs::read_to_string(here.file(OPERATOR_KEY)).ok(),
        models,
        old_settings,
        server_key: invitation.key.clone(),
        needs_bare_server: new.is_some(),
    });
    io.write_u32(bundle.len().try_into()?).await?;
    io.write_all(&bundle).await?;
    for file in files {
        copy_buf(&mut BufReader::with_capacity(BUFFER_BYTES, file), &mut io).await?;
    }
    io.flush().await?;
    Ok(io.read_u8().await.map(drop)?)
}

/// Becomes the server that `invitation` is for.
pub(super) async fn accept(here: &Installation, inviter: &Address, invitation: &str) -> Result<()> {
    here.prepare()?;
    let damaged = "the invitation is damaged; copy the whole of it, some 700 characters";
    let authority = secrets::authority_in(invitation).context(damaged)?;
    let network = ToAnchors::new(Arc::new(Tcp), authority).context(damaged)?;
    let mut io = network.connect(inviter).await.with_context(|| {
        format!(
            "cannot reach the command that printed this invitation at {inviter}; is it still \
             waiting, and is that port open?"
        )
    })?;
    io.write_all(blake3::hash(invitation.as_bytes()).as_bytes()).await?;
    io.flush().await?;
    let length = io.read_u32().await.ok().context("that invitation is wrong, or has been used")?;
    let mut bundle = vec![0; length as usize];
    io.read_exact(&mut bundle).await?;
    let bundle: Bundle = protocol::decode(&bundle).context("install the same release on both")?;
    bundle.check_names()?;
    check_cluster(here, &bundle)?;
    let settings = bundle.settings.parse()?;
    check_server(here, &settings)?;
    ensure!(
        !bundle.needs_bare_server || here.secrets().membership().is_none(),
        "this server has been in another cluster. If that is removed or forgotten, stop its services, \
         empty /etc/draftmesh and /var/lib/draftmesh, and run this again"
    );

    let mut io = BufReader::with_capacity(BUFFER_BYTES, io);
    let staged = here.models().stage()?;
    for (name, bytes) in &bundle.models {
        let megabytes = bytes / 1_000_000;
        println!("Fetching {name}, {megabytes} MB.");
        receive(&mut io, &staged.path().join(name), *bytes).await.with_context(|| {
            let folder = here.models().0;
            format!("cannot store {name}, of {megabytes} MB, in {}; nothing was kept, so mend this and run the same command again", folder.display())
        })?;
    }
    here.models().switch_to(&staged.keep())?;
    if let Some(old_settings) = &bundle.old_settings {
        here.models().import_old_settings(old_settings)?;
    }
    here.prepare_secrets()?;
    here.secrets().fill(&bundle.secrets)?;
    if let Some(key) = &bundle.operator_key {
        write_private(&here.file(OPERATOR_KEY), key)?;
    }
    bundle.server_key.save(&here.data())?;
    here.write_settings(&settings)?;
    here.start()?;
    io.write_u8(0).await?;
    Ok(io.shutdown().await?)
}

/// Refuses to replace the secrets of another cluster, or to undo a revocation that this server
/// knows of.
fn check_cluster(here: &Installation, bundle: &Bundle) -> Result<()> {
    let Ok(own) = here.secrets().identity(Role::Anchor) else { return Ok(()) };
    let mut certificates = bundle.secrets.iter().flat_map(|(_, text)| link::certificate_in(text));
    ensure!(
        certificates.any(|certificate| own.has_authority(&certificate)),
        "this server is in another cluster; to leave that, delete {} and /var/lib/draftmesh",
        here.secrets_path().display()
    );
    let oldest_valid = here.secrets().generation().unwrap_or_default().oldest_valid;
    let mut generations = bundle.secrets.iter().flat_map(|(_, text)| own.verify(text));
    ensure!(
        generations.all(|sent| sent.oldest_valid >= oldest_valid),
        "the inviter has missed a revocation of certificates; run `invite` on another server"
    );
    Ok(())
}

/// Refuses `settings` that would replace those of another of the cluster's servers, as when the
/// command is pasted into the wrong window. Until the cluster is founded, names can still be corrected.
fn check_server(here: &Installation, settings: &Table) -> Result<()> {
    let present = here.read_settings().ok().and_then(|present| own_name(&present));
    let Some((present, invited)) = present.zip(own_name(settings)) else { return Ok(()) };
    ensure!(
        present == invited || here.secrets().cluster()?.is_none(),
        "that invitation is for {invited}, and this server is {present}; run the command there. To \
         rename this server, stop its services, and empty /etc/draftmesh and /var/lib/draftmesh"
    );
    Ok(())
}

async fn receive(from: impl AsyncBufRead + Unpin, to: &Path, bytes: u64) -> Result<()> {
    let mut file = File::create(to).await?;
    let copied = copy_buf(&mut from.take(bytes), &mut file).await?;
    ensure!(copied == bytes, "the connection broke");
    Ok(file.sync_all().await?)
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
