//! The key that tells one server from another. `init` or `invite` makes it, and keeps only its
//! fingerprint. An anchor that has none makes its own.
//!
//! It is kept in the anchor's data folder, since secrets folders are copied from server to server.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind::{InvalidData, NotFound};
use std::path::Path;
use std::str::FromStr;

use link::{Identity, SERVER_NAME};
use protocol::Address;
use serde::{Deserialize, Serialize};

use crate::durable::make_private;
use crate::x509::{named, new_key};
use crate::{Error, create_folder, write_private};

const FILE: &str = "server.pem";
const FINGERPRINT_DIGITS: usize = 32;

/// Which server is at each address.
pub type Servers = BTreeMap<Address, ServerFingerprint>;

/// A server's own key, with its self-signed certificate.
#[derive(Clone, Serialize, Deserialize)]
pub struct ServerKey {
    pem: String,
}

impl ServerKey {
    /// A new key, and its fingerprint.
    pub fn generate() -> Result<(Self, ServerFingerprint), Error> {
        let key = new_key()?;
        let certificate = named("draftmesh server", vec![SERVER_NAME.into()])?.self_signed(&key)?;
        let pem = certificate.pem() + &key.serialize_pem();
        Ok((Self { pem }, ServerFingerprint::of(certificate.der())))
    }

    /// Makes it the key of the server whose anchor has this `data` folder, from that anchor's next start.
    pub fn save(&self, data: &Path) -> Result<(), Error> {
        create_folder(data).map_err(|reason| Error::Write(data.into(), reason))?;
        write_private(&data.join(FILE), &self.pem)
    }
}

/// The first 128 bits of the BLAKE3 digest of a server's own certificate, in hexadecimal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerFingerprint(String);

impl ServerFingerprint {
    /// The fingerprint of a `certificate` in DER.
    pub fn of(certificate: &[u8]) -> Self {
        Self(blake3::hash(certificate).to_hex()[..FINGERPRINT_DIGITS].into())
    }

    /// The fingerprint of the server whose anchor has this `data` folder.
    pub fn read(data: &Path) -> Result<Self, Error> {
        let path = data.join(FILE);
        let certificate = fs::read_to_string(&path)
            .and_then(|pem| link::certificate_in(&pem).map_err(std::io::Error::other));
        Ok(Self::of(&certificate.map_err(|reason| Error::NoServerKey(path, reason))?))
    }
}

impl FromStr for ServerFingerprint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.len() == FINGERPRINT_DIGITS && text.bytes().all(|it| it.is_ascii_hexdigit()) {
            true => Ok(Self(text.to_ascii_lowercase())),
            false => Err("a fingerprint has 32 hexadecimal digits"),
        }
    }
}

impl std::fmt::Display for ServerFingerprint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Gives `identity` the key in its anchor's `data` folder. Makes one if that is missing or damaged.
pub fn load_server_key(data: &Path, identity: &Identity) -> Result<(), Error> {
    let path = data.join(FILE);
    // A restore from a backup may have lost the file's permissions.
    make_private(&path);
    match fs::read_to_string(&path) {
        Ok(pem) if identity.set_server_key(&pem).is_ok() => return Ok(()),
        Err(reason) if ![NotFound, InvalidData].contains(&reason.kind()) => {
            return Err(Error::NoServerKey(path, reason));
        }
        _ => {}
    }
    let (key, _) = ServerKey::generate()?;
    key.save(data)?;
    identity.set_server_key(&key.pem).map_err(|reason| Error::Damaged(path, reason.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Certificates;

    fn start(data: &Path) -> ServerFingerprint {
        let Certificates { authority, anchor, .. } = Certificates::new(&[]).unwrap();
        let identity = Identity::new(&authority, &anchor).unwrap();
        load_server_key(data, &identity).unwrap();
        ServerFingerprint::of(&identity.server_certificate().unwrap())
    }

    #[test]
    fn a_server_keeps_its_key_until_that_is_damaged() {
        let root = tempfile::tempdir().unwrap();
        let data = root.path().join("data");
        let first = start(&data);
        assert_eq!(start(&data), first);
        assert_eq!(ServerFingerprint::read(&data).unwrap(), first);
        fs::write(data.join(FILE), [0xff; 100]).unwrap();
        assert_ne!(start(&data), first);
    }
}
