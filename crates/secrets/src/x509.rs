//! What every certificate begins with: a new key, and a name.

use rcgen::{CertificateParams, DnType, KeyPair};

use crate::Error;

/// A key on the curve P-256. Every browser supports it, and the library's default curve makes a
/// handshake many times slower.
pub(crate) fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

pub(crate) fn named(name: &str, hosts: Vec<String>) -> Result<CertificateParams, Error> {
    let mut certificate = CertificateParams::new(hosts)?;
    certificate.distinguished_name.push(DnType::CommonName, name);
    Ok(certificate)
}
