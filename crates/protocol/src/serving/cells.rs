//! What only the anchors of a service's cells tell a gateway.

use serde::{Deserialize, Serialize};

/// How busy a cell is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellLoad {
    /// How many streams are running.
    pub streams: u32,
    /// How many anchors take new streams.
    pub anchors: u32,
}

/// What a cell has on record of a stream and a chat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traces {
    /// The stream is pending, running or stored, or has left a tombstone.
    pub has_stream: bool,
    /// The chat is on record as at least as private as the turn. The directory then has that on record too.
    pub has_privacy: bool,
}
