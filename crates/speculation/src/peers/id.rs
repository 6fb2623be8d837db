//! What an anchor knows a peer by.

/// One connection from a peer. A peer that connects again is a stranger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u64);
