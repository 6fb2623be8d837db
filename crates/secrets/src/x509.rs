//! What every certificate begins with: a new key, and a name.

use p256::pkcs8::EncodePrivateKey;
use rcgen::{CertificateParams, DnType, KeyPair};

use crate::Error;

/// A key on the curve P-256. Every browser supports it, and the library's default curve makes a
/// handshake many times slower.
pub(crate) fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// Such a key that depends only on `secret`.
pub(crate) fn derived_key(secret: &[u8]) -> Result<KeyPair, rcgen::Error> {
    let mut bytes = blake3::derive_key("draftmesh clients' authority", secret);
    // The key is a number below the curve's order, and not zero.
    (bytes[0], bytes[31]) = (bytes[0] >> 1, bytes[31] | 1);
    let key = p256::SecretKey::from_slice(&bytes).expect("it is in range");
    KeyPair::try_from(key.to_pkcs8_der().expect("any key has this form").as_bytes())
}

pub(crate) fn named(name: &str, hosts: Vec<String>) -> Result<CertificateParams, Error> {
    let mut certificate = CertificateParams::new(hosts)?;
    certificate.distinguished_name.push(DnType::CommonName, name);
    Ok(certificate)
}
