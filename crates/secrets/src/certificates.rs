//! The certificates by which a cluster's nodes know one another.

use link::{ANCHOR_NAME, Generation};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::KeyUsagePurpose::{DigitalSignature, KeyCertSign};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use serde::{Deserialize, Serialize};

use crate::Error;

/// The kinds of node that have a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// May take peers and links, and replicate the ledger.
    Anchor,
    /// May only open and follow streams.
    Gateway,
}

/// One cluster's certificates, in PEM. They never expire, for terminals' clocks are often wrong.
pub struct Certificates {
    /// What everyone checks the others against. It is no secret.
    pub authority: String,
    /// Every anchor's certificate and key.
    pub anchor: String,
    /// Every gateway's certificate and key.
    pub gateway: String,
}

impl Certificates {
    /// Those of a new authority, whose key is thrown away.
    pub fn new(hosts: &[String]) -> Result<Self, Error> {
        Authority::new(hosts)?.issue(Generation::default())
    }
}

/// What it takes to issue certificates. No node needs it, so it is kept out of the secrets folder.
#[derive(Serialize, Deserialize)]
pub struct Authority {
    /// The names and addresses that the gateways' certificate is good for, besides the machine's own.
    pub hosts: Vec<String>,
    certificate: String,
    key: String,
}

impl Authority {
    /// A new cluster's.
    pub fn new(hosts: &[String]) -> Result<Self, Error> {
        let key = new_key()?;
        let certificate = Self::parameters()?.self_signed(&key)?.pem();
        Ok(Self { hosts: hosts.into(), certificate, key: key.serialize_pem() })
    }

    /// New certificates, with new keys.
    pub fn issue(&self, generation: Generation) -> Result<Certificates, Error> {
        let issuer = Issuer::new(Self::parameters()?, KeyPair::from_pem(&self.key)?);
        let sign = |mut node: CertificateParams| -> Result<String, Error> {
            node.serial_number = Some(generation.serial_number(rand::random()).into());
            node.use_authority_key_identifier_extension = true;
            node.key_usages = vec![DigitalSignature];
            node.extended_key_usages = vec![ServerAuth, ClientAuth];
            let key = new_key()?;
            Ok(node.signed_by(&key, &issuer)?.pem() + &key.serialize_pem())
        };
        // With that name, a gateway could pass for an anchor.
        let hosts = self.hosts.iter().map(String::as_str);
        let hosts = hosts.filter(|host| !host.to_lowercase().ends_with(".draftmesh.internal"));
        let hosts = hosts.chain(["localhost", "127.0.0.1", "::1"]);
        Ok(Certificates {
            anchor: sign(named("draftmesh anchor", vec![ANCHOR_NAME.into()])?)?,
            gateway: sign(named("draftmesh gateway", hosts.map(Into::into).collect())?)?,
            authority: self.certificate.clone(),
        })
    }

    fn parameters() -> Result<CertificateParams, Error> {
        let mut authority = named("draftmesh authority", Vec::new())?;
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyCertSign];
        Ok(authority)
    }
}

/// Every browser knows this curve, and the default one makes a handshake many times slower.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn named(name: &str, hosts: Vec<String>) -> Result<CertificateParams, Error> {
    let mut certificate = CertificateParams::new(hosts)?;
    certificate.distinguished_name.push(DnType::CommonName, name);
    Ok(certificate)
}
