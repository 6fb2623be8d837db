//! The certificates by which a cluster's nodes know one another.

use std::net::IpAddr;

use link::{ANCHOR_NAME, Generation, with_cluster_part};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::KeyUsagePurpose::{DigitalSignature, KeyCertSign};
use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, GeneralSubtree, IsCa, Issuer, KeyPair,
    NameConstraints,
};
use serde::{Deserialize, Serialize};

use crate::host::THIS_MACHINE;
use crate::x509::{derived_key, named, new_key};
use crate::{Error, Revocation, Servers, check_host};

const CLUSTERS_AUTHORITY: &str = "draftmesh authority";

/// The kinds of node that have a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// May accept peers and links, and replicate the ledger.
    Anchor,
    /// May open and follow streams and change keys, but not replicate the ledger.
    Gateway,
}

/// One cluster's certificates, in PEM. They never expire, for terminals' clocks are often wrong.
#[derive(Clone)]
pub struct Certificates {
    /// The authority's certificate, against which all others are checked. It is not secret.
    pub authority: String,
    /// Every anchor's certificate and key.
    pub anchor: String,
    /// Every gateway's certificate and key.
    pub gateway: String,
    /// The servers that a revocation sends them to. The anchors' certificate holds a digest of these.
    pub recipients: Servers,
}

impl Certificates {
    /// Certificates from a new authority, whose key is then thrown away.
    pub fn new(hosts: &[String]) -> Result<Self, Error> {
        Authority::new(hosts)?.issue(Generation::default())
    }

    /// Whether the anchors' certificate was issued for these recipients. Whoever passes certificates
    /// on, a thief included, can therefore not change the list.
    pub(crate) fn vouch_for_recipients(&self) -> bool {
        let name = anchors_name(&self.recipients);
        link::certificate_in(&self.anchor)
            .is_ok_and(|der| der.windows(name.len()).any(|part| part == name.as_bytes()))
    }
}

/// Whether certificates of generation `one` are to be kept where they meet those of `other`. The later
/// revocation decides, since a server that missed it may have been issued a higher number since.
pub fn is_later(one: Generation, other: Generation) -> bool {
    (one.oldest_valid, one.number) > (other.oldest_valid, other.number)
}

/// The common name in the anchors' certificate, which may have 64 characters.
fn anchors_name(recipients: &Servers) -> String {
    let digest = blake3::hash(&protocol::encode(recipients));
    format!("draftmesh anchor {}", &digest.to_hex()[..40])
}

/// The certificate authority's key, and what else is needed to issue certificates. No node needs
/// it, so it is kept out of the secrets folder.
#[derive(Serialize, Deserialize)]
pub struct Authority {
    hosts: Vec<String>,
    certificate: String,
    key: String,
}

impl Authority {
    /// A new authority, for a new cluster.
    pub fn new(hosts: &[String]) -> Result<Self, Error> {
        let key = new_key()?.serialize_pem();
        let mut authority = Self { hosts: Vec::new(), certificate: String::new(), key };
        authority.set_hosts(hosts).map(|()| authority)
    }

    /// The names and addresses that the gateways' certificate is good for, besides the machine's own.
    pub fn hosts(&self) -> &[String] {
        &self.hosts
    }

    /// Changes the gateways' names. The authority's own certificate lists them as its name
    /// constraints, so that its key cannot be used to pose as any other site to a browser. That
    /// certificate therefore changes too. Its key stays the same, and the key is all that nodes and
    /// terminals check.
    pub fn set_hosts(&mut self, hosts: &[String]) -> Result<(), Error> {
        hosts.iter().try_for_each(|host| check_host(host))?;
        let mut hosts: Vec<_> = hosts.iter().map(|host| host.to_lowercase()).collect();
        // Never put the anchors' name in a gateway's certificate, or the gateway could pose as an
        // anchor.
        hosts.retain(|host| !host.ends_with(".draftmesh.internal"));
        hosts.sort();
        hosts.dedup();
        if hosts == self.hosts && !self.certificate.is_empty() {
            return Ok(());
        }
        self.certificate = root(CLUSTERS_AUTHORITY, &KeyPair::from_pem(&self.key)?, &hosts)?;
        self.hosts = hosts;
        Ok(())
    }

