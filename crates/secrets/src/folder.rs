//! The folder that `--secrets` names.

mod access;
mod contents;
mod export;
mod gateway_keys;
mod key_file;
mod layout;
mod pins;
mod removals;
mod restoring;
mod usage;

use std::collections::BTreeSet;
use std::fs::{DirEntry, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use link::{Generation, Identity};
use protocol::cluster::MembershipId;
use protocol::{Address, ClusterId};

pub use self::contents::Contents;
use self::key_file::KeyFiles;
pub use self::pins::Pins;
pub use self::restoring::Restored;
pub use self::usage::SavedUsage;
use crate::durable::{self, EVERYONE, OWNER_AND_GROUP, OWNER_ONLY, create_folder, write_private};
use crate::{
    Authority, Certificates, Error, Export, Kind, Revocation, Role, hosts_in, new_secret,
    with_oldest_valid,
};

const ANCHORS: &str = "anchors";
const AUTHORITY: &str = "authority.pem";
const CLUSTER: &str = "cluster-id";
const EXPORT: &str = "keys.json";
/// The name of every file that a gateway writes begins with this.
const GATEWAY_PREFIX: &str = "gateway-";
/// A gateway may not replace the anchor's files, so it keeps the keys that it has heard of in this one.
const GATEWAY_EXPORT: &str = "gateway-keys.json";
/// For the same reason, it keeps the layout that it has heard of in this one.
const GATEWAY_LAYOUT: &str = "gateway-layout.json";
const LAYOUT: &str = "layout.json";
const MEMBERSHIP: &str = "membership.json";
const PINS: &str = "servers.json";
/// Every file but the authority's certificate, which is written last since it marks a folder as
/// complete.
const NODE_FILES: [&str; 7] = [
    certificate_file(Role::Anchor),
    certificate_file(Role::Gateway),
    EXPORT,
    CLUSTER,
    ANCHORS,
    PINS,
    LAYOUT,
];
const REREAD_EVERY: Duration = Duration::from_millis(200);

/// One cluster's secrets, on disk.
#[derive(Clone, Debug)]
pub struct Folder(PathBuf, Option<Arc<Export>>, KeyFiles);

impl Folder {
    /// The folder at `path`, which is not read until it is needed.
    pub fn at(path: impl Into<PathBuf>) -> Self {
        Self(path.into(), None, KeyFiles::default())
    }

    /// Has the folder take `export` for its own, for as long as it holds none.
    pub fn inheriting(self, export: Option<Export>) -> Self {
        Self(self.0, export.map(Arc::new), self.2)
    }

    /// Whether a cluster's secrets have been made here.
    pub fn exists(&self) -> bool {
        self.0.join(AUTHORITY).exists()
    }

    /// Makes a new cluster's certificates, and no keys yet. Gateways will answer to `hosts`.
    pub fn create(&self, hosts: &[String]) -> Result<Authority, Error> {
        let authority = self.begin(hosts)?;
        self.finish(&authority).map(|()| authority)
    }

    /// Like [`create`](Self::create), and saves the authority's key in its usual place. The key is
    /// written first, so that an interruption cannot leave certificates that no one can reissue.
    pub fn create_with_authority_key(&self, hosts: &[String]) -> Result<(), Error> {
        let authority = self.begin(hosts)?;
        authority.save(&self.authority_path())?;
        self.finish(&authority)
    }

    fn begin(&self, hosts: &[String]) -> Result<Authority, Error> {
        if self.exists() {
            return Err(Error::Exists(self.0.clone()));
        }
        let authority = Authority::new(hosts)?;
        self.make()?;
        Ok(authority)
    }

    fn finish(&self, authority: &Authority) -> Result<(), Error> {
        let certificates = authority.issue(Generation::default())?;
        self.write(certificate_file(Role::Anchor), &certificates.anchor)?;
        self.write(certificate_file(Role::Gateway), &certificates.gateway)?;
        self.write(AUTHORITY, &certificates.authority)
    }

    /// Where the authority's key is usually kept: beside the folder and not in it, so that copying
    /// the folder to a server does not copy the key.
    pub fn authority_path(&self) -> PathBuf {
        let folder = self.0.canonicalize().unwrap_or_else(|_| self.0.clone());
        folder.with_added_extension("authority-key")
    }

    /// The name and text of every file, for a new server.
    pub fn files(&self) -> Result<Vec<(String, String)>, Error> {
        let present = NODE_FILES.into_iter().filter(|name| self.0.join(name).exists());
        present.chain([AUTHORITY]).map(|name| Ok((name.into(), self.read_own(name)?))).collect()
    }

    /// Everything in the folder that must belong to the anchor's user. The gateway's records must stay its
    /// own, since it can replace no other user's file in a sticky folder.
    pub fn anchors_paths(&self) -> Result<Vec<PathBuf>, Error> {
        let entries = self.0.read_dir().and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let mut entries = entries.map_err(|reason| Error::Read(self.0.clone(), reason))?;
        entries.retain(|it| !it.file_name().to_string_lossy().starts_with(GATEWAY_PREFIX));
        Ok(entries.iter().map(DirEntry::path).collect())
    }

    /// Whether a secrets folder has a file of this name.
    pub fn holds(name: &str) -> bool {
        name == AUTHORITY || NODE_FILES.contains(&name)
    }

    /// Becomes a copy of the folder whose [`files`](Self::files) these are. If they came from
    /// another machine, check first that a folder [`holds`](Self::holds) each.
    pub fn fill(&self, files: &[(String, String)]) -> Result<(), Error> {
        self.make()?;
        let _turn = self.lock()?;
        self.forget_layouts();
        files.iter().try_for_each(|(name, text)| match name.as_str() {
            EXPORT => self.adopt_export(text),
            _ => self.write(name, text),
        })
    }

    /// The generation of its certificates.
    pub fn generation(&self) -> Result<Generation, Error> {
        let (name, identity) = (certificate_file(Role::Anchor), self.identity(Role::Anchor)?);
        identity.verify(&self.read(name)?).map_err(|reason| self.damaged(name, reason))
    }

    /// The names and addresses for which its gateways' certificates were issued.
    pub fn hosts(&self) -> Result<BTreeSet<String>, Error> {
        Ok(hosts_in(&self.read(certificate_file(Role::Gateway))?))
    }

    /// Those certificates in DER, without their key. There are none if the file is missing or damaged, which
    /// a rotation must be able to repair.
    pub fn gateway_certificates(&self) -> Vec<Vec<u8>> {
        let pem = self.read(certificate_file(Role::Gateway)).unwrap_or_default();
        crate::host::certificates_in(&link::cluster_part(&pem))
    }

    /// What the latest revocation of its certificates has left in force.
    pub fn revocation(&self) -> Result<Revocation, Error> {
        Ok(Revocation::of(&self.read(certificate_file(Role::Anchor))?))
    }

    /// Takes new certificates, if they are this cluster's and follow those that it has.
    pub fn install(&self, certificates: &Certificates) -> Result<(), Error> {
        let Certificates { authority, anchor, gateway, recipients } = certificates;
        let _turn = self.lock()?;
        let (identity, current) = (self.identity(Role::Anchor)?, self.generation()?);
        if !link::certificate_in(authority).is_ok_and(|it| identity.has_authority(&it)) {
            return Err(Error::Refused("they are of another authority".into()));
        }
        // `secrets rotate` writes a server's own folder, and then asks its anchor to do the same.
        let is_repeat = *anchor == self.read(certificate_file(Role::Anchor))?;
        for node in [anchor, gateway] {
            let new = identity.verify(node).map_err(|reason| Error::Refused(reason.to_string()))?;
            if !(new.follows(current) || is_repeat && new == current) {
                return Err(Error::Refused("others that are as late are installed already; if another rotation ran meanwhile, run this again".into()));
            }
        }
        // First, so that an interruption cannot leave a revocation without its pins.
        if let Ok(generation) = identity.verify(anchor)
            && certificates.vouch_for_recipients()
        {
            self.pin_recipients(generation.oldest_valid, recipients.clone())?;
        }
        // A client on this server needs the authority's new names as soon as the gateway shows them.
        self.write(AUTHORITY, authority)?;
        self.write(certificate_file(Role::Gateway), gateway)?;
        self.write(certificate_file(Role::Anchor), anchor)
    }

    /// A node's identity, which picks up new certificates from this folder for as long as the
    /// process lives.
    pub fn followed_identity(&self, role: Role) -> Result<Identity, Error> {
        let name = certificate_file(role);
        let (mut shown, identity) = (self.read(name)?, self.identity(role)?);
        let followed = identity.clone();
        self.poll("cannot take new certificates", move |folder| {
            let node = folder.read(name)?;
            if node != shown {
                followed.replace(&node).map_err(|reason| folder.damaged(name, reason))?;
                tracing::info!("now using a new certificate");
                shown = node;
            }
            Ok(())
        });
        Ok(identity)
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
        self.cluster_in(&self.read(CLUSTER)?).map(Some)
    }

    fn cluster_in(&self, text: &str) -> Result<ClusterId, Error> {
        u64::from_str_radix(text.trim(), 16)
            .map(ClusterId)
            .map_err(|reason| self.damaged(CLUSTER, reason))
    }

    /// Records which cluster was founded with these secrets.
    pub fn set_cluster(&self, cluster: ClusterId) -> Result<(), Error> {
        self.write(CLUSTER, &format!("{cluster}\n"))
    }

    /// Where the cluster's anchors were when one that uses this folder last served. Empty if none has.
    pub fn anchors(&self) -> Vec<Address> {
        self.read(ANCHORS).unwrap_or_default().lines().map(Into::into).collect()
    }

    /// Records where they are.
    pub fn set_anchors(&self, anchors: &[Address]) -> Result<(), Error> {
        let _turn = self.lock()?;
        self.write(ANCHORS, &(anchors.join("\n") + "\n"))
    }

    /// The last membership under which an anchor that uses this folder served, if any has.
    pub fn membership(&self) -> Option<MembershipId> {
        serde_json::from_str(&self.read(MEMBERSHIP).ok()?).ok()
    }

    /// Records the present membership.
    pub fn set_membership(&self, membership: MembershipId) -> Result<(), Error> {
        let _turn = self.lock()?;
        let text = serde_json::to_string(&membership).expect("it holds only numbers");
        self.write(MEMBERSHIP, &(text + "\n"))
    }

    /// A new secret for this cluster. It opens nothing until it has a grant.
    pub fn new_secret(&self, kind: Kind) -> Result<String, Error> {
        let oldest_valid = self.generation().unwrap_or_default().oldest_valid;
        Ok(with_oldest_valid(new_secret(kind, &self.authority()?), oldest_valid))
    }

    /// The certificate of the cluster's authority, in DER.
    pub fn authority(&self) -> Result<Vec<u8>, Error> {
        link::certificate_in(&self.read(AUTHORITY)?)
            .map_err(|reason| self.damaged(AUTHORITY, reason))
    }

    /// Runs `step` for ever, on a thread of its own. A failure, such as a file that is half copied,
    /// changes nothing and is logged once.
    fn poll(
        &self,
        failure: &'static str,
        mut step: impl FnMut(&Self) -> Result<(), Error> + Send + 'static,
    ) {
        let (folder, mut is_failing) = (self.clone(), false);
        thread::spawn(move || {
            loop {
                thread::sleep(REREAD_EVERY);
                let error = step(&folder).err();
                if let Some(error) = error.as_ref().filter(|_| !is_failing) {
                    tracing::warn!(%error, "{failure}");
                }
                is_failing = error.is_some();
            }
        });
    }

    fn make(&self) -> Result<(), Error> {
        create_folder(&self.0).map_err(|reason| Error::Write(self.0.clone(), reason))
    }

    /// Locks the folder against other processes. Without the lock, one that had read a file could
    /// overwrite what another has written since.
    fn lock(&self) -> Result<File, Error> {
        let locked = File::open(&self.0).and_then(|folder| folder.lock().map(|()| folder));
        locked.map_err(|reason| Error::Read(self.0.clone(), reason))
    }

    /// Reads a file that must not be a gateway's. A gateway can make a file that is missing, and so
    /// pin a server of its choice, or give the anchor's key a second name for `invite` to send.
    pub fn read_own(&self, name: &str) -> Result<String, Error> {
        let path = self.0.join(name);
        match durable::is_made_by_group(&path).map_err(|reason| Error::Read(path, reason))? {
            true => Err(self.damaged(name, "it does not belong to the folder's owner")),
            false => self.read(name),
        }
    }

    fn read(&self, name: &str) -> Result<String, Error> {
        let path = self.0.join(name);
        let text = match name {
            EXPORT | GATEWAY_EXPORT => key_file::read(&path),
            _ => text_file::read(&path),
        };
        text.map_err(|reason| match reason.kind() {
            ErrorKind::InvalidData => self.damaged(name, reason),
            _ => Error::Read(path, reason),
        })
    }

    /// A gateway runs as another user than the anchor, so that it cannot read the anchor's key. It
    /// is in the folder's group, which is given the gateway's key if it may write here anyway.
    fn write(&self, name: &str, text: &str) -> Result<(), Error> {
        let is_gateways = name == certificate_file(Role::Gateway);
        let mode = match name {
            _ if is_gateways && durable::is_shared_with_group(&self.0) => OWNER_AND_GROUP,
            _ if is_gateways || name == certificate_file(Role::Anchor) => OWNER_ONLY,
            _ => EVERYONE,
        };
        durable::write(&self.0.join(name), text, mode)
    }

    fn damaged(&self, name: &str, reason: impl ToString) -> Error {
        Error::Damaged(self.0.join(name), reason.to_string())
    }
}

const fn certificate_file(role: Role) -> &'static str {
    match role {
        Role::Anchor => "anchor.pem",
        Role::Gateway => "gateway.pem",
    }
}

impl Authority {
    /// Reads what [`save`](Self::save) wrote.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let text =
            text_file::read(path).map_err(|reason| Error::NoAuthority(path.into(), reason))?;
        serde_json::from_str(&text)
            .map_err(|reason| Error::Damaged(path.into(), reason.to_string()))
    }

    /// Writes it to a file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        let json = serde_json::to_string_pretty(self).expect("it is plain data");
        write_private(path, &json)
    }
}
