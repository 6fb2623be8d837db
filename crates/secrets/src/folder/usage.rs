//! The daily totals and the terminals of a backup, which wait in a restored folder until a ledger has committed them.

use std::error::Error as StdError;
use std::fs;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use protocol::terminals::Sighting;
use protocol::usage::Sheet;
use serde::{Deserialize, Serialize};

use super::Folder;
use crate::Error;

const RESTORED_USAGE: &str = "restored-usage";
const RESTORED_TERMINALS: &str = "restored-terminals.json";

/// Daily totals, which a file holds as one string of base64.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct SavedUsage(pub Vec<Sheet>);

impl From<SavedUsage> for String {
    fn from(SavedUsage(sheets): SavedUsage) -> Self {
        STANDARD.encode(protocol::encode(&sheets))
    }
}

impl TryFrom<String> for SavedUsage {
    type Error = Box<dyn StdError>;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Ok(Self(protocol::decode(&STANDARD.decode(text)?)?))
    }
}

impl Folder {
    /// The totals that are waiting here, if any.
    pub fn restored_usage(&self) -> Result<Vec<Sheet>, Error> {
        match self.read_own(RESTORED_USAGE).map(SavedUsage::try_from) {
            Err(_) if !self.0.join(RESTORED_USAGE).exists() => Ok(Vec::new()),
            saved => Ok(saved?.map_err(|reason| self.damaged(RESTORED_USAGE, reason))?.0),
        }
    }

    /// Leaves `usage` for the next anchor that starts with this folder.
    pub fn set_restored_usage(&self, usage: SavedUsage) -> Result<(), Error> {
        self.write(RESTORED_USAGE, &String::from(usage))
    }

    /// The rows of the list of terminals that are waiting here, if any.
    pub fn restored_terminals(&self) -> Result<Vec<Sighting>, Error> {
        match self.read_own(RESTORED_TERMINALS) {
            Err(_) if !self.0.join(RESTORED_TERMINALS).exists() => Ok(Vec::new()),
            text => serde_json::from_str(&text?).map_err(|it| self.damaged(RESTORED_TERMINALS, it)),
        }
    }

    /// Leaves `rows` for the next anchor that starts with this folder.
    pub fn set_restored_terminals(&self, rows: &[Sighting]) -> Result<(), Error> {
        self.write(RESTORED_TERMINALS, &serde_json::to_string(rows).expect("it is plain data"))
    }

    /// Deletes both. If that fails they are committed again at the next start, which does no harm.
    pub fn forget_restored_usage(&self) {
        for name in [RESTORED_USAGE, RESTORED_TERMINALS] {
            fs::remove_file(self.0.join(name)).ok();
        }
    }
}
