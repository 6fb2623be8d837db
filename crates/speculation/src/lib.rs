//! Draft trees, verification, the pass planner, trust and peer assignment.

/// One connection from a peer. A peer that comes back is a stranger with a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u64);
