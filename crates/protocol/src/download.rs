//! How a peer gets the cluster's draft model: a WebSocket at [`PATH`], on an anchor's port for peers.
//!
//! ```text
//! peer:   its join token, a string
//! anchor: an Answer
//! peer:   the offset to start from, a u64; or it hangs up
//! anchor: the file from there on, as raw binary messages
//! ```
//!
//! The anchor may hang up at any point. The peer then asks again, from a later offset.

use serde::{Deserialize, Serialize};

/// The path of the WebSocket.
pub const PATH: &str = "/draft-model";

/// The anchor's draft model, if it has one, or why it refuses the join token.
pub type Answer = Result<Option<Offer>, String>;

/// A draft model's file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// Its BLAKE3 digest.
    pub digest: [u8; 32],
    /// Its length.
    pub bytes: u64,
    /// When this anchor got it, in milliseconds since 1970. While anchors offer different models,
    /// a peer changes only to a later one, and so does not go back and forth.
    pub installed_ms: u64,
}
