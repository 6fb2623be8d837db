//! The folder that `--secrets` names.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use link::Identity;
use protocol::ClusterId;

use crate::{Certificates, Error, Grant, KeyLimits, Keyring, Kind, Role, join_token};

const AUTHORITY: &str = "authority.pem";
const CLUSTER: &str = "cluster-id";
const GRANTS: &str = "grants.json";
const REREAD_EVERY: Duration = Duration::from_secs(1);

const OWNER_ONLY: u32 = 0o600;
/// For files with no secret in them. A node must still be able to read the grants once another
/// user, such as root, has rewritten them.
const EVERYONE: u32 = 0o644;

/// One cluster's secrets, on disk.
#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    /// The folder at `path`, which is not read until it is needed.
    pub fn at(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// Whether a cluster's secrets have been made here.
    pub fn exists(&self) -> bool {
        self.0.join(AUTHORITY).exists()
    }

    /// Makes a new cluster's certificates, and no keys yet. Gateways will answer to `hosts`.
    pub fn create(&self, hosts: &[String]) -> Result<(), Error> {
        if self.exists() {
            return Err(Error::Exists(self.0.clone()));
        }
        let Certificates { authority, anchor, gateway } = Certificates::new(hosts)?;
        fs::create_dir_all(&self.0).map_err(|reason| Error::Write(self.0.clone(), reason))?;
        self.write(certificate_file(Role::Anchor), &anchor, OWNER_ONLY)?;
        self.write(certificate_file(Role::Gateway), &gateway, OWNER_ONLY)?;
        self.write_grants(&[])?;
        self.write(AUTHORITY, &authority, EVERYONE)
    }

    /// What a node of this `role` shows to others, and checks them against.
    pub fn identity(&self, role: Role) -> Result<Identity, Error> {
        let name = certificate_file(role);
        Identity::new(&self.read(AUTHORITY)?, &self.read(name)?)
            .map_err(|reason| self.damaged(name, reason))
    }

    /// The cluster that was founded with these secrets, if that has been recorded here.
    pub fn cluster(&self) -> Result<Option<ClusterId>, Error> {
        if !self.0.join(CLUSTER).exists() {
            return Ok(None);
        }
        let id = u64::from_str_radix(self.read(CLUSTER)?.trim(), 16);
        id.map(|id| Some(ClusterId(id))).map_err(|reason| self.damaged(CLUSTER, reason))
    }

    /// Records which cluster was founded with these secrets.
    pub fn set_cluster(&self, cluster: ClusterId) -> Result<(), Error> {
        self.write(CLUSTER, &format!("{cluster}\n"), EVERYONE)
    }

    /// Every key and token.
    pub fn grants(&self) -> Result<Vec<Grant>, Error> {
        serde_json::from_str(&self.read(GRANTS)?).map_err(|reason| self.damaged(GRANTS, reason))
    }

    /// Makes a key or token. It cannot be had again, for only its digest is kept.
    pub fn add(&self, name: &str, kind: Kind, limits: KeyLimits) -> Result<String, Error> {
        let random = |prefix| format!("{prefix}-{:032x}", rand::random::<u128>());
        let secret = match kind {
            Kind::ApiKey => random("sk"),
            Kind::OperatorKey => random("operator"),
            Kind::JoinToken => {
                let authority = link::certificate_in(&self.read(AUTHORITY)?);
                let authority = authority.map_err(|reason| self.damaged(AUTHORITY, reason))?;
                join_token::compose(&random("join"), &authority)
            }
        };
        let _turn = self.lock()?;
        let mut grants = self.grants()?;
        if grants.iter().any(|grant| grant.name == name) {
            return Err(Error::NameTaken(name.into()));
        }
        grants.push(Grant::new(name, kind, limits, &secret));
        self.write_grants(&grants).map(|()| secret)
    }

    /// Forgets a key or token.
    pub fn revoke(&self, name: &str) -> Result<(), Error> {
        let _turn = self.lock()?;
        let mut grants = self.grants()?;
        let index = grants.iter().position(|grant| grant.name == name);
        grants.remove(index.ok_or_else(|| Error::NoSuchName(name.into()))?);
        self.write_grants(&grants)
    }

    /// A keyring that follows this folder for as long as the process lives.
    pub fn keyring(&self) -> Result<Keyring, Error> {
        let keyring = Keyring::default();
        keyring.replace(self.grants()?);
        let (folder, followed) = (self.clone(), keyring.clone());
        thread::spawn(move || {
            loop {
                thread::sleep(REREAD_EVERY);
                // A file that is half copied must not shut everyone out.
                match folder.grants() {
                    Ok(grants) => followed.replace(grants),
                    Err(error) => tracing::warn!(%error, "keeping the keys and tokens last read"),
                }
            }
        });
        Ok(keyring)
    }

    /// Without this, a key added at the moment of a revocation could undo it.
    fn lock(&self) -> Result<File, Error> {
        let path = self.0.join(AUTHORITY);
        let locked = File::open(&path).and_then(|file| file.lock().map(|()| file));
        locked.map_err(|reason| Error::Read(path, reason))
    }

    fn write_grants(&self, grants: &[Grant]) -> Result<(), Error> {
        let json = serde_json::to_string_pretty(grants).expect("grants are plain data");
        self.write(GRANTS, &(json + "\n"), EVERYONE)
    }

    fn read(&self, name: &str) -> Result<String, Error> {
        let path = self.0.join(name);
        fs::read_to_string(&path).map_err(|reason| Error::Read(path, reason))
    }

    fn write(&self, name: &str, text: &str, mode: u32) -> Result<(), Error> {
        let path = self.0.join(name);
        replace(&path, text, mode).map_err(|reason| Error::Write(path, reason))
    }

    fn damaged(&self, name: &str, reason: impl ToString) -> Error {
        Error::Damaged(self.0.join(name), reason.to_string())
    }
}

fn certificate_file(role: Role) -> &'static str {
    match role {
        Role::Anchor => "anchor.pem",
        Role::Gateway => "gateway.pem",
    }
}

/// A reader sees the old file or the new one, and never a part of either.
fn replace(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file =
        create(OpenOptions::new().write(true).create(true).truncate(true), &draft, mode)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    // Or a power cut could bring the old file back, and a revoked key with it.
    #[cfg(unix)]
    File::open(path.with_file_name("."))?.sync_all()?;
    Ok(())
}

#[cfg(unix)]
fn create(options: &mut OpenOptions, path: &Path, mode: u32) -> io::Result<File> {
    use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
    let file = options.mode(mode).open(path)?;
    // The user's mask may have taken away too much.
    file.set_permissions(fs::Permissions::from_mode(mode)).map(|()| file)
}

#[cfg(not(unix))]
fn create(options: &mut OpenOptions, path: &Path, _mode: u32) -> io::Result<File> {
    options.open(path)
}
