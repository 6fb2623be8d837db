//! The id of a peer's connection.

/// One connection from a peer. A peer that connects again gets a new id, and starts with no
/// reputation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u64);
