//! A folder's record of what its service keeps from peers.

use protocol::{AccessChoice, SavedAccess};

use super::Folder;
use crate::Error;

const ACCESS: &str = "peer-access.json";

impl Folder {
    /// What an anchor or a restore last recorded here. It restricts nothing if none has.
    pub fn saved_access(&self) -> Result<SavedAccess, Error> {
        if !self.0.join(ACCESS).exists() {
            return Ok(SavedAccess::default());
        }
        serde_json::from_str(&self.read(ACCESS)?).map_err(|reason| self.damaged(ACCESS, reason))
    }

    /// Replaces that record.
    pub fn set_saved_access(&self, access: SavedAccess) -> Result<(), Error> {
        let _turn = self.lock()?;
        self.write(ACCESS, &(serde_json::to_string(&access).expect("it is plain data") + "\n"))
    }

    /// Has the cluster that will be founded from this folder begin under `choice`.
    pub fn set_founding_access(&self, choice: AccessChoice) -> Result<(), Error> {
        self.set_saved_access(SavedAccess { ledger: None, choice })
    }
}
