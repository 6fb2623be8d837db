//! A folder's record of which server is at each anchor's address, like SSH's known hosts.
//!
//! The first fingerprint that is seen at an address stays, so a server that is stolen later cannot
//! take another's place. The record starts afresh at a revocation, when no thief has a good certificate.

use std::collections::BTreeMap;

use protocol::Address;
use serde::{Deserialize, Serialize};

use super::{Folder, PINS};
use crate::{Error, ServerFingerprint};

/// The servers that have been met since one revocation.
#[derive(Default, Serialize, Deserialize)]
pub struct Pins {
    /// The oldest generation of certificates that was valid when they were met.
    pub oldest_valid: u32,
    /// The server that was first seen at each address.
    pub servers: BTreeMap<Address, ServerFingerprint>,
}

impl Folder {
    /// The servers that have been met since certificates were last revoked.
    pub fn pins(&self) -> Result<Pins, Error> {
        let oldest_valid = self.generation()?.oldest_valid;
        let text = self.read_own(PINS).unwrap_or_default();
        let pins = serde_json::from_str::<Pins>(&text).ok();
        let pins = pins.filter(|it| it.oldest_valid == oldest_valid);
        Ok(pins.unwrap_or(Pins { oldest_valid, ..Pins::default() }))
    }

    /// Records the servers at addresses that have none yet, unless a revocation has followed.
    pub fn add_pins(&self, mut met: Pins) -> Result<(), Error> {
        let _turn = self.lock()?;
        let earlier = self.pins()?;
        if earlier.oldest_valid != met.oldest_valid {
            return Ok(());
        }
        met.servers.extend(earlier.servers);
        self.write(PINS, &(serde_json::to_string_pretty(&met).expect("it is plain data") + "\n"))
    }
}

#[cfg(test)]
mod tests {
    use link::Generation;

    use super::*;

    #[test]
    fn the_first_server_at_an_address_stays_until_certificates_are_revoked() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::at(root.path());
        let authority = folder.create(&[]).unwrap();
        let [first, second] = [b"1", b"2"].map(|it| ServerFingerprint::of(it));
        let meet = |oldest_valid, server: &ServerFingerprint| {
            let servers = [("mesh1:7400".into(), server.clone())].into();
            folder.add_pins(Pins { oldest_valid, servers }).unwrap();
            folder.pins().unwrap().servers.into_values().next()
        };
        let rotate = |number, oldest_valid| {
            folder.install(&authority.issue(Generation { number, oldest_valid }).unwrap()).unwrap()
        };
        assert_eq!(meet(0, &first), Some(first.clone()));
        rotate(1, 0);
        assert_eq!(meet(0, &second), Some(first));
        rotate(2, 1);
        assert_eq!(meet(0, &second), None, "it may have been met with a revoked certificate");
        assert_eq!(meet(1, &second), Some(second));
    }
}
