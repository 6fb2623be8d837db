//! A folder's record of which server is at each anchor's address, like SSH's known hosts.
//!
//! The first fingerprint that is seen at an address stays, so a server that is stolen later cannot
//! take another's place. If a second is seen there, neither is trusted: the first may be of a disk that
//! was lost. The record starts afresh at a revocation, when no thief has a good certificate.

use std::collections::{BTreeMap, BTreeSet};

use protocol::Address;
use serde::{Deserialize, Serialize};

use super::{Folder, PINS};
use crate::{Error, ServerFingerprint};

/// The servers that have been met since one revocation.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Pins {
    /// The oldest generation of certificates that was valid when they were met.
    pub oldest_valid: u32,
    /// The addresses that the operator has given, in an anchor's settings or to `invite`.
    pub expected: BTreeSet<Address>,
    /// The server that was first seen at each address.
    pub servers: BTreeMap<Address, ServerFingerprint>,
    /// The addresses at which another server has been seen since.
    pub changed: BTreeSet<Address>,
}

impl Folder {
    /// The servers that have been met since certificates were last revoked.
    pub fn pins(&self) -> Result<Pins, Error> {
        let oldest_valid = self.generation()?.oldest_valid;
        let text = self.read_own(PINS).unwrap_or_default();
        let mut pins = serde_json::from_str::<Pins>(&text).unwrap_or_default();
        if pins.oldest_valid != oldest_valid {
            // Otherwise anyone could later be pinned at the address of a server that was removed.
            let listed = self.anchors();
            pins.expected.retain(|address| listed.contains(address));
            pins = Pins { oldest_valid, expected: pins.expected, ..Pins::default() };
        }
        Ok(pins)
    }

    /// Has the server at `address` pinned, once it is listed and met.
    pub fn expect_server(&self, address: Address) -> Result<(), Error> {
        self.change_pins(|pins| pins.expected.extend([address]))
    }

    /// The same for those in an anchor's settings. These go on naming a server that was removed, so
    /// after a revocation they count only if the folder has no other record.
    pub fn expect_founders(&self, founders: Vec<Address>) -> Result<(), Error> {
        self.change_pins(|pins| {
            if pins.oldest_valid == 0 || pins.expected.is_empty() {
                pins.expected.extend(founders);
            }
        })
    }

    /// Records the servers that were `met` while `oldest_valid` held, unless a revocation has followed.
    pub fn add_pins(
        &self,
        oldest_valid: u32,
        met: impl IntoIterator<Item = (Address, ServerFingerprint)>,
    ) -> Result<(), Error> {
        self.change_pins(|pins| {
            for (address, server) in met.into_iter().filter(|_| pins.oldest_valid == oldest_valid) {
                if *pins.servers.entry(address.clone()).or_insert(server.clone()) != server {
                    pins.changed.insert(address);
                }
            }
        })
    }

    fn change_pins(&self, change: impl FnOnce(&mut Pins)) -> Result<(), Error> {
        let _turn = self.lock()?;
        let earlier = self.pins()?;
        let mut pins = earlier.clone();
        change(&mut pins);
        if pins == earlier {
            return Ok(());
        }
        self.write(PINS, &(serde_json::to_string_pretty(&pins).expect("it is plain data") + "\n"))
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
            folder.add_pins(oldest_valid, [("mesh1:7400".into(), server.clone())]).unwrap();
            folder.pins().unwrap().servers.into_values().next()
        };
        let rotate = |number, oldest_valid| {
            folder.install(&authority.issue(Generation { number, oldest_valid }).unwrap()).unwrap()
        };
        assert_eq!(meet(0, &first), Some(first.clone()));
        rotate(1, 0);
        assert_eq!(meet(0, &second), Some(first));
        assert_eq!(folder.pins().unwrap().changed.len(), 1);
        rotate(2, 1);
        assert_eq!(meet(0, &second), None, "it may have been met with a revoked certificate");
        assert_eq!(meet(1, &second), Some(second));
        assert!(folder.pins().unwrap().changed.is_empty());
    }

    #[test]
    fn a_founder_that_was_removed_is_expected_no_more_after_a_revocation() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::at(root.path());
        let authority = folder.create(&[]).unwrap();
        let founders = Vec::from(["mesh0:7400", "mesh1:7400"].map(Address::from));
        folder.expect_founders(founders.clone()).unwrap();
        folder.set_anchors(&founders[..1]).unwrap();
        let revoking = Generation { number: 2, oldest_valid: 1 };
        folder.install(&authority.issue(revoking).unwrap()).unwrap();
        folder.expect_founders(founders.clone()).unwrap();
        assert_eq!(Vec::from_iter(folder.pins().unwrap().expected), founders[..1]);
    }
}
