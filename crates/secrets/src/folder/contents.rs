//! What another folder's files say, so that a server can compare them with its own before it takes them.

use std::collections::BTreeSet;

use link::{Generation, Identity};
use protocol::ClusterId;

use super::{AUTHORITY, CLUSTER, EXPORT, Folder, certificate_file};
use crate::{Error, Export, Role, hosts_in};

/// The meaning of a folder's [`files`](Folder::files).
pub struct Contents {
    /// An anchor's identity.
    pub identity: Identity,
    /// The generation of its certificates.
    pub generation: Generation,
    /// The names and addresses in the gateways' certificates.
    pub hosts: BTreeSet<String>,
    /// Its keys and page.
    pub export: Export,
    /// The cluster that uses it, if one has been founded.
    pub cluster: Option<ClusterId>,
}

impl Contents {
    /// Whether a cluster has yet to be founded from that folder.
    pub fn awaits_founding(&self) -> bool {
        self.cluster.is_none()
    }
}

impl Folder {
    /// What `files` would bring to this folder. Nothing is written.
    pub fn contents_of(&self, files: &[(String, String)]) -> Result<Contents, Error> {
        let text =
            |name: &str| files.iter().find(|file| file.0 == name).map(|file| file.1.as_str());
        let [authority, anchor, gateway] =
            [AUTHORITY, certificate_file(Role::Anchor), certificate_file(Role::Gateway)]
                .map(|name| text(name).unwrap_or_default());
        let unusable = |reason: link::BadCertificate| Error::Refused(reason.to_string());
        let identity = Identity::new(authority, anchor).map_err(unusable)?;
        let generation = identity.verify(anchor).map_err(unusable)?;
        let export = text(EXPORT).map(|text| self.export_in(text)).transpose()?.unwrap_or_default();
        let recorded = text(CLUSTER).map(|text| self.cluster_in(text)).transpose()?;
        let cluster = export.ledger.map(|ledger| ledger.cluster).or(recorded);
        Ok(Contents { identity, generation, hosts: hosts_in(gateway), export, cluster })
    }
}
