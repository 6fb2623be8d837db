//! How a peer gets the cluster's draft models: a WebSocket at [`PATH`], on an anchor's port for peers.
//!
//! ```text
//! peer:   its join token, a string; and its version of the protocol, a u32
//! anchor: an Answer; and unless that is a refusal, a Catalog
//! peer:   the offset to start from, a u64; and the digest of the file. Or it hangs up
//! anchor: the file from there on, as raw binary messages, with a ping after each
//! ```
//!
//! Version 2 lacks the second part of each of the first three messages, and fetches the file that
//! the [`Answer`] names.
//!
//! The anchor may hang up at any point. The peer then asks again, from a later offset.

use model::Fingerprint;
use serde::{Deserialize, Serialize};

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ModelFile {
    /// Its BLAKE3 digest.
    pub digest: [u8; 32],
    /// Its length.
    pub bytes: u64,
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
