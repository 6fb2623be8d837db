//! What a gateway's keyring keeps in the folder, so that a restart forgets no revocation.

use super::Folder;
use crate::{Error, Export, Grant, Grants, Kind, KnownKeys};

/// No founding or recovery reads this file. Only an operator's answer puts its revocations in a ledger.
const CARRIED: &str = "gateway-revocations.json";

impl Folder {
    /// What a gateway starts with: the operator keys, which can view the status in an outage, and every revocation
    /// that it has heard of. It asks the ledger about any other key, since a folder may be old.
    pub fn gateway_keys_at_start(&self) -> Result<KnownKeys, Error> {
        let KnownKeys { export, mut carried } = self.gateway_keys();
        // The first ledger that it follows may lack any of them.
        carried.merge(Vec::from(export.revocations().keys));
        // A corrupt file may have held the revocation of any operator key.
        let Some(own) = self.unless_corrupt(Self::export)? else {
            return Ok(KnownKeys { export: Export::default(), carried });
        };
        let mut operators = Export::combine([own, export]).keys.in_force();
        operators.retain(|grant| grant.kind == Kind::OperatorKey);
        Ok(KnownKeys { export: Export::of(operators), carried })
    }

    /// What the gateways that use this folder have recorded.
    pub fn gateway_keys(&self) -> KnownKeys {
        KnownKeys { export: self.gateway_export(), carried: self.carried() }
    }

    /// Records what a gateway knows `now`. Several may share the folder, so this removes only what that
    /// gateway had read or recorded `before`.
    pub fn set_gateway_keys(&self, before: &KnownKeys, now: &KnownKeys) -> Result<(), Error> {
        let _turn = self.lock()?;
        // A revocation that moves between the two files is in both before it leaves either.
        let mut carried = self.carried();
        carried.merge(now.carried.iter().cloned());
        self.set_carried(&carried)?;
        self.set_gateway_export(&before.export, now.export.clone())?;
        let is_kept = |it: &&Grant| now.carried.covers(it) || !before.carried.covers(it);
        self.set_carried(&Vec::from_iter(carried.iter().filter(is_kept).cloned()).into())
    }

    fn carried(&self) -> Grants {
        serde_json::from_str(&self.read(CARRIED).unwrap_or_default()).unwrap_or_default()
    }

    fn set_carried(&self, carried: &Grants) -> Result<(), Error> {
        if *carried == self.carried() {
            return Ok(());
        }
        self.write(CARRIED, &(serde_json::to_string(carried).expect("it is plain data") + "\n"))
    }
}
