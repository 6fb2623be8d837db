//! The certificates by which a cluster's nodes know one another.

use link::ANCHOR_NAME;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::KeyUsagePurpose::{DigitalSignature, KeyCertSign};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

use crate::Error;

/// The kinds of node that have a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// May take peers and links, and replicate the ledger.
    Anchor,
    /// May only open and follow streams.
    Gateway,
}

/// One cluster's certificates, in PEM.
///
/// The authority signs the other two, and then its key is thrown away. So it is safe to trust in a
/// browser, and there is no key to guard. They never expire, for terminals' clocks are often wrong.
pub struct Certificates {
    /// What everyone checks the others against. It is no secret.
    pub authority: String,
    /// Every anchor's certificate and key.
    pub anchor: String,
    /// Every gateway's certificate and key.
    pub gateway: String,
}

impl Certificates {
    /// New ones. The gateways' is good for `hosts`, and for the machine that it is on.
    pub fn new(hosts: &[String]) -> Result<Self, Error> {
        let mut authority = named("draftmesh authority", Vec::new())?;
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyCertSign];
        let authority = CertifiedIssuer::self_signed(authority, new_key()?)?;

        let sign = |mut node: CertificateParams| -> Result<String, Error> {
            node.use_authority_key_identifier_extension = true;
            node.key_usages = vec![DigitalSignature];
            node.extended_key_usages = vec![ServerAuth, ClientAuth];
            let key = new_key()?;
            Ok(node.signed_by(&key, &authority)?.pem() + &key.serialize_pem())
        };
        let hosts = hosts.iter().map(String::as_str).chain(["localhost", "127.0.0.1", "::1"]);
        Ok(Self {
            anchor: sign(named("draftmesh anchor", vec![ANCHOR_NAME.into()])?)?,
            gateway: sign(named("draftmesh gateway", hosts.map(Into::into).collect())?)?,
            authority: authority.pem(),
        })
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