    /// Adds to the gateways' names, and drops any invalid one that an earlier release let in.
    pub fn add_hosts(&mut self, hosts: &[String]) -> Result<(), Error> {
        let kept = self.hosts.iter().filter(|host| check_host(host).is_ok());
        self.set_hosts(&Vec::from_iter(kept.chain(hosts).cloned()))
    }

    /// New certificates, with new keys.
    pub fn issue(&self, generation: Generation) -> Result<Certificates, Error> {
        self.issue_to(generation, Servers::new(), &Revocation::default())
    }

    /// The same during a `revocation` or after one. Its `recipients` are pinned wherever it is installed.
    pub fn issue_to(
        &self,
        generation: Generation,
        recipients: Servers,
        revocation: &Revocation,
    ) -> Result<Certificates, Error> {
        let own_key = KeyPair::from_pem(&self.key)?;
        let (mut authority, mut clients_issuer) = (self.certificate.clone(), None);
        if revocation.has_clients_authority {
            // Its key is derived, so that it lasts until the next revocation whichever copy of this file is used.
            let secret =
                [&own_key.serialize_der(), &generation.oldest_valid.to_le_bytes()[..]].concat();
            let (name, key) =
                (format!("draftmesh gateways {}", generation.oldest_valid), derived_key(&secret)?);
            authority = with_cluster_part(&root(&name, &key, &self.hosts)?, &authority);
            clients_issuer = Some(Issuer::new(root_parameters(&name)?, key));
        }
        let issuer = Issuer::new(root_parameters(CLUSTERS_AUTHORITY)?, own_key);
        // One certificate for each list of names, and then the key that they share.
        let sign = |role: &str, lists: Vec<Vec<String>>| -> Result<String, Error> {
            let key = new_key()?;
            let by = |issuer| -> Result<String, Error> {
                let signed = lists.iter().map(|hosts| {
                    let mut node = named(role, hosts.clone())?;
                    node.serial_number = Some(generation.serial_number(rand::random()).into());
                    node.use_authority_key_identifier_extension = true;
                    node.key_usages = vec![DigitalSignature];
                    node.extended_key_usages = vec![ServerAuth, ClientAuth];
                    Ok(node.signed_by(&key, issuer)?.pem())
                });
                signed.collect()
            };
            let certificates = match &clients_issuer {
                Some(clients_issuer) => with_cluster_part(&by(clients_issuer)?, &by(&issuer)?),
                None => by(&issuer)?,
            };
            Ok(certificates + &key.serialize_pem())
        };
        // A browser refuses a certificate if any name in it is outside its root's constraints. So each
        // name has its own, and adding one does not break the others for those who have the old root.
        // Addresses share the first, since a client does not say which address it has dialled.
        let (mut addresses, names): (Vec<_>, Vec<_>) =
            self.hosts.iter().cloned().partition(|host| host.parse::<IpAddr>().is_ok());
        addresses.extend(THIS_MACHINE.map(String::from));
        let lists = [addresses].into_iter().chain(names.into_iter().map(|name| vec![name]));
        Ok(Certificates {
            anchor: revocation.heading()
                + &sign(&anchors_name(&recipients), vec![vec![ANCHOR_NAME.into()]])?,
            gateway: sign("draftmesh gateway", lists.collect())?,
            authority,
            recipients,
        })
    }
}

/// The certificate of an authority that can vouch only for `hosts`, this machine and the anchors.
fn root(name: &str, key: &KeyPair, hosts: &[String]) -> Result<String, Error> {
    let names = hosts.iter().map(String::as_str).chain(THIS_MACHINE).chain([ANCHOR_NAME]);
    let permitted_subtrees = names.map(subtree).collect();
    let mut root = root_parameters(name)?;
    root.name_constraints =
        Some(NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() });
    // Use a new serial number, since Firefox refuses a second certificate that has the issuer
    // and the number of one that it knows.
    root.serial_number = Some(rand::random::<u64>().into());
    Ok(root.self_signed(key)?.pem())
}

fn root_parameters(name: &str) -> Result<CertificateParams, Error> {
    let mut authority = named(name, Vec::new())?;
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyCertSign];
    Ok(authority)
}

/// The name constraint for a host: one IP address, or one name and its subdomains.
fn subtree(host: &str) -> GeneralSubtree {
    match host.parse::<IpAddr>() {
        Ok(address) => {
            let bits = if address.is_ipv4() { 32 } else { 128 };
            GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(address, bits))
        }
        Err(_) => GeneralSubtree::DnsName(host.trim_start_matches("*.").into()),
    }
}
