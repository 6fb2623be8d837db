//! The daily totals and the other records of a backup, which wait in a restored folder until a ledger has committed them.

use std::error::Error as StdError;
use std::fs;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use protocol::export::EmbeddingDigests;
use protocol::terminals::Sighting;
use protocol::usage::Sheet;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Folder;
use crate::Error;

const RESTORED_USAGE: &str = "restored-usage";
const RESTORED_TERMINALS: &str = "restored-terminals.json";
const RESTORED_EMBEDDING_MODELS: &str = "restored-embedding-models.json";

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
        self.read_restored(RESTORED_TERMINALS)
    }

    /// The same for the digests of embedding models.
    pub fn restored_embedding_models(&self) -> Result<EmbeddingDigests, Error> {
        self.read_restored(RESTORED_EMBEDDING_MODELS)
    }

    fn read_restored<T: Default + DeserializeOwned>(&self, name: &str) -> Result<T, Error> {
        match self.read_own(name) {
            Err(_) if !self.0.join(name).exists() => Ok(T::default()),
            text => serde_json::from_str(&text?).map_err(|reason| self.damaged(name, reason)),
        }
    }

    /// Leaves `digests` for the next anchor that starts with this folder.
    pub fn set_restored_embedding_models(&self, digests: &EmbeddingDigests) -> Result<(), Error> {
        self.write(
            RESTORED_EMBEDDING_MODELS,
            &serde_json::to_string(digests).expect("it is plain data"),
        )
    }

    /// Leaves `rows` for the next anchor that starts with this folder.
    pub fn set_restored_terminals(&self, rows: &[Sighting]) -> Result<(), Error> {
        self.write(RESTORED_TERMINALS, &serde_json::to_string(rows).expect("it is plain data"))
    }

    /// Deletes them all. If that fails they are committed again at the next start, which does no harm.
    pub fn forget_restored_usage(&self) {
        for name in [RESTORED_USAGE, RESTORED_TERMINALS, RESTORED_EMBEDDING_MODELS] {
            fs::remove_file(self.0.join(name)).ok();
        }
    }
}
