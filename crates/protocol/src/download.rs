//! How a peer gets the cluster's draft models: a WebSocket at [`PATH`], on an anchor's port for peers.
//!
//! ```text
//! peer:   its join token, a string; its version of the protocol, a u32; and a Holding
//! anchor: an Answer; and unless that is a refusal, a Catalog; and in a service of cells, a Source
//! peer:   the offset to start from, a u64; and the digest of the file. Or it hangs up
//! anchor: the file from there on, as raw binary messages, with a ping after each
//! ```
//!
//! Version 2 has only the first part of each of the first three messages, and fetches the file that
//! the [`Answer`] names. A peer that sends no [`Holding`] gets no [`Source`].
//!
//! The anchor may hang up at any point. The peer then asks again, from a later offset.

use model::Fingerprint;
use serde::{Deserialize, Serialize};

use crate::Address;

/// The path of the WebSocket.
pub const PATH: &str = "/draft-model";

/// The first of the operator's draft models, if there is any, or why the anchor refuses the join token.
pub type Answer = Result<Option<Offer>, String>;

/// The model for a peer that can run only one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// Its file.
    pub file: ModelFile,
    /// When this anchor got it, in milliseconds since 1970. While anchors offer different models,
    /// such a peer changes only to a later one, and so does not go back and forth.
    pub installed_ms: u64,
}

/// A draft model's file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ModelFile {
    /// Its BLAKE3 digest.
    pub digest: [u8; 32],
    /// Its length.
    pub bytes: u64,
}

/// What peers may fetch of the target's own weights. A stricter choice compares as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SharedWeights {
    /// The model itself, and a smaller copy of it.
    All,
    /// Only the smaller copy.
    Copy,
    /// Neither.
    None,
}

/// All that an anchor offers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// The anchor's vocabulary. A model with any other is of no use.
    pub vocabulary: Fingerprint,
    /// Smallest first.
    pub files: Vec<ModelFile>,
    /// This is false while the anchor is preparing a file. One that is missing from the list may
    /// then come back, so a peer keeps what it has.
    pub is_complete: bool,
}

impl Catalog {
    /// Adds those of `files` that it lacks.
    pub fn add(&mut self, files: impl IntoIterator<Item = ModelFile>) {
        self.files.extend(files);
        self.files.sort_by_key(|file| (file.bytes, file.digest));
        self.files.dedup();
    }
}

/// Whose drafters a terminal has already.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    /// It has none, so any model will do.
    Nothing,
    /// It has some, from before it met a service of cells.
    Unknown,
    /// It has those of the model with this name, or is fetching them.
    Model(String),
}

/// Which of a service's models a terminal is to draft for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// The model's name.
    pub model: String,
    /// Whether the catalog that came with this is that model's. If not, the peer ignores it.
    pub is_here: bool,
    /// The anchor to ask next, if any with that model is up. This spreads the downloads over all of them.
    pub next: Option<Address>,
}
