//! The folder that `--secrets` names.

mod pins;
mod removals;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use link::{Generation, Identity};
use protocol::cluster::MembershipId;
use protocol::{Address, ClusterId};

pub use self::pins::Pins;
use crate::durable::{self, EVERYONE, OWNER_AND_GROUP, OWNER_ONLY, create_folder, write_private};
use crate::{
    Authority, Certificates, Error, Grant, Grants, KeyLimits, Keyring, Kind, Role, new_secret,
};

const ANCHORS: &str = "anchors";
const AUTHORITY: &str = "authority.pem";
const CLUSTER: &str = "cluster-id";
const GRANTS: &str = "grants.json";
/// The keys that a gateway has heard of, if it may not replace the anchor's list.
const GATEWAY_GRANTS: &str = "gateway-grants.json";
const MEMBERSHIP: &str = "membership.json";
const PINS: &str = "servers.json";
/// Every file but the authority's certificate, which is written last since it marks a folder as
/// complete.
const NODE_FILES: [&str; 6] = [
    certificate_file(Role::Anchor),
    certificate_file(Role::Gateway),
    GRANTS,
    CLUSTER,
    ANCHORS,
    PINS,
];
const REREAD_EVERY: Duration = Duration::from_millis(200);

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
        create_folder(&self.0).map_err(|reason| Error::Write(self.0.clone(), reason))?;
        Ok(authority)
    }

    fn finish(&self, authority: &Authority) -> Result<(), Error> {
        let certificates = authority.issue(Generation::default())?;
        self.write(certificate_file(Role::Anchor), &certificates.anchor)?;
        self.write(certificate_file(Role::Gateway), &certificates.gateway)?;
        self.write_grants(&Grants::default())?;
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

    /// Whether a secrets folder has a file of this name.
    pub fn holds(name: &str) -> bool {
        name == AUTHORITY || NODE_FILES.contains(&name)
    }

    /// Becomes a copy of the folder whose [`files`](Self::files) these are. If they came from
    /// another machine, check first that a folder [`holds`](Self::holds) each.
    pub fn fill(&self, files: &[(String, String)]) -> Result<(), Error> {
        create_folder(&self.0).map_err(|reason| Error::Write(self.0.clone(), reason))?;
        fs::remove_file(self.0.join(GATEWAY_GRANTS)).ok();
        files.iter().try_for_each(|(name, text)| self.write(name, text))
    }

    /// The generation of its certificates.
    pub fn generation(&self) -> Result<Generation, Error> {
        let (name, identity) = (certificate_file(Role::Anchor), self.identity(Role::Anchor)?);
        identity.verify(&self.read(name)?).map_err(|reason| self.damaged(name, reason))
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
                return Err(Error::Refused("others that are as late are installed already".into()));
            }
        }
        // First, so that an interruption cannot leave a revocation without its pins.
        if let Ok(generation) = identity.verify(anchor)
            && certificates.vouch_for_recipients()
        {
            self.pin_recipients(generation.oldest_valid, recipients.clone())?;
        }
        self.write(certificate_file(Role::Gateway), gateway)?;
        self.write(certificate_file(Role::Anchor), anchor)?;
        self.write(AUTHORITY, authority)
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
        let id = u64::from_str_radix(self.read(CLUSTER)?.trim(), 16);
        id.map(|id| Some(ClusterId(id))).map_err(|reason| self.damaged(CLUSTER, reason))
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

    /// Every key and token that this folder has heard of.
    pub fn grants(&self) -> Result<Grants, Error> {
        // In this order, since the gateway's file is deleted once the other has all that it held.
        let gateways = self.read(GATEWAY_GRANTS).unwrap_or_default();
        let grants = serde_json::from_str::<Grants>(&self.read(GRANTS)?);
        let mut grants = grants.map_err(|reason| self.damaged(GRANTS, reason))?;
        grants.merge(serde_json::from_str::<Vec<Grant>>(&gateways).unwrap_or_default());
        Ok(grants)
    }

    /// Makes a key or token, and returns its secret. The secret cannot be shown again, since only
    /// its digest is kept.
    pub fn add(&self, name: &str, kind: Kind, limits: KeyLimits) -> Result<String, Error> {
        let secret = new_secret(kind, self.authority()?.as_slice());
        self.change_grants(|grants| match grants.named(name).next() {
            Some(_) => Err(Error::NameTaken(name.into())),
            None => Ok(vec![Grant::new(name, kind, limits, &secret)]),
        })?;
        Ok(secret)
    }

    /// Revokes a key or token. This may be repeated until the ledger has committed the revocation.
    pub fn revoke(&self, name: &str) -> Result<(), Error> {
        self.change_grants(|grants| {
            let unrevoked = grants.iter().filter(|it| it.is_in_force() || !it.is_committed());
            let revoked: Vec<_> =
                unrevoked.filter(|it| it.name == name).map(Grant::revoked).collect();
            if revoked.is_empty() { Err(Error::NoSuchName(name.into())) } else { Ok(revoked) }
        })
    }

    /// Adds a key of this name that no one holds, and that is already revoked. The ledger cannot have
    /// it yet, so once this folder shows it as committed, the folder shows every earlier change too.
    pub fn add_marker(&self, name: &str) -> Result<(), Error> {
        let secret = new_secret(Kind::ApiKey, &[]);
        let marker = Grant::new(name, Kind::ApiKey, KeyLimits::default(), &secret).revoked();
        self.change_grants(|_| Ok(vec![marker]))
    }

    /// A keyring that is kept in step with this folder, both ways, for as long as the process lives.
    pub fn keyring(&self) -> Result<Keyring, Error> {
        let keyring = Keyring::default();
        keyring.merge(Vec::from(self.grants()?));
        let followed = keyring.clone();
        self.poll("cannot keep the folder's keys up to date", move |folder| {
            let stored = folder.grants()?;
            followed.merge(stored.iter().cloned());
            let known = followed.all();
            if known == stored { Ok(()) } else { folder.change_grants(|_| Ok(known.into())) }
        });
        Ok(keyring)
    }

    fn authority(&self) -> Result<Vec<u8>, Error> {
        link::certificate_in(&self.read(AUTHORITY)?)
            .map_err(|reason| self.damaged(AUTHORITY, reason))
    }

    fn change_grants(
        &self,
        changes: impl FnOnce(&Grants) -> Result<Vec<Grant>, Error>,
    ) -> Result<(), Error> {
        let _turn = self.lock()?;
        let mut grants = self.grants()?;
        grants.merge(changes(&grants)?);
        self.write_grants(&grants)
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

    /// Locks the folder's grants against other processes. Without the lock, a key that is added at
    /// the moment of a revocation could overwrite that revocation.
    fn lock(&self) -> Result<File, Error> {
        let locked = File::open(&self.0).and_then(|folder| folder.lock().map(|()| folder));
        locked.map_err(|reason| Error::Read(self.0.clone(), reason))
    }

    /// A shared folder is sticky, so that a gateway can replace none of the anchor's files. It keeps
    /// the keys in a file of its own instead, until the anchor next writes them.
    fn write_grants(&self, grants: &Grants) -> Result<(), Error> {
        let json = serde_json::to_string_pretty(grants).expect("grants are plain data") + "\n";
        match self.write(GRANTS, &json) {
            Err(_) if durable::is_shared_with_group(&self.0) => self.write(GATEWAY_GRANTS, &json),
            written => written.map(|()| drop(fs::remove_file(self.0.join(GATEWAY_GRANTS)))),
        }
    }

    /// Reads a file that must not be a gateway's. A gateway can make a file that is missing, and so
    /// pin a server of its choice, or give the anchor's key a second name for `invite` to send.
    fn read_own(&self, name: &str) -> Result<String, Error> {
        let path = self.0.join(name);
        match durable::is_made_by_group(&path).map_err(|reason| Error::Read(path, reason))? {
            true => Err(self.damaged(name, "it does not belong to the folder's owner")),
            false => self.read(name),
        }
    }

    fn read(&self, name: &str) -> Result<String, Error> {
        let path = self.0.join(name);
        text_file::read(&path).map_err(|reason| Error::Read(path, reason))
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
