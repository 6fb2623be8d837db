//! A folder's record of which server is at each anchor's address, like SSH's known hosts.
//!
//! No server is trusted for being the first to answer at an address. A pin comes from the command that
//! set the server up, or from a revocation, whose recipients replace the whole record. If another
//! server is met at a pinned address, neither is trusted: the pin may be of a disk that was lost.

use std::collections::BTreeSet;

use protocol::Address;
use serde::{Deserialize, Serialize};

use super::{Folder, PINS};
use crate::{Error, ServerFingerprint, Servers};

/// The servers that the operator has set up or confirmed since one revocation.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Pins {
    /// The oldest generation of certificates that the revocation left valid.
    pub oldest_valid: u32,
    /// The server that should be at each address.
    pub servers: Servers,
    /// The addresses at which another server has been met since.
    pub changed: BTreeSet<Address>,
}

impl Folder {
    /// Empty if the record is older than the last revocation, since it may name a stolen server.
    pub fn pins(&self) -> Result<Pins, Error> {
        let oldest_valid = self.generation()?.oldest_valid;
        let pins = serde_json::from_str::<Pins>(&self.read_own(PINS).unwrap_or_default()).ok();
        let pins = pins.filter(|pins| pins.oldest_valid >= oldest_valid);
        Ok(pins.unwrap_or(Pins { oldest_valid, ..Pins::default() }))
    }

    /// Records servers whose keys the operator's command has made.
    pub fn pin(&self, servers: Servers) -> Result<(), Error> {
        self.change_pins(|pins| pins.servers.extend(servers))
    }

    /// Puts back what was recorded of `address` before a key was pinned that its server never took.
    pub fn repin(
        &self,
        address: &Address,
        earlier: Option<ServerFingerprint>,
        was_changed: bool,
    ) -> Result<(), Error> {
        self.change_pins(|pins| {
            pins.servers.remove(address);
            pins.servers.extend(earlier.map(|server| (address.clone(), server)));
            pins.changed.retain(|it| it != address || was_changed);
        })
    }

    /// Notes which of the servers that were `met` while `oldest_valid` held are not the pinned ones,
    /// unless a revocation has followed.
    pub fn note_meetings(&self, oldest_valid: u32, met: Servers) -> Result<(), Error> {
        self.change_pins(|pins| {
            let is_another = |(address, server): &(Address, ServerFingerprint)| {
                pins.oldest_valid == oldest_valid
                    && pins.servers.get(address).is_some_and(|pinned| pinned != server)
            };
            pins.changed.extend(met.into_iter().filter(is_another).map(|(address, _)| address));
        })
    }

    /// Starts the record afresh with a revocation's recipients, unless it has been through that
    /// revocation already. The caller holds the lock.
    pub(super) fn pin_recipients(&self, oldest_valid: u32, servers: Servers) -> Result<(), Error> {
        if oldest_valid <= self.pins()?.oldest_valid {
            return Ok(());
        }
        self.write_pins(&Pins { oldest_valid, servers, changed: BTreeSet::new() })
    }

    fn change_pins(&self, change: impl FnOnce(&mut Pins)) -> Result<(), Error> {
        let _turn = self.lock()?;
        let earlier = self.pins()?;
        let mut pins = earlier.clone();
        change(&mut pins);
        if pins == earlier { Ok(()) } else { self.write_pins(&pins) }
    }

    fn write_pins(&self, pins: &Pins) -> Result<(), Error> {
        self.write(PINS, &(serde_json::to_string_pretty(pins).expect("it is plain data") + "\n"))
    }
}

#[cfg(test)]
mod tests {
    use link::Generation;

    use super::*;

    const REVOKING: Generation = Generation { number: 2, oldest_valid: 1 };

    fn server(address: &str, certificate: &str) -> Servers {
        [(address.into(), ServerFingerprint::of(certificate.as_bytes()))].into()
    }

    #[test]
    fn a_meeting_pins_no_server_and_casts_doubt_until_certificates_are_revoked() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::at(root.path());
        let authority = folder.create(&[]).unwrap();
        let [first, second] = ["1", "2"].map(|it| server("mesh1:7400", it));
        folder.note_meetings(0, second.clone()).unwrap();
        assert!(folder.pins().unwrap() == Pins::default());

        folder.pin(first.clone()).unwrap();
        let renewed = Generation { number: 1, oldest_valid: 0 };
        folder.install(&authority.issue(renewed).unwrap()).unwrap();
        folder.note_meetings(0, second.clone()).unwrap();
        assert_eq!(folder.pins().unwrap().servers, first);
        assert_eq!(folder.pins().unwrap().changed.len(), 1);

        folder
            .install(&authority.issue_to(REVOKING, second.clone(), &Default::default()).unwrap())
            .unwrap();
        folder.note_meetings(0, first).unwrap();
        assert_eq!(folder.pins().unwrap().servers, second);
        assert!(folder.pins().unwrap().changed.is_empty(), "it was met before the revocation");
    }

    #[test]
    fn a_revocation_leaves_no_pin_but_those_of_the_recipients_that_the_authority_named() {
        let [stolen, honest] = ["mesh0:7400", "mesh1:7400"].map(|it| server(it, it));
        for (claimed, pinned) in [(&honest, honest.clone()), (&stolen, Servers::new())] {
            let root = tempfile::tempdir().unwrap();
            let folder = Folder::at(root.path());
            let authority = folder.create(&[]).unwrap();
            folder.pin(stolen.clone()).unwrap();
            let mut certificates =
                authority.issue_to(REVOKING, honest.clone(), &Default::default()).unwrap();
            certificates.recipients = claimed.clone();
            folder.install(&certificates).unwrap();
            assert_eq!(folder.pins().unwrap().servers, pinned);
        }
    }
}
