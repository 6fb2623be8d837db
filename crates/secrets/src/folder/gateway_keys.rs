//! What a gateway's keyring keeps in the folder, so that a restart forgets no revocation.

use std::collections::BTreeSet;

use protocol::CallerId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Folder;
use crate::{Error, Export, Grant, Grants, Kind, KnownKeys};

/// No founding or recovery reads this file. Only an operator's answer puts its revocations in a ledger.
const CARRIED: &str = "gateway-revocations.json";
const OBEYED: &str = "gateway-declines.json";

impl Folder {
    /// What a gateway starts with: the operator keys, which can view the status in an outage, and every revocation
    /// that it has heard of. It asks the ledger about any other key, since a folder may be old.
    pub fn gateway_keys_at_start(&self) -> Result<KnownKeys, Error> {
        let KnownKeys { export, mut carried, obeyed } = self.gateway_keys();
        // The first ledger that it follows may lack any of them.
        carried.merge(Vec::from(export.revocations().keys));
        // A corrupt file may have held the revocation of any operator key.
        let Some(own) = self.unless_corrupt(Self::export)? else {
            return Ok(KnownKeys { export: Export::default(), carried, obeyed });
        };
        let mut operators = Export::combine([own, export]).keys.in_force();
        operators.retain(|grant| grant.kind == Kind::OperatorKey);
        Ok(KnownKeys { export: Export::of(operators), carried, obeyed })
    }

    /// What the gateways that use this folder have recorded.
    pub fn gateway_keys(&self) -> KnownKeys {
        KnownKeys {
            export: self.gateway_export(),
            carried: self.recorded(CARRIED),
            obeyed: self.recorded(OBEYED),
        }
    }

    /// Records what a gateway knows `now`. Several may share the folder, so this removes only what that
    /// gateway had read or recorded `before`.
    pub fn set_gateway_keys(&self, before: &KnownKeys, now: &KnownKeys) -> Result<(), Error> {
        let _turn = self.lock()?;
        // This comes first, so that no restart applies an old decline to a revocation that followed it.
        self.record_as(OBEYED, &(&self.recorded::<BTreeSet<CallerId>>(OBEYED) | &now.obeyed))?;
        // A revocation that moves between the two files is in both before it leaves either.
        let mut carried: Grants = self.recorded(CARRIED);
        carried.merge(now.carried.iter().cloned());
        self.record_as(CARRIED, &carried)?;
        self.set_gateway_export(&before.export, now.export.clone())?;
        let is_kept = |it: &&Grant| now.carried.covers(it) || !before.carried.covers(it);
        self.record_as(
            CARRIED,
            &Grants::from(Vec::from_iter(carried.iter().filter(is_kept).cloned())),
        )
    }

    fn recorded<T: DeserializeOwned + Default>(&self, name: &str) -> T {
        serde_json::from_str(&self.read(name).unwrap_or_default()).unwrap_or_default()
    }

    fn record_as<T>(&self, name: &str, value: &T) -> Result<(), Error>
    where
        T: Serialize + DeserializeOwned + Default + PartialEq,
    {
        if *value == self.recorded(name) {
            return Ok(());
        }
        self.write(name, &(serde_json::to_string(value).expect("it is plain data") + "\n"))
    }
}
